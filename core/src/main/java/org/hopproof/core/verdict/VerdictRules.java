package org.hopproof.core.verdict;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Relation;

/**
 * Turns the answers in a {@link Result} into a verdict. Stateless.
 *
 * <p>The ASPA ramp check comes first. Two rules are added to it, so that Invalid means a proven leak and Valid a
 * proven valley-free path: every hop must be proven, and the hop between the ramps must be a peering that both ends
 * claim. A missing answer is No Attestation to the ramp check, so a ramp check that fails proves a leak whatever
 * the missing answers would say. Public ASPA records fill in for the ramp check only.
 */
public final class VerdictRules {
    private static final int NONE = Answer.NONE.ordinal();
    private static final int PROVIDER = Answer.PROVIDER.ordinal();
    private static final int SENDER_SHIFT = 0;
    private static final int RECEIVER_SHIFT = 2;

    private VerdictRules() {}

    /** Returns the type that the two ends' answers prove. A mutual-transit hop reads as up. */
    public static HopType getHopType(Answer sender, Answer receiver) {
        if (sender == Answer.PROVIDER) {
            return HopType.UP;
        }
        if (receiver == Answer.PROVIDER) {
            return HopType.DOWN;
        }
        if (sender == Answer.NONE || receiver == Answer.NONE) {
            return HopType.UNPROVEN;
        }
        return sender == Answer.PEER && receiver == Answer.PEER ? HopType.PEER : HopType.UNLISTED;
    }

    /** Returns whether the verifier's commitment or the stated {@code role} could select the upstream procedure. */
    public static boolean selectsUpstream(Role role, Relation neighborRelation) {
        return !isCommittedDownstream(role, neighborRelation) || !isStatedDownstream(role, neighborRelation);
    }

    /**
     * Sets the verdict, reason, ramp check and {@code leakProven} of {@code result}. A stated role alone selects the
     * procedure of the last two, as the ASPA draft requires, since one neighbor can have sessions of several roles.
     *
     * @param hopCount the hops of the AS path, without the hop to the verifier
     * @param neighborRelation what the verifier's policy says about the neighbor; ignored for an observer
     * @param missingCause the reason to give when a missing answer leaves the verdict Unknown
     */
    public static void decidePath(
            Result result, int hopCount, Relation neighborRelation, Role role, Reason missingCause) {
        boolean isCommittedDownstream = isCommittedDownstream(role, neighborRelation);
        applyProcedure(result, hopCount, isCommittedDownstream, missingCause);
        if (isStatedDownstream(role, neighborRelation) != isCommittedDownstream) {
            Verdict committedVerdict = result.verdict;
            Verdict committedRampCheck = result.rampCheck;
            applyProcedure(result, hopCount, !isCommittedDownstream, missingCause);
            boolean hasRole = role != Role.UNSPECIFIED;
            if (result.verdict != committedVerdict) {
                setVerdict(result, Verdict.UNKNOWN, hasRole ? Reason.ROLE_CONFLICT : Reason.NEIGHBOR_UNLISTED);
            }
            if (!hasRole && result.rampCheck != committedRampCheck) {
                result.rampCheck = Verdict.UNKNOWN;
                result.leakProven = false;
            }
        }
        if (hopCount < result.hopCount
                && result.getHopType(hopCount) == HopType.UNPROVEN
                && result.verdict.isDecided()) {
            setVerdict(result, Verdict.UNKNOWN, Reason.NO_COMMITMENT);
        }
    }

    /**
     * Returns the hops of a result with {@code leakProven} whose sender passed on a route that it must not have: a hop
     * that is proven not to descend, after one that is proven not to ascend. The hop to the verifier is included.
     */
    public static int[] findLeakHops(Result result, Role role) {
        int[] leakHops = new int[result.hopCount];
        int leakCount = 0;
        boolean hasLeftUpRamp = false;
        for (int hop = 0; hop < result.hopCount && result.leakProven; hop++) {
            int code = result.hopCodes[hop] | result.getAspaCode(hop);
            boolean isOwnHop = hop == result.hopCount - 1 && role != Role.OBSERVER;
            boolean mayDescend = (isOwnHop && role != Role.UNSPECIFIED)
                    ? role == Role.PROVIDER
                    : extendsRamp(code >> RECEIVER_SHIFT & 3, !isOwnHop);
            boolean isLeak = hasLeftUpRamp && !mayDescend;
            if (isLeak) {
                leakHops[leakCount++] = hop;
            }
            hasLeftUpRamp = (hasLeftUpRamp && !isLeak) || !extendsRamp(code >> SENDER_SHIFT & 3, true);
        }
        return Arrays.copyOf(leakHops, leakCount);
    }

    /**
     * Returns the ends that keep a possible leak from being proven: it would be proven if they answered not_provider.
     * An end has the index {@code 2 * hop} for the sender and {@code 2 * hop + 1} for the receiver.
     *
     * @param result decided by {@link #decidePath} with the same arguments
     * @param isRefused whether the missing answer of an end was refused for lack of budget
     */
    public static int[] findBlockedEnds(
            Result result, int hopCount, Relation neighborRelation, Role role, IntPredicate isRefused) {
        if (result.verdict != Verdict.UNKNOWN || result.leakProven) {
            return new int[0];
        }
        byte[] codes = mergeAspaAnswers(result, hopCount);
        int[] refusedEnds = IntStream.range(0, 2 * hopCount)
                .filter(end -> (codes[end / 2] >> (end % 2 * RECEIVER_SHIFT) & 3) == NONE && isRefused.test(end))
                .toArray();
        for (int end : refusedEnds) {
            codes[end / 2] |= (byte) (Answer.NOT_PROVIDER.ordinal() << (end % 2 * RECEIVER_SHIFT));
        }
        boolean isDownstream = isStatedDownstream(role, neighborRelation);
        int upHopCount = countUpHops(codes, hopCount, true);
        int lastNonDownHop = hopCount - 1;
        while (lastNonDownHop >= 0 && extendsRamp(codes[lastNonDownHop] >> RECEIVER_SHIFT & 3, true)) {
            lastNonDownHop--;
        }
        // A sender counts if a later receiver could end the down-ramp, and a receiver if an earlier sender could end
        // the other.
        int senderLimit = isDownstream ? lastNonDownHop : hopCount;
        return IntStream.of(refusedEnds)
                .filter(end -> end % 2 == 0 ? end / 2 < senderLimit : isDownstream && end / 2 > upHopCount)
                .toArray();
    }

    /**
     * Returns a bit for each end of {@code result} whose answer or public record denies that its subject is a provider. Only
     * these can prove a leak. The indices are those of {@link #findBlockedEnds}, so ends that are 16 hops apart share a bit.
     */
    public static int findLeakEnds(Result result) {
        int leakEnds = 0;
        for (int end = 0; end < 2 * result.hopCount; end++) {
            leakEnds |= extendsRamp(getMergedAnswer(result, end), true) ? 0 : 1 << end;
        }
        return leakEnds;
    }

    /**
     * Returns whether {@code result} refutes an earlier leak of its path: no leak would be proven even if each missing answer
     * were still the earlier one. Any other result without a proof only lacks information, whatever its reason.
     *
     * @param leakEnds {@link #findLeakEnds} of the result that proved the leak
     */
    public static boolean refutesLeak(Result result, Role role, int leakEnds) {
        if (result.leakProven || result.verdict == Verdict.REFUSED || result.reason == Reason.STALE_LOG) {
            return false;
        }
        if (result.rampCheck == Verdict.VALID) {
            return true;
        }
        if (result.hopCount == 0) {
            return false;
        }
        int hopCount = role == Role.OBSERVER ? result.hopCount : result.hopCount - 1;
        boolean lacksLeakEnd = false;
        boolean hasLeftUpRamp = false;
        boolean hasValley = false;
        // The receiver of a hop precedes its sender here, since a valley takes two hops.
        for (int index = 0; index < 2 * hopCount; index++) {
            int end = index ^ 1;
            int answer = getMergedAnswer(result, end);
            boolean isMissingLeakEnd = answer == NONE && (leakEnds >> end & 1) != 0;
            boolean endsRamp = isMissingLeakEnd || !extendsRamp(answer, true);
            lacksLeakEnd |= isMissingLeakEnd;
            hasValley |= endsRamp && hasLeftUpRamp && end % 2 == 1;
            hasLeftUpRamp |= endsRamp && end % 2 == 0;
        }
        boolean lacksOwnHop = role == Role.UNSPECIFIED && result.getHopType(hopCount) == HopType.UNPROVEN;
        boolean isDownstream = !lacksOwnHop
                && isStatedDownstream(role, role == Role.UNSPECIFIED ? getNeighborRelation(result) : Relation.NONE);
        return !lacksLeakEnd || !(isDownstream ? hasValley : hasLeftUpRamp);
    }

    /**
     * Returns whether the missing answers of members could make {@code hop} the first of {@link #findLeakHops}.
     *
     * @param result has no proven leak
     * @param isMember takes an ASN
     */
    public static boolean mayLeakFirstAt(Result result, Role role, int hop, IntPredicate isMember) {
        boolean isOwnHop = hop == result.hopCount - 1 && role != Role.OBSERVER;
        if (isOwnHop ? role == Role.PROVIDER : !mayDenyProvider(result, 2 * hop + 1, isMember)) {
            return false;
        }
        for (int earlier = hop - 1; earlier >= 0; earlier--) {
            if (mayDenyProvider(result, 2 * earlier, isMember)) {
                return true;
            }
            // A denial by any earlier sender would make this hop the first leak.
            if (!extendsRamp(getMergedAnswer(result, 2 * earlier + 1), true)) {
                return false;
            }
        }
        return false;
    }

    private static boolean mayDenyProvider(Result result, int end, IntPredicate isMember) {
        int answer = getMergedAnswer(result, end);
        return answer == NONE ? isMember.test(result.asns[(end + 1) / 2]) : answer != PROVIDER;
    }

    private static int getMergedAnswer(Result result, int end) {
        return (result.hopCodes[end / 2] | result.getAspaCode(end / 2)) >> (end % 2 * RECEIVER_SHIFT) & 3;
    }

    /** Returns the relation that the last hop of {@code result}, the one to the verifier, stands for. */
    public static Relation getNeighborRelation(Result result) {
        return switch (result.getHopType(result.hopCount - 1)) {
            case DOWN -> Relation.PROVIDER;
            case PEER -> Relation.PEER;
            case UP -> Relation.CUSTOMER;
            case UNLISTED, UNPROVEN -> Relation.NONE;
        };
    }

    private static boolean isCommittedDownstream(Role role, Relation neighborRelation) {
        return role == Role.OBSERVER || neighborRelation == Relation.PROVIDER;
    }

    /** With no role, a neighbor that the policy does not list may be a provider. */
    private static boolean isStatedDownstream(Role role, Relation neighborRelation) {
        return role == Role.UNSPECIFIED
                ? neighborRelation == Relation.PROVIDER || neighborRelation == Relation.NONE
                : role == Role.PROVIDER || role == Role.OBSERVER;
    }

    private static void applyProcedure(Result result, int hopCount, boolean isDownstream, Reason missingCause) {
        byte[] codes = result.hopCodes;
        Verdict provenRampCheck = checkRamps(codes, hopCount, isDownstream);
        if (result.rampCheck != provenRampCheck) {
            result.rampCheck = provenRampCheck;
        }
        if (provenRampCheck == Verdict.VALID) {
            // Every hop but the apex is proven by its customer.
            int apex = countUpHops(codes, hopCount, false);
            Answer receiver = apex == hopCount ? Answer.PROVIDER : result.getReceiverAnswer(apex);
            HopType type =
                    receiver == Answer.PROVIDER ? HopType.DOWN : getHopType(result.getSenderAnswer(apex), receiver);
            if (type == HopType.DOWN || type == HopType.PEER) {
                setVerdict(result, Verdict.VALID, Reason.NONE);
            } else {
                setVerdict(
                        result, Verdict.UNKNOWN, type == HopType.UNPROVEN ? missingCause : Reason.PEERING_UNCONFIRMED);
            }
        } else if (provenRampCheck == Verdict.INVALID && isEveryHopProven(result, hopCount)) {
            setVerdict(result, Verdict.INVALID, Reason.ROUTE_LEAK);
        } else {
            setVerdict(result, Verdict.UNKNOWN, missingCause);
            if (result.hasAspaAnswers) {
                result.rampCheck = checkRamps(mergeAspaAnswers(result, hopCount), hopCount, isDownstream);
            }
        }
        result.leakProven = result.rampCheck == Verdict.INVALID;
    }

    private static byte[] mergeAspaAnswers(Result result, int hopCount) {
        byte[] codes = new byte[hopCount];
        for (int hop = 0; hop < hopCount; hop++) {
            codes[hop] = (byte) (result.hopCodes[hop] | result.getAspaCode(hop));
        }
        return codes;
    }

    private static Verdict checkRamps(byte[] codes, int hopCount, boolean isDownstream) {
        if (coversPath(codes, hopCount, isDownstream, false)) {
            return Verdict.VALID;
        }
        return coversPath(codes, hopCount, isDownstream, true) ? Verdict.UNKNOWN : Verdict.INVALID;
    }

    /** The downstream procedure allows one hop between the ramps. */
    private static boolean coversPath(byte[] codes, int hopCount, boolean isDownstream, boolean acceptsMissing) {
        int hop = countUpHops(codes, hopCount, acceptsMissing);
        if (isDownstream) {
            do {
                hop++;
            } while (hop < hopCount && extendsRamp(codes[hop] >> RECEIVER_SHIFT & 3, acceptsMissing));
        }
        return hop >= hopCount;
    }

    private static int countUpHops(byte[] codes, int hopCount, boolean acceptsMissing) {
        int count = 0;
        while (count < hopCount && extendsRamp(codes[count] >> SENDER_SHIFT & 3, acceptsMissing)) {
            count++;
        }
        return count;
    }

    private static boolean extendsRamp(int answer, boolean acceptsMissing) {
        return answer == PROVIDER || (acceptsMissing && answer == NONE);
    }

    private static boolean isEveryHopProven(Result result, int hopCount) {
        for (int hop = 0; hop < hopCount; hop++) {
            if (getHopType(result.getSenderAnswer(hop), result.getReceiverAnswer(hop)) == HopType.UNPROVEN) {
                return false;
            }
        }
        return true;
    }

    /** A result is reused, and usually keeps its verdict. Each store of a reference costs a fence under G1. */
    private static void setVerdict(Result result, Verdict verdict, Reason reason) {
        if (result.verdict != verdict || result.reason != reason) {
            result.verdict = verdict;
            result.reason = reason;
        }
    }
}
