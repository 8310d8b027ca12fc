package org.hopproof.lab.bench;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LoadDriver;
import org.hopproof.lab.workload.LoadRun;
import org.hopproof.lab.workload.ResultInspector;
import org.hopproof.lab.workload.Workload.Operation;

/** The routers' open sessions for one or more phases. Closing it drops their watched routes. Not thread-safe. */
final class LoadSession implements AutoCloseable {
    /** Above every index of a plan, so that pushed verdicts of warm-up routes can be told apart. */
    static final long FIRST_WARM_UP_ROUTE_ID = 1L << 32;

    private static final int WARM_UP_RATE_PER_THREAD = 6_250;

    /** Few, so that the warm-up leaves the provers' caches cold. */
    private static final int WARM_UP_ORIGIN_COUNT = 64;

    private final BenchRun run;
    private final int threadCount;
    private final UpdatePlan warmUpPlan;
    private final IntSet measuredAsns = new IntOpenHashSet();
    private final LoadDriver driver;

    /** Opens a session for each verifier of {@code traffic}. */
    LoadSession(BenchRun run, List<Traffic> traffic) throws IOException {
        this.run = run;
        double rate = traffic.stream()
                .mapToDouble(part -> part.getSize() / part.durationSeconds())
                .sum();
        threadCount =
                run.parameters.loadThreadCount > 0 ? run.parameters.loadThreadCount : LoadDriver.countThreads(rate);
        warmUpPlan = planWarmUp(run, (int) (run.parameters.warmUpSeconds * WARM_UP_RATE_PER_THREAD * threadCount));
        traffic.forEach(part -> part.plan().getVerifiers().forEach(measuredAsns::add));
        driver = LoadDriver.connect(
                IntStream.concat(warmUpPlan.getVerifiers(), measuredAsns.intStream())
                        .mapToObj(run.context.target::getRouterProfiles)
                        .flatMap(List::stream)
                        .toList(),
                threadCount,
                rate / Math.max(1, measuredAsns.size()),
                LoadDriver.DEFAULT_TIMEOUT,
                Duration.ofNanos((long) (1e6 * run.parameters.sendIntervalMillis)));
    }

    /**
     * Plans real routes for the verifiers that are never measured. A host with a single network has none, and gets
     * paths of one AS, which need no question.
     */
    private static UpdatePlan planWarmUp(BenchRun run, int updateCount) {
        Topology topology = run.topology;
        int[] reserved = run.keepLocal(run.context.verifiers.getWarmUpVerifiers());
        int[] candidates = reserved.length > 0 ? reserved : run.keepLocal(topology.getMemberIndices());
        int[] verifiers = new int[candidates.length == 0 ? 0 : updateCount];
        int[] prefixes = new int[verifiers.length];
        Arrays.setAll(verifiers, index -> candidates[index % candidates.length]);
        if (reserved.length == 0) {
            return new UpdatePlan(topology, verifiers, prefixes, (index, update) -> {
                update.role = Role.OBSERVER;
                update.addAsn(topology.getAsn(verifiers[index]));
            });
        }
        Arrays.setAll(
                prefixes,
                index -> run.planner
                        .getPrefixTable()
                        .getFirstPrefix(
                                index / candidates.length % Math.min(WARM_UP_ORIGIN_COUNT, topology.getSize())));
        return run.planner.planRoutes(verifiers, prefixes);
    }

    /** Runs the load generator's own code until it is compiled, without a question from any measured verifier. */
    void warmUp(Operation operation, VerdictChecker checker) throws IOException {
        if (warmUpPlan.getSize() > 0) {
            Traffic traffic = new Traffic(
                    "warm-up", warmUpPlan, operation, 0, run.parameters.warmUpSeconds, 0, FIRST_WARM_UP_ROUTE_ID);
            runTraffic(traffic, checker.createInspectors(traffic));
        }
    }

    /** Sends {@code traffic} outside any phase and waits for its results. */
    void runTraffic(Traffic traffic, Supplier<ResultInspector> inspectors) {
        LoadRun loadRun = prepareRun(traffic, inspectors);
        loadRun.start(System.nanoTime());
        loadRun.awaitReport();
    }

    LoadRun prepareRun(Traffic traffic, Supplier<ResultInspector> inspectors) {

        return driver.prepareRun(traffic, run.linkTokens, inspectors);
    }

    /** Returns how many of the traffic's verifiers had asked a question before, by their hosts' own account. */
    long countWarmVerifiers() {
        return driver.findWarmVerifiers().filter(measuredAsns::contains).count();
    }

    LoadDriver getDriver() {
        return driver;
    }

    @Override
    public void close() {
        driver.close();
    }
}
