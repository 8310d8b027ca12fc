package org.hopproof.transport;

import static org.hopproof.transport.SealedAnswerSource.MAX_WINDOW_SIZE;

import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;

/*
 * A lookup's delay is its wait beyond the relay's round trip. It is late if that exceeds the base delay by RETRY_MILLIS.
 * A timely result adds 1 to the window. While lookups are late the window only decays, so the hosts that share a queue
 * drain it together. A delay that persists at the minimum window is therefore no queue of theirs, and becomes the base.
 *
 * A host whose base delay is too long would sustain a queue that the others adopt in turn. So the base delay decreases
 * while a full window gets late results. On a route whose jitter straddles the limit of lateReplyDetector, the window would drift
 * to its minimum only after seconds. So a moderate delay that persists while the window limits nothing also becomes the
 * base. See journal/lookup-overload.md.
 */
/** The number of lookups that one event loop should have outstanding. Confined to that event loop. */
final class LookupWindow {
    private static final int MIN_SIZE = 2 * LookupQueue.MIN_PROGRESS_COUNT;

    /** The caller admits one path for each free lookup, and a path needs several. */
    private static final int MAX_DRAINED_COUNT = 4 * MIN_SIZE;

    /** Assumed while most of the window is unused, because a measurement defers lookups. It covers jitter and batching. */
    private static final int DEFAULT_BASE_DELAY_MILLIS = Timing.RETRY_MILLIS;

    /** The time in which the other hosts' lookups leave a shared queue. */
    private static final int DRAIN_MILLIS = 100;

    /** A result that follows another more closely may have waited behind it, at a slow relay. */
    private static final int MIN_RESULT_GAP_MILLIS = 15;

    private static final int BASE_DECREMENT_MILLIS = 2;

    /** From this delay on, nearly all results are late, so the window reaches its minimum at once. It also bounds a queue that is mistaken for a route. */
    private static final int MAX_UNLIMITED_DELAY_MILLIS =
            DEFAULT_BASE_DELAY_MILLIS + Timing.RETRY_MILLIS - Timing.TIMER_MILLIS;

    private static final int UNLIMITED_SPAN_MILLIS = 1_000;

    private static final int PING_SPAN_MILLIS = (RoundTripEstimator.WINDOW_SIZE - 1) * Timing.REPLY_TIMEOUT_MILLIS;

    private final LookupClock clock;
    private int size = MAX_WINDOW_SIZE;
    private int baseDelayMillis = DEFAULT_BASE_DELAY_MILLIS;
    private int lastDelayMillis;
    private int lastResultMillis;

    /** The late results less the timely ones since the last {@link #updateBaseDelay}. */
    private int excessLateCount;

    /** When the latest series of consecutive late results began. */
    private int firstLateMillis;

    /** The time at the minimum size, less half the time above it, so that jitter does not restart the count. */
    private int drainedMillis;

    /** Since {@link #drainedMillis} was 0. The minimum leaves out the peaks of a shared queue. */
    private int minDrainedDelayMillis;

    /** The time for which the window has not been full, up to {@link #UNLIMITED_SPAN_MILLIS}, and the least delay in it. */
    private int unlimitedMillis;

    private int minUnlimitedDelayMillis = Integer.MAX_VALUE;

    LookupWindow(LookupClock clock) {
        this.clock = clock;
    }

    int getSize() {
        return size;
    }

    /** Returns whether every result was late, and so kept the window small, while the latest pings were taken. */
    boolean isPersistentlyLate() {
        return isLate(lastDelayMillis) && clock.nowMillis - firstLateMillis > PING_SPAN_MILLIS;
    }

    private boolean isLate(int delayMillis) {
        return delayMillis > baseDelayMillis + Timing.RETRY_MILLIS;
    }

    void recordResult(int waitMillis, int roundTripMillis) {
        if (!isLate(lastDelayMillis)) {
            firstLateMillis = clock.nowMillis;
        }
        lastDelayMillis = Math.max(0, waitMillis - roundTripMillis);
        minDrainedDelayMillis = drainedMillis == 0 ? lastDelayMillis : Math.min(minDrainedDelayMillis, lastDelayMillis);
        minUnlimitedDelayMillis = Math.min(minUnlimitedDelayMillis, lastDelayMillis);
        if (!isLate(lastDelayMillis)) {
            baseDelayMillis = Math.min(baseDelayMillis, lastDelayMillis + DEFAULT_BASE_DELAY_MILLIS);
            size = Math.min(MAX_WINDOW_SIZE, size + 1);
            // A measured base must outlast the few late results of jitter while the window opens.
            excessLateCount -= baseDelayMillis > DEFAULT_BASE_DELAY_MILLIS ? 1 : 0;
        } else {
            excessLateCount++;
        }
        if (drainedMillis - waitMillis > DRAIN_MILLIS && clock.nowMillis - lastResultMillis >= MIN_RESULT_GAP_MILLIS) {
            baseDelayMillis = Math.max(baseDelayMillis, minDrainedDelayMillis + Timing.TIMER_MILLIS);
            drainedMillis = 0;
        }
        lastResultMillis = clock.nowMillis;
    }

    /** Without this growth, a relay that trickles would limit the caller to its own rate. */
    void recordTimeout() {
        size = Math.min(MAX_WINDOW_SIZE, size + 2);
    }

    /** {@code ageMillis} and {@code roundTripMillis} are those of the oldest pending lookup. */
    void decaySize(int elapsedMillis, int ageMillis, int roundTripMillis) {
        if (isLate(lastDelayMillis) || isLate(ageMillis - roundTripMillis)) {
            // The decay lasts a round trip beyond the congestion. A faster one would leave a distant relay idle.
            int decrement = Math.max(1, size * elapsedMillis / (Timing.RETRY_MILLIS + 2 * roundTripMillis));
            size = Math.max(MIN_SIZE, size - decrement);
        }
    }

    void updateBaseDelay(int elapsedMillis, int pendingCount) {
        if (3 * pendingCount < size) {
            baseDelayMillis = Math.max(baseDelayMillis, DEFAULT_BASE_DELAY_MILLIS);
        } else if (pendingCount >= size && excessLateCount > 0) {
            baseDelayMillis = Math.max(0, baseDelayMillis - BASE_DECREMENT_MILLIS);
        }
        excessLateCount = 0;
        adoptUnlimitedDelay(elapsedMillis, pendingCount >= size);
        boolean isDrained = size == MIN_SIZE && pendingCount <= MAX_DRAINED_COUNT;
        drainedMillis = Math.max(0, drainedMillis + (isDrained ? elapsedMillis : -elapsedMillis / 2));
    }

    private void adoptUnlimitedDelay(int elapsedMillis, boolean isFull) {
        unlimitedMillis += elapsedMillis;
        if (isFull || unlimitedMillis >= UNLIMITED_SPAN_MILLIS) {
            if (!isFull && minUnlimitedDelayMillis <= MAX_UNLIMITED_DELAY_MILLIS) {
                baseDelayMillis = Math.max(baseDelayMillis, minUnlimitedDelayMillis + Timing.TIMER_MILLIS);
            }
            unlimitedMillis = 0;
            minUnlimitedDelayMillis = Integer.MAX_VALUE;
        }
    }
}
