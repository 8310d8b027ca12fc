package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.client.MissingBlockException;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.MoveFile;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.InSyncSet;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move from a copy of the standby's files keeps the changes that were acknowledged after the copy. */
class MoveDataLossTest extends StandbyTestBase {
    private TestHost moved;

    @BeforeEach
    void prepareMove() throws IOException {
        moved = fixture.createHost();
        FileTrees.copySecret(copyDisk(second), moved.dataDirectory);
        MoveFile.saveKey(
                moved.dataDirectory,
                second.replication.identity(),
                List.of(second.getProver(1).getNetwork()));
        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
        }
        waitUntilReplicated();
    }

    @Test
    void moveKeepsTheCustomersOfAHostThatIsDown() throws IOException {
        addCustomer(first, 9).join();
        first.stop();
        second.stop();
        moved.start();
        assertThat(moved.getProver(1).getStatus()).isEqualTo(InSyncStatus.OUT_OF_SYNC);
        assertThat(getLogged().findCommitter()).isEqualTo(first.fingerprint);

        first.start();
        waitUntilMoved(withCustomers(9));
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
    }

    @Test
    void moveWaitsForAStandbyThatWasExcludedAtTheTimeOfTheBackup() throws IOException {
        second.stop();
        addCustomer(first, 8).join();
        StoredNetwork backup = first.getProver(1).getNetwork();
        MoveFile.saveKey(moved.dataDirectory, first.replication.identity(), List.of(backup));
        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            store.saveNetworks(List.of(backup));
        }
        second.start();
        waitUntilReplicated();
        addCustomer(first, 9).join();
        first.stop();
        second.stop();
        moved.start();
        assertThat(moved.getProver(1).getStatus()).isEqualTo(InSyncStatus.OUT_OF_SYNC);

        second.start();
        waitUntilMoved(withCustomers(8, 9));
    }

    /** A backup of one network has no host key, so the move cannot fetch from the other hosts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveWithoutTheFormerKeyStopsNoHostIfItsBackupWasExcluded(boolean hasFetchedExclusion) throws IOException {
        Files.delete(moved.dataDirectory.resolve("replaced-host.pem"));
        second.stop();
        addCustomer(first, 8).join();
        if (hasFetchedExclusion) {
            updateStore(
                    moved,
                    network -> network.withInSyncSet(
                            first.getProver(1).getNetwork().inSyncSet()));
        }
        moved.start();
        assertThat(moved.getProver(1).getStatus()).isEqualTo(InSyncStatus.OUT_OF_SYNC);
        assertThat(getLogged().findCommitter()).isEqualTo(first.fingerprint);

        moved.getProver(1).setPolicy(withCustomers(8)).join();
        waitUntilMoved(withCustomers(8));
    }

    @Test
    void moveWithoutTheFormerKeyProceedsFromTheBackupOfAHostInSync() throws IOException {
        addCustomer(first, 8).join();
        Files.delete(moved.dataDirectory.resolve("replaced-host.pem"));
        updateStore(moved, network -> second.getProver(1).getNetwork());
        moved.start();

        waitUntilMoved(withCustomers(8));
    }

    @Test
    void moveWithoutTheFormerKeyIgnoresAnExcludedHostThatWasRemoved() throws IOException {
        TestHost third = addStandby();
        third.stop();
        addCustomer(first, 8).join();
        submitRequest(first, SecretsRequest.removeHost(third.fingerprint));
        waitUntil(() -> !getLogged().isHostedBy(third.fingerprint));
        addCustomer(first, 9).join();
        Files.delete(moved.dataDirectory.resolve("replaced-host.pem"));
        updateStore(moved, network -> first.getProver(1).getNetwork());
        moved.start();

        assertThat(moved.getProver(1).getStatus()).isNotEqualTo(InSyncStatus.OUT_OF_SYNC);
        waitUntilMoved(withCustomers(8, 9));
    }

    @Test
    void moveWithoutTheFormerKeyProceedsAfterTwoStartsOfTheCommitter() throws IOException {
        excludeHost(second);
        second.start();
        waitUntilReplicated();
        restoreWithoutKey(first);
        stopHostsAndRaiseFence(1, 1);
        moved.start();

        assertThat(moved.getProver(1).getStatus()).isNotEqualTo(InSyncStatus.OUT_OF_SYNC);
        waitUntilMoved(withCustomers());
    }

    @Test
    void moveWithoutTheFormerKeyProceedsAfterRealStartsOfTheCommitter() throws IOException {
        Files.delete(moved.dataDirectory.resolve(MoveFile.FILE_NAME));
        int attemptCount = 1;
        // On a loaded machine a start can really exclude the standby.
        while (!backUpAndRestartWithoutExclusion()) {
            assertThat(attemptCount++).as("attempts that ended in an exclusion").isLessThan(10);
            second.start();
            first.start();
            waitUntilReplicated();
        }
        moved.start();

        waitUntilMoved(withCustomers());
    }

    /** Stops both hosts after two starts of the committer, and returns whether each has raised the fence by only 2. */
    private boolean backUpAndRestartWithoutExclusion() throws IOException {
        StoredNetwork backup = first.getProver(1).getNetwork();
        updateStore(moved, network -> backup);
        restartCommitter(2);
        first.stop();
        second.stop();
        return getLoggedFence() == backup.inSyncSet().fence() + 2 * InSyncSet.MAX_FENCE_LAG
                && backup.inSyncSet().excludedHosts().isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void moveWithoutTheFormerKeyFindsAnExclusionBetweenStarts(int earlierStartCount) throws IOException {
        restoreWithoutKey(second);
        restartCommitter(earlierStartCount);
        excludeHost(second);
        addCustomer(first, 8).join();
        second.start();
        waitUntilReplicated();
        restartCommitter(2);
        moved.start();

        assertMoveIsRefused();
    }

    @Test
    void moveWithoutTheFormerKeyFindsAnExclusionDuringItsReadOfTheHistory() throws IOException {
        restoreWithoutKey(second);
        restartCommitter(2);
        CompletableFuture<Void> requested = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        moved.blockReader = height -> {
            requested.complete(null);
            return released.thenCompose(unused -> fixture.log.readBlocks(height));
        };
        CompletableFuture<Void> ready = moved.startAsync();
        waitUntil(requested::isDone);
        excludeHost(second);
        addCustomer(first, 8).join();
        released.complete(null);
        waitUntil(ready::isDone);

        assertMoveIsRefused();
    }

    @Test
    void moveWithoutTheFormerKeyAssumesAnExclusionIfTheHistoryIsLost() throws IOException {
        restoreWithoutKey(second);
        restartCommitter(2);
        moved.blockReader = height -> CompletableFuture.failedFuture(new MissingBlockException(height));
        moved.start();

        assertMoveIsRefused();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveWithoutTheFormerKeyTrustsABackupOfVersion030UnlessAStandbyWasExcluded(boolean isExcluded)
            throws IOException {
        addCustomer(first, 7).join();
        restoreWithoutKey(first);
        stopHostsAndRaiseFence(1, isExcluded ? 2 : 1);
        downgradeStore(moved);
        moved.start();

        if (isExcluded) {
            assertMoveIsRefused();
        } else {
            waitUntilMoved(withCustomers(7));
        }
    }

    @Test
    void moveWithoutTheFormerKeyDistrustsAnExcludedStandbyThatHasRemovedAllHosts() throws IOException {
        excludeHost(second);
        addCustomer(first, 8).join();
        InSyncSet fetchedSet = first.getProver(1).getNetwork().inSyncSet();
        first.stop();
        updateStore(second, network -> network.withInSyncSet(fetchedSet));
        second.start();
        submitRequest(second, SecretsRequest.revokeAll("router", "operator"));
        waitUntil(() -> getLogged().isLogged(second.getProver(1).getNetwork().secrets())
                && getLogged().listStandbys().isEmpty());
        restoreWithoutKey(second);
        moved.start();

        assertThat(moved.getProver(1).getStatus()).isEqualTo(InSyncStatus.OUT_OF_SYNC);
        assertThat(getLogged().findCommitter()).isEqualTo(second.fingerprint);
    }

    /** The backup and the log are the same if the standby acknowledges no change. */
    @Test
    void backupOfAnUnfinishedMoveWaitsForTheChangesThatTheMoveFetched() throws IOException {
        second.stop();
        addCustomer(first, 9).join();
        Path backup = moved.dataDirectory.resolveSibling("unfinished-move");
        FileTrees.copySecret(moved.dataDirectory, backup);
        moved.start();
        waitUntilMoved(withCustomers(9));
        first.stop();
        restoreBackup(moved, backup);
        assertThat(findDecidingPolicy(moved)).isNull();

        first.start();
        waitUntilMoved(withCustomers(9));
    }

    private void restoreWithoutKey(TestHost source) throws IOException {
        Files.delete(moved.dataDirectory.resolve("replaced-host.pem"));
        updateStore(moved, network -> source.getProver(1).getNetwork());
    }

    private void restartCommitter(int startCount) throws IOException {
        for (int index = 0; index < startCount; index++) {
            int fence = getLoggedFence();
            first.stop();
            first.start();
            waitUntil(() -> getLoggedFence() >= fence + 2);
            waitUntilReplicated();
        }
    }

    /** A start has one round trip, and an exclusion two. A real start on a loaded machine could also exclude the standby. */
    private void stopHostsAndRaiseFence(int... roundTripCounts) throws IOException {
        NetworkKeys keys = first.getProver(1).getNetwork().keys();
        first.stop();
        second.stop();
        for (int count : roundTripCounts) {
            fixture.log
                    .appendAll(Commands.raiseFence(fixture.log.getDirectory(), 1, keys, second.fingerprint, count))
                    .join();
        }
    }

    private void assertMoveIsRefused() {
        waitUntil(() -> moved.getProver(1).getStatus().equals(InSyncStatus.OUT_OF_SYNC));
        assertThat(getLogged().findCommitter()).isEqualTo(first.fingerprint);
    }

    /** A host of version 0.3.0 binds itself again unless its secrets are outdated. */
    @Test
    void moveOutdatesTheSecretsOfTheFormerHosts() throws IOException {
        moved.start();
        waitUntilMoved(withCustomers());
        waitUntil(() -> getLogged().isOutdated(first.getProver(1).getNetwork()));
    }

    @Test
    void moveDoesNotOutdateItsBackup() throws IOException {
        byte[] backup = moved.readStoreFile();
        moved.start();
        waitUntilMoved(withCustomers());
        waitUntil(() -> moved.getProver(1).getHosts().isEmpty());
        moved.restartFrom(backup);

        assertThat(moved.getProver(1).authenticate(fixture.networks.get(1).operatorCredential()))
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupMovesAgainUnlessItsSecretsHaveChanged(boolean isCredentialReplaced) throws IOException {
        Path backup = copyDisk(second);
        waitUntilReplicated();
        moved.start();
        waitUntilMoved(withCustomers());
        waitUntil(() -> moved.getProver(1).getHosts().isEmpty());
        if (isCredentialReplaced) {
            submitRequest(moved, SecretsRequest.replaceCredential(Access.OPERATOR, "current"));
        }
        for (int count = 0; count < 2; count++) {
            moved.stop();
            moved = fixture.createHost();
            FileTrees.copySecret(backup, moved.dataDirectory);
            try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
                MoveFile.saveKey(moved.dataDirectory, second.replication.identity(), store.loadNetworks());
                store.setMoveRequested(List.of(1), true);
            }
            moved.start();
            Access access =
                    moved.getProver(1).authenticate(fixture.networks.get(1).operatorCredential());
            assertThat(access).isEqualTo(isCredentialReplaced ? null : Access.OPERATOR);
            if (!isCredentialReplaced) {
                moved.getProver(1).setPolicy(withCustomers(7)).join();
                waitUntilMoved(withCustomers(7));
                waitUntil(() -> moved.getProver(1).getHosts().isEmpty());
            }
            assertThat(getLogged().isOutdated(first.getProver(1).getNetwork())).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveThatAForcedRecoveryLosesIsRepeated(boolean hasLaterEpoch) throws IOException {
        Directory recovered = fixture.log.getDirectory();
        moved.start();
        waitUntilMoved(withCustomers());
        Policy policy = hasLaterEpoch ? ProverFixture.withProviders(1, 3) : withCustomers(7);
        moved.getProver(1).setPolicy(policy).join();
        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            waitUntil(() -> store.loadMoveRequests().isEmpty());
            for (TestHost host : List.of(first, second, moved)) {
                host.stop();
            }
            fixture.log.rollBack(recovered);
            store.setMoveRequested(List.of(1), !hasLaterEpoch);
        }
        moved.start();

        waitUntilProves(moved, policy);
    }

    @Test
    void moveWithoutTheOtherHostsProceedsWithAllThreeLists() throws IOException {
        first.stop();
        second.stop();
        moved.start();
        moved.getProver(1).setPolicy(withCustomers(7)).join();
        waitUntilMoved(withCustomers(7));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveKeepsAChangeOfCustomersBetweenItsFetchAndItsTakeover(boolean isOtherHostStopped) throws IOException {
        CompletableFuture<Void> fetched = new CompletableFuture<>();
        CompletableFuture<Void> takeover = new CompletableFuture<>();
        moved.appender = commands -> {
            fetched.complete(null);
            return takeover.thenCompose(unused -> fixture.log.append(commands));
        };
        CompletableFuture<Void> ready = moved.startAsync();
        waitUntil(fetched::isDone);
        addCustomer(first, 9).join();
        if (isOtherHostStopped) {
            first.stop();
            second.stop();
        }
        takeover.complete(null);
        waitUntil(ready::isDone);
        if (isOtherHostStopped) {
            assertThat(findDecidingPolicy(moved)).isNull();
            moved.stop();
            moved.start();
            assertThat(findDecidingPolicy(moved)).isNull();
            first.start();
        }
        waitUntilMoved(withCustomers(9));
    }

    @Test
    void moveKeepsTheChangesThatWereMadeWhileItsHostWasStopped() throws IOException {
        second.stop();
        first.getProver(1).setPolicy(withCustomers(5, 6)).join();
        Policy expected = new Policy(1, asns(3), NONE, asns(6));
        first.getProver(1).setPolicy(expected).join();
        expected = new Policy(1, asns(3), NONE, NONE);
        first.getProver(1).setPolicy(expected).join();
        moved.start();

        waitUntilMoved(expected);
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
    }

    /** Fails if the new host decides routes from any other policy first. */
    private void waitUntilMoved(Policy expected) {
        waitUntil(() -> findDecidingPolicy(moved) != null);
        assertThat(findDecidingPolicy(moved)).isEqualTo(expected);
        waitUntil(
                () -> !moved.dataDirectory.resolve("replaced-host.pem").toFile().exists());
    }
}
