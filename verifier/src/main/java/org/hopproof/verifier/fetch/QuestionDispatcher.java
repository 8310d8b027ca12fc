package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.sealed.LookupIdBatch;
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
    /** In place of the waiter of a lookup whose path is already in its end's list. */
    public static final long NO_WAITER = 0;

    /** Bounds the memory of the questions in flight, whatever the transport accepts. */
    private static final int MAX_QUESTION_COUNT = 1 << 16;

    private static final long[] NO_TOKENS = {};

    public final FetchCounters counters = new FetchCounters();
    public final TokenSearcher searcher;
    private final LogReader log;
    private final SlotTable<OpenQuestion, Querier> questions = new SlotTable<>(OpenQuestion::new);
    private final OutcomeWriter writer;
    private final QuestionSender sender;
    private final SealedAnswerSource source;
    private final Question question = new Question();
    private final IntArrayList unsentLookups = new IntArrayList();
    private final LookupIdBatch idBatch = new LookupIdBatch(LaneSelector.Mode.AUTOMATIC);
    private final byte[] ids = new byte[LookupIdBatch.CAPACITY * LookupIdBatch.ID_LENGTH];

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
        AnswerCache cache = querier.getCache();
        question.querier = querier.getAsn();
        question.prover = cache.getAsn(end);
        question.subject = cache.getAsn(end ^ 1);
        int proverIndex = LinkEnd.getIndex(cache.getWord(end));
        question.proverEpoch = directory.getEpoch(proverIndex);
        question.rootPrefix = Question.getRootPrefix(directory.getRoot(proverIndex));
        question.subjectEpoch = directory.getEpoch(LinkEnd.getIndex(cache.getWord(end ^ 1)));
    }

    /** See {@link SlotTable#retainOwner}. */
    public void retainQuerier(Querier querier) {
        questions.retainOwner(querier);
    }

    public void releaseQuerier(Querier querier) {
        questions.releaseOwner(querier);
    }

    /** Loads the records of the next {@code count} questions into the core's cache. The caller must keep the result. */
    public int prefetchFreeQuestions(int count) {
        int sum = 0;
        for (int index = 0, endIndex = questions.countFreeSlots(count); index < endIndex; index++) {
            sum += questions.peekFreeSlot(index).prefetchFields();
        }
        return sum;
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

    /**
     * Queues the lookup of the sealed answer of {@code end} for {@link #sendLookups}. Its outcome reaches {@code waiter}. It
     * becomes the end's shared lookup, with {@code hash}, unless there is one; its miss then reaches no other waiter.
     */
    public void addLookup(Querier querier, int end, long firstHalf, long secondHalf, int hash, long waiter) {
        AnswerCache cache = querier.getCache();
        OpenQuestion lookup = addQuestion(querier, end);
        lookup.isOfNewLink = false;
        lookup.isShared = !cache.hasFlag(end, AnswerCache.LOOKING_UP);
        if (lookup.isShared) {
            cache.startLookup(end, hash);
        }
        queueLookup(lookup, firstHalf, secondHalf, waiter);
    }

    /** Like {@link #addLookup}, for the {@code end} that {@link AnswerCache#addLinkWithLookup} has returned. */
    public void addFirstLookup(
            Querier querier,
            int end,
            int prover,
            int proverIndex,
            int subject,
            int subjectIndex,
            long firstHalf,
            long secondHalf,
            long waiter) {
        OpenQuestion lookup = questions.allocateSlot(querier);
        lookup.setEnd(prover, proverIndex, subject, subjectIndex, end, log);
        lookup.needsProof = querier.hasEvidence();
        lookup.isOfNewLink = true;
        lookup.isShared = true;
        queueLookup(lookup, firstHalf, secondHalf, waiter);
    }

    private OpenQuestion addQuestion(Querier querier, int end) {
        AnswerCache cache = querier.getCache();
        OpenQuestion added = questions.allocateSlot(querier);
        added.needsProof = querier.hasEvidence();
        added.setEnd(
                cache.getAsn(end),
                LinkEnd.getIndex(cache.getWord(end)),
                cache.getAsn(end ^ 1),
                LinkEnd.getIndex(cache.getWord(end ^ 1)),
                end,
                log);
        return added;
    }

    private void queueLookup(OpenQuestion lookup, long firstHalf, long secondHalf, long waiter) {
        lookup.kind = AnswerCache.LOOKING_UP;
        lookup.firstHalf = firstHalf;
        lookup.secondHalf = secondHalf;
        lookup.waiter = waiter;
        unsentLookups.add(lookup.index);
        counters.openLookupCount++;
    }

    /** Sends the queued lookups. One that no relay takes is a miss at once. The log must not have been refreshed since. */
    public void sendLookups() {
        int count = unsentLookups.size();
        for (int first = 0; first < count; first += LookupIdBatch.CAPACITY) {
            int batchSize = Math.min(LookupIdBatch.CAPACITY, count - first);
            deriveIds(first, batchSize);
            for (int index = 0; index < batchSize; index++) {
                sendLookup(questions.getSlot(unsentLookups.getInt(first + index)), index);
            }
        }
        unsentLookups.clear();
    }

    /**
     * Asks {@code end} with the first {@code tokenCount} of {@code tokens}, and returns why that failed or {@link
     * Reason#NONE}. With any, the prover must refuse unless one is valid, so that a forged token spends no budget.
     */
    public Reason sendQuestion(Querier querier, int end, long[] tokens, int tokenCount, int tokenHash) {
        return sendQuestion(querier, end, tokens, tokenCount, tokenHash, false);
    }

    /** Asks {@code end} for no path. The prover must refuse unless the answer token is valid, and a failure is not cached. */
    Reason sendRefresh(Querier querier, int end) {
        return sendQuestion(querier, end, NO_TOKENS, 0, querier.getCache().getTokenHash(end), true);
    }

    private Reason sendQuestion(
            Querier querier, int end, long[] tokens, int tokenCount, int tokenHash, boolean isRefresh) {
        Directory directory = log.getDirectory();
        AnswerCache cache = querier.getCache();
        describeQuestion(question, querier, end, directory);
        question.answerToken = cache.getAnswerToken(end);
        question.requiresToken = tokenCount > 0 || isRefresh;
        for (int index = 0; index < Question.LINK_TOKEN_COUNT; index++) {
            question.linkTokens[index] = index < tokenCount ? tokens[index] : 0;
        }
        int kind = question.requiresToken ? AnswerCache.ASKING_WITH_TOKEN : AnswerCache.ASKING_WITHOUT_TOKEN;
        OpenQuestion sent = addQuestion(querier, end);
        sent.kind = kind;
        sent.isRefresh = isRefresh;
        sent.tokenHash = tokenHash;
        sent.subjectEpoch = question.subjectEpoch;
        sent.tokenCount = tokenCount;
        Reason failure = sender.sendQuestion(directory, sent.proverIndex, question, sent.index);
        if (failure == Reason.NONE) {
            cache.setFlags(end, kind, true);
            cache.getClaims().removeClaim(question.prover, question.subject);
            counters.sentQuestionCount++;
            counters.openQuestionCount++;
            return failure;
        }
        if (failure == Reason.UNREACHABLE && !isRefresh) {
            writer.storeFailure(sent, cache, end, failure);
        }
        questions.freeSlot(sent, querier);
        return failure;
    }

    void reportInvalidAnswer() {
        source.reportInvalidAnswer();
    }

    private void deriveIds(int first, int count) {
        for (int index = 0; index < count; index++) {
            OpenQuestion lookup = questions.getSlot(unsentLookups.getInt(first + index));
            idBatch.addLookup(
                    lookup.address,
                    lookup.getTokenKind(),
                    lookup.getBareFirstHalf(),
                    lookup.secondHalf,
                    ids,
                    index * LookupIdBatch.ID_LENGTH);
        }
        idBatch.writeIds();
    }

    /** Sends {@code lookup}, which had {@code index} in {@link #deriveIds}. */
    private void sendLookup(OpenQuestion lookup, int index) {
        int offset = index * LookupIdBatch.ID_LENGTH;
        if (source.requestSealedAnswer(
                lookup.prover,
                lookup.epoch,
                (long) Sha256.LONG.get(ids, offset),
                (long) Sha256.LONG.get(ids, offset + Long.BYTES),
                lookup.address.getProofLength(),
                lookup.index)) {
            counters.sentQuestionCount++;
            return;
        }
        try (CacheLock lock = new CacheLock()) {
            lock.lockCache(lookup.getOwner().getCache());
            writer.writeMiss(lookup, false);
        }
    }

    private boolean repeatWithoutTokens(OpenQuestion refused, int end) {
        return sendQuestion(refused.getOwner(), end, NO_TOKENS, 0, refused.tokenHash) == Reason.NONE;
    }
}
