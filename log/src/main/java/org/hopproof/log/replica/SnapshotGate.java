package org.hopproof.log.replica;

import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/**
 * Holds a leader's snapshot back from Raft until this replica has stored the ciphertexts and the blocks that it covers.
 * Raft sends a dropped snapshot again. Confined to the Raft thread.
 *
 * <p>Another thread fetches them. Meanwhile the leader's offers become heartbeats: one of a newer snapshot would void the
 * one that is held, and without a response the leader may lose its majority.
 */
final class SnapshotGate implements AutoCloseable {
    private final HistoryFetcher historyFetcher;
    private final CiphertextFetcher ciphertextFetcher;
    private final Executor raftThread;
    private final Consumer<Throwable> failureHandler;
    private final ExecutorService fetchThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("log-snapshot-fetcher", true));
    private boolean isFetching;

    /** The snapshot whose ciphertexts and blocks were stored last. */
    private long fetchedIndex;

    SnapshotGate(
            HistoryFetcher historyFetcher,
            CiphertextFetcher ciphertextFetcher,
            Executor raftThread,
            Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        this.historyFetcher = historyFetcher;
        this.ciphertextFetcher = ciphertextFetcher;
        this.raftThread = raftThread;
    }

    /** Returns what Raft handles instead of {@code message}. If that is null, {@code retry} may later run on the Raft thread. */
    @Nullable
    RaftMessage filterMessage(RaftMessage message, HostRecord sender, Runnable retry) {
        if (!(message instanceof InstallSnapshotRequest request)) {
            return message;
        }
        if (isFetching) {
            return CatchUp.createHeartbeat(request);
        }
        SnapshotChunk snapshot = request.getSnapshotChunk();
        if (snapshot == null || snapshot.getIndex() == fetchedIndex) {
            return message;
        }
        isFetching = true;
        fetchThread.execute(() -> fetchContent(snapshot, sender, retry));
        return null;
    }

    private void fetchContent(SnapshotChunk snapshot, HostRecord sender, Runnable retry) {
        try {
            boolean isFetched = ciphertextFetcher.fetchSnapshotCiphertexts(snapshot, sender)
                    && historyFetcher.fetchSnapshotHistory(snapshot, sender);
            raftThread.execute(() -> {
                isFetching = false;
                if (isFetched) {
                    fetchedIndex = snapshot.getIndex();
                    retry.run();
                }
            });
        } catch (IOException | RuntimeException | Error e) {
            failureHandler.accept(e);
        }
    }

    @Override
    public void close() {
        fetchThread.shutdown();
    }
}
