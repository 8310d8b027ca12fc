package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createTaggedPath;

import java.util.List;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.transport.Question;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SubjectWithoutLeafTest extends SimulationTestBase {
    private static final int UNLISTED = 399_999;
    private static final int NEW_MEMBER = 50;

    @ParameterizedTest
    @EnumSource(names = {"ANSWERS", "EXHAUSTED"})
    void unlistedAsnNextToAMemberHidesNoLeak(Behavior behavior) {
        federation.provers.get(WEST).behavior = behavior;

        Result result = router.verifyUpdate(createTaggedPath(EAST, LEAKER, UNLISTED, WEST, ORIGIN));

        assertThat(result.leakProven).isTrue();
        assertThat(result.reason).isEqualTo(Reason.NO_COMMITMENT);
        assertThat(result.getSenderAnswer(1)).isEqualTo(Answer.NOT_PROVIDER);
        assertThat(result.getSenderEpoch(1)).isEqualTo(1);
    }

    @Test
    void oneQuestionServesEverySubjectUntilTheEpochChanges() {
        for (int route = 0; route < 100; route++) {
            router.session.announce(route, createPath(EAST, NON_MEMBER, UNLISTED + route, WEST));
        }
        federation.advanceTime(5_000);
        assertThat(router.results.values()).hasSize(100).allMatch(result -> result.leakProven);
        assertThat(listQuestions(WEST)).hasSize(1);

        // WEST now has a provider that the directory does not list, and so withdraws its claim.
        federation.commitPolicy(new Policy(WEST, listAsns(UNLISTED), listAsns(EAST), NONE));
        federation.advanceTime(2_000);
        assertThat(router.results.values()).noneMatch(result -> result.leakProven || result.verdict.isDecided());
        assertThat(listQuestions(WEST)).hasSize(2);
    }

    @Test
    void memberThatJoinedLaterIsNoProviderUntilTheProverCommitsAgain() {
        federation.admitMember(NEW_MEMBER);
        federation.commitPolicy(new Policy(NEW_MEMBER, listAsns(WEST), NONE, NONE));

        Result result = router.announceRoute(1, createTaggedPath(WEST, NEW_MEMBER, STUB));
        assertThat(result.verdict).isEqualTo(Verdict.INVALID);
        assertThat(router.verifyUpdate(createTaggedPath(NEW_MEMBER, STUB)).reason)
                .isEqualTo(Reason.PEERING_UNCONFIRMED);

        federation.commitPolicy(new Policy(STUB, listAsns(NEW_MEMBER), NONE, NONE));
        federation.advanceTime(500);
        assertThat(router.results.get(1L).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void evidenceIsTheOwnLeafOfTheProverAndOfTheVerifier() {
        Router member = new Router(federation.createVerifier(EAST).createClient("member"), 0);

        member.session.verify(1, Update.of(Role.CUSTOMER, UNLISTED, WEST), true);
        Result result = member.waitForResult(1);

        assertThat(result.leakProven).isTrue();
        assertThat(result.getReceiverAnswer(1)).isEqualTo(Answer.NOT_PROVIDER);
        assertThat(result.evidence)
                .extracting(proof -> List.of(proof.asn(), proof.subject(), (int) proof.opening()[0]))
                .containsExactly(List.of(WEST, WEST, 1), List.of(EAST, EAST, 1));
        assertThat(member.verifyUpdate(Update.of(Role.CUSTOMER, UNLISTED)).verdict)
                .isEqualTo(Verdict.VALID);
    }

    private List<Question> listQuestions(int prover) {
        return federation.questions.stream()
                .filter(question -> question.prover == prover)
                .toList();
    }
}
