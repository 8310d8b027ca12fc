package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.ChangeInspector;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.ResultInspector;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * The network with the most customers fails while routers hold their tables. A first phase loads the tables. In the
 * second, each route through that network is replaced: by the outdated routes of the verifier's other providers, as in
 * BGP's path hunting, and then by its backup path. A route without one is withdrawn. The network's node keeps running.
 */
final class TransitFailure {
    private static final int WATCHED_ROUTE_COUNT = 5_000_000;
    private static final int ROUTER_COUNT = 200;
    private static final int LOADING_RATE = 500_000;

    /** On hundreds of hosts, the failure of the tables above would be over in a tenth of a second. */
    private static final int MIN_HOST_ROUTE_COUNT = 250_000;

    private static final int MIN_HOST_LOADING_RATE = 20_000;
    private static final int MAX_SAMPLED_TABLE_SIZE = 2_000;

    /** Between two rounds. A route that is replaced before its deadline may get no verdict, which would count as a miss. */
    private static final double ROUND_GAP_SECONDS = LoadReport.DEADLINE_NANOS / 1e9;

    private static final int MIN_LOADING_RATE = 2_000;
    private static final int MIN_TABLE_SIZE = 20;
    private static final int HUNTING_ROUND_COUNT = 2;

    /** The updates of some routers. A route is in each plan at most once. */
    private record Plans(
            UpdatePlan tables,
            UpdatePlan hunting,
            UpdatePlan secondHunting,
            UpdatePlan backups,
            UpdatePlan withdrawals) {
        List<UpdatePlan> listAnnouncements() {
            return List.of(tables, hunting, secondHunting, backups);
        }
    }

    private final BenchRun run;
    private final int failed;

    private TransitFailure(BenchRun run) {
        this.run = run;
        failed = run.findTopMember(policy -> policy.customers().length);
    }

    static void run(BenchRun run) throws IOException {
        run.runCases((name, variant, rate) -> new TransitFailure(run).planCase(name, rate));
    }

    private Plans planUpdates(int[] routers, int tableSize) {
        UpdatePlan tables = run.patterns.planSampledTables(routers, tableSize);
        int failedAsn = run.topology.getAsn(failed);
        UpdatePlan affected = tables.filterUpdates(index -> tables.hasAsn(index, asn -> asn == failedAsn));
        int[] verifiers = IntStream.range(0, affected.getSize())
                .map(affected::getVerifierIndex)
                .toArray();
        int[] prefixes =
                IntStream.range(0, affected.getSize()).map(affected::getPrefix).toArray();
        UpdatePlan backups = run.planner.excludeNetwork(failed).planRoutes(verifiers, prefixes);
        RouteVersions replaced = new RouteVersions(backups);
        return new Plans(
                tables,
                run.planner.planOutdatedRoutes(verifiers, prefixes, failed, 0),
                run.planner.planOutdatedRoutes(verifiers, prefixes, failed, 1),
                backups,
                affected.filterUpdates(
                        index -> !replaced.hasRoute(affected.getVerifier(index), affected.getPrefix(index))));
    }

    private BenchRun.Case planCase(String name, int rate) {
        int[] routers = IntStream.of(run.takeRouters(run.scaleToTopology(ROUTER_COUNT) + 1))
                .filter(index -> index != failed)
                .toArray();
        int routeCount = scaleToFederation(WATCHED_ROUTE_COUNT, MIN_HOST_ROUTE_COUNT);
        int tableSize = Math.max(MIN_TABLE_SIZE, routeCount / Math.max(1, routers.length));
        int[] localRouters = run.keepLocal(routers);
        Plans plans = planUpdates(localRouters, tableSize);
        // Every worker of a deployment derives the same schedule, from the same sample of the routers.
        int[] sampledRouters =
                run.context.isDistributed() ? Arrays.copyOf(routers, Math.min(routers.length, ROUTER_COUNT)) : routers;
        int sampledTableSize = run.context.isDistributed() ? Math.min(tableSize, MAX_SAMPLED_TABLE_SIZE) : tableSize;
        Plans sample = run.context.isDistributed() ? planUpdates(sampledRouters, sampledTableSize) : plans;
        if (sample.backups().getSize() == 0) {
            throw new BadInputException("no route through " + Asn.format(run.topology.getAsn(failed))
                    + ", the member with the most customers, has a backup path");
        }
        double scale = (double) routers.length * tableSize / sampledRouters.length / sampledTableSize;
        int loadingRate = Math.max(MIN_LOADING_RATE, scaleToFederation(LOADING_RATE, MIN_HOST_LOADING_RATE));
        double loadingSeconds = scale * sample.tables().getSize() / loadingRate;
        Traffic loading = Traffic.ofPrefixes("tables", plans.tables(), Operation.ANNOUNCE, 0, loadingSeconds);
        Phase loadingPhase = new Phase(run.withoutFaults(), name + ", loading", List.of(loading));
        loadingPhase.sums.put("routers", (long) localRouters.length);
        List<Traffic> failure = scheduleFailure(plans, sample, scale / rate);
        Phase failurePhase = new Phase(run, name + ", failure", failure);
        failurePhase.requiresColdVerifiers = false;
        failurePhase.maxima.put("failed_asn", Integer.toUnsignedLong(run.topology.getAsn(failed)));
        return () -> {
            // The session's threads are sized by the sum of the rates, so it gets only one of the consecutive parts.
            try (LoadSession session = new LoadSession(run, List.of(loading, failure.get(0)))) {
                for (Phase phase : List.of(loadingPhase, failurePhase)) {
                    phase.inspectorFactory = phase.checker::createInspectors;
                    session.getDriver().setChangeInspectors(createChangeInspectors(plans, phase.checker));
                    phase.run(session);
                }
            }
        };
    }

    private int scaleToFederation(int totalValue, int minHostValue) {
        long hostsValue = (long) minHostValue * run.cluster.getHostCount();
        return run.scaleToTopology((int) Math.min(Integer.MAX_VALUE, Math.max(totalValue, hostsValue)));
    }

    /** The rounds follow each other. The withdrawals are spread over the last. */
    private static List<Traffic> scheduleFailure(Plans plans, Plans sample, double secondsPerUpdate) {
        List<String> names = List.of("path hunting", "second path hunting", "backup paths");
        List<Traffic> traffic = new ArrayList<>();
        double startSeconds = 0;
        double seconds = 0;
        for (int round = 0; round <= HUNTING_ROUND_COUNT; round++) {
            startSeconds += seconds > 0 ? seconds + ROUND_GAP_SECONDS : 0;
            seconds =
                    secondsPerUpdate * sample.listAnnouncements().get(round + 1).getSize();
            if (seconds > 0) {
                UpdatePlan plan = plans.listAnnouncements().get(round + 1);
                traffic.add(Traffic.ofPrefixes(names.get(round), plan, Operation.ANNOUNCE, startSeconds, seconds));
            }
        }
        traffic.add(Traffic.ofPrefixes("withdrawals", plans.withdrawals(), Operation.WITHDRAW, startSeconds, seconds));
        return traffic;
    }

    /** A pushed verdict must be right for one of the paths that its route has had. */
    private static Supplier<ChangeInspector> createChangeInspectors(Plans plans, VerdictChecker checker) {
        List<UpdatePlan> announced = plans.listAnnouncements();
        List<RouteVersions> versions =
                announced.parallelStream().map(RouteVersions::new).toList();
        List<Supplier<ResultInspector>> suppliers = announced.stream()
                .map(plan ->
                        checker.createInspectors(Traffic.of("pushes", plan, Operation.ANNOUNCE, plan.getSize() + 1)))
                .toList();
        return () -> {
            List<ResultInspector> inspectors =
                    suppliers.stream().map(Supplier::get).toList();
            Update scratch = new Update();
            return (verifierAsn, routeId, result) -> {
                for (int part = 0; part < versions.size(); part++) {
                    int index = versions.get(part).findIndex(verifierAsn, routeId, result, scratch);
                    if (index >= 0) {
                        inspectors.get(part).onResult(index, result, 0);
                        return;
                    }
                }
                if (result.verdict.isDecided() || result.leakProven) {
                    checker.recordError(() -> "verifier " + Asn.format(verifierAsn)
                            + " pushed a verdict for a path that route " + routeId + " never had");
                }
            };
        };
    }
}
