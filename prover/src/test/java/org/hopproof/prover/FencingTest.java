package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.CustomerChange;
import org.hopproof.prover.store.CustomerEdits;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an acknowledgement voids, and what a change of customers shows in the log. */
class FencingTest extends StandbyTestBase {
    @Test
    void keepsCustomerChangesAndRepeatedPoliciesOfBothHostsOutOfTheLog() {
        // The committer has started without a standby, so its first repeated policy would commit an epoch.
        int epoch = first.getProver(1).setSealing(false).join();
        long height = fixture.log.getDirectory().getHeight();
        for (int step = 0; step < 8; step++) {
            Policy policy = new Policy(1, asns(2), NONE, asns(5 + step / 3));
            assertThat((step % 2 == 0 ? first : second)
                            .getProver(1)
                            .setPolicy(policy)
                            .join())
                    .isEqualTo(epoch);
            assertThat(List.of(
                            first.getProver(1).getPolicy(), second.getProver(1).getPolicy()))
                    .containsOnly(policy);
        }
        assertThat(fixture.log.getDirectory().getHeight()).isEqualTo(height);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void customerChangeInAPartitionStaysOutOfTheLog(boolean isReplacement) {
        first.getProver(1).setPolicy(withCustomers(5, 6)).join();
        setPartitioned(true);
        waitUntilExcluded(second);
        long height = fixture.log.getDirectory().getHeight();
        Supplier<CompletableFuture<Integer>> change =
                () -> isReplacement ? second.getProver(1).setPolicy(withCustomers(5, 6, 8)) : addCustomer(second, 8);
        assertThatThrownBy(change.get()::join)
                .hasCauseInstanceOf(ProverUnavailableException.class)
                .hasMessageContaining("is unreachable")
                .hasMessageContaining("Nothing has changed; try again");
        assertThat(second.getProver(1).getPolicy()).isEqualTo(withCustomers(5, 6));
        assertThat(fixture.log.getDirectory().getHeight()).isEqualTo(height);

        assertThat(first.getProver(1).setPolicy(withCustomers(6, 7)).join()).isEqualTo(1);
        assertThat(first.getProver(1).isReplicated()).isFalse();
        assertThatThrownBy(change.get()::join).hasCauseInstanceOf(ProverUnavailableException.class);

        setPartitioned(false);
        waitUntilReplicated();
        List.of(first, second).forEach(host -> waitUntilProves(host, withCustomers(6, 7)));
        assertThat(change.get().join()).isEqualTo(1);
        for (TestHost host : List.of(first, second)) {
            waitUntilProves(host, isReplacement ? withCustomers(5, 6, 8) : withCustomers(6, 7, 8));
        }
        assertThat(fixture.log.getDirectory().getHeight()).isEqualTo(height);
    }

    @Test
    void standbyChangesCustomersWhileAThirdHostIsDown() throws IOException {
        TestHost third = addStandby();
        third.stop();
        int epoch = fixture.getLoggedEpoch(1);
        assertThat(addCustomer(second, 8).join()).isEqualTo(epoch);
        assertThat(second.getProver(1).isReplicated()).isFalse();
        third.start();
        List.of(first, second, third).forEach(host -> waitUntilProves(host, withCustomers(8)));
    }

    @Test
    void conflictingCustomerChangesOfThreeHostsAllApplyAndStayOutOfTheLog() throws IOException {
        List<TestHost> hosts = List.of(first, second, addStandby());
        waitUntil(() -> hosts.stream()
                .flatMap(host -> host.getProver(1).getHosts().stream())
                .allMatch(host -> host.isReachable() && host.isCurrent()));
        int epoch = fixture.getLoggedEpoch(1);
        for (int round = 0; round < 10; round++) {
            int firstCustomer = 100 + 3 * round;
            IntStream.range(0, 3)
                    .mapToObj(index -> addCustomer(hosts.get(index), firstCustomer + index))
                    .toList()
                    .forEach(result -> assertThat(result.join()).isEqualTo(epoch));
        }
        hosts.forEach(host ->
                waitUntilProves(host, withCustomers(IntStream.range(100, 130).toArray())));
    }

    @Test
    void listFromAnOldDiskReplacesTheCustomersOfAnUnreachableStandby() throws IOException {
        Path oldDisk = copyDisk(first);
        waitUntilReplicated();
        second.getProver(1).setPolicy(withCustomers(5)).join();
        second.getProver(1).setPolicy(withCustomers(5, 7)).join();
        setPartitioned(true);
        restartOn(first, oldDisk);
        first.getProver(1).setPolicy(withCustomers(6)).join();
        setPartitioned(false);
        waitUntilReplicated();
        List.of(first, second).forEach(host -> waitUntilProves(host, withCustomers(6)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverVoidsTheCustomerChangeThatTheStandbyDidNotConfirm(boolean isReplacement) {
        first.getProver(1).setPolicy(withCustomers(5, 6)).join();
        CompletableFuture<Integer> unconfirmed = savePendingCustomers(() -> setPartitioned(true), 6, 7);
        // The new provider makes the standby take over, without having seen that AS7 replaced AS5.
        Policy expected = new Policy(1, asns(3), NONE, asns(5, 6, 8));
        assertThat(second.getProver(1)
                        .updatePolicy(policy -> expected, isReplacement ? null : asns(8))
                        .join())
                .isEqualTo(2);
        first.syncFailure = null;
        assertThatThrownBy(unconfirmed::join).hasMessageContaining("may still take effect");
        setPartitioned(false);
        waitUntilReplicated();
        List.of(first, second).forEach(host -> waitUntilProves(host, expected));
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
    }

    @Test
    void customerChangeThatAConcurrentTakeoverVoidsIsNotAcknowledged() {
        waitUntil(() -> second.getProver(1).hasMergedAllPartners());
        Policy expected = withProviders(1, 3);
        AtomicInteger evaluationCount = new AtomicInteger();
        CompletableFuture<Integer> result = first.getProver(1)
                .updatePolicy(
                        policy -> {
                            // The evaluation precedes the write under the old fence.
                            if (evaluationCount.incrementAndGet() == 1) {
                                second.getProver(1).updatePolicy(unused -> expected);
                                waitUntil(() -> expected.equals(
                                        second.getProver(1).getNetwork().findLatestPolicy()));
                            }
                            return withCustomers(8);
                        },
                        asns(8));
        assertThatThrownBy(result::join).hasMessageContaining("another host of the network took over");
        List.of(first, second).forEach(host -> waitUntilProves(host, expected));
    }

    @Test
    void listOfALaterEpochReplacesOneFromAClockThatWasAhead() throws IOException {
        Path oldDisk = copyDisk(first);
        waitUntilReplicated();
        fixture.wallOffsetMillis = 600_000;
        second.getProver(1).setPolicy(withCustomers(5)).join();
        fixture.wallOffsetMillis = 0;
        setPartitioned(true);
        restartOn(first, oldDisk);
        Policy expected = new Policy(1, asns(3), NONE, asns(6));
        first.getProver(1).setPolicy(expected).join();
        setPartitioned(false);
        waitUntilReplicated();
        List.of(first, second).forEach(host -> waitUntilProves(host, expected));
    }

    @Test
    void standbyChangesCustomersOnceItsDeadCommitterIsRemoved() throws IOException {
        first.stop();
        assertThatThrownBy(addCustomer(second, 8)::join).hasMessageContaining("hopproof standby remove");
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        assertThat(addCustomer(second, 8).join()).isEqualTo(1);
        assertThat(second.getProver(1).getPolicy()).isEqualTo(withCustomers(8));
    }

    @Test
    void forwardedChangeWhoseReplyIsLostAppliesOnceAndStaysOutOfTheLog() {
        long height = fixture.log.getDirectory().getHeight();
        AtomicInteger evaluationCount = new AtomicInteger();
        CompletableFuture<Integer> result = second.getProver(1).updatePolicy(policy -> {
            // The first evaluation precedes the probe of the other host, and the second one is forwarded.
            hostWithoutReplies = evaluationCount.incrementAndGet() == 2 ? second : null;
            return policy.customers().length == 0 ? withCustomers(8) : withCustomers(8, 9);
        });
        assertThatThrownBy(result::join).hasMessageContaining("may still take effect");
        hostWithoutReplies = null;
        waitUntilReplicated();
        List.of(first, second).forEach(host -> waitUntilProves(host, withCustomers(8)));
        assertThat(fixture.log.getDirectory().getHeight()).isEqualTo(height);
    }

    @Test
    void editThatChangesNothingFencesADelayedForwardedChange() {
        Prover committer = first.getProver(1);
        int epoch = committer.setSealing(false).join();
        CustomerEdits base = committer.getNetwork().customerEdits();
        CustomerEdits edits =
                base.recordChange(withCustomers(), withCustomers(8), IntStream.of(8), getLoggedFence(), epoch);
        committer.updatePolicy(policy -> policy).join();
        assertThat(committer
                        .applyForwardedChange(
                                new CustomerChange(1, getLoggedFence(), epoch, base.getLatestTime(), edits))
                        .join())
                .isFalse();
        assertThat(committer.getPolicy()).isEqualTo(withCustomers());
    }

    @Test
    void editOfTheProvidersFencesTheCustomerChangeOfACommitterThatDiedWaitingForItsStandby() throws IOException {
        CompletableFuture<Integer> unacknowledged = savePendingCustomers(() -> setPartitioned(true), 8);
        first.stop();
        first.syncFailure = null;
        assertThatThrownBy(unacknowledged::join).hasMessageContaining("may still take effect");
        second.getProver(1)
                .updatePolicy(policy -> new Policy(1, asns(3), NONE, policy.customers()))
                .join();
        setPartitioned(false);
        first.start();
        waitUntilReplicated();
        List.of(first, second).forEach(host -> waitUntilProves(host, withProviders(1, 3)));
    }

    /** Returns the append of a change that only the standby still holds, after the committer's restart on an old disk. */
    private Runnable forgetPendingChange(Policy policy) throws IOException {
        return forgetPendingChange(policy, () -> {});
    }

    private Runnable forgetPendingChange(Policy policy, Runnable beforeRestart) throws IOException {
        Path oldDisk = copyDisk(first);
        waitUntilReplicated();
        Runnable lateAppend = delayAppend(policy);
        setPartitioned(true);
        beforeRestart.run();
        restartOn(first, oldDisk);
        return lateAppend;
    }

    /** Stops the committer once it has sent the append of {@code policy}, and returns the arrival of that append. */
    private Runnable delayAppend(Policy policy) throws IOException {
        CompletableFuture<Runnable> lateAppend = new CompletableFuture<>();
        first.appender = commands -> {
            lateAppend.complete(() -> fixture.log.append(commands).join());
            return new CompletableFuture<>();
        };
        first.getProver(1).setPolicy(policy);
        lateAppend.join();
        assertThat(second.getProver(1).getNetwork().findLatestPolicy()).isEqualTo(policy);
        first.stop();
        first.appender = fixture.log::append;
        return lateAppend.join();
    }

    @Test
    void committerOnAnOldDiskFencesThePendingChangeThatItsStandbyHolds() throws IOException {
        Runnable lateAppend = forgetPendingChange(withProviders(1, 3));
        assertThat(first.getProver(1).setPolicy(withCustomers()).join()).isEqualTo(1);
        lateAppend.run();
        setPartitioned(false);
        waitUntilReplicated();
        assertThat(first.getProver(1).updatePolicy(policy -> policy).join()).isEqualTo(1);
        List.of(first, second).forEach(host -> waitUntilProves(host, withCustomers()));
    }

    @Test
    void repeatedPolicyAtTheStandbyFencesTheDelayedAppendOfARestartedCommitter() throws IOException {
        Runnable lateAppend = forgetPendingChange(withProviders(1, 3));
        setPartitioned(false);
        waitUntilReplicated();
        assertThat(second.getProver(1).setPolicy(withCustomers()).join()).isEqualTo(1);
        lateAppend.run();
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
    }

    @Test
    void customerChangeFencesTheDelayedAppendOfARestartedCommitter() throws IOException {
        Runnable lateAppend = forgetPendingChange(withProviders(1, 3));
        setPartitioned(false);
        waitUntilReplicated();
        int epoch = first.getProver(1).setPolicy(withCustomers(8)).join();
        lateAppend.run();
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(epoch);
    }

    @Test
    void changeOfSecretsFencesTheDelayedAppendOfACommitterThatRestartedBesideItsStandby() throws IOException {
        Path oldDisk = copyDisk(first);
        waitUntilReplicated();
        Runnable lateAppend = delayAppend(withProviders(1, 3));
        restartOn(first, oldDisk);
        first.getProver(1).getBudget().setBlocked(599, true).join();
        lateAppend.run();
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
    }

    @Test
    void committerOnAnOldDiskGetsTheTreeOfItsDelayedAppend() throws IOException {
        CompletableFuture<Void> raise = new CompletableFuture<>();
        Runnable lateAppend = forgetPendingChange(withProviders(1, 3), () -> {
            first.fenceAppender = commands -> raise.isDone()
                    ? fixture.log.append(commands)
                    : CompletableFuture.failedFuture(new IOException("no leader"));
        });
        setPartitioned(false);
        waitUntilReplicated();
        lateAppend.run();
        raise.complete(null);
        List.of(first, second).forEach(host -> waitUntilProves(host, withProviders(1, 3)));
    }

    /** Leaves {@code policy} on the committer's disk, and in neither the log nor the standby. */
    private void saveWithoutCommit(Policy policy) {
        setPartitioned(true);
        first.appender = commands -> new CompletableFuture<>();
        first.getProver(1).setPolicy(policy);
        waitUntil(() -> policy.equals(first.getProver(1).getNetwork().findLatestPolicy()));
    }

    @ParameterizedTest
    @CsvSource({"true, 3", "true, 2", "false, 3", "false, 2"})
    void acknowledgementFencesTheSavedChangeOfADeadCommitter(boolean changesTree, int provider) throws IOException {
        Policy original = new Policy(1, asns(2), NONE, asns(11));
        first.getProver(1).setPolicy(original).join();
        if (changesTree) {
            saveWithoutCommit(new Policy(1, asns(4), asns(11), NONE));
            assertThat(first.getProver(1).getPolicy()).isEqualTo(original);
        } else {
            savePendingCustomers(() -> setPartitioned(true), 12);
        }
        first.stop();
        Policy expected = new Policy(1, asns(provider), NONE, asns(11));
        second.getProver(1).setPolicy(expected).join();
        setPartitioned(false);
        first.restartFrom(first.readStoreFile());
        waitUntil(() -> first.getProver(1).hasAllCopies() && second.getProver(1).hasAllCopies());
        waitUntilProves(first, expected);
        waitUntilProves(second, expected);
    }

    @Test
    void hostWithAVoidedTreeSendsTheQuerierToItsStandby() {
        saveWithoutCommit(withProviders(1, 3));
        waitUntil(() -> first.getProver(1).findCommitted(2) != null);
        first.syncFailure = new IOException("the log is unreachable");
        assertThat(second.getProver(1).setPolicy(withProviders(1, 3, 4)).join()).isEqualTo(2);
        assertThat(first.sendQuestion(1, 3).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(fixture.verifyReply(second.sendQuestion(1, 3))).isTrue();
    }
}
