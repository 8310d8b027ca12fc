package org.hopproof.lab.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.workload.DriverWarmUp;
import org.hopproof.lab.workload.LinkTokenSource;
import org.jspecify.annotations.Nullable;

/**
 * What all scenarios of a run share on one load generator. Every worker of a distributed run makes the same choices
 * from the seed. Not thread-safe.
 */
final class BenchContext {

    final BenchTarget target;
    final RoutePlanner planner;
    final TrafficPatterns patterns;
    final VerifierPool verifiers;
    private final List<BenchParameters> scenarios;
    private final @Nullable WorkerSchedule schedule;
    private final Consumer<BenchReport> reportListener;
    private final List<PhaseReport> reports = new ArrayList<>();
    private final List<BenchRun.Case> plannedCases = new ArrayList<>();
    private final List<Runnable> preparations = new ArrayList<>();
    private int remainingCaseCount;
    private int churnCount;
    private boolean isDriverWarm;

    /** The end of the last reserved phase, from the start of the first; negative before that. */
    private long reservedMillis = -1;

    /** Without a {@code schedule}, each phase starts as soon as it is prepared. */
    BenchContext(
            BenchTarget target,
            List<BenchParameters> scenarios,
            @Nullable WorkerSchedule schedule,
            Consumer<BenchReport> reportListener) {
        this.target = target;
        this.scenarios = scenarios;
        this.schedule = schedule;
        this.reportListener = reportListener;
        Topology topology = target.cluster().getTopology();
        long seed = scenarios.get(0).seed;
        planner = new RoutePlanner(topology, seed, RoutePlanner.DEFAULT_LEAK_SHARE);
        patterns = new TrafficPatterns(planner);
        verifiers = new VerifierPool(
                topology,
                target.cluster().getHostCount(),
                new SplittableRandom(schedule == null ? seed : schedule.verifierSeed()),
                schedule == null ? 0 : schedule.skippedVerifierCount());
        remainingCaseCount =
                scenarios.stream().mapToInt(BenchParameters::countCases).sum();
    }

    boolean isDistributed() {
        return schedule != null;
    }

    /** Returns the prefix that tells the repetitions of a distributed run apart. */
    String formatCaseNumber() {
        return isDistributed() ? "#" + (plannedCases.size() + 1) + " " : "";
    }

    boolean hasSeveralScenarios() {
        return scenarios.size() > 1;
    }

    /** Returns the number of cases that are not planned yet, including the one that is being planned. */
    int getRemainingCaseCount() {
        return remainingCaseCount;
    }

    /** A worker plans every case before the first starts. A lab runs each at once, and holds one plan at a time. */
    void submitCase(BenchRun.Case plannedCase) throws IOException {
        remainingCaseCount--;
        if (isDistributed()) {
            plannedCases.add(plannedCase);
        } else {
            plannedCase.run();
        }
    }

    /** A worker runs {@code preparation} before the start barrier, because the time between two phases is fixed. */
    void addPreparation(Runnable preparation) {
        if (isDistributed()) {
            preparations.add(preparation);
        }
    }

    void runPlannedCases() throws IOException {
        preparations.forEach(Runnable::run);
        for (BenchRun.Case plannedCase : plannedCases) {
            plannedCase.run();
        }
    }

    int getNextChurnNumber() {
        return ++churnCount;
    }

    /** Returns the milliseconds from the start of the first phase to that of the next, or nothing in a lab. */
    OptionalLong reservePhase(double gapSeconds, double durationSeconds) {
        if (schedule == null) {
            return OptionalLong.empty();
        }
        long offsetMillis = reservedMillis < 0 ? 0 : reservedMillis + Math.round(1e3 * gapSeconds);
        reservedMillis = offsetMillis + Math.round(1e3 * durationSeconds);
        return OptionalLong.of(offsetMillis);
    }

    /** Returns the {@link System#nanoTime} of a result of {@link #reservePhase}, once the workers have agreed on it. */
    long awaitStartNanos(long offsetMillis) throws IOException {
        long wallMillis = requireNonNull(schedule).startTime().awaitWallMillis() + offsetMillis;
        return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(wallMillis - System.currentTimeMillis());
    }

    /** Compiles the load generator's code once, with no traffic to any host. */
    void warmUpDriver(Traffic traffic, LinkTokenSource linkTokens) throws IOException {
        if (!isDriverWarm && traffic.getSize() > 0) {
            isDriverWarm = true;
            Traffic sample = traffic.derive(
                    "warm-up", traffic.plan().filterUpdates(index -> index < DriverWarmUp.MAX_SAMPLE_SIZE), 1);
            VerdictChecker checker = new VerdictChecker(target.cluster().getTopology(), true);
            checker.warmUp(sample.plan());
            RouteTracker discarded = new RouteTracker(sample, checker, (first, second) -> 0);
            DriverWarmUp.runWorkload(sample, linkTokens, discarded::createInspector, discarded::createChangeInspector);
        }
    }

    void addReport(PhaseReport report) {
        reports.add(report);
        reportListener.accept(createReport());
    }

    BenchReport createReport() {
        return new BenchReport(
                BenchReport.FORMAT_VERSION,
                scenarios.stream()
                        .map(parameters -> parameters.scenario.getName() + parameters.describeCondition())
                        .distinct()
                        .collect(Collectors.joining(", ")),
                target.cluster().getTopology().getSize(),
                scenarios.get(0).seed,
                target.cluster().getHostCount(),
                scenarios.stream().allMatch(parameters -> parameters.hasLinkTokens),
                verifiers.getTakenCount(),
                1,
                Runtime.getRuntime().availableProcessors(),
                List.copyOf(reports));
    }
}
