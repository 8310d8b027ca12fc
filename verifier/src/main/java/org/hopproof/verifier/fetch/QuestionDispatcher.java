package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.sealed.LookupIdBatch;
import org.hopproof.core.sealed.TokenKind;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;
import org.hopproof.transport.SealedAnswerSource;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.CacheLock;
import org.hopproof.verifier.cache.LinkEnd;

/**
 * The request stage: sends one event loop's lookups and live questions. Their outcomes pass an {@link OutcomeBatch}. The
 * caller holds the lock of the querier's cache, except in {@link #sendLookups}. Confined to that event loop.
 */
public final class QuestionDispatcher {
    /** In place of the waiter of a lookup: the lookup is that of its end, which is {@link AnswerCache#LOOKING_UP}. */
    public static final long SHARED = 0;

    /** Bounds the memory of the questions in flight, whatever the transport accepts. */
    private static final int MAX_QUESTION_COUNT = 1 << 16;

    private static final long[] NO_TOKENS = {};

    public final FetchCounters counters = new FetchCounters();
    public final TokenSearcher searcher;
    private final LogReader log;
    private final OpenQuestions questions = new OpenQuestions();
    private final OutcomeWriter writer;
    private final QuestionSender sender;
    private final SealedAnswerSource source;
    private final Question question = new Question();
    private final IntArrayList unsentLookups = new IntArrayList();
    private final LookupIdBatch idBatch = new LookupIdBatch(LaneSelector.Mode.AUTOMATIC);
    private final byte[] ids = new byte[LookupIdBatch.CAPACITY * LookupIdBatch.ID_LENGTH];
    private final int[] proofLengths = new int[LookupIdBatch.CAPACITY];

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    public QuestionDispatcher(LogReader log, AnswerSources sources, Waiters waiters) {
        this.log = log;
        writer = new OutcomeWriter(log, questions, counters, waiters, this::repeatWithoutTokens);
        OutcomeBatch outcomes = new OutcomeBatch(sources.eventLoop(), log, questions, writer, waiters, this);
        sender = sources.senderFactory().createSender(sources.eventLoop(), outcomes);
        source = sources.sealedFactory().createSource(sources.eventLoop(), outcomes);
        searcher = new TokenSearcher(log, sender, waiters, counters);
    }

    /** Sets the fields of {@code question} that do not depend on tokens. */
    static void describeQuestion(Question question, Querier querier, int end, Directory directory) {
        AnswerCache cache = querier.cache();
        question.querier = querier.asn();
        question.prover = cache.getAsn(end);
        question.subject = cache.getAsn(end ^ 1);
        int proverIndex = LinkEnd.getIndex(cache.getWord(end));
        question.proverEpoch = directory.getEpoch(proverIndex);
        question.rootPrefix = Question.getRootPrefix(directory.getRoot(proverIndex));
        question.subjectEpoch = directory.getEpoch(LinkEnd.getIndex(cache.getWord(end ^ 1)));
    }

    public boolean isFull() {
        return questions.getUsedCount() >= MAX_QUESTION_COUNT;
    }

    public int getQueueDelayMillis() {
        return sender.getQueueDelayMillis();
    }

    public int getLookupDelayMillis() {
        return source.getDelayMillis();
    }

    /** Returns how many more lookups the relays can answer soon. */
    public int getFreeLookupCount() {
        return source.getWindowSize() - counters.openLookupCount;
    }

    /** Returns the round trip to the network at {@code index}, or 0 if it cannot be asked. */
    public int getRoundTripMillis(int index) {
        Directory directory = log.getDirectory();
        return index < directory.getSize() ? sender.getRoundTripMillis(directory, index) : 0;
    }

    /** Queues the lookup of the sealed answer of {@code end} for {@link #sendLookups}. Its miss reaches only {@code waiter}, unless that is {@link #SHARED}. */
    public void addLookup(Querier querier, int end, long firstHalf, long secondHalf, long waiter) {
        questions.addQuestion(querier, end, AnswerCache.LOOKING_UP, 0, log.getDirectory());
        questions.setLong(OpenQuestions.WAITER, waiter);
        questions.setLong(OpenQuestions.FIRST_HALF, firstHalf);
        questions.setLong(OpenQuestions.SECOND_HALF, secondHalf);
        unsentLookups.add(questions.getSlot());
        counters.openLookupCount++;
    }

    /** Sends the queued lookups. One that no relay takes is a miss at once. The log must not have been refreshed since. */
    public void sendLookups() {
        Directory directory = log.getDirectory();
        int count = unsentLookups.size();
        prefetchSum += questions.prefetchRoots(unsentLookups.elements(), count, directory);
        for (int first = 0; first < count; first += LookupIdBatch.CAPACITY) {
            int batchSize = Math.min(LookupIdBatch.CAPACITY, count - first);
            deriveIds(first, batchSize, directory);
            for (int index = 0; index < batchSize; index++) {
                questions.selectSlot(unsentLookups.getInt(first + index));
                sendLookup(index);
            }
        }
        unsentLookups.clear();
    }

    /**
     * Asks {@code end} with the first {@code tokenCount} of {@code tokens}, and returns why that failed or {@link
     * Reason#NONE}. With any, the prover must refuse unless one is valid, so that a forged token spends no budget.
     */
    public Reason sendQuestion(Querier querier, int end, long[] tokens, int tokenCount, int tokenHash) {
        Directory directory = log.getDirectory();
        AnswerCache cache = querier.cache();
        describeQuestion(question, querier, end, directory);
        question.answerToken = cache.getAnswerToken(end);
        question.requiresToken = tokenCount > 0;
        for (int index = 0; index < Question.LINK_TOKEN_COUNT; index++) {
            question.linkTokens[index] = index < tokenCount ? tokens[index] : 0;
        }
        int kind = tokenCount > 0 ? AnswerCache.ASKING_WITH_TOKEN : AnswerCache.ASKING_WITHOUT_TOKEN;
        questions.addQuestion(querier, end, kind, tokenHash, directory);
        questions.setInt(OpenQuestions.SUBJECT_EPOCH, question.subjectEpoch);
        questions.setInt(OpenQuestions.TOKEN_COUNT, tokenCount);
        Reason failure = sender.sendQuestion(
                directory, questions.getInt(OpenQuestions.PROVER_INDEX), question, questions.getSlot());
        if (failure == Reason.NONE) {
            cache.setFlags(end, kind, true);
            cache.getClaims().removeClaim(question.prover, question.subject);
            counters.sentQuestionCount++;
            counters.openQuestionCount++;
            return failure;
        }
        if (failure == Reason.UNREACHABLE) {
            writer.storeFailure(cache, end, failure);
        }
        questions.freeSlot();
        return failure;
    }

    void reportInvalidAnswer() {
        source.reportInvalidAnswer();
    }

    private void deriveIds(int first, int count, Directory directory) {
        for (int index = 0; index < count; index++) {
            questions.selectSlot(unsentLookups.getInt(first + index));
            LeafAddress address = questions.locateLeaf(directory);
            proofLengths[index] = address.getProofLength();
            idBatch.addLookup(
                    address,
                    TokenKind.LINK,
                    questions.getLong(OpenQuestions.FIRST_HALF),
                    questions.getLong(OpenQuestions.SECOND_HALF),
                    ids,
                    index * LookupIdBatch.ID_LENGTH);
        }
        idBatch.writeIds();
    }

    /** Sends the selected lookup, which had {@code index} in {@link #deriveIds}. */
    private void sendLookup(int index) {
        int offset = index * LookupIdBatch.ID_LENGTH;
        if (source.requestSealedAnswer(
                questions.getInt(OpenQuestions.PROVER),
                questions.getInt(OpenQuestions.EPOCH),
                (long) Sha256.LONG.get(ids, offset),
                (long) Sha256.LONG.get(ids, offset + Long.BYTES),
                proofLengths[index],
                questions.getSlot())) {
            counters.sentQuestionCount++;
            return;
        }
        try (CacheLock lock = new CacheLock()) {
            lock.lockCache(questions.getOwner().cache());
            writer.writeMiss(false);
        }
    }

    /** Repeats the selected question, which stays selected. Returns whether it was sent. */
    private boolean repeatWithoutTokens(int end) {
        int slot = questions.getSlot();
        Reason failure =
                sendQuestion(questions.getOwner(), end, NO_TOKENS, 0, questions.getInt(OpenQuestions.TOKEN_HASH));
        questions.selectSlot(slot);
        return failure == Reason.NONE;
    }
}
