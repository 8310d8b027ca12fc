package org.hopproof.relay.datagram;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;

/**
 * Limits the unacknowledged datagrams of one path, and numbers them. Unlike TCP's window it starts large and ignores
 * the few losses that the parity repairs. It halves, once in a round trip, when over 2% are lost, and admits nothing
 * while the other end does not acknowledge. Loss that persists at the minimum size is no congestion of its own making, and
 * suspends the path if it exceeds what the parity repairs. A suspension has no effect while the TCP connection, which
 * would take the frames, loses a comparable share of its packets. Not thread-safe.
 */
final class CongestionWindow {
    static final int MIN_SIZE = 4;
    static final int INITIAL_SIZE = 512;
    static final int MAX_SIZE = 8192;

    /** This many losses among {@link #SAMPLE_SIZE} datagrams are congestion. */
    private static final int CONGESTED_LOSS_COUNT = 4;

    private static final int SAMPLE_SIZE = 200;

    /** The parity repairs one loss in about 10. This share of {@link #SAMPLE_SIZE} datagrams is clearly more. */
    private static final double UNREPAIRABLE_LOSS_RATE = 0.12;

    /** The connection is no better from this ratio of late pongs to lost datagrams on. Equal losses give a ratio near 2. */
    private static final double LOSSY_LATE_PONG_RATIO = 0.5;

    /** After the first congestion, the window grows by this fraction in a round trip. Before it, it doubles. */
    private static final double GROWTH_AFTER_LOSS = 1.0 / 16;

    /** Once half of the window is in use, a flow may have this fraction of it in a round trip. */
    private static final int FLOW_SHARE_DIVISOR = 16;

    /** The bytes of this round trip, by a hash of the flow. */
    private final int[] flowBytes = new int[64];

    private final RoundTripEstimator connectionRoundTrip = new RoundTripEstimator();

    /** One bit for each of the last 32 pongs, set if it was late. */
    private int latePongBits;

    /** The pongs in {@link #latePongBits}, which are fewer than 32 on a new link. */
    private int pongCount;

    private double size = INITIAL_SIZE;
    private double growth = 1;
    private long sentSequence;
    private long fragmentSequence;
    private long acknowledgedSequence;
    private long lostCount;
    private long roundEndSequence;
    private long sampleStartSequence;
    private long sampleStartLostCount;

    /** Of the sample for {@link #lossRate}, which congestion does not end early. */
    private long fullSampleStartSequence;

    private long fullSampleStartLostCount;
    private double lossRate;
    private long waitStartNanos;
    private long suspensionEndNanos;
    private boolean isSuspended;
    private boolean wasUsed;

    int getSize() {
        return (int) size;
    }

    /** Returns whether the other end has acknowledged a datagram, and no acknowledgement is overdue. */
    boolean isReachable(long nowNanos) {
        return acknowledgedSequence > 0
                && (acknowledgedSequence >= fragmentSequence
                        || nowNanos - waitStartNanos < TimeUnit.MILLISECONDS.toNanos(Timing.MAX_ROUND_TRIP_MILLIS));
    }

    /** Returns whether a frame of {@code length} bytes may follow the {@code pendingBytes} that have no number yet. */
    boolean admitFrame(int flowId, int length, int pendingBytes, long nowNanos) {
        long usedCount = sentSequence - acknowledgedSequence + (pendingBytes + length) / Datagrams.MAX_FRAGMENT_LENGTH;
        int bucket = HashCommon.mix(flowId) & (flowBytes.length - 1);
        boolean exceedsShare = flowBytes[bucket] > size * Datagrams.MAX_FRAGMENT_LENGTH / FLOW_SHARE_DIVISOR;
        isSuspended &= nowNanos - suspensionEndNanos < 0;
        boolean prefersConnection = isSuspended
                && Integer.bitCount(latePongBits) < LOSSY_LATE_PONG_RATIO * lossRate * Math.max(1, pongCount);
        if (prefersConnection || usedCount >= (exceedsShare ? size / 2 : size) || !isReachable(nowNanos)) {
            return false;
        }
        flowBytes[bucket] += length;
        return true;
    }

    /** Returns the next sequence number, from 1 on. Only a datagram that {@code hasFragment} must be acknowledged. */
    long recordDatagram(boolean hasFragment, long nowNanos) {
        sentSequence++;
        if (hasFragment) {
            if (acknowledgedSequence >= fragmentSequence) {
                waitStartNanos = nowNanos;
            }
            fragmentSequence = sentSequence;
        }
        return sentSequence;
    }

    /** Takes the other end's highest sequence number and count of received datagrams. */
    void recordAcknowledgement(long sequence, long receivedCount, long nowNanos) {
        if (sequence <= acknowledgedSequence || sequence > sentSequence) {
            return;
        }
        long newCount = sequence - acknowledgedSequence;
        // Datagrams from before the other end's socket, or from before the last decrease, say nothing of this size.
        boolean isOutdated = acknowledgedSequence == 0 || sequence <= sampleStartSequence;
        // Well below the half at which a large flow is refused, so that the window grows ahead of the traffic.
        boolean isUsed = sentSequence - acknowledgedSequence >= size / 4;
        wasUsed |= isUsed;
        acknowledgedSequence = sequence;
        lostCount = sequence - receivedCount;
        waitStartNanos = nowNanos;
        if (sequence >= roundEndSequence) {
            roundEndSequence = sentSequence;
            Arrays.fill(flowBytes, 0);
        }
        updateLossRate();
        long sampleSize = sequence - sampleStartSequence;
        long sampleLostCount = lostCount - sampleStartLostCount;
        if (isOutdated) {
            sampleStartLostCount = lostCount;
        } else if (sampleLostCount * SAMPLE_SIZE >= CONGESTED_LOSS_COUNT * Math.max(SAMPLE_SIZE, sampleSize)) {
            if (size < 2 * MIN_SIZE && lossRate >= UNREPAIRABLE_LOSS_RATE && !isSuspended) {
                isSuspended = true;
                suspensionEndNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(Timing.AVOID_MILLIS);
            }
            size = Math.max(MIN_SIZE, size / 2);
            growth = GROWTH_AFTER_LOSS;
            beginSample(sentSequence);
        } else {
            if (isUsed || size < INITIAL_SIZE) {
                size = Math.min(MAX_SIZE, size + growth * newCount);
            }
            if (sampleSize >= SAMPLE_SIZE) {
                beginSample(sequence);
            }
        }
    }

    /** Takes the round trip of a ping on the connection. A retransmission at least doubles it. */
    void recordConnectionRoundTrip(int millis) {
        connectionRoundTrip.addSample(millis);
        pongCount = Math.min(Integer.SIZE, pongCount + 1);
        latePongBits = (latePongBits << 1) | (millis > 2 * connectionRoundTrip.getMillis() ? 1 : 0);
    }

    private void updateLossRate() {
        long sampleSize = acknowledgedSequence - fullSampleStartSequence;
        if (sampleSize >= SAMPLE_SIZE) {
            lossRate = (double) (lostCount - fullSampleStartLostCount) / sampleSize;
            fullSampleStartSequence = acknowledgedSequence;
            fullSampleStartLostCount = lostCount;
        }
    }

    private void beginSample(long sequence) {
        sampleStartSequence = sequence;
        sampleStartLostCount = lostCount;
    }

    /** Halves a window above the initial size that was mostly empty since the last call, because it proves nothing. */
    void decayIfUnused() {
        if (!wasUsed && size > INITIAL_SIZE) {
            size = Math.max(INITIAL_SIZE, size / 2);
        }
        wasUsed = false;
    }
}
