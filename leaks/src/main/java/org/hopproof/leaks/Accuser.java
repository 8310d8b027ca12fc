package org.hopproof.leaks;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.leaks.report.ReportExchange;
import org.hopproof.leaks.report.proto.LeakNotice.Route;
import org.hopproof.net.Clock;

/**
 * Tells each neighbor that leaks to one of the host's networks, with a sample of the routes. Confined to the tracker's thread.
 *
 * <p>A route's incident depends on hops beyond the neighbor, and so on the links that the verifier knows. The neighbor could
 * test those with invented paths, so neither the content nor the time of an accusation depends on incidents.
 */
final class Accuser {
    private static final int MAX_NETWORKS_PER_ROUND = 64;

    /** A scan of a network's leaks is followed by a pause of at least so many times its duration. */
    private static final int PAUSE_FACTOR = 20;

    /** @param lastOrigins by neighbor, where its last sample ended, so that the origins of a large leak take turns */
    private record Progress(long dueNanos, Map<Integer, Integer> lastOrigins) {}

    /** {@code origin} and {@code learnedFrom} are 0 unless the neighbor may forward the accusation. */
    private record Example(RouteKey key, LeakedPath path, int origin, int learnedFrom) {
        Route formatRoute() {
            DecodedPath decoded = path.decode();
            key.prefix().copyTo(decoded.route());
            return ReportExchange.createRoute(PrefixText.format(decoded.route()), origin, learnedFrom);
        }
    }

    private final ReportExchange exchange;
    private final Clock clock;
    private final Map<Integer, Progress> progressByVerifier = new HashMap<>();

    Accuser(ReportExchange exchange, Clock clock) {
        this.exchange = exchange;
        this.clock = clock;
    }

    /** Takes the networks that have waited longest first. */
    void sendAccusations(Collection<Incident> incidents) {
        long nowNanos = clock.getMonotonicNanos();
        Map<Integer, List<Incident>> dueIncidents = new HashMap<>();
        for (Incident incident : incidents) {
            int verifier = incident.link.verifier();
            if (incident.getState() == IncidentState.LEAKING
                    && nowNanos - getProgress(verifier, nowNanos).dueNanos >= 0) {
                dueIncidents.computeIfAbsent(verifier, key -> new ArrayList<>()).add(incident);
            }
        }
        dueIncidents.keySet().stream()
                .sorted(Comparator.comparingLong(verifier -> getProgress(verifier, nowNanos).dueNanos - nowNanos))
                .limit(MAX_NETWORKS_PER_ROUND)
                .forEach(verifier -> sendSamples(verifier, dueIncidents.getOrDefault(verifier, List.of())));
    }

    private Progress getProgress(int verifier, long nowNanos) {
        return progressByVerifier.computeIfAbsent(verifier, key -> new Progress(nowNanos, Map.of()));
    }

    private void sendSamples(int verifier, List<Incident> incidents) {
        long startNanos = clock.getMonotonicNanos();
        Map<Integer, Integer> previousOrigins = getProgress(verifier, startNanos).lastOrigins;
        Map<Integer, Integer> lastOrigins = new HashMap<>();
        collectExamples(incidents).forEach((neighbor, examples) -> {
            int previous = previousOrigins.getOrDefault(neighbor, Integer.MAX_VALUE);
            List<Example> sample = Stream.concat(
                            examples.tailMap(previous, false).values().stream(),
                            examples.headMap(previous, true).values().stream())
                    .limit(ReportExchange.MAX_ROUTE_COUNT)
                    .toList();
            lastOrigins.put(neighbor, sample.get(sample.size() - 1).origin);
            exchange.sendAccusation(
                    verifier,
                    neighbor,
                    sample.stream().map(Example::formatRoute).toList());
        });
        long pauseNanos = Math.max(
                ReportExchange.REPEAT_INTERVAL.toNanos(), PAUSE_FACTOR * (clock.getMonotonicNanos() - startNanos));
        progressByVerifier.put(verifier, new Progress(startNanos + pauseNanos, lastOrigins));
    }

    /** Returns, by neighbor and then by origin, the first route that the neighbor's own two hops prove to leak. */
    private static Map<Integer, NavigableMap<Integer, Example>> collectExamples(List<Incident> incidents) {
        Map<Integer, NavigableMap<Integer, Example>> examples = new HashMap<>();
        Set<LeakedPath> seenPaths = new HashSet<>();
        for (Incident incident : incidents) {
            RouteRecords records = incident.routes.records;
            incident.routes.findRoute(RouteKey.FIRST, index -> {
                LeakedPath path = records.getPath(index);
                if (path.isLeakOfNeighbor()
                        && !seenPaths.contains(path)
                        && !records.getRoute(index).isHeld()
                        && seenPaths.add(path)) {
                    addExample(records.getKey(index), path, examples);
                }
                return false;
            });
        }
        return examples;
    }

    /** It names the networks to forward to only if the neighbor's own record says that the route came from a provider or a peer. */
    private static void addExample(
            RouteKey key, LeakedPath path, Map<Integer, NavigableMap<Integer, Example>> examples) {
        DecodedPath decoded = path.decode();
        if (!decoded.isFirstAsAuthenticated()) {
            // The first AS forwards an accusation only from a neighbor, and the route's author could observe that.
            return;
        }
        int[] asns = decoded.result().asns;
        int entryHop = decoded.result().hopCount - 2;
        Example example = decoded.isFromProviderOrPeer(entryHop)
                ? new Example(key, path, asns[0], asns[entryHop])
                : new Example(key, path, 0, 0);
        examples.computeIfAbsent(asns[entryHop + 1], neighbor -> new TreeMap<>())
                .merge(example.origin, example, BinaryOperator.minBy(Comparator.comparing(Example::key)));
    }
}
