package org.hopproof.transport;

import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Estimates another host's monotonic clock from its replies, so that a question can state its expiry on that clock. No
 * wall clock takes part. If an estimate is too low, the host's empty reply to the expired message corrects it. All times
 * are in milliseconds and wrap. Thread-safe.
 */
final class PeerClock {
    /** The timeout of a question, and the delay of the reply that gave the estimate. */
    static final int MESSAGE_LIFETIME_MILLIS = Timing.REPLY_TIMEOUT_MILLIS + Timing.MAX_ROUND_TRIP_MILLIS;

    /** Two clocks drift apart by at most 1 ms in this time. */
    private static final int DRIFT_INTERVAL_MILLIS = 1_000;

    /** Any reply replaces an older sample, since the peer's clock may have fallen behind. */
    private static final int MAX_SAMPLE_AGE_MILLIS = 30_000;

    private record Sample(int offsetMillis, int localMillis) {}

    private volatile @Nullable Sample sample;

    /** Keeps the sample of the reply with the shortest delay. */
    void recordTime(int peerMillis, int nowMillis) {
        Sample current = sample;
        int offsetMillis = peerMillis - nowMillis;
        if (current == null
                || offsetMillis - current.offsetMillis > 0
                || Math.abs(nowMillis - current.localMillis) > MAX_SAMPLE_AGE_MILLIS) {
            sample = new Sample(offsetMillis, nowMillis);
        }
    }

    /** Appends the expiry to a question message of {@code length} bytes, and returns the new length. Appends none before the first reply. */
    int appendExpiry(byte[] content, int length, int nowMillis) {
        Sample current = sample;
        if (current == null) {
            return length;
        }
        int driftMillis = Math.abs(nowMillis - current.localMillis) / DRIFT_INTERVAL_MILLIS;
        return Messages.appendTime(
                content, length, nowMillis + current.offsetMillis + driftMillis + MESSAGE_LIFETIME_MILLIS);
    }
}
