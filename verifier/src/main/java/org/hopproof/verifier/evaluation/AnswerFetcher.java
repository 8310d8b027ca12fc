package org.hopproof.verifier.evaluation;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.transport.Question;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.cache.UnpairedClaims;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.Querier;
import org.hopproof.verifier.fetch.QuestionDispatcher;
import org.hopproof.verifier.fetch.TokenSearcher;
import org.hopproof.verifier.path.PathStore;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the path that the {@link PathEvaluator} has just read gets one missing answer: from a lookup, from a live question, from one that is in
 * flight, or not at all. The caller holds the lock of its cache. Confined to one event loop.
 *
 * <p>A path with both halves of the token has a lookup first, whatever other paths have done at that end, so neither a
 * silent prover nor a forged token delays it. Any other path looks up the end's sealing token, if it has one.
 * The paths with one token share an end's lookup, and meanwhile a path with
 * another token has a private one. An end has one live question with tokens at a time, and one without. Token candidates that could occupy
 * it for longer pass a {@link TokenSearcher} first.
 */
final class AnswerFetcher {
    /**
     * How long a network that has refused the question about its own leaf is not asked again. That is a block,
     * whose end must reach watched routes within 30 s.
     */
    private static final int OWN_LEAF_REFUSAL_MILLIS = 20_000;

    /** How long refreshes wait for a bundle that the relay awaits, before they ask its prover. */
    private static final int MAX_BUNDLE_WAIT_MILLIS = 900;

    /** A new epoch starts no wait this soon after the last, or a network that keeps committing would never be asked. */
    private static final int BUNDLE_WAIT_INTERVAL_MILLIS = 3_000;

    /** After a fetch: the epoch in which the prover's own leaf answers not_provider for a subject without a leaf, or 0. */
    int exclusionEpoch;

    /** After a fetch: whether the evaluation waits for a lookup of its own token. */
    boolean isLookingUp;

    /** After a fetch: the earlier {@link LinkEnd} word of its end. It and the other end's are 0 if one is not listed. */
    long fetchedWord;

    long otherWord;

    /** By directory index: the epoch of the last awaited bundle (upper half), and when it was first awaited. */
    private final Int2LongOpenHashMap awaitedBundles = new Int2LongOpenHashMap();

    private final int loopIndex;
    private final LogReader log;
    private final PathEvaluator evaluator;
    private final QuestionDispatcher dispatcher;
    private final LongArrayList candidates = new LongArrayList();
    private final NormalizedPath loopedPath = new NormalizedPath();

    AnswerFetcher(int loopIndex, LogReader log, PathEvaluator evaluator, QuestionDispatcher dispatcher) {
        this.loopIndex = loopIndex;
        this.log = log;
        this.evaluator = evaluator;
        this.dispatcher = dispatcher;
    }

    /**
     * The usual case of {@link #fetchAnswer}, in one pass: looks up an end of a link that the cache lacks, or waits for that lookup. Returns false, and
     * changes nothing, if anything else is to be done. The evaluation may wait.
     */
    boolean lookUpNewLink(Evaluation evaluation, PathSource source, int endIndex) {
        long firstHalf = source.store.getTokenHalf(evaluation.pathId, endIndex, 0);
        long secondHalf = source.store.getTokenHalf(evaluation.pathId, endIndex, 1);
        long subjectHalf = source.store.getTokenHalf(evaluation.pathId, endIndex ^ 1, 0);
        if (firstHalf <= 0 || secondHalf <= 0 || evaluation.getEndFlags(endIndex) != 0 || !isSubjectAllowed(endIndex)) {
            return false;
        }
        int prover = evaluator.getEndAsn(endIndex);
        int subject = evaluator.getEndAsn(endIndex ^ 1);
        Querier querier = source.querier;
        long waiter = evaluation.getWaiter(loopIndex, endIndex);
        // A link that the batch has found is joined without a read of its prover's commitment.
        boolean isWaiting = (!evaluator.hasFoundLink(endIndex >> 1)
                        && addLink(querier, endIndex, firstHalf, subjectHalf, secondHalf, waiter))
                || querier.getCache().joinNewLink(prover, subject, firstHalf, subjectHalf, secondHalf, waiter);
        if (isWaiting) {
            evaluation.recordWait(endIndex, 0);
        }
        return isWaiting;
    }

    private boolean addLink(
            Querier querier, int endIndex, long firstHalf, long subjectHalf, long secondHalf, long waiter) {
        int proverIndex = evaluator.findEndIndex(endIndex);
        int subjectIndex = evaluator.findEndIndex(endIndex ^ 1);
        if ((proverIndex | subjectIndex) < 0
                || !log.getDirectory().hasLeaf(proverIndex, subjectIndex)
                || dispatcher.isFull()) {
            return false;
        }
        int prover = evaluator.getEndAsn(endIndex);
        int subject = evaluator.getEndAsn(endIndex ^ 1);
        int end = querier.getCache()
                .addLinkWithLookup(prover, proverIndex, subject, subjectIndex, firstHalf, subjectHalf, secondHalf);
        if (end == AnswerCache.NO_END) {
            return false;
        }
        dispatcher.addFirstLookup(
                querier, end, prover, proverIndex, subject, subjectIndex, firstHalf, secondHalf, waiter);
        return true;
    }

    /** See {@link PathStore#getTokenHalf}. */
    long getTokenHalf(Evaluation evaluation, int endIndex, int half) {
        return evaluation.getOwner().store.getTokenHalf(evaluation.pathId, endIndex, half);
    }

    /** See {@link NormalizedPath#isSubjectAllowed}, which restricts only a network that the path repeats. */
    private boolean isSubjectAllowed(int endIndex) {
        int[] asns = evaluator.result.asns;
        int ownPosition = (endIndex + 1) >> 1;
        int network = asns[ownPosition];
        for (int position = evaluator.hopCount; position >= 0; position--) {
            if (asns[position] == network && position != ownPosition) {
                loopedPath.copyAsns(asns, 0, evaluator.hopCount + 1);
                return loopedPath.isSubjectAllowed(endIndex);
            }
        }
        return true;
    }

    /** Returns the {@link LinkEnd} word of the end at {@code endIndex}, or 0 if its link is not cached. */
    long findWord(Evaluation evaluation, int endIndex) {
        return evaluation
                .getOwner()
                .querier
                .getCache()
                .findWord(evaluator.getEndAsn(endIndex), evaluator.getEndAsn(endIndex ^ 1));
    }

    /**
     * Makes the evaluation wait for the answer of the end at {@code endIndex}. Returns why that answer is missing, or
     * {@link Reason#NONE} when the evaluation waits, is blocked or has an {@link #exclusionEpoch}. Without {@code mayWait},
     * an answer that could be asked for is missing with {@link Reason#TIMEOUT}.
     *
     * @param needsClaim whether a cached answer is not enough, because its peer claim is needed
     */
    Reason fetchAnswer(Evaluation evaluation, int endIndex, boolean needsClaim) {
        exclusionEpoch = 0;
        isLookingUp = false;
        Querier querier = evaluation.getOwner().querier;
        AnswerCache cache = querier.getCache();
        int prover = evaluator.getEndAsn(endIndex);
        int subject = evaluator.getEndAsn(endIndex ^ 1);
        int end = findOrAddEnd(cache, prover, subject);
        fetchedWord = end == AnswerCache.NO_END ? 0 : cache.getWord(end);
        otherWord = end == AnswerCache.NO_END ? 0 : cache.getWord(end ^ 1);
        if (!hasLeaf(cache, end)) {
            return fetchOwnLeaf(evaluation, querier, endIndex, findOrAddEnd(cache, prover, prover));
        }
        if (!isSubjectAllowed(endIndex)) {
            return Reason.BUDGET_EXCEEDED;
        }
        if (evaluation.mayWait) {
            // An id from a real half and a forged one would let a relay search for the real half, so neither may be
            // ambiguous.
            long firstHalf = getTokenHalf(evaluation, endIndex, 0);
            long secondHalf = getTokenHalf(evaluation, endIndex, 1);
            cache.offerLinkToken(end, firstHalf);
            cache.offerLinkToken(end ^ 1, getTokenHalf(evaluation, endIndex ^ 1, 0));
            if (firstHalf <= 0 || secondHalf <= 0) {
                firstHalf = cache.getSealingHalf(end, 0);
                secondHalf = cache.getSealingHalf(end, 1);
            }
            if (firstHalf > 0
                    && !needsClaim
                    && awaitLookup(evaluation, querier, endIndex, end, firstHalf, secondHalf)) {
                return Reason.NONE;
            }
        }
        return fetchLiveAnswer(evaluation, querier, endIndex, end, needsClaim);
    }

    /**
     * Looks up the sealed answer of an end that has answered not_provider live, since only the sealed one has the peer
     * key. Returns whether the evaluation now waits or is blocked.
     */
    boolean awaitPeerKey(Evaluation evaluation, int endIndex) {
        Querier querier = evaluation.getOwner().querier;
        AnswerCache cache = querier.getCache();
        int end = cache.findEnd(evaluator.getEndAsn(endIndex), evaluator.getEndAsn(endIndex ^ 1));
        long firstHalf = getTokenHalf(evaluation, endIndex, 0);
        long secondHalf = getTokenHalf(evaluation, endIndex, 1);
        boolean mayGetPeerKey = end != AnswerCache.NO_END
                && firstHalf > 0
                && secondHalf > 0
                && (cache.getWord(end) & LinkEnd.UNSEALED) == 0
                && LinkEnd.getCurrentAnswer(cache.getWord(end), log.getDirectory()) == Answer.NOT_PROVIDER;
        // A result without the lookup is not final.
        evaluation.isRetryable |= mayGetPeerKey && !evaluation.mayWait;
        return mayGetPeerKey
                && evaluation.mayWait
                && awaitLookup(evaluation, querier, endIndex, end, firstHalf, secondHalf);
    }

    /** Returns whether a live question to either end of {@code hop} is in flight, for any path. */
    boolean isAsking(Evaluation evaluation, int hop) {
        AnswerCache cache = evaluation.getOwner().querier.getCache();
        int end = cache.findEnd(evaluator.getEndAsn(2 * hop), evaluator.getEndAsn(2 * hop + 1));
        return end != AnswerCache.NO_END
                && (cache.hasFlag(end, AnswerCache.ASKING) || cache.hasFlag(end ^ 1, AnswerCache.ASKING));
    }

    /** Returns whether the paired claims of {@code hop} are old enough to be asked for again. */
    boolean isRenewalDue(Evaluation evaluation, int hop) {
        AnswerCache cache = evaluation.getOwner().querier.getCache();
        int end = cache.findEnd(evaluator.getEndAsn(2 * hop), evaluator.getEndAsn(2 * hop + 1));
        return end != AnswerCache.NO_END && ClaimRenewal.isDue(cache, end, log);
    }

    /**
     * Returns whether the path has link tokens for {@code hop} that may open its withheld claims.
     * It may make the evaluation wait for a search of them.
     */
    boolean hasNewLinkTokens(Evaluation evaluation, int hop) {
        Querier querier = evaluation.getOwner().querier;
        AnswerCache cache = querier.getCache();
        int senderEnd = cache.findEnd(evaluator.getEndAsn(2 * hop), evaluator.getEndAsn(2 * hop + 1));
        for (int side = 0; side < 2 && senderEnd != AnswerCache.NO_END; side++) {
            int end = senderEnd ^ side;
            int tokenHash = loadCandidates(evaluation, cache, 2 * hop + side, end);
            // Refused tokens are searched again, because the prover may only have blocked this querier for a while.
            boolean mayBeValid = evaluation.mayWait || tokenHash != cache.getTokenHash(end);
            if (getTokenHalf(evaluation, 2 * hop + side, 0) != 0 && mayBeValid) {
                if (!evaluation.mayWait || !needsSearch(cache, end)) {
                    return true;
                }
                TokenSearcher.Search search = awaitSearch(evaluation, querier, 2 * hop + side, end);
                if (search != null && (search.acceptedTokens.length > 0 || search.failure != Reason.NONE)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns {@link AnswerCache#NO_END} if the directory does not list both networks. */
    private int findOrAddEnd(AnswerCache cache, int prover, int subject) {
        int end = cache.findEnd(prover, subject);
        if (end != AnswerCache.NO_END) {
            return end;
        }
        int proverIndex = log.getDirectory().findIndex(prover);
        int subjectIndex = log.getDirectory().findIndex(subject);
        return proverIndex < 0 || subjectIndex < 0 ? end : cache.addLink(prover, proverIndex, subject, subjectIndex);
    }

    /** Returns whether {@code end} has a commitment with a leaf for the other end. */
    private boolean hasLeaf(AnswerCache cache, int end) {
        return end != AnswerCache.NO_END
                && log.getDirectory()
                        .hasLeaf(LinkEnd.getIndex(cache.getWord(end)), LinkEnd.getIndex(cache.getWord(end ^ 1)));
    }

    private Reason fetchOwnLeaf(Evaluation evaluation, Querier querier, int endIndex, int end) {
        if (!hasLeaf(querier.getCache(), end)) {
            return Reason.NO_COMMITMENT;
        }
        long word = querier.getCache().getWord(end);
        Answer answer = LinkEnd.getCurrentAnswer(word, log.getDirectory());
        if (answer == Answer.PROVIDER) {
            exclusionEpoch = LinkEnd.getEpoch(word);
            return Reason.NONE;
        }
        return answer == Answer.NONE
                ? fetchLiveAnswer(evaluation, querier, endIndex, end, false)
                : Reason.NO_COMMITMENT;
    }

    /** Returns false if the path's lookup has missed. */
    private boolean awaitLookup(
            Evaluation evaluation, Querier querier, int endIndex, int end, long firstHalf, long secondHalf) {
        AnswerCache cache = querier.getCache();
        int hash = AnswerCache.hashHalves(firstHalf, secondHalf);
        int flags = evaluation.getEndFlags(endIndex);
        boolean hasSharedLookup = cache.hasFlag(end, AnswerCache.LOOKING_UP);
        if (hasSharedLookup && cache.getLookupHash(end) == hash) {
            isLookingUp = true;
            awaitOutcome(evaluation, cache, endIndex, end);
            return true;
        }
        if ((flags & Evaluation.END_MISSED) != 0) {
            return false;
        }
        if (dispatcher.isFull()) {
            evaluation.isBlocked = true;
            return true;
        }
        boolean hasWaiter = (flags & Evaluation.END_WAITING) != 0;
        if (!hasSharedLookup || !hasWaiter) {
            long waiter = hasWaiter ? QuestionDispatcher.NO_WAITER : evaluation.getWaiter(loopIndex, endIndex);
            dispatcher.addLookup(querier, end, firstHalf, secondHalf, hash, waiter);
        }
        isLookingUp = true;
        evaluation.recordWait(endIndex, flags);
        return true;
    }

    private Reason fetchLiveAnswer(Evaluation evaluation, Querier querier, int endIndex, int end, boolean needsClaim) {
        AnswerCache cache = querier.getCache();
        int flags = evaluation.getEndFlags(endIndex);
        if ((flags & Evaluation.END_WAITING) != 0
                || cache.hasFlag(end, AnswerCache.ASKING_WITH_TOKEN)
                || ((flags & Evaluation.END_MISSED) == 0 && cache.hasFlag(end, AnswerCache.LOOKING_UP))) {
            return evaluation.mayWait
                    ? awaitOutcome(evaluation, cache, endIndex, end)
                    : reportFailure(evaluation, Reason.TIMEOUT);
        }
        int tokenHash = loadCandidates(evaluation, cache, endIndex, end);
        boolean hasNewTokens = tokenHash != 0 && tokenHash != cache.getTokenHash(end);
        boolean isAsking = cache.hasFlag(end, AnswerCache.ASKING_WITHOUT_TOKEN);
        if (isAsking && !(hasNewTokens && evaluation.mayWait)) {
            return evaluation.mayWait
                    ? awaitOutcome(evaluation, cache, endIndex, end)
                    : reportFailure(evaluation, Reason.TIMEOUT);
        }
        if ((flags & Evaluation.END_AWAITED) != 0 && evaluation.isBackground() && mayAwaitBundle(cache.getWord(end))) {
            return reportFailure(evaluation, Reason.TIMEOUT);
        }
        if (needsClaim && hasUsableClaim(cache, end, hasNewTokens)) {
            return Reason.NONE;
        }
        Reason failure = getRecentFailure(cache, end);
        boolean mayAsk =
                failure == Reason.NONE || (hasNewTokens && LinkEnd.hasFailedForLackOfToken(cache.getWord(end)));
        if (mayAsk && evaluation.mayWait && needsSearch(cache, end)) {
            TokenSearcher.Search search = awaitSearch(evaluation, querier, endIndex, end);
            if (search == null || search.failure != Reason.NONE) {
                return search == null ? Reason.NONE : reportFailure(evaluation, search.failure);
            }
            candidates.clear();
            candidates.addElements(0, search.acceptedTokens);
            mayAsk = failure == Reason.NONE || !candidates.isEmpty();
        }
        if (isAsking && (!mayAsk || candidates.isEmpty())) {
            return awaitOutcome(evaluation, cache, endIndex, end);
        }
        if (!mayAsk) {
            evaluation.lacksLinkToken |= failure == Reason.BUDGET_EXCEEDED && (tokenHash == 0 || hasNewTokens);
            return reportFailure(evaluation, failure);
        }
        return evaluation.mayWait
                ? sendQuestion(evaluation, querier, endIndex, end, tokenHash)
                : reportFailure(evaluation, Reason.TIMEOUT);
    }

    private Reason sendQuestion(Evaluation evaluation, Querier querier, int endIndex, int end, int tokenHash) {
        Reason failure = dispatcher.isFull()
                ? Reason.OVERLOADED
                : dispatcher.sendQuestion(querier, end, candidates.elements(), candidates.size(), tokenHash);
        if (failure == Reason.OVERLOADED) {
            evaluation.isBlocked = true;
            return Reason.NONE;
        }
        return failure == Reason.NONE
                ? awaitOutcome(evaluation, querier.getCache(), endIndex, end)
                : reportFailure(evaluation, failure);
    }

    private Reason awaitOutcome(Evaluation evaluation, AnswerCache cache, int endIndex, int end) {
        int flags = evaluation.getEndFlags(endIndex);
        if ((flags & Evaluation.END_WAITING) == 0) {
            cache.addWaiter(end, evaluation.getWaiter(loopIndex, endIndex));
        }
        evaluation.recordWait(endIndex, flags);
        return Reason.NONE;
    }

    /** Returns the finished search of the candidates, or null if the evaluation now waits or is blocked. */
    private TokenSearcher.@Nullable Search awaitSearch(Evaluation evaluation, Querier querier, int endIndex, int end) {
        TokenSearcher.Search search = dispatcher.searcher.continueSearch(querier, end, candidates);
        if (search.isFinished()) {
            // Keeps the paths that lack a token retried, also with no other traffic, until the search has expired.
            querier.getCache().countOutcome();
            return search;
        }
        if (!search.isInFlight()) {
            evaluation.isBlocked = true;
            return null;
        }
        int flags = evaluation.getEndFlags(endIndex);
        if ((flags & Evaluation.END_WAITING) == 0) {
            search.addWaiter(evaluation.getWaiter(loopIndex, endIndex));
        }
        evaluation.recordWait(endIndex, flags);
        return null;
    }

    private Reason reportFailure(Evaluation evaluation, Reason reason) {
        evaluation.isRetryable = true;
        return reason;
    }

    /** Fills {@link #candidates}, and returns their hash, which is 0 only for none. */
    private int loadCandidates(Evaluation evaluation, AnswerCache cache, int endIndex, int end) {
        candidates.clear();
        if (cache.getAsn(end) != cache.getAsn(end ^ 1)) {
            evaluation.getOwner().store.listCandidates(evaluation.pathId, endIndex, candidates);
        }
        if (candidates.isEmpty() && cache.getLinkToken(end) != 0) {
            candidates.add(cache.getLinkToken(end));
        }
        return candidates.isEmpty() ? 0 : (int) TokenSearcher.hashTokens(0, candidates) | 1;
    }

    /** Returns whether the candidates exceed one question, or the link has already been asked with invalid ones. */
    private boolean needsSearch(AnswerCache cache, int end) {
        if (candidates.size() > Question.LINK_TOKEN_COUNT) {
            return true;
        }
        long word = cache.getWord(end);
        boolean hadInvalidTokens = (word & LinkEnd.WITHHELD) != 0
                ? cache.getTokenHash(end) != 0 || cache.getTokenHash(end ^ 1) != 0
                : cache.getTokenHash(end) != 0 && LinkEnd.hasFailedForLackOfToken(word);
        return hadInvalidTokens && !candidates.isEmpty();
    }

    /** New tokens cannot improve a claim whose pads are released. */
    private boolean hasUsableClaim(AnswerCache cache, int end, boolean hasNewTokens) {
        int epoch = getCurrentEpoch(cache.getWord(end));
        int subjectEpoch = getCurrentEpoch(cache.getWord(end ^ 1));
        UnpairedClaims.Claim claim =
                cache.getClaims().findClaim(cache.getAsn(end), epoch, cache.getAsn(end ^ 1), subjectEpoch);
        return claim != null && (!hasNewTokens || PeerClaimOpener.isReleased(claim.bytes));
    }

    private int getCurrentEpoch(long word) {
        return log.getDirectory().getEpoch(LinkEnd.getIndex(word));
    }

    private Reason getRecentFailure(AnswerCache cache, int end) {
        long word = cache.getWord(end);
        Reason failure = LinkEnd.getFailure(word);
        int cacheMillis =
                failure == Reason.NO_COMMITMENT ? OWN_LEAF_REFUSAL_MILLIS : TokenSearcher.FAILURE_CACHE_MILLIS;
        return failure != Reason.NONE
                        && cache.getOutcomeAgeMillis(end, log.getNowMillis()) < cacheMillis
                        && LinkEnd.getEpoch(word) == getCurrentEpoch(word)
                ? failure
                : Reason.NONE;
    }

    private boolean mayAwaitBundle(long word) {
        int index = LinkEnd.getIndex(word);
        int epoch = getCurrentEpoch(word);
        int nowMillis = (int) log.getNowMillis();
        long wait = awaitedBundles.get(index);
        if (wait == 0
                || (wait >>> 32 != epoch
                        && Integer.toUnsignedLong(nowMillis - (int) wait) >= BUNDLE_WAIT_INTERVAL_MILLIS)) {
            awaitedBundles.put(index, (long) epoch << 32 | Integer.toUnsignedLong(nowMillis));
        }
        return Integer.toUnsignedLong(nowMillis - (int) awaitedBundles.get(index)) < MAX_BUNDLE_WAIT_MILLIS;
    }
}
