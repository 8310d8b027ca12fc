package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.FileTrees;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While hosts repeat a commitment that a forced recovery has lost, none combines the lists of two policies. */
class RepeatedCommitmentTest extends StandbyTestBase {
    private static final Policy LOST_POLICY = new Policy(1, asns(3), NONE, asns(7));
    private static final Policy LATER_POLICY = new Policy(1, asns(3), NONE, asns(7, 8));

    private void raiseFence() {
        fixture.log
                .appendAll(Commands.raiseFence(
                        fixture.log.getDirectory(), 1, fixture.networks.get(1).keys(), second.fingerprint, 1))
                .join();
    }

    /** Leaves both hosts running with a pending repetition, whose append does not reach the log. */
    private void startRepetition(boolean losesFence) throws IOException {
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        if (losesFence) {
            raiseFence();
        }
        first.getProver(1).setPolicy(LOST_POLICY).join();
        waitUntil(() -> LOST_POLICY.equals(findDecidingPolicy(second)));
        if (losesFence) {
            first.getProver(1).setPolicy(LATER_POLICY).join();
        }
        second.stop();
        first.stop();
        forceRecovery(recovered);
        startHostsWithoutAppends();
    }

    private void startHostsWithoutAppends() throws IOException {
        AtomicBoolean isAppending = new AtomicBoolean();
        first.appender = commands -> {
            isAppending.set(true);
            return new CompletableFuture<>();
        };
        first.startAsync();
        second.startAsync();
        waitUntil(() -> isAppending.get() && hasPendingChange(first) && hasPendingChange(second));
    }

    private boolean hasPendingChange(TestHost host) {
        return getLogged().hasPendingChange(host.getProver(1).getNetwork());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hostsAreNotReadyWhileTheRepetitionIsPending(boolean losesFence) throws IOException {
        startRepetition(losesFence);

        assertThat(first.getProver(1).getStatus().state()).isNotEqualTo(State.READY);
        assertThat(second.getProver(1).getStatus().state()).isNotEqualTo(State.READY);
    }

    @Test
    void takeoverDuringTheRepetitionKeepsTheWholePolicy() throws IOException {
        startRepetition(true);
        first.stop();
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        waitUntil(() -> findDecidingPolicy(second) != null);

        assertThat(findDecidingPolicy(second).providers()).containsExactly(3);
        assertThat(findDecidingPolicy(second).customers()).containsExactly(7, 8);
    }

    @Test
    void restartKeepsTheRepetitionAfterAMergeOfLaterCustomers() throws IOException {
        waitUntil(() -> first.getProver(1).getNetwork().history().hasCurrentPartners());
        startRepetition(true);
        second.stop();
        first.stop();
        // The result of merging a third host's copy, which has a later edit from before the recovery.
        Policy expected = new Policy(1, asns(3), NONE, asns(7, 8, 9));
        updateStore(
                first,
                network -> network.withCustomerEdits(
                        network.customerEdits().recordChange(LATER_POLICY, expected, IntStream.empty(), 0, 0)));
        first.appender = fixture.log::append;
        first.start();
        second.start();
        waitUntil(() -> !hasPendingChange(first) && findDecidingPolicy(first) != null);

        assertThat(findDecidingPolicy(first).providers()).containsExactly(3);
        assertThat(findDecidingPolicy(first).customers()).containsExactly(7, 8, 9);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterLostEpochOfAStandbyOutranksThatOfTheCommitter(boolean hasInterruptedChange) throws IOException {
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        first.getProver(1).setPolicy(LOST_POLICY).join();
        waitUntil(() -> LOST_POLICY.equals(findDecidingPolicy(second)));
        if (hasInterruptedChange) {
            interruptChange();
        } else {
            first.stop();
        }
        Policy expected = new Policy(1, asns(4), NONE, asns(8));
        second.getProver(1).setPolicy(expected).join();
        StoredNetwork copy = second.getProver(1).getNetwork();
        second.stop();
        forceRecovery(recovered);
        if (hasInterruptedChange) {
            // The committer repeats its own lost commitment if the wait for this copy times out.
            updateStore(first, network -> getLogged().mergeCopy(network, copy, true, false));
        }
        second.start();
        first.start();

        waitUntil(() -> expected.equals(findDecidingPolicy(first)) && expected.equals(findDecidingPolicy(second)));
    }

    @Test
    void secondRecoveryDoesNotRepeatAChangeThatTheFirstHasVoided() throws IOException {
        waitUntilReplicated();
        Directory beforeEpoch = fixture.log.getDirectory();
        first.getProver(1).setPolicy(LOST_POLICY).join();
        waitUntilReplicated();
        Directory beforeFence = fixture.log.getDirectory();
        raiseFence();
        first.mirror.syncNow().join();
        waitUntil(() -> first.getProver(1).getNetwork().inSyncSet().fence() == getLoggedFence());
        first.appender = commands -> new CompletableFuture<>();
        first.getProver(1).setPolicy(new Policy(1, asns(20), NONE, NONE));
        waitUntil(() -> hasPendingChange(second));
        restartAfterRecovery(beforeFence);
        first.getProver(1).setPolicy(LATER_POLICY).join();
        restartAfterRecovery(beforeEpoch);

        assertThat(findDecidingPolicy(first).providers()).containsExactly(3);
        assertThat(findDecidingPolicy(first).customers()).containsExactly(7, 8);
    }

    @Test
    void oldDiskDoesNotAppendAChangeThatARecoveryHasVoided() throws IOException {
        assertOldDiskAppendsNothing(false);
    }

    @Test
    @KnownIssue // Beside a host of version 0.3.0, the edits of the change do not show its generation.
    void oldDiskBesideAnOlderHostDoesNotAppendAVoidedChange() throws IOException {
        assertOldDiskAppendsNothing(true);
    }

    private void assertOldDiskAppendsNothing(boolean hasOlderPartner) throws IOException {
        waitUntilReplicated();
        waitUntil(() -> first.getProver(1).getNetwork().history().hasCurrentPartners());
        Directory recovered = fixture.log.getDirectory();
        second.stop();
        first.stop();
        int fence = getLoggedFence() + FenceRaiser.MAX_INCREMENT;
        first.start();
        waitUntil(() -> getLoggedFence() >= fence);
        first.appender = commands -> new CompletableFuture<>();
        first.getProver(1).setPolicy(LOST_POLICY);
        waitUntil(() -> hasPendingChange(first));
        first.stop();
        first.appender = fixture.log::append;
        forceRecovery(recovered);
        Path oldDisk = copyDisk(first);
        waitUntil(() -> getLoggedFence() >= fence);
        addCustomer(first, 8).join();
        first.stop();
        FileTrees.delete(first.dataDirectory);
        FileTrees.copySecret(oldDisk, first.dataDirectory);
        if (hasOlderPartner) {
            updateStore(first, network -> network.withHistory(network.history().withCurrentPartners(false)));
        }
        first.start();
        waitUntil(() -> !hasPendingChange(first));

        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
    }

    @Test
    void recoveryDoesNotRepeatAVoidedChangeThatALaterOneHasFollowed() throws IOException {
        waitUntilReplicated();
        Directory beforeEpoch = fixture.log.getDirectory();
        first.getProver(1).setPolicy(LOST_POLICY).join();
        waitUntilReplicated();
        second.stop();
        interruptChange();
        // A restore and a rejoin mark a pending change in this way.
        updateStore(first, network -> network.withPendingFence(StoredNetwork.VOID_FENCE));
        first.start();
        first.getProver(1).setPolicy(LATER_POLICY).join();
        restartAfterRecovery(beforeEpoch);

        assertThat(findDecidingPolicy(first).providers()).containsExactly(3);
        assertThat(findDecidingPolicy(first).customers()).containsExactly(7, 8);
    }

    @Test
    void standbyIsNotReadyWhileAnInterruptedChangeIsRepeated() throws IOException {
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        excludeHost(second);
        first.getProver(1).setPolicy(LOST_POLICY).join();
        interruptChange();
        forceRecovery(recovered);
        startHostsWithoutAppends();

        assertThat(getLogged().awaitsRepetition(second.getProver(1).getNetwork()))
                .isTrue();
        assertThat(second.getProver(1).getStatus().state()).isNotEqualTo(State.READY);
    }

    /** Stops the first host while it has a pending change of providers and customers. */
    private void interruptChange() throws IOException {
        first.appender = commands -> new CompletableFuture<>();
        first.getProver(1).setPolicy(new Policy(1, asns(20), NONE, asns(9)));
        waitUntil(() -> hasPendingChange(first));
        first.stop();
        first.appender = fixture.log::append;
    }

    private void restartAfterRecovery(Directory recovered) throws IOException {
        second.stop();
        first.stop();
        first.appender = fixture.log::append;
        forceRecovery(recovered);
        first.start();
        second.start();
        waitUntil(() -> findDecidingPolicy(first) != null);
    }
}
