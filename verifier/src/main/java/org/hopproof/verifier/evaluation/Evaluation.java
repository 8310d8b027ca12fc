package org.hopproof.verifier.evaluation;

import org.hopproof.core.path.NormalizedPath;
import org.hopproof.verifier.fetch.Slot;
import org.hopproof.verifier.fetch.SlotTable;
import org.hopproof.verifier.fetch.Waiters;
import org.jspecify.annotations.Nullable;

/**
 * A path on its way to a result. While it waits, the path's record has the answers that it has read. It keeps its slot and
 * its path until it has had its result and waits for no outcome. Confined to one event loop.
 */
public final class Evaluation extends Slot<PathSource> {
    /** A router waits for the result. */
    public static final int FOREGROUND = 0;

    /** No router waits for the result. Background work limits itself, so it is neither deferred nor refused. */
    public static final int BACKGROUND = 1;

    /** A background evaluation that repeats one that lacked an answer. Those have a limit of their own. */
    public static final int RETRY = 1 << 1;

    /** A background evaluation that asks nothing. */
    public static final int CACHE_ONLY = 1 << 2;

    /** It is in the queue for the next step. */
    static final int READY = 1 << 3;

    /** It has had to wait, and has no result yet. */
    static final int SUSPENDED = 1 << 4;

    /** It waits for the window of the {@link AdmissionController}. */
    static final int DEFERRED = 1 << 5;

    /** The window has opened for it. */
    static final int RESUMED = 1 << 6;

    /** It is past admission, and sends whatever it needs. */
    static final int ADMITTED = 1 << 7;

    /** All of its first round has been sent. */
    static final int SENT = 1 << 8;

    /** Its first round is overdue, so it stops trusting its guesses and asks for every missing answer. */
    static final int HEDGED = 1 << 9;

    /** It may not need every answer that it waits for, so each is followed by a step. */
    static final int EAGER = 1 << 10;

    /** An outcome has arrived, and its timer will start the step. */
    static final int THROTTLED = 1 << 11;

    /** It has had its result. */
    static final int COMPLETE = 1 << 12;

    /** A lookup has missed since its last step. */
    static final int MISSED = 1 << 13;

    /** The path's record cites its last read and each answer since, all from the view of {@link #viewVersion}. */
    static final int CITED = 1 << 14;

    /** The flag of an end whose waiter is in a lookup or in a list. */
    static final int END_WAITING = 1;

    /** The flag of an end for which a lookup has missed. */
    static final int END_MISSED = 2;

    /** The flag of an end whose bundle the relay still awaits. */
    static final int END_AWAITED = 4;

    /** The flag of an end of the first round. */
    private static final int END_INITIAL = 8;

    private static final int END_INDEX_BITS = 9;
    private static final int SLOT_BITS = 22;
    private static final int END_FLAG_BITS = 4;
    private static final int INLINE_END_COUNT = Long.SIZE / END_FLAG_BITS;

    // What the last step has found.

    /** Whether a missing answer might be given to a later attempt. */
    public boolean isRetryable;

    /** Whether an answer is missing that a valid link token would have got. */
    public boolean lacksLinkToken;

    /** Whether the path has a peering whose claims did not open, which may change without a new epoch. */
    public boolean awaitsPeerClaims;

    /** Whether the step may send a question or wait for one. */
    boolean mayWait;

    /** Whether a question was left out for the transport's back pressure. */
    boolean isBlocked;

    /** The ends for which the step waits. */
    int awaitedCount;

    // These two have a meaning with CITED.
    int viewVersion;
    byte relationOrdinal;

    /** The ends with {@link #END_WAITING}. */
    int waitCount;

    int stepCount;
    int claimRoundCount;

    /** The longest round trip among the questions of the first round. */
    int roundTripMillis;

    /** The time from the arrival to the first round. */
    int sendDelayMillis;

    /** The memory that it is charged since it first waited, or 0. */
    int chargedBytes;

    int pathId;
    long arrivalMillis;
    private int flags;

    /** The flags of the first ends, which are those of nearly all questions. */
    private long inlineEndFlags;

    private byte @Nullable [] furtherEndFlags;

    Evaluation(SlotTable<?, PathSource> table, int index) {
        super(table, index);
    }

    static int getLoopIndex(long waiter) {
        return (int) (waiter >>> (SLOT_BITS + END_INDEX_BITS));
    }

    static int getSlot(long waiter) {
        return (int) (waiter >>> END_INDEX_BITS) & (1 << SLOT_BITS) - 1;
    }

    static int getEndIndex(long waiter) {
        return (int) waiter & (1 << END_INDEX_BITS) - 1;
    }

    long getWaiter(int loopIndex, int endIndex) {
        return ((long) loopIndex << SLOT_BITS | index) << END_INDEX_BITS | endIndex;
    }

    /** Starts the evaluation, also anew. It then goes on waiting for the outcomes of the last one. */
    void start(long newArrivalMillis, int mode) {
        // A waiter has no room for a higher slot.
        flags = (flags & READY)
                | (mode == FOREGROUND ? 0 : mode | BACKGROUND | ADMITTED)
                | (index >> SLOT_BITS == 0 ? 0 : CACHE_ONLY);
        inlineEndFlags &= 0x1111_1111_1111_1111L * END_WAITING;
        for (int endIndex = 0; furtherEndFlags != null && endIndex < furtherEndFlags.length; endIndex++) {
            furtherEndFlags[endIndex] &= END_WAITING;
        }
        stepCount = 0;
        claimRoundCount = 0;
        arrivalMillis = newArrivalMillis;
    }

    /** Precedes the release of the slot. The evaluation waits for nothing, and has no charge. */
    void clear() {
        flags = 0;
        if (furtherEndFlags != null) {
            furtherEndFlags = null;
        }
    }

    void clearFindings() {
        isRetryable = false;
        lacksLinkToken = false;
        awaitsPeerClaims = false;
    }

    /** Loads fields from both ends of the object into the core's cache. The caller must keep the result. */
    int prefetchFields() {
        return index + pathId + (isRetryable ? 1 : 0);
    }

    public int getPathId() {
        return pathId;
    }

    public boolean isBackground() {
        return hasFlag(BACKGROUND);
    }

    /** Returns whether the result did not wait for its missing answers. */
    public boolean isProvisional() {
        return hasFlag(CACHE_ONLY | COMPLETE);
    }

    /** During the delivery of a result, returns whether the path's record has its citations already. */
    public boolean hasStoredCitations() {
        return hasFlag(CITED);
    }

    boolean hasFlag(int mask) {
        return (flags & mask) != 0;
    }

    void setFlags(int mask, boolean isSet) {
        flags = isSet ? flags | mask : flags & ~mask;
    }

    long getDeadlineMillis() {
        return arrivalMillis + Pipeline.TIME_LIMIT_MILLIS;
    }

    int getEndFlags(int endIndex) {
        if (endIndex < INLINE_END_COUNT) {
            return (int) (inlineEndFlags >>> (END_FLAG_BITS * endIndex)) & 15;
        }
        return furtherEndFlags == null ? 0 : furtherEndFlags[endIndex];
    }

    private void toggleEndFlags(int endIndex, int mask) {
        if (endIndex < INLINE_END_COUNT) {
            inlineEndFlags ^= (long) mask << (END_FLAG_BITS * endIndex);
            return;
        }
        if (furtherEndFlags == null) {
            furtherEndFlags = new byte[2 * NormalizedPath.MAX_LENGTH];
        }
        furtherEndFlags[endIndex] ^= (byte) mask;
    }

    /** Makes this step wait for the end at {@code endIndex}, which has {@code endFlags} and a waiter. */
    void recordWait(int endIndex, int endFlags) {
        awaitedCount++;
        waitCount += ~endFlags & END_WAITING;
        toggleEndFlags(endIndex, ~endFlags & (END_WAITING | (hasFlag(SENT) ? 0 : END_INITIAL)));
    }

    /** Ends the wait for the end at {@code endIndex} with one of the outcomes of {@link Waiters}. */
    void recordOutcome(int endIndex, int outcome) {
        waitCount--;
        toggleEndFlags(endIndex, END_WAITING);
        if (outcome == Waiters.MISSED || outcome == Waiters.AWAITED) {
            toggleEndFlags(
                    endIndex, ~getEndFlags(endIndex) & (END_MISSED | (outcome == Waiters.AWAITED ? END_AWAITED : 0)));
            flags |= MISSED;
        }
    }

    boolean awaitsFirstRound() {
        int endCount = furtherEndFlags == null ? INLINE_END_COUNT : furtherEndFlags.length;
        for (int endIndex = 0; endIndex < endCount; endIndex++) {
            if ((~getEndFlags(endIndex) & (END_WAITING | END_INITIAL)) == 0) {
                return true;
            }
        }
        return false;
    }
}
