package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createSealedPath;
import static org.hopproof.verifier.SimulatedFederation.createTaggedPath;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitmentFormatTest extends SimulationTestBase {
    private static final int FIRST_FILLER = 100_000;

    private void append(Command command) {
        federation.log.appendAll(List.of(command)).join();
        federation.syncLog();
    }

    /** WEST is in tier 0 and EAST in tier 3. ORIGIN has the new shape, and of the two peers only EAST. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pathIsProvenAcrossTiersAndShapes(boolean isSealed) {
        federation.log.listAsns(
                IntStream.range(FIRST_FILLER, FIRST_FILLER + 300).toArray());
        int[] rankedAsns = IntStream.concat(IntStream.of(WEST), IntStream.range(FIRST_FILLER, FIRST_FILLER + 127))
                .toArray();
        append(Commands.setShape(federation.log.getDirectory(), federation.log.getFederationKey(), rankedAsns));
        federation.commitAgain(ORIGIN);
        federation.commitAgain(EAST);
        Set<Integer> lookupLengths = new HashSet<>();
        federation.relay.answerFilter = answer -> {
            lookupLengths.add(answer.length);
            return answer;
        };

        router.session.verify(1, isSealed ? createSealedPath(PEERING_PATH) : createTaggedPath(PEERING_PATH), true);
        Result result = router.waitForResult(1);

        assertThat(result.verdict).isEqualTo(Verdict.VALID);
        assertThat(result.evidence)
                .filteredOn(proof -> proof.subject() == WEST)
                .extracting(proof -> proof.opening().length)
                .containsOnly(273);
        assertThat(lookupLengths.contains(273)).isEqualTo(isSealed);
        assertThat(federation.questions.isEmpty()).isEqualTo(isSealed);
    }

    @Test
    void rootOfFormat1IsNoCommitment() {
        Directory directory = federation.log.getDirectory();
        append(Commands.commit(
                directory,
                ORIGIN,
                federation.provers.get(ORIGIN).keys,
                2,
                Operation.Commit.FORMAT_1,
                directory.getSize(),
                new byte[32]));

        assertThat(router.verifyUpdate(createSealedPath(PEERING_PATH)).reason).isEqualTo(Reason.NO_COMMITMENT);
        assertThat(federation.questions).noneMatch(question -> question.prover == ORIGIN);
    }

    /** A network's own leaf has a provider bit of 1, which is its provider claim. */
    @Test
    void noPathHasAHopFromANetworkToItself() {
        Router member = new Router(federation.createVerifier(WEST).createClient("member"), 0);

        assertThat(member.verifyUpdate(Update.of(Role.CUSTOMER, WEST, ORIGIN)).reason)
                .isEqualTo(Reason.MALFORMED_PATH);
        assertThat(router.verifyUpdate(createPath(WEST, WEST, ORIGIN, ORIGIN)).hopCount)
                .isEqualTo(1);
    }
}
