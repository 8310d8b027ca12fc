package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's unanswered lookups at one of its relays, and how well that relay serves them. Each has a consecutive
 * position, which is its tag on the wire and may wrap. Confined to that event loop.
 */
final class LookupQueue {
    /** The lookups of one frame. A burst is spread over the relays in units of this size. */
    static final int BATCH_SIZE = 256;

    /** The weight of one result in {@link #faultShare}. */
    private static final float RESULT_WEIGHT = 1f / 32;

    private static final float MAX_FAULT_SHARE_DIFFERENCE = 0.1f;

    /** The flag of the lookups that wait for a result from this queue. */
    final int flag;

    private final LookupClock clock;
    private final ByteBuf frame = Unpooled.buffer(0);
    private @Nullable LookupLink link;
    private int relayIndex = -1;
    private int unsentCount;

    /** By position, the time of sending in the high half, and the sequence number in the {@link LookupRing} in the low. */
    private long[] entries = new long[1];

    private int headPosition;
    private int tailPosition;

    /** By position, the size of the queue once the lookup had joined it. */
    private int[] queueSizes = new int[1];

    private LookupWindow window = new LookupWindow();

    /** The longest recent wait. It decays with a time constant of one tick. */
    private int peakWaitMillis;

    private int lastWaitMillis;
    private int lastQueueSize;
    private int lastResultMillis;
    private boolean hasResult;

    /** The pings since the last result, and the number of the latest. See {@link #checkWithholding}. */
    private int checkPingCount;

    private int checkPingNumber;
    private boolean isWithholding;

    /** The latest that the relay has sent, and whether it is still to be returned. */
    private int receipt = LookupFrames.NO_RECEIPT;

    private boolean isReceiptDue;

    /** The share of recent lookups that timed out, that got an invalid answer, or that only the other relay answered. */
    private float faultShare;

    LookupQueue(LookupClock clock, int flag) {
        this.clock = clock;
        this.flag = flag;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean hasLink(@Nullable LookupLink candidate) {
        return link == candidate;
    }

    /** A relay keeps its record when it reconnects. */
    void setLink(@Nullable LookupLink newLink) {
        link = newLink;
        unsentCount = 0;
        headPosition = tailPosition;
        window = new LookupWindow();
        hasResult = false;
        checkPingCount = 0;
        isWithholding = false;
        if (newLink != null && newLink.getRelayIndex() != relayIndex) {
            relayIndex = newLink.getRelayIndex();
            faultShare = 0;
        }
    }

    private int getSize() {
        return tailPosition - headPosition;
    }

    /** A pong waits in the same queues as the results, so the shorter of both measures counts. */
    int getRoundTripMillis() {
        int pingMillis = link == null ? 0 : link.getRoundTripMillis();
        return hasResult ? Math.min(pingMillis, window.getBaseMillis()) : pingMillis;
    }

    int getWindowSize() {
        return window.getSize();
    }

    /** See {@link LookupWindow#isFast}. */
    boolean isFast() {
        return window.isFast();
    }

    boolean hasFreeWindow() {
        return getSize() < window.getSize();
    }

    /** Returns how long a further lookup would probably take. */
    int getDelayMillis() {
        return getSize() == 0 ? getRoundTripMillis() : lastWaitMillis;
    }

    void updatePeakWait(int elapsedMillis) {
        peakWaitMillis =
                Math.max(getWaitMillis(), peakWaitMillis * (Timing.TICK_MILLIS - elapsedMillis) / Timing.TICK_MILLIS);
    }

    int getPeakWaitMillis() {
        return peakWaitMillis;
    }

    /** Returns how long the oldest unanswered lookup has waited. */
    int getWaitMillis() {
        return getSize() == 0
                ? 0
                : clock.nowMillis - (int) (entries[headPosition & (entries.length - 1)] >> Integer.SIZE);
    }

    /** Returns how long the relay has owed a result without sending any. */
    private int getSilenceMillis() {
        return Math.min(getWaitMillis(), hasResult ? clock.nowMillis - lastResultMillis : Integer.MAX_VALUE);
    }

    /**
     * However busy a relay is, it sends a result in each round trip. So one that answers two pings in turn and no lookup
     * withholds them. One ping would not do, since its pong may precede the results of the same read.
     */
    void checkWithholding() {
        if (link == null || getSilenceMillis() <= Timing.RETRY_MILLIS + getRoundTripMillis()) {
            return;
        }
        if (checkPingCount == 0 || link.hasPong(checkPingNumber)) {
            isWithholding = checkPingCount == 2;
            if (!isWithholding) {
                checkPingCount++;
                checkPingNumber = link.sendPing();
            }
        }
    }

    boolean isWithholding() {
        return isWithholding;
    }

    private boolean isSilent() {
        return isWithholding || getSilenceMillis() > Timing.REPLY_TIMEOUT_MILLIS;
    }

    /** Returns whether a result is due from a relay that is not silent. */
    boolean isWaiting() {
        return getSize() > 0 && !isSilent();
    }

    /** Returns whether a further lookup has a chance of a result. */
    boolean isUsable() {
        return link != null && link.isReady() && getSize() < LookupFrames.MAX_PENDING_COUNT - BATCH_SIZE && !isSilent();
    }

    private boolean isDraining() {
        return link != null && link.isPeerDraining();
    }

    /** Returns whether a lookup that {@code other} has missed is worth the wait for this relay. */
    boolean isAlternativeTo(LookupQueue other) {
        return isUsable()
                && !isDraining()
                && getWaitMillis() <= Timing.RETRY_MILLIS + getRoundTripMillis() + other.getWaitMillis();
    }

    /** Both queues must be usable. Between two good relays the emptier window wins, which follows their grants. */
    boolean isBetterThan(LookupQueue other) {
        if (isAlternativeTo(other) != other.isAlternativeTo(this)) {
            return isAlternativeTo(other);
        } else if (Math.abs(faultShare - other.faultShare) > MAX_FAULT_SHARE_DIFFERENCE) {
            return faultShare < other.faultShare;
        } else if (isNearerThan(other) || other.isNearerThan(this)) {
            return isNearerThan(other);
        }
        return getLoad() < other.getLoad();
    }

    /** The wait behind a full window counts, since the other relay's round trip may only include a queue too. */
    private boolean isNearerThan(LookupQueue other) {
        int millis = hasFreeWindow() ? getRoundTripMillis() : Math.max(getRoundTripMillis(), lastWaitMillis);
        return millis + Timing.NEAR_MILLIS < other.getRoundTripMillis();
    }

    private float getLoad() {
        return (float) getSize() / window.getSize();
    }

    /** Returns whether the lookup has filled a frame or the window. The next lookup may then be better off elsewhere. */
    boolean addLookup(LookupRing ring, int sequence) {
        ring.writeLookup(sequence, appendEntry(sequence), frame);
        ring.addFlags(sequence, flag);
        if (unsentCount < BATCH_SIZE) {
            return !hasFreeWindow();
        }
        flushLookups();
        return true;
    }

    /** Asks a silent relay for nothing, so that it is used again even if its last lookups were lost. */
    void sendProbe(int unusedSequence) {
        if (link != null && isSilent() && getSize() < LookupFrames.MAX_PENDING_COUNT - 1) {
            LookupFrames.writeLookup(frame, appendEntry(unusedSequence), LookupFrames.PROBE_PROVER, 0, 0, 0, 0);
            flushLookups();
        }
    }

    /** Returns the entry's position. The caller appends the lookup to {@link #frame}. */
    private int appendEntry(int sequence) {
        if (unsentCount++ == 0) {
            Frames.beginFrame(frame.clear(), Frames.LOOKUPS, 0);
        }
        int size = getSize();
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, 2 * size);
            System.arraycopy(entries, 0, entries, size, size);
            queueSizes = Arrays.copyOf(queueSizes, 2 * size);
            System.arraycopy(queueSizes, 0, queueSizes, size, size);
        }
        queueSizes[tailPosition & (entries.length - 1)] = size + 1;
        entries[tailPosition & (entries.length - 1)] =
                (long) clock.nowMillis << Integer.SIZE | Integer.toUnsignedLong(sequence);
        return tailPosition++;
    }

    void flushLookups() {
        if ((unsentCount > 0 || isReceiptDue) && link != null) {
            if (unsentCount == 0) {
                Frames.beginFrame(frame.clear(), Frames.LOOKUPS, 0);
            }
            unsentCount = 0;
            isReceiptDue = false;
            link.sendLookups(Frames.endFrame(frame, 0).setInt(LookupFrames.RECEIPT, receipt));
        }
    }

    /** Returns the number of unanswered lookups before {@code position}, or -1 if none has that position. */
    int countPredecessors(int position) {
        return Integer.compareUnsigned(position - headPosition, getSize()) < 0 ? position - headPosition : -1;
    }

    /** Removes the oldest lookup and returns its sequence number. */
    int removeOldest() {
        return (int) entries[headPosition++ & (entries.length - 1)];
    }

    /** Notes that the oldest lookup has its result. */
    void recordResult() {
        checkPingCount = 0;
        isWithholding = false;
        lastWaitMillis = getWaitMillis();
        lastQueueSize = queueSizes[headPosition & (entries.length - 1)];
    }

    /** Follows the results of {@code results}. Returns whether its receipt needs a {@link #flushLookups}. */
    boolean endResults(ByteBuf results) {
        if (lastQueueSize > 0) {
            if (!hasResult) {
                window.setRoundTrip(getRoundTripMillis());
            }
            int gapMillis = hasResult ? Math.min(lastWaitMillis, clock.nowMillis - lastResultMillis) : lastWaitMillis;
            window.recordResult(lastQueueSize, lastWaitMillis, gapMillis, clock.nowMillis);
            hasResult = true;
            lastResultMillis = clock.nowMillis;
            lastQueueSize = 0;
        }
        window.setGrant(results.getInt(LookupFrames.GRANT));
        if (results.getInt(LookupFrames.RECEIPT) != LookupFrames.NO_RECEIPT) {
            receipt = results.getInt(LookupFrames.RECEIPT);
            isReceiptDue = true;
        }
        return isReceiptDue;
    }

    void recordHit() {
        // The subtraction reaches 0, where a product would become a slow subnormal number.
        if (faultShare > 0) {
            faultShare = Math.max(0, faultShare - faultShare * RESULT_WEIGHT - 1e-6f);
        }
    }

    void recordFault() {
        faultShare = Math.min(1, faultShare + RESULT_WEIGHT);
    }

    /** Call it once in each tick. */
    void decayFaults() {
        faultShare = Math.max(0, faultShare - (float) Timing.TICK_MILLIS / Timing.AVOID_MILLIS);
    }
}
