package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.List;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.Workload.Operation;

/** The scenarios in which routers send their tables to verifiers with cold caches. */
final class ResetScenarios {
    static final int OVERLOAD_FACTOR = 3;

    /** The share of its capacity that an overloaded federation must still decide in time. */
    private static final double OVERLOAD_CAPACITY_SHARE = 0.8;

    private static final int MIN_ROUTER_COUNT = 200;
    private static final double RECOVERY_SECONDS = 1;
    private static final double NORMAL_SECONDS = 3;
    private static final int MAX_NORMAL_VERIFIER_COUNT = 2_000;

    private ResetScenarios() {}

    static void runMassReset(BenchRun run) throws IOException {
        run.runCases((name, variant, rate) -> planMassReset(run, name, rate)::run);
    }

    static Phase planMassReset(BenchRun run, String name, int rate) {
        double seconds = run.parameters.getDurationSeconds();
        UpdatePlan plan = planResets(run, rate * seconds);
        Phase phase = new Phase(run, name, List.of(Traffic.of("resets", plan, Operation.ANNOUNCE, seconds)));
        phase.sums.put("routers", plan.getVerifiers().count());
        return phase;
    }

    /** A router gets routes from at most half of the origins, which keeps the plan above one new hop per update. */
    static UpdatePlan planResets(BenchRun run, double updateCount) {
        int[] routers =
                run.takeRouters((int) Math.max(MIN_ROUTER_COUNT, Math.ceil(2 * updateCount / run.topology.getSize())));
        return run.patterns.planResets(
                run.keepLocal(routers), (int) Math.ceil(updateCount / Math.max(1, routers.length)));
    }

    static void runSingleReset(BenchRun run) throws IOException {
        run.runCases((name, variant, rate) -> {
            int[] verifiers = run.keepLocal(run.takeVerifiers(1));
            UpdatePlan table = verifiers.length == 0
                    ? run.planner.planRoutes(verifiers, new int[0])
                    : run.patterns.planFullTable(verifiers[0], variant.equals("shuffled"));
            double seconds = Math.min(
                    run.parameters.getDurationSeconds(),
                    (double) run.planner.getPrefixTable().getSize() / rate);
            UpdatePlan plan = table.filterUpdates(index -> index < Math.round(seconds * rate));
            return new Phase(run, name, List.of(Traffic.of("table", plan, Operation.ANNOUNCE, seconds)))::run;
        });
    }

    /** Here the rate is the capacity, as {@link #runMassReset} finds it. */
    static void runOverload(BenchRun run) throws IOException {
        run.runCases((name, variant, capacity) -> {
            double seconds = run.parameters.getDurationSeconds();
            int[] normalVerifiers = run.context.verifiers.takeVerifiers(
                    MAX_NORMAL_VERIFIER_COUNT, 2 * run.context.getRemainingCaseCount());
            int normalRate = Math.min(Scenario.STEADY.getDefaultRate(), capacity / 2 + 1);
            UpdatePlan resets = planResets(run, OVERLOAD_FACTOR * seconds * capacity);
            UpdatePlan recovery = run.planChurn(normalVerifiers, normalRate * RECOVERY_SECONDS);
            UpdatePlan normal = run.planChurn(normalVerifiers, normalRate * NORMAL_SECONDS);
            Operation operation = variant.equals("announce") ? Operation.ANNOUNCE : Operation.VERIFY;
            List<Traffic> traffic = List.of(
                    new Traffic("overload", resets, operation, 0, seconds, OVERLOAD_CAPACITY_SHARE / OVERLOAD_FACTOR),
                    new Traffic("first second after", recovery, Operation.VERIFY, seconds, RECOVERY_SECONDS, 0),
                    new Traffic(
                            "normal",
                            normal,
                            Operation.VERIFY,
                            seconds + RECOVERY_SECONDS,
                            NORMAL_SECONDS,
                            Traffic.NORMAL_PASSING_SHARE));
            return new Phase(run, name, traffic)::run;
        });
    }
}
