package org.hopproof.log.replica;

import io.microraft.statemachine.StateMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.hopproof.log.directory.Block;
import org.hopproof.log.register.LogEditor;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.register.LogState;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.storage.DeferredSnapshot;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.log.wire.SnapshotCodec;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries on the Raft thread, stores their blocks and ciphertexts, and publishes the states to the feed.
 *
 * <p>Building a directory takes time linear in its size. After a start, Raft commits all stored entries in
 * one task, during which a leader sends no heartbeat, so those entries share one directory. Every later block gets its
 * own, because a client may ask for the digest of any height that another replica has served.
 */
final class LogStateMachine implements StateMachine {
    enum Query {
        APPLIED_INDEX
    }

    private interface Step<T> {
        T run() throws IOException;
    }

    private static final long MAX_BYTES_PER_SNAPSHOT = 48L << 20;

    private final DirectoryFeed feed;
    private final HistoryFile history;
    private final CiphertextStore ciphertexts;
    private final Consumer<Throwable> failureHandler;
    private final List<Block> unpublishedBlocks = new ArrayList<>();

    /** Entries whose prepared results were used, and that {@link #editor} has not executed. */
    private final List<byte[]> skippedEntries = new ArrayList<>();

    private PreparedReplay prepared = new PreparedReplay();
    private long preparedSnapshotIndex;
    private LongConsumer entryObserver = index -> {};
    private LogEditor editor;
    private long appliedIndex;
    private long lastStoredIndex;
    private Executor raftThread = Runnable::run;
    private long appliedByteCount;
    private volatile boolean isSnapshotDue;
    private boolean hasFailed;

    LogStateMachine(
            DirectoryFeed feed, HistoryFile history, CiphertextStore ciphertexts, Consumer<Throwable> failureHandler) {
        this.ciphertexts = ciphertexts;
        this.feed = feed;
        this.history = history;
        this.failureHandler = failureHandler;
        editor = new LogEditor(feed.getState());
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
                () -> operation == Query.APPLIED_INDEX
                        ? readAppliedIndex()
                        : applyEntry(commitIndex, (byte[]) operation));
    }

    /** The commit index would not do: it may be that of a membership change, which no state machine sees. */
    private long readAppliedIndex() {
        publishEntries();
        return appliedIndex;
    }

    private List<LogRequest.Result> applyEntry(long commitIndex, byte[] entry) throws IOException {
        entryObserver.accept(commitIndex);
        boolean isPublishScheduled = hasUnpublishedEntries();
        PreparedReplay.Result result = prepared.takeResult(entry);
        List<LogRequest.Result> results = executeEntry(entry, result);
        appliedIndex = commitIndex;
        // With a replica list that is older than Raft's voters, a leader would undo a replacement.
        if (result != null && result.state() != null) {
            publishState(result.state());
        } else if (commitIndex >= lastStoredIndex || editor.hasChangedReplicas()) {
            publishEntries();
        } else if (!isPublishScheduled) {
            // The commit index stays below lastStoredIndex if the leader has truncated this replica's log.
            raftThread.execute(this::publishEntries);
        }
        return results;
    }

    /** The feed shows the result after {@link #publishEntries}. */
    private List<LogRequest.Result> executeEntry(byte[] entry, PreparedReplay.@Nullable Result result)
            throws IOException {
        appliedByteCount += entry.length;
        isSnapshotDue = appliedByteCount > MAX_BYTES_PER_SNAPSHOT;
        LogEditor.Execution execution;
        if (result == null) {
            executeSkippedEntries();
            execution = editor.executeEntry(EntryCodec.decodeEntry(entry));
        } else {
            skippedEntries.add(entry);
            execution = result.execution();
        }
        Block block = execution.block();
        if (block != null) {
            history.appendBlock(block);
            unpublishedBlocks.add(block);
        }
        execution.ciphertexts().forEach(ciphertext -> ciphertexts.addCiphertext(ciphertext.hash(), ciphertext.bytes()));
        return execution.results();
    }

    private boolean hasUnpublishedEntries() {
        return appliedIndex != feed.getAppliedIndex();
    }

    private void publishEntries() {
        if (!hasFailed && hasUnpublishedEntries()) {
            executeSkippedEntries();
            publishState(editor.build());
        }
    }

    private void publishState(LogState state) {
        feed.publishEntries(appliedIndex, state, unpublishedBlocks);
        resetEditor();
    }

    private void executeSkippedEntries() {
        skippedEntries.forEach(entry -> editor.executeEntry(EntryCodec.decodeEntry(entry)));
        skippedEntries.clear();
    }

    private void resetEditor() {
        unpublishedBlocks.clear();
        skippedEntries.clear();
        editor = new LogEditor(feed.getState());
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        chunkConsumer.accept(runStep(commitIndex, () -> {
            publishEntries();
            LogState state = feed.getState();
            return new DeferredSnapshot(() -> encodeSnapshot(state));
        }));
        appliedByteCount = 0;
        isSnapshotDue = false;
    }

    /** Runs on any thread. The Raft file starts it only once the previous snapshot is durable. */
    private byte[] encodeSnapshot(LogState state) throws IOException {
        try {
            history.syncFiles();
            ciphertexts.flush();
            ciphertexts.startGeneration(state.registers().listRegisters());
            return SnapshotCodec.encodeState(state);
        } catch (IOException | RuntimeException | Error e) {
            failureHandler.accept(e);
            throw e;
        }
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        runStep(commitIndex, () -> {
            if (commitIndex != preparedSnapshotIndex) {
                prepared = new PreparedReplay();
            }
            LogState state = SnapshotCodec.decodeState(DeferredSnapshot.getBytes(chunks.get(0)));
            ciphertexts.startGeneration(state.registers().listRegisters());
            appliedIndex = commitIndex;
            feed.publishSnapshot(commitIndex, state);
            resetEditor();
            return editor;
        });
    }

    @Override
    public Object getNewTermOperation() {
        return EntryCodec.joinRequests(List.of());
    }
}
