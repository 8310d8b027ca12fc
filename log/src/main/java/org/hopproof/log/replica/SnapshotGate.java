package org.hopproof.log.replica;

import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.hopproof.net.HostRecord;

/**
 * Holds a leader's snapshot back from Raft until this replica has stored the ciphertexts and the blocks that it covers.
 * Raft sends a dropped snapshot again. Confined to the Raft thread.
 *
 * <p>An offer of a newer snapshot would void the one that is held. Offers are therefore dropped while another thread
 * fetches the ciphertexts, and the blocks are fetched on the Raft thread.
 */
final class SnapshotGate implements AutoCloseable {
    private final HistoryFetcher historyFetcher;
    private final CiphertextFetcher ciphertextFetcher;
    private final Executor raftThread;
    private final Consumer<Throwable> failureHandler;
    private final ExecutorService fetchThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("log-snapshot-fetcher", true));
    private boolean isFetching;

    /** The snapshot whose ciphertexts were stored last. */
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

    /** Returns whether Raft may handle {@code message} now. If not, it may later run {@code retry} on the Raft thread. */
    boolean admitMessage(RaftMessage message, HostRecord sender, Runnable retry) {
        if (!(message instanceof InstallSnapshotRequest request)) {
            return true;
        }
        SnapshotChunk snapshot = request.getSnapshotChunk();
        if (isFetching || snapshot == null) {
            return !isFetching;
        }
        if (snapshot.getIndex() != fetchedIndex) {
            isFetching = true;
            fetchThread.execute(() -> fetchCiphertexts(snapshot, sender, retry));
            return false;
        }
        try {
            return historyFetcher.fetchSnapshotHistory(snapshot, sender);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void fetchCiphertexts(SnapshotChunk snapshot, HostRecord sender, Runnable retry) {
        try {
            boolean isFetched = ciphertextFetcher.fetchSnapshotCiphertexts(snapshot, sender);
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
