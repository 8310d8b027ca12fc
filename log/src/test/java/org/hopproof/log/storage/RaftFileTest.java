package org.hopproof.log.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftFileTest {
    private final AtomicBoolean isSyncFailing = new AtomicBoolean();

    @TempDir
    Path directory;

    private RaftFile file;

    @BeforeEach
    void appendThreeEntries() throws IOException {
        file = new RaftFile(directory, channel -> {
            if (isSyncFailing.get()) {
                throw new IOException("Input/output error");
            }
        });
        file.replaceImage(RaftImage.EMPTY);
        for (int index = 1; index <= 3; index++) {
            appendEntry(index, 1);
        }
    }

    @AfterEach
    void closeFile() throws IOException {
        file.close();
    }

    private void appendEntry(long index, int term) throws IOException {
        file.persistLogEntries(List.of(RaftCodec.createEntry(index, term, new byte[40])));
        file.flush();
    }

    private RaftFile reopenFile() throws IOException {
        return new RaftFile(directory, RaftFile.Syncer.FDATASYNC);
    }

    @Test
    void truncationSurvivesARestart() throws IOException {
        file.truncateLogEntriesFrom(2);
        appendEntry(2, 5);

        assertThat(reopenFile().getImage().entries()).map(LogEntry::getTerm).containsExactly(1, 5);
    }

    @Test
    void snapshotKeepsLaterEntriesOnlyIfTheLogAgreesWithIt() throws IOException {
        file.persistSnapshotChunk(RaftCodec.createSnapshot(1, 1, RaftCodec.createMembers(0, List.of()), new byte[1]));
        assertThat(reopenFile().getImage().entries()).map(LogEntry::getIndex).containsExactly(2L, 3L);

        file.persistSnapshotChunk(RaftCodec.createSnapshot(2, 7, RaftCodec.createMembers(0, List.of()), new byte[1]));
        assertThat(reopenFile().getImage().entries()).isEmpty();
    }

    @Test
    void tornLastWriteIsIntactButEarlierDamageIsNot() throws IOException {
        Path path = directory.resolve(RaftFile.FILE_NAME);
        byte[] bytes = Files.readAllBytes(path);
        Files.write(path, Arrays.copyOf(bytes, bytes.length - 1));
        assertThat(reopenFile().isIntact()).isTrue();
        assertThat(reopenFile().getImage().entries()).hasSize(2);

        bytes[bytes.length - 100] ^= 1;
        Files.write(path, bytes);
        assertThat(reopenFile().isIntact()).isFalse();
        assertThat(reopenFile().getImage().entries()).hasSize(1);
    }

    @Test
    void anyFlippedBitLeavesAPrefixOfTheEntries() throws IOException {
        Path path = directory.resolve(RaftFile.FILE_NAME);
        byte[] original = Files.readAllBytes(path);
        for (int offset = 0; offset < original.length; offset++) {
            byte[] damaged = original.clone();
            damaged[offset] ^= (byte) (1 << (offset % 8));
            Files.write(path, damaged);

            assertThat(reopenFile().getImage().entries().stream()
                            .map(LogEntry::getIndex)
                            .toList())
                    .isIn(List.of(), List.of(1L), List.of(1L, 2L));
        }
    }

    @Test
    void fsyncIsNotRetriedAfterAFailure() {
        isSyncFailing.set(true);
        assertThatThrownBy(() -> appendEntry(4, 1)).hasMessageContaining("raft.wal: Input/output error");

        isSyncFailing.set(false);
        assertThatThrownBy(file::flush).hasMessageContaining("Input/output error");
    }
}
