package org.hopproof.verifier.cache;

import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.log.directory.Directory;

/**
 * Encodes what is known about one end of a link in a {@code long}: epoch (32 bits), directory index (20), flags (6),
 * the last failure (4) and the answer (2). Each word is a fact by itself, so a reader needs no lock. An answer counts
 * only while its epoch is the current one, so an epoch change needs no sweep.
 */
public final class LinkEnd {
    /** The end's peer claim was tried together with the other end's. */
    public static final int PAIRED = 1 << 6;

    /** That attempt failed, because neither end had accepted a link token. */
    public static final int WITHHELD = 1 << 7;

    /** The last failure was that of a question without link tokens, so it says nothing about one with them. */
    public static final int FAILED_WITHOUT_TOKEN = 1 << 8;

    /** The end's sealed answer was opened, so another lookup in this epoch would add nothing. */
    public static final int UNSEALED = 1 << 9;

    private static final int ANSWER_MASK = 3;
    private static final int FAILURE_SHIFT = 2;
    private static final int FAILURE_MASK = 15;
    private static final int INDEX_SHIFT = 12;
    private static final Answer[] ANSWERS = Answer.values();
    private static final Reason[] REASONS = Reason.values();

    private LinkEnd() {}

    public static long create(int index, int epoch, Answer answer) {
        return (long) epoch << 32 | (long) index << INDEX_SHIFT | answer.ordinal();
    }

    public static int getIndex(long word) {
        return (int) word >>> INDEX_SHIFT;
    }

    public static int getEpoch(long word) {
        return (int) (word >>> 32);
    }

    /** Returns the ordinal of the answer, or that of {@link Answer#NONE} when it is not from the current epoch. */
    static int getCurrentAnswerCode(long word, int[] currentEpochs) {
        int answer = (int) word & ANSWER_MASK;
        int index = getIndex(word);
        int epoch = getEpoch(word);
        // Another event loop may have written the word from a larger directory.
        return answer != 0 && index < currentEpochs.length && currentEpochs[index] == epoch ? answer : 0;
    }

    /** Sets the code and the epochs of {@code hop} to the answers in the words of its ends, where they are of a current epoch. */
    public static void setHop(Result result, int hop, long senderWord, long receiverWord, int[] currentEpochs) {
        result.epochs[2 * hop + 1] = getEpoch(receiverWord);
        result.epochs[2 * hop] = getEpoch(senderWord);
        result.hopCodes[hop] = HopCodes.getCode(getCurrentAnswerCode(senderWord, currentEpochs)
                | getCurrentAnswerCode(receiverWord, currentEpochs) << 2);
    }

    /** Returns the ordinal of the answer, of whichever epoch. */
    public static int getAnswerCode(long word) {
        return (int) word & ANSWER_MASK;
    }

    public static Answer getCurrentAnswer(long word, Directory directory) {
        return ANSWERS[getCurrentAnswerCode(word, directory.getEpochs())];
    }

    /** Returns why the last question failed, in any epoch. */
    public static Reason getFailure(long word) {
        return REASONS[(int) word >> FAILURE_SHIFT & FAILURE_MASK];
    }

    /** An overloaded prover still answers a question with a valid link token. */
    public static boolean hasFailedForLackOfToken(long word) {
        return getFailure(word) == Reason.BUDGET_EXCEEDED
                || getFailure(word) == Reason.OVERLOADED
                || (word & FAILED_WITHOUT_TOKEN) != 0;
    }

    /** Returns {@code word} with a failure in {@code epoch}, and no flag of an earlier one. An answer from the same epoch stays. */
    public static long addFailure(long word, int epoch, Reason reason) {
        long base = getEpoch(word) == epoch ? word : create(getIndex(word), epoch, Answer.NONE);
        return (base & ~(FAILURE_MASK << FAILURE_SHIFT | FAILED_WITHOUT_TOKEN)) | reason.ordinal() << FAILURE_SHIFT;
    }
}
