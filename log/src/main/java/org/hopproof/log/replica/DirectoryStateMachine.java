package org.hopproof.log.replica;

import io.microraft.statemachine.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.storage.HistoryFile;

/** Applies committed entries on the Raft thread, stores their blocks and publishes each directory to the feed. */
final class DirectoryStateMachine implements StateMachine {
    enum Query {
        HEIGHT
    }

    private static final long MAX_BYTES_PER_SNAPSHOT = 48L << 20;

    private final DirectoryFeed feed;
    private final HistoryFile history;
    private final Consumer<Throwable> failureHandler;
    private long appliedByteCount;
    private volatile boolean isSnapshotDue;

    DirectoryStateMachine(DirectoryFeed feed, HistoryFile history, Consumer<Throwable> failureHandler) {
        this.feed = feed;
        this.history = history;
        this.failureHandler = failureHandler;
    }

    /** Returns whether the entries since the last snapshot are large enough to take one ahead of Raft's schedule. */
    boolean isSnapshotDue() {
        return isSnapshotDue;
    }

    /** MicroRaft would skip an entry that throws, so any failure stops the replica. */
    @Override
    public Object runOperation(long commitIndex, Object operation) {
        if (operation == Query.HEIGHT) {
            return feed.getDirectory().getHeight();
        }
        try {
            return executeEntry((byte[]) operation);
        } catch (IOException | RuntimeException | Error e) {
            failureHandler.accept(e);
            throw new IllegalStateException("cannot apply entry " + commitIndex, e);
        }
    }

    List<Outcome> executeEntry(byte[] entry) throws IOException {
        appliedByteCount += entry.length;
        isSnapshotDue = appliedByteCount > MAX_BYTES_PER_SNAPSHOT;
        DirectoryEditor editor = new DirectoryEditor(feed.getDirectory());
        DirectoryEditor.Execution execution = editor.executeCommands(decodeEntry(entry));
        Block block = execution.block();
        if (block != null) {
            history.appendBlock(block);
            feed.publishBlock(editor.build(), block);
        }
        return execution.outcomes();
    }

    static byte[] encodeEntry(List<Command> commands) {
        return Binary.encode(output -> Binary.writeList(output, commands, Command::writeTo));
    }

    static List<Command> decodeEntry(byte[] entry) {
        return Binary.decode(entry, input -> Binary.readList(input, Command::readFrom));
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        try {
            history.syncFiles();
        } catch (IOException e) {
            failureHandler.accept(e);
            throw new UncheckedIOException(e);
        }
        chunkConsumer.accept(Binary.encode(feed.getDirectory()::writeTo));
        appliedByteCount = 0;
        isSnapshotDue = false;
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        try {
            feed.publishSnapshot(Binary.decode((byte[]) chunks.get(0), Directory::readFrom));
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
            throw e;
        }
    }

    @Override
    public Object getNewTermOperation() {
        return encodeEntry(List.of());
    }
}
