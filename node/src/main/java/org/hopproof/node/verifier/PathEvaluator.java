package org.hopproof.node.verifier;

import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.log.directory.Directory;

/**
 * Takes one step of a request: reads the cache, and either fills a result or asks for what is missing. Confined to
 * one event loop.
 *
 * <p>The proven up-ramp from the origin and the proven down-ramp to the neighbor leave a gap, and only answers
 * about hops in the gap can change the verdict. The first round asks the likely customer of each unproven hop in
 * the gap. The second asks for every answer in the gap, after which the verdict is fixed. All answers are read from
 * one directory snapshot and only for its current epochs, so a verdict never mixes two epochs of a network.
 */
final class PathEvaluator {
    /** Above this, a second round trip would leave too little of the deadline. */
    private static final int MAX_TWO_ROUND_TRIP_MILLIS = 60;

    /** Up to this, a hop in the middle of a path is asked at one end too, although that guess is often wrong. */
    private static final int MAX_GUESSING_ROUND_TRIP_MILLIS = 20;

    /** Rounds past the second happen only when an epoch changes while a question is in flight. */
    private static final int MAX_ROUND_COUNT = 8;

    private final LogReader log;
    private final AnswerFetcher fetcher;
    private final Questioning questioning;
    private Reason missingCause = Reason.NONE;
    private boolean isCauseFromUnprovenHop;
    private boolean isOverloaded;

    PathEvaluator(LogReader log, AnswerFetcher fetcher, Questioning questioning) {
        this.log = log;
        this.fetcher = fetcher;
        this.questioning = questioning;
    }

    /** Returns true when {@code result} is final, and false when {@code request} now waits for answers. */
    boolean evaluatePath(PathRequest request, Result result, boolean mayAsk) {
        NormalizedPath path = request.path;
        int hopCount = path.getHopCount();
        Directory directory = log.getDirectory();
        NetworkVerifier verifier = request.verifier;
        request.isRetryable = false;
        if (!log.isUsable()) {
            return setUnproven(request, result, Reason.STALE_LOG);
        }
        int ownEpoch = 0;
        Relation relation = Relation.NONE;
        if (path.role != Role.OBSERVER) {
            ownEpoch = verifier.getEpoch(directory);
            Policy policy = request.proposedPolicy != null ? request.proposedPolicy : verifier.findPolicy(directory);
            if (policy == null) {
                return setUnproven(request, result, Reason.NO_COMMITMENT);
            }
            relation = policy.getRelation(path.getNeighbor());
        }
        boolean hasOwnHop = path.role != Role.OBSERVER;
        result.reset(hasOwnHop ? hopCount + 1 : hopCount);
        loadHops(request, result, directory);
        if (hasOwnHop) {
            setOwnHop(result, verifier.asn, ownEpoch, relation, path.role);
        }

        boolean isDownstream = !VerdictRules.selectsUpstream(path.role, relation);
        int gapStart = 0;
        while (gapStart < hopCount && result.getSenderAnswer(gapStart) == Answer.PROVIDER) {
            gapStart++;
        }
        int gapEnd = hopCount;
        while (isDownstream && gapEnd > gapStart && result.getReceiverAnswer(gapEnd - 1) == Answer.PROVIDER) {
            result.setHopType(--gapEnd, HopType.DOWN);
        }
        missingCause = Reason.NONE;
        if (gapStart < gapEnd) {
            fetchGap(request, result, gapStart, gapEnd, isDownstream, mayAsk && request.round < MAX_ROUND_COUNT);
            if (isOverloaded) {
                result.setRefused(Reason.OVERLOADED, null);
                return true;
            }
            if (request.awaitedAnswerCount > 0) {
                return false;
            }
        }
        VerdictRules.decidePath(result, hopCount, relation, path.role, missingCause);
        request.isRetryable &= !result.verdict.isDecided();
        if (request.evidence != null) {
            if (hasOwnHop) {
                verifier.addOwnProof(request.evidence, directory, path.getNeighbor());
            }
            result.evidence = request.evidence.getProofs(result);
        }
        return true;
    }

    private static void loadHops(PathRequest request, Result result, Directory directory) {
        LinkCache cache = request.getCache();
        int[] asns = request.path.asns;
        int hopCount = request.path.getHopCount();
        for (int hop = 0; hop < hopCount; hop++) {
            cache.prefetch(LinkCache.getKey(asns[hop], asns[hop + 1]));
        }
        result.asns[0] = asns[0];
        for (int hop = 0; hop < hopCount; hop++) {
            int sender = asns[hop];
            int receiver = asns[hop + 1];
            result.asns[hop + 1] = receiver;
            int entry = cache.find(LinkCache.getKey(sender, receiver));
            if (entry == LinkCache.ABSENT) {
                result.setHop(hop, HopType.UNPROVEN, Answer.NONE, 0, Answer.NONE, 0);
            } else {
                int end = LinkCache.getEnd(sender, receiver);
                Answer senderAnswer = cache.getCurrentAnswer(entry, end, directory);
                Answer receiverAnswer = cache.getCurrentAnswer(entry, 1 - end, directory);
                result.setHop(
                        hop,
                        VerdictRules.getHopType(senderAnswer, receiverAnswer),
                        senderAnswer,
                        cache.getEpoch(entry, end),
                        receiverAnswer,
                        cache.getEpoch(entry, 1 - end));
            }
        }
    }

    private static void setOwnHop(Result result, int verifierAsn, int epoch, Relation relation, Role role) {
        int hop = result.hopCount - 1;
        result.asns[hop + 1] = verifierAsn;
        switch (relation) {
            case PROVIDER -> result.setHop(hop, HopType.DOWN, Answer.NONE, 0, Answer.PROVIDER, epoch);
            case PEER -> result.setHop(hop, HopType.PEER, Answer.NONE, 0, Answer.PEER, epoch);
            case CUSTOMER, NONE -> {
                boolean isCustomer = relation == Relation.CUSTOMER || role == Role.CUSTOMER;
                result.setHop(
                        hop, isCustomer ? HopType.UP : HopType.UNLISTED, Answer.NONE, 0, Answer.NOT_PROVIDER, epoch);
            }
        }
    }

    private static boolean setUnproven(PathRequest request, Result result, Reason reason) {
        NormalizedPath path = request.path;
        result.reset(path.getHopCount());
        System.arraycopy(path.asns, 0, result.asns, 0, path.length);
        for (int hop = 0; hop < result.hopCount; hop++) {
            result.setHop(hop, HopType.UNPROVEN, Answer.NONE, 0, Answer.NONE, 0);
        }
        result.verdict = Verdict.UNKNOWN;
        result.rampCheck = Verdict.UNKNOWN;
        result.reason = reason;
        request.isRetryable = true;
        return true;
    }

    private void fetchGap(
            PathRequest request, Result result, int gapStart, int gapEnd, boolean isDownstream, boolean mayAsk) {
        isOverloaded = false;
        isCauseFromUnprovenHop = false;
        if (mayAsk && request.round == 0 && asksCustomerFirst(request)) {
            fetchLikelyCustomers(request, result, gapStart, gapEnd, isDownstream);
            // A failed guess leaves nothing to wait for, so the other ends are asked in this round.
            if (isOverloaded || (request.awaitedAnswerCount > 0 && missingCause == Reason.NONE)) {
                return;
            }
        }
        for (int hop = gapStart; hop < gapEnd && !isOverloaded; hop++) {
            fetchIfMissing(request, result, hop, false, mayAsk);
            fetchIfMissing(request, result, hop, true, mayAsk);
        }
    }

    private int getRoundTripMillis(PathRequest request) {
        int index = log.getDirectory().findIndex(request.path.asns[0]);
        return index < 0 ? 0 : fetcher.getLinks().getRoundTripMillis(log.getDirectory(), index);
    }

    private boolean asksCustomerFirst(PathRequest request) {
        return questioning == Questioning.CUSTOMER_FIRST
                || (questioning == Questioning.ADAPTIVE && getRoundTripMillis(request) <= MAX_TWO_ROUND_TRIP_MILLIS);
    }

    /** In a valley-free path, each hop before an up or peer hop is up, and each hop after a down or peer hop is down. */
    private void fetchLikelyCustomers(
            PathRequest request, Result result, int gapStart, int gapEnd, boolean isDownstream) {
        int hopCount = request.path.getHopCount();
        boolean guessesByPosition = getRoundTripMillis(request) <= MAX_GUESSING_ROUND_TRIP_MILLIS;
        int upEnd = !isDownstream ? gapEnd : hopCount >= 2 ? 1 : 0;
        int downStart = isDownstream && hopCount >= 4 ? hopCount - 1 : hopCount;
        for (int hop = gapStart; hop < gapEnd && isDownstream; hop++) {
            HopType type = result.getHopType(hop);
            if (type != HopType.UNPROVEN && type != HopType.DOWN) {
                upEnd = hop;
            }
            if (type != HopType.UNPROVEN && type != HopType.UP) {
                downStart = Math.min(downStart, hop);
            }
        }
        for (int hop = gapStart; hop < gapEnd && !isOverloaded; hop++) {
            if (result.getHopType(hop) == HopType.UNPROVEN) {
                boolean isGuessed = guessesByPosition && hop >= upEnd && hop < downStart;
                boolean isFirstHalf = 2 * hop <= hopCount;
                boolean isLikelyUp =
                        (isGuessed ? isFirstHalf : hop < upEnd) && result.getSenderAnswer(hop) == Answer.NONE;
                boolean isLikelyDown =
                        (isGuessed ? !isFirstHalf : hop >= downStart) && result.getReceiverAnswer(hop) == Answer.NONE;
                if (isLikelyUp || !isLikelyDown) {
                    fetchIfMissing(request, result, hop, false, true);
                }
                if (isLikelyDown || !isLikelyUp) {
                    fetchIfMissing(request, result, hop, true, true);
                }
            }
        }
    }

    private void fetchIfMissing(PathRequest request, Result result, int hop, boolean isReceiver, boolean mayAsk) {
        if (request.isHeld
                || (isReceiver ? result.getReceiverAnswer(hop) : result.getSenderAnswer(hop)) != Answer.NONE) {
            return;
        }
        Reason cause = fetcher.fetchAnswer(request, hop, isReceiver, mayAsk);
        if (cause == Reason.NONE) {
            return;
        }
        isOverloaded |= cause == Reason.OVERLOADED && request.round == 0 && !request.isBackground;
        request.isRetryable |= cause != Reason.NO_COMMITMENT;
        boolean isUnproven = result.getHopType(hop) == HopType.UNPROVEN;
        if (missingCause == Reason.NONE || (isUnproven && !isCauseFromUnprovenHop)) {
            missingCause = cause;
            isCauseFromUnprovenHop = isUnproven;
        }
    }
}
