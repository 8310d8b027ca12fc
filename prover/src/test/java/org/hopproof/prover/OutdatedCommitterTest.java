package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.client.LogMirror;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks and backups of a committer that lack an acknowledged change. */
class OutdatedCommitterTest extends StandbyTestBase {
    /** The first search starts in the round that finds the disk outdated, before that is stored. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludedStandbyConfirmsNoOldDiskInTheFirstRound(boolean isBackup) throws IOException {
        Path disk = copyDisk(first);
        waitUntilReplicated();
        addCustomer(first, 6).join();
        excludeHost(second);
        addCustomer(first, 7).join();
        first.stop();
        second.start();
        FileTrees.delete(first.dataDirectory);
        FileTrees.copySecret(disk, first.dataDirectory);
        if (isBackup) {
            updateStore(
                    first, network -> network.withInSyncSet(network.inSyncSet().markRestored(network.secrets())));
        }
        startWithDelayedFirstRound(first);

        assertThat(findDecidingPolicy(first)).isNull();
    }

    /** Blocks the committer's thread in its clock, from the opening of the budgets until a call to the standby succeeds. */
    private void startWithDelayedFirstRound(TestHost host) throws IOException {
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        CompletableFuture<ProverGroup> group = new CompletableFuture<>();
        Clock clock = new Clock() {
            @Override
            public long getMonotonicNanos() {
                if (Thread.currentThread().getName().startsWith("committer")
                        && group.join().findBudgets() != null) {
                    resumed.join();
                }
                return fixture.clock.getMonotonicNanos();
            }

            @Override
            public long getWallMillis() {
                return fixture.clock.getWallMillis();
            }
        };
        host.mirror = LogMirror.start(host, fixture.clock);
        try {
            host.group =
                    ProverGroup.start(host.dataDirectory, host.fingerprint, host.budgetSettings, host.mirror, clock);
            group.complete(host.group);
            host.group.startReplication(host.replication);
            waitUntil(() -> host.getProver(1).getPartners().stream()
                    .anyMatch(partner -> partner.fetchCopy(1)
                            .handle((copy, failure) -> failure == null)
                            .join()));
            assertThat(host.getProver(1).getNetwork().inSyncSet().minFence()).isZero();
        } finally {
            resumed.complete(null);
        }
        waitUntil(host.group.whenReady()::isDone);
    }

    @Test
    void backupOfACommitterThatWasOutOfSyncStaysBehindAfterARemoval() throws IOException {
        Path oldDisk = copyDisk(first);
        waitUntilReplicated();
        excludeHost(second);
        addCustomer(first, 5).join();
        restartOn(first, oldDisk);
        waitUntil(() -> {
            StoredNetwork saved = loadNetwork(first.dataDirectory);
            return saved.inSyncSet().fence() < saved.inSyncSet().minFence();
        });
        restoreBackup(first, copyDisk(first));
        assertThat(first.getProver(1).getNetwork().inSyncSet().isRestored()).isFalse();
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));

        assertThat(findDecidingPolicy(first)).isNull();
    }

    private static StoredNetwork loadNetwork(Path dataDirectory) throws IOException {
        try (NodeStore store = NodeStore.open(dataDirectory)) {
            return store.loadNetwork(1);
        }
    }
}
