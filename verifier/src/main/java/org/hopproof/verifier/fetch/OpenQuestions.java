package org.hopproof.verifier.fetch;

import org.hopproof.log.directory.Directory;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.LinkEnd;

/** One event loop's lookups and live questions that have no outcome yet. A slot is its question's tag. Not thread-safe. */
final class OpenQuestions extends SlotTable<Querier> {
    static final int PROVER = 0;
    static final int SUBJECT = 1;
    static final int PROVER_INDEX = 2;
    static final int SUBJECT_INDEX = 3;
    static final int EPOCH = 4;

    /** Of the commitment of {@link #EPOCH}. */
    static final int LEAF_COUNT = 5;

    /** {@link AnswerCache#LOOKING_UP} or one of the two flags of {@link AnswerCache#ASKING}. */
    static final int KIND = 6;

    /** Of all the route's candidates, including those that a search has excluded. */
    static final int TOKEN_HASH = 7;

    // Of a live question.
    static final int SUBJECT_EPOCH = 8;
    static final int TOKEN_COUNT = 9;

    // The longs of a lookup. The key replaces the second half.
    static final int FIRST_HALF = 8;
    static final int SECOND_HALF = 10;
    static final int KEY_HIGH = 10;
    static final int KEY_LOW = 12;
    static final int WAITER = 14;

    OpenQuestions() {
        super(4);
    }

    /** Adds and selects a question to {@code end} of the querier's locked cache. */
    void addQuestion(Querier querier, int end, int kind, int tokenHash, Directory directory) {
        AnswerCache cache = querier.cache();
        int proverIndex = LinkEnd.getIndex(cache.getWord(end));
        allocateSlot(querier);
        setInt(PROVER, cache.getAsn(end));
        setInt(SUBJECT, cache.getAsn(end ^ 1));
        setInt(PROVER_INDEX, proverIndex);
        setInt(SUBJECT_INDEX, LinkEnd.getIndex(cache.getWord(end ^ 1)));
        setInt(EPOCH, directory.getEpoch(proverIndex));
        setInt(LEAF_COUNT, directory.getLeafCount(proverIndex));
        setInt(KIND, kind);
        setInt(TOKEN_HASH, tokenHash);
    }

    boolean isLookup() {
        return getInt(KIND) == AnswerCache.LOOKING_UP;
    }

    boolean isPrivateLookup() {
        return isLookup() && getLong(WAITER) != QuestionDispatcher.SHARED;
    }

    /** Returns whether the question is about the prover's own leaf, which speaks for the subjects without one. */
    boolean isAboutOwnLeaf() {
        return getInt(PROVER) == getInt(SUBJECT);
    }

    boolean isCurrent(Directory directory) {
        return directory.getEpoch(getInt(PROVER_INDEX)) == getInt(EPOCH);
    }
}
