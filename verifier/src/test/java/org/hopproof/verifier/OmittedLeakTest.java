package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leak that a listener has no memory for is counted exactly, and costs the listener no other call. */
class OmittedLeakTest extends SimulationTestBase implements WatchedTable.Listener {
    private static final Policy LEAKING_POLICY = new Policy(WEST, NONE, listAsns(EAST), NONE);
    private static final Policy REFUTING_POLICY = new Policy(WEST, listAsns(LEAKER), NONE, NONE);

    private final Set<Long> listedIds = new HashSet<>();
    private final Set<Long> lapsedIds = new HashSet<>();
    private int capacity;
    private int omittedCount;

    /** Calls that exceed the capacity or name an unknown route. The verifier would swallow an assertion error. */
    private int unexpectedCallCount;

    @BeforeEach
    void addListener() {
        verifier.addListener(this);
        federation.recordsQuestions = false;
    }

    @Override
    public boolean acceptsLeak() {
        return listedIds.size() + lapsedIds.size() < capacity;
    }

    @Override
    public void onOmittedLeaks(int difference) {
        omittedCount += difference;
    }

    @Override
    public void onLeakStart(WatchedTable.RouteReport leak) {
        checkCall(lapsedIds.remove(leak.routeId()) || listedIds.contains(leak.routeId()) || acceptsLeak());
        listedIds.add(leak.routeId());
    }

    @Override
    public void onLeakHold(long sessionId, long routeId) {
        checkCall(listedIds.contains(routeId));
    }

    @Override
    public void onLeakLapse(long sessionId, long routeId) {
        checkCall(listedIds.remove(routeId));
        lapsedIds.add(routeId);
    }

    @Override
    public void onLeakEnd(long sessionId, long routeId) {
        checkCall(listedIds.remove(routeId));
    }

    @Override
    public void onLapseEnd(long sessionId, long routeId) {
        checkCall(lapsedIds.remove(routeId));
    }

    @Override
    public void onSessionEnd(long sessionId) {
        listedIds.clear();
        lapsedIds.clear();
    }

    private void checkCall(boolean isExpected) {
        unexpectedCallCount += isExpected ? 0 : 1;
    }

    private static Update createLeak(int origin) {
        return createPath(EAST, LEAKER, WEST, 100_000 + origin);
    }

    private Set<Long> listLeakingIds() {
        return router.results.keySet().stream()
                .filter(id -> router.results.get(id).leakProven || router.results.get(id).leakHeld)
                .collect(Collectors.toSet());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void listedAndOmittedLeaksAddUpAfterRandomSteps(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int maxOmittedCount = 0;
        for (int round = 0; round < 40; round++) {
            capacity = random.nextInt(200);
            boolean isShrinking = round % 10 == 9;
            for (int count = 0; count < (isShrinking ? 8_000 : 400); count++) {
                long routeId = random.nextInt(1_000) * (random.nextBoolean() ? 1 : 1_000_003L);
                if (isShrinking || random.nextInt(8) == 0) {
                    router.session.withdraw(routeId);
                    router.results.remove(routeId);
                } else {
                    router.session.announce(routeId, createLeak(Math.floorMod(routeId, 700) + random.nextInt(2)));
                }
            }
            switch (random.nextInt(7)) {
                case 0 -> federation.isLogReachable = false;
                case 1 -> verifier.releaseHolds();
                case 2 -> federation.commitPolicy(REFUTING_POLICY);
                case 3 -> verifier.reportOmittedLeaks(100);
                default -> repairFaults();
            }
            federation.advanceTime(federation.isLogReachable ? 3_000 : 27_000);

            assertThat(unexpectedCallCount).isZero();
            assertThat(listLeakingIds()).containsAll(listedIds).hasSize(listedIds.size() + omittedCount);
            maxOmittedCount = Math.max(maxOmittedCount, omittedCount);
        }
        assertThat(maxOmittedCount).isGreaterThan(200);
        repairFaults();
        federation.advanceTime(30_000);
        capacity = Integer.MAX_VALUE;
        for (int round = 0; round < 50 && omittedCount > 0; round++) {
            verifier.reportOmittedLeaks(100);
            federation.advanceTime(3_000);
        }
        assertThat(listedIds).isEqualTo(listLeakingIds());
        assertThat(omittedCount).isZero();
    }

    private void repairFaults() {
        federation.isLogReachable = true;
        federation.commitPolicy(LEAKING_POLICY);
    }

    @Test
    void closedSessionHasNoOmittedLeak() {
        router.announceRoute(0, createLeak(0));
        assertThat(omittedCount).isOne();

        router.session.close();

        assertThat(omittedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaksThatStartInAScanAreCountedAndEndTheSessionOnlyPastTheReserve(boolean isReserveUsed) {
        federation.commitPolicy(REFUTING_POLICY);
        federation.advanceTime(3_000);
        for (int route = 0; route < 2_000; route++) {
            assertThat(router.announceRoute(route, createLeak(route)).leakProven)
                    .isFalse();
        }
        long oldBytes = federation.group.routeMemory.getUsedBytes();
        AtomicLong otherBytes = new AtomicLong(federation.group.getHeapBudget().getFreeBytes()
                + (isReserveUsed ? Runtime.getRuntime().maxMemory() / 10 : 0));
        federation.group.getHeapBudget().addUsage(otherBytes::get);

        federation.commitPolicy(LEAKING_POLICY);
        federation.advanceTime(5_000);

        assertThat(router.isAborted).isEqualTo(isReserveUsed);
        if (!isReserveUsed) {
            assertThat(omittedCount).isEqualTo(2_000);
            assertThat(federation.group.routeMemory.getUsedBytes()).isGreaterThan(oldBytes + 2_000 * 48);
        }
    }
}
