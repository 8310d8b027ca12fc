package org.hopproof.formats.evidence;

import java.util.BitSet;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.formats.text.ResultText;
import org.jspecify.annotations.Nullable;

/**
 * What a saved result's checked proofs show by themselves. It has none of the file's verdict, text or ASPA records, and
 * no answer without a proof. Immutable.
 */
final class ProvenResult {
    private final Result result = new Result();
    private final Role role;
    private final boolean dependsOnStatedRole;

    /** @param provenEnds the ends with a checked proof, indexed as in {@link NormalizedPath} */
    ProvenResult(Result stated, NormalizedPath path, BitSet provenEnds) {
        int hopCount = path.getHopCount();
        boolean isObserved = path.getRole() == Role.OBSERVER;
        result.reset(isObserved ? hopCount : hopCount + 1);
        System.arraycopy(stated.asns, 0, result.asns, 0, stated.hopCount + 1);
        for (int hop = 0; hop < result.hopCount; hop++) {
            Answer sender = provenEnds.get(2 * hop) ? stated.getSenderAnswer(hop) : Answer.NONE;
            Answer receiver = provenEnds.get(2 * hop + 1) ? stated.getReceiverAnswer(hop) : Answer.NONE;
            HopType type = receiver != Answer.NONE && (hop == hopCount || receiver == Answer.PROVIDER)
                    ? stated.getHopType(hop)
                    : VerdictRules.getHopType(sender, receiver);
            result.setHop(hop, type, sender, 0, receiver, 0);
        }
        // Without the verifier's own proof its neighbor may be a provider, whichever role the file states.
        boolean isOwnHopUnproven = !isObserved && !provenEnds.get(2 * hopCount + 1);
        if (isOwnHopUnproven) {
            result.setHopType(hopCount, HopType.UNPROVEN);
        }
        role = isOwnHopUnproven ? Role.UNSPECIFIED : path.getRole();
        Relation relation = isObserved ? Relation.PROVIDER : VerdictRules.getNeighborRelation(result);
        Reason reason = stated.verdict == Verdict.UNKNOWN ? stated.reason : Reason.NO_COMMITMENT;
        VerdictRules.decidePath(result, hopCount, relation, role, reason);
        if (result.verdict == Verdict.UNKNOWN) {
            result.reason = reason;
        }
        dependsOnStatedRole = dependsOnStatedRole(result, hopCount, relation);
        result.leakProven &= !dependsOnStatedRole;
    }

    /**
     * Returns whether {@code decided} has a leak only under its stated role, and none under the procedure that {@code
     * relation} selects. No proof covers a role, so an edit of that field could accuse any provider of the verifier.
     */
    static boolean dependsOnStatedRole(Result decided, int hopCount, Relation relation) {
        if (!decided.leakProven || relation != Relation.PROVIDER) {
            return false;
        }
        Result committed = decided.copy();
        VerdictRules.decidePath(committed, hopCount, relation, Role.PROVIDER, decided.reason);
        return !committed.leakProven;
    }

    boolean dependsOnStatedRole() {
        return dependsOnStatedRole;
    }

    boolean confirmsStatement(Result stated) {
        return result.verdict == stated.verdict
                && result.rampCheck == stated.rampCheck
                && result.leakProven == stated.leakProven;
    }

    EvidenceAudit.Finding createFinding(long number, @Nullable String uncheckedClaims) {
        int[] leakHops = VerdictRules.findLeakHops(result, role);
        Long leaker = leakHops.length > 0 && isLeakerProven(leakHops[0]) ? Asn.toLong(result.asns[leakHops[0]]) : null;
        return new EvidenceAudit.Finding(
                number,
                Labels.format(result.verdict),
                result.leakProven,
                leaker,
                uncheckedClaims == null,
                uncheckedClaims,
                result.leakProven && leaker == null
                        ? "the path has a valley, but the proofs do not show which network caused it"
                        : ResultText.describeCause(result, role));
    }

    /**
     * Returns whether the sender of {@code leakHop} leaks whatever the missing answers would say. Otherwise deleting the
     * answer that shows an earlier leak would move the blame to it. No proof shows who inserted the hops of a loop.
     */
    private boolean isLeakerProven(int leakHop) {
        int hop = leakHop - 1;
        while (hop > 0 && result.getReceiverAnswer(hop) == Answer.PROVIDER && !isProviderDenied(hop)) {
            hop--;
        }
        return isProviderDenied(hop) && !ResultText.isPoisoned(result, leakHop);
    }

    private boolean isProviderDenied(int hop) {
        return result.getSenderAnswer(hop) == Answer.NOT_PROVIDER || result.getSenderAnswer(hop) == Answer.PEER;
    }
}
