package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.PeerLocks;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.Reason;
import org.hopproof.transport.AnswerListener;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.cache.UnpairedClaims;

/**
 * Ends the selected question of {@link OpenQuestions}: writes its outcome to the querier's cache, and wakes the paths
 * that wait for its end. Nothing else writes an answer. The outcome of a superseded epoch only wakes them, and they ask
 * again. The caller holds the cache's lock. Confined to one event loop.
 */
final class OutcomeWriter {
    private final LogReader log;
    private final OpenQuestions questions;
    private final FetchCounters counters;
    private final Waiters waiters;
    private final IntPredicate repeater;
    private final PeerLocks peerLocks = new PeerLocks();
    private final PeerClaimOpener claimOpener = new PeerClaimOpener();
    private final LongArrayList removedWaiters = new LongArrayList();

    /** {@code repeater} sends the selected question to an end again, without link tokens, and returns whether it could. */
    OutcomeWriter(
            LogReader log, OpenQuestions questions, FetchCounters counters, Waiters waiters, IntPredicate repeater) {
        this.log = log;
        this.questions = questions;
        this.counters = counters;
        this.waiters = waiters;
        this.repeater = repeater;
    }

    /** The proof at {@code offset} is verified, and with it a peer key that it has. */
    void writeSealedAnswer(byte[] bytes, int offset) {
        AnswerCache cache = questions.getOwner().cache();
        int end = closeQuestion(cache);
        Answer answer = Proofs.isProvider(bytes, offset)
                ? Answer.PROVIDER
                : Proofs.hasPeerKey(bytes, offset) ? Answer.PEER : Answer.NOT_PROVIDER;
        // Another event loop may have written the answer of a later epoch.
        if (end != AnswerCache.NO_END
                && LinkEnd.getEpoch(cache.getWord(end)) <= questions.getInt(OpenQuestions.EPOCH)) {
            Answer cachedAnswer = getAnswer(cache, end);
            if (cachedAnswer == Answer.NONE || (cachedAnswer == Answer.NOT_PROVIDER && answer == Answer.PEER)) {
                storeAnswer(cache, end, answer, bytes, offset);
            }
            cache.setWord(end, cache.getWord(end) | LinkEnd.UNSEALED);
            if (cache.getAnswerToken(end) == 0) {
                cache.setLinkToken(end, questions.getLong(OpenQuestions.FIRST_HALF));
            }
        }
        wakeWaiters(cache, end, answer == Answer.PROVIDER ? Waiters.PROVIDER : Waiters.CHANGED);
    }

    /** The proof at {@code offset} is verified, and the peer fields precede it. */
    void writeLiveAnswer(long answerToken, byte[] bytes, int offset) {
        AnswerCache cache = questions.getOwner().cache();
        int end = closeQuestion(cache);
        boolean isProvider = Proofs.isProvider(bytes, offset);
        long unsealedFlag = getAnswer(cache, end) == Answer.NONE ? 0 : cache.getWord(end) & LinkEnd.UNSEALED;
        // A claim that was opened stays open for its epoch.
        Answer answer =
                isProvider ? Answer.PROVIDER : getAnswer(cache, end) == Answer.PEER ? Answer.PEER : Answer.NOT_PROVIDER;
        storeAnswer(cache, end, answer, bytes, offset);
        cache.setWord(end, cache.getWord(end) | unsealedFlag);
        cache.setOutcomeMillis(end, log.getNowMillis());
        cache.setAnswerToken(end, answerToken);
        cache.setTokenHash(end, questions.getInt(OpenQuestions.TOKEN_HASH));
        boolean hasOtherMember = !questions.isAboutOwnLeaf() && questions.getInt(OpenQuestions.SUBJECT_EPOCH) != 0;
        if (!isProvider && hasOtherMember && getAnswer(cache, end ^ 1) != Answer.PROVIDER) {
            addClaim(cache, end, bytes, offset - AnswerListener.PEER_FIELDS_LENGTH);
        }
        wakeWaiters(cache, end, isProvider && !questions.isAboutOwnLeaf() ? Waiters.PROVIDER : Waiters.CHANGED);
    }

    /** While the end has a live question, its paths go on waiting for that, and learn of the miss if it fails. */
    void writeMiss(boolean isAwaited) {
        AnswerCache cache = questions.getOwner().cache();
        int end = closeQuestion(cache);
        boolean isCurrent = questions.isCurrent(log.getDirectory());
        boolean keepsWaiters = questions.isPrivateLookup() || (isCurrent && cache.hasFlag(end, AnswerCache.ASKING));
        int outcome = !isCurrent ? Waiters.CHANGED : isAwaited ? Waiters.AWAITED : Waiters.MISSED;
        wakeWaiters(cache, keepsWaiters ? AnswerCache.NO_END : end, outcome);
    }

    /** The lookup's paths look it up again if they have the time. A live question would only add to the relays' load. */
    void writeTimeout() {
        AnswerCache cache = questions.getOwner().cache();
        int end = closeQuestion(cache);
        wakeWaiters(cache, questions.isPrivateLookup() ? AnswerCache.NO_END : end, Waiters.CHANGED);
    }

    /** A question whose link tokens were refused is repeated without them, unless such a question is in flight. */
    void writeFailure(Reason reason) {
        AnswerCache cache = questions.getOwner().cache();
        int end = closeQuestion(cache);
        boolean isCurrent = questions.isCurrent(log.getDirectory());
        boolean isRefused = reason == Reason.BUDGET_EXCEEDED;
        if (isRefused && questions.getInt(OpenQuestions.TOKEN_COUNT) > 0) {
            questions.setInt(OpenQuestions.TOKEN_COUNT, 0);
            // A remembered link token that was refused is forgotten.
            cache.setAnswerToken(end, cache.getAnswerToken(end));
            if (isCurrent && !cache.hasFlag(end, AnswerCache.ASKING) && repeater.test(end)) {
                questions.freeSlot();
                return;
            }
        }
        // The failure of an old epoch is stored too, so that a silent prover cannot hide it with new epochs.
        if (isCurrent || reason != Reason.BAD_PROOF) {
            storeFailure(cache, end, isRefused && questions.isAboutOwnLeaf() ? Reason.NO_COMMITMENT : reason);
        }
        wakeWaiters(cache, end, isCurrent ? Waiters.MISSED : Waiters.CHANGED);
    }

    void storeFailure(AnswerCache cache, int end, Reason reason) {
        counters.failedQuestionCounts[reason.ordinal()]++;
        int epoch = questions.getInt(OpenQuestions.EPOCH);
        // A lookup may have got the answer of a later epoch meanwhile.
        if (epoch < LinkEnd.getEpoch(cache.getWord(end))) {
            return;
        }
        long word = LinkEnd.addFailure(cache.getWord(end), epoch, reason);
        word |= questions.getInt(OpenQuestions.TOKEN_COUNT) == 0 ? LinkEnd.FAILED_WITHOUT_TOKEN : 0;
        cache.setWord(end, word);
        if (LinkEnd.hasFailedForLackOfToken(word)) {
            cache.setTokenHash(end, questions.getInt(OpenQuestions.TOKEN_HASH));
        }
        cache.setOutcomeMillis(end, log.getNowMillis());
    }

    /** Returns the question's end. A private lookup may find its link evicted. */
    private int closeQuestion(AnswerCache cache) {
        int end = cache.findEnd(questions.getInt(OpenQuestions.PROVER), questions.getInt(OpenQuestions.SUBJECT));
        if (!questions.isLookup()) {
            counters.openQuestionCount--;
            counters.endedQuestionCount++;
            cache.setFlags(end, questions.getInt(OpenQuestions.KIND), false);
            return end;
        }
        counters.openLookupCount--;
        if (!questions.isPrivateLookup()) {
            cache.setFlags(end, AnswerCache.LOOKING_UP, false);
        }
        return end;
    }

    private void wakeWaiters(AnswerCache cache, int end, int outcome) {
        if (questions.isPrivateLookup()) {
            waiters.wakeWaiter(questions.getLong(OpenQuestions.WAITER), outcome);
        }
        questions.freeSlot();
        if (end != AnswerCache.NO_END) {
            cache.removeWaiters(end, removedWaiters);
        }
        while (!removedWaiters.isEmpty()) {
            waiters.wakeWaiter(removedWaiters.popLong(), outcome);
        }
    }

    private Answer getAnswer(AnswerCache cache, int end) {
        return LinkEnd.getCurrentAnswer(cache.getWord(end), log.getDirectory());
    }

    private void storeAnswer(AnswerCache cache, int end, Answer answer, byte[] bytes, int offset) {
        int prover = questions.getInt(OpenQuestions.PROVER);
        int subject = questions.getInt(OpenQuestions.SUBJECT);
        int epoch = questions.getInt(OpenQuestions.EPOCH);
        cache.setWord(end, LinkEnd.create(questions.getInt(OpenQuestions.PROVER_INDEX), epoch, answer));
        counters.verifiedAnswerCount++;
        if (answer == Answer.PROVIDER) {
            cache.getClaims().removeClaim(cache.getAsn(end ^ 1), cache.getAsn(end));
        }
        EvidenceCollector evidence = questions.getOwner().evidence();
        if (evidence != null) {
            LeafAddress address = questions.locateLeaf(log.getDirectory());
            byte[] proof = Arrays.copyOfRange(bytes, offset, offset + address.getProofLength());
            byte[] peerKey = Proofs.hasPeerKey(proof, 0) ? peerLocks.removePeerKey(address, proof) : null;
            evidence.addProof(new Evidence(prover, epoch, subject, proof, null));
            if (peerKey != null) {
                evidence.addPeerKey(prover, subject, peerKey);
            }
        }
    }

    private void addClaim(AnswerCache cache, int end, byte[] bytes, int offset) {
        int asn = cache.getAsn(end);
        int otherAsn = cache.getAsn(end ^ 1);
        int ownEpoch = questions.getInt(OpenQuestions.EPOCH);
        int otherEpoch = questions.getInt(OpenQuestions.SUBJECT_EPOCH);
        UnpairedClaims.Claim claim = new UnpairedClaims.Claim(ownEpoch, otherEpoch);
        PeerClaimOpener.copyClaim(questions.locateLeaf(log.getDirectory()), bytes, offset, claim.bytes);
        UnpairedClaims.Claim otherClaim = cache.getClaims().findClaim(otherAsn, otherEpoch, asn, ownEpoch);
        // Another event loop may have written the other end from another view of the log.
        if (otherClaim == null || LinkEnd.getEpoch(cache.getWord(end ^ 1)) != otherEpoch) {
            cache.getClaims().putClaim(asn, otherAsn, claim);
            return;
        }
        cache.getClaims().removeClaim(otherAsn, asn);
        boolean isFirst = (end & 1) == 0;
        openClaims(cache, end & ~1, (isFirst ? claim : otherClaim).bytes, (isFirst ? otherClaim : claim).bytes);
    }

    private void openClaims(AnswerCache cache, int firstEnd, byte[] firstClaim, byte[] secondClaim) {
        int opened =
                claimOpener.openClaims(cache.getAsn(firstEnd), firstClaim, cache.getAsn(firstEnd + 1), secondClaim);
        int flags = LinkEnd.PAIRED | (opened == PeerClaimOpener.WITHHELD ? LinkEnd.WITHHELD : 0);
        EvidenceCollector evidence = questions.getOwner().evidence();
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
