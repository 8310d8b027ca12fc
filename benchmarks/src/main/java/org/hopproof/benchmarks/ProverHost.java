package org.hopproof.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Identity;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.ProverStatus;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;

/** The files of one host that runs all networks of a generated topology, admitted to an in-memory log. */
final class ProverHost implements AutoCloseable {
    record Link(int prover, int subject, long token) {}

    private final Topology topology;
    private final Map<Integer, NetworkKeys> keysByAsn = new HashMap<>();
    private final Path dataDirectory = Files.createTempDirectory("hopproof-benchmark");
    private final Identity identity = Identity.generate();
    private final InMemoryLog log = new InMemoryLog();

    ProverHost(int networkCount) throws IOException {
        topology = TopologyGenerator.generate(networkCount, 1);
        List<ProvisionedNetwork> networks = Provisioning.provisionHost(dataDirectory, topology.getMemberPolicies());
        networks.forEach(network -> keysByAsn.put(network.asn(), network.keys()));
        log.listAsns(topology.getAsns());
        log.admit(networks.stream().map(ProvisionedNetwork::admission).toList());
    }

    /** Adds each neighbor of {@code policy} with its link token. */
    void addLinks(Policy policy, List<Link> links) {
        int[] neighbors = policy.getNeighbors();
        long[] tokens = BudgetState.derive(
                        Objects.requireNonNull(keysByAsn.get(policy.asn())).toBytes())
                .createLinkTokens(policy.asn(), neighbors);
        for (int i = 0; i < neighbors.length; i++) {
            links.add(new Link(policy.asn(), neighbors[i], tokens[i]));
        }
    }

    /** Returns when every network is committed. */
    ProverGroup startProvers() throws IOException {
        ProverGroup group =
                ProverGroup.start(HostFiles.of(dataDirectory), identity, BudgetSettings.DEFAULT, log, Clock.SYSTEM);
        group.whenReady().join();
        if (!group.countByState().equals(Map.of(ProverStatus.State.READY, topology.getMemberCount()))) {
            throw new IllegalStateException("not all provers are ready: " + group.countByState());
        }
        return group;
    }

    @Override
    public void close() throws IOException {
        FileTrees.delete(dataDirectory);
    }
}
