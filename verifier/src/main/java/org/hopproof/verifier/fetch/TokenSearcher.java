package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;
import org.hopproof.verifier.cache.LinkState;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which of a route's candidate link tokens a prover accepts. A search does not own its link, so any number
 * run beside each other and beside the link's {@link LinkQuery}: forged candidates delay only their own route. Its
 * questions require a token, so they spend no budget. Confined to one event loop.
 */
final class TokenSearcher {
    private static final int TAG_FLAG = 1 << 30;

    /** Bounds the memory of the searches to 4 MiB. */
    private static final int MAX_TOTAL_WEIGHT = 1 << 19;

    /** How long the outcome of a search serves other routes and retries with the same candidates. */
    private static final int RESULT_CACHE_MILLIS = 10_000;

    /** One list of candidates for one end of a link. */
    static final class Search {
        /** The candidates of the question that was answered; empty if there was none. */
        long[] acceptedTokens = {};

        /** Why some candidates were neither accepted nor refused. */
        Reason failure = Reason.NONE;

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

        boolean isFinished() {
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

    /** Returns the running or finished search of {@code candidates}, if there is one. */
    @Nullable
    Search findSearch(Querier querier, LinkState link, int end, LongArrayList candidates) {
        Search search = searches.getAndMoveToLast(hashSearch(querier, link, end, candidates));
        return search == null || search.expiryMillis <= log.getNowMillis() ? null : search;
    }

    /** Returns the finished search of {@code candidates}, or null if {@code request} now waits for it or is blocked. */
    @Nullable
    Search awaitSearch(AnswerRequest request, LinkState link, int end, LongArrayList candidates) {
        Search search = findSearch(request.querier, link, end, candidates);
        if (search == null) {
            search = new Search(candidates.toLongArray());
            Search expired = searches.put(hashSearch(request.querier, link, end, candidates), search);
            totalWeight += search.weight - (expired == null ? 0 : expired.weight);
            while (totalWeight > MAX_TOTAL_WEIGHT) {
                Search evicted = searches.removeFirst();
                totalWeight -= evicted.weight;
                evicted.discardUnsentCandidates();
            }
        }
        if (request.maySend) {
            sendCandidates(search, request.querier, link, end);
        }
        if (search.isFinished()) {
            return search;
        }
        if (search.inFlightCount == 0) {
            request.isBlocked = true;
        } else {
            search.waiters.add(request.handle);
            request.awaitedAnswerCount++;
        }
        return null;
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
            long[] handles = search.waiters.toLongArray();
            search.waiters.clear();
            search.waiters.trim();
            // The question that follows the search must not wait for a silent prover.
            Arrays.stream(handles).forEach(waiters::interruptRequest);
        }
    }

    /** Sends all unsent candidates at once, as far as the transport accepts them. */
    private void sendCandidates(Search search, Querier querier, LinkState link, int end) {
        Directory directory = log.getDirectory();
        LinkQuery.describeQuestion(question, querier, link, end, directory);
        question.requiresToken = true;
        while (search.sentTokenCount < search.candidates.length) {
            int tokenEnd = Math.min(search.candidates.length, search.sentTokenCount + Question.LINK_TOKEN_COUNT);
            long[] tokens = Arrays.copyOfRange(search.candidates, search.sentTokenCount, tokenEnd);
            Arrays.setAll(question.linkTokens, index -> index < tokens.length ? tokens[index] : 0);
            int tag = TAG_FLAG | (nextTag++ & (TAG_FLAG - 1));
            Reason failure = sender.sendQuestion(directory, link.getIndex(end), question, tag);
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
        search.expiryMillis = log.getNowMillis()
                + (search.failure == Reason.NONE ? RESULT_CACHE_MILLIS : QueryRunner.FAILURE_CACHE_MILLIS);
    }

    private long hashSearch(Querier querier, LinkState link, int end, LongArrayList candidates) {
        long hash = SecretHash.addWord(SecretHash.addWord(0, link.key), end);
        hash = SecretHash.addWord(
                hash, ((long) querier.asn() << 32) + log.getDirectory().getEpoch(link.getIndex(end)));
        return AnswerFetcher.mixTokens(hash, candidates);
    }
}
