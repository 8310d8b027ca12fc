package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/*
 * The lookups of one pass travel in one frame, to the better of the host's two relays. A lookup goes to the other relay
 * as well if the first lags behind that one, closes the link, skips the lookup or lacks the answer. The first answer wins.
 *
 * A miss costs live questions through the same relays, so a delay never causes one: a lookup has one deadline, and then
 * ends as a timeout. Each link's LookupWindow keeps the delay short. See journal/relay-bandwidth.md.
 */
/** The {@link SealedAnswerSource} of one event loop. Confined to it. */
final class RelayedLookups implements SealedAnswerSource, LookupFrames.ResultListener {
    /** Bounds the plain misses that are repeated at the other relay in vain. Each tick grants one more. */
    static final int MAX_RETRY_CREDIT = 1_024;

    /** The lookup was sent to both relays. The two lower flags are those of the queues. */
    private static final int REPEATED = 4;

    /** A relay has skipped the lookup, or replied that it lacks the answer. */
    private static final int MISSED = 8;

    private static final int AWAITED = 16;

    private final Runnable flushScheduler;
    private final byte[] resultBytes;
    private final LookupClock clock = new LookupClock();
    private final LookupRing ring = new LookupRing();
    private final LookupQueue first = new LookupQueue(clock, 1);
    private final LookupQueue second = new LookupQueue(clock, 2);
    private @Nullable Listener listener;

    /** The queue of the open batch. */
    private @Nullable LookupQueue batchQueue;

    /** The queue whose results are being read, or were read last. */
    private LookupQueue sourceQueue = first;

    private boolean isBatchEndDue;
    private int retryCredit = MAX_RETRY_CREDIT;

    /**
     * @param flushScheduler has {@link #flushLookups} called after the current pass, and starts the timer of {@link #checkTimeouts}
     * @param resultBytes a scratch buffer for one frame
     */
    RelayedLookups(Runnable flushScheduler, byte[] resultBytes) {
        this.flushScheduler = flushScheduler;
        this.resultBytes = resultBytes;
    }

    void setListener(Listener newListener) {
        listener = newListener;
    }

    @Override
    public boolean requestSealedAnswer(int prover, int epoch, long idHigh, long idLow, int prefixLength, int tag) {
        LookupQueue queue = batchQueue;
        if (queue == null) {
            queue = chooseQueue();
            if (!queue.isUsable()) {
                return false;
            }
            batchQueue = queue;
            flushScheduler.run();
        }
        if (queue.addLookup(ring, ring.addLookup(prover, epoch, idHigh, idLow, prefixLength, tag, clock.nowMillis))) {
            batchQueue = null;
        }
        return true;
    }

    @Override
    public int getWindowSize() {
        // New lookups avoid a relay that lags, so its window would only lengthen the other's queue.
        boolean usesFirst = first.isAlternativeTo(second);
        boolean usesSecond = second.isAlternativeTo(first);
        if (!usesFirst && !usesSecond) {
            usesFirst = first.isUsable();
            usesSecond = second.isUsable();
            if (!usesFirst && !usesSecond) {
                return INITIAL_WINDOW_SIZE;
            }
        }
        int firstSize = usesFirst ? first.getWindowSize() : 0;
        int secondSize = usesSecond ? second.getWindowSize() : 0;
        if (first.isFast() && second.isFast()) {
            // Each relay sizes its grants for half of the lookups, so one grant would not cover a round trip.
            return Math.min(LookupWindow.MAX_SIZE, firstSize + secondSize);
        }
        // The initial windows of two slow relays together would keep them late.
        return Math.max(Math.min(INITIAL_WINDOW_SIZE, firstSize + secondSize), Math.max(firstSize, secondSize));
    }

    @Override
    public int getDelayMillis() {
        return chooseQueue().getDelayMillis();
    }

    private LookupQueue chooseQueue() {
        return !first.isUsable() || (second.isUsable() && second.isBetterThan(first)) ? second : first;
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

    /** Returns a queue from which the lookup with {@code flags} awaits a result. */
    private LookupQueue getQueue(int flags) {
        return (flags & first.flag) != 0 ? first : second;
    }

    private @Nullable LookupQueue findQueue(@Nullable LookupLink link) {
        return first.hasLink(link) ? first : second.hasLink(link) ? second : null;
    }

    /** {@code isPreferred} holds for the first relay of the host's route. */
    void addLink(LookupLink link, boolean isPreferred) {
        LookupQueue queue = isPreferred ? first : second;
        queue = queue.hasLink(null) ? queue : findQueue(null);
        if (queue != null) {
            queue.setLink(link);
        }
    }

    void removeLink(LookupLink link) {
        LookupQueue queue = findQueue(link);
        if (queue == null) {
            return;
        }
        batchQueue = null;
        queue.setLink(null);
        LookupQueue other = getOtherQueue(queue);
        for (int sequence = ring.getOldest(), end = ring.getNext(); sequence != end; sequence++) {
            int flags = ring.getFlags(sequence);
            if ((flags & queue.flag) == 0) {
                continue;
            }
            ring.removeFlags(sequence, queue.flag);
            if ((flags & REPEATED) == 0 && other.isUsable()) {
                repeatLookup(other, sequence);
            } else if ((flags & other.flag) == 0) {
                completeWithMiss(sequence, flags);
            }
        }
        endBatch();
    }

    /** Throws if the frame is malformed, which closes the link. */
    void receiveResults(LookupLink link, ByteBuf frame) throws IOException {
        LookupQueue queue = findQueue(link);
        if (queue != null) {
            sourceQueue = queue;
            frame.getBytes(0, resultBytes, 0, frame.writerIndex());
            try {
                LookupFrames.readResults(resultBytes, frame.writerIndex(), this);
            } catch (IOException malformed) {
                queue.recordFault();
                throw malformed;
            }
            if (queue.endResults(frame)) {
                flushScheduler.run();
            }
        }
    }

    /**
     * Returns whether the lookup at {@code position} is unanswered, and makes it the oldest of {@link #sourceQueue}.
     * Results come in order, so those before it were withheld or lost.
     */
    private boolean acceptResult(int position) {
        int predecessorCount;
        while ((predecessorCount = sourceQueue.countPredecessors(position)) > 0) {
            handleMiss(sourceQueue.removeOldest(), false);
        }
        if (predecessorCount < 0) {
            return false;
        }
        sourceQueue.recordResult();
        return true;
    }

    @Override
    public void onHit(int position, byte[] frame, int offset, int length) {
        if (!acceptResult(position)) {
            return;
        }
        int sequence = sourceQueue.removeOldest();
        int flags = ring.getFlags(sequence);
        if ((flags & sourceQueue.flag) != 0 && listener != null) {
            sourceQueue.recordHit();
            if ((flags & MISSED) != 0) {
                getOtherQueue(sourceQueue).recordFault();
                retryCredit = MAX_RETRY_CREDIT;
            }
            isBatchEndDue = true;
            listener.onSealedAnswer(ring.completeLookup(sequence), frame, offset, length);
        }
    }

    @Override
    public void onMiss(int position, boolean isAwaited) {
        if (acceptResult(position)) {
            handleMiss(sourceQueue.removeOldest(), isAwaited);
        }
    }

    @Override
    public void onRefusal(int position) {
        if (!acceptResult(position)) {
            return;
        }
        int sequence = sourceQueue.removeOldest();
        int flags = ring.getFlags(sequence);
        LookupQueue other = getOtherQueue(sourceQueue);
        if ((flags & sourceQueue.flag) == 0) {
            return;
        } else if ((flags & other.flag) != 0) {
            ring.removeFlags(sequence, sourceQueue.flag);
        } else if ((flags & REPEATED) == 0 && other.isAlternativeTo(sourceQueue) && other.hasFreeWindow()) {
            ring.removeFlags(sequence, sourceQueue.flag);
            repeatLookup(other, sequence);
        } else if ((flags & MISSED) != 0) {
            completeWithMiss(sequence, flags);
        } else {
            completeWithTimeout(sequence);
        }
    }

    private void handleMiss(int sequence, boolean isAwaited) {
        int flags = ring.getFlags(sequence) | MISSED | (isAwaited ? AWAITED : 0);
        if ((flags & sourceQueue.flag) == 0) {
            return;
        }
        LookupQueue other = getOtherQueue(sourceQueue);
        if ((isAwaited || retryCredit > 0) && (flags & REPEATED) == 0 && other.isAlternativeTo(sourceQueue)) {
            retryCredit -= isAwaited ? 0 : 1;
            ring.addFlags(sequence, flags);
            ring.removeFlags(sequence, sourceQueue.flag);
            repeatLookup(other, sequence);
        } else {
            completeWithMiss(sequence, flags);
        }
    }

    private void repeatLookup(LookupQueue queue, int sequence) {
        ring.addFlags(sequence, REPEATED);
        queue.addLookup(ring, sequence);
        batchQueue = null;
        flushScheduler.run();
    }

    private void completeWithMiss(int sequence, int flags) {
        int tag = ring.completeLookup(sequence);
        if (listener != null) {
            isBatchEndDue = true;
            listener.onSealedMiss(tag, (flags & AWAITED) != 0);
        }
    }

    void endBatch() {
        if (isBatchEndDue && listener != null) {
            isBatchEndDue = false;
            listener.onSealedBatchEnd();
        }
    }

    /** Returns whether the timer must go on. */
    boolean checkTimeouts(int elapsedMillis) {
        clock.nowMillis += elapsedMillis;
        first.updatePeakWait(elapsedMillis);
        second.updatePeakWait(elapsedMillis);
        first.checkWithholding();
        second.checkWithholding();
        for (int sequence = ring.getOldest(), end = ring.getNext(); sequence != end; sequence++) {
            int flags = ring.getFlags(sequence);
            if (flags != 0) {
                if (getAgeMillis(sequence) <= Timing.RETRY_MILLIS) {
                    break;
                }
                checkTimeout(sequence, flags);
            }
        }
        endBatch();
        return first.isWaiting() || second.isWaiting() || !ring.isEmpty();
    }

    private int getAgeMillis(int sequence) {
        return clock.nowMillis - ring.getStartMillis(sequence);
    }

    private void checkTimeout(int sequence, int flags) {
        int ageMillis = getAgeMillis(sequence);
        LookupQueue queue = getQueue(flags);
        LookupQueue other = getOtherQueue(queue);
        boolean mayRepeat = (flags & REPEATED) == 0 && other.isUsable();
        boolean isWithheld = queue.isWithholding() && ((flags & other.flag) == 0 || other.isWithholding());
        if (ageMillis > Timing.REPLY_TIMEOUT_MILLIS) {
            queue.recordFault();
            completeWithTimeout(sequence);
        } else if (mayRepeat) {
            // The waits at two busy relays fluctuate, and a duplicate costs bandwidth that both lack.
            if (isWithheld
                    || ageMillis > Timing.RETRY_MILLIS + queue.getRoundTripMillis() + 2 * other.getPeakWaitMillis()) {
                repeatLookup(other, sequence);
            }
        } else if (isWithheld || ((flags & MISSED) != 0 && !queue.isAlternativeTo(other))) {
            // One relay's miss stands if the other, which was asked because of it, falls behind.
            completeWithMiss(sequence, flags);
        }
    }

    private void completeWithTimeout(int sequence) {
        int tag = ring.completeLookup(sequence);
        if (listener != null) {
            isBatchEndDue = true;
            listener.onSealedTimeout(tag);
        }
    }

    void runTick() {
        retryCredit = Math.min(MAX_RETRY_CREDIT, retryCredit + 1);
        for (LookupQueue queue : new LookupQueue[] {first, second}) {
            queue.decayFaults();
            queue.sendProbe(ring.getOldest() - 1 - Integer.MAX_VALUE / 2);
        }
    }
}
