package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.PeerLocks;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.sealed.LookupToken;
import org.hopproof.core.sealed.TokenKind;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.Reason;
import org.hopproof.transport.AnswerListener;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.cache.UnpairedClaims;

/**
 * Ends a question: writes its outcome to the querier's cache, and wakes the paths
 * that wait for its end. Nothing else writes an answer. The outcome of a superseded epoch only wakes them, and they ask
 * again. The caller holds the cache's lock. Confined to one event loop.
 */
final class OutcomeWriter {
    @FunctionalInterface
    interface Repeater {
        /** Sends {@code question} to {@code end} again, without link tokens, and returns whether it could. */
        boolean repeatQuestion(OpenQuestion question, int end);
    }

    private final LogReader log;
    private final SlotTable<OpenQuestion, Querier> questions;
    private final FetchCounters counters;
    private final Waiters waiters;
    private final Repeater repeater;
    private final PeerLocks peerLocks = new PeerLocks();
    private final PeerClaimOpener claimOpener = new PeerClaimOpener();
    private final LongArrayList removedWaiters = new LongArrayList();

    OutcomeWriter(
            LogReader log,
            SlotTable<OpenQuestion, Querier> questions,
            FetchCounters counters,
            Waiters waiters,
            Repeater repeater) {
        this.log = log;
        this.questions = questions;
        this.counters = counters;
        this.waiters = waiters;
        this.repeater = repeater;
    }

    /** The proof at {@code offset} is verified, and with it a peer key that it has. */
    void writeSealedAnswer(OpenQuestion question, Querier querier, byte[] bytes, int offset) {
        Answer answer = Proofs.isProvider(bytes, offset)
                ? Answer.PROVIDER
                : Proofs.hasPeerKey(bytes, offset) ? Answer.PEER : Answer.NOT_PROVIDER;
        int outcome =
                answer == Answer.PROVIDER ? Waiters.PROVIDER : answer == Answer.PEER ? Waiters.PEER : Waiters.CHANGED;
        long word = LinkEnd.create(question.proverIndex, question.epoch, answer) | LinkEnd.UNSEALED;
        if (question.isOfNewLink
                && !querier.hasEvidence()
                && querier.getCache()
                        .completeNewLink(question.prover, question.subject, question.end, word, removedWaiters)) {
            counters.openLookupCount--;
            counters.verifiedAnswerCount++;
            waiters.wakeWaiter(question.waiter, outcome, question.epoch);
            wakeRemovedWaiters(outcome, question.epoch);
            questions.freeSlot(question, querier);
        } else {
            mergeSealedAnswer(question, answer, outcome, bytes, offset);
        }
    }

    private void mergeSealedAnswer(OpenQuestion question, Answer answer, int outcome, byte[] bytes, int offset) {
        AnswerCache cache = question.getOwner().getCache();
        int end = closeQuestion(question, cache);
        // Another event loop may have written the answer of a later epoch.
        if (end != AnswerCache.NO_END && LinkEnd.getEpoch(cache.getWord(end)) <= question.epoch) {
            Answer cachedAnswer = getAnswer(cache, end);
            if (cachedAnswer == Answer.NONE || (cachedAnswer == Answer.NOT_PROVIDER && answer == Answer.PEER)) {
                storeAnswer(question, cache, end, answer, bytes, offset);
            }
            // A lookup token's entry has no peer key, so a link token may still add to it.
            if (question.getTokenKind() == TokenKind.LINK) {
                cache.setWord(end, cache.getWord(end) | LinkEnd.UNSEALED);
                if (cache.getAnswerToken(end) == 0) {
                    cache.setLinkToken(end, question.firstHalf);
                }
                cache.setSealingToken(end, question.firstHalf, question.secondHalf);
            }
        }
        wakeWaiters(question, cache, end, outcome);
    }

    /** The proof at {@code offset} is verified, and the peer fields precede it. */
    void writeLiveAnswer(OpenQuestion question, long answerToken, byte[] bytes, int offset) {
        AnswerCache cache = question.getOwner().getCache();
        int end = closeQuestion(question, cache);
        boolean isProvider = Proofs.isProvider(bytes, offset);
        long unsealedFlag = getAnswer(cache, end) == Answer.NONE ? 0 : cache.getWord(end) & LinkEnd.UNSEALED;
        // A claim that was opened stays open for its epoch.
        Answer answer =
                isProvider ? Answer.PROVIDER : getAnswer(cache, end) == Answer.PEER ? Answer.PEER : Answer.NOT_PROVIDER;
        storeAnswer(question, cache, end, answer, bytes, offset);
        cache.setWord(end, cache.getWord(end) | unsealedFlag);
        cache.setOutcomeMillis(end, log.getNowMillis());
        cache.setAnswerToken(end, answerToken);
        cache.setTokenHash(end, question.tokenHash);
        int tokenOffset = offset - AnswerListener.PEER_FIELDS_LENGTH + PeerClaims.LOOKUP_TOKEN_OFFSET;
        long firstHalf = isProvider ? LookupToken.readFirstHalf(bytes, tokenOffset) : 0;
        if (firstHalf != 0) {
            cache.setSealingToken(
                    end, firstHalf | AnswerCache.LOOKUP_TOKEN_BIT, LookupToken.readSecondHalf(bytes, tokenOffset));
        } else if (unsealedFlag == 0) {
            // The sealing token has opened nothing in this epoch, and would delay the next question too.
            cache.setSealingToken(end, 0, 0);
        }
        boolean hasOtherMember = !question.isAboutOwnLeaf() && question.subjectEpoch != 0;
        if (!isProvider && hasOtherMember && getAnswer(cache, end ^ 1) != Answer.PROVIDER) {
            addClaim(question, cache, end, bytes, offset - AnswerListener.PEER_FIELDS_LENGTH);
        }
        wakeWaiters(
                question, cache, end, isProvider && !question.isAboutOwnLeaf() ? Waiters.PROVIDER : Waiters.CHANGED);
    }

    /** While the end has a live question, the paths in its list go on waiting for that, and learn of the miss if it fails. */
    void writeMiss(OpenQuestion question, boolean isAwaited) {
        AnswerCache cache = question.getOwner().getCache();
        int end = closeQuestion(question, cache);
        boolean isCurrent = question.isCurrent(log);
        boolean keepsWaiters = question.isPrivateLookup() || (isCurrent && cache.hasFlag(end, AnswerCache.ASKING));
        int outcome = !isCurrent ? Waiters.CHANGED : isAwaited ? Waiters.AWAITED : Waiters.MISSED;
        wakeWaiters(question, cache, keepsWaiters ? AnswerCache.NO_END : end, outcome);
    }

    /** The lookup's paths look it up again if they have the time. A live question would only add to the relays' load. */
    void writeTimeout(OpenQuestion question) {
        AnswerCache cache = question.getOwner().getCache();
        int end = closeQuestion(question, cache);
        wakeWaiters(question, cache, question.isPrivateLookup() ? AnswerCache.NO_END : end, Waiters.CHANGED);
    }

    /** A question whose link tokens were refused is repeated without them, unless such a question is in flight. */
    void writeFailure(OpenQuestion question, Reason reason) {
        AnswerCache cache = question.getOwner().getCache();
        int end = closeQuestion(question, cache);
        boolean isCurrent = question.isCurrent(log);
        boolean isRefused = reason == Reason.BUDGET_EXCEEDED;
        if (question.isRefresh) {
            wakeWaiters(question, cache, end, Waiters.CHANGED);
            return;
        }
        if (isRefused && question.tokenCount > 0) {
            question.tokenCount = 0;
            cache.forgetLinkToken(end, question.tokenHash);
            if (isCurrent && !cache.hasFlag(end, AnswerCache.ASKING) && repeater.repeatQuestion(question, end)) {
                questions.freeSlot(question, question.getOwner());
                return;
            }
        }
        // The failure of an old epoch is stored too, so that a silent prover cannot hide it with new epochs.
        if (isCurrent || reason != Reason.BAD_PROOF) {
            storeFailure(question, cache, end, isRefused && question.isAboutOwnLeaf() ? Reason.NO_COMMITMENT : reason);
        }
        wakeWaiters(question, cache, end, isCurrent ? Waiters.MISSED : Waiters.CHANGED);
    }

    void storeFailure(OpenQuestion question, AnswerCache cache, int end, Reason reason) {
        counters.failedQuestionCounts[reason.ordinal()]++;
        int epoch = question.epoch;
        // A lookup may have got the answer of a later epoch meanwhile.
        if (epoch < LinkEnd.getEpoch(cache.getWord(end))) {
            return;
        }
        long word = LinkEnd.addFailure(cache.getWord(end), epoch, reason);
        word |= question.tokenCount == 0 ? LinkEnd.FAILED_WITHOUT_TOKEN : 0;
        cache.setWord(end, word);
        if (LinkEnd.hasFailedForLackOfToken(word)) {
            cache.setTokenHash(end, question.tokenHash);
        }
        cache.setOutcomeMillis(end, log.getNowMillis());
    }

    /** Returns the question's end. A private lookup may find its link evicted. */
    private int closeQuestion(OpenQuestion question, AnswerCache cache) {
        int end = cache.findEnd(question.prover, question.subject, question.end);
        if (!question.isLookup()) {
            counters.openQuestionCount--;
            counters.endedQuestionCount++;
            cache.setFlags(end, question.kind, false);
            return end;
        }
        counters.openLookupCount--;
        if (!question.isPrivateLookup()) {
            cache.setFlags(end, AnswerCache.LOOKING_UP, false);
        }
        return end;
    }

    private void wakeWaiters(OpenQuestion question, AnswerCache cache, int end, int outcome) {
        int epoch = question.epoch;
        if (question.isLookup() && question.waiter != QuestionDispatcher.NO_WAITER) {
            waiters.wakeWaiter(question.waiter, outcome, epoch);
        }
        questions.freeSlot(question, question.getOwner());
        if (end != AnswerCache.NO_END) {
            cache.removeWaiters(end, removedWaiters);
        }
        wakeRemovedWaiters(outcome, epoch);
    }

    private void wakeRemovedWaiters(int outcome, int epoch) {
        while (!removedWaiters.isEmpty()) {
            waiters.wakeWaiter(removedWaiters.popLong(), outcome, epoch);
        }
    }

    private Answer getAnswer(AnswerCache cache, int end) {
        return LinkEnd.getCurrentAnswer(cache.getWord(end), log.getDirectory());
    }

    private void storeAnswer(
            OpenQuestion question, AnswerCache cache, int end, Answer answer, byte[] bytes, int offset) {
        int prover = question.prover;
        int subject = question.subject;
        int epoch = question.epoch;
        cache.setWord(end, LinkEnd.create(question.proverIndex, epoch, answer));
        counters.verifiedAnswerCount++;
        if (answer == Answer.PROVIDER && LinkEnd.getAnswerCode(cache.getWord(end ^ 1)) != 0) {
            cache.getClaims().removeClaim(cache.getAsn(end ^ 1), cache.getAsn(end));
        }
        EvidenceCollector evidence = question.getOwner().getEvidence();
        if (evidence != null) {
            LeafAddress address = question.address;
            byte[] proof = Arrays.copyOfRange(bytes, offset, offset + address.getProofLength());
            byte[] peerKey = Proofs.hasPeerKey(proof, 0) ? peerLocks.removePeerKey(address, proof) : null;
            evidence.addProof(new Evidence(prover, epoch, subject, proof, null));
            if (peerKey != null) {
                evidence.addPeerKey(prover, subject, peerKey);
            }
        }
    }

    private void addClaim(OpenQuestion question, AnswerCache cache, int end, byte[] bytes, int offset) {
        int asn = cache.getAsn(end);
        int otherAsn = cache.getAsn(end ^ 1);
        int ownEpoch = question.epoch;
        int otherEpoch = question.subjectEpoch;
        UnpairedClaims.Claim claim = new UnpairedClaims.Claim(ownEpoch, otherEpoch);
        PeerClaimOpener.copyClaim(question.address, bytes, offset, claim.bytes);
        UnpairedClaims.Claim otherClaim = cache.getClaims().findClaim(otherAsn, otherEpoch, asn, ownEpoch);
        // Another event loop may have written the other end from another view of the log.
        if (otherClaim == null || LinkEnd.getEpoch(cache.getWord(end ^ 1)) != otherEpoch) {
            cache.getClaims().putClaim(asn, otherAsn, claim);
            return;
        }
        cache.getClaims().removeClaim(otherAsn, asn);
        boolean isFirst = (end & 1) == 0;
        openClaims(
                question, cache, end & ~1, (isFirst ? claim : otherClaim).bytes, (isFirst ? otherClaim : claim).bytes);
    }

    private void openClaims(
            OpenQuestion question, AnswerCache cache, int firstEnd, byte[] firstClaim, byte[] secondClaim) {
        int opened =
                claimOpener.openClaims(cache.getAsn(firstEnd), firstClaim, cache.getAsn(firstEnd + 1), secondClaim);
        int flags = LinkEnd.PAIRED | (opened == PeerClaimOpener.WITHHELD ? LinkEnd.WITHHELD : 0);
        EvidenceCollector evidence = question.getOwner().getEvidence();
        for (int side = 0; side < 2; side++) {
            int end = firstEnd + side;
            long word = cache.getWord(end) & ~LinkEnd.WITHHELD;
            if ((opened & PeerClaimOpener.FIRST_IS_PEER << side) != 0) {
                word = LinkEnd.create(LinkEnd.getIndex(word), LinkEnd.getEpoch(word), Answer.PEER);
                if (evidence != null) {
                    evidence.addPeerKey(cache.getAsn(end), cache.getAsn(end ^ 1), claimOpener.copyPeerKey(side));
                }
            }
            cache.setWord(end, word | flags);
        }
    }
}
