package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * A mass reset at most hosts, and a low rate at the others, all with cold caches. The number of routers does not depend on
 * the rate, so a decided update needs as many answers in an overload as at the relays' capacity.
 */
final class RelayOverload {
    private static final int ROUTER_COUNT = 200;

    /** One host in this many has no flood. */
    private static final int QUIET_HOST_INTERVAL = 6;

    private static final int QUIET_RATE_PER_HOST = 100;

    private RelayOverload() {}

    static void run(BenchRun run) throws IOException {
        int hostCount = run.cluster.getHostCount();
        if (hostCount < 2) {
            throw new BadInputException("hosts " + hostCount + " is too few; relay-overload needs 2 or more");
        }
        IntPredicate isQuiet =
                index -> run.topology.getHostIndex(run.topology.getAsn(index), hostCount) % QUIET_HOST_INTERVAL == 0;
        int quietRate = QUIET_RATE_PER_HOST * (1 + (hostCount - 1) / QUIET_HOST_INTERVAL);
        run.runCases((name, variant, rate) -> {
            double seconds = run.parameters.getDurationSeconds();
            int[] routers = run.takeRouters(ROUTER_COUNT);
            UpdatePlan flood = planResets(run, routers, isQuiet.negate(), rate * seconds);
            UpdatePlan quiet = planResets(run, routers, isQuiet, quietRate * seconds);
            Operation operation = variant.equals("announce") ? Operation.ANNOUNCE : Operation.VERIFY;
            List<Traffic> traffic = List.of(
                    new Traffic("flood", flood, operation, 0, seconds, 0),
                    Traffic.of("quiet hosts", quiet, operation, seconds));
            return new Phase(run, name, traffic)::run;
        });
    }

    private static UpdatePlan planResets(BenchRun run, int[] routers, IntPredicate selector, double updateCount) {
        int[] selected = IntStream.of(routers).filter(selector).toArray();
        return run.patterns.planResets(
                run.keepLocal(selected), (int) Math.ceil(updateCount / Math.max(1, selected.length)));
    }
}
