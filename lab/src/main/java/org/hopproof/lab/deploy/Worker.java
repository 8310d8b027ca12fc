package org.hopproof.lab.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.hopproof.core.BadInputException;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.bench.Bench;
import org.hopproof.lab.bench.BenchParameters;
import org.hopproof.lab.cluster.Cluster;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The load generator of one machine. It regenerates the whole topology from the seed, to plan routes and to check
 * verdicts, and has credentials for the networks of its machine only.
 */
public final class Worker implements Cluster {
    private final Lab lab;
    private final Topology topology;
    private final @Nullable LinkTokenFile linkTokens;

    private Worker(Lab lab, Topology topology, @Nullable LinkTokenFile linkTokens) {
        this.lab = lab;
        this.topology = topology;
        this.linkTokens = linkTokens;
    }

    /** Runs this machine's share of a scenario whose first phase starts at {@code startWallMillis} everywhere. */
    public static WorkerReport runBench(Path directory, Lab lab, BenchParameters parameters, long startWallMillis)
            throws IOException {
        Deployment deployment = Deployment.load(directory);
        List<String> names =
                lab.getProcesses().stream().map(ProcessStatus::name).toList();
        String machineId = deployment.processNames().keySet().stream()
                .filter(id -> deployment.getProcessNames(id).equals(names))
                .findAny()
                .orElseThrow(() -> new BadInputException(lab.getDirectory() + " is no machine of " + directory));
        for (String lostHost : parameters.lostHosts) {
            if (!deployment.roster().mapProcessNames().containsValue(lostHost)) {
                throw new BadInputException("lost host '" + lostHost + "' is no process of " + directory);
            }
        }
        Worker worker = new Worker(
                lab,
                TopologyGenerator.generate(deployment.networkCount(), deployment.seed()),
                parameters.hasLinkTokens ? LinkTokenFile.read(directory) : null);
        return new WorkerReport(
                WorkerReport.FORMAT_VERSION,
                machineId,
                startWallMillis,
                List.copyOf(new TreeSet<>(parameters.lostHosts)),
                Bench.runWorker(worker, lab::getProcesses, parameters, startWallMillis));
    }

    @Override
    public Topology getTopology() {
        return topology;
    }

    @Override
    public int getHostCount() {
        return lab.getHostCount();
    }

    @Override
    public boolean isLocal(int asn) {
        return lab.isLocal(asn);
    }

    @Override
    public ClientProfile getProfile(int asn) {
        return lab.getProfile(asn);
    }

    @Override
    public ClientProfile getRouterProfile(int asn) {
        return lab.getRouterProfile(asn);
    }

    @Override
    public String getHostName(int asn) {
        return ProcessKind.HOST.formatName(topology.getHostIndex(asn, getHostCount()));
    }

    @Override
    public long getLinkToken(int asn, int neighborAsn) {
        return linkTokens == null ? 0 : linkTokens.getToken(asn, neighborAsn);
    }
}
