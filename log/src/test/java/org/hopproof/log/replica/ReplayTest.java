package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.directory.StateHasher;
import org.hopproof.log.head.DirectoryBuilder;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.storage.DeferredSnapshot;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.RaftCodec;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.DirectoryUpdate;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replay of stored entries after a start. Entry N lists ASN N, and the feed has a digest for each directory built. */
class ReplayTest {
    private static final int STORED_COUNT = 200;

    private final SigningKey federationKey = SigningKey.generate();
    private final Directory empty = Directory.createEmpty(Federation.of(federationKey.getPublicKey(), List.of()));
    private final List<Runnable> queuedTasks = new ArrayList<>();
    private HistoryFile history;
    private DirectoryFeed feed;
    private LogStateMachine stateMachine;

    @BeforeEach
    void startReplay(@TempDir Path dataDirectory) throws IOException {
        history = new HistoryFile(dataDirectory, federationKey.getPublicKey());
        feed = new DirectoryFeed(empty, history);
        stateMachine = new LogStateMachine(feed, history, new CiphertextStore(dataDirectory), failure -> {});
        stateMachine.startReplay(STORED_COUNT, queuedTasks::add);
    }

    @AfterEach
    void closeHistory() throws IOException {
        history.close();
    }

    private List<Command> createEntry(int index) {
        return Commands.listAsns(empty, federationKey, index);
    }

    private void commitEntries(int firstIndex, int lastIndex) {
        for (int index = firstIndex; index <= lastIndex; index++) {
            stateMachine.runOperation(index, EntryCodec.encodeEntry(createEntry(index)));
        }
    }

    /** Builds one directory for each entry. */
    private Directory buildExpectedDirectory(int lastIndex) {
        Directory directory = empty;
        for (int index = 1; index <= lastIndex; index++) {
            DirectoryEditor editor = new DirectoryEditor(directory);
            editor.executeCommands(createEntry(index));
            directory = editor.build();
        }
        return directory;
    }

    private static long[] listBuiltHeights(DirectoryFeed feed) {
        return LongStream.rangeClosed(1, feed.getDirectory().getHeight())
                .filter(height -> feed.findDigest(height) != null)
                .toArray();
    }

    @Test
    void eachReplicaBuildsOneDirectoryAfterAllReboot(@TempDir Path root) throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.listAsns(1, STORED_COUNT);
            group.readFrom(0);
            group.readFrom(1);
            byte[] expectedDigest = new StateHasher().computeDigest(group.readFrom(2));
            group.stop(0, 1, 2);
            group.reboot(0, 1, 2);
            group.start(0, 1, 2);

            for (int index = 0; index < 3; index++) {
                assertThat(new StateHasher().computeDigest(group.readFrom(index)))
                        .isEqualTo(expectedDigest);
                assertThat(listBuiltHeights(group.getReplica(index).feed)).containsExactly(STORED_COUNT);
            }
        }
    }

    @Test
    void storedEntriesShareOneDirectoryAndLaterEntriesDoNot() {
        commitEntries(1, STORED_COUNT + 2);
        queuedTasks.forEach(Runnable::run);

        assertThat(listBuiltHeights(feed)).containsExactly(STORED_COUNT, STORED_COUNT + 1, STORED_COUNT + 2);
        assertThat(feed.findDigest(STORED_COUNT))
                .isEqualTo(new StateHasher().computeDigest(buildExpectedDirectory(STORED_COUNT)));
        assertThat(history.getHeight()).isEqualTo(STORED_COUNT + 2);
    }

    @Test
    void clientAtAReplayedHeightGetsDeltas() throws IOException {
        commitEntries(1, STORED_COUNT);
        Directory known = buildExpectedDirectory(STORED_COUNT - 5);
        DirectoryUpdate response = feed.readChanges(known.getHeight()).update();

        assertThat(response.ancestor()).isEqualTo(known.getHead());
        assertThat(response.snapshot()).isEmpty();
        assertThat(new DirectoryBuilder().applyUpdate(known, response).getHead())
                .isEqualTo(feed.getDirectory().getHead());
    }

    @Test
    void truncatedLogIsPublishedByTheNextTask() {
        for (int lastIndex : new int[] {5, 10}) {
            commitEntries(lastIndex - 4, lastIndex);
            queuedTasks.remove(0).run();

            assertThat(feed.getDirectory().getHeight()).isEqualTo(lastIndex);
            assertThat(queuedTasks).isEmpty();
        }
    }

    @Test
    void changedReplicaListIsPublishedAtOnce() {
        List<HostRecord> replicas = List.of(
                new HostRecord(new Address("127.0.0.1", 1), Identity.generate().getFingerprint()));
        stateMachine.runOperation(
                1, EntryCodec.encodeEntry(List.of(Commands.setReplicas(empty, federationKey, replicas))));

        assertThat(feed.getDirectory().getFederation().replicas()).isEqualTo(replicas);
    }

    private void prepareEntries(int count) {
        List<LogEntry> entries = IntStream.rangeClosed(1, count)
                .mapToObj(index -> RaftCodec.createEntry(index, 1, EntryCodec.encodeEntry(createEntry(index))))
                .toList();
        stateMachine.prepareReplay(new RaftImage(1, RaftImage.EMPTY.snapshot(), entries, false));
    }

    /** Allocation stands for the work on the Raft thread, since it does not depend on the machine's load. */
    @Test
    void commitOfPreparedEntriesDoesNotExecuteThemAgain() {
        List<byte[]> entries = IntStream.range(0, 10)
                .mapToObj(index -> EntryCodec.encodeEntry(Commands.listAsns(
                        empty, federationKey, IntStream.rangeClosed(1, 4000).toArray())))
                .toList();
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        stateMachine.prepareReplay(RaftImage.createForced(1, 0, List.of(), new byte[0], entries));
        stateMachine.runOperation(1, entries.get(0));
        long startByteCount = threads.getCurrentThreadAllocatedBytes();
        for (int index = 2; index < entries.size(); index++) {
            stateMachine.runOperation(index, entries.get(index - 1));
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount).isLessThan(4L * entries.get(0).length);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7, STORED_COUNT})
    void preparedEntriesGiveTheSameDirectoryWhereverAQueryInterruptsThem(int queryIndex) {
        prepareEntries(STORED_COUNT);
        commitEntries(1, queryIndex);
        assertThat(stateMachine.runOperation(queryIndex, LogStateMachine.Query.APPLIED_INDEX))
                .isEqualTo((long) queryIndex);
        assertThat(feed.getDirectory().getSize()).isEqualTo(queryIndex);
        commitEntries(queryIndex + 1, STORED_COUNT + 1);

        assertThat(feed.findDigest(STORED_COUNT + 1))
                .isEqualTo(new StateHasher().computeDigest(buildExpectedDirectory(STORED_COUNT + 1)));
    }

    @Test
    void preparedEntriesThatTheLeaderReplacesHaveNoEffect() {
        prepareEntries(10);
        commitEntries(1, 5);
        stateMachine.runOperation(6, EntryCodec.encodeEntry(createEntry(7)));
        stateMachine.runOperation(7, EntryCodec.encodeEntry(createEntry(7)));
        queuedTasks.forEach(Runnable::run);

        assertThat(feed.getDirectory().getHeight()).isEqualTo(6);
        assertThat(feed.getDirectory().getSize()).isEqualTo(6);
        assertThat(feed.getDirectory().findIndex(6)).isNegative();
    }

    @Test
    void queryIncludesUnpublishedEntries() {
        commitEntries(1, 5);

        assertThat(stateMachine.runOperation(5, LogStateMachine.Query.APPLIED_INDEX))
                .isEqualTo(5L);
    }

    @Test
    void snapshotIncludesUnpublishedEntries() {
        commitEntries(1, 5);
        List<Object> chunks = new ArrayList<>();
        stateMachine.takeSnapshot(5, chunks::add);

        assertThat(chunks)
                .map(DeferredSnapshot::getBytes)
                .singleElement()
                .isEqualTo(Binary.encode(buildExpectedDirectory(5)::writeTo));
    }

    @Test
    void installedSnapshotReplacesUnpublishedEntries() {
        commitEntries(1, 5);
        stateMachine.installSnapshot(20, List.of(Binary.encode(buildExpectedDirectory(20)::writeTo)));
        queuedTasks.remove(0).run();
        assertThat(feed.getDirectory().getHeight()).isEqualTo(20);

        commitEntries(21, STORED_COUNT);
        assertThat(feed.getDirectory().getHead())
                .isEqualTo(buildExpectedDirectory(STORED_COUNT).getHead());
    }
}
