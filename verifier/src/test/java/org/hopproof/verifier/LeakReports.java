package org.hopproof.verifier;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.hopproof.core.verdict.Result;

/** Keeps the newest report of each proven leak of one client, as the index of leaks does. */
final class LeakReports implements WatchedTable.Listener {
    final Map<Long, Result> resultsByRouteId = new HashMap<>();
    final Set<Long> heldRouteIds = new HashSet<>();
    final Set<Long> lapsedRouteIds = new HashSet<>();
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
            heldRouteIds.remove(leak.routeId());
            lapsedRouteIds.remove(leak.routeId());
        }
    }

    @Override
    public void onLeakEnd(long endedSessionId, long routeId) {
        if (endedSessionId == sessionId) {
            resultsByRouteId.remove(routeId);
            heldRouteIds.remove(routeId);
        }
    }

    @Override
    public void onLeakHold(long heldSessionId, long routeId) {
        if (heldSessionId == sessionId) {
            resultsByRouteId.remove(routeId);
            heldRouteIds.add(routeId);
        }
    }

    @Override
    public void onLeakLapse(long lapsedSessionId, long routeId) {
        onLeakEnd(lapsedSessionId, routeId);
        if (lapsedSessionId == sessionId) {
            lapsedRouteIds.add(routeId);
        }
    }

    @Override
    public void onLapseEnd(long endedSessionId, long routeId) {
        if (endedSessionId == sessionId) {
            lapsedRouteIds.remove(routeId);
        }
    }

    @Override
    public void onSessionEnd(long endedSessionId) {
        if (endedSessionId == sessionId) {
            resultsByRouteId.clear();
            heldRouteIds.clear();
            lapsedRouteIds.clear();
        }
    }
}
