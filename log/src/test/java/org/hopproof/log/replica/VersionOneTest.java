package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.log.audit.LogHistory;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.SnapshotCodec;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads files that release 0.1.0 wrote. Its log has every operation, and commits after a move and a readmission. */
class VersionOneTest {
    private static final Path FILES = Path.of("src/test/resources/version-1");
    private static final String HEAD = "17:4c12ae002f0f76c49599aadec595dbd70db9e2532063891daf8e031221a8613e";

    private static Directory readSnapshot() throws IOException {
        return SnapshotCodec.decodeDirectory(Files.readAllBytes(FILES.resolve("directory.snapshot")));
    }

    private static void assertEqualsSnapshot(Directory directory) throws IOException {
        assertThat(Binary.encode(directory::writeTo)).isEqualTo(Binary.encode(readSnapshot()::writeTo));
    }

    @Test
    void snapshotOpensWithEachHostInSlotZero() throws IOException {
        Directory directory = readSnapshot();

        assertThat(directory.getHead()).hasToString(HEAD);
        assertThat(List.of(0, 1, 2))
                .map(index -> directory.getRoot(index).length == 0 ? 0 : directory.getLastEpoch(index))
                .containsExactly(0, 3, 2);
        assertThat(List.of(0, 1, 2)).map(directory::getEpoch).containsOnly(0);
        assertThat(List.of(0, 1, 2))
                .map(slot -> directory.getHostIndex(1, slot))
                .containsExactly(2, -1, -1);
        assertThat(List.of(0, 1, 2)).map(directory::getHostedCount).containsExactly(0, 0, 2);
        assertThat(directory.findHostAddress(2)).isEqualTo(new Address("host3.example.net", 8470));
        assertThat(directory.getLedgerSequence(0)).isEqualTo(7);
        assertThat(directory.getCommitterFence(1)).isZero();
    }

    @Test
    void exportPassesTheAudit() throws IOException {
        LogHistory history = LogHistory.load(FILES.resolve("log.export"), null);

        assertThat(history.getCommandCount()).isEqualTo(17);
        assertEqualsSnapshot(history.getDirectory());
    }

    @Test
    void dataDirectoryReplaysToTheSameHead(@TempDir Path path) throws IOException {
        Files.copy(FILES.resolve(RaftFile.FILE_NAME), path.resolve(RaftFile.FILE_NAME));
        Files.copy(FILES.resolve("log.export"), path.resolve(HistoryFile.FILE_NAME));
        Directory empty = Directory.createEmpty(readSnapshot().getFederation());
        try (DataDirectory data = DataDirectory.openOffline(path, empty.getFederation())) {
            RaftImage image = data.raftFile().getImage();
            DirectoryFeed feed = new DirectoryFeed(empty, data.history());
            LogStateMachine stateMachine = new LogStateMachine(feed, data.history(), data.ciphertexts(), failure -> {});
            stateMachine.installSnapshot(image.snapshot().getIndex(), List.of(image.getSnapshotBytes()));
            assertThat(feed.getDirectory().getHeight()).isBetween(1L, 16L);
            for (LogEntry entry : image.entries()) {
                stateMachine.runOperation(entry.getIndex(), entry.getOperation());
            }

            assertEqualsSnapshot(feed.getDirectory());
            assertThat(data.history().getHeight()).isEqualTo(17);
        }
    }
}
