package org.hopproof.lab.collusion;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.collusion.CollusionReport.Outcome;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenWorkload;
import org.hopproof.lab.workload.LoadDriver;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.PlannedWorkload;
import org.hopproof.lab.workload.Workload;

/**
 * Sends routes to real verifiers and checks their verdicts. Each plan gets verifiers that have had no traffic, so it
 * meets neither a cached answer nor an answer token. Not thread-safe.
 */
final class HonestTraffic {
    /** Ends the progress line of an attempt that replaces the previous one. */
    static final String REPETITION_SUFFIX = " again, because most had no answer in time";

    /** The number of plans in one run. */
    private static final int MAX_PLAN_COUNT = 5;

    private static final int MAX_ROUTE_COUNT = 10_000;
    private static final long INTERVAL_NANOS = 500_000;
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration STALL_POLL_INTERVAL = Duration.ofMillis(200);

    private final Testbed testbed;
    private final Consumer<String> progress;
    private final TrafficPatterns patterns;
    private final Oracle oracle;
    private final int verifierCount;
    private final AtomicLong wrongCount = new AtomicLong();
    private int unusedEnd;

    private record Measurement(Outcome outcome, long unansweredCount) {}

    private record PacedWorkload(UpdatePlan plan) implements PlannedWorkload {

        @Override
        public long getTimeNanos(int index) {
            return index * INTERVAL_NANOS;
        }
    }

    HonestTraffic(Testbed testbed, Consumer<String> progress) {
        this.testbed = testbed;
        this.progress = progress;
        patterns = new TrafficPatterns(testbed.planner);
        oracle = new Oracle(testbed.topology);
        unusedEnd = testbed.members.length;
        verifierCount = (unusedEnd - testbed.maxColluderCount) / MAX_PLAN_COUNT;
    }

    /** Returns the indices of unused verifiers. */
    private int[] takeVerifiers() {
        unusedEnd -= verifierCount;
        return Arrays.stream(testbed.members, unusedEnd, unusedEnd + verifierCount)
                .map(testbed.topology::findIndex)
                .toArray();
    }

    /** Plans routes from random origins. */
    UpdatePlan planRoutes() {
        return patterns.planResets(
                takeVerifiers(), Math.min(MAX_ROUTE_COUNT, 2 * testbed.topology.getSize()) / verifierCount);
    }

    /** Plans leaked routes, about one for each verifier. */
    UpdatePlan planLeaks() {
        UpdatePlan plan = patterns.planResets(takeVerifiers(), (int) (1 / RoutePlanner.DEFAULT_LEAK_SHARE));
        byte[] expected = plan.computeVerdicts(oracle);
        return plan.filterUpdates(index -> expected[index] == Verdict.INVALID.ordinal());
    }

    /**
     * Sends {@code plan} again while {@code measuredCount} is 0, most routes get no answer in time and a budget refuses none.
     * A small plan takes less than one deadline to send, so one stall of the machine can leave no result that says anything
     * about the budgets. Each attempt starts with a progress line.
     */
    Outcome sendUntilAnswered(UpdatePlan plan, boolean hasLinkTokens, ToLongFunction<Outcome> measuredCount) {
        long endNanos = System.nanoTime() + STALL_TIMEOUT.toNanos();
        for (int attempt = 1; ; attempt++) {
            progress.accept("Sending " + plan.getSize() + " routes" + (attempt == 1 ? "" : REPETITION_SUFFIX));
            Measurement measurement = measureRoutes(plan, hasLinkTokens);
            Outcome outcome = measurement.outcome();
            if (measuredCount.applyAsLong(outcome) > 0
                    || 2 * measurement.unansweredCount() <= outcome.routeCount()
                    || outcome.refusedCount() > 0
                    || System.nanoTime() - endNanos > 0) {
                return outcome;
            }
            LockSupport.parkNanos(STALL_POLL_INTERVAL.toNanos());
        }
    }

    Outcome sendRoutes(UpdatePlan plan, boolean hasLinkTokens) {
        return measureRoutes(plan, hasLinkTokens).outcome();
    }

    private Measurement measureRoutes(UpdatePlan plan, boolean hasLinkTokens) {
        byte[] expected = plan.computeVerdicts(oracle);
        Workload paced = new PacedWorkload(plan);
        AtomicLong provenLeakCount = new AtomicLong();
        try (LoadDriver driver = connectDriver(plan)) {
            Workload workload = hasLinkTokens ? new LinkTokenWorkload(paced, testbed.lab::findLinkToken) : paced;
            LoadReport report = driver.run(workload, () -> (index, result, latencyNanos) -> {
                if ((result.verdict.isDecided() && result.verdict.ordinal() != expected[index])
                        || (result.leakProven && expected[index] == Verdict.VALID.ordinal())) {
                    wrongCount.incrementAndGet();
                }
                provenLeakCount.addAndGet(result.leakProven ? 1 : 0);
            });
            Outcome outcome = new Outcome(
                    plan.getSize(),
                    report.getCount(Verdict.VALID) + report.getCount(Verdict.INVALID),
                    provenLeakCount.get(),
                    report.getCount(Reason.BUDGET_EXCEEDED));
            return new Measurement(
                    outcome,
                    report.getCount(Reason.TIMEOUT)
                            + report.getCount(Reason.UNREACHABLE)
                            + report.getCount(Reason.OVERLOADED));
        }
    }

    /** Sends forged routes without tokens, and returns when all have a result. */
    void sendUnchecked(UpdatePlan plan) {
        try (LoadDriver driver = connectDriver(plan)) {
            driver.run(new PacedWorkload(plan), () -> (index, result, latencyNanos) -> {});
        }
    }

    private LoadDriver connectDriver(UpdatePlan plan) {
        return LoadDriver.connect(
                plan.getVerifiers().mapToObj(testbed.lab::getRouterProfile).toList(), 1);
    }

    long getWrongCount() {
        return wrongCount.get();
    }
}
