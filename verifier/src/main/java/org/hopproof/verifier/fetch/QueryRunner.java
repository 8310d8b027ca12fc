package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.cache.LinkState;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link LinkQuery} objects of one event loop: looks up sealed answers, asks the prover after a miss, stores
 * the outcomes in the querier's cache and resumes the waiting requests. Confined to that event loop.
 *
 * <p>A not_provider answer leaves its hop unproven, so the query asks the other end at once. A question with link tokens
 * tells the prover to refuse unless one is valid, so a forged token spends no budget. The query then sends a question
 * without a token.
 */
public final class QueryRunner implements AnswerListener, SealedAnswerOpener.Listener {
    /** The bits of a link's owner that hold the id of its query, plus one. The loop's index is above them. */
    private static final int QUERY_BITS = 23;

    /** Bounds the memory of the questions in flight, whatever the transport accepts. */
    private static final int MAX_QUERY_COUNT = 1 << 15;

    /** How long a failed question is not repeated. Longer than the deadline, so that no request asks in a loop. */
    static final int FAILURE_CACHE_MILLIS = 250;

    /** How long a network that has refused the question about its own leaf, as release 0.2.0 does, is not asked again. */
    private static final int OWN_LEAF_REFUSAL_MILLIS = 30_000;

    /** How long refreshes wait for a bundle that the relay awaits, before they ask its prover. */
    private static final int MAX_BUNDLE_WAIT_MILLIS = 900;

    /** A new epoch starts no wait this soon after the last, or a network that keeps committing would never be asked. */
    private static final int BUNDLE_WAIT_INTERVAL_MILLIS = 3_000;

    /** By directory index: the epoch of the last awaited bundle (upper half), and when it was first awaited. */
    private final Int2LongOpenHashMap awaitedBundles = new Int2LongOpenHashMap();

    private final SealedAnswerOpener opener;
    private final LiveAnswerBatch liveAnswers;
    private final int loopIndex;
    private final QuestionSender sender;
    private final Waiters waiters;
    private final FetchCounters counters = new FetchCounters();
    private final Pool<LinkQuery> queries = new Pool<>(LinkQuery::new);
    private final AnswerChecker checker = new AnswerChecker();
    private final Question question = new Question();
    private final LongArrayList readyWaiters = new LongArrayList();

    private final LogReader log;
    final TokenSearcher searcher;

    public QueryRunner(int loopIndex, LogReader log, AnswerSources sources, Waiters waiters) {
        this.loopIndex = loopIndex;
        this.log = log;
        this.waiters = waiters;
        sender = sources.senderFactory().createSender(sources.eventLoop(), this);
        opener = new SealedAnswerOpener(log, queries, sources, this);
        liveAnswers = new LiveAnswerBatch(log, queries, this::handleAnswer);
        searcher = new TokenSearcher(log, sender, waiters, counters);
    }

    public FetchCounters getCounters() {
        return counters;
    }

    boolean isFull() {
        return queries.getAcquiredCount() >= MAX_QUERY_COUNT;
    }

    /** Returns the query that owns {@code link}, if it runs on this event loop. */
    @Nullable
    LinkQuery findQuery(LinkState link) {
        return link.owner != LinkState.NO_OWNER && link.owner >>> QUERY_BITS == loopIndex
                ? queries.get((link.owner & (1 << QUERY_BITS) - 1) - 1)
                : null;
    }

    /** Claims {@code link} for a new query. Returns null if the entry has changed since it was loaded. */
    @Nullable
    LinkQuery openQuery(Querier querier, LinkState link) {
        LinkQuery query = queries.acquire();
        query.reset(querier, link);
        query.isBackground = true;
        query.link.owner = loopIndex << QUERY_BITS | query.id + 1;
        if (querier.cache().claimLink(query.link)) {
            return query;
        }
        queries.release(query.id);
        return null;
    }

    /** Has the event loop that owns {@code link} look up {@code end}, in case its query waits for a silent prover. */
    void forwardLookup(Querier querier, LinkState link, int end, long firstHalf, long secondHalf) {
        long key = link.key;
        waiters.executeOnLoop(
                link.owner >>> QUERY_BITS, runner -> runner.addLookup(querier, key, end, firstHalf, secondHalf));
    }

    private void addLookup(Querier querier, long key, int end, long firstHalf, long secondHalf) {
        log.refresh();
        LinkState link = new LinkState();
        LinkQuery query = querier.cache().loadLink(key, link) ? findQuery(link) : null;
        if (query == null || query.getEnd(end).isLookingUp) {
            return;
        }
        LinkQuery.End asked = query.getEnd(end);
        if (!asked.isInFlight) {
            // A miss is followed by a live question, which must not lack the route's token.
            asked.setLinkTokens(new long[] {firstHalf}, 1);
            asked.wereTokensRefused = false;
        }
        asked.firstHalf = firstHalf;
        asked.secondHalf = secondHalf;
        startLookup(query, end);
    }

    public int getQueueDelayMillis() {
        return sender.getQueueDelayMillis();
    }

    /** Returns the round trip to the network at {@code index}, or 0 if it cannot be asked. */
    public int getRoundTripMillis(int index) {
        Directory directory = log.getDirectory();
        return index < directory.getSize() ? sender.getRoundTripMillis(directory, index) : 0;
    }

    @Override
    public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
        if (TokenSearcher.isSearchTag(tag)) {
            searcher.handleOutcome(tag, Reason.NONE);
        } else {
            liveAnswers.addAnswer(tag, answerToken, bytes, offset, openingLength);
        }
    }

    @Override
    public void onAnswerBatchEnd() {
        liveAnswers.checkAnswers();
    }

    private void handleAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength, boolean isValid) {
        LinkQuery query = queries.get(tag >> 1);
        int end = tag & 1;
        LinkQuery.End asked = endQuestion(query, end);
        try {
            Directory directory = log.getDirectory();
            if (directory.getEpoch(query.link.getIndex(end)) != asked.epoch) {
                // Superseded in flight: the waiting requests ask again.
                return;
            }
            if (!isValid) {
                storeFailure(query, end, Reason.BAD_PROOF);
                return;
            }
            checker.storeAnswer(query, end, directory, bytes, offset, openingLength);
            counters.verifiedAnswerCount++;
            query.link.setAnswerToken(end, answerToken);
            query.link.setTokenHash(end, asked.tokenHash);
            if (asked.hasClaim) {
                completeClaims(query, end);
            }
        } finally {
            publishOutcome(query, end, true);
        }
    }

    @Override
    public void onFailure(int tag, Reason reason) {
        if (TokenSearcher.isSearchTag(tag)) {
            searcher.handleOutcome(tag, reason);
            return;
        }
        LinkQuery query = queries.get(tag >> 1);
        int end = tag & 1;
        LinkQuery.End asked = endQuestion(query, end);
        try {
            if (reason == Reason.BUDGET_EXCEEDED && asked.requiresToken) {
                asked.wereTokensRefused = true;
                // A remembered link token that was refused is forgotten.
                query.link.setAnswerToken(end, query.link.getAnswerToken(end));
                if (hasLeaf(query.link, end) && sendQuestion(query, end) == Reason.NONE) {
                    return;
                }
            }
            boolean lacksClaim = reason == Reason.BUDGET_EXCEEDED && query.link.isOwnLeaf();
            storeFailure(query, end, lacksClaim ? Reason.NO_COMMITMENT : reason);
        } finally {
            publishOutcome(query, end, !asked.isPending());
        }
    }

    /** Returns whether {@code end} has a commitment with a leaf for the other end. */
    boolean hasLeaf(LinkState link, int end) {
        Directory directory = log.getDirectory();
        int index = link.getIndex(end);
        return index < directory.getSize()
                && directory.getEpoch(index) != 0
                && link.getIndex(1 - end) < directory.getLeafCount(index);
    }

    Reason getRecentFailure(LinkState link, int end, boolean isBackground) {
        long word = link.getWord(end);
        Reason failure = LinkEnd.getFailure(word);
        int cacheMillis = failure == Reason.NO_COMMITMENT ? OWN_LEAF_REFUSAL_MILLIS : FAILURE_CACHE_MILLIS;
        // The absolute value, because another event loop may have read the clock later than this one.
        return failure != Reason.NONE
                        && (isBackground || (word & LinkEnd.AWAITED) == 0)
                        && Math.abs((long) ((int) log.getNowMillis() - link.failureMillis)) < cacheMillis
                        && LinkEnd.getEpoch(word) == log.getDirectory().getEpoch(LinkEnd.getIndex(word))
                ? failure
                : Reason.NONE;
    }

    static boolean hasFailedForLackOfToken(long word) {
        return LinkEnd.getFailure(word) == Reason.BUDGET_EXCEEDED || (word & LinkEnd.FAILED_WITHOUT_TOKEN) != 0;
    }

    Reason requestAnswer(LinkQuery query, int end) {
        return startLookup(query, end) ? Reason.NONE : sendQuestion(query, end);
    }

    /** An end with a current answer is asked only for its peer claim, which takes a live question. */
    boolean startLookup(LinkQuery query, int end) {
        LinkQuery.End asked = query.getEnd(end);
        asked.isLookingUp = asked.secondHalf != 0
                && !query.link.isOwnLeaf()
                && getAnswer(query, end) == Answer.NONE
                && opener.startLookup(query, end);
        asked.secondHalf = 0;
        asked.hasLookedUp |= asked.isLookingUp;
        counters.sentQuestionCount += asked.isLookingUp ? 1 : 0;
        counters.openLookupCount += asked.isLookingUp ? 1 : 0;
        return asked.isLookingUp;
    }

    private Answer getAnswer(LinkQuery query, int end) {
        return LinkEnd.getCurrentAnswer(query.link.getWord(end), log.getDirectory());
    }

    @Override
    public void onOpening(LinkQuery query, int end, byte[] bytes, int offset, int openingLength) {
        LinkQuery.End asked = query.getEnd(end);
        asked.isLookingUp = false;
        counters.openLookupCount--;
        try {
            if (log.getDirectory().getEpoch(query.link.getIndex(end)) != asked.lookupEpoch
                    || getAnswer(query, end) != Answer.NONE) {
                return;
            }
            checker.storeSealedAnswer(query, end, bytes, offset, openingLength);
            counters.verifiedAnswerCount++;
            if (query.link.getAnswerToken(end) == 0) {
                query.link.setLinkToken(end, asked.firstHalf);
            }
            if (getAnswer(query, end) != Answer.PROVIDER && getAnswer(query, 1 - end) == Answer.NONE) {
                continueWithEnd(query, 1 - end);
            }
        } finally {
            publishOutcome(query, end, true);
        }
    }

    @Override
    public void onMiss(LinkQuery query, int end, boolean isAwaited) {
        LinkQuery.End asked = query.getEnd(end);
        LinkState link = query.link;
        asked.isLookingUp = false;
        counters.openLookupCount--;
        try {
            if (asked.isInFlight
                    || log.getDirectory().getEpoch(link.getIndex(end)) != asked.lookupEpoch
                    || getAnswer(query, end) != Answer.NONE
                    || (getRecentFailure(link, end, false) != Reason.NONE
                            && !hasFailedForLackOfToken(link.getWord(end)))) {
                return;
            }
            if (isAwaited && query.isBackground && mayAwaitBundle(link.getIndex(end), asked.lookupEpoch)) {
                link.setWord(
                        end,
                        LinkEnd.addFailure(link.getWord(end), asked.lookupEpoch, Reason.TIMEOUT) | LinkEnd.AWAITED);
                link.failureMillis = (int) log.getNowMillis();
                return;
            }
            Reason failure = sendQuestion(query, end);
            if (failure != Reason.NONE) {
                storeFailure(query, end, failure);
            } else if (getAnswer(query, 1 - end) == Answer.NONE
                    && getRoundTripMillis(link.getIndex(0)) + getRoundTripMillis(link.getIndex(1))
                            > query.maxTwoRoundsMillis) {
                continueWithEnd(query, 1 - end);
            }
        } finally {
            publishOutcome(query, end, !asked.isPending());
        }
    }

    private boolean mayAwaitBundle(int index, int epoch) {
        int nowMillis = (int) log.getNowMillis();
        long wait = awaitedBundles.get(index);
        if (wait == 0
                || (wait >>> 32 != epoch
                        && Integer.toUnsignedLong(nowMillis - (int) wait) >= BUNDLE_WAIT_INTERVAL_MILLIS)) {
            awaitedBundles.put(index, (long) epoch << 32 | Integer.toUnsignedLong(nowMillis));
        }
        return Integer.toUnsignedLong(nowMillis - (int) awaitedBundles.get(index)) < MAX_BUNDLE_WAIT_MILLIS;
    }

    /** Sends the candidates unless they were refused. */
    private Reason sendQuestion(LinkQuery query, int end) {
        Directory directory = log.getDirectory();
        LinkState link = query.link;
        LinkQuery.End asked = query.getEnd(end);
        int tokenCount = asked.wereTokensRefused ? 0 : asked.linkTokenCount;
        LinkQuery.describeQuestion(question, query.querier, link, end, directory);
        question.answerToken = link.getAnswerToken(end);
        // Release 0.2.0 would charge a question about its own leaf, and refuses it for free with this flag.
        question.requiresToken = tokenCount > 0 || link.isOwnLeaf();
        for (int index = 0; index < Question.LINK_TOKEN_COUNT; index++) {
            question.linkTokens[index] = index < tokenCount ? asked.getLinkToken(index) : 0;
        }
        asked.epoch = question.proverEpoch;
        Reason failure = sender.sendQuestion(directory, link.getIndex(end), question, query.id << 1 | end);
        if (failure == Reason.NONE) {
            asked.leafCount = directory.getLeafCount(link.getIndex(end));
            asked.subjectEpoch = question.subjectEpoch;
            asked.requiresToken = tokenCount > 0;
            asked.hasClaim = false;
            asked.isInFlight = true;
            counters.sentQuestionCount++;
            counters.openQuestionCount++;
        }
        return failure;
    }

    private LinkQuery.End endQuestion(LinkQuery query, int end) {
        LinkQuery.End asked = query.getEnd(end);
        asked.isInFlight = false;
        counters.endedQuestionCount++;
        counters.openQuestionCount--;
        log.refresh();
        return asked;
    }

    /** Continues after a not_provider answer, until the claims of both ends have been tried together. */
    private void completeClaims(LinkQuery query, int end) {
        LinkQuery.End asked = query.getEnd(end);
        LinkQuery.End other = query.getEnd(1 - end);
        if (LinkEnd.getCurrentAnswer(query.link.getWord(1 - end), log.getDirectory()) == Answer.PROVIDER) {
            return;
        }
        if (other.hasClaim && other.epoch == asked.subjectEpoch && other.subjectEpoch == asked.epoch) {
            checker.openClaims(query);
        } else {
            continueWithEnd(query, 1 - end);
        }
    }

    /** Requests the answer of {@code end} before any request has asked for it, if a route allows that. */
    private void continueWithEnd(LinkQuery query, int end) {
        LinkQuery.End next = query.getEnd(end);
        if (next.isInFlight && !next.isLookingUp) {
            startLookup(query, end);
        } else if (!next.isPending()
                && next.isAllowed
                && hasLeaf(query.link, end)
                && getRecentFailure(query.link, end, query.isBackground) == Reason.NONE) {
            next.wereTokensRefused = false;
            if (requestAnswer(query, end) == Reason.UNREACHABLE) {
                storeFailure(query, end, Reason.UNREACHABLE);
            }
        }
    }

    void storeFailure(LinkQuery query, int end, Reason reason) {
        counters.failedQuestionCounts[reason.ordinal()]++;
        LinkQuery.End asked = query.getEnd(end);
        long word = LinkEnd.addFailure(query.link.getWord(end), asked.epoch, reason);
        word |= asked.linkTokenCount == 0 || asked.wereTokensRefused ? LinkEnd.FAILED_WITHOUT_TOKEN : 0;
        query.link.setWord(end, word);
        if (hasFailedForLackOfToken(word)) {
            query.link.setTokenHash(end, asked.tokenHash);
        }
        query.link.failureMillis = (int) log.getNowMillis();
    }

    private void publishOutcome(LinkQuery query, int end, boolean resumesWaiters) {
        LinkQuery.End asked = query.getEnd(end);
        // A resumed request may reuse this query, so the waiters are moved out first.
        readyWaiters.clear();
        if (resumesWaiters) {
            for (int index = 0; index < asked.waiterCount; index++) {
                readyWaiters.add(asked.getWaiter(index));
            }
            asked.waiterCount = 0;
        }
        storeLink(query);
        for (int index = 0; index < readyWaiters.size(); index++) {
            waiters.resumeRequest(readyWaiters.getLong(index));
        }
    }

    /** Writes the query's link to the cache, and closes the query if it has no question in flight. */
    void storeLink(LinkQuery query) {
        if (query.isIdle()) {
            query.link.owner = LinkState.NO_OWNER;
            queries.release(query.id);
        }
        LongArrayList otherLoopsWaiters = query.querier.cache().storeLink(query.link);
        for (int index = 0; otherLoopsWaiters != null && index < otherLoopsWaiters.size(); index++) {
            waiters.resumeRequest(otherLoopsWaiters.getLong(index));
        }
    }
}
