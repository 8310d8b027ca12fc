package org.hopproof.verifier;

import java.util.HashMap;
import java.util.Map;
import org.hopproof.core.verdict.Result;

/** Keeps the newest report of each leak of one client, as the index of leaks does. */
final class LeakReports implements WatchedTable.Listener {
    final Map<Long, Result> resultsByRouteId = new HashMap<>();
    private final String clientName;
    long sessionId;

    LeakReports(WatchedTable table, String clientName) {
        this.clientName = clientName;
        table.addListener(this);
    }

    @Override
    public void onLeakStart(WatchedTable.RouteReport leak) {
        if (leak.clientName().equals(clientName)) {
            sessionId = leak.sessionId();
            resultsByRouteId.put(leak.routeId(), leak.result().copy());
        }
    }

    @Override
    public void onLeakEnd(long endedSessionId, long routeId) {
        if (endedSessionId == sessionId) {
            resultsByRouteId.remove(routeId);
        }
    }

    @Override
    public void onSessionEnd(long endedSessionId) {
        if (endedSessionId == sessionId) {
            resultsByRouteId.clear();
        }
    }
}
