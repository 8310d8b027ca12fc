package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.verdict.Reason;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;
import org.hopproof.verifier.cache.LinkEnd;

/**
 * Finds out which of a route's candidate link tokens a prover accepts. Any number of searches
 * run beside each other and beside the link's own question: forged candidates delay only their own route. Its
 * questions require a token, so they spend no budget. Confined to one event loop.
 */
public final class TokenSearcher {
    /** How long a failed question is not repeated. Longer than the deadline, so that no path asks in a loop. */
    public static final int FAILURE_CACHE_MILLIS = 250;

    private static final int TAG_FLAG = 1 << 30;

    /** Bounds the memory of the searches to 4 MiB. */
    private static final int MAX_TOTAL_WEIGHT = 1 << 19;

    /** How long the outcome of a search serves other routes and retries with the same candidates. */
    private static final int RESULT_CACHE_MILLIS = 10_000;

    /** One list of candidates for one end of a link. */
    public static final class Search {
        /** The candidates of the question that was answered; empty if there was none. */
        public long[] acceptedTokens = {};

        /** Why some candidates were neither accepted nor refused. */
        public Reason failure = Reason.NONE;

        private final LongArrayList waiters = new LongArrayList(1);
        private final int weight;
        private long[] candidates;
        private int sentTokenCount;
        private int inFlightCount;
        private long expiryMillis = Long.MAX_VALUE;

        private Search(long[] candidates) {
            this.candidates = candidates;
            weight = Math.max(512, candidates.length);
        }

        public boolean isInFlight() {
            return inFlightCount > 0;
        }

        /** Wakes {@code waiter} when the search has finished or has no question in flight. */
        public void addWaiter(long waiter) {
            waiters.add(waiter);
        }

        public boolean isFinished() {
            return expiryMillis != Long.MAX_VALUE;
        }

        private void discardUnsentCandidates() {
            candidates = new long[0];
        }
    }

    private record Probe(Search search, long[] tokens) {}

    private final LogReader log;
    private final QuestionSender sender;
    private final Waiters waiters;
    private final FetchCounters counters;
    private final Question question = new Question();
    private final Long2ObjectLinkedOpenHashMap<Search> searches = new Long2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectOpenHashMap<Probe> probesByTag = new Int2ObjectOpenHashMap<>();
    private int nextTag;
    private int totalWeight;

    TokenSearcher(LogReader log, QuestionSender sender, Waiters waiters, FetchCounters counters) {
        this.log = log;
        this.sender = sender;
        this.waiters = waiters;
        this.counters = counters;
    }

    static boolean isSearchTag(int tag) {
        return (tag & TAG_FLAG) != 0;
    }

    public static long hashTokens(long seed, LongArrayList tokens) {
        long hash = seed;
        for (int index = 0; index < tokens.size(); index++) {
            hash = SecretHash.addWord(hash, tokens.getLong(index));
        }
        return SecretHash.finishHash(hash);
    }

    /** Returns the search of {@code candidates} at {@code end} of the querier's locked cache, and sends what it has not sent. */
    public Search continueSearch(Querier querier, int end, LongArrayList candidates) {
        QuestionDispatcher.describeQuestion(question, querier, end, log.getDirectory());
        long hash = SecretHash.addWord(0, (long) question.prover << 32 | Integer.toUnsignedLong(question.subject));
        hash = hashTokens(SecretHash.addWord(hash, ((long) question.querier << 32) + question.proverEpoch), candidates);
        Search search = searches.getAndMoveToLast(hash);
        if (search == null || search.expiryMillis <= log.getNowMillis()) {
            search = new Search(candidates.toLongArray());
            Search expired = searches.put(hash, search);
            totalWeight += search.weight - (expired == null ? 0 : expired.weight);
            while (totalWeight > MAX_TOTAL_WEIGHT) {
                Search evicted = searches.removeFirst();
                totalWeight -= evicted.weight;
                evicted.discardUnsentCandidates();
            }
        }
        sendCandidates(search, LinkEnd.getIndex(querier.cache().getWord(end)));
        return search;
    }

    /** Ends the question with {@code tag}. {@link Reason#NONE} means that it was answered. */
    void handleOutcome(int tag, Reason reason) {
        Probe probe = probesByTag.remove(tag);
        Search search = probe.search();
        counters.endedQuestionCount++;
        counters.openQuestionCount--;
        log.refresh();
        search.inFlightCount--;
        if (search.isFinished()) {
            return;
        }
        if (reason == Reason.NONE) {
            search.acceptedTokens = probe.tokens();
            search.failure = Reason.NONE;
            finishSearch(search);
        } else if (reason != Reason.BUDGET_EXCEEDED) {
            search.failure = reason;
        }
        finishIfComplete(search);
        if (search.isFinished() || search.inFlightCount == 0) {
            search.waiters.forEach(waiter -> waiters.wakeWaiter(waiter, Waiters.CHANGED));
            search.waiters.clear();
            search.waiters.trim();
        }
    }

    /** Sends all unsent candidates at once, as far as the transport accepts them. */
    private void sendCandidates(Search search, int proverIndex) {
        question.requiresToken = true;
        while (search.sentTokenCount < search.candidates.length) {
            int tokenEnd = Math.min(search.candidates.length, search.sentTokenCount + Question.LINK_TOKEN_COUNT);
            long[] tokens = Arrays.copyOfRange(search.candidates, search.sentTokenCount, tokenEnd);
            Arrays.setAll(question.linkTokens, index -> index < tokens.length ? tokens[index] : 0);
            int tag = TAG_FLAG | (nextTag++ & (TAG_FLAG - 1));
            Reason failure = sender.sendQuestion(log.getDirectory(), proverIndex, question, tag);
            if (failure == Reason.OVERLOADED) {
                return;
            }
            if (failure != Reason.NONE) {
                search.failure = failure;
                search.discardUnsentCandidates();
                finishIfComplete(search);
                return;
            }
            probesByTag.put(tag, new Probe(search, tokens));
            search.sentTokenCount = tokenEnd;
            search.inFlightCount++;
            counters.sentQuestionCount++;
            counters.openQuestionCount++;
        }
    }

    private void finishIfComplete(Search search) {
        if (search.inFlightCount == 0 && search.sentTokenCount >= search.candidates.length) {
            finishSearch(search);
        }
    }

    private void finishSearch(Search search) {
        search.discardUnsentCandidates();
        search.expiryMillis =
                log.getNowMillis() + (search.failure == Reason.NONE ? RESULT_CACHE_MILLIS : FAILURE_CACHE_MILLIS);
    }
}
