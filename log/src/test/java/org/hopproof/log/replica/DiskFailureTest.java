package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.audit.LogHistory;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.log.wire.Method;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class DiskFailureTest {
    @TempDir
    Path root;

    @Test
    void stateMachineAppliesAndStoresNothingAfterAFailedWrite() throws IOException {
        SigningKey key = SigningKey.generate();
        Directory empty = Directory.createEmpty(Federation.of(key.getPublicKey(), List.of()));
        HistoryFile history = new HistoryFile(root, key.getPublicKey());
        DirectoryFeed feed = new DirectoryFeed(empty, history);
        List<Throwable> failures = new ArrayList<>();
        List<Runnable> tasks = new ArrayList<>();
        LogStateMachine stateMachine = new LogStateMachine(feed, history, new CiphertextStore(root), failures::add);
        stateMachine.startReplay(10, tasks::add);
        stateMachine.runOperation(1, EntryCodec.encodeEntry(Commands.listAsns(empty, key, 1)));
        history.close();

        assertThatThrownBy(() -> stateMachine.runOperation(2, EntryCodec.encodeEntry(Commands.listAsns(empty, key, 2))))
                .hasCauseInstanceOf(IOException.class);
        tasks.forEach(Runnable::run);

        assertThat(feed.getDirectory().findIndex(2)).isNegative();
        assertThatThrownBy(() -> stateMachine.takeSnapshot(2, chunk -> {})).hasMessageContaining("earlier failure");
        assertThatThrownBy(() -> stateMachine.runOperation(2, LogStateMachine.Query.APPLIED_INDEX))
                .hasMessageContaining("earlier failure");
        assertThat(failures).hasSize(1);
    }

    @Test
    void replicaWhoseSnapshotLacksAnEntryStopsAndRecoversFromTheOthers() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.listAsns(1, 4);
            Directory incomplete = group.readFrom(2);
            group.listAsns(5, 5);
            group.readFrom(2);
            group.stop(2);
            group.editImage(2, image -> RaftImages.replaceWithSnapshot(image, incomplete));
            group.listAsns(6, 8);
            group.start(2);

            assertThatThrownBy(() -> group.getReplica(2).whenStopped().get(90, TimeUnit.SECONDS))
                    .hasMessageContaining("differs from that of a majority");
            group.stop(2);
            group.start(2);
            assertThat(group.readFrom(2).getHead()).isEqualTo(group.readFrom(0).getHead());
            assertHistoryEquals(group, 2, group.readFrom(0));
        }
    }

    private static void assertHistoryEquals(TestGroup group, int index, Directory expected) throws IOException {
        TestGroup.waitUntil(
                "the history of replica " + index + " is complete",
                () -> group.getReplica(index).getStatus().historyHeight() == expected.getHeight());
        assertThat(LogHistory.load(group.getConfig(index).dataDirectory(), group.federation)
                        .getDirectory()
                        .getHead())
                .isEqualTo(expected.getHead());
    }

    private static void flipBit(Path file, IntUnaryOperator offsetForLength) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            int offset = offsetForLength.applyAsInt((int) content.length());
            content.seek(offset);
            int value = content.read();
            content.seek(offset);
            content.write(value ^ 1);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.002, 0.5, 0.999})
    void forcedRecoveryContinuesFromAHistoryThatIsLongerThanTheReadableLog(double damagedFraction) throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.listAsns(1, 20);
            group.stop(0);
            flipBit(group.getConfig(0).dataDirectory().resolve(RaftFile.FILE_NAME), length ->
                    (int) (damagedFraction * length));

            Directory forced = ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey);
            assertThat(forced.getSize()).isEqualTo(20);
            group.start(0);
            group.listAsns(21, 22);
            assertHistoryEquals(group, 0, group.readFrom(0));
        }
    }

    @Test
    void eachForcedRecoveryStartsAGenerationWithoutExhaustingTheTerms() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.listAsns(1, 1);
            group.stop(0);
            for (int generation = 1; generation <= 10; generation++) {
                flipBit(group.getConfig(0).dataDirectory().resolve(RaftFile.FILE_NAME), length -> 40);
                Directory forced = ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey);

                assertThat(forced.getGeneration()).isEqualTo(generation);
            }
            group.start(0);
            group.listAsns(2, 2);
            assertHistoryEquals(group, 0, group.readFrom(0));
        }
    }

    @Test
    void forcedRecoveryFromTheHistoryAloneSupersedesTheLogOfAnEarlierOne() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.stop(0, 1, 2);
            // Two runs put the term above the range from which a first forced recovery draws.
            ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey);
            ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey);
            group.reboot(1, 2);
            group.start(0, 1, 2);
            group.waitUntilReady();
            for (int asn = 1; asn <= 2; asn++) {
                group.stop(1);
                group.listAsns(asn, asn);
                group.readFrom(0);
                group.stop(0, 2);
                group.eraseDisk(2);
                flipBit(group.getConfig(0).dataDirectory().resolve(RaftFile.FILE_NAME), length -> 40);
                Directory forced = ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey);
                group.reboot(1);
                group.start(0, 1, 2);
                group.waitUntilReady();

                assertThat(forced.getSize()).isEqualTo(asn);
                assertThat(group.readFrom(1).getHead()).isEqualTo(forced.getHead());
            }
        }
    }

    @Test
    void forcedRecoveryRefusesToDropTheBlocksAfterADamagedOne() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.listAsns(1, 9);
            group.stop(0);
            Path directory = group.getConfig(0).dataDirectory();
            Path history = directory.resolve(HistoryFile.FILE_NAME);
            byte[] intact = Files.readAllBytes(history);
            flipBit(directory.resolve(RaftFile.FILE_NAME), length -> 40);
            flipBit(history, length -> length / 2);
            byte[] damaged = Files.readAllBytes(history);

            assertThatThrownBy(() -> ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey))
                    .hasMessageContainingAll("block 5 ", "up to 9");
            assertThat(history).hasBinaryContent(damaged);

            // The manual's repair, from the shorter history of another replica.
            Files.write(history, Arrays.copyOf(intact, 2 * intact.length / 3), StandardOpenOption.WRITE);
            assertThat(ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey)
                            .getSize())
                    .isEqualTo(9);
        }
    }

    @Test
    void forcedRecoveryKeepsTheBlocksWhoseIndexEntriesAreDamaged() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.listAsns(1, 9);
            group.stop(0);
            Path directory = group.getConfig(0).dataDirectory();
            flipBit(directory.resolve(RaftFile.FILE_NAME), length -> 40);
            for (int height : new int[] {1, 2, 5, 6, 7}) {
                flipBit(directory.resolve("history.index"), length -> height * Long.BYTES - 1);
            }

            assertThat(ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey)
                            .getSize())
                    .isEqualTo(9);
        }
    }

    @Test
    void forcedRecoveryContinuesBeforeADamagedBlockOnceTheHistoryIsTruncated() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.listAsns(1, 9);
            group.stop(0);
            Path directory = group.getConfig(0).dataDirectory();
            Path history = directory.resolve(HistoryFile.FILE_NAME);
            flipBit(directory.resolve(RaftFile.FILE_NAME), length -> 40);
            flipBit(history, length -> length / 2);
            String message = assertThrows(
                            BadInputException.class,
                            () -> ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey))
                    .getMessage();
            try (RandomAccessFile content = new RandomAccessFile(history.toFile(), "rw")) {
                content.setLength(Long.parseLong(message.replaceAll(".* truncate it to (\\d+) bytes.*", "$1")));
            }

            assertThat(ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey)
                            .getSize())
                    .isEqualTo(4);
        }
    }

    @Test
    void forcedRecoveryFromAReplicaWithoutHistoryKeepsThatOfAnother() throws IOException {
        try (TestGroup group = new TestGroup(
                root, 3, new LogReplica.Internals(10, RecoveryRule::decideSafely, RaftFile.Syncer.FDATASYNC))) {
            group.listAsns(1, 25);
            group.readFrom(0);
            group.stop(0);
            group.listAsns(26, 27);
            group.readFrom(1);
            group.stop(1, 2);
            Files.delete(group.getConfig(0).dataDirectory().resolve(HistoryFile.FILE_NAME));
            group.saveFederation(0, 1);
            ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey);
            group.reboot(1);
            group.start(0, 1);
            group.listAsns(31, 32);

            Directory expected = group.readFrom(0);
            assertThat(expected.getSize()).isEqualTo(27);
            group.readFrom(1);
            assertHistoryEquals(group, 1, expected);
            assertHistoryEquals(group, 0, expected);
        }
    }

    @Test
    void blocksThatAreDamagedAtDifferentHeightsOnAllReplicasAreRepaired() throws IOException {
        try (TestGroup group = new TestGroup(
                root, 3, new LogReplica.Internals(10, RecoveryRule::decideSafely, RaftFile.Syncer.FDATASYNC))) {
            group.listAsns(1, 60);
            IntStream.range(0, 3).forEach(group::readFrom);
            Directory expected = group.readFrom(0);
            group.stop(0, 1, 2);
            for (int index = 0; index < 3; index++) {
                int fifthCount = index + 1;
                Path directory = group.getConfig(index).dataDirectory();
                flipBit(directory.resolve(HistoryFile.FILE_NAME), length -> fifthCount * length / 5);
                group.cutLinks(index, 0, 1, 2);
            }
            group.start(0, 1, 2);
            for (int index = 0; index < 3; index++) {
                assertThat(group.getReplica(index).history.readBlocks(1)).hasSizeLessThan(60);
            }
            group.healLinks();

            for (int index = 0; index < 3; index++) {
                assertHistoryEquals(group, index, expected);
            }
        }
    }

    @Test
    void requestsToAReplicaWithAHungDiskFailWhileTheDiskStillHangs() throws Exception {
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        CompletableFuture<Void> hang = new CompletableFuture<>();
        AtomicBoolean isHung = new AtomicBoolean();
        RaftFile.Syncer syncer = channel -> {
            if (isHung.get()) {
                hang.complete(null);
                resumption.join();
            }
        };
        try (TestGroup group =
                new TestGroup(root, 1, new LogReplica.Internals(8192, RecoveryRule::decideSafely, syncer))) {
            group.listAsns(1, 1);
            ReplicaSession session =
                    new ReplicaSession(group.getReplica(0), group.records.get(0).fingerprint());
            isHung.set(true);
            try {
                CompletableFuture<?> append = session.handleRequest(
                        Method.PROPOSE,
                        Proposal.of(0, List.of(new LogRequest.Append(group.createListing(2))))
                                .toBytes());
                hang.get(90, TimeUnit.SECONDS);
                CompletableFuture<?> status = session.handleRequest(Method.STATUS, new byte[0]);

                assertThatThrownBy(() -> append.get(90, TimeUnit.SECONDS)).hasMessageContaining("blocked");
                assertThatThrownBy(() -> status.get(90, TimeUnit.SECONDS)).hasMessageContaining("blocked");
            } finally {
                resumption.complete(null);
            }
        }
    }
}
