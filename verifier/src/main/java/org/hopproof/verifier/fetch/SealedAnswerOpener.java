package org.hopproof.verifier.fetch;

import org.hopproof.core.commitment.OpeningBatch;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.sealed.SealedAnswerCipher;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.SealedAnswerSource;

/**
 * Requests sealed answers, decrypts those of one read, and checks them together against the log's roots. An answer that
 * fails the check is a miss, because a relay may have altered it. Confined to one event loop.
 */
final class SealedAnswerOpener implements SealedAnswerSource.Listener {
    /** Receives one outcome for each lookup. */
    interface Listener {

        /** The opening at {@code offset} matches the root of the lookup. The unverified peer key follows it. */
        void onOpening(LinkQuery query, int end, byte[] bytes, int offset, int openingLength);

        void onMiss(LinkQuery query, int end, boolean isAwaited);
    }

    private static final int MAX_SEALED_LENGTH = SealedAnswerCipher.getSealedLength(Directory.MAX_SIZE);

    private final LogReader log;
    private final Pool<LinkQuery> queries;
    private final Listener listener;
    private final SealedAnswerSource source;
    private final SealedAnswerCipher cipher = new SealedAnswerCipher();
    private final OpeningBatch batch = new OpeningBatch();
    private final byte[] answers = new byte[OpeningBatch.CAPACITY * MAX_SEALED_LENGTH];
    private final int[] tags = new int[OpeningBatch.CAPACITY];
    private final int[] lengths = new int[OpeningBatch.CAPACITY];
    private int answerCount;

    SealedAnswerOpener(LogReader log, Pool<LinkQuery> queries, AnswerSources sources, Listener listener) {
        this.log = log;
        this.queries = queries;
        this.listener = listener;
        source = sources.sealedFactory().createSource(sources.eventLoop(), this);
    }

    /** Looks up the answer of {@code end} with its pair of token halves. Returns false if no relay serves lookups. */
    boolean startLookup(LinkQuery query, int end) {
        Directory directory = log.getDirectory();
        LinkQuery.End asked = query.getEnd(end);
        int index = query.link.getIndex(end);
        int prover = query.link.getAsn(end);
        asked.lookupEpoch = directory.getEpoch(index);
        cipher.deriveIdAndKey(
                asked.firstHalf,
                asked.secondHalf,
                prover,
                query.link.getAsn(1 - end),
                directory.getRoot(index),
                asked.idAndKey,
                0);
        return source.requestSealedAnswer(
                prover,
                asked.lookupEpoch,
                (long) Sha256.LONG.get(asked.idAndKey, 0),
                (long) Sha256.LONG.get(asked.idAndKey, Long.BYTES),
                query.id << 1 | end);
    }

    @Override
    public void onSealedAnswer(int tag, byte[] bytes, int offset, int length) {
        tags[answerCount] = tag;
        lengths[answerCount] = length;
        System.arraycopy(bytes, offset, answers, answerCount * MAX_SEALED_LENGTH, Math.min(length, MAX_SEALED_LENGTH));
        if (++answerCount == OpeningBatch.CAPACITY) {
            onSealedBatchEnd();
        }
    }

    @Override
    public void onSealedMiss(int tag, boolean isAwaited) {
        log.refresh();
        listener.onMiss(queries.get(tag >> 1), tag & 1, isAwaited);
    }

    /** Runs each stage for all collected answers, so that their hashes share vectors. */
    @Override
    public void onSealedBatchEnd() {
        int count = answerCount;
        answerCount = 0;
        log.refresh();
        Directory directory = log.getDirectory();
        long currentMask = 0;
        for (int slot = 0; slot < count; slot++) {
            currentMask |= addOpening(slot, directory) ? 1L << slot : 0;
        }
        long validMask = batch.verifyOpenings();
        for (int slot = 0; slot < count; slot++) {
            LinkQuery query = queries.get(tags[slot] >> 1);
            int end = tags[slot] & 1;
            if ((validMask >>> slot & 1) != 0) {
                listener.onOpening(
                        query, end, answers, slot * MAX_SEALED_LENGTH, lengths[slot] - PeerClaims.KEY_LENGTH);
                continue;
            }
            if ((currentMask >>> slot & 1) != 0) {
                source.reportInvalidAnswer();
            }
            listener.onMiss(query, end, false);
        }
    }

    /** Decrypts the answer in {@code slot} and adds it to the batch. Returns whether its epoch is still current. */
    private boolean addOpening(int slot, Directory directory) {
        LinkQuery query = queries.get(tags[slot] >> 1);
        int end = tags[slot] & 1;
        LinkQuery.End asked = query.getEnd(end);
        int index = query.link.getIndex(end);
        int leafCount = directory.getLeafCount(index);
        int offset = slot * MAX_SEALED_LENGTH;
        boolean isCurrent = directory.getEpoch(index) == asked.lookupEpoch;
        if (!isCurrent || lengths[slot] != SealedAnswerCipher.getSealedLength(leafCount)) {
            batch.addRejectedOpening();
            return isCurrent;
        }
        cipher.applyKeyStream(
                asked.idAndKey, SealedAnswerCipher.ID_LENGTH, answers, offset, lengths[slot], answers, offset);
        batch.addOpening(
                query.link.getAsn(end),
                asked.lookupEpoch,
                query.link.getAsn(1 - end),
                query.link.getIndex(1 - end),
                leafCount,
                directory.getRoot(index),
                answers,
                offset,
                lengths[slot] - PeerClaims.KEY_LENGTH);
        return true;
    }
}
