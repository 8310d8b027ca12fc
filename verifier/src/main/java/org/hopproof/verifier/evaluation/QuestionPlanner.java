package org.hopproof.verifier.evaluation;

import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.fetch.QuestionDispatcher;

/**
 * Chooses the questions for the gap of the path that a {@link PathEvaluator} has just read. Confined to one event loop.
 *
 * <p>An unproven hop is asked at its likely customer, and at the other end if that fails or is too distant for a second
 * round. Where the direction is nearly certain, the other end is asked that early only with a link token. Only the path and that hop decide this, or a prover could read the cache from the questions that it gets. The
 * missing end of a proven hop is asked once the settled answers leave that hop in the gap, also when the verdict must
 * stay Unknown, because the neighbors of a silent leaker still prove its leak. See journal/questioning.md.
 */
final class QuestionPlanner {
    /** Above this sum of two round trips, the second would leave too little of the deadline. */
    private static final int MAX_TWO_ROUNDS_MILLIS = 120;

    /** The same for a hop in the middle of a path, whose customer is often guessed wrongly. */
    private static final int MAX_GUESSED_TWO_ROUNDS_MILLIS = 40;

    /** A peering takes a further round after a new epoch, a new token, or a wait for another event loop's question. */
    private static final int MAX_CLAIM_ROUND_COUNT = 5;

    private static final Reason[] REASONS = Reason.values();

    private final PathEvaluator evaluator;
    private final AnswerFetcher fetcher;
    private final Evaluation evaluation;
    private final QuestionDispatcher dispatcher;
    private final Result result;
    private final long[] words;
    private Reason missingCause = Reason.NONE;
    private boolean isCauseFromUnprovenHop;

    /** By the index of an end, the value of {@link #planNumber} when it was last fetched. */
    private final long[] fetchedPlans;

    /** By the index of an end, the ordinal of why it got no answer when it was last fetched. */
    private final byte[] causes;

    /** By the index of an end, whether back pressure held back its question when it was last fetched. */
    private final boolean[] blockedEnds;

    private long planNumber;
    private boolean hasExclusion;
    private boolean hasRefusal;

    QuestionPlanner(
            Evaluation evaluation, PathEvaluator evaluator, AnswerFetcher fetcher, QuestionDispatcher dispatcher) {
        this.evaluation = evaluation;
        this.dispatcher = dispatcher;
        this.evaluator = evaluator;
        this.fetcher = fetcher;
        result = evaluator.result;
        words = evaluator.words;
        fetchedPlans = new long[words.length];
        causes = new byte[words.length];
        blockedEnds = new boolean[words.length];
    }

    /** Fetches what the gap lacks, and returns the cause of the answers that stay missing. */
    Reason fetchGap(boolean mayWait) {
        evaluation.mayWait = mayWait;
        evaluation.isBlocked = false;
        evaluation.awaitedCount = 0;
        planNumber++;
        isCauseFromUnprovenHop = false;
        hasExclusion = false;
        hasRefusal = false;
        if (missingCause != Reason.NONE) {
            missingCause = Reason.NONE;
        }
        int gapStart = evaluator.gapStart;
        int gapEnd = evaluator.gapEnd;
        int roundTripMillis = 0;
        for (int hop = gapStart; hop < gapEnd; hop++) {
            if (result.getHopType(hop) == HopType.UNPROVEN) {
                roundTripMillis = Math.max(roundTripMillis, fetchUnprovenHop(hop));
            }
        }
        if (!evaluation.hasFlag(Evaluation.SENT)) {
            evaluation.setInt(Evaluation.ROUND_TRIP_MILLIS, roundTripMillis);
        }
        int firstNonUpHop = gapStart;
        while (firstNonUpHop < gapEnd && mayExtendRamp(2 * firstNonUpHop)) {
            firstNonUpHop++;
        }
        int lastNonDownHop = evaluator.isDownstream ? gapEnd - 1 : gapEnd;
        while (evaluator.isDownstream && lastNonDownHop >= gapStart && mayExtendRamp(2 * lastNonDownHop + 1)) {
            lastNonDownHop--;
        }
        for (int hop = gapStart; hop < gapEnd; hop++) {
            if (result.getHopType(hop) == HopType.DOWN && hop < lastNonDownHop) {
                fetchIfMissing(2 * hop);
            } else if (result.getHopType(hop) == HopType.UP && hop > firstNonUpHop) {
                fetchIfMissing(2 * hop + 1);
            }
        }
        boolean isApexOnly = evaluator.isDownstream && gapEnd - gapStart == 1;
        if (isApexOnly && !hasExclusion && result.getHopType(gapStart) == HopType.UNLISTED) {
            fetchPeerClaims(gapStart);
        }
        return missingCause;
    }

    /** Reports the refusals of the last plan that keep the decided path from being a proven leak. */
    void reportRefusals() {
        if (hasRefusal) {
            evaluator.reportBlockedEnds(
                    evaluation.getOwner(), endIndex -> getCause(endIndex) == Reason.BUDGET_EXCEEDED);
        }
    }

    /** Returns the round trip of the end that is asked first. */
    private int fetchUnprovenHop(int hop) {
        int hopCount = evaluation.path.getHopCount();
        boolean isExpectedUp = !evaluator.isDownstream || (hop == 0 && hopCount >= 2);
        boolean isExpectedDown = evaluator.isDownstream && hop == hopCount - 1 && hopCount >= 4;
        int endIndex = isExpectedUp || (!isExpectedDown && 2 * hop <= hopCount) ? 2 * hop : 2 * hop + 1;
        boolean isExpected = isExpectedUp || isExpectedDown;
        // The likely provider would be charged for each customer that its policy omits, and could prove no leak.
        boolean mayAskEarly = !isExpected || evaluation.getTokenHalf(endIndex ^ 1, 0) != 0;
        int maxTwoRoundsMillis =
                !mayAskEarly ? Integer.MAX_VALUE : isExpected ? MAX_TWO_ROUNDS_MILLIS : MAX_GUESSED_TWO_ROUNDS_MILLIS;
        fetchIfMissing(endIndex);
        // A lookup goes no further than this host's relay.
        boolean isLookup = fetcher.isLookingUp;
        int roundTripMillis = isLookup ? 0 : getRoundTripMillis(endIndex);
        if ((isOverdue(endIndex) && mayAskEarly)
                || !isPending(endIndex)
                || LinkEnd.getFailure(words[endIndex]) != Reason.NONE
                || (!isLookup && roundTripMillis + getRoundTripMillis(endIndex ^ 1) > maxTwoRoundsMillis)) {
            evaluation.setFlags(Evaluation.EAGER, true);
            fetchIfMissing(endIndex ^ 1);
        }
        return roundTripMillis;
    }

    /** Returns whether the end says provider, or may yet say it in answer to {@link #fetchUnprovenHop}. */
    private boolean mayExtendRamp(int endIndex) {
        return getAnswer(endIndex) == Answer.PROVIDER
                || (!isOverdue(endIndex)
                        && result.getHopType(endIndex >> 1) == HopType.UNPROVEN
                        && isPending(endIndex));
    }

    /** A blocked end is overdue at once, because its path may be refused before the hedge timer expires. */
    private boolean isOverdue(int endIndex) {
        return evaluation.hasFlag(Evaluation.HEDGED) || (fetchedPlans[endIndex] == planNumber && blockedEnds[endIndex]);
    }

    private boolean isPending(int endIndex) {
        return getAnswer(endIndex) == Answer.NONE && getCause(endIndex) == Reason.NONE;
    }

    private Reason getCause(int endIndex) {
        return fetchedPlans[endIndex] == planNumber ? REASONS[causes[endIndex]] : Reason.NONE;
    }

    /** Tries the sealed answers first. Then asks both ends again if their claims were not lately tried together, or were withheld and this route has new tokens. */
    private void fetchPeerClaims(int hop) {
        evaluation.awaitsPeerClaims = true;
        boolean awaitsSender = fetcher.awaitPeerKey(2 * hop);
        if (fetcher.awaitPeerKey(2 * hop + 1) || awaitsSender) {
            return;
        }
        long flags = words[2 * hop] & words[2 * hop + 1];
        if ((flags & LinkEnd.PAIRED) != 0 && !(evaluation.mayWait && fetcher.isRenewalDue(hop))) {
            evaluation.lacksLinkToken = (flags & LinkEnd.WITHHELD) != 0;
            if (!evaluation.lacksLinkToken || !fetcher.hasNewLinkTokens(hop)) {
                return;
            }
        }
        // One claim is useless without the other, so both ends are checked before either is asked.
        boolean mayWait = evaluation.mayWait;
        evaluation.mayWait = false;
        Reason senderCause = fetcher.fetchAnswer(2 * hop, words, true);
        Reason receiverCause = fetcher.fetchAnswer(2 * hop + 1, words, true);
        evaluation.mayWait = mayWait;
        if (isFailure(senderCause) || isFailure(receiverCause)) {
            missingCause = isFailure(senderCause) ? senderCause : receiverCause;
        } else if (!mayWait || countClaimRounds(hop) > MAX_CLAIM_ROUND_COUNT) {
            missingCause = Reason.TIMEOUT;
        } else {
            recordCause(hop, fetcher.fetchAnswer(2 * hop, words, true));
            recordCause(hop, fetcher.fetchAnswer(2 * hop + 1, words, true));
        }
    }

    /**
     * Counts a round unless one is in flight, and returns their number. Any outcome at an end, such as the hit of another
     * path's lookup, clears {@code END_WAITING} while the question stays in flight.
     */
    private int countClaimRounds(int hop) {
        int flags = evaluation.getEndFlags(2 * hop) | evaluation.getEndFlags(2 * hop + 1);
        boolean isInFlight = (flags & Evaluation.END_WAITING) != 0 || fetcher.isAsking(hop);
        return evaluation.addInt(Evaluation.CLAIM_ROUND_COUNT, isInFlight ? 0 : 1);
    }

    private static boolean isFailure(Reason cause) {
        return cause != Reason.NONE && cause != Reason.TIMEOUT;
    }

    private Answer getAnswer(int endIndex) {
        int hop = endIndex >> 1;
        return (endIndex & 1) == 0 ? result.getSenderAnswer(hop) : result.getReceiverAnswer(hop);
    }

    private int getRoundTripMillis(int endIndex) {
        // Both words are 0 for a link with an end that is not in the directory.
        return (words[endIndex] | words[endIndex ^ 1]) == 0
                ? 0
                : dispatcher.getRoundTripMillis(LinkEnd.getIndex(words[endIndex]));
    }

    private void fetchIfMissing(int endIndex) {
        if (fetchedPlans[endIndex] != planNumber && getAnswer(endIndex) == Answer.NONE) {
            fetchedPlans[endIndex] = planNumber;
            boolean wasBlocked = evaluation.isBlocked;
            evaluation.isBlocked = false;
            Reason cause = fetcher.fetchAnswer(endIndex, words, false);
            blockedEnds[endIndex] = evaluation.isBlocked;
            evaluation.isBlocked |= wasBlocked;
            causes[endIndex] = (byte) cause.ordinal();
            hasRefusal |= cause == Reason.BUDGET_EXCEEDED;
            recordCause(endIndex >> 1, cause);
            if (fetcher.exclusionEpoch != 0) {
                hasExclusion = true;
                evaluator.citeExclusion(endIndex, fetcher.exclusionEpoch);
            }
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
