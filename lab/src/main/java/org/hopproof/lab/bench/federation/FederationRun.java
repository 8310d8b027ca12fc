package org.hopproof.lab.bench.federation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.bench.NodeLoad;
import org.hopproof.lab.bench.WorkerProcesses;
import org.hopproof.lab.bench.federation.FederationReport.Phase;
import org.hopproof.lab.bench.federation.Figures.Sample;
import org.hopproof.lab.bench.federation.Figures.Sum;
import org.hopproof.lab.bench.federation.LightHostWorker.Request;
import org.hopproof.lab.bench.federation.LightHostWorker.Step;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.JvmOptions;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.ProcessDirectory;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.prover.HostFiles;

/**
 * One machine's part in the phases of {@code bench federation}: its light hosts, the routers of its complete nodes, and the
 * faults and costs of its daemons. All machines run the same steps, and meet between them. Not thread-safe.
 */
public final class FederationRun {
    /** Each host has about 9 file descriptors. */
    private static final int MAX_HOSTS_PER_WORKER = 1250;

    /** Those of the mirror, the record, the route and the tree. */
    private static final int THREADS_PER_HOST = 4;

    private static final int MAX_TABLE_SECONDS = 10;

    /** The phases with everyday updates, and the warm-up. */
    private static final int CHURN_PART_COUNT = 4;

    /**
     * @param seconds of each phase but the starts
     * @param updateRate the everyday updates a second of each complete node
     * @param startTimeoutSeconds how long a start waits for the last host
     */
    public record Parameters(
            int seconds,
            int changeRate,
            int updateRate,
            int startTimeoutSeconds,
            List<String> jvmOptions,
            Consumer<String> progress) {
        public Parameters {
            if (seconds < 1 || seconds > 600 || startTimeoutSeconds < 1 || startTimeoutSeconds > 600) {
                throw new BadInputException("the duration " + seconds + " and the start timeout " + startTimeoutSeconds
                        + " must be in the range 1 to 600");
            }
            if (changeRate < 1 || changeRate > 10_000 || updateRate < 1 || updateRate > 10_000) {
                throw new BadInputException("the change rate " + changeRate + " and the update rate " + updateRate
                        + " must be in the range 1 to 10000");
            }
        }
    }

    /** Returns when all machines have called it as often, at the same time on each. */
    @FunctionalInterface
    public interface Barrier {
        void awaitMachines() throws IOException;
    }

    /**
     * What one machine runs.
     *
     * @param lab its started daemons, which may be none
     * @param provisionedDirectory has the directories of all machines' daemons
     * @param lightIndex its index among the {@code lightCount} machines with light hosts, or -1
     */
    public record Machine(Lab lab, Path provisionedDirectory, int lightIndex, int lightCount, Barrier barrier) {}

    private final FederationPlan plan;
    private final Parameters parameters;
    private final Machine machine;
    private final Lab lab;
    private final WorkerProcesses workers;
    private final MachineMeter meter;
    private final Consumer<FederationReport> reportListener;
    private final Map<String, Figures> phases = new LinkedHashMap<>();

    private FederationRun(
            FederationPlan plan,
            Parameters parameters,
            Machine machine,
            WorkerProcesses workers,
            Consumer<FederationReport> reportListener)
            throws IOException {
        this.plan = plan;
        this.parameters = parameters;
        this.machine = machine;
        this.workers = workers;
        this.reportListener = reportListener;
        lab = machine.lab;
        meter = new MachineMeter(lab, machine.lightIndex < 0 ? Map.of() : startWorkers());
    }

    /** Starts a lab, runs all phases on this machine, and stops the lab. */
    public static FederationReport runInNewLab(FederationPlan.Size size, int relayCount, Parameters parameters)
            throws IOException {
        if (relayCount < 2) {
            throw new BadInputException("the relay count " + relayCount + " is below 2");
        }
        checkThreadLimit(size.getLightCount());
        FederationPlan plan = new FederationPlan(size);
        LabOptions options = new LabOptions();
        options.hostCount = size.nodeCount();
        options.relayCount = relayCount;
        options.hostThreadCount = 2;
        options.jvmOptions = parameters.jvmOptions;
        options.progress = parameters.progress;
        try (Lab lab = Lab.createTemporary(plan.createLabTopology(), options)) {
            return runOnMachine(plan, parameters, new Machine(lab, lab.getDirectory(), 0, 1, () -> {}), report -> {});
        }
    }

    /** {@code reportListener} gets the report so far after each phase. */
    public static FederationReport runOnMachine(
            FederationPlan plan, Parameters parameters, Machine machine, Consumer<FederationReport> reportListener)
            throws IOException {
        try (WorkerProcesses workers = new WorkerProcesses()) {
            return new FederationRun(plan, parameters, machine, workers, reportListener).runPhases();
        }
    }

    private static void checkThreadLimit(int hostCount) throws IOException {
        long limit = Long.parseLong(
                Files.readAllLines(Path.of("/proc/sys/kernel/pid_max")).get(0));
        // The rest is for the daemons and other programs.
        if ((long) THREADS_PER_HOST * hostCount > limit * 7 / 8) {
            throw new BadInputException(hostCount + " light hosts need " + THREADS_PER_HOST * hostCount
                    + " threads on one machine, and kernel.pid_max is " + limit + "; raise it or use more machines");
        }
    }

    /** Returns each worker's output file by its process id. */
    private Map<Long, Path> startWorkers() throws IOException {
        int hostCount = Math.max(1, plan.size.getLightCount() / machine.lightCount);
        checkThreadLimit(hostCount);
        int workerCount = (hostCount - 1) / MAX_HOSTS_PER_WORKER + 1;
        LabOptions options = new LabOptions();
        options.jvmOptions = new ArrayList<>(parameters.jvmOptions);
        options.jvmOptions.addAll(JvmOptions.listLightHostOptions(WorkerProcesses.CORES_PER_WORKER));
        // A host holds the upper levels of its tree, and the columns of a few directories.
        int heapMib = 1024 + hostCount / workerCount * (1 + plan.size.hostCount() / 9_000);
        Map<Long, Path> outputFiles = new HashMap<>();
        for (int index = 0; index < workerCount; index++) {
            Path directory = Files.createDirectory(lab.getDirectory().resolve("light-" + index));
            Path outputFile = directory.resolve("output.log");
            long pid = workers.startWorker(
                    LightHostWorker.class,
                    heapMib,
                    options,
                    new LightHostWorker.Assignment(
                            plan.size,
                            machine.lightIndex * workerCount + index,
                            machine.lightCount * workerCount,
                            machine.provisionedDirectory.toAbsolutePath().toString(),
                            directory.toString()),
                    ProcessBuilder.Redirect.appendTo(outputFile.toFile()));
            outputFiles.put(pid, outputFile);
        }
        return outputFiles;
    }

    private FederationReport runPhases() throws IOException {
        NodeLoad load = new NodeLoad(
                plan.topology,
                plan.size.seed(),
                lab.getHosts().stream()
                        .map(host -> host.createRouterProfile(host.asns()[0]))
                        .toList(),
                new FederationSecrets(plan, machine.provisionedDirectory),
                CHURN_PART_COUNT
                        * parameters.seconds
                        * parameters.updateRate
                        * lab.getHosts().size());
        machine.barrier.awaitMachines();
        parameters.progress.accept("Admitting " + plan.size.hostCount() + " networks");
        runStep(Step.ADMIT, 0);
        runStart(Phase.FIRST_START);
        runStep(Step.STOP, 0);
        runStart(Phase.RESTART);

        beginPhase(Phase.IDLE);
        Polling.sleep(Duration.ofSeconds(parameters.seconds));
        endPhase(Phase.IDLE, new Figures());

        int tableSeconds = Math.min(MAX_TABLE_SECONDS, parameters.seconds);
        Figures warmUp = new Figures();
        try (NodeLoad.Sessions sessions = load.openSessions(asn -> true)) {
            sessions.addTables(NodeLoad.ORIGIN_GROUP_COUNT - 2, tableSeconds);
            sessions.addChurn(0, CHURN_PART_COUNT, tableSeconds);
            sessions.startTraffic();
            sessions.awaitReports();
            addWrongResults(sessions, warmUp);
        }
        runLoad(Phase.CHANGES, load, warmUp, 0);
        runLoad(Phase.TABLES, load, new Figures(), tableSeconds);
        runLoad(Phase.FAILURES, load, new Figures(), tableSeconds);
        return createReport();
    }

    private List<Figures> runStep(Step step, int seconds) throws IOException {
        return workers.runRequest(new Request(step, seconds, parameters.changeRate), Figures.class);
    }

    private void beginPhase(Phase phase) throws IOException {
        machine.barrier.awaitMachines();
        parameters.progress.accept("Phase: " + Labels.format(phase));
        meter.beginPhase();
        runStep(Step.BEGIN, 0);
    }

    private void endPhase(Phase phase, Figures figures) throws IOException {
        meter.endPhase(figures);
        runStep(Step.COUNT, 0).forEach(figures::addFigures);
        phases.put(Labels.format(phase), figures);
        reportListener.accept(createReport());
    }

    private FederationReport createReport() {
        return new FederationReport(plan.size, lab.getRelayAddresses().size(), 1, new LinkedHashMap<>(phases));
    }

    /** The complete nodes have joined with the lab, so at the first start they only lack their saved directory and answers. */
    private void runStart(Phase phase) throws IOException {
        List<String> nodeNames = lab.getHosts().stream().map(HostSpec::name).toList();
        lab.terminate(nodeNames);
        for (String name : phase == Phase.FIRST_START ? nodeNames : List.<String>of()) {
            HostFiles files = new ProcessDirectory(lab.getDirectory().resolve(name)).getHostFiles();
            Files.deleteIfExists(files.getMirrorFile());
            Files.deleteIfExists(files.getLinksFile());
        }
        beginPhase(phase);
        workers.sendRequest(new Request(Step.START, parameters.startTimeoutSeconds, parameters.changeRate));
        for (String name : nodeNames) {
            lab.startProcess(name);
        }
        Figures figures = new Figures();
        awaitDaemons(nodeNames, phase == Phase.FIRST_START ? listRelayNames() : List.of(), figures);
        workers.readResults(Figures.class);
        machine.barrier.awaitMachines();
        endPhase(phase, figures);
    }

    private List<String> listRelayNames() throws IOException {
        return lab.getProcesses().stream()
                .filter(process -> process.kind() == ProcessKind.RELAY)
                .map(process -> process.name())
                .toList();
    }

    /** Waits until the nodes are ready and the relays have all bundles, or for the start's timeout. */
    private void awaitDaemons(List<String> nodeNames, List<String> relayNames, Figures figures) throws IOException {
        List<String> pending = new ArrayList<>(nodeNames);
        pending.addAll(relayNames);
        while (!pending.isEmpty() && meter.getPhaseMillis() < 1000L * parameters.startTimeoutSeconds) {
            Polling.sleep(Duration.ofMillis(100));
            for (String name : List.copyOf(pending)) {
                boolean isNode = nodeNames.contains(name);
                if (isNode ? lab.checkReady(name) : lab.countBundles(name) >= plan.size.hostCount()) {
                    pending.remove(name);
                    figures.addSample(isNode ? Sample.NODE_READY : Sample.RELAY_FULL, meter.getPhaseMillis());
                }
            }
        }
        pending.forEach(name -> figures.addWarning(
                WarningReader.normalizeText(name + " was not ready or full at the start's timeout"), 1));
    }

    /** Each table has one more group of origins than the last, whose links the nodes lack. */
    private void runLoad(Phase phase, NodeLoad load, Figures figures, int tableSeconds) throws IOException {
        IntPredicate isHealthy = asn -> phase != Phase.FAILURES || asn != plan.largestAsn;
        try (NodeLoad.Sessions sessions = load.openSessions(isHealthy)) {
            sessions.addChurn(
                    List.of(Phase.CHANGES, Phase.TABLES, Phase.FAILURES).indexOf(phase) + 1,
                    CHURN_PART_COUNT,
                    parameters.seconds);
            if (tableSeconds > 0) {
                sessions.addTables(NodeLoad.ORIGIN_GROUP_COUNT - (phase == Phase.TABLES ? 1 : 0), tableSeconds);
            }
            // The garbage of the preparation would otherwise pause the routers.
            System.gc();
            beginPhase(phase);
            sessions.startTraffic();
            if (tableSeconds > 0) {
                runStep(Step.LOOK_UP, tableSeconds);
            }
            Step changes = phase == Phase.CHANGES ? Step.CHANGE_AND_LIST : Step.CHANGE;
            workers.sendRequest(new Request(changes, parameters.seconds, parameters.changeRate));
            if (phase == Phase.FAILURES) {
                Polling.sleep(Duration.ofSeconds(tableSeconds).dividedBy(5));
                killProcesses(figures);
            }
            Polling.sleep(Duration.ofSeconds(parameters.seconds).minusMillis(meter.getPhaseMillis()));
            workers.readResults(Figures.class);
            sessions.awaitReports().forEach(report -> addResults(report, figures));
            addWrongResults(sessions, figures);
            endPhase(phase, figures);
        }
    }

    /** The first relay is the preferred one of the first complete node, and the second that of the second. */
    private void killProcesses(Figures figures) throws IOException {
        List<String> names = new ArrayList<>();
        lab.findLogLeader().ifPresent(names::add);
        if (lab.isLocal(plan.largestAsn)) {
            names.add(lab.getHostName(plan.largestAsn));
        }
        int healthyIndex = plan.isLargestFirst() ? 1 : 0;
        Optional.of(ProcessKind.RELAY.formatName(healthyIndex))
                .filter(lab::hasProcess)
                .ifPresent(names::add);
        for (String name : names) {
            lab.kill(name);
        }
        figures.addCount(Sum.KILLED_PROCESSES, names.size());
    }

    private static void addResults(LoadReport report, Figures figures) {
        figures.addCount(Sum.UPDATES, report.getResultCount());
        figures.addCount(Sum.TIMELY_UPDATES, report.getDecidedInTimeCount());
        for (Reason reason : Reason.values()) {
            if (reason != Reason.NONE && reason != Reason.ROUTE_LEAK && report.getCount(reason) > 0) {
                figures.addWarning("router: " + Labels.format(reason), report.getCount(reason));
            }
        }
        long lateCount =
                report.getCount(Verdict.VALID) + report.getCount(Verdict.INVALID) - report.getDecidedInTimeCount();
        if (lateCount > 0) {
            figures.addWarning("router: decided late", lateCount);
        }
    }

    private static void addWrongResults(NodeLoad.Sessions sessions, Figures figures) {
        figures.addCount(Sum.WRONG_RESULTS, sessions.getWrongCount());
        sessions.getWrongExamples().forEach(example -> figures.addWarning("wrong result: " + example, 1));
    }
}
