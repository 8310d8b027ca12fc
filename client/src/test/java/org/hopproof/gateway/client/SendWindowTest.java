package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The node is a model with a queue, in which a refusal costs 40% of a verdict, and refusals come first. Rates are per millisecond. */
class SendWindowTest {
    private static final int TICK_MILLIS = 50;
    private static final double REFUSAL_COST = 0.4;

    private final List<FloodDetector> detectors = new ArrayList<>();
    private final List<SendWindow> windows = new ArrayList<>();
    private final Queue<SendWindow> queue = new ArrayDeque<>();
    private long nowMillis;
    private long offeredCount;
    private long deferredCount;
    private int queueMillis = 30;
    private double spareWork;

    private void openSessions(int connectionCount, int sessionCount) {
        for (int connection = 0; connection < connectionCount; connection++) {
            detectors.add(new FloodDetector());
        }
        for (int session = 0; session < sessionCount; session++) {
            windows.add(new SendWindow(detectors.get(session % connectionCount)));
        }
    }

    /** Returns the mean rate that the node has served. */
    private double offerRoutes(int offeredRate, int capacity, int millis) {
        long servedTotal = 0;
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
            int tick = (int) (nowMillis / TICK_MILLIS);
            if (nowMillis % TICK_MILLIS == 0) {
                detectors.forEach(detector -> detector.beginPeriod(tick));
            }
            List<SendWindow> refused = new ArrayList<>();
            for (int count = 0; count < offeredRate; count++) {
                SendWindow window = windows.get((int) (offeredCount++ % windows.size()));
                if (window.isLimited() && !window.admitRoute(tick)) {
                    deferredCount++;
                } else {
                    window.recordAnnouncement();
                    (queue.size() < queueMillis * capacity ? queue : refused).add(window);
                }
            }
            refused.forEach(window -> window.recordResult(true, tick));
            spareWork = Math.min(spareWork, 0) + capacity - REFUSAL_COST * refused.size();
            for (; spareWork >= 1 && !queue.isEmpty(); spareWork--, servedTotal++) {
                queue.remove().recordResult(false, tick);
            }
        }
        return (double) servedTotal / millis;
    }

    @ParameterizedTest
    @CsvSource({"1500, 1, 1", "3000, 1, 1", "10000, 1, 1", "10000, 23, 23", "10000, 7, 100"})
    void floodKeepsNearlyAllOfTheCapacity(int offeredRate, int connectionCount, int sessionCount) {
        openSessions(connectionCount, sessionCount);
        offerRoutes(offeredRate, 1_000, 1_000);

        assertThat(offerRoutes(offeredRate, 1_000, 1_000)).isGreaterThan(950);
    }

    /** No session alone has enough refusals to notice. */
    @Test
    void floodOfManyColdSessionsKeepsMostOfTheCapacity() {
        openSessions(7, 100);
        offerRoutes(3_000, 300, 1_000);

        assertThat(offerRoutes(3_000, 300, 1_000)).isGreaterThan(270);
    }

    @Test
    void limitFollowsTheCapacityInBothDirections() {
        openSessions(1, 1);
        offerRoutes(3_000, 1_000, 1_000);

        offerRoutes(3_000, 300, 1_500);
        assertThat(offerRoutes(3_000, 300, 500)).isGreaterThan(270);

        offerRoutes(3_000, 1_000, 500);
        assertThat(offerRoutes(3_000, 1_000, 500)).isGreaterThan(950);
    }

    /** A node refuses only once its queue is full, and then in bulk. */
    @Test
    void limitStopsRisingWhileTheNodeFallsBehind() {
        openSessions(1, 1);
        offerRoutes(3_000, 1_000, 1_000);
        // A queue that is far from full, so that nothing is refused.
        queueMillis = 10_000;

        offerRoutes(3_000, 1_000, 1_000);

        assertThat(queue.size()).isLessThan(100_000);
    }

    @Test
    void connectionWithFewRefusalsIsNeverLimited() {
        openSessions(1, 1);
        offerRoutes(20, 5, 2_000);

        assertThat(deferredCount).isZero();
    }

    /** The second session has left this host, or its reset has ended. */
    @Test
    void deferredRoutesWaitWhileAnotherSessionsNewOnesAreDeferred() {
        openSessions(1, 1);
        SendWindow idle = new SendWindow(detectors.get(0));
        offerRoutes(3_000, 1_000, 1_000);
        int tick = (int) (nowMillis / TICK_MILLIS);

        assertThat(idle.takeSpareCount(tick)).isEqualTo(1);
        assertThat(idle.takeSpareCount(tick)).isZero();

        offerRoutes(10, 1_000, 1_000);
        assertThat(idle.takeSpareCount((int) (nowMillis / TICK_MILLIS))).isGreaterThan(1_000);
    }

    @Test
    void limitEndsAfterTheFlood() {
        openSessions(1, 1);
        offerRoutes(3_000, 1_000, 1_000);
        assertThat(windows.get(0).isLimited()).isTrue();

        offerRoutes(10, 1_000, 1_200);

        assertThat(windows.get(0).isLimited()).isFalse();
    }
}
