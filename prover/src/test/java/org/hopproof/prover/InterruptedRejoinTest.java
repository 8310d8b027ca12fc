package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Transport;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A start that finds a store does not know that a rejoin has created it. */
class InterruptedRejoinTest extends StandbyTestBase {
    @BeforeEach
    void deleteDisk() throws IOException {
        waitUntilReplicated();
        second.stop();
        FileTrees.delete(second.dataDirectory);
    }

    private void fetchNetworks() throws IOException {
        fetchNetworks(Transport.Interceptor.NONE);
    }

    private void fetchNetworks(Transport.Interceptor interceptor) throws IOException {
        RejoinFile.restoreIfEmpty(
                second.replication.rejoinFile(),
                second.dataDirectory,
                second.dataDirectory.resolve("host.pem"),
                interceptor,
                null,
                identity -> second);
    }

    @Test
    void settingsAreLostAsSoonAsTheStoreExists() throws IOException {
        fetchNetworks();

        assertThat(new SharedSettings(second.dataDirectory, Clock.SYSTEM).isLost(1))
                .isTrue();
    }

    /** A restore takes the same lock. */
    @Test
    void rejoinLocksTheDataDirectoryWhileItWaits() throws Exception {
        first.stop();
        CompletableFuture<Void> dialed = new CompletableFuture<>();
        FutureTask<Void> rejoin = new FutureTask<>(() -> {
            fetchNetworks((target, pipeline) -> dialed.complete(null));
            return null;
        });
        new Thread(rejoin).start();
        waitUntil(dialed::isDone);
        boolean isLocked = DataDirectoryLock.isLocked(second.dataDirectory);
        first.start();
        waitUntil(rejoin::isDone);
        rejoin.get();

        assertThat(isLocked).isTrue();
        assertThat(DataDirectoryLock.isLocked(second.dataDirectory)).isFalse();
    }

    @Test
    void storeIsNotCreatedUnlessTheLossIsSaved() throws IOException {
        Files.createDirectories(second.dataDirectory.resolve(SharedSettings.FILE_NAME));

        assertThatThrownBy(this::fetchNetworks).isInstanceOf(IOException.class);
        assertThat(second.dataDirectory.resolve(NodeStore.FILE_NAME)).doesNotExist();
    }
}
