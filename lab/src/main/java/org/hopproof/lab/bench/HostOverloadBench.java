package org.hopproof.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.topology.InternetTable;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.DriverWarmUp;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.LoadDriver;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.LoadRun;
import org.hopproof.lab.workload.StoredLinkTokens;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * Floods one host, which has cores of its own, at each of several rates. Small routers send beside each flood, and a normal
 * load follows it. Every router is a network with a cold cache, and all share the connections. Not thread-safe.
 */
public final class HostOverloadBench {
    /** What the flooding routers send. */
    public enum Flood {
        /** Each of many routers sends routes from distinct origins, so nearly every route needs a question. */
        RESETS,
        /** One router sends a full table again and again, with new route ids, so most routes need none. */
        TABLE
    }

    private static final int SMALL_ROUTER_COUNT = 10;
    private static final int SMALL_ROUTER_RATE = 50;
    private static final int MAX_FLOOD_ROUTER_COUNT = 100;
    private static final double RECOVERY_SECONDS = 1;
    private static final double NORMAL_SECONDS = 1;
    private static final int UPDATES_PER_THREAD_SECOND = 400_000;
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

    private final Topology topology;
    private final long seed;
    private final Flood flood;
    private final double floodSeconds;
    private final RoutePlanner planner;
    private final TrafficPatterns patterns;
    private final VerdictChecker checker;
    private boolean isDriverWarm;

    public HostOverloadBench(Topology topology, long seed, Flood flood, double floodSeconds) {
        this.topology = topology;
        this.seed = seed;
        this.flood = flood;
        this.floodSeconds = floodSeconds;
        planner = new RoutePlanner(topology, seed, RoutePlanner.DEFAULT_LEAK_SHARE);
        patterns = new TrafficPatterns(planner);
        checker = new VerdictChecker(topology, true);
    }

    /** Starts a lab, whose last host has {@link LabOptions#dedicatedCoreCount} cores, floods that host and stops the lab. */
    public HostOverloadReport runInNewLab(List<Integer> rates, LabOptions options) throws IOException {
        try (Lab lab = Lab.createTemporary(topology, options)) {
            String hostName = lab.getHosts().get(lab.getHostCount() - 1).name();
            separateCores(lab, hostName, options.dedicatedCoreCount);
            List<HostOverloadReport.Row> rows = runFloods(lab, hostName, rates, options.progress);
            return new HostOverloadReport(
                    HostOverloadReport.FORMAT_VERSION,
                    topology.getSize(),
                    seed,
                    Labels.format(flood),
                    options.dedicatedCoreCount,
                    rows,
                    checker.getWrongCount(),
                    checker.getExamples());
        }
    }

    private List<HostOverloadReport.Row> runFloods(
            Lab lab, String hostName, List<Integer> rates, Consumer<String> progress) throws IOException {
        int[] networks = IntStream.of(topology.getMemberIndices())
                .filter(index -> lab.getHostName(topology.getAsn(index)).equals(hostName))
                .toArray();
        Shuffles.shufflePrefix(networks, networks.length, planner.createRandom(-1, 1));
        int shareSize = networks.length / (rates.size() + 1);
        if (shareSize < SMALL_ROUTER_COUNT + 2) {
            throw new BadInputException("the host has " + networks.length + " networks; each rate needs "
                    + (SMALL_ROUTER_COUNT + 2) + " with cold caches");
        }
        int lowestRate = rates.stream().mapToInt(rate -> rate).min().orElseThrow();
        // The normal load is cold, and costs about eight times as much as a known path.
        int normalRate = lowestRate / (flood == Flood.TABLE ? 16 : 2);
        List<HostOverloadReport.Row> rows = new ArrayList<>();
        // The first flood is not reported. A host of thousands of networks on few cores is still compiling then.
        for (int rate : Stream.concat(Stream.of(lowestRate), rates.stream()).toList()) {
            progress.accept("Offering " + rate + " updates/s");
            int[] routers = Arrays.copyOfRange(networks, rows.size() * shareSize, (rows.size() + 1) * shareSize);
            rows.add(runFlood(lab, hostName, rate, planTraffic(routers, rate, normalRate)));
        }
        return rows.subList(1, rows.size());
    }

    /** Returns the flood, the small routers' traffic, the normal load in its first second, and that load afterwards. */
    private List<Traffic> planTraffic(int[] routers, int rate, int normalRate) {
        int floodEnd = SMALL_ROUTER_COUNT + Math.min(MAX_FLOOD_ROUTER_COUNT, (routers.length - SMALL_ROUTER_COUNT) / 2);
        int[] floodRouters = Arrays.copyOfRange(routers, SMALL_ROUTER_COUNT, floodEnd);
        int[] normalRouters = Arrays.copyOfRange(routers, floodEnd, 2 * floodEnd - SMALL_ROUTER_COUNT);
        double totalSeconds = floodSeconds + RECOVERY_SECONDS + NORMAL_SECONDS;
        UpdatePlan floodPlan = flood == Flood.RESETS
                ? planResets(floodRouters, rate * floodSeconds)
                : planTables(floodRouters[0], (int) (rate * floodSeconds));
        UpdatePlan small = planResets(
                Arrays.copyOf(routers, SMALL_ROUTER_COUNT), SMALL_ROUTER_COUNT * SMALL_ROUTER_RATE * totalSeconds);
        UpdatePlan recovery = patterns.planChurn(normalRouters, (int) (normalRate * RECOVERY_SECONDS) + 1, 1);
        UpdatePlan normal = patterns.planChurn(normalRouters, (int) (normalRate * NORMAL_SECONDS) + 1, 2);
        return Traffic.assignRouteIds(List.of(
                createTraffic("flood", floodPlan, 0, floodSeconds),
                createTraffic("small", small, 0, totalSeconds),
                createTraffic("recovery", recovery, floodSeconds, RECOVERY_SECONDS),
                createTraffic("normal", normal, floodSeconds + RECOVERY_SECONDS, NORMAL_SECONDS)));
    }

    /** Leaves out the routes that the oracle does not decide, so that every route is owed a verdict. */
    private Traffic createTraffic(String name, UpdatePlan plan, double startSeconds, double seconds) {
        byte[] verdicts = plan.computeVerdicts(checker.getOracle());
        Verdict[] values = Verdict.values();
        UpdatePlan decided = plan.filterUpdates(index -> values[verdicts[index]].isDecided());
        return new Traffic(name, decided, Operation.ANNOUNCE, startSeconds, seconds, 0);
    }

    private UpdatePlan planResets(int[] routers, double updateCount) {
        return patterns.planResets(routers, (int) Math.ceil(updateCount / routers.length));
    }

    private UpdatePlan planTables(int router, int updateCount) {
        UpdatePlan table = new InternetTable(planner, router).planRoutes(true);
        int[] verifiers = new int[updateCount];
        Arrays.fill(verifiers, router);
        int[] prefixes = IntStream.range(0, updateCount)
                .map(index -> index % table.getSize())
                .toArray();
        return new UpdatePlan(
                topology, verifiers, prefixes, (index, update) -> table.readUpdate(prefixes[index], update));
    }

    private HostOverloadReport.Row runFlood(Lab lab, String hostName, int rate, List<Traffic> parts)
            throws IOException {
        LinkTokenSource tokens = new StoredLinkTokens(lab);
        warmUpDriver(parts.get(0), tokens);
        int threadCount = 1 + rate / UPDATES_PER_THREAD_SECOND;
        try (LoadDriver driver = LoadDriver.connect(
                parts.stream()
                        .flatMapToInt(part -> part.plan().getVerifiers())
                        .mapToObj(lab::getRouterProfile)
                        .toList(),
                threadCount,
                flood == Flood.TABLE ? 2.0 * rate : 0,
                PROGRESS_TIMEOUT,
                LoadDriver.DEFAULT_SEND_INTERVAL)) {
            LateVerdicts late = new LateVerdicts(checker);
            List<LoadRun> runs = parts.stream()
                    .map(part -> driver.prepareRun(part, tokens, late.addTraffic(part)))
                    .toList();
            driver.setChangeInspectors(late::createChangeInspector);
            System.gc();
            ProcessHandle host = findProcess(lab, hostName);
            Duration startCpuTime = readCpuTime(host);
            long startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(10);
            runs.forEach(run -> run.start(startNanos));
            long endNanos = startNanos + (long) (1e9 * floodSeconds);
            while (System.nanoTime() - endNanos < 0) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
            Duration cpuTime = readCpuTime(host).minus(startCpuTime);
            List<LoadReport> reports = runs.stream().map(LoadRun::awaitReport).toList();
            long catchUpNanos = late.awaitVerdicts(PROGRESS_TIMEOUT) - endNanos;
            return createRow(reports, cpuTime, late, catchUpNanos);
        }
    }

    private HostOverloadReport.Row createRow(
            List<LoadReport> reports, Duration cpuTime, LateVerdicts late, long catchUpNanos) {
        LoadReport floodReport = reports.get(0);
        return new HostOverloadReport.Row(
                Math.round(floodReport.getResultCount() / floodSeconds),
                Math.round(floodReport.getDecidedInTimeCount() / floodSeconds),
                getLatencyMillis(floodReport, 50),
                getLatencyMillis(floodReport, 99.9),
                cpuTime.toNanos() / 1e3 / Math.max(1, floodReport.getResultCount()),
                getInTimeShare(reports.get(1)),
                getLatencyMillis(reports.get(1), 99.9),
                getInTimeShare(reports.get(3)),
                late.getUndecidedCount(),
                late.getUndecidedCount() == 0 ? 0 : catchUpNanos / 1e9,
                late.countMissing(),
                floodReport.getMaxSendLagNanos() / 1e6);
    }

    private static double getLatencyMillis(LoadReport report, double percentile) {
        return report.getLatencyMicros().getValueAtPercentile(percentile) / 1e3;
    }

    private static double getInTimeShare(LoadReport report) {
        return (double) report.getDecidedInTimeCount() / Math.max(1, report.getResultCount());
    }

    private void warmUpDriver(Traffic traffic, LinkTokenSource tokens) throws IOException {
        if (!isDriverWarm) {
            isDriverWarm = true;
            Traffic sample = traffic.derive(
                    "warm-up", traffic.plan().filterUpdates(index -> index < DriverWarmUp.MAX_SAMPLE_SIZE), 0);
            LateVerdicts discarded = new LateVerdicts(new VerdictChecker(topology, true));
            DriverWarmUp.runWorkload(sample, tokens, discarded.addTraffic(sample), discarded::createChangeInspector);
        }
    }

    private static ProcessHandle findProcess(Lab lab, String name) throws IOException {
        return lab.getProcesses().stream()
                .filter(process -> process.name().equals(name))
                .flatMap(HostOverloadBench::findHandle)
                .findFirst()
                .orElseThrow(() -> new IOException("the process " + name + " is not running"));
    }

    private static Stream<ProcessHandle> findHandle(ProcessStatus process) {
        return Stream.ofNullable(process.pid()).flatMap(pid -> ProcessHandle.of(pid).stream());
    }

    private static Duration readCpuTime(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow();
    }

    /** Keeps this process and the lab's other processes off the host's cores, which are the last ones. */
    private static void separateCores(Lab lab, String hostName, int hostCoreCount) throws IOException {
        String[] cores = readAllowedCores();
        String otherCores = String.join(",", Arrays.copyOf(cores, cores.length - hostCoreCount));
        List<ProcessHandle> processes = Stream.concat(
                        Stream.of(ProcessHandle.current()),
                        lab.getProcesses().stream()
                                .filter(process -> !process.name().equals(hostName))
                                .flatMap(HostOverloadBench::findHandle))
                .toList();
        for (ProcessHandle process : processes) {
            setAffinity(process, otherCores);
        }
    }

    /** A thread that ends meanwhile makes {@code taskset} fail before it has moved the later ones. */
    private static void setAffinity(ProcessHandle process, String cores) throws IOException {
        ProcessBuilder command = new ProcessBuilder("taskset", "-a", "-p", "-c", cores, Long.toString(process.pid()))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        for (int attempt = 1; command.start().onExit().join().exitValue() != 0; attempt++) {
            if (attempt == 3) {
                throw new IOException("taskset cannot move process " + process.pid() + " to the cores " + cores);
            }
        }
    }

    private static String[] readAllowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> Stream.of(line.replaceFirst(".*\\s", "").split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .mapToObj(Integer::toString)
                .toArray(String[]::new);
    }
}
