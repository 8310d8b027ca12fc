package org.hopproof.lab.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.bench.Bench;
import org.hopproof.lab.bench.BenchParameters;
import org.hopproof.lab.bench.BenchReport;
import org.hopproof.lab.bench.BenchTarget;
import org.hopproof.lab.bench.LoadCondition;
import org.hopproof.lab.bench.WorkerSchedule;
import org.hopproof.lab.cluster.Cluster;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessDirectory;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.workload.LinkTokenSource;

/**
 * The load generator of one machine. It regenerates the whole topology from the seed, to plan routes and to check
 * verdicts, and has credentials for the networks of its machine only.
 */
public final class Worker implements Cluster {
    private final Lab lab;
    private final Topology topology;

    /**
     * @param startWallMillis when the first phase starts on every machine
     * @param skippedVerifierCount the verifiers that earlier runs on these hosts have used
     */
    public record Options(long startWallMillis, int skippedVerifierCount, Path outputFile) {}

    private Worker(Lab lab, Topology topology) {
        this.lab = lab;
        this.topology = topology;
    }

    /** Runs this machine's share of {@code scenarios}, and saves its report after each phase. */
    public static WorkerReport runBench(Path directory, Lab lab, List<BenchParameters> scenarios, Options options)
            throws IOException {
        Deployment deployment = Deployment.load(directory);
        for (BenchParameters parameters : scenarios) {
            boolean isEmulated =
                    parameters.condition == LoadCondition.LIVE_ONLY && deployment.condition() == LoadCondition.DEFAULT;
            if (parameters.condition != deployment.condition() && !isEmulated) {
                throw new BadInputException("the condition " + parameters.condition
                        + " needs a deployment that was created with it, not with " + deployment.condition());
            }
        }
        Set<String> names = lab.getProcesses().stream().map(ProcessStatus::name).collect(Collectors.toSet());
        String machineId = deployment.processNames().keySet().stream()
                .filter(id -> Set.copyOf(deployment.getProcessNames(id)).equals(names))
                .findAny()
                .orElseThrow(() -> new BadInputException(lab.getDirectory() + " is no machine of " + directory));
        boolean needsTokens = !lab.getHosts().isEmpty() && scenarios.stream().anyMatch(each -> each.hasLinkTokens);
        Worker worker =
                new Worker(lab, deployment.condition().generateTopology(deployment.networkCount(), deployment.seed()));
        Set<String> allNames = deployment.processNames().values().stream()
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        // A report of an earlier run must not stand in for this one.
        Files.deleteIfExists(options.outputFile());
        BenchReport report = Bench.runScenarios(
                new BenchTarget(
                        worker,
                        lab,
                        needsTokens ? LinkTokenFile.read(directory) : LinkTokenSource.NONE,
                        allNames,
                        asn -> worker.readHostNames(directory, deployment, asn),
                        deployment.listHostSites()),
                scenarios,
                new WorkerSchedule(options.startWallMillis(), deployment.seed(), options.skippedVerifierCount()),
                partial -> saveReport(machineId, options, false, partial));
        return saveReport(machineId, options, true, report);
    }

    /** Only with standbys does this need the directory of another machine's host. */
    private List<String> readHostNames(Path directory, Deployment deployment, int asn) {
        if (deployment.layout().standbyCount() == 0) {
            return List.of(getHostName(asn));
        }
        try {
            return new ProcessDirectory(directory.resolve(getHostName(asn)))
                    .readHostSpec().listHosts(asn).stream()
                            .map(HostSpec.Endpoint::name)
                            .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static WorkerReport saveReport(String machineId, Options options, boolean isComplete, BenchReport report) {
        WorkerReport workerReport =
                new WorkerReport(WorkerReport.FORMAT_VERSION, machineId, options.startWallMillis(), isComplete, report);
        try {
            workerReport.save(options.outputFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return workerReport;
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
}
