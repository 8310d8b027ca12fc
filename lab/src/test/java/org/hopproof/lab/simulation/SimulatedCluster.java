package org.hopproof.lab.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.history.FaultTimeline;
import org.hopproof.lab.topology.Topology;
import org.hopproof.log.client.InMemoryLog;

/** Hosts and relays that run {@link #topology}, on a log without replication. */
final class SimulatedCluster implements AutoCloseable {
    static final int HOST_COUNT = 4;
    static final int RELAY_COUNT = 3;

    final Simulator simulator;
    final Topology topology;
    final List<SimulatedHost> hosts = new ArrayList<>();
    final List<SimulatedRelay> relays = new ArrayList<>();

    SimulatedCluster(Topology topology, long seed, boolean isSealing, Path directory) throws IOException {
        this(topology, seed, isSealing, HOST_COUNT, directory);
    }

    SimulatedCluster(Topology topology, long seed, boolean isSealing, int hostCount, Path directory)
            throws IOException {
        this.topology = topology;
        simulator = new Simulator(seed);
        InMemoryLog log = new InMemoryLog();
        log.listAsns(topology.getAsns());
        for (int index = 0; index < RELAY_COUNT; index++) {
            relays.add(new SimulatedRelay(simulator, log, index, directory));
        }
        for (int index = 0; index < hostCount; index++) {
            List<Policy> policies = topology.getMemberPolicies().stream()
                    .filter(policy -> topology.getHostIndex(policy.asn(), hostCount) == hosts.size())
                    .toList();
            int[] relayIndexes = {index % RELAY_COUNT, (index + 1) % RELAY_COUNT};
            hosts.add(new SimulatedHost(simulator, log, index, directory, policies, relayIndexes, isSealing));
        }
        hosts.forEach(SimulatedMachine::startProcess);
        relays.forEach(SimulatedMachine::startProcess);
        simulator.advanceTime(FaultTimeline.RECOVERY_MILLIS);
    }

    SimulatedHost getHost(int asn) {
        return hosts.get(topology.getHostIndex(asn, hosts.size()));
    }

    LinkToken findLinkToken(int asn, int neighborAsn) {
        return getHost(asn).findLinkToken(asn, neighborAsn);
    }

    /** Returns the number of current bundles at the relay that has fewest. */
    int countStoredBundles() {
        return relays.stream()
                .mapToInt(relay -> relay.relay.getBundleStatistics().currentBundles())
                .min()
                .orElseThrow();
    }

    /** Returns the time since the constructor returned. */
    int getHistoryMillis() {
        return simulator.getNowMillis() - FaultTimeline.RECOVERY_MILLIS;
    }

    @Override
    public void close() {
        hosts.forEach(SimulatedMachine::crashProcess);
        relays.forEach(SimulatedMachine::crashProcess);
    }
}
