package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.IntArrays;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.log.directory.Directory;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.LinkBatch;
import org.hopproof.verifier.cache.LinkEnd;

/** One event loop's lookups and live questions that have no outcome yet. A slot is its question's tag. Not thread-safe. */
final class OpenQuestions extends SlotTable<Querier> {
    static final int PROVER = 0;
    static final int SUBJECT = 1;
    static final int PROVER_INDEX = 2;
    static final int SUBJECT_INDEX = 3;
    static final int EPOCH = 4;

    /** {@link AnswerCache#LOOKING_UP} or one of the two flags of {@link AnswerCache#ASKING}. */
    static final int KIND = 5;

    /** Of all the route's candidates, including those that a search has excluded. */
    static final int TOKEN_HASH = 6;

    // Of a live question.
    static final int SUBJECT_EPOCH = 8;
    static final int TOKEN_COUNT = 9;

    // The longs of a lookup.
    static final int FIRST_HALF = 8;
    static final int SECOND_HALF = 10;
    static final int WAITER = 12;

    private final int[] link = new int[2];
    private final LeafAddress address = new LeafAddress();
    private int[] proverIndexes = {};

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

    /** Returns the subject's leaf in the prover's current commitment, in an object that the next call overwrites. */
    LeafAddress locateLeaf(Directory directory) {
        return directory.locateLeaf(getInt(PROVER_INDEX), getInt(SUBJECT_INDEX), address);
    }

    /** Adds the link of the selected question to {@code links}, as a path from the prover to the subject. */
    void addLink(LinkBatch links) {
        link[0] = getInt(PROVER);
        link[1] = getInt(SUBJECT);
        links.addPath(getOwner().cache(), link, 0, 1);
    }

    /** Prefetches the epochs and roots of the questions in the first {@code count} slots. The caller must keep the result. */
    int prefetchRoots(int[] slots, int count, Directory directory) {
        int[] indexes = IntArrays.grow(proverIndexes, count);
        if (indexes != proverIndexes) {
            proverIndexes = indexes;
        }
        for (int index = 0; index < count; index++) {
            selectSlot(slots[index]);
            indexes[index] = getInt(PROVER_INDEX);
        }
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += directory.getEpoch(indexes[index])
                    + directory.getLeafCount(indexes[index])
                    + (directory.getRoot(indexes[index]) == null ? 0 : 1);
        }
        for (int index = 0; index < count; index++) {
            byte[] root = directory.getRoot(indexes[index]);
            sum += root.length < Sha256.LENGTH ? 0 : root[Sha256.LENGTH - 1];
        }
        return sum;
    }
}
