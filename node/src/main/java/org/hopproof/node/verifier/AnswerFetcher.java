package org.hopproof.node.verifier;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.node.transport.AnswerListener;
import org.hopproof.node.transport.Question;
import org.hopproof.node.transport.QuestionSender;

/**
 * Asks hop questions, verifies the answers and stores them in the asking verifier's cache. Confined to one event loop.
 *
 * <p>A verifier has at most one question in flight for each prover and subject. A not_provider answer leaves its
 * hop unproven, so the other end is asked at once. Two not_provider answers are cached together only if they name
 * the same pair of epochs, because only then can each end's pad open the other's peer claim.
 */
final class AnswerFetcher implements AnswerListener {
    /** The requests that wait for answers, known by their handles. */
    interface Waiters {
        /** Reports that one of a request's questions has ended. */
        void resumeRequest(long handle);
    }

    /** How long a failed question is not repeated. Longer than the deadline, so that no request asks in a loop. */
    private static final int FAILURE_CACHE_MILLIS = 250;

    private static final int MAX_TOKEN_RETRY_ROUND = 2;

    private final LogReader log;
    private final QuestionSender links;
    private final Executor eventLoop;
    private final VerifierCounters counters;
    private final Waiters waiterListener;
    private final Pool<LinkQuery> queries = new Pool<>(LinkQuery::new);
    private final OpeningVerifier openingVerifier = new OpeningVerifier();
    private final PeerClaimOpener claimOpener = new PeerClaimOpener();
    private final Question question = new Question();
    private final LongArrayList readyWaiters = new LongArrayList();

    AnswerFetcher(
            LogReader log,
            Function<AnswerListener, QuestionSender> linksFactory,
            Executor eventLoop,
            VerifierCounters counters,
            Waiters waiterListener) {
        this.log = log;
        this.eventLoop = eventLoop;
        this.counters = counters;
        this.waiterListener = waiterListener;
        links = linksFactory.apply(this);
    }

    QuestionSender getLinks() {
        return links;
    }

    /**
     * Makes {@code request} wait for one end's answer about the other end of {@code hop}. Returns {@link
     * Reason#NONE} when it now waits, and otherwise why the answer is missing. Without {@code mayAsk} it only
     * returns the reason.
     */
    Reason fetchAnswer(PathRequest request, int hop, boolean isReceiver, boolean mayAsk) {
        Directory directory = log.getDirectory();
        int prover = request.path.asns[isReceiver ? hop + 1 : hop];
        int subject = request.path.asns[isReceiver ? hop : hop + 1];
        int end = LinkCache.getEnd(prover, subject);
        long key = LinkCache.getKey(prover, subject);
        LinkCache cache = request.getCache();
        int entry = cache.find(key);
        if (entry == LinkCache.ABSENT) {
            int index0 = directory.findIndex(LinkCache.getAsn(key, 0));
            int index1 = directory.findIndex(LinkCache.getAsn(key, 1));
            if (index0 < 0 || index1 < 0 || directory.getEpoch(end == 0 ? index0 : index1) == 0) {
                return Reason.NO_COMMITMENT;
            }
            if (!mayAsk) {
                return Reason.TIMEOUT;
            }
            entry = cache.insert(key, index0, index1);
        }
        long linkToken = request.path.getToken(hop, isReceiver);
        Reason obstacle = findObstacle(cache, entry, end);
        // The refused question may have come from a route without this token.
        boolean retriesWithToken =
                obstacle == Reason.BUDGET_EXCEEDED && linkToken != 0 && request.round < MAX_TOKEN_RETRY_ROUND;
        if (obstacle != Reason.NONE && !(retriesWithToken && mayAsk)) {
            return obstacle;
        }
        if (!mayAsk) {
            return Reason.TIMEOUT;
        }
        LinkQuery query = openQuery(request, key, entry);
        LinkQuery.End asked = query.getEnd(end);
        long otherLinkToken = request.path.getToken(hop, !isReceiver);
        if (otherLinkToken != 0) {
            query.getEnd(1 - end).linkToken = otherLinkToken;
        }
        if (!asked.isInFlight) {
            asked.linkToken = linkToken;
            Reason failure = askEnd(query, entry, end);
            if (failure != Reason.NONE) {
                closeIfIdle(query, entry);
                return failure;
            }
        }
        asked.waiters.add(request.getHandle());
        request.awaitedAnswerCount++;
        return Reason.NONE;
    }

    @Override
    public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
        LinkQuery query = queries.get(tag >> 1);
        int end = tag & 1;
        LinkQuery.End asked = query.getEnd(end);
        int entry = query.cache.find(query.key);
        int proverIndex = asked.proverIndex;
        int prover = LinkCache.getAsn(query.key, end);
        int subject = LinkCache.getAsn(query.key, 1 - end);
        int openingOffset = offset + PEER_FIELDS_LENGTH;
        Directory directory = log.getDirectory();
        if (directory.getEpoch(proverIndex) != asked.epoch) {
            // Superseded in flight: the waiting requests ask again.
            finishQuestion(query, entry, end);
            return;
        }
        if (!openingVerifier.verifyOpening(
                prover,
                asked.epoch,
                subject,
                query.cache.getIndex(entry, 1 - end),
                directory.getLeafCount(proverIndex),
                directory.getRoot(proverIndex),
                bytes,
                openingOffset,
                openingLength)) {
            onFailure(tag, Reason.BAD_PROOF);
            return;
        }
        counters.verifiedAnswerCount++;
        query.cache.setAnswerToken(entry, end, answerToken);
        if (query.evidence != null) {
            query.evidence.addProof(new Evidence(
                    prover,
                    asked.epoch,
                    subject,
                    Arrays.copyOfRange(bytes, openingOffset, openingOffset + openingLength),
                    null));
        }
        if (OpeningVerifier.isProvider(bytes, openingOffset)) {
            query.cache.setAnswer(entry, end, asked.epoch, Answer.PROVIDER);
        } else {
            PeerClaimOpener.copyClaim(bytes, offset, asked.claim);
            storeNotProvider(query, entry, end);
        }
        finishQuestion(query, entry, end);
    }

    @Override
    public void onFailure(int tag, Reason reason) {
        LinkQuery query = queries.get(tag >> 1);
        int end = tag & 1;
        int entry = query.cache.find(query.key);
        counters.failedQuestionCounts[reason.ordinal()]++;
        log.refresh();
        query.cache.setFailure(entry, end, query.getEnd(end).epoch, reason, log.getNowMillis());
        finishQuestion(query, entry, end);
    }

    /** Returns why {@code end} cannot be asked now, or {@link Reason#NONE}. */
    private Reason findObstacle(LinkCache cache, int entry, int end) {
        Directory directory = log.getDirectory();
        int index = cache.getIndex(entry, end);
        if (directory.getEpoch(index) == 0 || directory.getHostIndex(index) < 0) {
            return Reason.NO_COMMITMENT;
        }
        Reason failure = cache.getCurrentFailure(entry, end, directory);
        boolean isRecent =
                Integer.compareUnsigned(log.getNowMillis() - cache.getFailureMillis(entry), FAILURE_CACHE_MILLIS) < 0;
        return isRecent ? failure : Reason.NONE;
    }

    private LinkQuery openQuery(PathRequest request, long key, int entry) {
        LinkCache cache = request.getCache();
        int queryId = cache.getQueryId(entry);
        if (queryId != LinkCache.ABSENT) {
            return queries.get(queryId);
        }
        LinkQuery query = queries.acquire();
        query.reset(request, key);
        cache.setQueryId(entry, query.id);
        return query;
    }

    private Reason askEnd(LinkQuery query, int entry, int end) {
        Directory directory = log.getDirectory();
        int proverIndex = query.cache.getIndex(entry, end);
        int subjectIndex = query.cache.getIndex(entry, 1 - end);
        LinkQuery.End asked = query.getEnd(end);
        asked.epoch = directory.getEpoch(proverIndex);
        asked.subjectEpoch = directory.getEpoch(subjectIndex);
        asked.proverIndex = proverIndex;
        asked.hasClaim = false;
        if (subjectIndex >= directory.getLeafCount(proverIndex)) {
            eventLoop.execute(() -> answerForLateSubject(query, end));
        } else {
            question.querier = query.verifier.asn;
            question.prover = LinkCache.getAsn(query.key, end);
            question.subject = LinkCache.getAsn(query.key, 1 - end);
            question.proverEpoch = asked.epoch;
            question.subjectEpoch = asked.subjectEpoch;
            question.setLinkToken(asked.linkToken);
            question.answerToken = query.cache.getAnswerToken(entry, end);
            Reason failure = links.sendQuestion(directory, proverIndex, question, query.id << 1 | end);
            if (failure != Reason.NONE) {
                counters.failedQuestionCounts[failure.ordinal()]++;
                query.cache.setFailure(entry, end, asked.epoch, failure, log.getNowMillis());
                return failure;
            }
            counters.sentQuestionCount++;
        }
        query.cache.setAnswer(entry, end, asked.epoch, Answer.NONE);
        asked.isInFlight = true;
        query.verifier.questionsInFlight++;
        return Reason.NONE;
    }

    /** A subject that was listed after the commitment has no leaf, and reads as not_provider with no peer claim. */
    private void answerForLateSubject(LinkQuery query, int end) {
        int entry = query.cache.find(query.key);
        Arrays.fill(query.getEnd(end).claim, (byte) 0);
        if (query.evidence != null) {
            query.evidence.addProof(new Evidence(
                    LinkCache.getAsn(query.key, end),
                    query.getEnd(end).epoch,
                    LinkCache.getAsn(query.key, 1 - end),
                    new byte[0],
                    null));
        }
        storeNotProvider(query, entry, end);
        finishQuestion(query, entry, end);
    }

    private void storeNotProvider(LinkQuery query, int entry, int end) {
        LinkCache cache = query.cache;
        LinkQuery.End asked = query.getEnd(end);
        LinkQuery.End other = query.getEnd(1 - end);
        asked.hasClaim = true;
        if (other.hasClaim && other.epoch == asked.subjectEpoch && other.subjectEpoch == asked.epoch) {
            int opened = claimOpener.openClaims(
                    LinkCache.getAsn(query.key, 0),
                    query.getEnd(0).claim,
                    LinkCache.getAsn(query.key, 1),
                    query.getEnd(1).claim);
            cache.setAnswer(entry, end, asked.epoch, getClaimAnswer(query, end, opened));
            cache.setAnswer(entry, 1 - end, other.epoch, getClaimAnswer(query, 1 - end, opened));
            return;
        }
        cache.setAnswer(entry, end, asked.epoch, Answer.NOT_PROVIDER);
        if (!other.isInFlight
                && cache.getCurrentAnswer(entry, 1 - end, log.getDirectory()) != Answer.PROVIDER
                && findObstacle(cache, entry, 1 - end) == Reason.NONE) {
            askEnd(query, entry, 1 - end);
        }
    }

    private Answer getClaimAnswer(LinkQuery query, int end, int opened) {
        if ((opened & PeerClaimOpener.FIRST_IS_PEER << end) == 0) {
            return Answer.NOT_PROVIDER;
        }
        if (query.evidence != null) {
            query.evidence.addPeerKey(
                    LinkCache.getAsn(query.key, end),
                    LinkCache.getAsn(query.key, 1 - end),
                    claimOpener.copyPeerKey(end));
        }
        return Answer.PEER;
    }

    private void finishQuestion(LinkQuery query, int entry, int end) {
        LinkQuery.End asked = query.getEnd(end);
        asked.isInFlight = false;
        query.verifier.questionsInFlight--;
        // A woken request may reuse this query, so the waiters are moved out first.
        readyWaiters.clear();
        readyWaiters.addElements(0, asked.waiters.elements(), 0, asked.waiters.size());
        asked.waiters.clear();
        closeIfIdle(query, entry);
        for (int i = 0; i < readyWaiters.size(); i++) {
            waiterListener.resumeRequest(readyWaiters.getLong(i));
        }
    }

    private void closeIfIdle(LinkQuery query, int entry) {
        if (query.isIdle()) {
            query.cache.setQueryId(entry, LinkCache.ABSENT);
            queries.release(query.id);
        }
    }
}
