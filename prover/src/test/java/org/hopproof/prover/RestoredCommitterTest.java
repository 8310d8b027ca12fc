package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.FileTrees;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.InSyncSet;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of a network with a standby is restored after the log's fence has risen. */
class RestoredCommitterTest extends StandbyTestBase {
    /** Returns a backup of {@code host} that has the customer AS5. */
    private Path takeBackup(TestHost host) throws IOException {
        addCustomer(first, 5).join();
        Path backup = copyDisk(host);
        waitUntilReplicated();
        return backup;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupFromBeforeAnExclusionRestoresToReady(boolean isStandbyRunning) throws IOException {
        Path backup = takeBackup(first);
        excludeHost(second);
        first.stop();
        if (isStandbyRunning) {
            second.start();
        }
        restoreBackup(first, backup);
        if (!isStandbyRunning) {
            assertThat(findDecidingPolicy(first)).isNull();
            submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        }

        waitUntil(() -> withCustomers(5).equals(findDecidingPolicy(first)));
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
        assertThat(first.getProver(1).getNetwork().inSyncSet().isRestored()).isFalse();
    }

    @Test
    void backupStaysBehindIfAnExcludedStandbyShowsThatItLacksAChange() throws IOException {
        Path backup = takeBackup(first);
        addCustomer(first, 6).join();
        excludeHost(second);
        addCustomer(first, 7).join();
        first.stop();
        second.start();
        restoreBackup(first, backup);

        assertThat(findDecidingPolicy(first)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void outdatedBackupDoesNotStopAnUnreachableHostThatIsInSync(boolean isOfStandby, boolean hasExclusion)
            throws IOException {
        TestHost restored = isOfStandby ? second : first;
        TestHost running = isOfStandby ? first : second;
        Path backup = takeBackup(restored);
        if (isOfStandby) {
            submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
            // The backup keeps its set, but has the secrets of the takeover, so that only the set can stop it.
            waitUntilReplicated();
            copySecrets(second, backup);
        }
        if (hasExclusion) {
            excludeHost(running);
            running.start();
            waitUntilReplicated();
        }
        addCustomer(restored, 6).join();
        restored.stop();
        setPartitioned(true);
        int fence = getLoggedFence();
        restoreBackup(restored, backup);

        assertThat(findDecidingPolicy(restored)).isNull();
        assertThat(getLoggedFence()).isEqualTo(fence);
        assertThat(findDecidingPolicy(running)).isEqualTo(withCustomers(5, 6));
        setPartitioned(false);
        waitUntil(() -> withCustomers(5, 6).equals(findDecidingPolicy(restored)));
    }

    private static void copySecrets(TestHost host, Path backup) throws IOException {
        try (NodeStore store = NodeStore.open(backup)) {
            store.saveNetworks(List.of(store.loadNetwork(1)
                    .withSecrets(host.getProver(1).getNetwork().secrets(), null)));
        }
    }

    @Test
    void backupOfAStandbyIsNotTrustedAfterItsTakeoverAndAnExclusion() throws IOException {
        Path backup = takeBackup(second);
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        waitUntilReplicated();
        copySecrets(second, backup);
        excludeHost(first);
        addCustomer(second, 6).join();
        second.stop();
        first.start();
        restoreBackup(second, backup);
        waitUntil(() -> !second.getProver(1).getInSyncStatus().isAwaited());

        assertThat(findDecidingPolicy(second)).isNull();
    }

    @Test
    void diskFromBeforeTheUpgradeDoesNotStopAnUnreachableHostThatIsInSync() throws IOException {
        Path disk = takeBackup(first);
        excludeHost(second);
        second.start();
        waitUntilReplicated();
        addCustomer(first, 6).join();
        first.stop();
        setPartitioned(true);
        FileTrees.delete(first.dataDirectory);
        FileTrees.copySecret(disk, first.dataDirectory);
        downgradeStore(first);
        first.start();

        assertThat(findDecidingPolicy(first)).isNull();
        assertThat(findDecidingPolicy(second)).isEqualTo(withCustomers(5, 6));
        setPartitioned(false);
        waitUntil(() -> withCustomers(5, 6).equals(findDecidingPolicy(first)));
    }

    /** Returns a backup of the committer as version 0.3.0 takes it, without an in-sync set. */
    private Path takeBackupBeforeUpgrade() throws IOException {
        addCustomer(first, 5).join();
        downgradeStore(first);
        Path backup = copyDisk(first);
        waitUntilReplicated();
        return backup;
    }

    /** Version 0.3.0 adopts the secrets of a takeover without its fence, which is then {@code fenceLag} too low. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void laggingBackupFromBeforeTheUpgradeIsNotTrustedAfterItsHostsTakeover(int fenceLag) throws IOException {
        addCustomer(first, 5).join();
        downgradeStore(second);
        Path backup = copyDisk(second);
        try (NodeStore store = NodeStore.open(backup)) {
            StoredNetwork network = store.loadNetwork(1);
            store.saveNetworks(List.of(network.withInSyncSet(
                    InSyncSet.createEmpty(network.inSyncSet().fence() - fenceLag))));
        }
        waitUntilReplicated();
        addCustomer(first, 6).join();
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        waitUntilReplicated();
        copySecrets(second, backup);
        excludeHost(first);
        restoreBackup(second, backup);
        waitUntil(() -> !second.getProver(1).getNetwork().inSyncSet().isRestored());
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        waitUntil(() -> !getLogged().isHostedBy(first.fingerprint));
        // A start searches at once, and a running host only after a delay.
        second.stop();
        second.start();

        assertThat(findDecidingPolicy(second)).isNull();
    }

    @Test
    void backupFromBeforeTheUpgradeRestoresToReadyAfterARemoval() throws IOException {
        Path backup = takeBackupBeforeUpgrade();
        excludeHost(second);
        restoreBackup(first, backup);
        assertThat(findDecidingPolicy(first)).isNull();
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));

        waitUntil(() -> withCustomers(5).equals(findDecidingPolicy(first)));
    }

    @Test
    void policyAfterARestoreFromBeforeTheUpgradeOutranksEarlierCustomers() throws IOException {
        Path backup = takeBackupBeforeUpgrade();
        startGeneration();
        waitUntil(() -> first.getProver(1).getNetwork().history().hasCurrentPartners());
        first.getProver(1).setPolicy(withCustomers(6)).join();
        first.stop();
        second.stop();
        restoreBackup(first, backup);
        Policy expected = new Policy(1, ProverFixture.asns(20), ProverFixture.NONE, ProverFixture.asns(8));
        first.getProver(1).setPolicy(expected).join();
        second.start();
        waitUntilReplicated();
        waitUntil(() -> findDecidingPolicy(first) != null && findDecidingPolicy(second) != null);

        assertThat(findDecidingPolicy(first)).isEqualTo(expected);
        assertThat(findDecidingPolicy(second)).isEqualTo(expected);
    }

    /** The host cannot tell a lost committer from one that is cut off from it and changes customers. */
    @Test
    @KnownIssue
    void backupOfAStandbyFromBeforeItsExclusionRestoresToReadyWithoutItsCommitter() throws IOException {
        Path backup = takeBackup(second);
        excludeHost(second);
        first.stop();
        restoreBackup(second, backup);

        assertThat(findDecidingPolicy(second)).isEqualTo(withCustomers(5));
    }
}
