package org.hopproof.lab.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;

/** Cold verifiers get a route from every origin, with link tokens and in virtual time, while the relays hold every bundle. */
public final class ResetSimulation {
    static final int NETWORK_COUNT = 150;
    static final int DURATION_MILLIS = 500;

    /** The pauses start at this interval, so that they meet cold and warm caches. */
    private static final int PAUSE_INTERVAL_MILLIS = 200;

    private static final int SEED = 21;

    private record Router(Verifier verifier, VerifierSession session) {}

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Map<Integer, Router> routers = new HashMap<>();
    private final Map<String, Integer> counts = new TreeMap<>();

    private ResetSimulation(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulator = cluster.simulator;
    }

    /**
     * The entry point for {@link SimulationClassLoader}. All relays pause together, and so do all hosts. Returns the number
     * of first results that are {@code decided}, {@code refused} and {@code unknown}, and that of {@code live_questions}. It
     * omits a count of 0.
     */
    public static Map<String, Integer> countOutcomes(
            int verifierCount, int relayPauseMillis, int hostPauseMillis, Path directory) throws IOException {
        SeededRandom.seedCurrentThread(~SEED);
        try (SimulatedCluster cluster =
                new SimulatedCluster(TopologyGenerator.generate(NETWORK_COUNT, SEED), SEED, true, directory)) {
            cluster.simulator.waitUntil(60_000, () -> cluster.countStoredBundles() == NETWORK_COUNT);
            ResetSimulation simulation = new ResetSimulation(cluster);
            simulation.schedulePauses(cluster.relays, relayPauseMillis);
            simulation.schedulePauses(cluster.hosts, hostPauseMillis);
            return simulation.announceTables(verifierCount);
        } finally {
            SeededRandom.clearCurrentThread();
        }
    }

    private void schedulePauses(List<? extends SimulatedMachine> machines, int pauseMillis) {
        for (int millis = 0; millis < DURATION_MILLIS; millis += PAUSE_INTERVAL_MILLIS) {
            simulator.scheduleAction(millis, () -> machines.forEach(machine -> machine.isPaused = true));
            simulator.scheduleAction(millis + pauseMillis, () -> machines.forEach(machine -> machine.isPaused = false));
        }
    }

    private Map<String, Integer> announceTables(int verifierCount) {
        Topology topology = cluster.topology;
        UpdatePlan plan = new TrafficPatterns(new RoutePlanner(topology, SEED, 0.1))
                .planResets(IntStream.range(0, verifierCount).toArray(), NETWORK_COUNT - 1);
        LinkTokenSource tokens = cluster::findLinkToken;
        for (int index = 0; index < plan.getSize(); index++) {
            int routeId = index;
            int asn = plan.getVerifier(index);
            Update update = new Update();
            plan.readUpdate(index, update);
            tokens.attachTokens(asn, update);
            simulator.scheduleAction(
                    DURATION_MILLIS * index / plan.getSize(), () -> announceRoute(asn, routeId, update));
        }
        simulator.advanceTime(3 * DURATION_MILLIS);
        int questionCount =
                cluster.hosts.stream().mapToInt(host -> host.questionCount).sum();
        if (questionCount > 0) {
            counts.put("live_questions", questionCount);
        }
        return counts;
    }

    private void announceRoute(int asn, int routeId, Update update) {
        Router router = routers.computeIfAbsent(asn, unused -> {
            Verifier verifier = cluster.getHost(asn).createVerifier(asn);
            return new Router(verifier, verifier.openSession(this::countResult));
        });
        long arrivalNanos = simulator.getMonotonicNanos();
        router.verifier.getEventLoop().execute(() -> {
            router.session.beginBatch(arrivalNanos);
            router.session.announce(routeId, update);
            router.session.endBatch();
        });
    }

    private void countResult(long routeId, Result result) {
        counts.merge(result.verdict.isDecided() ? "decided" : Labels.format(result.verdict), 1, Integer::sum);
    }
}
