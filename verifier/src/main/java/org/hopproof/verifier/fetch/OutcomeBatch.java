package org.hopproof.verifier.fetch;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.sealed.AnswerBatch;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.SealedAnswerSource;
import org.hopproof.verifier.cache.CacheLock;

/**
 * The open and check stages: collects the sealed and live answers of one read, checks them together against the log's
 * roots, and passes them to the {@link OutcomeWriter}. A sealed answer that fails the check is a miss, because a relay
 * may have altered it. Confined to one event loop.
 */
final class OutcomeBatch implements AnswerListener, SealedAnswerSource.Listener {
    private static final int MAX_OPENING_LENGTH = Proofs.getPaddedLength(Directory.MAX_SIZE);

    /** An answer's bytes are the peer fields of a live one, and the proof. */
    private static final int ANSWER_LENGTH = PEER_FIELDS_LENGTH + MAX_OPENING_LENGTH;

    // In place of an opening's length.
    private static final int MALFORMED = 0;
    private static final int MISSED = -1;
    private static final int AWAITED = -2;
    private static final int TIMED_OUT = -3;

    private final EventLoop eventLoop;
    private final LogReader log;
    private final SlotTable<OpenQuestion, Querier> questions;
    private final OutcomeWriter writer;
    private final Waiters waiters;
    private final QuestionDispatcher dispatcher;
    private final AnswerBatch batch = new AnswerBatch(LaneSelector.Mode.AUTOMATIC);
    private final byte[] answers = new byte[AnswerBatch.CAPACITY * ANSWER_LENGTH];
    private final int[] tags = new int[AnswerBatch.CAPACITY];
    private final int[] openingLengths = new int[AnswerBatch.CAPACITY];
    private final long[] answerTokens = new long[AnswerBatch.CAPACITY];
    private final int[] ends = new int[AnswerBatch.CAPACITY];

    /** A run is a sequence of outcomes for one querier. The last element ends the last run. */
    private final int[] runStarts = new int[AnswerBatch.CAPACITY + 1];

    private final IntArrayList failedTags = new IntArrayList();
    private final List<Reason> failureReasons = new ArrayList<>();
    private int size;

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    OutcomeBatch(
            EventLoop eventLoop,
            LogReader log,
            SlotTable<OpenQuestion, Querier> questions,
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
        if (length > MAX_OPENING_LENGTH) {
            addOutcome(tag, MALFORMED);
        } else {
            System.arraycopy(bytes, offset, answers, getOpeningOffset(size), length);
            addOutcome(tag, length);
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
        if (++size == AnswerBatch.CAPACITY) {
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
                    OpenQuestion question = questions.getSlot(tag);
                    lock.lockCache(question.getOwner().getCache());
                    writer.writeFailure(question, failureReasons.get(index));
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
        prefetchQuestions(count);
        long validMask = openAnswers(count);
        prefetchEnds(count);
        try (CacheLock lock = new CacheLock()) {
            for (int index = 0; index < count; index++) {
                OpenQuestion question = questions.getSlot(tags[index]);
                Querier querier = question.getOwner();
                lock.lockCache(querier.getCache());
                boolean isValid = (validMask >>> index & 1) != 0;
                if (isValid && question.isLookup()) {
                    writer.writeSealedAnswer(question, querier, answers, getOpeningOffset(index));
                } else {
                    writeOtherOutcome(question, index, isValid);
                }
            }
        }
        waiters.runStages();
    }

    /** See {@link org.hopproof.verifier.evaluation.Pipeline} on prefetches. */
    private void prefetchQuestions(int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += questions.getSlot(tags[index]).prefetchFields();
        }
        prefetchSum += sum;
    }

    @SuppressWarnings("ReferenceEquality")
    private void prefetchEnds(int count) {
        Querier runQuerier = null;
        int runCount = 0;
        for (int index = 0; index < count; index++) {
            OpenQuestion question = questions.getSlot(tags[index]);
            ends[index] = question.end;
            if (question.getOwner() != runQuerier) {
                runQuerier = question.getOwner();
                runStarts[runCount++] = index;
            }
        }
        runStarts[runCount] = count;
        int sum = 0;
        for (int run = 0; run < runCount; run++) {
            Querier querier = questions.getSlot(tags[runStarts[run]]).getOwner();
            sum += querier.getCache().prefetchEnds(ends, runStarts[run], runStarts[run + 1]);
        }
        prefetchSum += sum;
    }

    /** Decrypts the sealed answers, and returns a bit for each answer that matches the root of its prover's current epoch. */
    private long openAnswers(int count) {
        boolean needsProofs = false;
        for (int index = 0; index < count; index++) {
            OpenQuestion question = questions.getSlot(tags[index]);
            needsProofs |= question.needsProof;
            if (openingLengths[index] <= MALFORMED || !question.isCurrent(log)) {
                batch.addRejectedAnswer();
            } else if (question.isLookup()) {
                batch.addSealedAnswer(
                        question.address,
                        question.getTokenKind(),
                        question.getBareFirstHalf(),
                        question.secondHalf,
                        answers,
                        getOpeningOffset(index),
                        openingLengths[index]);
            } else {
                batch.addLiveAnswer(question.address, answers, getOpeningOffset(index), openingLengths[index]);
            }
        }
        return needsProofs ? batch.openAnswers() : batch.checkAnswers();
    }

    private void writeOtherOutcome(OpenQuestion question, int index, boolean isValid) {
        int openingLength = openingLengths[index];
        if (isValid) {
            writer.writeLiveAnswer(question, answerTokens[index], answers, getOpeningOffset(index));
        } else if (openingLength == TIMED_OUT) {
            writer.writeTimeout(question);
        } else if (question.isLookup()) {
            if (openingLength >= MALFORMED && question.isCurrent(log)) {
                dispatcher.reportInvalidAnswer();
            }
            writer.writeMiss(question, openingLength == AWAITED);
        } else {
            writer.writeFailure(question, Reason.BAD_PROOF);
        }
    }
}
