package org.hopproof.verifier.evaluation;

import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.cache.HopCodes;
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

    private static final int PROVIDER = Answer.PROVIDER.ordinal();
    private static final Reason[] REASONS = Reason.values();

    private final PathEvaluator evaluator;
    private final AnswerFetcher fetcher;
    private final QuestionDispatcher dispatcher;
    private final Result result;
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

    QuestionPlanner(PathEvaluator evaluator, AnswerFetcher fetcher, QuestionDispatcher dispatcher) {
        this.dispatcher = dispatcher;
        this.evaluator = evaluator;
        this.fetcher = fetcher;
        result = evaluator.result;
        fetchedPlans = new long[2 * NormalizedPath.MAX_LENGTH];
        causes = new byte[2 * NormalizedPath.MAX_LENGTH];
        blockedEnds = new boolean[2 * NormalizedPath.MAX_LENGTH];
    }

    /** Fetches what the gap lacks, and returns the cause of the answers that stay missing. */
    Reason fetchGap(Evaluation evaluation, PathSource source, boolean mayWait) {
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
        boolean trustsGuess = mayWait && !evaluation.hasFlag(Evaluation.HEDGED);
        int roundTripMillis = 0;
        // The first hop that cannot be on the up-ramp, the last that cannot be on the down-ramp, and the outermost
        // proven ones.
        int firstNonUpHop = gapEnd;
        int lastNonDownHop = evaluator.isDownstream ? -1 : gapEnd;
        int firstDownHop = gapEnd;
        int lastUpHop = -1;
        evaluator.hasMutualTransitInGap = false;
        for (int hop = gapStart; hop < gapEnd; hop++) {
            int code = result.hopCodes[hop];
            boolean mayAscend = HopCodes.getAnswer(code, 0) == PROVIDER;
            boolean mayDescend = HopCodes.getAnswer(code, 1) == PROVIDER;
            if (mayAscend) {
                lastUpHop = hop;
                evaluator.hasMutualTransitInGap |= mayDescend;
            } else if (mayDescend) {
                firstDownHop = Math.min(firstDownHop, hop);
            } else if (code == 0 && trustsGuess && fetcher.lookUpNewLink(evaluation, source, guessCustomer(hop))) {
                continue;
            } else if (HopCodes.isUnproven(code)) {
                roundTripMillis = Math.max(roundTripMillis, fetchUnprovenHop(evaluation, hop));
                mayAscend = mayExtendRamp(evaluation, 2 * hop);
                mayDescend = mayExtendRamp(evaluation, 2 * hop + 1);
            }
            firstNonUpHop = mayAscend ? firstNonUpHop : Math.min(firstNonUpHop, hop);
            lastNonDownHop = mayDescend ? lastNonDownHop : Math.max(lastNonDownHop, hop);
        }
        if (!evaluation.hasFlag(Evaluation.SENT)) {
            evaluation.roundTripMillis = roundTripMillis;
        }
        if (firstDownHop < lastNonDownHop || lastUpHop > firstNonUpHop) {
            fetchValleyEnds(evaluation, firstNonUpHop, lastNonDownHop);
        }
        boolean isApexOnly = evaluator.isDownstream && gapEnd - gapStart == 1;
        if (isApexOnly && !hasExclusion && result.getHopType(gapStart) == HopType.UNLISTED) {
            fetchPeerClaims(evaluation, gapStart);
        }
        return missingCause;
    }

    /** Reports the refusals of the last plan that keep the decided path from being a proven leak. */
    void reportRefusals(PathSource source) {
        if (hasRefusal) {
            evaluator.reportBlockedEnds(source, endIndex -> getCause(endIndex) == Reason.BUDGET_EXCEEDED);
        }
    }

    /** Fetches the missing end of each proven hop that no further answer can put on its ramp. */
    private void fetchValleyEnds(Evaluation evaluation, int firstNonUpHop, int lastNonDownHop) {
        for (int hop = evaluator.gapStart; hop < evaluator.gapEnd; hop++) {
            if (result.getHopType(hop) == HopType.DOWN && hop < lastNonDownHop) {
                fetchIfMissing(evaluation, 2 * hop);
            } else if (result.getHopType(hop) == HopType.UP && hop > firstNonUpHop) {
                fetchIfMissing(evaluation, 2 * hop + 1);
            }
        }
    }

    private boolean isExpectedUp(int hop) {
        return !evaluator.isDownstream || (hop == 0 && evaluator.hopCount >= 2);
    }

    private boolean isExpectedDown(int hop) {
        return evaluator.isDownstream && hop == evaluator.hopCount - 1 && evaluator.hopCount >= 4;
    }

    /** Returns the index of the end of {@code hop} that is asked first. */
    private int guessCustomer(int hop) {
        return isExpectedUp(hop) || (!isExpectedDown(hop) && 2 * hop <= evaluator.hopCount) ? 2 * hop : 2 * hop + 1;
    }

    /** Returns the round trip of the end that is asked first. A lookup goes no further than this host's relay, and has none. */
    private int fetchUnprovenHop(Evaluation evaluation, int hop) {
        int endIndex = guessCustomer(hop);
        if (getAnswer(endIndex) != Answer.NONE) {
            evaluation.setFlags(Evaluation.EAGER, true);
            fetchIfMissing(evaluation, endIndex ^ 1);
            return fetcher.isLookingUp ? 0 : getRoundTripMillis(fetcher.fetchedWord);
        }
        fetchIfMissing(evaluation, endIndex);
        boolean isLookup = fetcher.isLookingUp;
        int roundTripMillis = isLookup ? 0 : getRoundTripMillis(fetcher.fetchedWord);
        boolean isExpected = isExpectedUp(hop) || isExpectedDown(hop);
        // The likely provider would be charged for each customer that its policy omits, and could prove no leak.
        boolean mayAskEarly = !isExpected || fetcher.getTokenHalf(evaluation, endIndex ^ 1, 0) != 0;
        int maxTwoRoundsMillis =
                !mayAskEarly ? Integer.MAX_VALUE : isExpected ? MAX_TWO_ROUNDS_MILLIS : MAX_GUESSED_TWO_ROUNDS_MILLIS;
        if ((isOverdue(evaluation, endIndex) && mayAskEarly)
                || !isPending(endIndex)
                || LinkEnd.getFailure(fetcher.fetchedWord) != Reason.NONE
                || (!isLookup && roundTripMillis + getRoundTripMillis(fetcher.otherWord) > maxTwoRoundsMillis)) {
            evaluation.setFlags(Evaluation.EAGER, true);
            fetchIfMissing(evaluation, endIndex ^ 1);
        }
        return roundTripMillis;
    }

    /** Returns whether an end of a hop that was unproven may yet say provider, in answer to {@link #fetchUnprovenHop}. */
    private boolean mayExtendRamp(Evaluation evaluation, int endIndex) {
        return isPending(endIndex)
                && HopCodes.isUnproven(result.hopCodes[endIndex >> 1])
                && !isOverdue(evaluation, endIndex);
    }

    /** A blocked end is overdue at once, because its path may be refused before the hedge timer expires. */
    private boolean isOverdue(Evaluation evaluation, int endIndex) {
        return evaluation.hasFlag(Evaluation.HEDGED) || (fetchedPlans[endIndex] == planNumber && blockedEnds[endIndex]);
    }

    private boolean isPending(int endIndex) {
        return getAnswer(endIndex) == Answer.NONE && getCause(endIndex) == Reason.NONE;
    }

    private Reason getCause(int endIndex) {
        return fetchedPlans[endIndex] == planNumber ? REASONS[causes[endIndex]] : Reason.NONE;
    }

    /** Tries the sealed answers first. Then asks both ends again if their claims were not lately tried together, or were withheld and this route has new tokens. */
    private void fetchPeerClaims(Evaluation evaluation, int hop) {
        evaluation.awaitsPeerClaims = true;
        boolean awaitsSender = fetcher.awaitPeerKey(evaluation, 2 * hop);
        if (fetcher.awaitPeerKey(evaluation, 2 * hop + 1) || awaitsSender) {
            return;
        }
        long flags = fetcher.findWord(evaluation, 2 * hop) & fetcher.findWord(evaluation, 2 * hop + 1);
        if ((flags & LinkEnd.PAIRED) != 0 && !(evaluation.mayWait && fetcher.isRenewalDue(evaluation, hop))) {
            evaluation.lacksLinkToken = (flags & LinkEnd.WITHHELD) != 0;
            if (!evaluation.lacksLinkToken || !fetcher.hasNewLinkTokens(evaluation, hop)) {
                return;
            }
        }
        // One claim is useless without the other, so both ends are checked before either is asked.
        boolean mayWait = evaluation.mayWait;
        evaluation.mayWait = false;
        Reason senderCause = fetcher.fetchAnswer(evaluation, 2 * hop, true);
        Reason receiverCause = fetcher.fetchAnswer(evaluation, 2 * hop + 1, true);
        evaluation.mayWait = mayWait;
        if (isFailure(senderCause) || isFailure(receiverCause)) {
            missingCause = isFailure(senderCause) ? senderCause : receiverCause;
        } else if (!mayWait || countClaimRounds(evaluation, hop) > MAX_CLAIM_ROUND_COUNT) {
            missingCause = Reason.TIMEOUT;
        } else {
            recordCause(hop, fetcher.fetchAnswer(evaluation, 2 * hop, true));
            recordCause(hop, fetcher.fetchAnswer(evaluation, 2 * hop + 1, true));
        }
    }

    /**
     * Counts a round unless one is in flight, and returns their number. Any outcome at an end, such as the hit of another
     * path's lookup, clears {@code END_WAITING} while the question stays in flight.
     */
    private int countClaimRounds(Evaluation evaluation, int hop) {
        int flags = evaluation.getEndFlags(2 * hop) | evaluation.getEndFlags(2 * hop + 1);
        boolean isInFlight = (flags & Evaluation.END_WAITING) != 0 || fetcher.isAsking(evaluation, hop);
        evaluation.claimRoundCount += isInFlight ? 0 : 1;
        return evaluation.claimRoundCount;
    }

    private static boolean isFailure(Reason cause) {
        return cause != Reason.NONE && cause != Reason.TIMEOUT;
    }

    private Answer getAnswer(int endIndex) {
        int hop = endIndex >> 1;
        return (endIndex & 1) == 0 ? result.getSenderAnswer(hop) : result.getReceiverAnswer(hop);
    }

    /** {@code word} is one of the two of the last fetch. */
    private int getRoundTripMillis(long word) {
        return (fetcher.fetchedWord | fetcher.otherWord) == 0
                ? 0
                : dispatcher.getRoundTripMillis(LinkEnd.getIndex(word));
    }

    private void fetchIfMissing(Evaluation evaluation, int endIndex) {
        if (fetchedPlans[endIndex] != planNumber && getAnswer(endIndex) == Answer.NONE) {
            fetchedPlans[endIndex] = planNumber;
            boolean wasBlocked = evaluation.isBlocked;
            evaluation.isBlocked = false;
            Reason cause = fetcher.fetchAnswer(evaluation, endIndex, false);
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
