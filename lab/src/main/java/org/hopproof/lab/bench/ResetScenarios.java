package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.hopproof.lab.cluster.Lab;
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

    /** The share of a phase that has passed when the hosts fail. */
    private static final double FAILURE_TIME_SHARE = 0.2;

    private ResetScenarios() {}

    static void runMassReset(BenchRun run) throws IOException {
        run.runCases((name, variant, rate, remainingCount) ->
                createResetPhase(run, name, rate, remainingCount).run());
    }

    private static Phase createResetPhase(BenchRun run, String name, int rate, int remainingCount) {
        double seconds = run.parameters.getDurationSeconds();
        UpdatePlan plan = planResets(run, rate * seconds, remainingCount);
        Phase phase = new Phase(run, name, List.of(Traffic.of("resets", plan, Operation.ANNOUNCE, seconds)));
        phase.sums.put("routers", plan.getVerifiers().count());
        return phase;
    }

    /** A router gets routes from at most half of the origins, which keeps the plan above one new hop per update. */
    private static UpdatePlan planResets(BenchRun run, double updateCount, int remainingCount) {
        int routerCount = run.parameters.routerCount > 0
                ? run.parameters.routerCount
                : (int) Math.max(MIN_ROUTER_COUNT, Math.ceil(2 * updateCount / run.topology.getSize()));
        int[] routers = run.keepSurviving(run.verifiers.takeVerifiers(routerCount, remainingCount));
        return run.patterns.planResets(
                run.keepLocal(routers), (int) Math.ceil(updateCount / Math.max(1, routers.length)));
    }

    static void runSingleReset(BenchRun run) throws IOException {
        run.runCases((name, variant, rate, remainingCount) -> {
            int[] verifiers = run.keepLocal(run.verifiers.takeVerifiers(1, remainingCount));
            UpdatePlan table = verifiers.length == 0
                    ? run.planner.planRoutes(verifiers, new int[0])
                    : run.patterns.planFullTable(verifiers[0], variant.equals("shuffled"));
            double seconds = Math.min(
                    run.parameters.getDurationSeconds(),
                    (double) run.planner.getPrefixTable().getSize() / rate);
            UpdatePlan plan = table.filterUpdates(index -> index < Math.round(seconds * rate));
            new Phase(run, name, List.of(Traffic.of("table", plan, Operation.ANNOUNCE, seconds))).run();
        });
    }

    /** Here the rate is the capacity, as {@link #runMassReset} finds it. */
    static void runOverload(BenchRun run) throws IOException {
        run.runCases((name, variant, capacity, remainingCount) -> {
            double seconds = run.parameters.getDurationSeconds();
            int[] normalVerifiers = run.verifiers.takeVerifiers(MAX_NORMAL_VERIFIER_COUNT, 2 * remainingCount);
            int normalRate = Math.min(Scenario.STEADY.getDefaultRate(), capacity / 2 + 1);
            UpdatePlan resets = planResets(run, OVERLOAD_FACTOR * seconds * capacity, remainingCount);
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
            new Phase(run, name, traffic).run();
        });
    }

    /** Kills one host and pauses another during each phase, and brings both back after it. */
    static void runResetFailure(BenchRun run, Lab lab) throws IOException {
        String killedHost = lab.getHosts().get(0).name();
        String pausedHost = lab.getHosts().get(1).name();
        run.setLostHosts(Set.of(killedHost, pausedHost));
        run.runCases((name, variant, rate, remainingCount) -> {
            Phase phase = createResetPhase(run, name, rate, remainingCount);
            phase.action = startNanos -> {
                BenchRun.sleepUntil(
                        startNanos + (long) (1e9 * FAILURE_TIME_SHARE * run.parameters.getDurationSeconds()));
                lab.pause(pausedHost);
                lab.kill(killedHost);
                phase.maxima.put("failure_time_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            };
            phase.run();
            if (remainingCount > 1) {
                lab.resume(pausedHost);
                lab.restart(killedHost);
            }
        });
    }
}
