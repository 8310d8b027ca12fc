package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.HeapProbe;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** At the limit of watched routes, a verifier retains at most the bytes that it has counted, plus a constant. */
@Timeout(900)
class RetainedHeapTest {
    private static final long UNCOUNTED_BYTES = 8 << 20;

    enum Step {
        SMALL_SESSIONS,
        LEAK_AND_OUTAGE,
        LISTING
    }

    @ParameterizedTest
    @EnumSource
    void stepRetainsOnlyWhatIsCounted(Step step) throws Exception {
        HeapProbe.runScenario(Scenario.class, 128, step.name());
    }

    static final class Scenario extends SimulationTestBase {
        private static final int FIRST_ORIGIN = 100_000;

        private final List<VerifierSession> sessions = new ArrayList<>();
        private final long emptyFreeBytes = federation.group.getHeapBudget().getFreeBytes();
        private long baselineBytes;
        private long maxUncountedBytes;
        private int reportedPathCount;

        private Scenario() {}

        public static void main(String[] arguments) {
            new Scenario().runStep(Step.valueOf(arguments[0]));
        }

        private void runStep(Step step) {
            federation.recordsQuestions = false;
            router.announceRoute(0, createPath(LEAKED_PATH));
            baselineBytes = HeapProbe.measureRetainedBytes();
            switch (step) {
                case SMALL_SESSIONS -> openSmallSessions();
                case LEAK_AND_OUTAGE -> leakTable();
                case LISTING -> listUndecidedPaths();
            }
            measureHeap();
            assertThat(maxUncountedBytes).isLessThan(UNCOUNTED_BYTES);
        }

        private void measureHeap() {
            long countedBytes =
                    emptyFreeBytes - federation.group.getHeapBudget().getFreeBytes();
            maxUncountedBytes =
                    Math.max(maxUncountedBytes, HeapProbe.measureRetainedBytes() - baselineBytes - countedBytes);
        }

        private VerifierSession openSession() {
            sessions.add(verifier.openSession((requestId, result) -> {}));
            return sessions.get(sessions.size() - 1);
        }

        private void openSmallSessions() {
            for (int count = 0; count < 10_000; count++) {
                VerifierSession session = openSession();
                for (int route = 0; route < 16; route++) {
                    session.announce(route, createPath(EAST, LEAKER, WEST, FIRST_ORIGIN + route));
                }
            }
            federation.advanceTime(300);
        }

        /** Returns the number of routes, each on a path of its own. */
        private int fillTable(int... path) {
            VerifierSession session = openSession();
            int routeCount = 0;
            for (; !federation.group.routeMemory.isExhausted(); routeCount++) {
                path[path.length - 1] = FIRST_ORIGIN + routeCount;
                session.announce(routeCount, createPath(path));
                if (routeCount % 500 == 0) {
                    federation.advanceTime(1);
                }
            }
            federation.advanceTime(2_000);
            return routeCount;
        }

        private void leakTable() {
            federation.commitPolicy(new Policy(WEST, listAsns(LEAKER), NONE, NONE));
            federation.advanceTime(3_000);
            int routeCount = fillTable(EAST, LEAKER, WEST, 0);
            federation.commitPolicy(new Policy(WEST, NONE, listAsns(EAST), NONE));
            federation.advanceTime(20_000);
            assertThat(federation.group.getStatistics(0).provenLeaks()).isGreaterThan(routeCount * 9L / 10);
            measureHeap();
            federation.isLogReachable = false;
            federation.advanceTime(30_000);
            measureHeap();
            verifier.releaseHolds();
            federation.advanceTime(5_000);
        }

        /** A silent prover keeps a question in flight throughout the scan. */
        private void listUndecidedPaths() {
            federation.provers.get(STUB).behavior = Behavior.STALLS;
            VerifierSession session = openSession();
            for (int route = 0; route < 200_000; route++) {
                session.announce(
                        route, createPath(EAST, route % 2_000 == 0 ? STUB : LEAKER, 7, 8, FIRST_ORIGIN + route));
                if (route % 500 == 0) {
                    federation.advanceTime(1);
                }
            }
            federation.advanceTime(2_000);
            CompletableFuture<Long> scan = verifier.scanUndecidedPaths((route, routeCount, result) -> {
                if (++reportedPathCount % 45_000 == 0) {
                    measureHeap();
                }
            });
            waitUntil(60_000, scan::isDone);
            assertThat(reportedPathCount).isEqualTo(200_000);
        }
    }
}
