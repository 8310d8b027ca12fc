package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.transport.RelayLinks.RelayLink;
import org.jspecify.annotations.Nullable;

/** One event loop's lookups at one of its relays, and how well that relay serves them. Confined to that event loop. */
final class LookupQueue {
    /** The lookups of one frame. A burst is spread over the relays in units of this size. */
    static final int BATCH_SIZE = 256;

    private static final int FLOW_ID = -2;

    /** The weight of one result in {@link #faultShare}. */
    private static final float RESULT_WEIGHT = 1f / 32;

    private static final float MAX_FAULT_SHARE_DIFFERENCE = 0.1f;

    /** The flag of the lookups that were sent to this queue. */
    final int flag;

    private final EventLoop eventLoop;
    private final ByteBuf frame = Unpooled.buffer(0);
    private @Nullable RelayLink link;
    private int relayIndex = -1;
    private int unsentCount;
    private int unansweredCount;
    private int lastSequence;

    /** The time for which a result has been due and none has come. */
    private int silenceMillis;

    /** The share of recent lookups that timed out, that got an invalid answer, or that only the other relay answered. */
    private float faultShare;

    LookupQueue(EventLoop eventLoop, int flag) {
        this.eventLoop = eventLoop;
        this.flag = flag;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean hasLink(@Nullable RelayLink candidate) {
        return link == candidate;
    }

    /** A relay keeps its record when it reconnects. */
    void setLink(@Nullable RelayLink newLink) {
        link = newLink;
        unsentCount = 0;
        unansweredCount = 0;
        silenceMillis = 0;
        if (newLink != null && newLink.relayIndex != relayIndex) {
            relayIndex = newLink.relayIndex;
            faultShare = 0;
        }
    }

    int getRoundTripMillis() {
        return link == null ? 0 : link.getRoundTripMillis();
    }

    /** Returns whether a further lookup has a chance of a result. */
    boolean isUsable() {
        return link != null
                && link.isReady()
                && unansweredCount < LookupFrames.MAX_PENDING_COUNT - BATCH_SIZE
                && silenceMillis <= Timing.LOOKUP_TIMEOUT_MILLIS + getRoundTripMillis();
    }

    boolean isStalled() {
        return silenceMillis > Timing.RETRY_MILLIS + getRoundTripMillis();
    }

    /** Returns whether the relay is neither stalled nor about to stop. */
    boolean isResponsive() {
        return link != null && isUsable() && !isStalled() && !link.isPeerDraining();
    }

    /** Both queues must be usable. Between two good relays the shorter queue wins, which follows their bandwidth. */
    boolean isBetterThan(LookupQueue other) {
        if (isResponsive() != other.isResponsive()) {
            return isResponsive();
        } else if (Math.abs(faultShare - other.faultShare) > MAX_FAULT_SHARE_DIFFERENCE) {
            return faultShare < other.faultShare;
        } else if (Math.abs(getRoundTripMillis() - other.getRoundTripMillis()) > Timing.NEAR_MILLIS) {
            return getRoundTripMillis() < other.getRoundTripMillis();
        }
        return unansweredCount < other.unansweredCount;
    }

    /** Returns whether the lookup has filled a frame, which has then been sent. */
    boolean addLookup(LookupRing ring, int sequence) {
        ring.writeLookup(sequence, prepareFrame(sequence));
        ring.addFlags(sequence, flag);
        if (unsentCount < BATCH_SIZE) {
            return false;
        }
        flushLookups();
        return true;
    }

    /** Asks a stalled relay for nothing, so that it is used again even if its last lookups were lost on the way. */
    void sendProbe(int unusedSequence) {
        if (link != null && isStalled() && unansweredCount < LookupFrames.MAX_PENDING_COUNT - 1) {
            LookupFrames.writeLookup(prepareFrame(unusedSequence), unusedSequence, 0, 0, 0, 0);
            flushLookups();
        }
    }

    private ByteBuf prepareFrame(int sequence) {
        if (unsentCount++ == 0) {
            Frames.beginFrame(frame.clear(), Frames.LOOKUPS, 0);
        }
        unansweredCount++;
        lastSequence = sequence;
        return frame;
    }

    void flushLookups() {
        if (unsentCount > 0 && link != null) {
            unsentCount = 0;
            link.sendFrame(eventLoop, FLOW_ID, Frames.endFrame(frame, 0));
        }
    }

    /** Results come in order, so that of the last lookup also accounts for those that a congested link has dropped. */
    void recordResult(int sequence) {
        unansweredCount = sequence == lastSequence ? 0 : Math.max(0, unansweredCount - 1);
        silenceMillis = 0;
    }

    void recordHit() {
        // The subtraction reaches 0, where a product would become a slow subnormal number.
        faultShare = Math.max(0, faultShare - faultShare * RESULT_WEIGHT - 1e-6f);
    }

    void recordFault() {
        faultShare = Math.min(1, faultShare + RESULT_WEIGHT);
    }

    /** Call it once in each tick. */
    void decayFaults() {
        faultShare = Math.max(0, faultShare - (float) Timing.TICK_MILLIS / Timing.AVOID_MILLIS);
    }

    /** Returns whether a result is due from a relay that has not yet been silent for a lookup's whole timeout. */
    boolean addSilence(int elapsedMillis) {
        boolean isDue = unansweredCount > 0 && silenceMillis <= Timing.LOOKUP_TIMEOUT_MILLIS + getRoundTripMillis();
        silenceMillis += isDue ? elapsedMillis : 0;
        return isDue;
    }
}
