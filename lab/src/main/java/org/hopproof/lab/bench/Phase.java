package org.hopproof.lab.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.FailoverClient;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.lab.cluster.CpuThrottle;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.workload.ChangeInspector;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.LoadDriver;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.LoadRun;
import org.hopproof.lab.workload.ResultInspector;
import org.hopproof.lab.workload.UpdateEncoder;
import org.hopproof.lab.workload.Workload.Operation;
import org.jspecify.annotations.Nullable;

/** One measured interval: some kinds of traffic, offered together. Set the fields, then run it once. */
final class Phase {
    static final String OUTAGE_FIGURE = "router_outage_ms";
    static final long MAX_OUTAGE_MILLIS = 1000;

    /** The share of a phase that has passed when its faults begin. */
    private static final double FAULT_TIME_SHARE = 0.2;

    /** Allows for the reading of the counters that precedes a phase. */
    private static final double PREPARATION_SECONDS = 1.5;

    /** How long after the last first result a watched route may still get its decided verdict or its proven leak. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final double MAX_PROVER_SHARE = 0.001;

    /** The time between the last measurement and the first update. */
    private static final long LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** What a scenario does while the traffic runs, on the calling thread. */
    @FunctionalInterface
    interface Action {
        void perform(long startNanos) throws IOException;
    }

    final Map<String, Long> sums = new LinkedHashMap<>();
    final Map<String, Long> maxima = new LinkedHashMap<>();
    final Map<String, Long> limits = new LinkedHashMap<>();
    final VerdictChecker checker;

    /** Replaces the {@link RouteTracker}s, in a scenario that checks pushed verdicts itself. */
    @Nullable
    Function<Traffic, Supplier<ResultInspector>> inspectorFactory;

    Action action = startNanos -> {};
    boolean requiresColdVerifiers = true;

    /** False in a phase that only prepares another. */
    boolean hasShareGoals = true;

    private final BenchRun run;
    private final String name;
    private final OptionalLong startOffsetMillis;
    private final List<LoadRun> loadRuns = new ArrayList<>();
    private final List<RouteTracker> trackers = new ArrayList<>();
    private final List<UpdateEncoder> encoders = new ArrayList<>();
    private final IntBinaryOperator roundTripMillis;
    private List<Traffic> traffic;
    private @Nullable ResourceMeter meter;

    /** In a distributed run this reserves the next interval, so construct phases in their order. */
    Phase(BenchRun run, String name, List<Traffic> traffic) {
        this.run = run;
        this.name = name;
        this.traffic = run.splitTraffic(traffic);
        checker = new VerdictChecker(run.topology, run.parameters.hasLinkTokens);
        roundTripMillis = run.createRoundTrips();
        startOffsetMillis =
                run.context.reservePhase(run.parameters.gapSeconds + run.parameters.warmUpSeconds, getSeconds());
        startOffsetMillis.ifPresent(millis -> run.parameters.progress.accept(String.format(
                Locale.ROOT, "%s: from second %.1f to %.1f", name, millis / 1e3, millis / 1e3 + getSeconds())));
        if (run.faults.hasDisplacedRouters()) {
            limits.put(OUTAGE_FIGURE, MAX_OUTAGE_MILLIS);
        }
        run.context.addPreparation(() -> createTrackersAndEncoders(UpdateEncoder::encodeAll));
    }

    /** Does the part of the preparation that needs no session. */
    private void createTrackersAndEncoders(BiFunction<Traffic, LinkTokenSource, UpdateEncoder> encoderFactory) {
        for (Traffic part : traffic) {
            encoders.add(encoderFactory.apply(part, run.linkTokens));
            if (inspectorFactory == null) {
                trackers.add(new RouteTracker(part, checker, roundTripMillis));
            }
        }
    }

    private double getSeconds() {
        return traffic.stream()
                .mapToDouble(part -> part.startSeconds() + part.durationSeconds())
                .max()
                .orElse(0);
    }

    /** Runs the phase in new sessions and adds its report to the run. */
    void run() throws IOException {
        try (LoadSession session = new LoadSession(run, traffic)) {
            run(session);
        }
    }

    void run(LoadSession session) throws IOException {
        if (requiresColdVerifiers) {
            sums.put(PhaseReport.WARM_VERIFIERS, session.countWarmVerifiers());
        }
        if (session.getDriver().getSessionsPerRouter() > 1) {
            maxima.put("sessions_per_router", (long) session.getDriver().getSessionsPerRouter());
        }
        prepareTraffic(session);
        List<PlannedFault> localFaults = run.faults.resolveLocally();
        long startNanos = prepareStart(session);
        trackers.forEach(tracker -> tracker.setStartNanos(startNanos));
        LoadDriver driver = session.getDriver();
        long earlierRepetitionCount = driver.sumCounter(FailoverClient::getRepetitionCount);
        long earlierSwitchCount = driver.sumCounter(FailoverClient::getSwitchCount);
        loadRuns.forEach(loadRun -> loadRun.start(startNanos));
        List<LoadReport> loadReports = awaitTraffic(localFaults, startNanos);
        sums.put("repeated_updates", driver.sumCounter(FailoverClient::getRepetitionCount) - earlierRepetitionCount);
        sums.put("host_switches", driver.sumCounter(FailoverClient::getSwitchCount) - earlierSwitchCount);
        List.of("repeated_updates", "host_switches").forEach(figure -> sums.remove(figure, 0L));
        ResourceUsage usage = requireNonNull(meter)
                .stop(loadReports.stream()
                        .mapToLong(LoadReport::getElapsedNanos)
                        .max()
                        .orElse(0));
        awaitSettledRoutes();
        PhaseReport report = createReport(loadReports, usage);
        run.parameters.progress.accept("Finished " + ReportFormat.summarizePhase(report));
        run.context.addReport(report);
        // A worker keeps every phase until its run ends, and the encoded updates are the largest part.
        loadRuns.clear();
        undoFaults(localFaults);
    }

    private List<LoadReport> awaitTraffic(List<PlannedFault> localFaults, long startNanos) throws IOException {
        List<CpuThrottle> throttles = new ArrayList<>();
        try {
            injectFaults(localFaults, startNanos, throttles);
            action.perform(startNanos);
            List<LoadReport> loadReports =
                    loadRuns.stream().map(LoadRun::awaitReport).toList();
            if (run.context.isDistributed()) {
                // This machine serves the others' questions until their last deadline.
                BenchRun.sleepUntil(startNanos + (long) (1e9 * getSeconds()) + LoadReport.DEADLINE_NANOS);
            }
            return loadReports;
        } finally {
            for (CpuThrottle throttle : throttles) {
                throttle.close();
            }
        }
    }

    private void prepareTraffic(LoadSession session) {
        if (encoders.isEmpty()) {
            createTrackersAndEncoders(UpdateEncoder::create);
        }
        for (int index = 0; index < traffic.size(); index++) {
            Traffic part = traffic.get(index);
            Supplier<ResultInspector> inspectors =
                    inspectorFactory == null ? trackers.get(index)::createInspector : inspectorFactory.apply(part);
            loadRuns.add(session.getDriver().prepareEncodedRun(part, encoders.get(index), inspectors));
        }
        encoders.clear();
        if (inspectorFactory != null) {
            trackers.clear();
        } else {
            session.getDriver().setChangeInspectors(() -> {
                ChangeInspector[] inspectors = trackers.stream()
                        .map(RouteTracker::createChangeInspector)
                        .toArray(ChangeInspector[]::new);
                return (verifierAsn, routeId, result) -> {
                    for (ChangeInspector inspector : inspectors) {
                        inspector.onVerdictChange(verifierAsn, routeId, result);
                    }
                };
            });
        }
    }

    private void awaitSettledRoutes() throws IOException {
        long endNanos = System.nanoTime() + SETTLING_NANOS;
        while (!trackers.stream().allMatch(RouteTracker::isSettled) && endNanos - System.nanoTime() > 0) {
            BenchRun.sleepUntil(System.nanoTime() + SETTLING_NANOS / 100);
        }
    }

    /** A worker cannot wait for the processes, because its next start time is fixed. */
    private void undoFaults(List<PlannedFault> localFaults) throws IOException {
        Lab lab = run.context.target.localLab();
        boolean isDistributed = run.context.isDistributed();
        if (localFaults.isEmpty() || (!isDistributed && run.context.getRemainingCaseCount() == 0)) {
            return;
        }
        PlannedFault.undoAll(localFaults, lab);
        if (!isDistributed) {
            lab.awaitAllReady(run.parameters.progress);
        }
    }

    /** Warms up, starts the meter and returns the start time. An agreed time holds even if it has passed. */
    private long prepareStart(LoadSession session) throws IOException {

        double warmUpSeconds = run.parameters.warmUpSeconds;
        if (warmUpSeconds == 0) {
            run.context.warmUpDriver(traffic.get(0), run.linkTokens);
        }
        System.gc();
        OptionalLong agreedNanos = startOffsetMillis.isPresent()
                ? OptionalLong.of(run.context.awaitStartNanos(startOffsetMillis.getAsLong()))
                : OptionalLong.empty();
        if (agreedNanos.isPresent()) {
            run.parameters.progress.accept("Ready for " + name + ", "
                    + TimeUnit.NANOSECONDS.toMillis(agreedNanos.getAsLong() - System.nanoTime()) + " ms early");
            BenchRun.sleepUntil(agreedNanos.getAsLong() - (long) (1e9 * (warmUpSeconds + PREPARATION_SECONDS)));
        }
        session.warmUp(traffic.get(0).operation(), checker);
        run.parameters.progress.accept("Measuring " + name + " for " + Math.round(getSeconds()) + " s");
        meter = new ResourceMeter(run.context.target.localLab());
        if (agreedNanos.isPresent()) {
            BenchRun.sleepUntil(agreedNanos.getAsLong() - LEAD_NANOS);
        }
        meter.start();
        return agreedNanos.orElse(System.nanoTime() + LEAD_NANOS);
    }

    private void injectFaults(List<PlannedFault> localFaults, long startNanos, List<CpuThrottle> throttles)
            throws IOException {
        if (!localFaults.isEmpty()) {
            BenchRun.sleepUntil(startNanos + (long) (1e9 * FAULT_TIME_SHARE * getSeconds()));
            sampleProcesses();
            Lab lab = run.context.target.localLab();
            PlannedFault.injectAll(localFaults, lab, throttles);
            sums.put(
                    "injected_faults",
                    localFaults.stream().filter(fault -> fault.isLocal(lab)).count());
            maxima.put("failure_time_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        }
    }

    /** An action calls this before it kills a process. */
    void sampleProcesses() throws IOException {
        requireNonNull(meter).sampleProcesses();
    }

    /** An action calls this to end the traffic early. */
    void truncateTraffic() {
        long endNanos = System.nanoTime() - loadRuns.get(0).getStartNanos() + TimeUnit.SECONDS.toNanos(1);
        loadRuns.forEach(loadRun -> loadRun.truncateAt(endNanos));
        // The plans are copied only once no result is being timed.
        loadRuns.forEach(LoadRun::awaitReport);
        traffic = traffic.stream().map(part -> part.truncateAt(endNanos)).toList();
    }

    private PhaseReport createReport(List<LoadReport> loadReports, ResourceUsage usage) {
        if (requireNonNull(meter).getUnmeteredProcessCount() > 0) {
            sums.put("unmetered_processes", (long) meter.getUnmeteredProcessCount());
        }
        sums.put("exhausted_budgets", usage.getEndValue(Counter.EXHAUSTED_BUDGETS));
        sums.put("budgets_near_limit", usage.getEndValue(Counter.BUDGETS_NEAR_LIMIT));
        if (run.parameters.hasLinkTokens) {
            limits.put("exhausted_budgets", 0L);
        }
        Histogram decisionMicros = LoadReport.createHistogram();
        trackers.forEach(tracker -> decisionMicros.add(tracker.getDecisionMicros()));
        List<TrafficReport> trafficReports = new ArrayList<>();
        for (int index = 0; index < traffic.size(); index++) {
            if (traffic.get(index).operation() == Operation.WITHDRAW) {
                sums.merge("withdrawals", (long) traffic.get(index).getSize(), Long::sum);
            } else {
                addFigures(traffic.get(index), loadReports.get(index));
                trafficReports.add(TrafficReport.of(traffic.get(index), loadReports.get(index)));
            }
        }
        return new PhaseReport(
                name,
                run.faults.listExternalProcesses(),
                trafficReports,
                usage,
                checker.getWrongCount(),
                checker.getExamples(),
                sums,
                maxima,
                limits,
                computeShares(usage),
                TrafficReport.encodeHistogram(decisionMicros),
                Math.round(1e3 * getSeconds()),
                sumByHost(loadReports),
                List.of(meter.getMachineUsage()));
    }

    private Map<String, HostLoad> sumByHost(List<LoadReport> loadReports) {
        Map<String, HostLoad> loads = new LinkedHashMap<>();
        for (LoadReport report : loadReports) {
            report.getRouterTotals().int2ObjectEntrySet().forEach(entry -> {
                LoadReport.RouterTotals totals = entry.getValue();
                if (totals.resultCount > 0) {
                    HostLoad load = new HostLoad(
                            totals.resultCount,
                            totals.missCount,
                            TimeUnit.NANOSECONDS.toMillis(totals.lastResultNanos),
                            run.faults.isPrimaryLost(run.topology.findIndex(entry.getIntKey())));
                    loads.merge(run.cluster.getHostName(entry.getIntKey()), load, HostLoad::merge);
                }
            });
        }
        return loads;
    }

    /** Each share has its goal only in the conditions that it describes. */
    private Map<String, Share> computeShares(ResourceUsage usage) {
        LoadCondition condition = run.parameters.condition;
        Map<String, Share> shares = new LinkedHashMap<>();
        shares.put(
                PhaseReport.PROVER_SHARE,
                new Share(
                        usage.getIncrease(Counter.RECEIVED_QUESTIONS),
                        usage.questionCount(),
                        0,
                        run.parameters.expectsSealedAnswers() ? MAX_PROVER_SHARE : Double.MAX_VALUE));
        for (RouteTracker tracker : trackers) {
            boolean isUndecidable = tracker.traffic.name().startsWith(StrippedRoutes.UNDECIDABLE_PREFIX);
            shares.merge(
                    isUndecidable ? "leaks_proven_on_undecidable_routes" : "leaks_proven",
                    tracker.countProvenLeaks(
                            hasShareGoals && condition == LoadCondition.STRIPPED ? Traffic.NORMAL_PASSING_SHARE : 0),
                    Share::merge);
            shares.merge(
                    "routes_decided_in_two_round_trips_and_100_ms",
                    tracker.countTimelyDecisions(
                            hasShareGoals && condition != LoadCondition.DEFAULT && run.parameters.spansContinents
                                    ? Traffic.NORMAL_PASSING_SHARE
                                    : 0),
                    Share::merge);
            if (condition != LoadCondition.DEFAULT
                    && run.parameters.spansContinents
                    && requiresColdVerifiers
                    && !isUndecidable) {
                shares.merge(
                        "in_time_at_the_physical_limit",
                        DistanceLimit.computeShare(
                                tracker.traffic,
                                run.topology,
                                roundTripMillis,
                                condition.isSealing() ? run.linkTokens : LinkTokenSource.NONE),
                        Share::merge);
            }
        }
        return shares;
    }

    private void addFigures(Traffic part, LoadReport load) {
        if (part.startSeconds() == 0) {
            maxima.merge(PhaseReport.START_DELAY, TimeUnit.NANOSECONDS.toMillis(load.getStartDelayNanos()), Long::max);
        }
        maxima.merge("max_send_lag_ms", TimeUnit.NANOSECONDS.toMillis(load.getMaxSendLagNanos()), Long::max);
        // Traffic that was not split is that of a rolling restart, in which every router loses its host once.
        boolean isDisplaced = part.name().endsWith(FaultPlan.DISPLACED_TRAFFIC)
                || (!run.faults.hasDisplacedRouters() && part.passingShare() > 0);
        if (limits.containsKey(OUTAGE_FIGURE) && isDisplaced) {
            maxima.merge(OUTAGE_FIGURE, load.getTimeline().computeLongestOutageMillis(), Long::max);
        }
        if (limits.containsKey("undecided_updates") && part.passingShare() > 0) {
            long decidedCount = load.getCount(Verdict.VALID) + load.getCount(Verdict.INVALID);
            sums.merge("undecided_updates", part.getSize() - decidedCount, Long::sum);
        }
    }
}
