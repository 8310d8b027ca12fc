package org.hopproof.transport;

import org.hopproof.relay.bandwidth.SharedWindow;
import org.hopproof.relay.link.Timing;

/**
 * The number of lookups that one link should have outstanding: the relay's grant, or less if the link does not deliver that
 * many in time. The relay sees only its own bandwidth, and the host's may be lower. Not thread-safe.
 */
final class LookupWindow {
    static final int MIN_SIZE = 4;

    /** Covers a saturated event loop, whose round trip includes its own pause between two polls and the relay's. */
    static final int MAX_SIZE = 8_192;

    /** Longer than the wait at a relay that is overloaded, so that its grant alone decides there. */
    private static final int MAX_QUEUE_MILLIS = 2 * SharedWindow.QUEUE_MILLIS;

    /** The wait at which the window settles when it limits the link, and the relay's grant does not. */
    private static final int OWN_QUEUE_MILLIS = SharedWindow.QUEUE_MILLIS + Timing.TIMER_MILLIS;

    private int grantedSize = SealedAnswerSource.INITIAL_WINDOW_SIZE;
    private int deliverableSize = SealedAnswerSource.INITIAL_WINDOW_SIZE;

    /** The wait of a lookup that has no others of this link before it. */
    private int baseMillis;

    private int lastBaseSampleMillis;

    /** The longest queue since a result was last prompt, or 0, and the wait behind it. */
    private int lateQueueSize;

    private int lateWaitMillis;

    private int stallMillis;
    private int stallEndMillis;

    int getSize() {
        return Math.max(MIN_SIZE, Math.min(grantedSize, deliverableSize));
    }

    /** Returns whether results have shown that the link delivers more than the initial window in time. */
    boolean isFast() {
        return deliverableSize > SealedAnswerSource.INITIAL_WINDOW_SIZE;
    }

    int getBaseMillis() {
        return baseMillis;
    }

    /** Sets the base wait that holds until results have measured it. */
    void setRoundTrip(int millis) {
        baseMillis = millis;
        lastBaseSampleMillis = millis;
    }

    void setGrant(int size) {
        grantedSize = size;
    }

    /**
     * Records that a lookup was answered after {@code waitMillis}, as the last of {@code queueSize} at its sending.
     *
     * @param gapMillis the last part of that time, in which the link delivered nothing
     */
    void recordResult(int queueSize, int waitMillis, int gapMillis, int nowMillis) {
        // A stall says nothing about the rate of the link.
        if (gapMillis > baseMillis + MAX_QUEUE_MILLIS) {
            stallMillis = gapMillis;
            stallEndMillis = nowMillis;
        }
        // The base rises only with two samples, so one stall does not count as a longer route.
        if (queueSize <= MIN_SIZE) {
            baseMillis = lastBaseSampleMillis;
            lastBaseSampleMillis = waitMillis;
        }
        baseMillis = Math.min(baseMillis, waitMillis);
        adoptLongerRoute(queueSize, waitMillis);
        int overlapMillis = Math.min(stallMillis, waitMillis - (nowMillis - stallEndMillis));
        recordRate(queueSize, overlapMillis > 0 ? waitMillis - overlapMillis + baseMillis : waitMillis);
    }

    private void recordRate(int queueSize, int waitMillis) {
        boolean isOwnQueue = 2 * queueSize > deliverableSize && 2 * queueSize < grantedSize;
        int limitMillis = baseMillis + (isOwnQueue ? OWN_QUEUE_MILLIS : MAX_QUEUE_MILLIS);
        int size = queueSize * limitMillis / Math.max(Timing.TIMER_MILLIS, waitMillis);
        // Without the least growth, a route whose delay is just within the limit would keep the window at any size.
        int grownSize = Math.max(deliverableSize, Math.max(size, queueSize + queueSize / 4));
        deliverableSize = Math.min(MAX_SIZE, waitMillis > limitMillis ? size : grownSize);
    }

    /** A wait that a shorter queue has not shortened is that of the route. */
    private void adoptLongerRoute(int queueSize, int waitMillis) {
        if (waitMillis <= baseMillis + MAX_QUEUE_MILLIS / 2) {
            lateQueueSize = 0;
        } else if (queueSize > lateQueueSize) {
            lateQueueSize = queueSize;
            lateWaitMillis = waitMillis;
        } else if (2 * queueSize <= lateQueueSize) {
            if (4 * waitMillis > 3 * lateWaitMillis) {
                baseMillis = waitMillis - OWN_QUEUE_MILLIS / 2;
            }
            lateQueueSize = 0;
        }
    }
}
