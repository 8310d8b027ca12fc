package org.hopproof.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * A hub removes one provider while many watched routes cross it. There are three phases: loading the
 * routes, everyday traffic alone, and everyday traffic during the change. The everyday traffic has its own threads
 * and connections, so that checking the pushed verdicts does not delay it. Each instance runs one case.
 */
final class HubChange {
    private static final int WATCHED_ROUTE_COUNT = 5_000_000;
    private static final int WATCHING_ROUTER_COUNT = 1_000;
    private static final int LOADING_RATE = 250_000;
    private static final int MIN_LOADING_RATE = 10_000;
    private static final long MAX_ROUTE_UPDATE_MILLIS = 5_000;
    private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(1);

    /** Longer than an epoch stays usable, so a refresh that every change postpones would show. */
    private static final int REPEATED_CHANGE_COUNT = 31;

    private final BenchRun run;
    private final String name;
    private final int hub;
    private final Policy initial;
    private final Policy changed;
    private final int changeCount;

    private HubChange(BenchRun run, String name, String variant) {
        this.run = run;
        this.name = name;
        boolean isByPeers = variant.equals("most-peers");
        hub = run.findTopMember(policy ->
                policy.providers().length == 0 ? -1 : (isByPeers ? policy.peers() : policy.customers()).length);
        initial = run.topology.getPolicy(hub);
        if (initial.providers().length == 0) {
            throw new BadInputException("no member of the topology has a provider to change");
        }
        changed = new PolicyChange()
                .remove(PolicyList.PROVIDERS, initial.providers()[0])
                .apply(initial);
        changeCount = variant.equals("every-second") ? REPEATED_CHANGE_COUNT : 1;
    }

    static void run(BenchRun run) throws IOException {
        run.runCases((name, variant, rate) -> new HubChange(run, name, variant).planCase(rate));
    }

    private BenchRun.Case planCase(int rate) {
        int[] verifiers = run.takeChurnVerifiers();
        double seconds = run.parameters.getDurationSeconds();
        double changeSeconds = seconds + changeCount - 1;
        Traffic loading = planLoading(verifiers);
        Phase loadingPhase = new Phase(run, name + ", loading", List.of(loading));
        loadingPhase.sums.put("watched_routes", (long) loading.getSize());
        loadingPhase.sums.put("routers", loading.plan().getVerifiers().count());
        Phase before = planChurnPhase(", no change", verifiers, rate, seconds);
        Phase during = planChurnPhase(", change", verifiers, rate, changeSeconds);
        during.limits.put("outdated_routes", 0L);
        during.limits.put("refused_routes", 0L);
        during.limits.put("last_route_update_ms", MAX_ROUTE_UPDATE_MILLIS);
        // The other workers cannot wait for the restored policy, so their next phase starts when it must have arrived.
        run.context.reservePhase(0, ChangeSchedule.MAX_STALE_SECONDS);
        return () -> {
            try (LoadSession session = new LoadSession(run, List.of(loading))) {
                ChangeSchedule schedule = new ChangeSchedule(initial, changed, readHubEpoch(), changeCount);
                ChangeChecker checker = new ChangeChecker(loadingPhase.checker, schedule, loading.plan());
                session.getDriver().setChangeInspectors(checker::createChangeInspector);
                loadingPhase.inspectorFactory = traffic -> checker::createWatchInspector;
                loadingPhase.run(session);

                checker.attachTo(before);
                before.action = startNanos -> observeHub(before, startNanos, seconds, () -> {});
                before.run();

                checker.attachTo(during);
                during.sums.put("unproven_routes_at_start", checker.countUnprovenRoutes());
                during.action = startNanos -> {
                    schedule.start(startNanos);
                    observeHub(during, startNanos, changeSeconds, () -> submitChanges(schedule));
                    checker.checkFinalStates(during.sums, during.maxima);
                };
                during.run();
            }
            if (run.cluster.isLocal(initial.asn())) {
                restoreHubPolicy();
            }
        };
    }

    private Phase planChurnPhase(String nameSuffix, int[] verifiers, int rate, double seconds) {
        Phase phase = new Phase(run, name + nameSuffix, splitChurn(run.planChurn(verifiers, rate * seconds), seconds));
        phase.requiresColdVerifiers = false;
        return phase;
    }

    /** Waits for the local hosts' mirrors, because the next case or scenario checks verdicts against {@code initial}. */
    private void restoreHubPolicy() throws IOException {
        ApiClient hubClient = createHubClient();
        hubClient.changePolicy(PolicyChange.compare(changed, initial));
        long height = hubClient.getHostStatus().log().height();
        for (ApiClient host : run.createHostClients()) {
            Polling.waitUntil(
                    "the host at " + host.getProfile().httpAddress() + " to sync log height " + height,
                    SYNC_TIMEOUT,
                    () -> host.getHostStatus().log().height() >= height);
        }
    }

    private Traffic planLoading(int[] verifiers) {
        int routerCount = run.parameters.routerCount > 0 ? run.parameters.routerCount : WATCHING_ROUTER_COUNT;
        int[] routers = IntStream.of(verifiers)
                .filter(verifier -> verifier != hub)
                .limit(routerCount)
                .toArray();
        int routeCount = run.scaleToTopology(WATCHED_ROUTE_COUNT);
        UpdatePlan plan = run.patterns.planRoutesVia(run.keepLocal(routers), 1 + routeCount / routers.length, hub);
        double seconds = (double) routeCount / Math.max(MIN_LOADING_RATE, run.scaleToTopology(LOADING_RATE));
        return Traffic.of("watched routes", plan, Operation.ANNOUNCE, seconds);
    }

    /** Separates the updates whose verdict the change alters; many of those rightly become Unknown. */
    private List<Traffic> splitChurn(UpdatePlan plan, double seconds) {
        Oracle oracle = new Oracle(run.topology);
        byte[] initialVerdicts = plan.computeVerdicts(oracle);
        byte[] finalVerdicts = plan.computeVerdicts(oracle.withPolicy(changed));
        UpdatePlan other = plan.filterUpdates(index -> initialVerdicts[index] == finalVerdicts[index]);
        UpdatePlan affected = plan.filterUpdates(index -> initialVerdicts[index] != finalVerdicts[index]);
        Traffic traffic = Traffic.of("other traffic", other, Operation.VERIFY, seconds);
        return List.of(traffic, traffic.derive("affected traffic", affected, 0));
    }

    /** Learns the hub's epoch from a verdict, since only one worker has a credential for the hub. */
    private int readHubEpoch() throws IOException {
        int[] verifier = IntStream.concat(
                        IntStream.of(run.keepLocal(run.context.verifiers.getWarmUpVerifiers())),
                        IntStream.of(run.keepLocal(run.topology.getMemberIndices())))
                .limit(1)
                .toArray();
        UpdatePlan plan = new UpdatePlan(run.topology, verifier, new int[verifier.length], (index, update) -> {
            update.role = Role.OBSERVER;
            update.addAsn(initial.providers()[0]);
            update.addAsn(initial.asn());
        });
        Traffic probe = Traffic.of("probe", plan, Operation.VERIFY, 1);
        AtomicInteger epoch = new AtomicInteger();
        // The previous scenario may have just resumed this host or the hub's, so one question can time out.
        Polling.waitUntil("an answer of the hub " + Asn.format(initial.asn()), SYNC_TIMEOUT, () -> {
            try (LoadSession session = new LoadSession(run, List.of(probe))) {
                session.runTraffic(
                        probe,
                        () -> (index, result, latencyNanos) ->
                                epoch.set(ChangeChecker.findCitedEpoch(result, initial.asn())));
            }
            return epoch.get() != 0 || verifier.length == 0;
        });
        return epoch.get();
    }

    private ApiClient createHubClient() {
        return new ApiClient(run.cluster.getProfile(initial.asn()));
    }

    /** Lasts for {@code seconds}. On the hub's machine it runs {@code task} and records the peak question rate. */
    private void observeHub(Phase phase, long startNanos, double seconds, Task task) throws IOException {
        if (run.cluster.isLocal(initial.asn())) {
            try (QuestionRateProbe probe =
                    new QuestionRateProbe(new ApiClient(run.cluster.getRouterProfile(initial.asn())))) {
                task.run();
                BenchRun.sleepUntil(startNanos + (long) (1e9 * seconds));
                probe.addFigures(phase.sums, phase.maxima);
            }
        }
        BenchRun.sleepUntil(startNanos + (long) (1e9 * seconds));
    }

    private void submitChanges(ChangeSchedule schedule) throws IOException {
        for (int changeIndex = 0; changeIndex < changeCount; changeIndex++) {
            BenchRun.sleepUntil(schedule.getChangeNanos(changeIndex));
            int epoch = createHubClient()
                    .changePolicy(
                            changeIndex % 2 == 0
                                    ? PolicyChange.compare(initial, changed)
                                    : PolicyChange.compare(changed, initial));
            if (epoch != schedule.getEpoch(changeIndex)) {
                throw new IOException("change " + changeIndex + " of " + Asn.format(initial.asn()) + " got epoch "
                        + epoch + ", expected " + schedule.getEpoch(changeIndex));
            }
        }
    }

    @FunctionalInterface
    private interface Task {
        void run() throws IOException;
    }
}
