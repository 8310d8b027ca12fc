package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host repairs a forced recovery that has lost much of its history. A second log stands for the recovered one. */
class ForcedRecoveryLimitsTest extends ProverTestBase {
    private ProverFixture recovered;
    private TestHost host;
    private TestHost restarted;
    private NetworkKeys initialKeys;
    private StoredCommitment firstCommitment;

    @BeforeEach
    void startHost(@TempDir Path directory) throws IOException {
        recovered = new ProverFixture(directory);
        host = fixture.startHost(withProviders(1, 2));
        firstCommitment = host.getProver(1).getCurrent().toStored();
        initialKeys = fixture.networks.get(1).keys();
        restarted = recovered.createHost();
        recovered.log.admit(List.of(initialKeys.createAdmission(1)));
        recovered
                .log
                .appendAll(List.of(
                        Commands.bindHost(recovered.log.getDirectory(), 1, initialKeys, restarted.fingerprint, null)))
                .join();
    }

    @AfterEach
    void closeRecoveredFixture() throws IOException {
        recovered.close();
    }

    @Test
    void hostRepeatsTwoLostKeyRotations() throws IOException {
        for (int count = 0; count < 2; count++) {
            NetworkKeys keys = NetworkKeys.generate();
            StandbyTestBase.submitRequest(host, SecretsRequest.rotateKeys(keys));
            waitUntil(() -> {
                fixture.advanceClock(Duration.ofMillis(200));
                return Arrays.equals(host.getProver(1).getNetwork().keys().toBytes(), keys.toBytes());
            });
        }
        recoverFirstCommitment();

        assertThat(restartOnRecoveredLog()).as("the state").isEqualTo(State.READY);
    }

    @Test
    void hostCommitsItsPolicyAgainAfterMoreThan64LostEpochs() throws IOException {
        for (int provider = 3; provider < 73; provider++) {
            host.getProver(1).setPolicy(withProviders(1, provider)).join();
        }
        recoverFirstCommitment();

        assertThat(restartOnRecoveredLog()).as("the state").isEqualTo(State.READY);
    }

    @Test
    void hostCommitsItsPolicyAgainIfTheLogHasLostAllItsRoots() throws IOException {
        host.getProver(1).setPolicy(withProviders(1, 3)).join();

        assertThat(restartOnRecoveredLog()).as("the state").isEqualTo(State.READY);
        assertThat(restarted.getProver(1).getPolicy().providers())
                .as("the providers")
                .containsExactly(3);
    }

    @Test
    void firstEpochOverALostListingKeepsItsPolicy() throws IOException {
        host.stop();
        TestHost other = fixture.provisionHost(withProviders(5, 2));
        try (NodeStore store = NodeStore.open(other.dataDirectory)) {
            StoredNetwork network = store.loadNetwork(5);
            store.saveNetworks(List.of(StoredNetwork.create(5, network.keys(), "router", "operator", null)));
        }
        fixture.admitNetworks(5);
        Directory admitted = fixture.log.getDirectory();
        other.start();
        fixture.log.listAsns(701);
        other.mirror.syncNow().join();
        other.getProver(5).setPolicy(withProviders(5, 3)).join();
        other.stop();
        fixture.log.rollBack(admitted);
        other.start();

        assertThat(other.getProver(5).getPolicy()).isEqualTo(withProviders(5, 3));
    }

    @Test
    void hostWithALaterEpochRepeatsALostMove() throws IOException {
        host.stop();
        Directory beforeMove = fixture.log.getDirectory();
        TestHost moved = fixture.createHost();
        FileTrees.copySecret(host.dataDirectory, moved.dataDirectory);
        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
            moved.start();
            waitUntil(() -> store.loadMoveRequests().isEmpty());
        }
        moved.getProver(1).setPolicy(withProviders(1, 3)).join();
        moved.stop();
        fixture.log.rollBack(beforeMove);
        moved.start();

        assertThat(moved.getProver(1).getPolicy()).isEqualTo(withProviders(1, 3));
    }

    private void recoverFirstCommitment() {
        recovered
                .log
                .appendAll(List.of(Commands.commit(
                        recovered.log.getDirectory(),
                        1,
                        initialKeys,
                        1,
                        firstCommitment.leafCount(),
                        firstCommitment.root())))
                .join();
    }

    private State restartOnRecoveredLog() throws IOException {
        host.stop();
        restarted.restartFrom(host.readStoreFile());
        return restarted.getProver(1).getStatus().state();
    }
}
