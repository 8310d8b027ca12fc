package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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

    /** The searches without a question in flight that are kept. Each takes about 250 bytes. */
    private static final int MAX_IDLE_COUNT = 1 << 14;

    /** How long the outcome of a search serves other routes and retries with the same candidates. */
    private static final int RESULT_CACHE_MILLIS = 10_000;

    /** One list of candidates for one end of a link. */
    public static final class Search {
        /** The candidates of the question that was answered; empty if there was none. */
        public long[] acceptedTokens = {};

        /** Why some candidates were neither accepted nor refused. */
        public Reason failure = Reason.NONE;

        private final LongArrayList waiters = new LongArrayList(1);
        private final long key;

        /** The candidates themselves come with each {@link #continueSearch}. */
        private int unsentTokenCount;

        private int inFlightCount;
        private long expiryMillis = Long.MAX_VALUE;

        private Search(long key, int candidateCount) {
            this.key = key;
            unsentTokenCount = candidateCount;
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
    }

    private record Probe(Search search, long[] tokens) {}

    private final LogReader log;
    private final QuestionSender sender;
    private final Waiters waiters;
    private final FetchCounters counters;
    private final Question question = new Question();

    /** The unfinished searches with a question in flight. Paths wait for them, so only the transport limits their number. */
    private final Long2ObjectOpenHashMap<Search> activeSearches = new Long2ObjectOpenHashMap<>();

    /** All other searches, least recently used first. */
    private final Long2ObjectLinkedOpenHashMap<Search> idleSearches = new Long2ObjectLinkedOpenHashMap<>();

    private final Int2ObjectOpenHashMap<Probe> probesByTag = new Int2ObjectOpenHashMap<>();
    private int nextTag;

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
        Search search = activeSearches.getOrDefault(hash, idleSearches.get(hash));
        if (search == null || search.expiryMillis <= log.getNowMillis()) {
            search = new Search(hash, candidates.size());
        }
        sendCandidates(search, candidates, LinkEnd.getIndex(querier.getCache().getWord(end)));
        storeSearch(search);
        return search;
    }

    private void storeSearch(Search search) {
        if (search.isInFlight() && !search.isFinished()) {
            idleSearches.remove(search.key);
            activeSearches.put(search.key, search);
            return;
        }
        activeSearches.remove(search.key);
        idleSearches.putAndMoveToLast(search.key, search);
        if (idleSearches.size() > MAX_IDLE_COUNT) {
            idleSearches.removeFirst();
        }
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
            storeSearch(search);
            search.waiters.forEach(waiter -> waiters.wakeWaiter(waiter, Waiters.CHANGED, 0));
            search.waiters.clear();
            search.waiters.trim();
        }
    }

    /** Sends all unsent candidates at once, as far as the transport accepts them. */
    private void sendCandidates(Search search, LongArrayList candidates, int proverIndex) {
        question.requiresToken = true;
        while (search.unsentTokenCount > 0) {
            long[] tokens = new long[Math.min(search.unsentTokenCount, Question.LINK_TOKEN_COUNT)];
            candidates.getElements(candidates.size() - search.unsentTokenCount, tokens, 0, tokens.length);
            Arrays.setAll(question.linkTokens, index -> index < tokens.length ? tokens[index] : 0);
            int tag = TAG_FLAG | (nextTag++ & (TAG_FLAG - 1));
            Reason failure = sender.sendQuestion(log.getDirectory(), proverIndex, question, tag);
            if (failure == Reason.OVERLOADED) {
                return;
            }
            if (failure != Reason.NONE) {
                search.failure = failure;
                search.unsentTokenCount = 0;
                finishIfComplete(search);
                return;
            }
            probesByTag.put(tag, new Probe(search, tokens));
            search.unsentTokenCount -= tokens.length;
            search.inFlightCount++;
            counters.sentQuestionCount++;
            counters.openQuestionCount++;
        }
    }

    private void finishIfComplete(Search search) {
        if (search.inFlightCount == 0 && search.unsentTokenCount == 0) {
            finishSearch(search);
        }
    }

    private void finishSearch(Search search) {
        search.unsentTokenCount = 0;
        search.expiryMillis =
                log.getNowMillis() + (search.failure == Reason.NONE ? RESULT_CACHE_MILLIS : FAILURE_CACHE_MILLIS);
    }
}
