package org.hopproof.verifier.evaluation;

import org.hopproof.core.path.NormalizedPath;
import org.hopproof.verifier.fetch.SlotTable;
import org.hopproof.verifier.fetch.Waiters;
import org.hopproof.verifier.path.PathStore;

/**
 * The selected one of an event loop's paths on their way to a result. An evaluation keeps no answers: each step reads
 * the cache anew. It keeps its slot and its path until it has had its result and waits for no outcome. Confined to that loop.
 */
public final class Evaluation extends SlotTable<PathSource> {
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

    /** The flag of an end that is in a list of waiters. */
    static final int END_WAITING = 1;

    /** The flag of an end for which a lookup has missed. */
    static final int END_MISSED = 2;

    /** The flag of an end whose bundle the relay still awaits. */
    static final int END_AWAITED = 4;

    /** The flag of an end of the first round. */
    private static final int END_INITIAL = 8;

    /** The ends with {@link #END_WAITING}. */
    static final int WAIT_COUNT = 0;

    static final int STEP_COUNT = 1;
    static final int CLAIM_ROUND_COUNT = 2;

    /** The longest round trip among the questions of the first round. */
    static final int ROUND_TRIP_MILLIS = 3;

    /** The time from the arrival to the first round. */
    static final int SEND_DELAY_MILLIS = 4;

    /** The memory that it is charged since it first waited, or 0. */
    static final int CHARGED_BYTES = 5;

    static final int PATH_ID = 6;
    private static final int FLAGS = 7;
    private static final int ARRIVAL_MILLIS = 8;

    private static final int END_INDEX_BITS = 9;
    private static final int SLOT_BITS = 22;
    private static final int NO_HOP = -1;

    /** Valid during a step, like the following fields. */
    public final NormalizedPath path = new NormalizedPath();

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

    /** The ends for which this step waits. */
    int awaitedCount;

    private final int loopIndex;

    /** The tokens of the hop {@link #tokenHop}. */
    private final long[] tokenHalves = new long[PathStore.HALVES_PER_HOP];

    private int tokenHop;

    Evaluation(int loopIndex) {
        super(4);
        this.loopIndex = loopIndex;
    }

    static int getLoopIndex(long waiter) {
        return (int) (waiter >>> (SLOT_BITS + END_INDEX_BITS));
    }

    /** Selects the evaluation of {@code pathId} and starts it anew. It goes on waiting for the outcomes of the last one. */
    void start(PathSource source, int pathId, long arrivalMillis, int mode) {
        int flags = mode == FOREGROUND ? 0 : mode | BACKGROUND | ADMITTED;
        int slot = source.store.getEvaluationSlot(pathId);
        if (slot == 0) {
            allocateSlot(source);
            source.store.setEvaluationSlot(pathId, getSlot());
            setInt(PATH_ID, pathId);
            setInt(WAIT_COUNT, 0);
            setInt(CHARGED_BYTES, 0);
            // A waiter has no room for a higher slot.
            flags |= getSlot() >> SLOT_BITS == 0 ? 0 : CACHE_ONLY;
        } else {
            selectSlot(slot);
            flags |= getInt(FLAGS) & READY;
        }
        source.store.retainEndFlags(pathId, END_WAITING);
        setInt(FLAGS, flags);
        setInt(STEP_COUNT, 0);
        setInt(CLAIM_ROUND_COUNT, 0);
        setLong(ARRIVAL_MILLIS, arrivalMillis);
    }

    void close() {
        PathSource source = getOwner();
        source.store.setEvaluationSlot(getPathId(), 0);
        setInt(FLAGS, 0);
        freeSlot();
        source.releasePath(getPathId());
    }

    public int getPathId() {
        return getInt(PATH_ID);
    }

    public boolean isBackground() {
        return hasFlag(BACKGROUND);
    }

    /** Returns whether the result did not wait for its missing answers. */
    public boolean isProvisional() {
        return hasFlag(CACHE_ONLY | COMPLETE);
    }

    boolean hasFlag(int flags) {
        return (getInt(FLAGS) & flags) != 0;
    }

    void setFlags(int flags, boolean isSet) {
        setInt(FLAGS, isSet ? getInt(FLAGS) | flags : getInt(FLAGS) & ~flags);
    }

    /** Adds {@code difference} to {@code field}, and returns the sum. */
    int addInt(int field, int difference) {
        setInt(field, getInt(field) + difference);
        return getInt(field);
    }

    long getArrivalMillis() {
        return getLong(ARRIVAL_MILLIS);
    }

    long getDeadlineMillis() {
        return getArrivalMillis() + Pipeline.TIME_LIMIT_MILLIS;
    }

    void loadPath() {
        getOwner().store.loadPath(getPathId(), path);
        tokenHop = NO_HOP;
    }

    /** See {@link PathStore#getTokenHalf}. It follows {@link #loadPath}. */
    long getTokenHalf(int endIndex, int half) {
        if (endIndex >> 1 != tokenHop) {
            tokenHop = endIndex >> 1;
            getOwner().store.loadTokenHalves(getPathId(), tokenHop, tokenHalves);
        }
        return tokenHalves[2 * (endIndex & 1) + half];
    }

    int getEndFlags(int endIndex) {
        return getOwner().store.getEndFlags(getPathId(), endIndex);
    }

    long getWaiter(int endIndex) {
        return ((long) loopIndex << SLOT_BITS | getSlot()) << END_INDEX_BITS | endIndex;
    }

    /** Makes this step wait for the end at {@code endIndex}, whose waiter is in a list. */
    void recordWait(int endIndex) {
        int flags = getEndFlags(endIndex);
        awaitedCount++;
        addInt(WAIT_COUNT, ~flags & END_WAITING);
        getOwner().store.setEndFlags(getPathId(), endIndex, flags | END_WAITING | (hasFlag(SENT) ? 0 : END_INITIAL));
    }

    void selectWaiter(long waiter) {
        selectSlot((int) (waiter >>> END_INDEX_BITS) & (1 << SLOT_BITS) - 1);
    }

    /** See {@link PathStore#prefetchPath}. */
    int prefetchPath() {
        return getOwner().store.prefetchPath(getPathId());
    }

    /** Selects the evaluation of {@code waiter}, and ends its wait with one of the outcomes of {@link Waiters}. */
    void recordOutcome(long waiter, int outcome) {
        selectWaiter(waiter);
        int endIndex = (int) waiter & (1 << END_INDEX_BITS) - 1;
        int missFlags =
                outcome == Waiters.AWAITED ? END_MISSED | END_AWAITED : outcome == Waiters.MISSED ? END_MISSED : 0;
        getOwner().store.setEndFlags(getPathId(), endIndex, (getEndFlags(endIndex) & ~END_WAITING) | missFlags);
        addInt(WAIT_COUNT, -1);
        if (missFlags != 0) {
            setFlags(MISSED, true);
        }
    }

    boolean awaitsFirstRound() {
        for (int endIndex = 2 * getOwner().store.getLength(getPathId()) - 3; endIndex >= 0; endIndex--) {
            if ((~getEndFlags(endIndex) & (END_WAITING | END_INITIAL)) == 0) {
                return true;
            }
        }
        return false;
    }
}
