package org.hopproof.core.verdict;

import org.hopproof.core.path.Role;

/**
 * Turns the answers in a {@link Result} into a verdict. Stateless.
 *
 * <p>The ASPA ramp check comes first. Two rules are added to it, so that Invalid means a proven leak and Valid a
 * proven valley-free path: every hop must be proven, and the hop between the ramps must be a peering that both ends
 * claim. A missing answer is No Attestation to the ramp check.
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

    /** Returns whether {@code role} selects the downstream procedure; without a role, the commitment does. */
    public static boolean isDownstream(Role role, boolean isCommittedDownstream) {
        return role == Role.UNSPECIFIED ? isCommittedDownstream : role == Role.PROVIDER || role == Role.OBSERVER;
    }

    /**
     * Sets the verdict, reason and ramp check of {@code result}.
     *
     * @param hopCount the hops of the AS path, without the hop to the verifier
     * @param isCommittedDownstream whether the verifier's commitment lists the neighbor as a provider, or the path
     *     was observed elsewhere
     * @param missingCause the reason to give when a missing answer leaves the verdict Unknown
     */
    public static void decidePath(
            Result result, int hopCount, boolean isCommittedDownstream, Role role, Reason missingCause) {
        applyProcedure(result, hopCount, isCommittedDownstream, missingCause);
        boolean isStatedDownstream = isDownstream(role, isCommittedDownstream);
        if (isStatedDownstream != isCommittedDownstream) {
            Verdict committedVerdict = result.verdict;
            applyProcedure(result, hopCount, isStatedDownstream, missingCause);
            if (result.verdict != committedVerdict) {
                setVerdict(result, Verdict.UNKNOWN, Reason.ROLE_CONFLICT);
            }
        }
    }

    private static void applyProcedure(Result result, int hopCount, boolean isDownstream, Reason missingCause) {
        byte[] codes = result.hopCodes;
        int upHopCount = countUpHops(codes, hopCount, false);
        int downHopCount = isDownstream ? countDownHops(codes, hopCount, false) : 0;
        int apexAllowance = isDownstream ? 1 : 0;
        int gap = hopCount - upHopCount - downHopCount;
        if (gap <= apexAllowance) {
            // Every hop outside the gap is proven by its customer.
            result.rampCheck = Verdict.VALID;
            HopType apex = gap <= 0
                    ? HopType.PEER
                    : getHopType(result.getSenderAnswer(upHopCount), result.getReceiverAnswer(upHopCount));
            if (apex == HopType.PEER) {
                setVerdict(result, Verdict.VALID, Reason.NONE);
            } else {
                setVerdict(
                        result, Verdict.UNKNOWN, apex == HopType.UNPROVEN ? missingCause : Reason.PEERING_UNCONFIRMED);
            }
            return;
        }
        int smallestGap = hopCount
                - countUpHops(codes, hopCount, true)
                - (isDownstream ? countDownHops(codes, hopCount, true) : 0);
        result.rampCheck = smallestGap > apexAllowance ? Verdict.INVALID : Verdict.UNKNOWN;
        if (result.rampCheck == Verdict.INVALID && isEveryHopProven(result, hopCount)) {
            setVerdict(result, Verdict.INVALID, Reason.ROUTE_LEAK);
        } else {
            setVerdict(result, Verdict.UNKNOWN, missingCause);
        }
    }

    private static int countUpHops(byte[] codes, int hopCount, boolean acceptsMissing) {
        int count = 0;
        while (count < hopCount && extendsRamp(codes[count] >> SENDER_SHIFT & 3, acceptsMissing)) {
            count++;
        }
        return count;
    }

    private static int countDownHops(byte[] codes, int hopCount, boolean acceptsMissing) {
        int count = 0;
        while (count < hopCount && extendsRamp(codes[hopCount - 1 - count] >> RECEIVER_SHIFT & 3, acceptsMissing)) {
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

    private static void setVerdict(Result result, Verdict verdict, Reason reason) {
        result.verdict = verdict;
        result.reason = reason;
    }
}
