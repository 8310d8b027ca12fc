package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** State that the log or a disk has lost. */
class LostStateTest extends ProverTestBase {
    /** The store is as a forced recovery leaves it that lost a takeover and the commit under its fence. */
    @Test
    void laterFenceDoesNotReviveAChangeThatAForcedRecoveryLost() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        CompletableFuture<Void> saved = new CompletableFuture<>();
        host.appender = commands -> {
            saved.complete(null);
            return new CompletableFuture<>();
        };
        host.getProver(1).setPolicy(withProviders(1, 3));
        saved.join();
        host.stop();
        host.appender = fixture.log::append;
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            store.saveNetworks(List.of(store.loadNetwork(1).withPendingFence(2)));
        }
        host.start();
        host.stop();
        NetworkKeys keys = fixture.networks.get(1).keys();
        for (Fingerprint committer : List.of(new Fingerprint("f".repeat(64)), host.fingerprint)) {
            fixture.log
                    .appendAll(List.of(Commands.bindHost(fixture.log.getDirectory(), 1, keys, committer, null)))
                    .join();
        }
        assertThat(LoggedNetwork.find(fixture.log.getDirectory(), 1).getFence()).isEqualTo(2);
        host.start();
        host.getProver(1).getBudget().setBlocked(599, true).join();
        assertThat(host.getProver(1).getPolicy()).isEqualTo(withProviders(1, 2));
    }

    /** A second log stands for the recovered one. It holds the host's first root, or one that was committed since. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsItsPolicyAgainOnlyIfTheLogIsSetBackToItsOwnEarlierRoot(boolean isOwnRoot, @TempDir Path directory)
            throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        StoredCommitment survivor = host.getProver(1).getCurrent().toStored();
        host.getProver(1).setSealing(true).join();
        host.getProver(1).setPolicy(withProviders(1, 3)).join();
        host.getProver(1).setPolicy(withProviders(1, 4)).join();
        host.stop();
        try (ProverFixture recovered = new ProverFixture(directory)) {
            TestHost restarted = recovered.createHost();
            NetworkKeys keys = fixture.networks.get(1).keys();
            recovered.log.admit(List.of(keys.createAdmission(1)));
            Directory admitted = recovered.log.getDirectory();
            recovered
                    .log
                    .appendAll(List.of(
                            Commands.bindHost(admitted, 1, keys, restarted.fingerprint, null),
                            Commands.commit(
                                    admitted,
                                    1,
                                    keys,
                                    1,
                                    survivor.leafCount(),
                                    isOwnRoot ? survivor.root() : new byte[32])))
                    .join();
            restarted.restartFrom(host.readStoreFile());
            if (isOwnRoot) {
                assertThat(restarted.getProver(1).getPolicy()).isEqualTo(withProviders(1, 4));
                assertThat(restarted.getProver(1).getCurrent().getMetadata().isSealingEnabled())
                        .isTrue();
            }
            assertThat(recovered.getLoggedEpoch(1)).isEqualTo(isOwnRoot ? 2 : 1);
        }
    }

    @Test
    void copyTellsAHostThatAHostWhichItHasNotHeardIsUpgraded() throws IOException {
        StoredNetwork network =
                fixture.startHost(withProviders(1, 2)).getProver(1).getNetwork();
        assertThat(LoggedNetwork.find(fixture.log.getDirectory(), 1)
                        .mergeCopy(network.withUpgraded(false), network, false, true)
                        .isUpgraded())
                .isTrue();
    }

    /** Nothing outside the lost disk records the change, until the next epoch. */
    @Test
    @KnownIssue
    void onlyHostNoticesThatItsOldDiskLacksAChangeOfCustomers() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        byte[] oldStore = host.readStoreFile();
        host.getProver(1).setPolicy(new Policy(1, asns(2), NONE, asns(9))).join();
        host.restartFrom(oldStore);
        assertThat(host.getProver(1).getStatus().state()).isNotEqualTo(ProverStatus.State.READY);
    }
}
