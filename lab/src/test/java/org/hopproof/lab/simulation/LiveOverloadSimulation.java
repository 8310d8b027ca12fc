package org.hopproof.lab.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;

/** Cold verifiers on many hosts get routes that all need live questions, in virtual time, through relays of limited bandwidth. */
public final class LiveOverloadSimulation {
    private static final int NETWORK_COUNT = 600;
    private static final int DEADLINE_MILLIS = 200;

    /** After this many routes a network gets a new verifier, so that the caches stay cold. */
    private static final int TABLE_SIZE = 20;

    private record Router(Verifier verifier, VerifierSession session) {}

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Map<Integer, Router> routers = new HashMap<>();
    private final Map<String, Integer> counts = new TreeMap<>();
    private final int[] sendMillis;

    private LiveOverloadSimulation(SimulatedCluster cluster, int updateCount) {
        this.cluster = cluster;
        simulator = cluster.simulator;
        sendMillis = new int[updateCount];
    }

    /**
     * The entry point for {@link SimulationClassLoader}. Returns the number of first results that are {@code timely}, that of the
     * others by their reason, and that of the {@code questions} that reached a prover.
     *
     * @param relayDelayMillis what a relay adds to each message, like its batching
     */
    public static Map<String, Integer> countOutcomes(
            int seed,
            int hostCount,
            int relayBytesPerMilli,
            int relayDelayMillis,
            int updatesPerMilli,
            int durationMillis,
            Path directory)
            throws IOException {
        SeededRandom.seedCurrentThread(~seed);
        try (SimulatedCluster cluster = new SimulatedCluster(
                TopologyGenerator.generate(NETWORK_COUNT, seed), seed, false, hostCount, directory)) {
            cluster.relays.forEach(relay -> {
                relay.bytesPerMilli = relayBytesPerMilli;
                relay.sendDelayMillis = relayDelayMillis;
            });
            return new LiveOverloadSimulation(cluster, updatesPerMilli * durationMillis)
                    .announceTables(seed, durationMillis);
        } finally {
            SeededRandom.clearCurrentThread();
        }
    }

    private Map<String, Integer> announceTables(int seed, int durationMillis) {
        UpdatePlan plan = new TrafficPatterns(new RoutePlanner(cluster.topology, seed, 0.1))
                .planResets(IntStream.range(0, NETWORK_COUNT).toArray(), sendMillis.length / NETWORK_COUNT + 1);
        LinkTokenSource tokens = (asn, neighbor) ->
                new LinkToken(cluster.findLinkToken(asn, neighbor).firstHalf(), 0);
        for (int index = 0; index < sendMillis.length; index++) {
            int routeId = index;
            int asn = plan.getVerifier(index);
            Update update = new Update();
            plan.readUpdate(index, update);
            tokens.attachTokens(asn, update);
            simulator.scheduleAction(
                    (int) ((long) durationMillis * index / sendMillis.length),
                    () -> announceRoute(asn, routeId, update));
        }
        simulator.advanceTime(durationMillis + DEADLINE_MILLIS);
        counts.put(
                "questions",
                cluster.hosts.stream().mapToInt(host -> host.questionCount).sum());
        return counts;
    }

    private void announceRoute(int asn, int routeId, Update update) {
        Router router = routers.computeIfAbsent(
                routeId / NETWORK_COUNT / TABLE_SIZE * NETWORK_COUNT + routeId % NETWORK_COUNT, unused -> {
                    Verifier verifier = cluster.getHost(asn).createVerifier(asn);
                    return new Router(verifier, verifier.openSession(this::countResult));
                });
        sendMillis[routeId] = simulator.getNowMillis();
        long arrivalNanos = simulator.getMonotonicNanos();
        router.verifier.getEventLoop().execute(() -> {
            router.session.beginBatch(arrivalNanos);
            router.session.announce(routeId, update);
            router.session.endBatch();
        });
    }

    private void countResult(long routeId, Result result) {
        boolean isLate = simulator.getNowMillis() - sendMillis[(int) routeId] > DEADLINE_MILLIS;
        counts.merge(
                isLate ? "late" : result.verdict.isDecided() ? "timely" : Labels.format(result.reason),
                1,
                Integer::sum);
    }
}
