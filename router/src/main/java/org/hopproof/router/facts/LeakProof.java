package org.hopproof.router.facts;

import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;
import org.jspecify.annotations.Nullable;

/** A pattern, and the epoch of the subject of each of its facts, or {@link #PUBLIC_RECORD}. */
public record LeakProof(LeakPattern pattern, int notUpEpoch, int notDownEpoch) {
    /** The epoch of a network without a commitment. */
    public static final int PUBLIC_RECORD = 0;

    /**
     * Returns the proof whose hops are nearest to the verifier, since all routes of a large leak share those. Returns null
     * if {@code result} proves no leak, or is about a path that was observed elsewhere.
     */
    public static @Nullable LeakProof find(Result result, Role role) {
        if (!result.leakProven || role == Role.OBSERVER) {
            return null;
        }
        boolean isFromProvider = isFromProvider(result, role);
        int notDownHop = -1;
        // The last hop ends at the verifier, and is in no router's AS path.
        for (int hop = result.hopCount - 2; hop >= 0; hop--) {
            if ((!isFromProvider || notDownHop >= 0)
                    && deniesProvider(result.getSenderAnswer(hop), result.getSenderAspaAnswer(hop))) {
                return create(result, hop, isFromProvider ? notDownHop : -1);
            }
            if (deniesProvider(result.getReceiverAnswer(hop), result.getReceiverAspaAnswer(hop))) {
                notDownHop = hop;
            }
        }
        return null;
    }

    private static LeakProof create(Result result, int notUpHop, int notDownHop) {
        Fact notUp = new Fact(result.asns[notUpHop], result.asns[notUpHop + 1]);
        int notUpEpoch =
                result.getSenderAnswer(notUpHop) == Answer.NONE ? PUBLIC_RECORD : result.getSenderEpoch(notUpHop);
        if (notDownHop < 0) {
            return new LeakProof(new LeakPattern(notUp, null), notUpEpoch, PUBLIC_RECORD);
        }
        return new LeakProof(
                new LeakPattern(notUp, new Fact(result.asns[notDownHop + 1], result.asns[notDownHop])),
                notUpEpoch,
                result.getReceiverAnswer(notDownHop) == Answer.NONE
                        ? PUBLIC_RECORD
                        : result.getReceiverEpoch(notDownHop));
    }

    /** Without a role, a neighbor that the policy does not list may be a provider. */
    private static boolean isFromProvider(Result result, Role role) {
        if (role != Role.UNSPECIFIED) {
            return role == Role.PROVIDER;
        }
        Relation relation = VerdictRules.getNeighborRelation(result);
        return relation == Relation.PROVIDER || relation == Relation.NONE;
    }

    private static boolean deniesProvider(Answer proven, Answer published) {
        Answer answer = proven == Answer.NONE ? published : proven;
        return answer == Answer.NOT_PROVIDER || answer == Answer.PEER;
    }
}
