package org.hopproof.verifier.evaluation;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.Question;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.cache.UnpairedClaims;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.Querier;
import org.hopproof.verifier.fetch.QuestionDispatcher;
import org.hopproof.verifier.fetch.TokenSearcher;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the selected evaluation gets one missing answer: from a lookup, from a live question, from one that is in
 * flight, or not at all. The caller holds the lock of its cache. Confined to one event loop.
 *
 * <p>A path with both halves of the token has a lookup first, whatever other paths have done at that end, so neither a
 * silent prover nor a forged token delays it. The paths with one token share an end's lookup, and meanwhile a path with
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

    /** By directory index: the epoch of the last awaited bundle (upper half), and when it was first awaited. */
    private final Int2LongOpenHashMap awaitedBundles = new Int2LongOpenHashMap();

    private final LogReader log;
    private final Evaluation evaluation;
    private final QuestionDispatcher dispatcher;
    private final LongArrayList candidates = new LongArrayList();

    AnswerFetcher(LogReader log, Evaluation evaluation, QuestionDispatcher dispatcher) {
        this.log = log;
        this.evaluation = evaluation;
        this.dispatcher = dispatcher;
    }

    /**
     * Makes the evaluation wait for the answer of the end at {@code endIndex}. Returns why that answer is missing, or
     * {@link Reason#NONE} when the evaluation waits, is blocked or has an {@link #exclusionEpoch}. Without {@code mayWait},
     * an answer that could be asked for is missing with {@link Reason#TIMEOUT}.
     *
     * @param words gets the hop's {@link LinkEnd} words, if the link was not cached
     * @param needsClaim whether a cached answer is not enough, because its peer claim is needed
     */
    Reason fetchAnswer(int endIndex, long[] words, boolean needsClaim) {
        exclusionEpoch = 0;
        isLookingUp = false;
        Querier querier = evaluation.getOwner().querier;
        AnswerCache cache = querier.cache();
        int prover = evaluation.path.getEndAsn(endIndex);
        int end = findOrAddEnd(cache, prover, evaluation.path.getEndAsn(endIndex ^ 1));
        if (end != AnswerCache.NO_END) {
            words[endIndex] = cache.getWord(end);
            words[endIndex ^ 1] = cache.getWord(end ^ 1);
        }
        if (!hasLeaf(cache, end)) {
            return fetchOwnLeaf(querier, endIndex, findOrAddEnd(cache, prover, prover));
        }
        if (!evaluation.path.isSubjectAllowed(endIndex)) {
            return Reason.BUDGET_EXCEEDED;
        }
        if (evaluation.mayWait) {
            // An id from a real half and a forged one would let a relay search for the real half, so neither may be
            // ambiguous.
            long firstHalf = rememberToken(cache, end, endIndex);
            long secondHalf = evaluation.getTokenHalf(endIndex, 1);
            rememberToken(cache, end ^ 1, endIndex ^ 1);
            if (firstHalf > 0
                    && secondHalf > 0
                    && !needsClaim
                    && awaitLookup(querier, endIndex, end, firstHalf, secondHalf)) {
                return Reason.NONE;
            }
        }
        return fetchLiveAnswer(querier, endIndex, end, needsClaim);
    }

    /**
     * Looks up the sealed answer of an end that has answered not_provider live, since only the sealed one has the peer
     * key. Returns whether the evaluation now waits or is blocked.
     */
    boolean awaitPeerKey(int endIndex) {
        Querier querier = evaluation.getOwner().querier;
        AnswerCache cache = querier.cache();
        int end = cache.findEnd(evaluation.path.getEndAsn(endIndex), evaluation.path.getEndAsn(endIndex ^ 1));
        long firstHalf = evaluation.getTokenHalf(endIndex, 0);
        long secondHalf = evaluation.getTokenHalf(endIndex, 1);
        boolean mayGetPeerKey = end != AnswerCache.NO_END
                && firstHalf > 0
                && secondHalf > 0
                && (cache.getWord(end) & LinkEnd.UNSEALED) == 0
                && LinkEnd.getCurrentAnswer(cache.getWord(end), log.getDirectory()) == Answer.NOT_PROVIDER;
        // A result without the lookup is not final.
        evaluation.isRetryable |= mayGetPeerKey && !evaluation.mayWait;
        return mayGetPeerKey && evaluation.mayWait && awaitLookup(querier, endIndex, end, firstHalf, secondHalf);
    }

    /** Returns whether a live question to either end of {@code hop} is in flight, for any path. */
    boolean isAsking(int hop) {
        AnswerCache cache = evaluation.getOwner().querier.cache();
        int end = cache.findEnd(evaluation.path.asns[hop], evaluation.path.asns[hop + 1]);
        return end != AnswerCache.NO_END
                && (cache.hasFlag(end, AnswerCache.ASKING) || cache.hasFlag(end ^ 1, AnswerCache.ASKING));
    }

    /** Returns whether the paired claims of {@code hop} are old enough to be asked for again. */
    boolean isRenewalDue(int hop) {
        AnswerCache cache = evaluation.getOwner().querier.cache();
        int end = cache.findEnd(evaluation.path.asns[hop], evaluation.path.asns[hop + 1]);
        return end != AnswerCache.NO_END && ClaimRenewal.isDue(cache, end, log);
    }

    /**
     * Returns whether the path has link tokens for {@code hop} that may open its withheld claims.
     * It may make the evaluation wait for a search of them.
     */
    boolean hasNewLinkTokens(int hop) {
        Querier querier = evaluation.getOwner().querier;
        AnswerCache cache = querier.cache();
        int senderEnd = cache.findEnd(evaluation.path.asns[hop], evaluation.path.asns[hop + 1]);
        for (int side = 0; side < 2 && senderEnd != AnswerCache.NO_END; side++) {
            int end = senderEnd ^ side;
            int tokenHash = loadCandidates(cache, 2 * hop + side, end);
            // Refused tokens are searched again, because the prover may only have blocked this querier for a while.
            boolean mayBeValid = evaluation.mayWait || tokenHash != cache.getTokenHash(end);
            if (evaluation.getTokenHalf(2 * hop + side, 0) != 0 && mayBeValid) {
                if (!evaluation.mayWait || !needsSearch(cache, end)) {
                    return true;
                }
                TokenSearcher.Search search = awaitSearch(querier, 2 * hop + side, end);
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
        if (end == AnswerCache.NO_END) {
            return false;
        }
        Directory directory = log.getDirectory();
        int index = LinkEnd.getIndex(cache.getWord(end));
        return index < directory.getSize()
                && directory.getEpoch(index) != 0
                && LinkEnd.getIndex(cache.getWord(end ^ 1)) < directory.getLeafCount(index);
    }

    private Reason fetchOwnLeaf(Querier querier, int endIndex, int end) {
        if (!hasLeaf(querier.cache(), end)) {
            return Reason.NO_COMMITMENT;
        }
        long word = querier.cache().getWord(end);
        Answer answer = LinkEnd.getCurrentAnswer(word, log.getDirectory());
        if (answer == Answer.PROVIDER) {
            exclusionEpoch = LinkEnd.getEpoch(word);
            return Reason.NONE;
        }
        return answer == Answer.NONE ? fetchLiveAnswer(querier, endIndex, end, false) : Reason.NO_COMMITMENT;
    }

    /** Returns the first half of the token at {@code endIndex}, and keeps it for paths that carry none. */
    private long rememberToken(AnswerCache cache, int end, int endIndex) {
        long token = evaluation.getTokenHalf(endIndex, 0);
        if (token > 0) {
            cache.offerLinkToken(end, token);
        }
        return token;
    }

    /** Returns false if the path's lookup has missed. */
    private boolean awaitLookup(Querier querier, int endIndex, int end, long firstHalf, long secondHalf) {
        AnswerCache cache = querier.cache();
        int hash = (int) SecretHash.addWord(SecretHash.addWord(0, firstHalf), secondHalf);
        int flags = evaluation.getEndFlags(endIndex);
        boolean hasSharedLookup = cache.hasFlag(end, AnswerCache.LOOKING_UP);
        if (!hasSharedLookup || cache.getLookupHash(end) != hash) {
            if ((flags & Evaluation.END_MISSED) != 0) {
                return false;
            }
            if (dispatcher.isFull()) {
                evaluation.isBlocked = true;
                return true;
            }
            if (!hasSharedLookup) {
                dispatcher.addLookup(querier, end, firstHalf, secondHalf, QuestionDispatcher.SHARED);
                cache.setFlags(end, AnswerCache.LOOKING_UP, true);
                cache.setLookupHash(end, hash);
            } else if ((flags & Evaluation.END_WAITING) == 0) {
                dispatcher.addLookup(querier, end, firstHalf, secondHalf, evaluation.getWaiter(endIndex));
                evaluation.recordWait(endIndex);
                isLookingUp = true;
                return true;
            }
        }
        isLookingUp = true;
        awaitOutcome(cache, endIndex, end);
        return true;
    }

    private Reason fetchLiveAnswer(Querier querier, int endIndex, int end, boolean needsClaim) {
        AnswerCache cache = querier.cache();
        int flags = evaluation.getEndFlags(endIndex);
        if ((flags & Evaluation.END_WAITING) != 0
                || cache.hasFlag(end, AnswerCache.ASKING_WITH_TOKEN)
                || ((flags & Evaluation.END_MISSED) == 0 && cache.hasFlag(end, AnswerCache.LOOKING_UP))) {
            return evaluation.mayWait ? awaitOutcome(cache, endIndex, end) : reportFailure(Reason.TIMEOUT);
        }
        int tokenHash = loadCandidates(cache, endIndex, end);
        boolean hasNewTokens = tokenHash != 0 && tokenHash != cache.getTokenHash(end);
        boolean isAsking = cache.hasFlag(end, AnswerCache.ASKING_WITHOUT_TOKEN);
        if (isAsking && !(hasNewTokens && evaluation.mayWait)) {
            return evaluation.mayWait ? awaitOutcome(cache, endIndex, end) : reportFailure(Reason.TIMEOUT);
        }
        if ((flags & Evaluation.END_AWAITED) != 0 && evaluation.isBackground() && mayAwaitBundle(cache.getWord(end))) {
            return reportFailure(Reason.TIMEOUT);
        }
        if (needsClaim && hasUsableClaim(cache, end, hasNewTokens)) {
            return Reason.NONE;
        }
        Reason failure = getRecentFailure(cache, end);
        boolean mayAsk =
                failure == Reason.NONE || (hasNewTokens && LinkEnd.hasFailedForLackOfToken(cache.getWord(end)));
        if (mayAsk && evaluation.mayWait && needsSearch(cache, end)) {
            TokenSearcher.Search search = awaitSearch(querier, endIndex, end);
            if (search == null || search.failure != Reason.NONE) {
                return search == null ? Reason.NONE : reportFailure(search.failure);
            }
            candidates.clear();
            candidates.addElements(0, search.acceptedTokens);
            mayAsk = failure == Reason.NONE || !candidates.isEmpty();
        }
        if (isAsking && (!mayAsk || candidates.isEmpty())) {
            return awaitOutcome(cache, endIndex, end);
        }
        if (!mayAsk) {
            evaluation.lacksLinkToken |= failure == Reason.BUDGET_EXCEEDED && (tokenHash == 0 || hasNewTokens);
            return reportFailure(failure);
        }
        return evaluation.mayWait ? sendQuestion(querier, endIndex, end, tokenHash) : reportFailure(Reason.TIMEOUT);
    }

    private Reason sendQuestion(Querier querier, int endIndex, int end, int tokenHash) {
        Reason failure = dispatcher.isFull()
                ? Reason.OVERLOADED
                : dispatcher.sendQuestion(querier, end, candidates.elements(), candidates.size(), tokenHash);
        if (failure == Reason.OVERLOADED) {
            evaluation.isBlocked = true;
            return Reason.NONE;
        }
        return failure == Reason.NONE ? awaitOutcome(querier.cache(), endIndex, end) : reportFailure(failure);
    }

    private Reason awaitOutcome(AnswerCache cache, int endIndex, int end) {
        if ((evaluation.getEndFlags(endIndex) & Evaluation.END_WAITING) == 0) {
            cache.addWaiter(end, evaluation.getWaiter(endIndex));
        }
        evaluation.recordWait(endIndex);
        return Reason.NONE;
    }

    /** Returns the finished search of the candidates, or null if the evaluation now waits or is blocked. */
    private TokenSearcher.@Nullable Search awaitSearch(Querier querier, int endIndex, int end) {
        TokenSearcher.Search search = dispatcher.searcher.continueSearch(querier, end, candidates);
        if (search.isFinished()) {
            // Keeps the paths that lack a token retried, also with no other traffic, until the search has expired.
            querier.cache().countOutcome();
            return search;
        }
        if (!search.isInFlight()) {
            evaluation.isBlocked = true;
            return null;
        }
        if ((evaluation.getEndFlags(endIndex) & Evaluation.END_WAITING) == 0) {
            search.addWaiter(evaluation.getWaiter(endIndex));
        }
        evaluation.recordWait(endIndex);
        return null;
    }

    private Reason reportFailure(Reason reason) {
        evaluation.isRetryable = true;
        return reason;
    }

    /** Fills {@link #candidates}, and returns their hash, which is 0 only for none. */
    private int loadCandidates(AnswerCache cache, int endIndex, int end) {
        candidates.clear();
        if (cache.getAsn(end) != cache.getAsn(end ^ 1)) {
            evaluation.getOwner().store.listCandidates(evaluation.getPathId(), endIndex, candidates);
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
