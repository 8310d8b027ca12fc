package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createSealedPath;
import static org.hopproof.verifier.SimulatedFederation.createTaggedPath;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.log.directory.Directory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavedLinksTest extends SimulationTestBase {
    private static final int VERIFIER = 99;

    private Path file;
    private SavedLinks savedLinks;

    @BeforeEach
    void selectFile(@TempDir Path directory) {
        file = directory.resolve("links.bin");
    }

    private void verifyAndSave() {
        router.verifyUpdate(createSealedPath(PEERING_PATH));
        router.verifyUpdate(createSealedPath(LEAKED_PATH));
        saveLinks();
    }

    private void saveLinks() {
        new SavedLinks(file, federation.group, List.of(verifier)).saveLinks();
    }

    private NetworkVerifier restoreVerifier(int asn) {
        NetworkVerifier restored = federation.createVerifier(asn);
        savedLinks = new SavedLinks(file, federation.group, List.of(restored));
        savedLinks.restoreLinks();
        return restored;
    }

    private Router restartVerifier() {
        return new Router(restoreVerifier(VERIFIER).createClient("router"), 0);
    }

    private void stopProvers() {
        federation.provers.values().forEach(prover -> prover.behavior = SimulatedProver.Behavior.DOWN);
    }

    @Test
    void knownPathsAreDecidedWithoutRelaysAndProvers() throws IOException {
        verifyAndSave();
        stopProvers();
        federation.relay.isConnected = false;

        Router restarted = restartVerifier();

        assertThat(restarted.verifyUpdate(createPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
        assertThat(restarted.verifyUpdate(createPath(LEAKED_PATH)).verdict).isEqualTo(Verdict.INVALID);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2_000})
    void routesThatPrecedeTheRestoreGetTheSavedAnswers(int leadMillis) {
        verifyAndSave();
        federation.provers.values().forEach(prover -> prover.behavior = SimulatedProver.Behavior.STALLS);
        federation.relay.isConnected = false;
        NetworkVerifier restarted = federation.createVerifier(VERIFIER);
        Router early = new Router(restarted.createClient("router"), 0);
        early.session.announce(1, createSealedPath(PEERING_PATH));
        early.session.announce(2, createPath(LEAKED_PATH));
        federation.advanceTime(leadMillis);
        new SavedLinks(file, federation.group, List.of(restarted)).restoreLinks();
        federation.advanceTime(5_000);
        assertThat(early.results.get(1L).verdict).isEqualTo(Verdict.VALID);
        assertThat(early.results.get(2L).verdict).isEqualTo(Verdict.INVALID);
    }

    @Test
    void savedTokensOfBothKindsFetchTheNewEpochsFromARelay() {
        federation.provers.get(LEAKER).issuesLookupTokens = true;
        router.verifyUpdate(createSealedPath(PEERING_PATH));
        router.verifyUpdate(createPath(WEST, LEAKER));
        saveLinks();
        List.copyOf(federation.provers.keySet()).forEach(federation::commitAgain);
        stopProvers();

        Router restarted = restartVerifier();

        for (int[] path : List.of(PEERING_PATH, listAsns(WEST, LEAKER))) {
            Result result = restarted.verifyUpdate(createPath(path));
            assertThat(result.verdict).isEqualTo(Verdict.VALID);
            assertThat(result.getSenderEpoch(0)).isEqualTo(2);
        }
    }

    @Test
    void savedAnswerTokenPassesASpentBudget() {
        router.verifyUpdate(createPath(WEST, ORIGIN));
        saveLinks();
        federation.commitAgain(ORIGIN);
        federation.provers.values().forEach(prover -> prover.behavior = SimulatedProver.Behavior.EXHAUSTED);

        assertThat(restartVerifier().verifyUpdate(createPath(WEST, ORIGIN)).verdict)
                .isEqualTo(Verdict.VALID);
    }

    @ParameterizedTest
    @ValueSource(ints = {WEST, EAST})
    void refreshRenewsAPeeringThatWasProvenLiveAndRetriesAProverThatIsDown(int committer) {
        router.verifyUpdate(createTaggedPath(PEERING_PATH));
        saveLinks();
        federation.commitAgain(committer);
        federation.questions.clear();
        federation.provers.get(WEST).behavior = SimulatedProver.Behavior.DOWN;
        Router restarted = restartVerifier();

        savedLinks.refreshLinks();
        federation.advanceTime(500);
        federation.provers.get(WEST).behavior = SimulatedProver.Behavior.ANSWERS;
        federation.advanceTime(60_000);
        stopProvers();

        assertThat(federation.questions).hasSize(2).allMatch(question -> question.requiresToken);
        assertThat(restarted.verifyUpdate(createPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void refreshThatIsRefusedNeitherGuessesNorDelaysARoute() {
        router.verifyUpdate(createPath(WEST, ORIGIN));
        saveLinks();
        federation.commitAgain(ORIGIN);
        federation.questions.clear();
        federation.provers.get(ORIGIN).behavior = SimulatedProver.Behavior.BLOCKS;
        Router restarted = restartVerifier();

        savedLinks.refreshLinks();
        federation.advanceTime(100);
        federation.provers.get(ORIGIN).behavior = SimulatedProver.Behavior.ANSWERS;

        assertThat(federation.questions).singleElement().matches(question -> question.requiresToken);
        assertThat(restarted.verifyUpdate(createPath(WEST, ORIGIN)).verdict).isEqualTo(Verdict.VALID);
    }

    @Test
    void answerDoesNotOutliveItsEpoch() {
        verifyAndSave();
        federation.commitPolicy(new Policy(ORIGIN, NONE, NONE, NONE));

        assertThat(restartVerifier().verifyUpdate(createPath(PEERING_PATH)).leakProven)
                .isTrue();
    }

    @Test
    void answerDoesNotOutliveItsRootWhenARecoveryReusesTheEpoch() {
        Directory earlier = federation.log.getDirectory();
        federation.commitAgain(ORIGIN);
        verifyAndSave();
        federation.log.rollBack(earlier);
        federation.commitPolicy(new Policy(ORIGIN, NONE, NONE, NONE));

        Result result = restartVerifier().verifyUpdate(createPath(PEERING_PATH));

        assertThat(result.getSenderEpoch(0)).isEqualTo(2);
        assertThat(result.getSenderAnswer(0)).isEqualTo(Answer.NOT_PROVIDER);
    }

    @Test
    void answerDoesNotOutliveARevocation() {
        verifyAndSave();
        federation.revokeMember(ORIGIN);

        assertThat(restartVerifier().verifyUpdate(createPath(PEERING_PATH)).reason)
                .isEqualTo(Reason.NO_COMMITMENT);
    }

    @Test
    void anotherNetworkOrFederationGetsNothing() {
        verifyAndSave();
        SimulatedFederation other = new SimulatedFederation(List.of(new Policy(ORIGIN, listAsns(WEST), NONE, NONE)));
        NetworkVerifier foreign = other.createVerifier(VERIFIER);

        new SavedLinks(file, other.group, List.of(foreign)).restoreLinks();

        assertThat(foreign.isCold()).isTrue();
        assertThat(restoreVerifier(VERIFIER - 1).isCold()).isTrue();
        assertThat(restoreVerifier(VERIFIER).isCold()).isFalse();
    }

    @Test
    void anyChangedOrMissingByteMeansAColdStart() throws IOException {
        verifyAndSave();
        byte[] intact = Files.readAllBytes(file);

        for (int index = 0; index < intact.length; index++) {
            byte[] damaged = intact.clone();
            damaged[index] ^= 1;
            for (byte[] content : List.of(damaged, Arrays.copyOf(intact, index))) {
                Files.write(file, content);
                assertThat(restoreVerifier(VERIFIER).isCold()).isTrue();
            }
        }
    }
}
