package org.hopproof.verifier.evaluation;

import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.fetch.AnswerFetcher;

/**
 * Chooses the questions for the gap of the path that a {@link PathEvaluator} has just read. Confined to one event loop.
 *
 * <p>The first round asks the likely customer of each unproven hop, and every other end that is too distant for a
 * second round. The second asks for every missing answer, also when the verdict must stay Unknown, because the
 * neighbors of a silent leaker still prove its leak. See journal/questioning.md.
 */
final class QuestionPlanner {
    /** Above this sum of two round trips, the second would leave too little of the deadline. */
    private static final int MAX_TWO_ROUNDS_MILLIS = 120;

    /** The same for a hop in the middle of a path, whose customer is often guessed wrongly. */
    private static final int MAX_GUESSED_TWO_ROUNDS_MILLIS = 40;

    /** A peering takes a further round after a new epoch, a new token, or a wait for another event loop's question. */
    private static final int MAX_CLAIM_ROUND = 5;

    private final PathEvaluator evaluator;
    private final AnswerFetcher fetcher;
    private final Result result;
    private final long[] words;
    private Reason missingCause = Reason.NONE;
    private boolean isCauseFromUnprovenHop;

    /** By the index of an end, the value of {@link #planNumber} when it was last fetched. */
    private final long[] fetchedPlans;

    private long planNumber;

    QuestionPlanner(PathEvaluator evaluator, AnswerFetcher fetcher) {
        this.evaluator = evaluator;
        this.fetcher = fetcher;
        result = evaluator.result;
        words = evaluator.words;
        fetchedPlans = new long[words.length];
    }

    /** Fetches what the gap lacks, and returns the cause of the answers that stay missing. */
    Reason fetchGap(PathRequest request) {
        planNumber++;
        request.isLeakWitness = false;
        isCauseFromUnprovenHop = false;
        if (missingCause != Reason.NONE) {
            missingCause = Reason.NONE;
        }
        int gapLength = evaluator.gapEnd - evaluator.gapStart;
        boolean isApexOnly = evaluator.isDownstream && gapLength == 1;
        if (request.round == 0 && request.mayWait) {
            fetchFirstRound(request);
            // After a failure nothing is gained by waiting for the guesses.
            if (request.isBlocked || (request.awaitedAnswerCount > 0 && missingCause == Reason.NONE)) {
                return missingCause;
            }
        }
        if (!isApexOnly && request.awaitedAnswerCount == 0) {
            fetchLeakWitnesses(request);
        }
        for (int endIndex = 2 * evaluator.gapStart; endIndex < 2 * evaluator.gapEnd; endIndex++) {
            fetchIfMissing(request, endIndex);
        }
        if (isApexOnly && result.getHopType(evaluator.gapStart) == HopType.UNLISTED) {
            fetchPeerClaims(request, evaluator.gapStart);
        }
        return missingCause;
    }

    /** In a valley-free path, each hop before an up or peer hop is up, and each hop after a down or peer hop is down. */
    private void fetchFirstRound(PathRequest request) {
        int gapStart = evaluator.gapStart;
        int gapEnd = evaluator.gapEnd;
        int hopCount = request.path.getHopCount();
        boolean isDownstream = evaluator.isDownstream;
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
        int roundTripMillis = 0;
        for (int hop = gapStart; hop < gapEnd; hop++) {
            if (result.getHopType(hop) == HopType.UNPROVEN) {
                boolean isLikelyUp = hop < upEnd || (hop < downStart && 2 * hop <= hopCount);
                int endIndex = isLikelyUp ? 2 * hop : 2 * hop + 1;
                endIndex ^= hasAnswer(endIndex) ? 1 : 0;
                fetchIfMissing(request, endIndex);
                roundTripMillis = Math.max(roundTripMillis, getRoundTripMillis(endIndex));
                if (LinkEnd.getFailure(words[endIndex]) != Reason.NONE || (hop < upEnd && hop >= downStart)) {
                    fetchIfMissing(request, endIndex ^ 1);
                }
            }
        }
        request.roundTripMillis = roundTripMillis;
        for (int endIndex = 2 * gapStart; endIndex < 2 * gapEnd; endIndex++) {
            if (fetchedPlans[endIndex] != planNumber && !hasAnswer(endIndex)) {
                int hop = endIndex >> 1;
                boolean isGuessed = hop >= upEnd && hop < downStart && result.getHopType(hop) == HopType.UNPROVEN;
                if (roundTripMillis + getRoundTripMillis(endIndex)
                        > (isGuessed ? MAX_GUESSED_TWO_ROUNDS_MILLIS : MAX_TWO_ROUNDS_MILLIS)) {
                    fetchIfMissing(request, endIndex);
                }
            }
        }
    }

    /**
     * Asks, with the reserve of the subject limit, the ends that could prove a leak together: a sender that ends the
     * up-ramp and, in the downstream procedure, a later receiver that ends the down-ramp.
     */
    private void fetchLeakWitnesses(PathRequest request) {
        boolean isDownstream = evaluator.mayBeDownstream(request.path);
        int firstHop = evaluator.gapStart;
        while (firstHop < evaluator.gapEnd && !evaluator.mayEndRamp(request.path, 2 * firstHop)) {
            firstHop++;
        }
        int lastHop = evaluator.gapEnd - (isDownstream ? 1 : 0);
        while (isDownstream && lastHop > firstHop && !evaluator.mayEndRamp(request.path, 2 * lastHop + 1)) {
            lastHop--;
        }
        if (isLeakProven(firstHop, lastHop, isDownstream)) {
            return;
        }
        // The limit may have refused one of them in the first round.
        planNumber++;
        request.isLeakWitness = true;
        for (int hop = firstHop; hop < lastHop; hop++) {
            fetchIfMissing(request, 2 * hop);
            if (isDownstream) {
                fetchIfMissing(request, 2 * hop + 3);
            }
        }
        request.isLeakWitness = false;
    }

    /** Returns whether the cached answers of the ends that {@link #fetchLeakWitnesses} would ask prove a leak. */
    private boolean isLeakProven(int firstHop, int lastHop, boolean isDownstream) {
        boolean hasUpRampEnded = false;
        for (int hop = firstHop; hop < lastHop; hop++) {
            hasUpRampEnded |= endsRamp(result.getSenderAnswer(hop));
            if (hasUpRampEnded && (!isDownstream || endsRamp(result.getReceiverAnswer(hop + 1)))) {
                return true;
            }
        }
        return false;
    }

    private static boolean endsRamp(Answer answer) {
        return answer != Answer.NONE && answer != Answer.PROVIDER;
    }

    /** Asks both ends again if their claims were never tried together, or were withheld and this route has new tokens. */
    private void fetchPeerClaims(PathRequest request, int hop) {
        long flags = words[2 * hop] & words[2 * hop + 1];
        if ((flags & LinkEnd.PAIRED) != 0) {
            request.lacksLinkToken = (flags & LinkEnd.WITHHELD) != 0;
            if (!request.lacksLinkToken || !fetcher.hasNewLinkTokens(request, hop)) {
                return;
            }
        }
        // One claim is useless without the other, so both ends are checked before either is asked.
        boolean mayWait = request.mayWait;
        request.mayWait = false;
        Reason senderCause = fetcher.fetchAnswer(request, 2 * hop, words, true);
        Reason receiverCause = fetcher.fetchAnswer(request, 2 * hop + 1, words, true);
        request.mayWait = mayWait;
        if (isFailure(senderCause) || isFailure(receiverCause)) {
            missingCause = isFailure(senderCause) ? senderCause : receiverCause;
        } else if (!mayWait || request.round >= MAX_CLAIM_ROUND) {
            missingCause = Reason.TIMEOUT;
        } else {
            recordCause(hop, fetcher.fetchAnswer(request, 2 * hop, words, true));
            recordCause(hop, fetcher.fetchAnswer(request, 2 * hop + 1, words, true));
        }
    }

    private static boolean isFailure(Reason cause) {
        return cause != Reason.NONE && cause != Reason.TIMEOUT;
    }

    private boolean hasAnswer(int endIndex) {
        int hop = endIndex >> 1;
        return ((endIndex & 1) == 0 ? result.getSenderAnswer(hop) : result.getReceiverAnswer(hop)) != Answer.NONE;
    }

    private int getRoundTripMillis(int endIndex) {
        // Both words are 0 for a link with an end that is not in the directory.
        return (words[endIndex] | words[endIndex ^ 1]) == 0
                ? 0
                : fetcher.getRoundTripMillis(LinkEnd.getIndex(words[endIndex]));
    }

    private void fetchIfMissing(PathRequest request, int endIndex) {
        if (fetchedPlans[endIndex] != planNumber && !hasAnswer(endIndex) && !request.isBlocked) {
            fetchedPlans[endIndex] = planNumber;
            recordCause(endIndex >> 1, fetcher.fetchAnswer(request, endIndex, words, false));
        }
    }

    private void recordCause(int hop, Reason cause) {
        boolean isUnproven = result.getHopType(hop) == HopType.UNPROVEN;
        if (cause != Reason.NONE && (missingCause == Reason.NONE || (isUnproven && !isCauseFromUnprovenHop))) {
            missingCause = cause;
            isCauseFromUnprovenHop = isUnproven;
        }
    }
}
