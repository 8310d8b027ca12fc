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
import java.util.function.Function;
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
    void refusesTheCustomerChangesOfBothSidesOfAPartitionAndKeepsThemOutOfTheLog(boolean isReplacement) {
        first.getProver(1).setPolicy(withCustomers(5, 6)).join();
        long height = fixture.log.getDirectory().getHeight();
        setPartitioned(true);
        Function<TestHost, CompletableFuture<Integer>> change =
                host -> isReplacement ? host.getProver(1).setPolicy(withCustomers(5, 8)) : addCustomer(host, 8);
        for (TestHost host : List.of(first, second)) {
            assertThatThrownBy(change.apply(host)::join)
                    .hasCauseInstanceOf(ProverUnavailableException.class)
                    .hasMessageContaining("is unreachable")
                    .hasMessageContaining("Nothing has changed; try again");
            assertThat(host.getProver(1).getPolicy()).isEqualTo(withCustomers(5, 6));
        }

        setPartitioned(false);
        waitUntilReplicated();
        assertThat(change.apply(second).join()).isEqualTo(1);
        for (TestHost host : List.of(first, second)) {
            waitUntilProves(host, isReplacement ? withCustomers(5, 8) : withCustomers(5, 6, 8));
        }
        assertThat(fixture.log.getDirectory().getHeight()).isEqualTo(height);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverVoidsTheCustomerChangeThatTheStandbyDidNotConfirm(boolean isReplacement) {
        first.getProver(1).setPolicy(withCustomers(5, 6)).join();
        assertThatThrownBy(saveUnconfirmed(withCustomers(6, 7))::join).hasMessageContaining("may still take effect");
        assertThatThrownBy(first.getProver(1).setPolicy(withCustomers(6, 7))::join)
                .hasMessageContaining("is unreachable");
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
