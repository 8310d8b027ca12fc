package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An outdated verdict ends within 30 s of its change, whatever the monotonic clock reads and however old the last sync is. */
class UptimeTest extends SimulationTestBase {
    private static final long LEAK_ID = -2;
    private static final long DAY_MILLIS = 86_400_000;

    static LongStream listUptimes() {
        return LongStream.concat(
                LongStream.of(0, 10 * DAY_MILLIS, 30 * DAY_MILLIS, 49 * DAY_MILLIS, 80 * DAY_MILLIS),
                LongStream.range(0, 6).map(SimulatedFederation::drawUptimeMillis));
    }

    @ParameterizedTest
    @MethodSource("listUptimes")
    void changeDuringTheScanOfTheFirstSyncEndsALeak(long uptimeMillis) {
        federation.nowMillis += uptimeMillis;
        federation.resetMirror();
        assertChangeDuringScanEndsLeak();
    }

    @ParameterizedTest
    @MethodSource("listUptimes")
    void changeDuringTheScanAfterALogOutageEndsALeak(long outageMillis) {
        federation.isLogReachable = false;
        federation.nowMillis += 26_000 + outageMillis;
        assertChangeDuringScanEndsLeak();
    }

    /** The monotonic clock stops in a suspend, and the first sync after it precedes the next tick. */
    @Test
    void changeDuringASuspendEndsALeakAtOnce() {
        assertThat(router.announceRoute(LEAK_ID, createPath(EAST, LEAKER, WEST, NON_MEMBER)).leakProven)
                .isTrue();
        federation.advanceTime(1_000);
        federation.wallOffsetMillis += 60_000;
        changeAndStopWitness();
        waitUntil(2_000, () -> !router.results.get(LEAK_ID).leakProven);
        assertThat(router.isAborted).isFalse();
    }

    private void assertChangeDuringScanEndsLeak() {
        federation.recordsQuestions = false;
        for (int route = 0; route < 20_000; route++) {
            router.session.announce(route, createPath(EAST, STUB, 100_000 + route));
            federation.advanceTime(route % 200 == 0 ? 1 : 0);
        }
        federation.advanceTime(3_000);
        federation.isLogReachable = true;
        federation.clockReadMicros = 250;
        federation.commitAgain(EAST);
        federation.advanceTime(100);
        assertThat(router.announceRoute(LEAK_ID, createPath(EAST, LEAKER, WEST, NON_MEMBER)).leakProven)
                .isTrue();
        changeAndStopWitness();
        waitUntil(29_000, () -> !router.results.get(LEAK_ID).leakProven);
        assertThat(router.isAborted).isFalse();
    }

    private void changeAndStopWitness() {
        federation.provers.get(WEST).behavior = Behavior.DOWN;
        federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
    }
}
