package org.hopproof.transport;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * One event loop's accepted questions, in flat arrays and known by their handles. A question has an attempt at each
 * host that was asked. It completes with the first outcome, and its handle is free once every attempt has ended. Not
 * thread-safe.
 */
final class PendingQuestions {
    private static final int TAG = 0;
    private static final int PROVER_INDEX = 1;
    private static final int ATTEMPT_COUNT = 2;

    /** One bit for each of the prover's slots in the directory whose host was asked. */
    private static final int ASKED_SLOTS = 3;

    /** Like {@link #ASKED_SLOTS}, for the hosts that have replied {@link Refusal#BEHIND}. */
    private static final int BEHIND_SLOTS = 4;

    private static final int STRIDE = 5;
    private static final int COMPLETE = -1;
    private static final int INITIAL_CAPACITY = 4;

    private final IntArrayList freeHandles = new IntArrayList();
    private int[] fields = new int[STRIDE * INITIAL_CAPACITY];
    private byte[] encodings = new byte[Question.LENGTH * INITIAL_CAPACITY];
    private int handleCount;
    private int incompleteCount;

    int getIncompleteCount() {
        return incompleteCount;
    }

    int addQuestion(Question question, int tag, int proverIndex) {
        int handle = freeHandles.isEmpty() ? handleCount++ : freeHandles.popInt();
        if (STRIDE * handle == fields.length) {
            fields = Arrays.copyOf(fields, 2 * fields.length);
            encodings = Arrays.copyOf(encodings, 2 * encodings.length);
        }
        fields[STRIDE * handle + TAG] = tag;
        fields[STRIDE * handle + PROVER_INDEX] = proverIndex;
        fields[STRIDE * handle + ASKED_SLOTS] = 0;
        fields[STRIDE * handle + BEHIND_SLOTS] = 0;
        question.write(encodings, Question.LENGTH * handle);
        incompleteCount++;
        return handle;
    }

    void copyEncoding(int handle, byte[] target, int offset) {
        System.arraycopy(encodings, Question.LENGTH * handle, target, offset, Question.LENGTH);
    }

    /** The question must not be complete. */
    int getTag(int handle) {
        return fields[STRIDE * handle + TAG];
    }

    int getProverIndex(int handle) {
        return fields[STRIDE * handle + PROVER_INDEX];
    }

    /** Returns a mask of the prover's slots whose hosts were asked. */
    int getAskedSlots(int handle) {
        return fields[STRIDE * handle + ASKED_SLOTS];
    }

    int getBehindSlots(int handle) {
        return fields[STRIDE * handle + BEHIND_SLOTS];
    }

    void markBehind(int handle, int proverSlot) {
        fields[STRIDE * handle + BEHIND_SLOTS] |= 1 << proverSlot;
    }

    /** Sets {@link Question#awaitsSync} for all further attempts, and returns false if it was set already. */
    boolean markAwaitsSync(int handle) {
        return Question.markAwaitsSync(encodings, Question.LENGTH * handle);
    }

    int getAttemptCount(int handle) {
        return fields[STRIDE * handle + ATTEMPT_COUNT];
    }

    void beginAttempt(int handle, int proverSlot) {
        fields[STRIDE * handle + ATTEMPT_COUNT]++;
        fields[STRIDE * handle + ASKED_SLOTS] |= 1 << proverSlot;
    }

    /** The last attempt may end only after the question is complete. */
    void endAttempt(int handle) {
        if (--fields[STRIDE * handle + ATTEMPT_COUNT] == 0) {
            freeHandles.push(handle);
        }
    }

    boolean isComplete(int handle) {
        return fields[STRIDE * handle + TAG] == COMPLETE;
    }

    /** Returns the tag. */
    int completeQuestion(int handle) {
        int tag = fields[STRIDE * handle + TAG];
        fields[STRIDE * handle + TAG] = COMPLETE;
        incompleteCount--;
        return tag;
    }
}
