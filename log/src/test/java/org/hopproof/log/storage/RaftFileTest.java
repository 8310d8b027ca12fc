package org.hopproof.log.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Polling;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftFileTest {
    private final AtomicBoolean isSyncFailing = new AtomicBoolean();

    @TempDir
    Path directory;

    @TempDir
    Path runtimeDirectory;

    private RaftFile file;

    @BeforeEach
    void appendThreeEntries() throws IOException {
        file = new RaftFile(
                directory,
                channel -> {
                    if (isSyncFailing.get()) {
                        throw new IOException("Input/output error");
                    }
                },
                createMarker("boot 1"));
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
        return new RaftFile(directory, RaftFile.Syncer.FDATASYNC, createMarker("boot 1"));
    }

    private DiskMarker createMarker(String bootId) {
        return DiskMarker.create(new DiskMarker.Location(runtimeDirectory, bootId), new Fingerprint("a".repeat(64)));
    }

    private boolean isCurrentWith(byte[] content) throws IOException {
        Files.write(directory.resolve(RaftFile.FILE_NAME), content);
        return reopenFile().isCurrent();
    }

    private byte[] readContent() throws IOException {
        return Files.readAllBytes(directory.resolve(RaftFile.FILE_NAME));
    }

    @Test
    void onlyTheLastWriteOfThisBootIsCurrent() throws IOException {
        byte[] beforeEntry = readContent();
        appendEntry(4, 1);
        byte[] beforeTerm = readContent();
        file.persistAndFlushTerm(RaftCodec.FACTORY
                .createRaftTermPersistentStateBuilder()
                .setTerm(7)
                .build());
        byte[] last = readContent();

        assertThat(List.of(isCurrentWith(beforeEntry), isCurrentWith(beforeTerm), isCurrentWith(last)))
                .containsExactly(false, false, true);
        assertThat(new RaftFile(directory, RaftFile.Syncer.FDATASYNC, createMarker("boot 2")).isCurrent())
                .isFalse();
        Files.write(runtimeDirectory.resolve("hopproof-log-" + "a".repeat(64)), new byte[0]);
        assertThat(reopenFile().isCurrent()).isFalse();
    }

    @Test
    void bothOutcomesOfAnInterruptedWriteAreCurrentUntilTheNextWrite() throws IOException {
        byte[] before = readContent();
        isSyncFailing.set(true);
        assertThatThrownBy(() -> appendEntry(4, 1)).isInstanceOf(IOException.class);
        byte[] after = readContent();
        byte[] torn = Arrays.copyOf(after, after.length - 5);

        assertThat(List.of(isCurrentWith(after), isCurrentWith(torn), isCurrentWith(before)))
                .containsOnly(true);
        try (RaftFile restarted = reopenFile()) {
            restarted.replaceImage(restarted.getImage());
        }
        assertThat(List.of(isCurrentWith(after), isCurrentWith(before))).containsOnly(false);
    }

    @Test
    void oldCopyStaysOldIfItsRecoveryIsInterrupted() throws IOException {
        byte[] old = readContent();
        appendEntry(4, 1);
        Path path = Files.write(directory.resolve(RaftFile.FILE_NAME), old);
        try (RaftFile restarted = reopenFile()) {
            // A directory in the file's path makes the replacement fail after the marker was written.
            Files.delete(path);
            Files.createDirectory(path);
            assertThatThrownBy(() -> restarted.replaceImage(RaftImage.EMPTY)).isInstanceOf(IOException.class);
            Files.delete(path);
        }

        assertThat(isCurrentWith(old)).isFalse();
    }

    @Test
    void truncationSurvivesARestart() throws IOException {
        file.truncateLogEntriesFrom(2);
        appendEntry(2, 5);

        assertThat(reopenFile().getImage().entries()).map(LogEntry::getTerm).containsExactly(1, 5);
    }

    private void takeSnapshot(long index, Callable<byte[]> encoder) throws IOException {
        file.persistSnapshotChunk(RaftCodec.FACTORY
                .createSnapshotChunkBuilder()
                .setIndex(index)
                .setTerm(1)
                .setGroupMembersView(RaftCodec.createMembers(0, List.of()))
                .setOperation(new DeferredSnapshot(encoder))
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .build());
    }

    /** Returns the snapshot's index, and then each entry's term, as a restart would find them now. */
    private List<Long> readAfterCrash() throws IOException {
        try (RaftFile reopened = reopenFile()) {
            assertThat(reopened.isCurrent()).isTrue();
            return Stream.concat(
                            Stream.of(reopened.getSnapshotIndex()),
                            reopened.getImage().entries().stream().map(entry -> (long) entry.getTerm()))
                    .toList();
        }
    }

    @Test
    void entriesAreDurableWhileAnotherThreadWritesASnapshotAndAfterwards() throws IOException {
        CompletableFuture<byte[]> encoded = new CompletableFuture<>();
        file.persistLogEntries(List.of(RaftCodec.createEntry(4, 1, new byte[40])));
        takeSnapshot(4, encoded::get);
        appendEntry(5, 1);
        appendEntry(6, 1);
        file.truncateLogEntriesFrom(6);
        appendEntry(6, 2);
        assertThat(readAfterCrash()).containsExactly(0L, 1L, 1L, 1L, 1L, 1L, 2L);

        encoded.complete(new byte[] {7});
        Polling.waitUntil(() -> {
            file.flush();
            return readAfterCrash().get(0) == 4;
        });
        appendEntry(7, 3);
        assertThat(readAfterCrash()).containsExactly(4L, 1L, 2L, 3L);
        assertThat(reopenFile().getImage().getSnapshotBytes()).containsExactly(7);
    }

    @Test
    void snapshotWaitsUntilThePreviousOneIsDurable() throws IOException {
        CompletableFuture<byte[]> second = new CompletableFuture<>();
        takeSnapshot(1, () -> new byte[1]);
        takeSnapshot(2, second::get);
        assertThat(readAfterCrash()).containsExactly(1L, 1L, 1L);
        second.complete(new byte[1]);
    }

    @Test
    void failedSnapshotKeepsTheOldFileAndFailsLaterWrites() throws IOException {
        takeSnapshot(1, () -> {
            throw new IOException("No space left on device");
        });
        assertThatThrownBy(() -> takeSnapshot(2, () -> new byte[1])).hasMessageContaining("No space left");
        assertThatThrownBy(() -> appendEntry(4, 1)).hasMessageContaining("No space left");
        assertThat(readAfterCrash()).containsExactly(0L, 1L, 1L, 1L);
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
    void noFlippedBitPassesForATornWrite() throws IOException {
        Path path = directory.resolve(RaftFile.FILE_NAME);
        byte[] original = Files.readAllBytes(path);
        for (int bit = 0; bit < original.length * Byte.SIZE; bit++) {
            byte[] damaged = original.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Files.write(path, damaged);

            assertThat(reopenFile().isIntact()).as("bit %d", bit).isFalse();
        }
    }

    @Test
    void overwrittenHeaderBeforeALaterRecordIsDamage() throws IOException {
        Path path = directory.resolve(RaftFile.FILE_NAME);
        int start = (int) Files.size(path);
        appendEntry(4, 1);
        appendEntry(5, 1);
        byte[] bytes = Files.readAllBytes(path);
        for (byte filler : new byte[] {0, 0x7F, -1}) {
            Arrays.fill(bytes, start, start + 30, filler);
            Files.write(path, bytes);

            assertThat(reopenFile().isIntact()).isFalse();
        }
    }

    @Test
    void lastWriteWithoutItsEndOrAnySectorIsTorn() throws IOException {
        Path path = directory.resolve(RaftFile.FILE_NAME);
        int start = (int) Files.size(path);
        byte[] operation = new byte[2000];
        new Random(1).nextBytes(operation);
        file.persistLogEntries(List.of(RaftCodec.createEntry(4, 1, operation)));
        file.flush();
        byte[] original = Files.readAllBytes(path);
        List<byte[]> tornFiles = new ArrayList<>();
        for (int length = start; length < original.length; length += length < start + 40 ? 1 : 97) {
            tornFiles.add(Arrays.copyOf(original, length));
        }
        for (int sector = start / 512 * 512; sector < original.length; sector += 512) {
            byte[] torn = original.clone();
            Arrays.fill(torn, Math.max(start, sector), Math.min(original.length, sector + 512), (byte) 0);
            tornFiles.add(torn);
        }
        for (byte[] torn : tornFiles) {
            Files.write(path, torn);

            assertThat(reopenFile().isIntact()).isTrue();
            assertThat(reopenFile().getImage().entries()).hasSize(3);
        }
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
