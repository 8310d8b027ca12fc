package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.hopproof.net.Binary;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;

/** A standby whose files lack something that replication can supply, or does not need. */
class ReplicationRepairTest extends StandbyTestBase {
    @Test
    void upgradedStandbyGetsTheBaseSeedThatItsFormatOmitted() throws IOException {
        first.getProver(1).setPolicy(withProviders(1, 2, 700)).join();
        int epoch = fixture.getLoggedEpoch(1);
        // The listing of a provider makes the committer derive an epoch.
        fixture.log.listAsns(700);
        waitUntil(() -> second.getProver(1).getStatus().epoch() > epoch);
        waitUntilReplicated();
        StoredCommitment derived = getCurrentRow(first);
        assertThat(derived.getBaseSeed()).isNotEqualTo(derived.seed());
        second.stop();
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            StoredNetwork network = store.loadNetwork(1);
            byte[] encoded = Binary.encode(output -> network.writeTo(output, StoredNetwork.Format.RELEASE_0_3));
            StoredNetwork downgraded = Binary.decode(encoded, input -> StoredNetwork.readFrom(input, false));
            store.saveNetworks(List.of(downgraded));
        }
        second.start();

        waitUntilReplicated();
        waitUntil(() -> Arrays.equals(getCurrentRow(second).getBaseSeed(), derived.getBaseSeed()));
        second.stop();
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            assertThat(getLogged().findCurrentRow(store.loadNetwork(1)).getBaseSeed())
                    .isEqualTo(derived.getBaseSeed());
        }
    }

    private StoredCommitment getCurrentRow(TestHost host) {
        return getLogged().findCurrentRow(host.getProver(1).getNetwork());
    }

    @Test
    void hostThatCannotWriteItsRejoinFileStillListens() throws IOException {
        second.stop();
        Replicator.Settings settings = second.replication;
        // A file in the place of the parent directory makes each write fail, as a read-only disk does.
        Path parent = Files.createFile(Path.of(second.dataDirectory + "-config"));
        second.replication = new Replicator.Settings(
                settings.identity(),
                settings.interceptor(),
                null,
                parent.resolve("rejoin.json"),
                settings.sharedSettings());
        second.start();

        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        waitUntilReplicated();
        waitUntilProves(second, withProviders(1, 3));
    }
}
