package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.prover.state.TestNetwork.ASN;
import static org.hopproof.prover.state.TestNetwork.addCustomer;
import static org.hopproof.prover.state.TestNetwork.setPolicy;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.proto.Commitment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost race costs the relays no further bundle, and a change waits only for its own. */
class LostRaceTest {
    private final TestNetwork network = new TestNetwork(BudgetSettings.DEFAULT);
    private final SteppedWriter host = network.host;
    private final SteppedWriter other = network.addHost(BudgetSettings.DEFAULT);

    private static Change setPeer(int peer) {
        return PolicyChanges.updatePolicy(
                policy -> new Policy(ASN, policy.providers(), new int[] {peer}, policy.customers()), null);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void seedIsKeptWhileTheRootIsAndNeverServesAnother(int seed) {
        Random random = new Random(seed);
        Map<ByteString, ByteString> rootsBySeed = new HashMap<>();
        CompletableFuture<Change.Receipt> result = host.synchronizer.submitChange(setPeer(50));
        int treeCount = 1;
        for (int race = 0; race < 20; race++) {
            StateWrite write = host.planWrite();
            Commitment commitment = write.getState().getCommitment();
            assertThat(rootsBySeed.computeIfAbsent(commitment.getSeed(), unused -> commitment.getRoot()))
                    .isEqualTo(commitment.getRoot());
            assertThat(rootsBySeed).hasSize(treeCount);
            switch (random.nextInt(4)) {
                case 0 -> {
                    other.applyChange(setPolicy(60 + race, 10));
                    treeCount++;
                }
                case 1 -> {
                    other.applyChange(addCustomer(20 + race));
                    host.synchronizer.submitChange(setPeer(20_000 + race));
                    treeCount++;
                }
                default -> other.applyChange(addCustomer(20 + race));
            }
            assertThat(host.sendWrite(write).isAccepted()).isFalse();
            host.syncLog();
        }
        host.runUntilIdle();
        assertThat(result).isCompleted();
    }

    private StateWrite suspendNextWrite() {
        StateWrite write = host.planWrite();
        assertThat(write.awaitsBundle()).isTrue();
        host.synchronizer.suspendWrite(write);
        return write;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changesThatNeedNoBundlePassAnEpochThatWaits(boolean isStored) {
        CompletableFuture<Change.Receipt> epoch = host.synchronizer.submitChange(setPeer(50));
        CompletableFuture<Change.Receipt> earlier = host.synchronizer.submitChange(addCustomer(20));
        StateWrite suspended = suspendNextWrite();
        host.applyChange(AccessChanges.setBlocked(7, true));
        assertThat(earlier).isCompleted();
        assertThat(epoch).isNotDone();
        assertThat(States.getPolicy(host.getState()).peers()).isEmpty();

        host.synchronizer.finishSuspension(suspended, isStored ? null : "no relay");
        host.runUntilIdle();
        if (isStored) {
            assertThat(epoch).isCompleted();
            assertThat(host.getState().getCommitment())
                    .isEqualTo(suspended.getState().getCommitment());
        } else {
            assertThatThrownBy(epoch::join).hasMessageContaining("no relay; nothing has changed");
        }
    }

    @Test
    void streamOfEpochsCannotStarveOneWhoseBundleIsSlow() {
        CompletableFuture<Change.Receipt> first = host.synchronizer.submitChange(setPeer(50));
        StateWrite suspended = suspendNextWrite();
        host.synchronizer.submitChange(setPeer(51));
        network.appendCommands(Commands.listAsns(network.getDirectory(), network.federationKey, 500));
        host.runUntilIdle();
        host.synchronizer.finishSuspension(suspended, null);
        StateWrite resumed = host.planWrite();
        assertThat(resumed.getState().getCommitment())
                .isEqualTo(suspended.getState().getCommitment());
        host.sendWrite(resumed);
        host.syncLog();
        assertThat(first).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void forcedChangeThatNeedsNoBundleForcesNoOther(boolean isInSameDraft) {
        CompletableFuture<Change.Receipt> epoch = host.synchronizer.submitChange(setPeer(50));
        if (!isInSameDraft) {
            suspendNextWrite();
        }
        CompletableFuture<Change.Receipt> forced =
                host.synchronizer.submitChange(addCustomer(20).withForce());
        if (isInSameDraft) {
            suspendNextWrite();
        }
        host.runUntilIdle();
        assertThat(forced).isCompleted();
        assertThat(epoch).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void epochAfterAFailedOneSealsItsNewCustomers(boolean isCancelled) {
        host.synchronizer.submitChange(setPeer(50));
        StateWrite failed = host.planWrite();
        if (isCancelled) {
            host.synchronizer.cancelWrite(failed, "no relay");
        } else {
            host.synchronizer.handleFailure(failed, "timeout");
        }
        host.advanceTime(20_000);
        host.runUntilIdle();
        host.applyChange(setPeer(50).andThen(addCustomer(20)));
        assertThat(host.getState().getCommitment().getBundle().getSubjectsList())
                .contains(20, 50);
    }

    @Test
    void revocationAndForcedChangeDoNotWaitForABundle() {
        CompletableFuture<Change.Receipt> epoch = host.synchronizer.submitChange(setPeer(50));
        suspendNextWrite();
        CompletableFuture<Change.Receipt> revocation =
                host.synchronizer.submitChange(AccessChanges.rotateTokenKey(Duration.ZERO));
        host.sendWrite(host.planWrite());
        host.syncLog();
        assertThat(revocation).isCompleted();
        assertThat(epoch).isNotDone();

        suspendNextWrite();
        host.synchronizer.submitChange(setPeer(51).withForce());
        assertThat(host.planWrite()).as("the draft that finds the forced epoch").isNull();
        StateWrite forced = host.planWrite();
        assertThat(forced.awaitsBundle()).isFalse();
        host.sendWrite(forced);
        host.syncLog();
        assertThat(epoch).isCompleted();
        assertThat(States.getPolicy(host.getState()).peers()).containsExactly(51);
    }

    @Test
    void anotherHostsEpochEndsTheWaitForAVoidBundle() {
        CompletableFuture<Change.Receipt> epoch = host.synchronizer.submitChange(setPeer(50));
        StateWrite suspended = suspendNextWrite();
        host.runUntilIdle();
        other.applyChange(setPolicy(2, 10));
        host.syncLog();
        StateWrite next = host.planWrite();
        host.synchronizer.finishSuspension(suspended, "no relay");
        host.sendWrite(next);
        host.syncLog();
        assertThat(epoch).isCompleted();
    }
}
