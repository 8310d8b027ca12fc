package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.gateway.http.ApiClient;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.LoadRun;
import org.hopproof.lab.workload.ResultInspector;

/** One measured interval: some kinds of traffic, offered together. Set the fields, then run it once. */
final class Phase {
    /** Allows for the garbage collection and the status requests that precede a phase. */
    private static final double PREPARATION_SECONDS = 5;

    private static final long MIN_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long LEAD_NANOS_PER_UPDATE = 100;

    /** What a scenario does while the traffic runs, on the calling thread. */
    @FunctionalInterface
    interface Action {
        void perform(long startNanos) throws IOException;
    }

    final Map<String, Long> sums = new LinkedHashMap<>();
    final Map<String, Long> maxima = new LinkedHashMap<>();
    final Map<String, Long> limits = new LinkedHashMap<>();
    final VerdictChecker checker;
    Function<Traffic, Supplier<ResultInspector>> inspectorFactory;
    Action action = startNanos -> {};

    private final BenchRun run;
    private final String name;
    private final List<Traffic> traffic;

    Phase(BenchRun run, String name, List<Traffic> traffic) {
        this.run = run;
        this.name = name;
        this.traffic = run.hasLostHosts() ? splitByLostHosts(run, traffic) : traffic;
        checker = new VerdictChecker(run.topology);
        inspectorFactory = checker::createInspectors;
    }

    private static List<Traffic> splitByLostHosts(BenchRun run, List<Traffic> traffic) {
        Topology topology = run.topology;
        BitSet lostIndices = new BitSet();
        IntStream.range(0, topology.getSize())
                .filter(index -> run.isLost(topology.getAsn(index)))
                .forEach(lostIndices::set);
        IntPredicate isLost = asn -> lostIndices.get(topology.findIndex(asn));
        List<Traffic> parts = new ArrayList<>();
        for (Traffic part : traffic) {
            UpdatePlan plan = part.plan();
            UpdatePlan avoiding = plan.filterUpdates(index -> !plan.hasAsn(index, isLost));
            UpdatePlan crossing = plan.filterUpdates(index -> plan.hasAsn(index, isLost));
            parts.add(part.derive(part.name() + " avoiding lost hosts", avoiding, part.passingShare(), 0));
            parts.add(part.derive(part.name() + " crossing lost hosts", crossing, 0, avoiding.getSize()));
        }
        return parts;
    }

    /** Runs the phase in new sessions and adds its report to the run. */
    void run() throws IOException {
        try (LoadSession session = new LoadSession(run, traffic)) {
            run(session);
        }
    }

    void run(LoadSession session) throws IOException {
        List<Supplier<ResultInspector>> inspectors =
                traffic.stream().map(inspectorFactory).toList();
        double durationSeconds = traffic.stream()
                .mapToDouble(part -> part.startSeconds() + part.durationSeconds())
                .max()
                .orElse(0);
        List<LoadRun> loadRuns = IntStream.range(0, traffic.size())
                .mapToObj(index -> session.getDriver()
                        .prepareRun(
                                session.attachLinkTokens(traffic.get(index)),
                                LinkTokenSource.NONE,
                                inspectors.get(index)))
                .toList();
        OptionalLong agreedStartNanos = run.reservePhaseStart(durationSeconds);
        if (agreedStartNanos.isPresent()) {
            double leadSeconds = run.parameters.warmUpSeconds + PREPARATION_SECONDS;
            BenchRun.sleepUntil(agreedStartNanos.getAsLong() - (long) (1e9 * leadSeconds));
        }
        // The first HTTP request discards compiled pipeline code, so it precedes the warm-up.
        for (ApiClient client : run.createHostClients()) {
            client.getHostStatus();
        }
        System.gc();
        session.warmUp(traffic.get(0).operation(), checker);
        run.parameters.progress.accept("Measuring " + name + " for " + Math.round(durationSeconds) + " s");
        ResourceMeter meter = new ResourceMeter(run.createHostClients(), run.processSource);
        long startNanos = awaitStart(agreedStartNanos, meter);
        for (int index = 0; index < traffic.size(); index++) {
            loadRuns.get(index).start(startNanos);
        }
        action.perform(startNanos);
        List<LoadReport> loadReports = new ArrayList<>();
        for (LoadRun loadRun : loadRuns) {
            loadReports.add(loadRun.awaitReport());
        }
        // A machine that sends nothing still answers questions until the phase ends.
        BenchRun.sleepUntil(startNanos + (long) (1e9 * durationSeconds));
        ResourceUsage usage = meter.stop(loadReports.stream()
                .mapToLong(LoadReport::getElapsedNanos)
                .max()
                .orElse(0));

        List<TrafficReport> trafficReports = IntStream.range(0, traffic.size())
                .mapToObj(index -> TrafficReport.of(traffic.get(index), loadReports.get(index)))
                .toList();
        PhaseReport report = new PhaseReport(
                name, trafficReports, usage, checker.getWrongCount(), checker.getExamples(), sums, maxima, limits);
        run.parameters.progress.accept("Finished " + ReportFormat.summarizePhase(report));
        run.reports.add(report);
    }

    /** Starts {@code meter}, and returns a start time that leaves the load driver time to index the traffic. */
    private long awaitStart(OptionalLong agreedStartNanos, ResourceMeter meter) throws IOException {
        long updateCount = traffic.stream().mapToLong(Traffic::getSize).sum();
        long leadNanos = MIN_LEAD_NANOS + LEAD_NANOS_PER_UPDATE * updateCount;
        if (agreedStartNanos.isPresent()) {
            BenchRun.sleepUntil(agreedStartNanos.getAsLong() - leadNanos - MIN_LEAD_NANOS);
        }
        meter.start();
        long earliestNanos = System.nanoTime() + leadNanos;
        if (agreedStartNanos.isEmpty()) {
            return earliestNanos;
        }
        long delayNanos = Math.max(0, earliestNanos - agreedStartNanos.getAsLong());
        maxima.put("start_delay_ms", TimeUnit.NANOSECONDS.toMillis(delayNanos));
        return agreedStartNanos.getAsLong() + delayNanos;
    }
}
