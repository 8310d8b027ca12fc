package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Transport;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.replication.SharedSettings;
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
        RejoinFile.restoreIfEmpty(
                second.replication.rejoinFile(),
                second.dataDirectory,
                second.dataDirectory.resolve("host.pem"),
                Transport.Interceptor.NONE,
                null,
                identity -> second);
    }

    @Test
    void settingsAreLostAsSoonAsTheStoreExists() throws IOException {
        fetchNetworks();

        assertThat(new SharedSettings(second.dataDirectory, Clock.SYSTEM).isLost(1))
                .isTrue();
    }

    @Test
    void storeIsNotCreatedUnlessTheLossIsSaved() throws IOException {
        Files.createDirectories(second.dataDirectory.resolve(SharedSettings.FILE_NAME));

        assertThatThrownBy(this::fetchNetworks).isInstanceOf(IOException.class);
        assertThat(second.dataDirectory.resolve(NodeStore.FILE_NAME)).doesNotExist();
    }
}
