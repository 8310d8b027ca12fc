package org.hopproof.verifier.fetch;

import static org.hopproof.transport.AnswerListener.PEER_FIELDS_LENGTH;

import org.hopproof.core.commitment.OpeningBatch;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.log.directory.Directory;

/** Collects the live answers of one pass of an event loop, and checks them together. Confined to that event loop. */
final class LiveAnswerBatch {
    /** Receives each answer once. */
    @FunctionalInterface
    interface Listener {
        /** {@code isValid} says whether the opening matched the prover's root, which may be of a later epoch than the question. */
        void onCheckedAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength, boolean isValid);
    }

    private static final int MAX_OPENING_LENGTH = OpeningVerifier.getOpeningLength(Directory.MAX_SIZE);
    private static final int SLOT_LENGTH = PEER_FIELDS_LENGTH + MAX_OPENING_LENGTH;

    private final LogReader log;
    private final Pool<LinkQuery> queries;
    private final Listener listener;
    private final OpeningBatch batch = new OpeningBatch();
    private final byte[] answers = new byte[OpeningBatch.CAPACITY * SLOT_LENGTH];
    private final int[] tags = new int[OpeningBatch.CAPACITY];
    private final long[] answerTokens = new long[OpeningBatch.CAPACITY];
    private final int[] openingLengths = new int[OpeningBatch.CAPACITY];
    private int answerCount;

    LiveAnswerBatch(LogReader log, Pool<LinkQuery> queries, Listener listener) {
        this.log = log;
        this.queries = queries;
        this.listener = listener;
    }

    void addAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
        if (openingLength > MAX_OPENING_LENGTH) {
            listener.onCheckedAnswer(tag, answerToken, bytes, offset, openingLength, false);
            return;
        }
        tags[answerCount] = tag;
        answerTokens[answerCount] = answerToken;
        openingLengths[answerCount] = openingLength;
        System.arraycopy(bytes, offset, answers, answerCount * SLOT_LENGTH, PEER_FIELDS_LENGTH + openingLength);
        if (++answerCount == OpeningBatch.CAPACITY) {
            checkAnswers();
        }
    }

    void checkAnswers() {
        int count = answerCount;
        answerCount = 0;
        Directory directory = log.getDirectory();
        for (int slot = 0; slot < count; slot++) {
            LinkQuery query = queries.get(tags[slot] >> 1);
            int end = tags[slot] & 1;
            batch.addOpening(
                    query.link.getAsn(end),
                    query.getEnd(end).epoch,
                    query.link.getAsn(1 - end),
                    query.link.getIndex(1 - end),
                    query.getEnd(end).leafCount,
                    directory.getRoot(query.link.getIndex(end)),
                    answers,
                    slot * SLOT_LENGTH + PEER_FIELDS_LENGTH,
                    openingLengths[slot]);
        }
        long validMask = batch.verifyOpenings();
        for (int slot = 0; slot < count; slot++) {
            boolean isValid = (validMask >>> slot & 1) != 0;
            listener.onCheckedAnswer(
                    tags[slot], answerTokens[slot], answers, slot * SLOT_LENGTH, openingLengths[slot], isValid);
        }
    }
}
