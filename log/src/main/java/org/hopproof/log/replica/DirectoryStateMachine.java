package org.hopproof.log.replica;

import io.microraft.statemachine.StateMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.net.Binary;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries on the Raft thread, stores their blocks and publishes the directories to the feed.
 *
 * <p>Building and hashing a directory takes time linear in its size. After a start, Raft commits all stored entries in
 * one task, during which a leader sends no heartbeat, so those entries share one directory. Every later block gets its
 * own, because a client may ask for the digest of any height that another replica has served.
 */
final class DirectoryStateMachine implements StateMachine {
    enum Query {
        HEIGHT
    }

    private interface Step<T> {
        T run() throws IOException;
    }

    private static final long MAX_BYTES_PER_SNAPSHOT = 48L << 20;

    private final DirectoryFeed feed;
    private final HistoryFile history;
    private final Consumer<Throwable> failureHandler;
    private final List<Block> unpublishedBlocks = new ArrayList<>();

    /** Entries whose prepared results were used, and that {@link #editor} has not executed. */
    private final List<byte[]> skippedEntries = new ArrayList<>();

    private PreparedReplay prepared = new PreparedReplay();
    private long preparedSnapshotIndex;
    private LongConsumer entryObserver = index -> {};
    private DirectoryEditor editor;
    private long lastStoredIndex;
    private Executor raftThread = Runnable::run;
    private long appliedByteCount;
    private volatile boolean isSnapshotDue;
    private boolean hasFailed;

    DirectoryStateMachine(DirectoryFeed feed, HistoryFile history, Consumer<Throwable> failureHandler) {
        this.feed = feed;
        this.history = history;
        this.failureHandler = failureHandler;
        editor = new DirectoryEditor(feed.getDirectory());
    }

    /** Executes the entries of {@code image} ahead of Raft, on the calling thread. Call it before Raft starts. */
    void prepareReplay(RaftImage image) {
        if (!image.entries().isEmpty()) {
            prepared = new PreparedReplay(
                    image.decodeSnapshot(feed.getDirectory().getFederation()), image.getCommandEntries());
            preparedSnapshotIndex = image.snapshot().getIndex();
        }
    }

    /** Calls {@code observer} with the index of each entry before it is applied. A test injects a failure there. */
    void setEntryObserver(LongConsumer observer) {
        entryObserver = observer;
    }

    /** Defers publishing the entries before {@code lastStoredIndex} to a later task of {@code raftThread}. */
    void startReplay(long lastStoredIndex, Executor raftThread) {
        this.lastStoredIndex = lastStoredIndex;
        this.raftThread = raftThread;
    }

    /** Returns whether the entries since the last snapshot are large enough to take one ahead of Raft's schedule. */
    boolean isSnapshotDue() {
        return isSnapshotDue;
    }

    /**
     * MicroRaft continues with the next entry, and with a snapshot, after an entry that throws. The first failure
     * therefore stops the replica, and every later step fails.
     */
    private <T> T runStep(long commitIndex, Step<T> step) {
        if (hasFailed) {
            throw new IllegalStateException("cannot continue at entry " + commitIndex + " after an earlier failure");
        }
        try {
            return step.run();
        } catch (IOException | RuntimeException | Error e) {
            hasFailed = true;
            failureHandler.accept(e);
            throw new IllegalStateException("cannot apply entry " + commitIndex, e);
        }
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
        return runStep(
                commitIndex,
                () -> operation == Query.HEIGHT ? readHeight() : applyEntry(commitIndex, (byte[]) operation));
    }

    private long readHeight() {
        publishBlocks();
        return feed.getDirectory().getHeight();
    }

    private List<Outcome> applyEntry(long commitIndex, byte[] entry) throws IOException {
        entryObserver.accept(commitIndex);
        boolean isPublishScheduled = !unpublishedBlocks.isEmpty();
        PreparedReplay.Result result = prepared.takeResult(entry);
        List<Outcome> outcomes = executeEntry(entry, result);
        // With a replica list that is older than Raft's voters, a leader would undo a replacement.
        if (result != null && result.directory() != null) {
            publishDirectory(result.directory());
        } else if (commitIndex >= lastStoredIndex || editor.hasChangedReplicas()) {
            publishBlocks();
        } else if (!isPublishScheduled) {
            // The commit index stays below lastStoredIndex if the leader has truncated this replica's log.
            raftThread.execute(this::publishBlocks);
        }
        return outcomes;
    }

    /** The feed shows the result after {@link #publishBlocks}. */
    private List<Outcome> executeEntry(byte[] entry, PreparedReplay.@Nullable Result result) throws IOException {
        appliedByteCount += entry.length;
        isSnapshotDue = appliedByteCount > MAX_BYTES_PER_SNAPSHOT;
        DirectoryEditor.Execution execution;
        if (result == null) {
            executeSkippedEntries();
            execution = editor.executeCommands(decodeEntry(entry));
        } else {
            skippedEntries.add(entry);
            execution = result.execution();
        }
        Block block = execution.block();
        if (block != null) {
            history.appendBlock(block);
            unpublishedBlocks.add(block);
        }
        return execution.outcomes();
    }

    private void publishBlocks() {
        if (!hasFailed && !unpublishedBlocks.isEmpty()) {
            executeSkippedEntries();
            publishDirectory(editor.build());
        }
    }

    private void publishDirectory(Directory directory) {
        if (!unpublishedBlocks.isEmpty()) {
            feed.publishBlocks(directory, unpublishedBlocks);
        }
        resetEditor();
    }

    private void executeSkippedEntries() {
        skippedEntries.forEach(entry -> editor.executeCommands(decodeEntry(entry)));
        skippedEntries.clear();
    }

    private void resetEditor() {
        unpublishedBlocks.clear();
        skippedEntries.clear();
        editor = new DirectoryEditor(feed.getDirectory());
    }

    static byte[] encodeEntry(List<Command> commands) {
        return Binary.encode(output -> Binary.writeList(output, commands, Command::writeTo));
    }

    static List<Command> decodeEntry(byte[] entry) {
        return Binary.decode(entry, input -> Binary.readList(input, Command::readFrom));
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        chunkConsumer.accept(runStep(commitIndex, () -> {
            publishBlocks();
            history.syncFiles();
            return Binary.encode(feed.getDirectory()::writeTo);
        }));
        appliedByteCount = 0;
        isSnapshotDue = false;
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        runStep(commitIndex, () -> {
            if (commitIndex != preparedSnapshotIndex) {
                prepared = new PreparedReplay();
            }
            feed.publishSnapshot(Binary.decode((byte[]) chunks.get(0), Directory::readFrom));
            resetEditor();
            return editor;
        });
    }

    @Override
    public Object getNewTermOperation() {
        return encodeEntry(List.of());
    }
}
