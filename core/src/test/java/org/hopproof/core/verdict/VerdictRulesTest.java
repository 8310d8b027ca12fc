package org.hopproof.core.verdict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.core.verdict.Answer.NONE;
import static org.hopproof.core.verdict.Answer.NOT_PROVIDER;
import static org.hopproof.core.verdict.Answer.PEER;
import static org.hopproof.core.verdict.Answer.PROVIDER;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.function.IntPredicate;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Relation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers are listed origin first, two for each hop: the sender's, then the receiver's. */
class VerdictRulesTest {
    private static final Answer[] RELATIONS = {PROVIDER, PEER, NOT_PROVIDER};

    private final Result result = new Result();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void agreesWithValleyFreenessForEveryShortPathAndEverySetOfMissingAnswers(boolean isDownstream) {
        int caseCount = 0;
        for (int hopCount = 0; hopCount <= 4; hopCount++) {
            Answer[] truth = new Answer[2 * hopCount];
            for (int code = 0; code < Math.pow(3, truth.length); code++) {
                for (int i = 0, rest = code; i < truth.length; i++, rest /= 3) {
                    truth[i] = RELATIONS[rest % 3];
                }
                caseCount += checkEverySubset(truth, isDownstream);
            }
        }
        assertThat(caseCount).isEqualTo(1 + 36 + 36 * 36 + 36 * 36 * 36 + 36 * 36 * 36 * 36);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resultRefutesALeakUnlessTheEarlierAnswersOfItsMissingEndsProveOne(boolean isDownstream) {
        Role role = isDownstream ? Role.PROVIDER : Role.CUSTOMER;
        Answer[] choices = {NONE, PROVIDER, NOT_PROVIDER};
        Answer[][] paths = new Answer[729][6];
        for (int code = 0; code < paths.length; code++) {
            for (int end = 0, rest = code; end < 6; end++, rest /= 3) {
                paths[code][end] = choices[rest % 3];
            }
        }
        int refutedCount = 0;
        for (Answer[] earlier : paths) {
            int leakEnds = VerdictRules.findLeakEnds(decideWithOwnHop(earlier, role));
            for (Answer[] later : result.leakProven ? paths : new Answer[0][]) {
                Answer[] completion = new Answer[later.length];
                Arrays.setAll(
                        completion, i -> later[i] != NONE ? later[i] : earlier[i] != NONE ? earlier[i] : PROVIDER);
                boolean isRefuted = VerdictRules.refutesLeak(decideWithOwnHop(later, role), role, leakEnds);
                if (isRefuted != isValleyFree(completion, 0, isDownstream, false)) {
                    throw new AssertionError(Arrays.toString(later) + " after " + Arrays.toString(earlier));
                }
                refutedCount += isRefuted ? 1 : 0;
            }
        }
        assertThat(refutedCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mayLeakFirstAtExactlyTheHopsAtWhichMissingAnswersOfMembersCouldProveTheFirstLeak(boolean isDownstream) {
        Role role = isDownstream ? Role.PROVIDER : Role.CUSTOMER;
        Answer[] choices = {NONE, PROVIDER, NOT_PROVIDER};
        // Each AS is numbered by its position on the path.
        Arrays.setAll(result.asns, position -> position);
        for (int code = 0; code < 729 * 16; code++) {
            int memberMask = code / 729;
            IntPredicate isMember = asn -> (memberMask >> asn & 1) != 0;
            Answer[] answers = new Answer[6];
            for (int end = 0, rest = code; end < answers.length; end++, rest /= 3) {
                answers[end] = choices[rest % 3];
            }
            int expectedHops = 0;
            for (int denials = 0; denials < 64; denials++) {
                Answer[] completion = answers.clone();
                for (int end = 0; end < answers.length; end++) {
                    if (answers[end] == NONE && isMember.test((end + 1) / 2)) {
                        completion[end] = (denials >> end & 1) != 0 ? NOT_PROVIDER : PROVIDER;
                    }
                }
                int[] leakHops = VerdictRules.findLeakHops(decideWithOwnHop(completion, role), role);
                expectedHops |= leakHops.length == 0 ? 0 : 1 << leakHops[0];
            }
            boolean isProven = decideWithOwnHop(answers, role).leakProven;
            for (int hop = 0; hop < result.hopCount && !isProven; hop++) {
                if (VerdictRules.mayLeakFirstAt(result, role, hop, isMember) != ((expectedHops >> hop & 1) != 0)) {
                    throw new AssertionError(Arrays.toString(answers) + ", members " + memberMask + ", hop " + hop);
                }
            }
        }
    }

    private Result decideWithOwnHop(Answer[] answers, Role role) {
        int hopCount = answers.length / 2;
        boolean isDownstream = role == Role.PROVIDER;
        result.reset(hopCount + 1);
        for (int hop = 0; hop < hopCount; hop++) {
            Answer sender = answers[2 * hop];
            Answer receiver = answers[2 * hop + 1];
            result.setHop(hop, VerdictRules.getHopType(sender, receiver), sender, 1, receiver, 1);
        }
        result.setHop(
                hopCount, isDownstream ? HopType.DOWN : HopType.UP, NONE, 0, isDownstream ? PROVIDER : NOT_PROVIDER, 1);
        VerdictRules.decidePath(
                result, hopCount, isDownstream ? Relation.PROVIDER : Relation.CUSTOMER, role, Reason.TIMEOUT);
        return result;
    }

    @Test
    void publishedAsraRangeMarksAValleyFreePathInvalidAndOursDoesNot() {
        // AS1 (no record) -> its provider AS2 -> peer AS3 -> AS3's customer.
        Answer[] truth = {PROVIDER, NOT_PROVIDER, PEER, PEER, NOT_PROVIDER, PROVIDER};
        Answer[] visible = truth.clone();
        visible[0] = NONE;

        assertThat(isValleyFree(truth, 0, true, true)).isTrue();
        assertThat(isLeakByPublishedAsraRange(visible)).isTrue();
        assertThat(isLeakByPublishedAsraRange(truth)).isFalse();
        assertThat(decide(visible, true, Role.UNSPECIFIED).verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.reason).isEqualTo(Reason.TIMEOUT);
    }

    @Test
    void peeringThatOneEndDoesNotClaimIsUnknownAlthoughTheRampCheckPasses() {
        decide(new Answer[] {PROVIDER, NONE, PEER, NOT_PROVIDER}, true, Role.PROVIDER);

        assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.reason).isEqualTo(Reason.PEERING_UNCONFIRMED);
        assertThat(result.rampCheck).isEqualTo(Verdict.VALID);
    }

    @Test
    void statedRoleThatChangesTheVerdictIsAConflictWithTheStatedRampCheck() {
        Answer[] downHop = {NOT_PROVIDER, PROVIDER};

        assertThat(decide(downHop, true, Role.CUSTOMER).reason).isEqualTo(Reason.ROLE_CONFLICT);
        assertThat(result.rampCheck).isEqualTo(Verdict.INVALID);
        assertThat(decide(downHop, false, Role.PROVIDER).reason).isEqualTo(Reason.ROLE_CONFLICT);
        assertThat(result.rampCheck).isEqualTo(Verdict.VALID);
        assertThat(decide(new Answer[] {PROVIDER, NONE}, true, Role.CUSTOMER).verdict)
                .isEqualTo(Verdict.VALID);
    }

    @Test
    void unlistedNeighborWithoutARoleIsDecidedOnlyWhereBothProceduresAgree() {
        decide(new Answer[] {NOT_PROVIDER, PROVIDER}, Relation.NONE, Role.UNSPECIFIED);
        assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.reason).isEqualTo(Reason.NEIGHBOR_UNLISTED);
        assertThat(result.rampCheck).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.leakProven).isFalse();

        assertThat(decide(new Answer[] {PROVIDER, NONE}, Relation.NONE, Role.UNSPECIFIED).verdict)
                .isEqualTo(Verdict.VALID);
        decide(new Answer[] {NOT_PROVIDER, PROVIDER, PROVIDER, NOT_PROVIDER}, Relation.NONE, Role.UNSPECIFIED);
        assertThat(result.verdict).isEqualTo(Verdict.INVALID);
        assertThat(result.leakProven).isTrue();
    }

    @Test
    void statedRoleAloneSelectsTheProcedureOfLeakProven() {
        Answer[] downHop = {NOT_PROVIDER, PROVIDER};

        for (Role role : EnumSet.complementOf(EnumSet.of(Role.UNSPECIFIED))) {
            for (Relation relation : Relation.values()) {
                assertThat(decide(downHop, relation, role).leakProven)
                        .as("role %s, relation %s", role, relation)
                        .isEqualTo(role != Role.PROVIDER && role != Role.OBSERVER);
            }
        }
    }

    @Test
    void providerLeaksOnASessionWithAnotherRole() {
        result.reset(2);
        result.setHop(0, HopType.PEER, PEER, 1, PEER, 1);
        result.setHop(1, HopType.DOWN, NONE, 0, PROVIDER, 1);
        VerdictRules.decidePath(result, 1, Relation.PROVIDER, Role.ROUTE_SERVER, Reason.NONE);

        assertThat(result.reason).isEqualTo(Reason.ROLE_CONFLICT);
        assertThat(VerdictRules.findLeakHops(result, Role.ROUTE_SERVER)).containsExactly(1);
    }

    @Test
    void statedRoleAloneSelectsTheProcedureOfBlockedEnds() {
        decide(new Answer[] {NONE, PROVIDER}, Relation.PROVIDER, Role.PEER);

        assertThat(VerdictRules.findBlockedEnds(result, 1, Relation.PROVIDER, Role.PEER, end -> true))
                .containsExactly(0);
    }

    @Test
    void publicRecordsProveALeakAndNeverDecideAVerdict() {
        decide(new Answer[] {NONE, NONE, NONE, NOT_PROVIDER}, true, Role.OBSERVER);
        assertThat(result.leakProven).isFalse();

        result.setAspaAnswers(0, NOT_PROVIDER, NONE);
        VerdictRules.decidePath(result, 2, Relation.NONE, Role.OBSERVER, Reason.NO_COMMITMENT);
        assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.leakProven).isTrue();
        assertThat(VerdictRules.findLeakHops(result.copy(), Role.OBSERVER)).containsExactly(1);

        result.setAspaAnswers(0, PROVIDER, NONE);
        VerdictRules.decidePath(result, 2, Relation.NONE, Role.OBSERVER, Reason.NO_COMMITMENT);
        assertThat(result.verdict).isEqualTo(Verdict.UNKNOWN);
        assertThat(result.rampCheck).isEqualTo(Verdict.VALID);
    }

    @Test
    void namesEachHopThatLeaks() {
        // Down, up (a leak), up, peer, peer (a leak).
        decide(
                new Answer[] {
                    NOT_PROVIDER, PROVIDER, PROVIDER, NOT_PROVIDER, PROVIDER, NOT_PROVIDER, PEER, PEER, PEER, PEER
                },
                true,
                Role.OBSERVER);

        assertThat(VerdictRules.findLeakHops(result, Role.OBSERVER)).containsExactly(1, 4);
    }

    private int checkEverySubset(Answer[] truth, boolean isDownstream) {
        boolean isStrictlyValleyFree = isValleyFree(truth, 0, isDownstream, true);
        boolean isPossiblyValleyFree = isValleyFree(truth, 0, isDownstream, false);
        Verdict expected =
                isStrictlyValleyFree ? Verdict.VALID : isPossiblyValleyFree ? Verdict.UNKNOWN : Verdict.INVALID;
        Answer[] visible = new Answer[truth.length];
        for (int missing = 0; missing < 1 << truth.length; missing++) {
            for (int i = 0; i < truth.length; i++) {
                visible[i] = (missing >> i & 1) == 0 ? truth[i] : NONE;
            }
            Verdict verdict = decide(visible, isDownstream, Role.UNSPECIFIED).verdict;
            // A missing answer says provider in the completion that is most favorable to the path.
            Answer[] completion = visible.clone();
            Arrays.setAll(completion, i -> visible[i] == NONE ? PROVIDER : visible[i]);
            boolean isLeakExpected = !isValleyFree(completion, 0, isDownstream, false);
            if ((verdict != expected && (missing == 0 || verdict != Verdict.UNKNOWN))
                    || result.leakProven != isLeakExpected
                    || (result.leakProven ? isPossiblyValleyFree : verdict == Verdict.INVALID)) {
                throw new AssertionError(
                        verdict + " for " + Arrays.toString(visible) + " of " + Arrays.toString(truth));
            }
        }
        return 1 << truth.length;
    }

    /** Searches for a reading of the hops from {@code index} on as up hops, at most one peering, then down hops. */
    private static boolean isValleyFree(Answer[] answers, int index, boolean allowsDescent, boolean needsPeerClaims) {
        if (index == answers.length) {
            return true;
        }
        if (answers[index] == PROVIDER && isValleyFree(answers, index + 2, allowsDescent, needsPeerClaims)) {
            return true;
        }
        boolean canDescend = allowsDescent
                && (!needsPeerClaims
                        || answers[index + 1] == PROVIDER
                        || (answers[index] == PEER && answers[index + 1] == PEER));
        for (int i = index + 3; i < answers.length; i += 2) {
            canDescend &= answers[i] == PROVIDER;
        }
        return canDescend;
    }

    /** An attested peer hop that starts at AS(min_up_ramp + 1) or later. The minimal ramp stops at a missing record. */
    private static boolean isLeakByPublishedAsraRange(Answer[] answers) {
        int minUpRamp = 1;
        while (2 * (minUpRamp - 1) < answers.length && answers[2 * (minUpRamp - 1)] == PROVIDER) {
            minUpRamp++;
        }
        for (int position = minUpRamp + 1; 2 * (position - 1) < answers.length; position++) {
            if (answers[2 * (position - 1)] == PEER) {
                return true;
            }
        }
        return false;
    }

    private Result decide(Answer[] answers, boolean isDownstream, Role role) {
        return decide(answers, isDownstream ? Relation.PROVIDER : Relation.CUSTOMER, role);
    }

    private Result decide(Answer[] answers, Relation neighborRelation, Role role) {
        result.reset(answers.length / 2);
        for (int hop = 0; hop < result.hopCount; hop++) {
            result.setHop(
                    hop,
                    VerdictRules.getHopType(answers[2 * hop], answers[2 * hop + 1]),
                    answers[2 * hop],
                    1,
                    answers[2 * hop + 1],
                    1);
        }
        VerdictRules.decidePath(result, result.hopCount, neighborRelation, role, Reason.TIMEOUT);
        return result;
    }
}
