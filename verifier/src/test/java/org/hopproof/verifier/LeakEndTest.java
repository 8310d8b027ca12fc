package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.policy.Policy;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.hopproof.verifier.watch.UnansweredLinkScan.ClientLink;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A leak ends only by its withdrawal, a changed path, or answers that refute it. */
class LeakEndTest extends SimulationTestBase implements WatchedTable.Listener {
    private static final int OUTSIDE_ORIGIN = 100_000;
    private static final int[] ASPA_PATH = {EAST, NON_MEMBER, WEST, ORIGIN};
    private static final int[] OUTSIDE_PATH = {EAST, LEAKER, WEST, OUTSIDE_ORIGIN};
    private static final List<int[]> PATHS = List.of(LEAKED_PATH, ASPA_PATH, OUTSIDE_PATH, PEERING_PATH);
    private static final AspaRecords RECORDS = AspaRecords.of(Map.of(NON_MEMBER, listAsns(WEST, EAST)));

    /** By route id, the index of its path in {@link #PATHS}. */
    private final Map<Long, Integer> table = new HashMap<>();

    private final Set<Long> reportedRouteIds = new HashSet<>();
    private final Set<Long> heldRouteIds = new HashSet<>();

    /** Ends that no change of the model explains. The verifier would swallow an assertion error. */
    private final List<Long> endedRouteIds = new ArrayList<>();

    private long changedRouteId = -1;

    @BeforeEach
    void addListener() {
        verifier.addListener(this);
        federation.group.setAspaRecords(RECORDS);
        federation.recordsQuestions = false;
    }

    @Override
    public void onLeakStart(WatchedTable.RouteReport leak) {
        reportedRouteIds.add(leak.routeId());
        heldRouteIds.remove(leak.routeId());
    }

    @Override
    public void onLeakHold(long sessionId, long routeId) {
        heldRouteIds.add(routeId);
    }

    @Override
    public void onLeakLapse(long sessionId, long routeId) {
        heldRouteIds.remove(routeId);
    }

    @Override
    public void onLeakEnd(long sessionId, long routeId) {
        reportedRouteIds.remove(routeId);
        heldRouteIds.remove(routeId);
        if (routeId == changedRouteId) {
            changedRouteId = -1;
        } else {
            endedRouteIds.add(routeId);
        }
    }

    @Override
    public void onLapseEnd(long sessionId, long routeId) {
        onLeakEnd(sessionId, routeId);
    }

    @Override
    public void onSessionEnd(long sessionId) {
        endedRouteIds.addAll(reportedRouteIds);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noFaultOrRepetitionEndsALeak(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 25; round++) {
            for (int count = 0; count < 6; count++) {
                changeRoute(random.nextInt(24), random);
            }
            injectFault(random);
            federation.advanceTime(random.nextInt(4) == 0 ? 27_000 : random.nextInt(1_500));
            Set<Long> expectedHeldIds = federation.isLogReachable ? Set.of() : Set.copyOf(heldRouteIds);
            repeatTable(random);
            federation.advanceTime(200);

            assertThat(endedRouteIds).isEmpty();
            assertThat(heldRouteIds).containsAll(expectedHeldIds);
            assertThat(expectedHeldIds).allMatch(routeId -> router.results.get(routeId).leakHeld);
        }
        repairFaults();
        federation.advanceTime(30_000);
        assertThat(reportedRouteIds).isEqualTo(listLeakingRouteIds()).allMatch(id -> router.results.get(id).leakProven);

        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
        waitUntil(30_000, () -> reportedRouteIds.stream().allMatch(id -> table.get(id) == PATHS.indexOf(ASPA_PATH)));
    }

    private Set<Long> listLeakingRouteIds() {
        Set<Long> routeIds = new HashSet<>(table.keySet());
        routeIds.removeIf(routeId -> table.get(routeId) == PATHS.indexOf(PEERING_PATH));
        return routeIds;
    }

    private void changeRoute(long routeId, SplittableRandom random) {
        int pathIndex = random.nextInt(PATHS.size() + 1);
        changedRouteId = reportedRouteIds.contains(routeId) && table.get(routeId) != pathIndex ? routeId : -1;
        if (pathIndex == PATHS.size()) {
            table.remove(routeId);
            router.session.withdraw(routeId);
        } else {
            table.put(routeId, pathIndex);
            router.session.announce(routeId, createVariant(pathIndex, random));
        }
        assertThat(changedRouteId)
                .as("the changed route whose leak has not ended")
                .isEqualTo(-1);
    }

    /** Each route is announced up to twice in one batch, which may be too old for any question. */
    private void repeatTable(SplittableRandom random) {
        router.session.beginBatch(federation.getMonotonicNanos() - (random.nextBoolean() ? 0 : 500_000_000L));
        table.forEach((routeId, pathIndex) -> {
            for (int count = random.nextInt(3); count > 0; count--) {
                router.session.announce(routeId, createVariant(pathIndex, random));
            }
        });
        router.session.endBatch();
    }

    private static Update createVariant(int pathIndex, SplittableRandom random) {
        int[] path = PATHS.get(pathIndex);
        Update update = random.nextBoolean() ? createPath(path) : SimulatedFederation.createTaggedPath(path);
        if (random.nextBoolean()) {
            update.addAsn(path[path.length - 1]);
        }
        if (random.nextBoolean()) {
            update.addCommunity(LEAKER, 1, random.nextInt(3));
        }
        return update;
    }

    private void injectFault(SplittableRandom random) {
        int asn = listAsns(WEST, EAST, LEAKER)[random.nextInt(3)];
        switch (random.nextInt(10)) {
            case 0, 1 -> federation.isLogReachable = false;
            case 2 -> verifier.releaseHolds();
            case 3, 4 -> {
                federation.provers.get(asn).behavior = Behavior.values()[random.nextInt(Behavior.values().length)];
                federation.commitAgain(asn);
            }
            case 5 -> verifier.evictAnswers();
            case 6 -> federation.group.setAspaRecords(AspaRecords.of(Map.of()));
            default -> repairFaults();
        }
    }

    private void repairFaults() {
        federation.isLogReachable = true;
        federation.group.setAspaRecords(RECORDS);
        for (int asn : listAsns(WEST, EAST, LEAKER)) {
            federation.provers.get(asn).behavior = Behavior.ANSWERS;
            federation.commitAgain(asn);
        }
    }

    @Test
    void revocationOfACitedMemberIsALapse() {
        assertThat(router.announceRoute(0, createPath(LEAKED_PATH)).leakProven).isTrue();

        federation.revokeMember(WEST);

        waitUntil(30_000, () -> !router.results.get(0L).leakProven);
        assertThat(endedRouteIds).isEmpty();
        assertThat(router.session.hasLeak(0)).isTrue();
    }

    @Test
    void linkIsUnansweredWhileAMemberOfARouteOverItIsSilent() {
        ClientLink link = new ClientLink("router", LEAKER, EAST);
        Set<ClientLink> links =
                Set.of(link, new ClientLink("other", LEAKER, EAST), new ClientLink("router", EAST, LEAKER));
        router.announceRoute(1, createPath(EAST, LEAKER, OUTSIDE_ORIGIN));
        federation.provers.get(WEST).behavior = Behavior.DOWN;
        assertThat(router.announceRoute(0, createPath(OUTSIDE_PATH)).leakProven).isFalse();
        assertThat(findUnansweredLinks(links)).containsExactly(link);

        router.session.withdraw(0);

        assertThat(findUnansweredLinks(links)).isEmpty();
    }

    @Test
    void linkIsAnsweredIfNoAnswerOfASilentMemberCouldProveALeakOnIt() {
        int customer = FIRST_ISOLATED_ASN;
        int origin = FIRST_ISOLATED_ASN + 1;
        federation.commitPolicy(new Policy(customer, listAsns(LEAKER), NONE, NONE));
        federation.commitPolicy(new Policy(origin, listAsns(customer), NONE, NONE));
        federation.advanceTime(3_000);
        federation.provers.get(origin).behavior = Behavior.DOWN;
        assertThat(router.announceRoute(0, createPath(EAST, LEAKER, customer, origin))
                        .verdict
                        .isDecided())
                .isFalse();
        ClientLink customerLink = new ClientLink("router", customer, LEAKER);

        assertThat(findUnansweredLinks(Set.of(customerLink, new ClientLink("router", LEAKER, EAST))))
                .containsExactly(customerLink);
    }

    @Test
    void connectedClientIsListedWithoutARoute() {
        verifier.setClientConnected("idle", true);
        assertThat(verifier.listConnectedClients()).containsExactly("idle");

        verifier.setClientConnected("idle", false);

        assertThat(verifier.listConnectedClients()).isEmpty();
    }

    private Set<ClientLink> findUnansweredLinks(Set<ClientLink> links) {
        CompletableFuture<Set<ClientLink>> found = verifier.findUnansweredLinks(links);
        waitUntil(1_000, found::isDone);
        return found.join();
    }

    @Test
    void changedPublicRecordRefutesTheLeakThatItProved() {
        federation.group.setAspaRecords(AspaRecords.of(Map.of(NON_MEMBER, listAsns(WEST))));
        assertThat(router.announceRoute(0, createPath(LEAKER, STUB, EAST, NON_MEMBER)).leakProven)
                .isTrue();
        federation.commitPolicy(new Policy(EAST, listAsns(STUB), NONE, NONE));
        federation.advanceTime(3_000);
        assertThat(endedRouteIds).isEmpty();

        federation.group.setAspaRecords(RECORDS);

        waitUntil(3_000, () -> endedRouteIds.contains(0L));
    }
}
