package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.transport.RelayLinks.RelayLink;
import org.jspecify.annotations.Nullable;

/*
 * The lookups of one pass travel in one frame, to the better of the host's two relays. A lookup goes to the other relay
 * as well if the first stalls, closes the link or lacks the answer, and the first answer wins. Every lookup is in one
 * ring in the order of its start, so one check of the oldest enforces the timeout, whatever the relays send.
 */
/** The {@link SealedAnswerSource} of one event loop. Confined to it. */
final class RelayedLookups implements SealedAnswerSource, LookupFrames.ResultListener {
    /** Bounds the plain misses that are repeated at the other relay in vain. Each tick grants one more. */
    static final int MAX_RETRY_CREDIT = 1_024;

    /** A relay has replied that it lacks the answer. The two lower flags are those of the queues. */
    private static final int MISSED = 4;

    private static final int AWAITED = 8;

    private final EndpointLoop loop;
    private final LookupRing ring = new LookupRing();
    private final LookupQueue first;
    private final LookupQueue second;
    private @Nullable Listener listener;

    /** The queue of the open batch. */
    private @Nullable LookupQueue batchQueue;

    /** The queue whose results are being read, or were read last. */
    private LookupQueue sourceQueue;

    private boolean isBatchEndDue;
    private int retryCredit = MAX_RETRY_CREDIT;

    /** A clock that runs only while lookups are outstanding and this event loop is not stalled. */
    private int waitMillis;

    RelayedLookups(EndpointLoop loop) {
        this.loop = loop;
        first = new LookupQueue(loop.eventLoop, 1);
        second = new LookupQueue(loop.eventLoop, 2);
        sourceQueue = first;
    }

    void setListener(Listener newListener) {
        listener = newListener;
    }

    @Override
    public boolean requestSealedAnswer(int prover, int epoch, long idHigh, long idLow, int tag) {
        LookupQueue queue = batchQueue;
        if (queue == null) {
            queue = !first.isUsable() || (second.isUsable() && second.isBetterThan(first)) ? second : first;
            if (!queue.isUsable()) {
                return false;
            }
            batchQueue = queue;
            loop.scheduleFlush();
            loop.scheduleTimer();
        }
        if (queue.addLookup(ring, ring.addLookup(prover, epoch, idHigh, idLow, tag, waitMillis))) {
            batchQueue = null;
        }
        return true;
    }

    @Override
    public void reportInvalidAnswer() {
        sourceQueue.recordFault();
    }

    void flushLookups() {
        batchQueue = null;
        first.flushLookups();
        second.flushLookups();
    }

    private LookupQueue getOtherQueue(LookupQueue queue) {
        return queue == first ? second : first;
    }

    private @Nullable LookupQueue findQueue(@Nullable RelayLink link) {
        return first.hasLink(link) ? first : second.hasLink(link) ? second : null;
    }

    /** {@code isPreferred} holds for the first relay of the host's route. */
    void addLink(RelayLink link, boolean isPreferred) {
        LookupQueue queue = isPreferred ? first : second;
        queue = queue.hasLink(null) ? queue : findQueue(null);
        if (queue != null) {
            queue.setLink(link);
        }
    }

    void removeLink(RelayLink link) {
        LookupQueue queue = findQueue(link);
        if (queue != null) {
            batchQueue = null;
            queue.setLink(null);
            rerouteLookups(queue, true);
            endBatch();
        }
    }

    /** Throws if the frame is malformed, which closes the link. */
    void receiveResults(RelayLink link, ByteBuf frame) throws IOException {
        LookupQueue queue = findQueue(link);
        if (queue != null) {
            sourceQueue = queue;
            frame.getBytes(0, loop.buffers.lookupResults, 0, frame.writerIndex());
            try {
                LookupFrames.readResults(frame, this);
            } catch (IOException malformed) {
                queue.recordFault();
                throw malformed;
            }
        }
    }

    @Override
    public void onHit(int sequence, ByteBuf frame, int offset, int length) {
        sourceQueue.recordResult(sequence);
        int flags = ring.getFlags(sequence);
        if ((flags & sourceQueue.flag) != 0 && listener != null) {
            sourceQueue.recordHit();
            if ((flags & MISSED) != 0) {
                getOtherQueue(sourceQueue).recordFault();
                retryCredit = MAX_RETRY_CREDIT;
            }
            isBatchEndDue = true;
            listener.onSealedAnswer(ring.completeLookup(sequence), loop.buffers.lookupResults, offset, length);
        }
    }

    @Override
    public void onMiss(int sequence, boolean isAwaited) {
        sourceQueue.recordResult(sequence);
        int flags = ring.getFlags(sequence);
        if ((flags & sourceQueue.flag) != 0) {
            ring.addFlags(sequence, MISSED | (isAwaited ? AWAITED : 0));
            LookupQueue other = getOtherQueue(sourceQueue);
            if ((isAwaited || retryCredit > 0) && (flags & other.flag) == 0 && other.isResponsive()) {
                retryCredit -= isAwaited ? 0 : 1;
                repeatLookup(other, sequence);
            } else {
                completeWithMiss(sequence);
            }
        }
    }

    private void repeatLookup(LookupQueue queue, int sequence) {
        if (queue.addLookup(ring, sequence)) {
            batchQueue = null;
        }
        loop.scheduleFlush();
    }

    private void completeWithMiss(int sequence) {
        boolean isAwaited = (ring.getFlags(sequence) & AWAITED) != 0;
        int tag = ring.completeLookup(sequence);
        if (listener != null) {
            isBatchEndDue = true;
            listener.onSealedMiss(tag, isAwaited);
        }
    }

    void endBatch() {
        if (isBatchEndDue && listener != null) {
            isBatchEndDue = false;
            listener.onSealedBatchEnd();
        }
    }

    /** Sends the lookups of {@code failed} to the other relay. Without one, they wait unless the link has closed. */
    private void rerouteLookups(LookupQueue failed, boolean isClosed) {
        LookupQueue other = getOtherQueue(failed);
        for (int sequence = ring.getOldest(), end = ring.getNext(); sequence != end; sequence++) {
            int flags = ring.getFlags(sequence);
            if ((flags & failed.flag) == 0) {
                continue;
            }
            boolean isRepeated = (flags & other.flag) != 0;
            if (!isRepeated && other.isUsable()) {
                repeatLookup(other, sequence);
            } else if ((flags & MISSED) != 0 || (isClosed && !other.isUsable())) {
                completeWithMiss(sequence);
            }
        }
    }

    /** Returns whether the timer must go on. */
    boolean checkTimeouts(int elapsedMillis) {
        waitMillis += elapsedMillis;
        boolean isFirstDue = checkSilence(first, elapsedMillis);
        boolean isSecondDue = checkSilence(second, elapsedMillis);
        while (!ring.isEmpty()) {
            int sequence = ring.getOldest();
            int flags = ring.getFlags(sequence);
            LookupQueue queue = (flags & first.flag) != 0 ? first : second;
            if (waitMillis - ring.getStartMillis(sequence)
                    <= Timing.LOOKUP_TIMEOUT_MILLIS + queue.getRoundTripMillis()) {
                break;
            }
            if ((flags & getOtherQueue(queue).flag) == 0) {
                queue.recordFault();
            }
            completeWithMiss(sequence);
        }
        endBatch();
        return isFirstDue || isSecondDue || !ring.isEmpty();
    }

    private boolean checkSilence(LookupQueue queue, int elapsedMillis) {
        boolean wasStalled = queue.isStalled();
        boolean isDue = queue.addSilence(elapsedMillis);
        if (!wasStalled && queue.isStalled()) {
            batchQueue = null;
            rerouteLookups(queue, false);
        }
        return isDue;
    }

    void runTick() {
        retryCredit = Math.min(MAX_RETRY_CREDIT, retryCredit + 1);
        for (LookupQueue queue : new LookupQueue[] {first, second}) {
            queue.decayFaults();
            queue.sendProbe(ring.getOldest() - 1 - Integer.MAX_VALUE / 2);
        }
    }
}
