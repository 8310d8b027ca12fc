package org.hopproof.verifier.fetch;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.commitment.OpeningBatch;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.sealed.SealedAnswerCipher;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.SealedAnswerSource;
import org.hopproof.verifier.cache.CacheLock;
import org.hopproof.verifier.cache.LinkBatch;

/**
 * The open and check stages: collects the sealed and live answers of one read, checks them together against the log's
 * roots, and passes them to the {@link OutcomeWriter}. A sealed answer that fails the check is a miss, because a relay
 * may have altered it. Confined to one event loop.
 */
final class OutcomeBatch implements AnswerListener, SealedAnswerSource.Listener {
    private static final int MAX_OPENING_LENGTH = OpeningVerifier.getOpeningLength(Directory.MAX_SIZE);

    /** An answer's bytes are the peer fields of a live one, the opening, and the peer key of a sealed one. */
    private static final int ANSWER_LENGTH = PEER_FIELDS_LENGTH + MAX_OPENING_LENGTH + PeerClaims.KEY_LENGTH;

    // In place of an opening's length.
    private static final int MALFORMED = 0;
    private static final int MISSED = -1;
    private static final int AWAITED = -2;
    private static final int TIMED_OUT = -3;

    private final EventLoop eventLoop;
    private final LogReader log;
    private final OpenQuestions questions;
    private final OutcomeWriter writer;
    private final Waiters waiters;
    private final QuestionDispatcher dispatcher;
    private final SealedAnswerCipher cipher = new SealedAnswerCipher();
    private final byte[] key = new byte[SealedAnswerCipher.KEY_LENGTH];
    private final LinkBatch links = new LinkBatch();
    private final OpeningBatch openings = new OpeningBatch();
    private final byte[] answers = new byte[OpeningBatch.CAPACITY * ANSWER_LENGTH];
    private final int[] tags = new int[OpeningBatch.CAPACITY];
    private final int[] openingLengths = new int[OpeningBatch.CAPACITY];
    private final long[] answerTokens = new long[OpeningBatch.CAPACITY];
    private final IntArrayList failedTags = new IntArrayList();
    private final List<Reason> failureReasons = new ArrayList<>();
    private int size;

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    OutcomeBatch(
            EventLoop eventLoop,
            LogReader log,
            OpenQuestions questions,
            OutcomeWriter writer,
            Waiters waiters,
            QuestionDispatcher dispatcher) {
        this.eventLoop = eventLoop;
        this.log = log;
        this.questions = questions;
        this.writer = writer;
        this.waiters = waiters;
        this.dispatcher = dispatcher;
    }

    @Override
    public void onSealedAnswer(int tag, byte[] bytes, int offset, int length) {
        if (length <= PeerClaims.KEY_LENGTH || length > MAX_OPENING_LENGTH + PeerClaims.KEY_LENGTH) {
            addOutcome(tag, MALFORMED);
        } else {
            System.arraycopy(bytes, offset, answers, getOpeningOffset(size), length);
            addOutcome(tag, length - PeerClaims.KEY_LENGTH);
        }
    }

    @Override
    public void onSealedMiss(int tag, boolean isAwaited) {
        addOutcome(tag, isAwaited ? AWAITED : MISSED);
    }

    @Override
    public void onSealedTimeout(int tag) {
        addOutcome(tag, TIMED_OUT);
    }

    @Override
    public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
        if (TokenSearcher.isSearchTag(tag)) {
            dispatcher.searcher.handleOutcome(tag, Reason.NONE);
            waiters.runStages();
        } else if (openingLength > MAX_OPENING_LENGTH) {
            addOutcome(tag, MALFORMED);
        } else {
            System.arraycopy(bytes, offset, answers, size * ANSWER_LENGTH, PEER_FIELDS_LENGTH + openingLength);
            answerTokens[size] = answerToken;
            addOutcome(tag, openingLength);
        }
    }

    /** The transport may fail one question while a stage sends another, so failures are written in a task of their own. */
    @Override
    public void onFailure(int tag, Reason reason) {
        failedTags.add(tag);
        failureReasons.add(reason);
        if (failedTags.size() == 1 && !eventLoop.isShuttingDown()) {
            eventLoop.execute(this::writeFailures);
        }
    }

    @Override
    public void onSealedBatchEnd() {
        completeBatch();
    }

    @Override
    public void onAnswerBatchEnd() {
        completeBatch();
    }

    private static int getOpeningOffset(int index) {
        return index * ANSWER_LENGTH + PEER_FIELDS_LENGTH;
    }

    private void addOutcome(int tag, int openingLength) {
        tags[size] = tag;
        openingLengths[size] = openingLength;
        if (++size == OpeningBatch.CAPACITY) {
            completeBatch();
        }
    }

    private void writeFailures() {
        log.refresh();
        try (CacheLock lock = new CacheLock()) {
            for (int index = 0; index < failedTags.size(); index++) {
                int tag = failedTags.getInt(index);
                if (TokenSearcher.isSearchTag(tag)) {
                    dispatcher.searcher.handleOutcome(tag, failureReasons.get(index));
                } else {
                    questions.selectSlot(tag);
                    lock.lockCache(questions.getOwner().cache());
                    writer.writeFailure(failureReasons.get(index));
                }
            }
        } finally {
            failedTags.clear();
            failureReasons.clear();
        }
        waiters.runStages();
    }

    private void completeBatch() {
        int count = size;
        if (count == 0) {
            return;
        }
        size = 0;
        log.refresh();
        Directory directory = log.getDirectory();
        prefetchQuestions(count, directory);
        decryptAnswers(count);
        long validMask = checkOpenings(count, directory);
        try (CacheLock lock = new CacheLock()) {
            for (int index = 0; index < count; index++) {
                questions.selectSlot(tags[index]);
                lock.lockCache(questions.getOwner().cache());
                writeOutcome(index, (validMask >>> index & 1) != 0);
            }
        }
        waiters.runStages();
    }

    /** Each loop is one level of dependent loads, so that their cache misses overlap. See {@link LinkBatch}. */
    private void prefetchQuestions(int count, Directory directory) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            questions.selectSlot(tags[index]);
            sum += questions.prefetchSlot();
        }
        prefetchSum += sum + questions.prefetchRoots(tags, count, directory);
        for (int index = 0; index < count; index++) {
            questions.selectSlot(tags[index]);
            questions.addLink(links);
        }
        links.prefetchSenders();
        links.clear();
    }

    private void decryptAnswers(int count) {
        for (int index = 0; index < count; index++) {
            questions.selectSlot(tags[index]);
            if (openingLengths[index] <= MALFORMED || !questions.isLookup()) {
                continue;
            }
            int length = openingLengths[index] + PeerClaims.KEY_LENGTH;
            if (length == SealedAnswerCipher.getSealedLength(questions.getInt(OpenQuestions.LEAF_COUNT))) {
                Sha256.LONG.set(key, 0, questions.getLong(OpenQuestions.KEY_HIGH));
                Sha256.LONG.set(key, Long.BYTES, questions.getLong(OpenQuestions.KEY_LOW));
                int offset = getOpeningOffset(index);
                cipher.applyKeyStream(key, 0, answers, offset, length, answers, offset);
            } else {
                openingLengths[index] = MALFORMED;
            }
        }
    }

    /** Returns a bit for each answer that matches the root of its prover's current epoch. */
    private long checkOpenings(int count, Directory directory) {
        for (int index = 0; index < count; index++) {
            questions.selectSlot(tags[index]);
            if (openingLengths[index] <= MALFORMED || !questions.isCurrent(directory)) {
                openings.addRejectedOpening();
            } else {
                openings.addOpening(
                        questions.getInt(OpenQuestions.PROVER),
                        questions.getInt(OpenQuestions.EPOCH),
                        questions.getInt(OpenQuestions.SUBJECT),
                        questions.getInt(OpenQuestions.SUBJECT_INDEX),
                        questions.getInt(OpenQuestions.LEAF_COUNT),
                        directory.getRoot(questions.getInt(OpenQuestions.PROVER_INDEX)),
                        answers,
                        getOpeningOffset(index),
                        openingLengths[index]);
            }
        }
        return openings.verifyOpenings();
    }

    private void writeOutcome(int index, boolean isValid) {
        int openingLength = openingLengths[index];
        if (isValid && questions.isLookup()) {
            writer.writeSealedAnswer(answers, getOpeningOffset(index), openingLength);
        } else if (isValid) {
            writer.writeLiveAnswer(answerTokens[index], answers, getOpeningOffset(index), openingLength);
        } else if (openingLength == TIMED_OUT) {
            writer.writeTimeout();
        } else if (questions.isLookup()) {
            if (openingLength >= MALFORMED && questions.isCurrent(log.getDirectory())) {
                dispatcher.reportInvalidAnswer();
            }
            writer.writeMiss(openingLength == AWAITED);
        } else {
            writer.writeFailure(Reason.BAD_PROOF);
        }
    }
}
