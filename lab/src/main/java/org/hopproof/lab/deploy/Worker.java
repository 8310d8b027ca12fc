package org.hopproof.lab.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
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
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * The load generator of one machine. It regenerates the whole topology from the seed, to plan routes and to check
 * verdicts, and has credentials for the networks of its machine only.
 */
public final class Worker implements Cluster {
    private static final String USED_VERIFIERS_FILE = "control/used-verifiers.json";

    private final Path directory;
    private final Deployment deployment;
    private final Lab lab;
    private final Options options;
    private final String machineId;
    private final Topology topology;
    private final int skippedVerifierCount;
    private final long seed;
    private final Map<String, HostSpec> hostSpecs = new HashMap<>();

    /** 0 until the workers have agreed on it. */
    private long startWallMillis;

    /**
     * @param startWallMillis when the first phase starts on every machine, or 0 for when all machines are ready
     * @param barrierPort the port on the machine of {@code log-0} at which they then meet
     * @param seed the seed of the traffic; null derives a new one for each run
     * @param skippedVerifierCount the verifiers that earlier runs on these hosts have used; null for the saved count
     */
    public record Options(
            long startWallMillis,
            int barrierPort,
            @Nullable Long seed,
            @Nullable Integer skippedVerifierCount,
            Path outputFile,
            Consumer<String> progress) {}

    private Worker(Path directory, Lab lab, Options options) throws IOException {
        this.directory = directory;
        this.lab = lab;
        this.options = options;
        deployment = Deployment.load(directory);
        Set<String> names = lab.getProcesses().stream().map(ProcessStatus::name).collect(Collectors.toSet());
        machineId = deployment.processNames().entrySet().stream()
                .filter(entry -> Set.copyOf(entry.getValue()).equals(names))
                .findAny()
                .orElseThrow(() -> new BadInputException(lab.getDirectory() + " is no machine of " + directory))
                .getKey();
        topology = TopologyFiles.readPolicies(directory.resolve(Deployment.TOPOLOGY_FILE_NAME));
        Path countFile = lab.getDirectory().resolve(USED_VERIFIERS_FILE);
        skippedVerifierCount = options.skippedVerifierCount() != null
                ? options.skippedVerifierCount()
                : Files.exists(countFile) ? Json.readFile(Json.MAPPER, countFile, Integer.class) : 0;
        seed = Objects.requireNonNullElse(options.seed(), deployment.seed() + skippedVerifierCount);
        startWallMillis = options.startWallMillis();
    }

    /** Runs this machine's share of {@code scenarios}, and saves its report after each phase. */
    public static WorkerReport runBench(Path directory, Lab lab, List<BenchParameters> scenarios, Options options)
            throws IOException {
        // A report of an earlier run must not stand in for this one.
        Files.deleteIfExists(options.outputFile());
        Worker worker = new Worker(directory, lab, options);
        scenarios.forEach(worker::completeParameters);
        StartBarrier barrier = worker.openBarrier();
        try {
            return worker.runScenarios(scenarios);
        } finally {
            if (barrier != null) {
                barrier.close();
            }
        }
    }

    private void completeParameters(BenchParameters parameters) {
        boolean isEmulated =
                parameters.condition == LoadCondition.LIVE_ONLY && deployment.condition() == LoadCondition.DEFAULT;
        if (parameters.condition != deployment.condition() && !isEmulated) {
            throw new BadInputException("the condition " + parameters.condition
                    + " needs a deployment that was created with it, not with " + deployment.condition());
        }
        parameters.seed = seed;
        parameters.progress = options.progress();
        parameters.expandFaults(deployment::selectProcesses);
    }

    /** Returns null unless this machine serves the barrier. */
    private @Nullable StartBarrier openBarrier() throws IOException {
        return startWallMillis != 0
                ? null
                : deployment.openBarrier(machineId, lab, options.barrierPort(), seed, options.progress());
    }

    private long awaitStartWallMillis() throws IOException {
        if (startWallMillis == 0) {
            options.progress().accept("Prepared at " + Instant.now());
            startWallMillis =
                    StartBarrier.awaitStart(deployment.getBarrierAddress(options.barrierPort()), seed, 0, machineId);
            options.progress().accept("Starting at " + Instant.ofEpochMilli(startWallMillis));
        }
        return startWallMillis;
    }

    private WorkerReport runScenarios(List<BenchParameters> scenarios) throws IOException {
        boolean needsTokens = !lab.getHosts().isEmpty() && scenarios.stream().anyMatch(each -> each.hasLinkTokens);
        BenchReport report = Bench.runScenarios(
                new BenchTarget(
                        this,
                        lab,
                        needsTokens ? LinkTokenFile.read(directory) : LinkTokenSource.NONE,
                        deployment.processNames().values().stream()
                                .flatMap(List::stream)
                                .collect(Collectors.toSet()),
                        this::readHostNames,
                        deployment.listHostSites()),
                scenarios,
                new WorkerSchedule(this::awaitStartWallMillis, deployment.seed(), skippedVerifierCount),
                partial -> saveReport(false, partial));
        return saveReport(true, report);
    }

    /** Only with standbys does this need the directory of another machine's host. */
    private List<String> readHostNames(int asn) {
        if (deployment.layout().standbyCount() == 0) {
            return List.of(getHostName(asn));
        }
        return hostSpecs.computeIfAbsent(getHostName(asn), this::readHostSpec).listHosts(asn).stream()
                .map(HostSpec.Endpoint::name)
                .toList();
    }

    private HostSpec readHostSpec(String hostName) {
        try {
            return new ProcessDirectory(directory.resolve(hostName)).readHostSpec();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private WorkerReport saveReport(boolean isComplete, BenchReport report) {
        WorkerReport workerReport =
                new WorkerReport(WorkerReport.FORMAT_VERSION, machineId, startWallMillis, isComplete, report);
        try {
            workerReport.save(options.outputFile());
            DurableFiles.writePublic(
                    lab.getDirectory().resolve(USED_VERIFIERS_FILE),
                    Json.MAPPER.writeValueAsBytes(report.usedVerifierCount()));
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
