package org.hopproof.leaks;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.hopproof.core.path.Role;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.leaks.report.ReportExchange;
import org.hopproof.leaks.report.proto.LeakNotice.Route;
import org.hopproof.net.Clock;

/** Tells each neighbor that leaks to one of the host's networks, with a sample of the routes. Confined to the tracker's thread. */
final class Accuser {
    private static final int MAX_INCIDENTS_PER_ROUND = 64;
    private static final int MAX_SCANNED_ROUTE_COUNT = 512;

    /** @param nextKey the route at which the next sample begins, so that the origins of a large leak take turns */
    private record Progress(long sentNanos, RouteKey nextKey) {}

    private final ReportExchange exchange;
    private final Clock clock;
    private final Map<Incident, Progress> progressByIncident = new HashMap<>();

    Accuser(ReportExchange exchange, Clock clock) {
        this.exchange = exchange;
        this.clock = clock;
    }

    /** Takes the incidents that have waited longest first. */
    void sendAccusations(Collection<Incident> incidents) {
        long nowNanos = clock.getMonotonicNanos();
        Progress unsent = new Progress(nowNanos - 100 * ReportExchange.REPEAT_INTERVAL.toNanos(), RouteKey.FIRST);
        progressByIncident.keySet().removeIf(incident -> !incident.hasRoutes());
        ToLongFunction<Incident> ages =
                incident -> nowNanos - progressByIncident.getOrDefault(incident, unsent).sentNanos;
        List<Incident> due = incidents.stream()
                .filter(incident -> incident.link.receiver() == incident.link.verifier()
                        && incident.getState() == IncidentState.LEAKING
                        && ages.applyAsLong(incident) >= ReportExchange.REPEAT_INTERVAL.toNanos())
                .sorted(Comparator.comparingLong(ages).reversed())
                .limit(MAX_INCIDENTS_PER_ROUND)
                .toList();
        for (Incident incident : due) {
            RouteKey nextKey = sendSample(incident, progressByIncident.getOrDefault(incident, unsent).nextKey);
            progressByIncident.put(incident, new Progress(nowNanos, nextKey));
        }
    }

    /** Sends one route for each origin from {@code firstKey} on, and returns the key after them. */
    private RouteKey sendSample(Incident incident, RouteKey firstKey) {
        RouteRecords records = incident.routes.records;
        Set<LeakedPath> seenPaths = new HashSet<>();
        Map<Integer, Route> routesByOrigin = new LinkedHashMap<>();
        int[] scannedCount = {0};
        int nextIndex = incident.routes.findRoute(firstKey, index -> {
            if (scannedCount[0]++ == MAX_SCANNED_ROUTE_COUNT
                    || routesByOrigin.size() == ReportExchange.MAX_ROUTE_COUNT) {
                return true;
            }
            LeakedRoute route = records.getRoute(index);
            if (!route.isHeld() && seenPaths.add(route.path())) {
                addRoute(route, incident.link, routesByOrigin);
            }
            return false;
        });
        if (!routesByOrigin.isEmpty()) {
            exchange.sendAccusation(
                    incident.link.verifier(), incident.link.leaker(), List.copyOf(routesByOrigin.values()));
        }
        return nextIndex < 0 ? RouteKey.FIRST : records.getKey(nextIndex);
    }

    /**
     * Only a route that the accused has announced to the verifier itself may be reported. It names the networks to forward
     * to only if the accused's own record says that the route came from a provider or a peer.
     */
    private static void addRoute(LeakedRoute route, Incident.Link link, Map<Integer, Route> routesByOrigin) {
        DecodedPath path = route.path().decode();
        int[] asns = path.result().asns;
        int hopCount = path.result().hopCount;
        if (path.route().role != Role.OBSERVER && hopCount >= 2 && asns[hopCount - 1] == link.leaker()) {
            boolean isConfirmed = path.isFromProviderOrPeer(hopCount - 2);
            int origin = isConfirmed ? asns[0] : 0;
            route.key().prefix().copyTo(path.route());
            routesByOrigin.putIfAbsent(
                    origin,
                    ReportExchange.createRoute(
                            PrefixText.format(path.route()), origin, isConfirmed ? asns[hopCount - 2] : 0));
        }
    }
}
