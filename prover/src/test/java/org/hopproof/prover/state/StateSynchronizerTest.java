package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.prover.state.TestNetwork.ASN;
import static org.hopproof.prover.state.TestNetwork.addCustomer;
import static org.hopproof.prover.state.TestNetwork.setPolicy;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.register.LogState;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.PolicyChanges.PolicyVersion;
import org.hopproof.prover.state.StateDifferences.Difference;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.hopproof.prover.state.proto.LookupEntry;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that {@link StateSimulationTest} reaches rarely or does not judge. */
class StateSynchronizerTest {
    private final TestNetwork network = new TestNetwork(BudgetSettings.DEFAULT);
    private final SteppedWriter host = network.host;

    private int getEpoch() {
        return network.getDirectory().getEpoch(network.getDirectory().findIndex(ASN));
    }

    @Test
    void queuedChangesShareOneWriteAndARefusalAffectsOnlyItsOwn() {
        List<CompletableFuture<Change.Receipt>> results = IntStream.range(0, ChangeQueue.MAX_CHANGE_COUNT + 1)
                .mapToObj(index -> host.synchronizer.submitChange(addCustomer(index == 5 ? ASN : 1000 + index)))
                .toList();
        host.sendWrite(host.planWrite());
        host.syncLog();
        assertThat(results).allMatch(CompletableFuture::isDone);
        assertThatThrownBy(results.get(5)::join).hasCauseInstanceOf(BadInputException.class);
        assertThatThrownBy(results.get(ChangeQueue.MAX_CHANGE_COUNT)::join)
                .hasMessageContaining("unacknowledged changes");
        assertThat(results.get(6).join()).isEqualTo(new Change.Receipt(7, 1));
        assertThat(PolicyChanges.listHistory(host.getState()))
                .hasSize(20)
                .extracting(PolicyVersion::version)
                .startsWith(256L, 255L);
        assertThatThrownBy(() -> host.applyChange(PolicyChanges.rollBackPolicy(236, null)))
                .hasMessageContaining("no policy version 236");
        assertThat(host.applyChange(PolicyChanges.rollBackPolicy(237, 256L)).policyVersion())
                .isEqualTo(257);
        assertThat(States.getPolicy(host.getState()).customers()).hasSize(237);
    }

    @Test
    void lateCopyOfAnEarlierWriteAppliesItsChangeOnce() {
        CompletableFuture<Change.Receipt> first = host.synchronizer.submitChange(
                PolicyChanges.rollBackPolicy(1, 1L).andThen(addCustomer(20)));
        StateWrite timedOut = host.planWrite();
        host.synchronizer.handleFailure(timedOut, "timeout");
        host.advanceTime(1000);
        host.syncLog();
        CompletableFuture<Change.Receipt> second = host.synchronizer.submitChange(addCustomer(21));
        StateWrite next = host.planWrite();
        network.log.submit(host.key.getFingerprint(), timedOut.getTransaction());
        host.sendWrite(next);
        host.runUntilIdle();
        assertThat(first).isCompletedWithValue(new Change.Receipt(2, 1));
        assertThat(second).isCompletedWithValue(new Change.Receipt(3, 1));
    }

    @Test
    void changeThatTimesOutWhileItIsPlannedIsNotSent() {
        CompletableFuture<Change.Receipt> result = host.synchronizer.submitChange(addCustomer(20));
        WriteDraft draft = host.synchronizer.pollDraft();
        host.advanceTime(20_000);
        host.synchronizer.pollDraft();
        assertThatThrownBy(result::join).hasMessageContaining("nothing has changed");
        draft.planWrite();
        assertThat(host.synchronizer.finishDraft(draft)).isNull();
    }

    @Test
    void directoryAheadOfEveryRecordWaitsForALaterCache() {
        SteppedWriter other = network.addHost(BudgetSettings.DEFAULT);
        LogState earlier = network.log.getState();
        other.applyChange(setPolicy(2));
        network.log.rollBack(new LogState(network.getDirectory(), earlier.registers()));
        assertThatThrownBy(() -> host.applyChange(addCustomer(20))).hasMessageContaining("later epoch");
        assertThat(other.runUntilIdle()).isEqualTo(StateStatus.READY);
        assertThat(host.runUntilIdle()).isEqualTo(StateStatus.READY);
        assertThat(getEpoch()).isEqualTo(2);
    }

    @Test
    void hostThatHasALostCiphertextKeepsServingAndWritesItAgain() {
        SteppedWriter added =
                new SteppedWriter(network.log, TestNetwork.generateKey(), network.origin, BudgetSettings.DEFAULT);
        host.applyChange(HostChanges.addHost(added.key));
        network.log.loseCiphertext(
                network.log.getState().registers().findRegister(ASN).hash());
        assertThat(added.runUntilIdle()).isEqualTo(StateStatus.UNREADABLE);

        host.listener = view -> assertThat(view.status()).isEqualTo(StateStatus.READY);
        host.runUntilIdle();
        assertThat(added.runUntilIdle()).isEqualTo(StateStatus.READY);
        assertThat(getEpoch()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, WriteIds.MAX_RUN_COUNT})
    void writesOfAHostThatHasLostItsDiskDoNotHideItsChangeThatTheLogHasLost(int restartCount) {
        SteppedWriter other = network.addHost(BudgetSettings.DEFAULT);
        LogState earlier = network.log.getState();
        host.applyChange(addCustomer(20));
        other.runUntilIdle();
        network.log.rollBack(earlier);
        for (int restart = 0; restart < restartCount; restart++) {
            SteppedWriter restarted = new SteppedWriter(network.log, host.key, network.origin, BudgetSettings.DEFAULT);
            restarted.applyChange(addCustomer(30 + restart));
            restarted.applyChange(addCustomer(40 + restart));
        }

        assertThat(other.runUntilIdle()).isEqualTo(StateStatus.CONFLICT);
        other.applyChange(Change.resolveConflict(true));
        assertThat(States.getPolicy(other.getState()).customers()).containsExactly(10, 20);
    }

    @Test
    void recordOfThreeHostsWithAFullHistoryFitsTheSmallestSizeClass() {
        network.addHost(BudgetSettings.DEFAULT);
        network.addHost(BudgetSettings.DEFAULT);
        host.applyChange(HostChanges.setRecoveryKey(TestNetwork.generateKey()));
        IntStream.range(0, 20).forEach(index -> host.applyChange(addCustomer(64_000 + index)));
        assertThat(host.getState().getPaddedLength()).isEqualTo(StateCipher.MIN_LENGTH);
    }

    @Test
    void keyRotationIsFollowedByOneEpochAfterEveryMirrorHasIt() {
        SteppedWriter other = network.addHost(BudgetSettings.DEFAULT);
        host.applyChange(AccessChanges.rotateKeys(NetworkKeys.generate()));
        other.runUntilIdle();
        other.advanceTime(9999);
        assertThat(other.applyChange(setPolicy(2)).epoch())
                .as("an earlier epoch does not count")
                .isEqualTo(2);
        other.advanceTime(2001);
        other.runUntilIdle();
        assertThat(getEpoch()).isEqualTo(3);
        host.advanceTime(60_000);
        host.runUntilIdle();
        assertThat(getEpoch()).isEqualTo(3);
    }

    @Test
    void everyNetworkHasAPeriodicEpochAndAListingCausesNone() {
        host.applyChange(PolicyChanges.setSealing(false));
        network.appendCommands(Commands.listAsns(network.getDirectory(), network.federationKey, 500));
        for (int hours : new int[] {83, 85, 1}) {
            assertThat(getEpoch()).isEqualTo(2);
            host.advanceTime(Duration.ofHours(hours).toMillis());
            host.runUntilIdle();
        }
        assertThat(getEpoch()).isEqualTo(3);
        assertThat(host.getState().getCommitment().getLeafCount())
                .isEqualTo(network.getDirectory().getSize());
    }

    @Test
    void lookupEntryOutlivesItsProviderFor23Days() {
        host.applyChange(setPolicy(2));
        assertThat(host.getState().getCommitment().getBundle().getLookupEntriesList())
                .extracting(entry -> List.of(entry.getSubject(), entry.getFirstEpoch(), entry.getDroppedMillis() > 0))
                .containsExactly(List.of(1, 1, true), List.of(2, 2, false));
        host.advanceTime(Duration.ofDays(23).toMillis());
        host.applyChange(setPolicy(3));
        host.applyChange(setPolicy(1));
        assertThat(host.getState().getCommitment().getBundle().getLookupEntriesList())
                .extracting(LookupEntry::getFirstEpoch)
                .containsExactly(4, 2, 3);
        assertThat(host.applyChange(AccessChanges.setLimits(new BudgetSettings(0, 16, null)))
                        .epoch())
                .isEqualTo(5);
        assertThat(host.getState().getCommitment().getBundle().getLookupEntriesList())
                .isEmpty();
    }

    @Test
    void onlyARotationWithoutOverlapDropsFormerNeighborsFromTheBundle() {
        host.applyChange(setPolicy(2));
        int entryCount = host.getState().getCommitment().getBundle().getEntryCount();
        host.applyChange(AccessChanges.rotateTokenKey(Duration.ofDays(1)));
        assertThat(host.getState().getCommitment().getBundle().getSubjectsList())
                .containsExactly(1, 2, 10);
        host.applyChange(AccessChanges.rotateTokenKey(Duration.ZERO));
        assertThat(host.getState().getCommitment().getBundle().getSubjectsList())
                .containsExactly(2);
        assertThat(host.getState().getCommitment().getBundle().getEntryCount()).isEqualTo(entryCount);
        assertThat(host.getState().getLedger().getFreeSubjectsList()).containsExactly(1, 10);
    }

    @Test
    void claimIsSuspendedOnlyByAProviderThatAFreshDirectoryLacks() {
        network.appendCommands(Commands.listAsns(network.getDirectory(), network.federationKey, 500));
        host.synchronizer.submitChange(setPolicy(500));
        assertThat(host.planWrite()).as("the last sync precedes the listing").isNull();
        host.runUntilIdle();
        assertThat(host.getState().getCommitment().getHasProviderClaim()).isTrue();

        host.applyChange(setPolicy(501));
        assertThatThrownBy(() -> host.applyChange(PolicyChanges.resetProviderClaim()))
                .hasMessageContaining("AS501");
        host.applyChange(setPolicy(1));
        assertThat(host.getState().getCommitment().getHasProviderClaim()).isFalse();
        host.applyChange(PolicyChanges.resetProviderClaim());
        assertThat(host.getState().getCommitment().getHasProviderClaim()).isTrue();
    }

    @Test
    void onlyAnEpochThatReplacesAServedBundleAwaitsARelay() {
        CompletableFuture<?> refused = host.synchronizer.submitChange(setPolicy(2));
        StateWrite write = host.planWrite();
        assertThat(write.awaitsBundle()).isTrue();
        host.synchronizer.cancelWrite(write, "no relay");
        assertThatThrownBy(refused::join).hasMessageContaining("no relay; nothing has changed");
        host.advanceTime(1000);
        for (Change change : List.of(
                setPolicy(2).withForce(),
                AccessChanges.rotateTokenKey(Duration.ZERO),
                AccessChanges.setLimits(new BudgetSettings(0, 16, null)),
                PolicyChanges.setSealing(false))) {
            host.synchronizer.submitChange(change);
            write = host.planWrite();
            assertThat(write.getTransaction().commands()).hasSize(1);
            assertThat(write.awaitsBundle()).isFalse();
            host.sendWrite(write);
            host.syncLog();
        }
    }

    @Test
    void privateChangePassesAnAutomaticEpochThatNoRelayTakes() {
        host.advanceTime(Duration.ofDays(7).toMillis());
        host.runUntilIdle();
        host.advanceTime(60_000);
        CompletableFuture<Change.Receipt> result = host.synchronizer.submitChange(addCustomer(20));
        host.synchronizer.cancelWrite(host.planWrite(), "no relay");
        host.advanceTime(1000);
        host.runUntilIdle();
        assertThat(result).isCompletedWithValue(new Change.Receipt(2, 1));
    }

    @Test
    void hostsWithDifferentConfigurationsApplyTheStrictest() {
        SteppedWriter strict = network.addHost(new BudgetSettings(100, 4, 5));
        assertThat(States.getLimits(host.getState())).isEqualTo(new BudgetSettings(32, 4, 5));
        assertThat(host.getState().getCommitment().getBundle().getTokenKey()).isEmpty();
        strict.runUntilIdle();
        assertThat(getEpoch()).isEqualTo(2);
        assertThat(host.applyChange(HostChanges.removeHost(strict.key.getFingerprint()))
                        .epoch())
                .isEqualTo(3);
        assertThat(States.getLimits(host.getState())).isEqualTo(BudgetSettings.DEFAULT);
    }

    @Test
    void invitationIsReplacedByTheNewHostsOwnKey() {
        SteppedWriter invitation = new SteppedWriter(network.log, TestNetwork.generateKey(), network.origin, null);
        SteppedWriter joined =
                new SteppedWriter(network.log, TestNetwork.generateKey(), network.origin, BudgetSettings.DEFAULT);
        host.applyChange(HostChanges.addHost(invitation.key));
        invitation.applyChange(HostChanges.replaceHost(invitation.key.getFingerprint(), joined.key));
        assertThat(invitation.view.status()).isEqualTo(StateStatus.REMOVED);
        assertThat(joined.runUntilIdle()).isEqualTo(StateStatus.READY);
        assertThat(States.listBoundHosts(network.getDirectory(), ASN))
                .containsExactly(host.key.getFingerprint(), joined.key.getFingerprint());
    }

    @Test
    void recoveryKeyRestoresEverythingAfterRotationsAndTheLossOfAllHosts() {
        WriterKey recoveryKey = TestNetwork.generateKey();
        host.applyChange(HostChanges.setRecoveryKey(recoveryKey));
        host.applyChange(
                AccessChanges.rotateKeys(NetworkKeys.generate()).andThen(AccessChanges.rotateTokenKey(Duration.ZERO)));
        SteppedWriter restored =
                new SteppedWriter(network.log, TestNetwork.generateKey(), network.origin, BudgetSettings.DEFAULT);
        new SteppedWriter(network.log, recoveryKey, network.origin, null)
                .applyChange(HostChanges.moveNetwork(restored.key));
        assertThat(restored.runUntilIdle()).isEqualTo(StateStatus.READY);
        assertThat(removeWriters(restored.getState())).isEqualTo(removeWriters(host.getState()));
        assertThatThrownBy(() -> host.applyChange(setPolicy(2))).hasMessageContaining("does not list this host");
    }

    private static NetworkState removeWriters(NetworkState state) {
        return state.toBuilder().clearWriters().clearWriteIds().build();
    }

    @Test
    void conflictKeepsOneRecordWholeAndSpendsTheBudget() {
        SteppedWriter other = network.addHost(BudgetSettings.DEFAULT);
        LogState earlier = network.log.getState();
        host.applyChange(setPolicy(2, 20).andThen(AccessChanges.replaceCredential(Access.ROUTER, "new")));
        network.log.rollBack(earlier);
        other.applyChange(setPolicy(3, 30).andThen(AccessChanges.rotateKeys(NetworkKeys.generate())));
        assertThat(host.runUntilIdle()).isEqualTo(StateStatus.CONFLICT);
        assertThat(StateDifferences.compareRecords(host.view.cached(), host.view.conflicting()))
                .containsExactly(
                        new Difference("providers", List.of("AS2"), List.of("AS3")),
                        new Difference("customers", List.of("AS20"), List.of("AS30")),
                        new Difference("keys", List.of(), List.of()),
                        new Difference("router_credential", List.of(), List.of()));

        assertThat(host.applyChange(Change.resolveConflict(true)).policyVersion())
                .isEqualTo(3);
        assertThat(other.runUntilIdle()).isEqualTo(StateStatus.READY);
        NetworkState state = other.getState();
        assertThat(States.getPolicy(state).getNeighbors()).containsExactly(2, 20);
        assertThat(States.authenticate(state, "new")).isEqualTo(Access.ROUTER);
        assertThat(state.getLedger().getFreeSubjectsList()).containsExactly(1, 3, 10, 30);
        assertThat(Ledgers.mapRefillEnds(state.getLedger()))
                .containsEntry(0, state.getLedger().getClockMillis() + Ledgers.WINDOW_MILLIS);
    }

    @Test
    void removalOfItselfIsNotHiddenByTheHostsLaterWrites() {
        SteppedWriter other = network.addHost(BudgetSettings.DEFAULT);
        LogState earlier = network.log.getState();
        host.applyChange(HostChanges.removeHost(host.key.getFingerprint()));
        other.runUntilIdle();
        network.log.rollBack(earlier);
        host.applyChange(addCustomer(20));
        host.applyChange(addCustomer(21));
        assertThat(other.runUntilIdle()).isEqualTo(StateStatus.CONFLICT);
    }

    @Test
    void rotationBehindARepeatedCounterIsAConflict() {
        SteppedWriter other = network.addHost(BudgetSettings.DEFAULT);
        LogState earlier = network.log.getState();
        host.applyChange(addCustomer(20));
        host.applyChange(addCustomer(21));
        other.runUntilIdle();
        network.log.rollBack(earlier);
        SteppedWriter withEmptyDisk = new SteppedWriter(network.log, host.key, network.origin, BudgetSettings.DEFAULT);
        withEmptyDisk.applyChange(AccessChanges.rotateKeys(NetworkKeys.generate()));
        assertThat(other.runUntilIdle()).isEqualTo(StateStatus.CONFLICT);
        other.applyChange(Change.resolveConflict(true));
        assertThat(withEmptyDisk.runUntilIdle()).isEqualTo(StateStatus.READY);
    }

    @Test
    void hostServesNoRecordOfALaterFormat() {
        SteppedWriter other = network.addHost(BudgetSettings.DEFAULT);
        other.synchronizer.submitChange(Change.of(
                (state, context) -> state.toBuilder().setFormatVersion(2).build()));
        other.sendWrite(other.planWrite());
        assertThatThrownBy(() -> host.applyChange(setPolicy(2))).hasMessageContaining("upgrade this host");
        assertThat(host.view.isServable(host)).isFalse();
    }

    @Test
    void invalidRecordIsNeverSent() {
        Change invalid = Change.of((state, context) -> state.toBuilder()
                .setKeys(state.getKeys().toBuilder().clearSecret())
                .build());
        LogState before = network.log.getState();
        assertThatThrownBy(() -> host.applyChange(invalid)).hasCauseInstanceOf(BadInputException.class);
        assertThat(network.log.getState()).isSameAs(before);
    }

    private static Change addExemptions(int count) {
        return Change.of((state, context) -> state.toBuilder()
                .setEnforcement(state.getEnforcement().toBuilder()
                        .addAllExemptions(IntStream.range(0, count)
                                .mapToObj(index -> ExemptionRule.newBuilder()
                                        .setId("id" + index)
                                        .setComment(HexFormat.of().formatHex(Secrets.generateBytes(250)))
                                        .build())
                                .toList()))
                .build());
    }

    @Test
    void changeThatGrowsALargeRecordIsRefused() {
        host.applyChange(addExemptions(2400));
        assertThat(host.getState().getPaddedLength()).isEqualTo(StateCipher.MAX_LENGTH);
        assertThatThrownBy(() -> host.applyChange(addExemptions(600))).hasMessageContaining("past the limit of 786432");
        host.applyChange(EnforcementChanges.removeExemption("id0"));
        assertThat(host.getState().getEnforcement().getExemptionsCount()).isEqualTo(2399);
    }
}
