package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node is a model with a queue, in which a refusal costs 40% of a verdict, and refusals come first. Rates are per millisecond. */
class SendWindowTest {
    private static final int TICK_MILLIS = 50;
    private static final double REFUSAL_COST = 0.4;

    private final FloodDetector detector = new FloodDetector();
    private final SendWindow window = new SendWindow(detector);
    private long nowMillis;
    private long deferredCount;
    private int queueMillis = 30;
    private int queuedCount;
    private double spareWork;

    /** Returns the mean rate that the node has served. */
    private double offerRoutes(int offeredRate, int capacity, int millis) {
        long servedTotal = 0;
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
            int sentCount = 0;
            int tick = (int) (nowMillis / TICK_MILLIS);
            detector.expireLimits(tick);
            while (sentCount < offeredRate && (!window.isLimited() || window.admitRoute(tick))) {
                window.recordAnnouncement();
                sentCount++;
            }
            deferredCount += offeredRate - sentCount;
            int refusedCount = Math.max(0, queuedCount + sentCount - queueMillis * capacity);
            queuedCount += sentCount - refusedCount;
            spareWork = Math.min(spareWork, 0) + capacity - REFUSAL_COST * refusedCount;
            int servedCount = (int) Math.max(0, Math.min(queuedCount, spareWork));
            spareWork -= servedCount;
            queuedCount -= servedCount;
            for (int index = 0; index < servedCount + refusedCount; index++) {
                window.recordResult(index >= servedCount, tick);
            }
            servedTotal += servedCount;
        }
        return (double) servedTotal / millis;
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 3_000, 10_000})
    void floodKeepsNearlyAllOfTheCapacity(int offeredRate) {
        offerRoutes(offeredRate, 1_000, 1_000);

        assertThat(offerRoutes(offeredRate, 1_000, 1_000)).isGreaterThan(950);
    }

    @Test
    void limitFollowsTheCapacityInBothDirections() {
        offerRoutes(3_000, 1_000, 1_000);

        offerRoutes(3_000, 300, 1_500);
        assertThat(offerRoutes(3_000, 300, 500)).isGreaterThan(270);

        offerRoutes(3_000, 1_000, 500);
        assertThat(offerRoutes(3_000, 1_000, 500)).isGreaterThan(950);
    }

    /** A node refuses only once its queue is full, and then in bulk. */
    @Test
    void limitStopsRisingWhileTheNodeFallsBehind() {
        offerRoutes(3_000, 1_000, 1_000);
        // A queue that is far from full, so that nothing is refused.
        queueMillis = 10_000;

        offerRoutes(3_000, 1_000, 1_000);

        assertThat(queuedCount).isLessThan(100_000);
    }

    @Test
    void sessionWithFewRefusalsIsNeverLimited() {
        offerRoutes(30, 5, 2_000);

        assertThat(deferredCount).isZero();
    }

    @Test
    void limitEndsAfterTheFlood() {
        offerRoutes(3_000, 1_000, 1_000);
        assertThat(window.isLimited()).isTrue();

        offerRoutes(10, 1_000, 1_200);

        assertThat(window.isLimited()).isFalse();
    }
}
