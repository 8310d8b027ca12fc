package org.hopproof.transport;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.AlternateRouteSearch.Route;

/**
 * The unanswered probes of the routes to one host. An empty reply has no id, so that of an earlier probe on a slow route could
 * pass for a fast reply to the latest one. Confined to one event loop.
 */
final class OutstandingProbes {
    private record Probe(Route route, int sendMillis) {}

    /** The oldest first. */
    private final List<Probe> probes = new ArrayList<>(0);

    void addProbe(Route route, int nowMillis) {
        removeExpiredProbes(nowMillis);
        probes.add(new Probe(route, nowMillis));
    }

    /** Takes an empty reply for that of the oldest probe of {@code route}. Returns whether a later probe is still outstanding. */
    boolean recordEmptyReply(Route route, int nowMillis) {
        removeExpiredProbes(nowMillis);
        List<Probe> matches =
                probes.stream().filter(probe -> probe.route.equals(route)).toList();
        if (!matches.isEmpty()) {
            probes.remove(matches.get(0));
        }
        return matches.size() > 1;
    }

    private void removeExpiredProbes(int nowMillis) {
        probes.removeIf(probe -> nowMillis - probe.sendMillis > Timing.REPLY_TIMEOUT_MILLIS);
    }
}
