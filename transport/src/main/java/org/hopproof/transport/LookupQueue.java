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

    /** A relay that sends this many results within a lookup's timeout is busy. A slower one has failed. */
    static final int MIN_PROGRESS_COUNT = 32;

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

    private int roundTripMillis;

    /** The longest recent wait. It decays with a time constant of one tick. */
    private int peakWaitMillis;

    /** Decays like {@link #peakWaitMillis}. */
    private int recentResultCount;

    /** The times of the latest results, in a ring whose oldest entry is at {@link #oldestResultIndex}. */
    private final int[] resultMillis = new int[MIN_PROGRESS_COUNT];

    private int oldestResultIndex;

    /** The share of recent lookups that timed out, that got an invalid answer, or that only the other relay answered. */
    private float faultShare;

    LookupQueue(LookupClock clock, int flag) {
        this.clock = clock;
        this.flag = flag;
        Arrays.fill(resultMillis, -Timing.REPLY_TIMEOUT_MILLIS);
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
        if (newLink != null && newLink.getRelayIndex() != relayIndex) {
            relayIndex = newLink.getRelayIndex();
            faultShare = 0;
        }
    }

    private int getSize() {
        return tailPosition - headPosition;
    }

    int getRoundTripMillis() {
        return roundTripMillis;
    }

    /**
     * Pongs wait behind queued results. So a longer round trip counts only if the event loop {@code isDrained}, so that its
     * own lookups cannot be the cause. It never extends the timeout of a relay without progress.
     */
    void updateDelays(int elapsedMillis, boolean isDrained) {
        int sampleMillis = link == null ? 0 : link.getRoundTripMillis();
        if (sampleMillis < roundTripMillis || (isDrained && (getSize() == 0 || hasProgress()))) {
            roundTripMillis = sampleMillis;
        }
        recentResultCount = recentResultCount * (Timing.TICK_MILLIS - elapsedMillis) / Timing.TICK_MILLIS;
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

    /** Returns whether a lookup of {@code ageMillis} has timed out here. The relay's progress restarts the timeout. */
    boolean isExpired(int ageMillis) {
        return ageMillis > Timing.REPLY_TIMEOUT_MILLIS || (ageMillis > getTimeoutMillis() && !hasProgress());
    }

    private int getTimeoutMillis() {
        return clock.timeoutMillis + roundTripMillis;
    }

    boolean hasProgress() {
        return Integer.compareUnsigned(clock.nowMillis - resultMillis[oldestResultIndex], getTimeoutMillis()) <= 0;
    }

    /** Returns whether a result is due from a relay that has not timed out. */
    boolean isWaiting() {
        return getSize() > 0 && !isExpired(getWaitMillis());
    }

    /** Returns whether a further lookup has a chance of a result. */
    boolean isUsable() {
        return link != null
                && link.isReady()
                && getSize() < LookupFrames.MAX_PENDING_COUNT - BATCH_SIZE
                && !isExpired(getWaitMillis());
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

    /** Both queues must be usable. Between two good relays the shorter queue wins, which follows their bandwidth. */
    boolean isBetterThan(LookupQueue other) {
        if (isAlternativeTo(other) != other.isAlternativeTo(this)) {
            return isAlternativeTo(other);
        } else if (Math.abs(faultShare - other.faultShare) > MAX_FAULT_SHARE_DIFFERENCE) {
            return faultShare < other.faultShare;
        } else if (Math.abs(getRoundTripMillis() - other.getRoundTripMillis()) > Timing.NEAR_MILLIS) {
            return getRoundTripMillis() < other.getRoundTripMillis();
        }
        return getLoad() < other.getLoad();
    }

    /** Is proportional to the wait of a further lookup. The oldest one's wait would lag, and the choice oscillate. */
    private float getLoad() {
        return (float) getSize() / (MIN_PROGRESS_COUNT + recentResultCount);
    }

    /** Returns whether the lookup has filled a frame, which has then been sent. */
    boolean addLookup(LookupRing ring, int sequence) {
        ring.writeLookup(sequence, appendEntry(sequence), frame);
        ring.addFlags(sequence, flag);
        if (unsentCount < BATCH_SIZE) {
            return false;
        }
        flushLookups();
        return true;
    }

    /** Asks a relay that has timed out for nothing, so that it is used again even if its last lookups were lost. */
    void sendProbe(int unusedSequence) {
        if (link != null && isExpired(getWaitMillis()) && getSize() < LookupFrames.MAX_PENDING_COUNT - 1) {
            LookupFrames.writeLookup(frame, appendEntry(unusedSequence), LookupFrames.PROBE_PROVER, 0, 0, 0);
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
        }
        entries[tailPosition & (entries.length - 1)] =
                (long) clock.nowMillis << Integer.SIZE | Integer.toUnsignedLong(sequence);
        return tailPosition++;
    }

    void flushLookups() {
        if (unsentCount > 0 && link != null) {
            unsentCount = 0;
            link.sendLookups(Frames.endFrame(frame, 0));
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

    void recordResult() {
        recentResultCount++;
        resultMillis[oldestResultIndex] = clock.nowMillis;
        oldestResultIndex = (oldestResultIndex + 1) % MIN_PROGRESS_COUNT;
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
