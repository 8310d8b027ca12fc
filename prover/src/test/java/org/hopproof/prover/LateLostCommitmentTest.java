package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.replication.TestPartners;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.CustomerEdits;
import org.hopproof.prover.store.InSyncSet;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a forced recovery, the only host with the lost commitments returns when the other one has made a change. */
class LateLostCommitmentTest extends StandbyTestBase {
    private static final Policy LOST_POLICY = new Policy(1, asns(3), NONE, asns(7));

    /** Leaves only the second host running. */
    private void loseEpochs(int epochCount) throws IOException {
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        second.stop();
        for (int count = 1; count < epochCount; count++) {
            first.getProver(1)
                    .setPolicy(new Policy(1, asns(20 + count), NONE, NONE))
                    .join();
        }
        first.getProver(1).setPolicy(LOST_POLICY).join();
        first.stop();
        forceRecovery(recovered);
        second.start();
    }

    private void assertBothHostsDecideFrom(Policy expected) throws IOException {
        first.start();
        assertBothRunningHostsDecideFrom(expected);
    }

    private void assertBothRunningHostsDecideFrom(Policy expected) {
        waitUntilReplicated();
        waitUntil(() -> Stream.of(first, second)
                .allMatch(host -> host.getProver(1).hasAllCopies() && findDecidingPolicy(host) != null));
        for (TestHost host : new TestHost[] {first, second}) {
            Policy policy = findDecidingPolicy(host);
            assertThat(policy.providers()).as("the providers").containsExactly(expected.providers());
            assertThat(policy.customers()).as("the customers").containsExactly(expected.customers());
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "1, 3"})
    void customersOfALostCommitmentDoNotJoinLaterProviders(int lostCount, int laterCount) throws IOException {
        loseEpochs(lostCount);
        for (int count = 1; count <= laterCount; count++) {
            int provider = 10 + count;
            second.getProver(1)
                    .updatePolicy(policy -> new Policy(1, asns(provider), NONE, policy.customers()), NONE)
                    .join();
        }

        assertBothHostsDecideFrom(new Policy(1, asns(10 + laterCount), NONE, NONE));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true", "3, true"})
    void lostCommitmentDoesNotReplaceALaterChangeOfCustomers(int lostCount, boolean isWholeList) throws IOException {
        // Only the committer can change customers alone while the other host is down.
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        loseEpochs(lostCount);
        (isWholeList ? second.getProver(1).setPolicy(withCustomers(8)) : addCustomer(second, 8)).join();

        assertBothHostsDecideFrom(withCustomers(8));
    }

    @Test
    void lostCommitmentDoesNotReplaceARepeatedPolicy() throws IOException {
        loseEpochs(1);
        second.getProver(1).setPolicy(withCustomers()).join();

        assertBothHostsDecideFrom(withCustomers());
    }

    @Test
    void lostCommitmentReturnsIfNoChangeHasFollowed() throws IOException {
        loseEpochs(2);
        first.start();
        // Until the lost commitment is appended again, the hosts decide from the log's earlier epoch.
        waitUntil(() -> fixture.getLoggedEpoch(1) > 1);

        assertBothRunningHostsDecideFrom(LOST_POLICY);
    }

    /** Leaves only the first host running, with a lost commitment, after the second has added a customer. */
    private void returnAlone() throws IOException {
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        loseEpochs(1);
        addCustomer(second, 8).join();
        second.stop();
        first.start();
    }

    @Test
    void hostThatReturnsAloneDoesNotReplaceALaterChangeOfCustomers() throws IOException {
        returnAlone();
        assertThat(first.getProver(1).getStatus()).isEqualTo(InSyncStatus.AWAITING_COMMITTER);
        second.start();
        waitUntilReplicated();
        waitUntil(() -> findDecidingPolicy(first) != null && findDecidingPolicy(second) != null);

        assertThat(findDecidingPolicy(first)).isEqualTo(withCustomers(8));
        assertThat(findDecidingPolicy(second)).isEqualTo(withCustomers(8));
    }

    @Test
    void hostThatReturnsAloneDoesNotCommitItsLostPolicyForAWholePolicy() throws IOException {
        returnAlone();
        List<Long> loggedState = getLoggedState();
        CompletableFuture<Integer> result = first.getProver(1).setPolicy(withCustomers(9));
        result.handle((epoch, failure) -> null).join();

        assertThat(getLoggedState()).isEqualTo(loggedState);
        assertThatThrownBy(result::join).hasMessageContaining("standby remove");
    }

    @Test
    void hostThatReturnsAloneGoesOnAfterARemoval() throws IOException {
        returnAlone();
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        first.getProver(1).setPolicy(withCustomers(9)).join();

        waitUntil(() -> withCustomers(9).equals(findDecidingPolicy(first)));
    }

    /** The lost change has a later logical time than its successor, because the recovery has lowered the fence. */
    @Test
    void lostChangeOfTheSameCustomerDoesNotReplaceALaterOne() throws IOException {
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        addCustomer(second, 7).join();
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        second.stop();
        NetworkKeys keys = first.getProver(1).getNetwork().keys();
        first.getProver(1).setPolicy(new Policy(1, asns(20), NONE, asns(7))).join();
        first.stop();
        fixture.log
                .appendAll(Commands.raiseFence(fixture.log.getDirectory(), 1, keys, second.fingerprint, 20))
                .join();
        first.start();
        first.getProver(1).setPolicy(LOST_POLICY).join();
        first.stop();
        forceRecovery(recovered);
        second.start();
        second.getProver(1).setPolicy(withCustomers()).join();

        assertBothHostsDecideFrom(withCustomers());
    }

    @Test
    void customersUnderALostFenceDoNotReplaceALaterPolicy() throws IOException {
        waitUntilReplicated();
        assertLaterPolicyOutranksLostFence(fixture.log.getDirectory());
    }

    @Test
    void customersUnderALostReplicaRevisionDoNotReplaceALaterPolicy() throws IOException {
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        raiseReplicaRevision();
        raiseReplicaRevision();

        assertLaterPolicyOutranksLostFence(recovered);
    }

    @Test
    @KnownIssue // The second recovery starts the generation that it has lost.
    void customersOfALostGenerationDoNotReplaceALaterPolicy() throws IOException {
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        startGeneration();

        assertLaterPolicyOutranksLostFence(recovered);
    }

    @Test
    @KnownIssue // Beside a host of version 0.3.0, a host in sync omits the generation.
    void customersUnderALostFenceDoNotReplaceALaterPolicyBesideAnOlderThirdHost() throws IOException {
        TestHost third = addStandby();
        stopAsOlderHost(third);
        Directory recovered = fixture.log.getDirectory();
        Policy expected = setPolicyAfterLostFence(recovered);
        third.start();

        assertBothHostsDecideFrom(expected);
    }

    @Test
    void editsIgnoreTheGenerationIfOnlyAnOlderHostIsDown() throws IOException {
        startGeneration();
        stopAsOlderHost(addStandby());
        addCustomer(first, 8).join();

        assertThat(first.getProver(1).getNetwork().customerEdits().precedesGeneration(1))
                .isTrue();
    }

    @Test
    void editsIgnoreTheGenerationBesideAnOlderHostIfAnUpgradedHostIsDown() throws IOException {
        startGeneration();
        stopAsOlderHost(addStandby());
        excludeHost(second);
        waitUntilInSync(first);
        addCustomer(first, 8).join();

        assertThat(first.getProver(1).getNetwork().customerEdits().precedesGeneration(1))
                .isTrue();
    }

    /** Excludes {@code third}, and has the other hosts record that it last ran version 0.3.0. */
    private void stopAsOlderHost(TestHost third) throws IOException {
        waitUntil(() -> Stream.of(first, second)
                .map(host -> host.getProver(1))
                .allMatch(prover -> prover.hasAllCopies()
                        && prover.getPartners().size() == 2
                        && prover.getPartners().stream().allMatch(Partner::hasCurrentFormat)));
        excludeHost(third);
        for (TestHost host : List.of(first, second)) {
            waitUntil(() -> {
                host.getProver(1).getPartners().stream()
                        .filter(partner -> partner.getHost().fingerprint().equals(third.fingerprint))
                        .forEach(TestPartners::markOlderFormat);
                return !host.getProver(1).getNetwork().history().hasCurrentPartners();
            });
            waitUntilInSync(host);
        }
    }

    private void assertLaterPolicyOutranksLostFence(Directory recovered) throws IOException {
        assertBothHostsDecideFrom(setPolicyAfterLostFence(recovered));
    }

    /** Leaves only the second host running, and returns the policy that it has acknowledged. */
    private Policy setPolicyAfterLostFence(Directory recovered) throws IOException {
        excludeHost(second);
        first.getProver(1).setPolicy(withCustomers(7)).join();
        first.stop();
        forceRecovery(recovered);
        second.start();
        Policy expected = new Policy(1, asns(20), NONE, asns(8));
        second.getProver(1).setPolicy(expected).join();
        return expected;
    }

    @Test
    void lostPolicyOfARemovedCommitterDoesNotReplaceALaterChangeOfCustomers() throws IOException {
        TestHost third = addStandby();
        first.getProver(1).setPolicy(withCustomers(7)).join();
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        second.stop();
        for (int count = 0; count < 2; count++) {
            first.stop();
            first.start();
            first.getProver(1)
                    .setPolicy(new Policy(1, asns(20 + count), NONE, asns(9)))
                    .join();
        }
        waitUntilProves(third, new Policy(1, asns(21), NONE, asns(9)));
        first.stop();
        third.stop();
        forceRecovery(recovered);
        second.start();
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        second.getProver(1).setPolicy(withCustomers()).join();
        third.start();
        waitUntil(() -> Stream.of(second, third)
                .allMatch(host -> host.getProver(1).hasAllCopies() && findDecidingPolicy(host) != null));

        assertThat(findDecidingPolicy(second)).isEqualTo(withCustomers());
        assertThat(findDecidingPolicy(third)).isEqualTo(withCustomers());
    }

    @Test
    void removalOfAThirdHostDoesNotRepeatALostCommitment() throws IOException {
        TestHost third = addStandby();
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        third.stop();
        first.stop();
        second.getProver(1).setPolicy(LOST_POLICY).join();
        second.stop();
        forceRecovery(recovered);
        first.start();
        addCustomer(first, 8).join();
        first.stop();
        SecretsRequest.Queued removal;
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            removal = store.addRequest(1, SecretsRequest.removeHost(third.fingerprint));
        }
        second.start();
        assertThat(second.getProver(1).getStatus()).isEqualTo(InSyncStatus.AWAITING_COMMITTER);
        first.start();
        waitUntil(() -> removal.isIncludedIn(first.getProver(1).getNetwork().secrets()));

        assertBothRunningHostsDecideFrom(withCustomers(8));
    }

    /** Version 0.3.0 orders its edits by the fence alone, so the other hosts must too. */
    @Test
    void editsBesideAnOlderHostIgnoreTheGeneration() throws IOException {
        startGeneration();
        second.stop();
        downgradeStore(first);
        updateStore(first, network -> network.withInSyncSet(InSyncSet.createEmpty(getLoggedFence())));
        first.start();
        waitUntilInSync(first);
        addCustomer(first, 8).join();

        assertThat(first.getProver(1).getNetwork().customerEdits().getLatestTime() >>> 42)
                .isLessThanOrEqualTo(getLoggedFence());
    }

    @Test
    void laterEditOfAnOlderHostOutranksAnEditAfterAReplacedReplica() throws IOException {
        raiseReplicaRevision();
        excludeCurrentStandby();

        assertLaterEditOfAnOlderHostWins();
    }

    @Test
    void laterEditOfARevertedHostOutranksAnEditAfterAForcedRecovery() throws IOException {
        startGeneration();
        excludeCurrentStandby();
        first.getProver(1).getPartners().forEach(TestPartners::markOlderFormat);

        assertLaterEditOfAnOlderHostWins();
    }

    @Test
    @KnownIssue // The standby goes back to version 0.3.0 only after the edit.
    void laterEditOfAnOlderHostOutranksAnEditWithTheGeneration() throws IOException {
        startGeneration();
        excludeCurrentStandby();

        assertLaterEditOfAnOlderHostWins();
    }

    private void excludeCurrentStandby() throws IOException {
        waitUntil(() -> first.getProver(1).getNetwork().history().hasCurrentPartners());
        excludeHost(second);
    }

    /** The second host's store gets the edit that version 0.3.0 records: its time is the fence, then the wall time. */
    private void assertLaterEditOfAnOlderHostWins() throws IOException {
        first.getProver(1).setPolicy(withCustomers(8)).join();
        first.stop();
        long time = (getLoggedFence() + 1L) << 42 | System.currentTimeMillis();
        CustomerEdits laterEdits =
                new CustomerEdits(Map.of(CustomerEdits.WHOLE_LIST, 2 * time, 1, 2 * time, 9, 2 * time + 1));
        updateStore(second, network -> network.withCustomerEdits(laterEdits));
        second.start();

        assertBothHostsDecideFrom(withCustomers(9));
    }

    /** The log reaches the fence and the epoch of a pending commitment again before its standby returns. */
    @Test
    void standbyDropsAPendingCommitmentFromBeforeTheRecovery() throws IOException {
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        second.stop();
        first.stop();
        int fence = getLoggedFence() + FenceRaiser.MAX_INCREMENT;
        first.start();
        waitUntil(() -> getLoggedFence() >= fence);
        second.start();
        first.getProver(1).setPolicy(LOST_POLICY).join();
        waitUntilReplicated();
        first.appender = commands -> new CompletableFuture<>();
        Policy pending = new Policy(1, asns(20), NONE, NONE);
        first.getProver(1).setPolicy(pending);
        waitUntil(() -> getLogged().hasPendingChange(second.getProver(1).getNetwork()));
        second.stop();
        first.stop();
        first.appender = fixture.log::append;
        forceRecovery(recovered);
        first.start();
        waitUntil(() -> getLoggedFence() >= fence && fixture.getLoggedEpoch(1) == 2);
        // A copy that reaches the committer before its own call succeeds could cause another exclusion.
        blockOutgoingCalls(second);
        second.start();
        waitUntil(() -> pending.equals(findDecidingPolicy(second)));
        unblockOutgoingCalls();

        waitUntil(
                "the standby has no pending change",
                Duration.ofSeconds(30),
                () -> getLogged().hasPendingChange(second.getProver(1).getNetwork()),
                isPending -> !isPending);
        assertBothRunningHostsDecideFrom(pending);
        assertThat(getLogged().findCommitter()).isEqualTo(first.fingerprint);
    }

    @Test
    void acknowledgedEpochIsSavedAsLogged() throws IOException {
        second.stop();
        for (int provider = 10; provider < 15; provider++) {
            // The callback runs on the committer's thread, before its next write.
            assertThat(first.getProver(1)
                            .setPolicy(new Policy(1, asns(provider), NONE, NONE))
                            .thenApply(epoch -> isRootSavedAsLogged(first))
                            .join())
                    .isTrue();
        }
    }

    private boolean isRootSavedAsLogged(TestHost host) {
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            return store.loadNetwork(1).history().isLoggedRoot(getLogged().getRoot());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
