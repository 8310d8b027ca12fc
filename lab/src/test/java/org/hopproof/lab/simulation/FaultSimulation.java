package org.hopproof.lab.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.history.Event;
import org.hopproof.lab.history.FaultKind;
import org.hopproof.lab.history.FaultTimeline;
import org.hopproof.lab.history.HistoryWriter;
import org.hopproof.lab.history.run.FaultBench;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.workload.Workload;
import org.hopproof.prover.budget.BudgetSettings;

/**
 * Records a history in virtual time, for {@link HistoryChecker}. Each kind of fault first occurs by itself, under the
 * deadlines of {@code bench faults}. Then faults overlap at random while every link loses segments, and then all end.
 */
public final class FaultSimulation {
    private static final int NETWORK_COUNT = 60;
    private static final int UPDATE_COUNT = 4_000;
    private static final int CHANGING_COUNT = 8;
    private static final int LONG_MILLIS = 35_000;
    private static final int OVERLAP_MILLIS = 45_000;
    private static final int FAULT_GAP_MILLIS = FaultTimeline.RECOVERY_MILLIS + 3_000;
    private static final List<FaultKind> LONG_KINDS =
            List.of(FaultKind.LONG_PAUSE, FaultKind.LOG_PARTITION, FaultKind.WITHHOLDING_PROVER);
    private static final List<FaultKind> SHORT_KINDS = List.of(
            FaultKind.KILL,
            FaultKind.PAUSE,
            FaultKind.PARTITION,
            FaultKind.ONE_WAY_PARTITION,
            FaultKind.DELAY,
            FaultKind.RELAY_KILL,
            FaultKind.RELAY_PAUSE,
            FaultKind.RELAY_PARTITION);

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Random random;
    private final HistoryWriter history;
    private final SimulatedRouters routers;
    private final Set<SimulatedMachine> failedMachines = new HashSet<>();

    /** For each changing network, its next policy and its present one. */
    private final List<List<Policy>> policyPairs = new ArrayList<>();

    private FaultSimulation(SimulatedCluster cluster, long seed, Path directory) throws IOException {
        this.cluster = cluster;
        simulator = cluster.simulator;
        random = simulator.random;
        Topology topology = cluster.topology;
        Workload updates = FaultBench.planUpdates(topology, seed, UPDATE_COUNT, cluster::findLinkToken);
        history = new HistoryWriter(
                directory, topology, updates, seed, SimulatedCluster.HOST_COUNT, 0, BudgetSettings.DEFAULT);
        routers = new SimulatedRouters(cluster, updates, history);
    }

    /** The entry point for {@link SimulationClassLoader}. */
    public static void recordHistory(long seed, boolean isSealing, Path directory) throws IOException {
        SeededRandom.seedCurrentThread(~seed);
        try (SimulatedCluster cluster =
                new SimulatedCluster(TopologyGenerator.generate(NETWORK_COUNT, seed), seed, isSealing, directory)) {
            new FaultSimulation(cluster, seed, directory).runFaults(isSealing ? NETWORK_COUNT : 0);
        } finally {
            SeededRandom.clearCurrentThread();
        }
    }

    private void runFaults(int expectedBundleCount) throws IOException {
        startPolicyChanges();
        List<FaultKind> kinds = new ArrayList<>(SHORT_KINDS);
        kinds.addAll(LONG_KINDS);
        Collections.shuffle(kinds, random);
        simulator.advanceTime(2_000);
        for (FaultKind kind : kinds) {
            simulator.advanceTime(startFault(kind) + FAULT_GAP_MILLIS);
        }
        int startMillis = cluster.getHistoryMillis();
        cluster.relays.forEach(relay -> relay.lossRate = 0.02);
        while (cluster.getHistoryMillis() - startMillis < OVERLAP_MILLIS) {
            startFault(drawElement(random.nextInt(3) == 0 ? kinds : SHORT_KINDS));
            simulator.advanceTime(random.nextInt(1_500));
        }
        simulator.waitUntil(LONG_MILLIS + 1, failedMachines::isEmpty);
        cluster.relays.forEach(relay -> relay.lossRate = 0);
        cluster.hosts.forEach(host -> recordFault(FaultKind.DELAY, host, startMillis));
        simulator.advanceTime(FAULT_GAP_MILLIS);
        simulator.waitUntil(FAULT_GAP_MILLIS, () -> cluster.countStoredBundles() >= expectedBundleCount);
        routers.recordMissingResults();
        history.finishHistory(cluster.getHistoryMillis());
    }

    /** Returns the duration of the fault, or 0 if the machine that it draws has one already. */
    private int startFault(FaultKind kind) {
        SimulatedMachine machine = kind.isRelayFault() ? drawElement(cluster.relays) : drawElement(cluster.hosts);
        if (!failedMachines.add(machine)) {
            return 0;
        }
        int startMillis = cluster.getHistoryMillis();
        int durationMillis = LONG_KINDS.contains(kind) ? LONG_MILLIS : random.nextInt(100, 6_000);
        setFault(kind, machine, true);
        // The changes make the verifiers ask during the fault.
        policyPairs.stream()
                .filter(pair -> LONG_KINDS.contains(kind) || policyPairs.indexOf(pair) % 2 == 0)
                .forEach(this::togglePolicy);
        simulator.scheduleAction(durationMillis, () -> {
            setFault(kind, machine, false);
            failedMachines.remove(machine);
            recordFault(kind, machine, startMillis);
        });
        return durationMillis;
    }

    private void setFault(FaultKind kind, SimulatedMachine machine, boolean isActive) {
        switch (kind) {
            case KILL, RELAY_KILL -> {
                if (isActive) {
                    crashMachine(machine);
                } else {
                    machine.startProcess();
                }
            }
            case PAUSE, LONG_PAUSE, RELAY_PAUSE -> machine.isPaused = isActive;
            case PARTITION, RELAY_PARTITION -> {
                machine.isInboundBlocked = isActive;
                machine.isOutboundBlocked = isActive;
            }
            case ONE_WAY_PARTITION -> {
                machine.isInboundBlocked = isActive && random.nextBoolean();
                machine.isOutboundBlocked = isActive && !machine.isInboundBlocked;
            }
            case DELAY -> machine.lossRate = isActive ? 0.2 : 0;
            case LOG_PARTITION -> machine.isLogBlocked = isActive;
            case WITHHOLDING_PROVER -> ((SimulatedHost) machine).withholdsAnswers = isActive;
            default -> throw new IllegalArgumentException("kind " + kind + " is not simulated");
        }
    }

    private void crashMachine(SimulatedMachine machine) {
        machine.resetsConnectionsOnCrash = random.nextBoolean();
        machine.crashProcess();
        if (machine instanceof SimulatedHost host) {
            routers.disconnectRouters(host);
        }
    }

    private void recordFault(FaultKind kind, SimulatedMachine machine, int startMillis) {
        history.writeEvent(new Event.Fault(kind, machine.name, startMillis, cluster.getHistoryMillis()));
    }

    /** Every second network changes so rarely that a watched route which misses the change stays wrong for over 30 s. */
    private void startPolicyChanges() {
        SplittableRandom choices = new SplittableRandom(random.nextLong());
        cluster.topology.getMemberPolicies().stream()
                .filter(policy -> policy.providers().length > 0)
                .sorted(Comparator.comparingInt(policy -> -policy.customers().length))
                .limit(CHANGING_COUNT)
                .forEach(policy -> {
                    List<Policy> pair = Arrays.asList(FaultBench.removeNeighbors(policy, choices), policy);
                    boolean isFrequent = policyPairs.size() % 2 == 0;
                    policyPairs.add(pair);
                    simulator.repeatAction(
                            () -> isFrequent ? random.nextInt(1, 8_000) : random.nextInt(35_000, 70_000),
                            () -> togglePolicy(pair));
                });
    }

    private void togglePolicy(List<Policy> pair) {
        Policy policy = pair.get(0);
        SimulatedHost host = cluster.getHost(policy.asn());
        if (host.isResponsive() && host.isLogReachable()) {
            Collections.reverse(pair);
            int nowMillis = cluster.getHistoryMillis();
            history.writeEvent(Event.Commit.of(policy, nowMillis, nowMillis, host.setPolicy(policy)));
        }
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
