package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.QUERIER;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Operation;
import org.hopproof.log.register.Transaction;
import org.hopproof.prover.ProverFixture.Reply;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.ChangeFailedException;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.Ledgers;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.States;
import org.hopproof.prover.store.Access;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** AS1 runs on two hosts, which know of each other only through its record. */
class StandbyTest extends ProverTestBase {
    private TestHost first;
    private TestHost second;

    @BeforeEach
    void startHosts() throws IOException {
        first = fixture.startHost(withProviders(1, 2));
        second = fixture.addStandby(first, 1);
        first.syncLog();
    }

    @Test
    void eitherHostChangesTheNetworkAloneAndTheOtherFollows() throws IOException {
        first.stop();
        second.getProver(1).setPolicy(new Policy(1, asns(3), NONE, asns(4))).join();
        second.stop();
        first.start();
        assertThat(fixture.verifyReply(first.sendQuestion(1, 3))).isTrue();
        assertThat(first.getProver(1).getPolicy().customers()).containsExactly(4);

        first.getProver(1).setPolicy(withProviders(1, 5)).join();
        second.start();
        assertThat(second.sendQuestion(1, 5).opening())
                .isNotNull()
                .isEqualTo(first.sendQuestion(1, 5).opening());
    }

    @Test
    void standbyAnswersARootWhoseWriterDiedBeforeTheResponse() throws IOException {
        first.submitter =
                transaction -> first.registers.submit(transaction).thenCompose(lost -> new CompletableFuture<>());
        first.getProver(1).setPolicy(withProviders(1, 3));
        waitUntil(() -> fixture.getLoggedEpoch(1) == 2);
        first.stop();
        second.syncLog();

        assertThat(fixture.verifyReply(second.sendQuestion(1, 3))).isTrue();
    }

    /** Each attempt has a new epoch, since a stall of the machine can outlast the host's timeout. */
    @Test
    void questionThatAwaitsTheSyncIsAnsweredOnceTheTreeIsBuilt() {
        waitUntil(() -> {
            CompletableFuture<Void> release = new CompletableFuture<>();
            for (int thread = 0; thread < Runtime.getRuntime().availableProcessors(); thread++) {
                second.group.buildTree(release::join);
            }
            Question question = new Question();
            question.querier = QUERIER;
            question.prover = 1;
            question.subject = 2;
            question.awaitsSync = true;
            try {
                question.proverEpoch = first.getProver(1)
                        .submitChange(PolicyChanges.requestEpoch())
                        .join()
                        .epoch();
            } finally {
                release.completeOnTimeout(null, 100, TimeUnit.MILLISECONDS);
            }
            Reply reply = second.sendQuestion(question);
            release.join();
            return reply.refusal() == null && fixture.verifyReply(reply);
        });
    }

    @Test
    void verifierHasEachEpochOfAnotherHostBeforeItsTreeIsBuilt() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        for (int thread = 0; thread < Runtime.getRuntime().availableProcessors(); thread++) {
            second.group.buildTree(release::join);
        }
        try {
            for (Policy policy :
                    List.of(withProviders(1, 3), withProviders(1, 4), new Policy(1, asns(4), NONE, asns(5)))) {
                int epoch = first.getProver(1).setPolicy(policy).join();
                second.group.getMirror().syncNow().join();
                OwnCommitment own = second.getProver(1).findOwnCommitment(epoch);

                assertThat(second.getProver(1).findCommitted(epoch)).isNull();
                assertThat(own.policy()).isEqualTo(policy);
                assertThat(own.hasRoot(fixture.log.getDirectory().getRoot(0))).isTrue();
                assertThat(own.createOpening(3))
                        .isEqualTo(first.getProver(1).getCurrent().createOpening(3));
            }
            assertThat(second.getProver(1).findOwnCommitment(2).policy()).isEqualTo(withProviders(1, 3));
        } finally {
            release.complete(null);
        }
        second.syncLog();
        assertThat(second.getProver(1).getPolicy().customers()).containsExactly(5);
        assertThat(fixture.verifyReply(second.sendQuestion(1, 4))).isTrue();
    }

    @Test
    void writerAnswersFromItsUncommittedTreeOnlyForItsRoot() {
        CompletableFuture<Transaction> sent = new CompletableFuture<>();
        first.submitter = transaction -> {
            sent.complete(transaction);
            return new CompletableFuture<>();
        };
        first.getProver(1).setPolicy(withProviders(1, 3));
        Operation.Commit commit =
                (Operation.Commit) sent.join().commands().get(0).operation();
        first.syncFailure = new IOException("cut off");
        second.getProver(1).setPolicy(withProviders(1, 4)).join();

        assertThat(askForRoot(first, fixture.log.getDirectory().getRoot(0)).refusal())
                .isEqualTo(Refusal.BEHIND);
        assertThat(askForRoot(first, commit.root()).refusal()).isNull();

        first.syncFailure = null;
        first.syncLog();
        assertThat(fixture.verifyReply(
                        askForRoot(first, fixture.log.getDirectory().getRoot(0))))
                .isFalse();
    }

    private static Reply askForRoot(TestHost host, byte[] root) {
        Question question = new Question();
        question.querier = QUERIER;
        question.prover = 1;
        question.proverEpoch = 2;
        question.subject = 3;
        question.rootPrefix = Question.getRootPrefix(root);
        question.setLinkToken(host.getProver(1).getBudget().getState().createLinkTokens(1, asns(3))[0]);
        return host.sendQuestion(question);
    }

    @Test
    void questionsAboutInventedEpochsCauseAtMostOneSyncForEachInterval() {
        long startNanos = System.nanoTime();
        int startCount = second.syncCount.get();
        for (int index = 0; index < 500; index++) {
            assertThat(second.sendQuestion(QUERIER, 1, 7, 2, 0).refusal()).isEqualTo(Refusal.BEHIND);
        }
        int syncCount = second.syncCount.get() - startCount;
        long intervalCount =
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / LogMirror.getIntervalMillis(2);

        assertThat((long) syncCount).isBetween(1L, 2 * intervalCount + 4);
    }

    @Test
    void hostThatIsCutOffStopsAnsweringWhenItsLeaseEnds() {
        second.syncFailure = new IOException("cut off");
        assertThatThrownBy(second.getProver(1).syncNow()::join).hasMessageContaining("cut off");
        assertThat(fixture.verifyReply(second.sendQuestion(1, 2))).isTrue();

        fixture.advanceClock(Duration.ofMillis(LogView.USABLE_MILLIS));
        assertThat(second.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
    }

    @Test
    void blockAndCredentialOfOneHostHoldAtTheOtherAfterItsNextSync() {
        long credentialVersion = second.group.getCredentialVersion();
        first.applyChange(
                1,
                AccessChanges.setBlocked(QUERIER, true).andThen(AccessChanges.replaceCredential(Access.ROUTER, "new")));
        second.syncLog();

        assertThat(second.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
        assertThat(second.getProver(1).authenticate(fixture.networks.get(1).routerCredential()))
                .isNull();
        assertThat(second.getProver(1).authenticate("new")).isEqualTo(Access.ROUTER);
        assertThat(second.group.getCredentialVersion()).isNotEqualTo(credentialVersion);
    }

    @Test
    void removedHostStopsAnsweringAndStaysRemovedAfterARevocation() throws IOException {
        first.applyChange(1, HostChanges.removeHost(second.identity.getFingerprint()));
        second.syncLog();
        assertThat(second.getProver(1).getStatus().state()).isEqualTo(State.MOVED);
        assertThat(second.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);

        first.stop();
        fixture.revokeNetwork(1);
        fixture.admitNetworks(1);
        second.restart();
        assertThat(second.getProver(1).getStatus().state()).isEqualTo(State.MOVED);
        first.start();
        assertThat(States.listBoundHosts(fixture.log.getDirectory(), 1))
                .containsExactly(first.identity.getFingerprint());
    }

    @Test
    void oldDiskThatStartsFirstAfterAReadmissionHasTheLatestCredentialAndSealing() throws IOException {
        byte[] oldCache = second.copyCache();
        first.applyChange(
                1, AccessChanges.replaceCredential(Access.OPERATOR, "new").andThen(PolicyChanges.setSealing(true)));
        first.stop();
        second.stop();
        fixture.revokeNetwork(1);
        fixture.admitNetworks(1);
        second.restartFrom(oldCache);

        assertThat(second.getProver(1).authenticate(fixture.networks.get(1).operatorCredential()))
                .isNull();
        assertThat(second.group.getSealingStatus(second.getProver(1)).sealed()).isTrue();
        assertThat(fixture.verifyReply(second.sendQuestion(1, 2))).isTrue();
    }

    @Test
    void standbyFollowsAKeyRotationAndCommitsItsEpochForADeadHost() throws IOException {
        NetworkKeys keys = NetworkKeys.generate();
        first.applyChange(1, AccessChanges.rotateKeys(keys));
        first.stop();
        fixture.advanceClockUntil(() -> fixture.getLoggedEpoch(1) == 2);

        assertThat(second.group
                        .findSigner(fixture.log.getDirectory())
                        .orElseThrow()
                        .keys()
                        .toBytes())
                .isEqualTo(keys.toBytes());
        assertThat(second.hostedKeys)
                .as("the retired key signs after a rollback")
                .hasSize(2);
        waitUntil(() -> Arrays.equals(loadAdmission(second).signingKey(), keys.getSigningKey()));
    }

    @Test
    void keyRotationGetsItsEpochWhileChangesAlternateBetweenTheHosts() {
        first.applyChange(1, AccessChanges.rotateKeys(NetworkKeys.generate()));
        second.syncLog();
        for (int step = 0; step < 7; step++) {
            (step % 2 == 0 ? second : first)
                    .getProver(1)
                    .setPolicy(withProviders(1, 10 + step))
                    .join();
            fixture.advanceClock(Duration.ofSeconds(2));
        }

        // These 14 s exceed the rotation's delay of 10 to 12 s, so the next epoch counts as the rotation's.
        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        assertThat(first.getProver(1).findRecord().getKeys().getIsEpochDue()).isFalse();
    }

    @Test
    void acknowledgesEveryChangeOfABurstOfAllKindsAtThreeHosts() throws IOException {
        List<TestHost> hosts = List.of(first, second, fixture.addStandby(first, 1));
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (int index = 0; index < 24; index++) {
            results.add(hosts.get(index % 3).getProver(1).submitChange(createAddition(index / 3 % 4, 100 + index)));
        }

        results.forEach(CompletableFuture::join);
        for (TestHost host : hosts) {
            host.syncLog();
            assertThat(host.getProver(1).getPolicy())
                    .isEqualTo(new Policy(
                            1,
                            asns(2, 100, 101, 102, 112, 113, 114),
                            asns(103, 104, 105, 115, 116, 117),
                            asns(106, 107, 108, 118, 119, 120)));
            assertThat(host.getProver(1).getBudget().createReport().blockedQueriers())
                    .containsExactlyInAnyOrder(109L, 110L, 111L, 121L, 122L, 123L);
            assertThat(fixture.verifyReply(host.sendQuestion(1, 114))).isTrue();
        }
    }

    /** @param listIndex 0 to 3 for providers, peers, customers and blocked queriers */
    private static Change createAddition(int listIndex, int asn) {
        if (listIndex == 3) {
            return AccessChanges.setBlocked(asn, true);
        }
        return PolicyChanges.updatePolicy(
                policy -> {
                    int[][] lists = {policy.providers(), policy.peers(), policy.customers()};
                    lists[listIndex] = IntStream.concat(IntStream.of(lists[listIndex]), IntStream.of(asn))
                            .toArray();
                    return new Policy(1, lists[0], lists[1], lists[2]);
                },
                null);
    }

    /** Asks {@code host} from a new querier about each of 200 subjects, and returns the guesses that are then spent. */
    private int exhaustBudget(TestHost host, int firstSubject) {
        host.syncLog();
        int epoch = fixture.getLoggedEpoch(1);
        for (int subject = firstSubject; subject < firstSubject + 200; subject++) {
            int asn = subject;
            waitUntil(() -> host.sendQuestion(asn, 1, epoch, asn, 0).refusal() != Refusal.UNAVAILABLE);
        }
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
        return countSpentGuesses(host);
    }

    private static int countSpentGuesses(TestHost host) {
        host.syncLog();
        return host.getProver(1).getBudget().createReport().spentGuessCount();
    }

    @Test
    void resetAtOneHostRefillsBothOnceAndARotationOfTokensRefillsNothing() {
        int spentCount = exhaustBudget(first, 100);
        assertThat(spentCount).isPositive();

        second.applyChange(1, Ledgers.resetBudget());
        assertThat(countSpentGuesses(first)).isZero();
        assertThat(exhaustBudget(first, 300)).isEqualTo(spentCount);

        second.applyChange(1, AccessChanges.rotateTokenKey(Duration.ZERO));
        for (TestHost host : List.of(first, second)) {
            assertThat(countSpentGuesses(host)).isEqualTo(spentCount);
            assertThat(host.sendQuestion(1, 550).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty disk", "old disk", "new standby"})
    void hostThatLacksTheChargesHasNothingToPayOut(String cause) throws IOException {
        byte[] oldCache = first.copyCache();
        first.applyChange(1, Ledgers.resetBudget().andThen(AccessChanges.rotateTokenKey(Duration.ZERO)));
        long token = first.getProver(1).getBudget().findLinkToken(2);
        int spentCount = exhaustBudget(first, 100);

        TestHost host = first;
        if (cause.equals("new standby")) {
            host = fixture.addStandby(first, 1);
        } else {
            host.restartFrom(cause.equals("old disk") ? oldCache : null);
        }

        assertThat(host.sendQuestion(1, 550).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
        assertThat(host.getProver(1).getBudget().createReport().queriers())
                .hasSize(spentCount / BudgetSettings.GUESSES_PER_CHARGE);
        assertThat(host.getProver(1).getBudget().findLinkToken(2)).isEqualTo(token);
    }

    private static Admission loadAdmission(TestHost host) {
        try {
            return Admission.load(host.files.getAdmissionFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void readmissionWithRetiredKeysRepeatsTheRotation() {
        NetworkKeys keys = NetworkKeys.generate();
        first.applyChange(1, AccessChanges.rotateKeys(keys));
        second.syncLog();
        fixture.revokeNetwork(1);
        first.waitForState(1, State.NOT_ADMITTED);
        fixture.admitNetworks(1);

        waitUntil(() -> fixture.log.getDirectory().isCurrentKey(1, keys.getSigningKey()));
        first.waitForState(1, State.READY);
    }

    /** Each round writes at both hosts at once, and every other round stops one of them meanwhile. */
    @Test
    void concurrentChangesUnderCrashesAreLinearizable() throws IOException {
        List<TestHost> hosts = List.of(first, second);
        Random random = new Random(19);
        Map<Long, Policy> policyByVersion = new HashMap<>(Map.of(1L, withProviders(1, 2)));
        for (int round = 0; round < 16; round++) {
            long startVersion = Collections.max(policyByVersion.keySet());
            Map<Policy, CompletableFuture<Change.Receipt>> writes = new HashMap<>();
            for (TestHost host : hosts) {
                int unique = 10 + 2 * round + writes.size();
                int[] providers = random.nextBoolean()
                        ? asns(unique)
                        : policyByVersion.get(startVersion).providers();
                Policy policy = new Policy(1, providers, NONE, asns(100 + unique));
                writes.put(policy, host.getProver(1).submitChange(PolicyChanges.setPolicy(policy, null)));
            }
            boolean hasCrash = round % 2 == 1;
            if (hasCrash) {
                hosts.get(random.nextInt(2)).restart();
            }
            List<Policy> possible = new ArrayList<>();
            writes.forEach((policy, result) -> {
                try {
                    long version = result.join().policyVersion();
                    assertThat(version).isGreaterThan(startVersion);
                    assertThat(policyByVersion.put(version, policy)).isNull();
                } catch (CompletionException e) {
                    assertThat(hasCrash)
                            .as("a change fails only at a host that stops")
                            .isTrue();
                    if (((ChangeFailedException) e.getCause()).isIndeterminate()) {
                        possible.add(policy);
                    }
                }
            });
            hosts.forEach(TestHost::syncLog);
            for (PolicyChanges.PolicyVersion entry :
                    PolicyChanges.listHistory(first.getProver(1).findRecord())) {
                Policy acknowledged = policyByVersion.putIfAbsent(entry.version(), entry.policy());
                assertThat(entry.policy()).isIn(acknowledged == null ? possible : List.of(acknowledged));
            }
            Policy latest = policyByVersion.get(Collections.max(policyByVersion.keySet()));
            for (TestHost host : hosts) {
                assertThat(host.getProver(1).getPolicy()).isEqualTo(latest);
                assertThat(fixture.verifyReply(host.sendQuestion(1, latest.providers()[0])))
                        .isTrue();
            }
        }
    }
}
