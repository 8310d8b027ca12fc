package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.hopproof.net.Binary;
import org.hopproof.net.Database;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The queue of a version 3 store, whose secrets name their latest request by its time. */
class RequestMigrationTest extends ProverTestBase {
    /** Any time but the request's own is that of another host's request. */
    @ParameterizedTest
    @ValueSource(longs = {999, 1000, 1001})
    void appliesAQueuedRequestUnlessTheSecretsHaveItsTime(long requestMillis) throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        host.stop();
        StoredNetwork network;
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            network = store.loadNetwork(1);
        }
        StoredNetwork old = network.withSecrets(
                network.secrets().withVersion(new NetworkSecrets.Version(0, requestMillis, Set.of())), null);
        SecretsRequest request = SecretsRequest.replaceCredential(Access.ROUTER, "queued");
        try (Database database = new Database(host.dataDirectory.resolve(NodeStore.FILE_NAME))) {
            database.updateRows("UPDATE network_states SET state = ?", List.<Object[]>of(new Object[] {
                Binary.encode(output -> old.writeTo(output, StoredNetwork.Format.RELEASE_0_3))
            }));
            database.updateRows(
                    "INSERT INTO secrets_requests VALUES (1, 1000, ?, ?)",
                    List.<Object[]>of(new Object[] {request.kind().name(), request.value()}));
            database.executeStatement("DROP TABLE unreplicated_requests");
            database.executeStatement("PRAGMA user_version = 3");
        }

        host.start();

        assertThat(host.getProver(1).getPolicy()).isEqualTo(withProviders(1, 2));
        assertThat(host.getProver(1).authenticate("queued")).isEqualTo(requestMillis == 1000 ? null : Access.ROUTER);
    }
}
