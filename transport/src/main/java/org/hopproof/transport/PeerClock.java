package org.hopproof.transport;

import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Estimates another host's monotonic clock, so that a question can state its expiry on that clock. Each host sets that clock
 * to its wall clock when it starts, so until a reply has shown the time, the estimate is this host's own clock. If an
 * estimate is wrong, the host's empty reply to the message corrects it. All times are in milliseconds and wrap. Thread-safe.
 */
final class PeerClock {
    /** The timeout of a question, and the delay of the reply that gave the estimate. */
    static final int MESSAGE_LIFETIME_MILLIS = Timing.REPLY_TIMEOUT_MILLIS + Timing.MAX_ROUND_TRIP_MILLIS;

    /** Two clocks drift apart by at most 1 ms in this time. */
    private static final int DRIFT_INTERVAL_MILLIS = 1_000;

    /** Any reply replaces an older sample, since the peer's clock may have fallen behind. */
    private static final int MAX_SAMPLE_AGE_MILLIS = 30_000;

    /** Set in an expiry that no reply supports. Such a one may also be too late, so it counts only if it is near. */
    private static final int UNCONFIRMED_BIT = 1;

    private record Sample(int offsetMillis, int localMillis) {}

    private volatile @Nullable Sample sample;

    /** Returns whether a message with {@code expiryMillis} may be answered at {@code ownMillis} of the receiver's clock. */
    static boolean isValid(int expiryMillis, int ownMillis) {
        int remainingMillis = expiryMillis - ownMillis;
        return remainingMillis >= 0
                && ((expiryMillis & UNCONFIRMED_BIT) == 0 || remainingMillis <= 2 * MESSAGE_LIFETIME_MILLIS);
    }

    /** Returns whether the messages so far had an expiry that the peer, whose clock shows {@code peerMillis}, did not accept. */
    boolean isFirstEstimateWrong(int peerMillis, int ownMillis) {
        return sample == null && !isValid(estimateFirstExpiry(ownMillis), peerMillis);
    }

    private static int estimateFirstExpiry(int ownMillis) {
        return (ownMillis + MESSAGE_LIFETIME_MILLIS) | UNCONFIRMED_BIT;
    }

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
            return Messages.appendTime(content, length, estimateFirstExpiry(nowMillis));
        }
        int driftMillis = Math.abs(nowMillis - current.localMillis) / DRIFT_INTERVAL_MILLIS;
        return Messages.appendTime(
                content,
                length,
                (nowMillis + current.offsetMillis + driftMillis + MESSAGE_LIFETIME_MILLIS) & ~UNCONFIRMED_BIT);
    }
}
