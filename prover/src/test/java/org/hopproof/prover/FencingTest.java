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
import org.hopproof.net.KnownIssue;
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
    private static Policy withCustomers(int... customers) {
        return new Policy(1, asns(2), NONE, customers);
    }

    private static CompletableFuture<Integer> addCustomer(TestHost host, int customer) {
        return host.getProver(1)
                .updatePolicy(
                        policy ->
                                withCustomers(IntStream.concat(IntStream.of(policy.customers()), IntStream.of(customer))
                                        .toArray()),
                        asns(customer));
    }

    /** Saves a change of customers on the committer, whose link to the standby fails after the probe. */
    private CompletableFuture<Integer> saveUnconfirmed(Policy policy) {
        AtomicInteger evaluationCount = new AtomicInteger();
        CompletableFuture<Integer> result = first.getProver(1)
                .computePolicy(
                        () -> {
                            setPartitioned(evaluationCount.incrementAndGet() > 1);
                            return policy;
                        },
                        null);
        waitUntil(() -> policy.equals(first.getProver(1).getNetwork().findLatestPolicy()));
        return result;
    }

    @Test
    void keepsCustomerChangesAndRepeatedPoliciesOfBothHostsOutOfTheLog() {
        // The committer has restarted, so its first repeated policy would commit an epoch.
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
    void customerChangeInAPartitionStopsTheStandbyUntilItHasTheChange(boolean isReplacement) {
        first.getProver(1).setPolicy(withCustomers(5, 6)).join();
        long height = fixture.log.getDirectory().getHeight();
        setPartitioned(true);
        Supplier<CompletableFuture<Integer>> change =
                () -> isReplacement ? second.getProver(1).setPolicy(withCustomers(5, 6, 8)) : addCustomer(second, 8);
        assertThatThrownBy(change.get()::join)
                .hasCauseInstanceOf(ProverUnavailableException.class)
                .hasMessageContaining("is unreachable")
                .hasMessageContaining("Nothing has changed; try again");
        assertThat(second.getProver(1).getPolicy()).isEqualTo(withCustomers(5, 6));
        assertThat(fixture.log.getDirectory().getHeight()).isEqualTo(height);

        assertThat(first.getProver(1).setPolicy(withCustomers(6, 7)).join()).isEqualTo(2);
        assertThat(first.getProver(1).isReplicated()).isFalse();
        waitUntil(() -> second.getProver(1).getStatus().state() == ProverStatus.State.CATCHING_UP);
        assertThatThrownBy(change.get()::join).hasCauseInstanceOf(ProverUnavailableException.class);
        height = fixture.log.getDirectory().getHeight();

        setPartitioned(false);
        waitUntilReplicated();
        List.of(first, second).forEach(host -> waitUntilProves(host, withCustomers(6, 7)));
        assertThat(change.get().join()).isEqualTo(2);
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
        assertThat(addCustomer(second, 8).join()).isEqualTo(epoch + 1);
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
    void repetitionOfAnUnconfirmedCustomerChangeCommitsAnEpoch() {
        first.getProver(1).setSealing(false).join();
        assertThatThrownBy(saveUnconfirmed(withCustomers(7))::join).hasMessageContaining("may still take effect");
        assertThat(first.getProver(1).setPolicy(withCustomers(7)).join()).isEqualTo(3);
        waitUntil(() -> second.getProver(1).getStatus().state() == ProverStatus.State.CATCHING_UP);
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
        assertThatThrownBy(saveUnconfirmed(withCustomers(6, 7))::join).hasMessageContaining("may still take effect");
        // The new provider makes the standby take over, without having seen that AS7 replaced AS5.
        Policy expected = new Policy(1, asns(3), NONE, asns(5, 6, 8));
        assertThat(second.getProver(1)
                        .updatePolicy(policy -> expected, isReplacement ? null : asns(8))
                        .join())
                .isEqualTo(2);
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
                            // The second evaluation follows the probe, and precedes the write under the old fence.
                            if (evaluationCount.incrementAndGet() == 2) {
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
        setPartitioned(true);
        CompletableFuture<Integer> unacknowledged = addCustomer(first, 8);
        waitUntil(() -> !first.getProver(1).hasAllCopies());
        first.stop();
        // A machine that stalls for the whole wait lets the change finish, and then it must survive.
        int[] customers = unacknowledged
                .handle((epoch, failure) -> failure == null ? asns(8) : NONE)
                .join();
        second.getProver(1)
                .updatePolicy(policy -> new Policy(1, asns(3), NONE, policy.customers()))
                .join();
        setPartitioned(false);
        first.start();
        waitUntilReplicated();
        List.of(first, second).forEach(host -> waitUntilProves(host, new Policy(1, asns(3), NONE, customers)));
    }

    /** Returns the append of a change that only the standby still holds, after the committer's restart on an old disk. */
    private Runnable forgetPendingChange(Policy policy) throws IOException {
        Path oldDisk = copyDisk(first);
        waitUntilReplicated();
        CompletableFuture<Runnable> lateAppend = new CompletableFuture<>();
        first.appender = commands -> {
            lateAppend.complete(() -> fixture.log.append(commands).join());
            return new CompletableFuture<>();
        };
        first.getProver(1).setPolicy(policy);
        lateAppend.join();
        assertThat(second.getProver(1).getNetwork().findLatestPolicy()).isEqualTo(policy);
        setPartitioned(true);
        first.appender = fixture.log::append;
        restartOn(first, oldDisk);
        return lateAppend.join();
    }

    @Test
    void committerOnAnOldDiskFencesThePendingChangeThatItsStandbyHolds() throws IOException {
        Runnable lateAppend = forgetPendingChange(withProviders(1, 3));
        assertThat(first.getProver(1).setPolicy(withCustomers()).join()).isEqualTo(2);
        lateAppend.run();
        setPartitioned(false);
        waitUntilReplicated();
        assertThat(first.getProver(1).updatePolicy(policy -> policy).join()).isEqualTo(2);
        List.of(first, second).forEach(host -> waitUntilProves(host, withCustomers()));
    }

    @Test
    void repeatedPolicyAtTheStandbyFencesTheDelayedAppendOfARestartedCommitter() throws IOException {
        first.getProver(1).setSealing(false).join();
        copyDisk(first);
        waitUntilReplicated();
        assertThat(second.getProver(1).setPolicy(withCustomers()).join()).isEqualTo(3);
        assertThat(second.getProver(1).setPolicy(withCustomers()).join()).isEqualTo(3);
    }

    /** Only the log can void the append, and a change of customers must not show there. */
    @Test
    @KnownIssue
    void customerChangeFencesTheDelayedAppendOfARestartedCommitter() throws IOException {
        Runnable lateAppend = forgetPendingChange(withProviders(1, 3));
        setPartitioned(false);
        waitUntilReplicated();
        int epoch = first.getProver(1).setPolicy(withCustomers(8)).join();
        lateAppend.run();
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(epoch);
    }

    @Test
    void committerOnAnOldDiskGetsTheTreeOfItsDelayedAppend() throws IOException {
        Runnable lateAppend = forgetPendingChange(withProviders(1, 3));
        setPartitioned(false);
        waitUntilReplicated();
        lateAppend.run();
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
            saveUnconfirmed(withCustomers(12));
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
