package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.client.MissingBlockException;
import org.hopproof.net.Binary;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;

/** A queued request runs exactly once, although the only other host's copy has no request ids. */
class RepeatedRequestTest extends StandbyTestBase {
    @Test
    void oldDiskDoesNotRepeatARotationAfterACopyInTheFormatOfVersion030() throws IOException {
        first.stop();
        SecretsRequest.Queued queued;
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            queued = store.addRequest(1, SecretsRequest.replaceCredential(Access.ROUTER, "replaced"));
        }
        Path oldDisk = Path.of(first.dataDirectory + "-copy");
        FileTrees.copySecret(first.dataDirectory, oldDisk);
        first.start();
        waitUntilDeleted(queued);
        submitRequest(first, SecretsRequest.replaceCredential(Access.ROUTER, "current"));
        waitUntil(() -> second.getProver(1).authenticate("current") == Access.ROUTER);
        dropRequestIds();
        restartOn(first, oldDisk);
        waitUntilDeleted(queued);

        assertThat(first.getProver(1).authenticate("replaced"))
                .as("the access of the replaced credential")
                .isNull();
    }

    @Test
    void outdatedHostRunsARequestThatWasQueuedWhileItWasStopped() throws IOException {
        first.stop();
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "replaced"));
        dropRequestIds();
        SecretsRequest.Queued queued;
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            queued = store.addRequest(1, SecretsRequest.replaceCredential(Access.ROUTER, "current"));
        }
        first.start();
        waitUntilDeleted(queued);

        assertThat(first.getProver(1).authenticate("current")).isEqualTo(Access.ROUTER);
    }

    /** Stops the first host. The second then stands for a host of version 0.3.0, whose encoding has no request ids. */
    private void dropRequestIds() throws IOException {
        first.stop();
        second.stop();
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            StoredNetwork network = store.loadNetwork(1);
            byte[] encoded = Binary.encode(output -> network.writeTo(output, StoredNetwork.Format.RELEASE_0_3));
            StoredNetwork decoded = Binary.decode(encoded, input -> StoredNetwork.readFrom(input, false));
            store.saveNetworks(List.of(decoded));
        }
        second.start();
    }

    private void waitUntilDeleted(SecretsRequest.Queued queued) throws IOException {
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            waitUntil(() -> !store.hasRequest(queued));
        }
    }

    @Test
    void requestThatWasQueuedOnAStoppedHostRunsWithoutTheHistory() throws IOException {
        first.stop();
        first.blockReader = height -> CompletableFuture.failedFuture(new MissingBlockException(height));
        SecretsRequest.Queued queued;
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            queued = store.addRequest(1, SecretsRequest.replaceCredential(Access.ROUTER, "replaced"));
        }
        Path oldDisk = Path.of(first.dataDirectory + "-copy");
        FileTrees.copySecret(first.dataDirectory, oldDisk);
        first.start();
        waitUntilDeleted(queued);
        assertThat(first.getProver(1).authenticate("replaced")).isEqualTo(Access.ROUTER);

        submitRequest(first, SecretsRequest.replaceCredential(Access.ROUTER, "current"));
        waitUntil(() -> second.getProver(1).authenticate("current") == Access.ROUTER);
        restartOn(first, oldDisk);
        waitUntilDeleted(queued);
        assertThat(first.getProver(1).authenticate("replaced")).isNull();
    }
}
