package org.hopproof.lab.collusion;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.collusion.CollusionReport.Outcome;
import org.hopproof.lab.topology.Oracle;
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
    /** The number of plans in one run, rounded up. */
    private static final int MAX_PLAN_COUNT = 64;

    private static final int MAX_ROUTE_COUNT = 1_000;
    private static final long INTERVAL_NANOS = 250_000;

    private final Testbed testbed;
    private final TrafficPatterns patterns;
    private final Oracle oracle;
    private final int verifierCount;
    private final AtomicLong wrongCount = new AtomicLong();
    private int unusedEnd;

    private record PacedWorkload(UpdatePlan plan) implements PlannedWorkload {

        @Override
        public long getTimeNanos(int index) {
            return index * INTERVAL_NANOS;
        }
    }

    HonestTraffic(Testbed testbed) {
        this.testbed = testbed;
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

    private int getRoutesPerVerifier() {
        return Math.min(MAX_ROUTE_COUNT, testbed.topology.getSize() / 4) / verifierCount;
    }

    /** Plans routes that contain {@code target}. */
    UpdatePlan planRoutesVia(Target target) {
        return patterns.planRoutesVia(
                takeVerifiers(), getRoutesPerVerifier(), testbed.topology.findIndex(target.getAsn()));
    }

    /** Plans routes from random origins. */
    UpdatePlan planRoutes() {
        return patterns.planResets(takeVerifiers(), getRoutesPerVerifier());
    }

    Outcome send(UpdatePlan plan, boolean hasLinkTokens) {
        byte[] expected = plan.computeVerdicts(oracle);
        Workload workload = new PacedWorkload(plan);
        if (hasLinkTokens) {
            workload = new LinkTokenWorkload(workload, testbed.lab::getLinkToken);
        }
        try (LoadDriver driver = LoadDriver.connect(
                plan.getVerifiers().mapToObj(testbed.lab::getRouterProfile).toList(), 1)) {
            LoadReport report = driver.run(workload, () -> (index, result, latencyNanos) -> {
                if (result.verdict.isDecided() && result.verdict.ordinal() != expected[index]) {
                    wrongCount.incrementAndGet();
                }
            });
            return new Outcome(
                    plan.getSize(),
                    report.getCount(Verdict.VALID) + report.getCount(Verdict.INVALID),
                    report.getCount(Reason.BUDGET_EXCEEDED));
        }
    }

    long getWrongCount() {
        return wrongCount.get();
    }

    /** Returns the ASNs of a route from the verifier to the origin, without prepends. */
    static int[] readHops(UpdatePlan plan, int index) {
        Update update = new Update();
        plan.readUpdate(index, update);
        return IntStream.concat(IntStream.of(plan.getVerifier(index)), Arrays.stream(update.path, 0, update.pathLength))
                .distinct()
                .toArray();
    }
}
