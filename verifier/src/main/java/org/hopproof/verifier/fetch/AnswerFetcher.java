package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.Question;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.cache.LinkState;

/**
 * Decides how a request gets one missing answer: from a new query, from a running one, or not at all. Confined to one
 * event loop.
 *
 * <p>The event loop that first needs a link claims it and opens a {@link LinkQuery}, which its {@link QueryRunner} runs;
 * requests on other loops wait for that query. Token candidates that could occupy the link for longer pass a {@link
 * TokenSearcher} first.
 */
public final class AnswerFetcher {

    private final LogReader log;
    private final QueryRunner runner;
    private final TokenSearcher searcher;
    private final LinkState loadedLink = new LinkState();
    private final LongArrayList linkTokens = new LongArrayList();

    public AnswerFetcher(LogReader log, QueryRunner runner) {
        this.log = log;
        this.runner = runner;
        searcher = runner.searcher;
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
        if (!isListed || !runner.hasLeaf(link, end)) {
            end = LinkState.getEnd(prover, prover);
            if (!loadLink(request, prover, prover) || !runner.hasLeaf(link, end)) {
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
        LinkQuery query = runner.findQuery(link);
        if (query != null && query.getEnd(end).isPending()) {
            if (!request.mayWait) {
                return reportFailure(request, Reason.TIMEOUT);
            }
            query.isBackground &= request.isBackground;
            offerEnd(query, 1 - end, request, endIndex ^ 1);
            if (request.round == 0 && !query.getEnd(end).isLookingUp) {
                offerTokenPair(query.getEnd(end), request.path, endIndex);
                runner.startLookup(query, end);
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
        Reason failure = runner.getRecentFailure(link, end, request.isBackground);
        // Another route's failure, or its forged tokens, must not keep a new route from its own lookup.
        boolean hasLookup = request.round == 0
                && request.mayWait
                && !request.isBackground
                && !needsClaim
                && !link.isOwnLeaf()
                && (failure != Reason.NONE && failure != Reason.BUDGET_EXCEEDED)
                && hasTokenPair(request.path, endIndex);
        boolean mayTokensPass = hasNewTokens && QueryRunner.hasFailedForLackOfToken(link.getWord(end));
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
            awaitOtherLoop(request, endIndex, link, end);
            return Reason.NONE;
        }
        if (!request.maySend || runner.isFull()) {
            request.isBlocked = true;
            return Reason.NONE;
        }
        if (query == null) {
            query = runner.openQuery(request.querier, link);
            if (query == null) {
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

    private void awaitOtherLoop(AnswerRequest request, int endIndex, LinkState link, int end) {
        if (!request.querier.cache().addWaiter(link, request.handle)) {
            request.isOutdated = true;
            return;
        }
        request.awaitedAnswerCount++;
        NormalizedPath path = request.path;
        if (request.isHedged && !link.isOwnLeaf() && hasTokenPair(path, endIndex)) {
            runner.forwardLookup(
                    request.querier,
                    link,
                    end,
                    path.findOnlyCandidate(endIndex, false),
                    path.findOnlyCandidate(endIndex, true));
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

    /** Returns whether {@code candidates} exceed one question, or the link has already been asked with invalid ones. */
    private static boolean needsSearch(LinkState link, int end, LongArrayList candidates) {
        if (candidates.size() > Question.LINK_TOKEN_COUNT) {
            return true;
        }
        long word = link.getWord(end);
        boolean hadInvalidTokens = (word & LinkEnd.WITHHELD) != 0
                ? link.getTokenHash(0) != 0 || link.getTokenHash(1) != 0
                : link.getTokenHash(end) != 0 && QueryRunner.hasFailedForLackOfToken(word);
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
            failure = runner.requestAnswer(query, end);
            if (failure == Reason.UNREACHABLE) {
                runner.storeFailure(query, end, failure);
            }
        } finally {
            if (!asked.isPending()) {
                runner.storeLink(query);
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
}
