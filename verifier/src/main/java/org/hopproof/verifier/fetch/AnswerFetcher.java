package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.cache.LinkPrefetcher;
import org.hopproof.verifier.cache.LinkState;

/**
 * Looks up sealed answers, asks the prover after a miss, and stores the outcomes in the querier's cache.
 * Confined to one event loop.
 *
 * <p>The event loop that first needs a link claims it and opens a {@link LinkQuery}; requests on other loops wait for
 * that query. A not_provider answer leaves its hop unproven, so the query asks the other end at once.
 *
 * <p>A question with link tokens tells the prover to refuse unless one is valid, so a forged token spends no budget.
 * The query then sends a question without a token.
 * Candidates that could occupy the link for longer pass a {@link TokenSearcher} first.
 */
public final class AnswerFetcher implements AnswerListener, SealedAnswerOpener.Listener {
    /** The requests that wait for answers, on any event loop. */
    public interface Waiters {
        /** Reports that one of a request's questions has ended. */
        void resumeRequest(long handle);

        /** Like {@link #resumeRequest}, but the request, which is of this event loop, does not wait for its other questions. */
        void interruptRequest(long handle);

        /** Loads what resuming these requests of this event loop will read, and returns a value that depends on it. */
        long prefetchRequests(long[] handles, int count);
    }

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
    private final int loopIndex;
    private final LogReader log;
    private final QuestionSender sender;
    private final TokenSearcher searcher;
    private final Waiters waiters;
    private final FetchCounters counters = new FetchCounters();
    private final Pool<LinkQuery> queries = new Pool<>(LinkQuery::new);
    private final AnswerChecker checker = new AnswerChecker();
    private final Question question = new Question();
    private final LinkState loadedLink = new LinkState();
    private final LongArrayList linkTokens = new LongArrayList();
    private final LongArrayList readyWaiters = new LongArrayList();

    @SuppressWarnings("unused") // Written so that the compiler keeps the loads.
    private long prefetchSink;

    public AnswerFetcher(int loopIndex, LogReader log, AnswerSources sources, Waiters waiters) {
        this.loopIndex = loopIndex;
        this.log = log;
        this.waiters = waiters;
        sender = sources.senderFactory().createSender(sources.eventLoop(), this);
        opener = new SealedAnswerOpener(log, queries, sources, this);
        searcher = new TokenSearcher(log, sender, waiters, counters);
    }

    public FetchCounters getCounters() {
        return counters;
    }

    public int getQueueDelayMillis() {
        return sender.getQueueDelayMillis();
    }

    /** Returns the round trip to the network at {@code index}, or 0 if it cannot be asked. */
    public int getRoundTripMillis(int index) {
        Directory directory = log.getDirectory();
        return index < directory.getSize() ? sender.getRoundTripMillis(directory, index) : 0;
    }

    /**
     * Makes {@code request} wait for the answer of the end at {@code endIndex}. Returns why that answer is missing, or
     * {@link Reason#NONE} when the request waits or has a flag that says why not. Without {@code mayWait}, an answer
     * that could be asked for is missing with {@link Reason#TIMEOUT}.
     *
     * @param words gets the hop's {@link LinkEnd} words, if the link was not cached
     * @param needsClaim whether a cached answer is not enough, because its peer claim is needed
     */
    public Reason fetchAnswer(AnswerRequest request, int endIndex, long[] words, boolean needsClaim) {
        Directory directory = log.getDirectory();
        int prover = request.path.getEndAsn(endIndex);
        int subject = request.path.getEndAsn(endIndex ^ 1);
        LinkState link = loadedLink;
        boolean isListed = loadLink(request, prover, subject);
        int end = LinkState.getEnd(prover, subject);
        if (isListed) {
            words[endIndex] = link.getWord(end);
            words[endIndex ^ 1] = link.getWord(1 - end);
        }
        if (!isListed || !hasLeaf(link, end)) {
            end = LinkState.getEnd(prover, prover);
            if (!loadLink(request, prover, prover) || !hasLeaf(link, end)) {
                return Reason.NO_COMMITMENT;
            }
            Answer ownLeaf = LinkEnd.getCurrentAnswer(link.getWord(end), directory);
            if (ownLeaf == Answer.PROVIDER) {
                request.exclusionEpoch = LinkEnd.getEpoch(link.getWord(end));
                return Reason.NONE;
            }
            if (ownLeaf != Answer.NONE) {
                return Reason.NO_COMMITMENT;
            }
        } else if (!request.path.isSubjectAllowed(endIndex)) {
            return Reason.BUDGET_EXCEEDED;
        }
        boolean isOwnQuery = link.owner != LinkState.NO_OWNER && link.owner >>> QUERY_BITS == loopIndex;
        LinkQuery query = isOwnQuery ? queries.get((link.owner & (1 << QUERY_BITS) - 1) - 1) : null;
        if (query != null && query.getEnd(end).isPending()) {
            if (!request.mayWait) {
                return reportFailure(request, Reason.TIMEOUT);
            }
            query.isBackground &= request.isBackground;
            offerEnd(query, 1 - end, request, endIndex ^ 1);
            if (request.round == 0 && !query.getEnd(end).isLookingUp) {
                offerTokenPair(query.getEnd(end), request.path, endIndex);
                startLookup(query, end);
            }
            return awaitAnswer(request, query, end);
        }
        loadLinkTokens(request.path, endIndex, link, end, linkTokens);
        boolean hasNewTokens = !linkTokens.isEmpty() && hashTokens(linkTokens) != link.getTokenHash(end);
        if (needsClaim && query != null && query.getEnd(end).hasClaim && !hasNewTokens) {
            return Reason.NONE;
        }
        if (!needsClaim && LinkEnd.getCurrentAnswer(link.getWord(end), directory) != Answer.NONE) {
            request.isOutdated = true;
            return Reason.NONE;
        }
        Reason failure = getRecentFailure(link, end, request.isBackground);
        // Another route's failure, or its forged tokens, must not keep a new route from its own lookup.
        boolean hasLookup = request.round == 0
                && request.mayWait
                && !request.isBackground
                && !needsClaim
                && !link.isOwnLeaf()
                && (failure != Reason.NONE && failure != Reason.BUDGET_EXCEEDED)
                && hasTokenPair(request.path, endIndex);
        boolean mayTokensPass = hasNewTokens && hasFailedForLackOfToken(link.getWord(end));
        if (request.mayWait && (failure == Reason.NONE || mayTokensPass) && needsSearch(link, end, linkTokens)) {
            TokenSearcher.Search search = searcher.awaitSearch(request, link, end, linkTokens);
            if (search == null) {
                return Reason.NONE;
            }
            if (search.failure != Reason.NONE) {
                return reportFailure(request, search.failure);
            }
            mayTokensPass &= search.acceptedTokens.length > 0;
        }
        if (failure != Reason.NONE && !mayTokensPass && !hasLookup) {
            request.lacksLinkToken |= failure == Reason.BUDGET_EXCEEDED && (linkTokens.isEmpty() || hasNewTokens);
            return reportFailure(request, failure);
        }
        if (!request.mayWait) {
            return reportFailure(request, Reason.TIMEOUT);
        }
        if (query == null && link.owner != LinkState.NO_OWNER) {
            if (request.querier.cache().addWaiter(link, request.handle)) {
                request.awaitedAnswerCount++;
            } else {
                request.isOutdated = true;
            }
            return Reason.NONE;
        }
        if (!request.maySend || queries.getAcquiredCount() >= MAX_QUERY_COUNT) {
            request.isBlocked = true;
            return Reason.NONE;
        }
        if (query == null) {
            query = queries.acquire();
            query.reset(request.querier, link);
            query.isBackground = true;
            query.link.owner = loopIndex << QUERY_BITS | query.id + 1;
            if (!request.querier.cache().claimLink(query.link)) {
                queries.release(query.id);
                request.isOutdated = true;
                return Reason.NONE;
            }
        }
        return startQuestion(request, endIndex, query, end);
    }

    /**
     * Returns whether the path has link tokens for {@code hop} that the link's last questions did not carry and that
     * may be valid. It may make {@code request} wait for a search of them.
     */
    public boolean hasNewLinkTokens(AnswerRequest request, int hop) {
        int sender = request.path.asns[hop];
        int receiver = request.path.asns[hop + 1];
        if (request.path.tokenCount == 0
                || !request.querier.cache().loadLink(LinkState.getKey(sender, receiver), loadedLink)) {
            return false;
        }
        for (int side = 0; side < 2; side++) {
            int end = LinkState.getEnd(sender, receiver) ^ side;
            loadLinkTokens(request.path, 2 * hop + side, loadedLink, end, linkTokens);
            if (!linkTokens.isEmpty() && hashTokens(linkTokens) != loadedLink.getTokenHash(end)) {
                if (!request.mayWait || !needsSearch(loadedLink, end, linkTokens)) {
                    return true;
                }
                TokenSearcher.Search search = searcher.awaitSearch(request, loadedLink, end, linkTokens);
                if (search != null && (search.acceptedTokens.length > 0 || search.failure != Reason.NONE)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Loads the objects of the next {@code count} queries, and returns a value that depends on them. */
    public long prefetchFreeQueries(int count) {
        long sum = 0;
        for (int offset = 0; offset < count; offset++) {
            LinkQuery query = queries.peekFree(offset);
            sum += query == null ? 0 : query.prefetchState();
        }
        return sum;
    }

    @Override
    public void prefetchOutcomes(int[] tags, int count) {
        Directory directory = log.getDirectory();
        long[] handles = new long[count];
        int handleCount = 0;
        long sum = 0;
        for (int index = 0; index < count; index++) {
            if (TokenSearcher.isSearchTag(tags[index])) {
                continue;
            }
            LinkQuery query = queries.get(tags[index] >> 1);
            LinkQuery.End asked = query.getEnd(tags[index] & 1);
            sum += query.prefetchState();
            handles[handleCount] = asked.getWaiter(0);
            handleCount += Math.min(1, asked.waiterCount);
        }
        for (int index = 0; index < count; index++) {
            if (TokenSearcher.isSearchTag(tags[index])) {
                continue;
            }
            LinkQuery query = queries.get(tags[index] >> 1);
            int proverIndex = query.link.getIndex(tags[index] & 1);
            sum += LinkPrefetcher.loadCommitment(directory, proverIndex);
        }
        sum += waiters.prefetchRequests(handles, handleCount);
        for (int index = 0; index < count; index++) {
            if (!TokenSearcher.isSearchTag(tags[index])) {
                LinkQuery query = queries.get(tags[index] >> 1);
                sum += query.querier.cache().prefetchDetails(query.link.key);
            }
        }
        prefetchSink = sum;
    }

    @Override
    public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
        if (TokenSearcher.isSearchTag(tag)) {
            searcher.handleOutcome(tag, Reason.NONE);
            return;
        }
        LinkQuery query = queries.get(tag >> 1);
        int end = tag & 1;
        LinkQuery.End asked = endQuestion(query, end);
        try {
            Directory directory = log.getDirectory();
            if (directory.getEpoch(query.link.getIndex(end)) != asked.epoch) {
                // Superseded in flight: the waiting requests ask again.
                return;
            }
            if (!checker.storeAnswer(query, end, directory, bytes, offset, openingLength)) {
                storeFailure(query, end, Reason.BAD_PROOF);
                return;
            }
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

    /** Fills {@link #loadedLink}, and returns false if the directory does not list both ends. */
    private boolean loadLink(AnswerRequest request, int asn, int otherAsn) {
        long key = LinkState.getKey(asn, otherAsn);
        if (request.querier.cache().loadLink(key, loadedLink)) {
            return true;
        }
        int lowerIndex = log.getDirectory().findIndex(Math.min(asn, otherAsn));
        int higherIndex = log.getDirectory().findIndex(Math.max(asn, otherAsn));
        loadedLink.reset(key, lowerIndex, higherIndex);
        return lowerIndex >= 0 && higherIndex >= 0;
    }

    private static void loadLinkTokens(
            NormalizedPath path, int endIndex, LinkState link, int end, LongArrayList candidates) {
        candidates.clear();
        if (!link.isOwnLeaf() && path.hasAmbiguousToken(endIndex)) {
            for (int index = 0; index < path.tokenCount; index++) {
                if (path.isCandidate(index, endIndex, false)) {
                    candidates.add(path.getToken(index));
                }
            }
        } else if (!link.isOwnLeaf() && path.findOnlyCandidate(endIndex, false) != 0) {
            candidates.add(path.findOnlyCandidate(endIndex, false));
        }
        if (candidates.isEmpty() && link.getLinkToken(end) != 0) {
            candidates.add(link.getLinkToken(end));
        }
    }

    /** Returns 0 only for no tokens. */
    private static int hashTokens(LongArrayList tokens) {
        return tokens.isEmpty() ? 0 : (int) mixTokens(0, tokens) | 1;
    }

    static long mixTokens(long seed, LongArrayList tokens) {
        long hash = seed;
        for (int index = 0; index < tokens.size(); index++) {
            hash = SecretHash.addWord(hash, tokens.getLong(index));
        }
        return SecretHash.finishHash(hash);
    }

    private static Reason reportFailure(AnswerRequest request, Reason reason) {
        request.isRetryable = true;
        return reason;
    }

    private static Reason awaitAnswer(AnswerRequest request, LinkQuery query, int end) {
        query.getEnd(end).addWaiter(request.handle);
        request.awaitedAnswerCount++;
        return Reason.NONE;
    }

    /** Returns whether {@code end} has a commitment with a leaf for the other end. */
    private boolean hasLeaf(LinkState link, int end) {
        Directory directory = log.getDirectory();
        int index = link.getIndex(end);
        return index < directory.getSize()
                && directory.getEpoch(index) != 0
                && link.getIndex(1 - end) < directory.getLeafCount(index);
    }

    private Reason getRecentFailure(LinkState link, int end, boolean isBackground) {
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

    private static boolean hasFailedForLackOfToken(long word) {
        return LinkEnd.getFailure(word) == Reason.BUDGET_EXCEEDED || (word & LinkEnd.FAILED_WITHOUT_TOKEN) != 0;
    }

    /** Returns whether {@code candidates} exceed one question, or the link has already been asked with invalid ones. */
    private static boolean needsSearch(LinkState link, int end, LongArrayList candidates) {
        if (candidates.size() > Question.LINK_TOKEN_COUNT) {
            return true;
        }
        long word = link.getWord(end);
        boolean hadInvalidTokens = (word & LinkEnd.WITHHELD) != 0
                ? link.getTokenHash(0) != 0 || link.getTokenHash(1) != 0
                : link.getTokenHash(end) != 0 && hasFailedForLackOfToken(word);
        return hadInvalidTokens && !candidates.isEmpty();
    }

    /** Lets the query ask {@code end} by itself, with the tokens of the first request that has usable ones. */
    private void offerEnd(LinkQuery query, int end, AnswerRequest request, int endIndex) {
        LinkQuery.End offered = query.getEnd(end);
        if (offered.secondHalf == 0 && !offered.hasLookedUp) {
            offerTokenPair(offered, request.path, endIndex);
        }
        if (offered.isPending()
                || offered.linkTokenCount > 0
                || query.link.isOwnLeaf()
                || !request.path.isSubjectAllowed(endIndex)) {
            return;
        }
        loadLinkTokens(request.path, endIndex, query.link, end, linkTokens);
        if (needsSearch(query.link, end, linkTokens)) {
            TokenSearcher.Search search = searcher.findSearch(query.querier, query.link, end, linkTokens);
            if (search == null || !search.isFinished() || search.failure != Reason.NONE) {
                return;
            }
            offered.setLinkTokens(search.acceptedTokens, search.acceptedTokens.length);
        } else {
            offered.setLinkTokens(linkTokens.elements(), linkTokens.size());
        }
        offered.isAllowed = true;
        offered.tokenHash = hashTokens(linkTokens);
        if (offered.linkTokenCount > 0) {
            query.link.offerLinkToken(end, offered.getLinkToken(0));
        }
    }

    private Reason startQuestion(AnswerRequest request, int endIndex, LinkQuery query, int end) {
        LinkQuery.End asked = query.getEnd(end);
        query.isBackground &= request.isBackground;
        query.maxTwoRoundsMillis = request.maxTwoRoundsMillis;
        asked.linkTokenCount = 0;
        asked.tokenHash = 0;
        asked.wereTokensRefused = false;
        offerEnd(query, end, request, endIndex);
        offerEnd(query, 1 - end, request, endIndex ^ 1);
        Reason failure;
        try {
            failure = requestAnswer(query, end);
            if (failure == Reason.UNREACHABLE) {
                storeFailure(query, end, failure);
            }
        } finally {
            if (!asked.isPending()) {
                storeLink(query);
            }
        }
        if (failure == Reason.NONE) {
            return awaitAnswer(request, query, end);
        }
        if (failure == Reason.OVERLOADED) {
            request.isBlocked = true;
            return Reason.NONE;
        }
        return reportFailure(request, failure);
    }

    /** Returns whether {@code path} allows a lookup for the end at {@code endIndex}. */
    public static boolean hasTokenPair(NormalizedPath path, int endIndex) {
        return path.findOnlyCandidate(endIndex, true) != 0 && path.findOnlyCandidate(endIndex, false) != 0;
    }

    /** An id from a real half and a forged one would let a relay search for the real half, so both must be unambiguous. */
    private static void offerTokenPair(LinkQuery.End offered, NormalizedPath path, int endIndex) {
        offered.firstHalf = path.findOnlyCandidate(endIndex, false);
        offered.secondHalf = offered.firstHalf == 0 ? 0 : path.findOnlyCandidate(endIndex, true);
    }

    private Reason requestAnswer(LinkQuery query, int end) {
        return startLookup(query, end) ? Reason.NONE : sendQuestion(query, end);
    }

    /** An end with a current answer is asked only for its peer claim, which takes a live question. */
    private boolean startLookup(LinkQuery query, int end) {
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

    private void storeFailure(LinkQuery query, int end, Reason reason) {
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
    private void storeLink(LinkQuery query) {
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
