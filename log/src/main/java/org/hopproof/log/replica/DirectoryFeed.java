package org.hopproof.log.replica;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.StateHasher;
import org.hopproof.log.head.FeedView;
import org.hopproof.log.head.RecentDeltas;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.LostRegisters;
import org.hopproof.log.register.RegisterTable;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.wire.DirectoryUpdate;
import org.hopproof.net.Binary;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * A replica's current state, with the recent deltas and one snapshot already encoded, so that serving a sync takes no
 * lock, and no work for each block. One thread publishes; any thread reads.
 */
final class DirectoryFeed {
    private static final int MAX_DIGEST_COUNT = 16_384;

    /** {@code update} leads to the directory of {@code state}. */
    record Read(LogState state, DirectoryUpdate update) {}

    private record Snapshot(long height, byte[] encoded) {}

    volatile LostRegisters lostRegisters = LostRegisters.NONE;

    private final HistoryFile history;
    private final Object snapshotLock = new Object();
    private final NavigableMap<Long, CompletableFuture<Void>> waitersByIndex = new TreeMap<>();
    private final NavigableMap<Long, byte[]> digestsByHeight = new TreeMap<>();
    private final StateHasher hasher = new StateHasher();
    private volatile FeedView view;
    private Snapshot snapshot = new Snapshot(-1, new byte[0]);

    DirectoryFeed(Directory initial, HistoryFile history) {
        this.history = history;
        view = new FeedView(
                0,
                new LogState(initial, RegisterTable.EMPTY),
                RecentDeltas.createEmpty(initial.getHead()),
                hasher.computeDigest(initial));
    }

    FeedView getView() {
        return view;
    }

    LogState getState() {
        return view.state();
    }

    Directory getDirectory() {
        return view.state().directory();
    }

    /** Returns the Raft index of the current state. It counts private writes, so no member may learn it. */
    long getAppliedIndex() {
        return view.appliedIndex();
    }

    /** {@code blocks}, which may be none, lead from the current directory to that of {@code next}. */
    synchronized void publishEntries(long appliedIndex, LogState next, List<Block> blocks) {
        byte[] digest = blocks.isEmpty() ? view.directoryDigest() : recordDigest(next.directory());
        publishView(new FeedView(appliedIndex, next, view.deltas().withBlocks(blocks), digest));
    }

    synchronized void publishSnapshot(long appliedIndex, LogState next) {
        digestsByHeight.clear();
        publishView(new FeedView(
                appliedIndex,
                next,
                RecentDeltas.createEmpty(next.directory().getHead()),
                recordDigest(next.directory())));
    }

    private byte[] recordDigest(Directory directory) {
        byte[] digest = hasher.computeDigest(directory);
        digestsByHeight.put(directory.getHeight(), digest);
        if (digestsByHeight.size() > MAX_DIGEST_COUNT) {
            digestsByHeight.pollFirstEntry();
        }
        return digest;
    }

    private void publishView(FeedView next) {
        view = next;
        while (!waitersByIndex.isEmpty() && waitersByIndex.firstKey() <= next.appliedIndex()) {
            waitersByIndex.pollFirstEntry().getValue().complete(null);
        }
    }

    /** Returns the state digest at {@code height}, or null if this process has not recently been at that height. */
    synchronized byte @Nullable [] findDigest(long height) {
        return digestsByHeight.get(height);
    }

    /** Returns a future that completes, with this feed locked, once the state includes the entry at {@code index}. */
    synchronized CompletableFuture<Void> waitForIndex(long index) {
        return view.appliedIndex() >= index
                ? CompletableFuture.completedFuture(null)
                : waitersByIndex.computeIfAbsent(index, ignored -> new CompletableFuture<>());
    }

    /** May encode a snapshot or read the history, so it must not run on an event loop. */
    Read readChanges(long knownHeight) throws IOException {
        FeedView current = view;
        DirectoryUpdate deltas = current.findUpdate(knownHeight, 1);
        if (deltas != null) {
            return new Read(current.state(), deltas);
        }
        ChainHead ancestor = history.findHead(knownHeight);
        if (ancestor == null) {
            throw RpcException.createUnavailable("its history does not yet reach height " + knownHeight);
        }
        synchronized (snapshotLock) {
            current = view;
            Directory directory = current.state().directory();
            DirectoryUpdate tail = current.findUpdate(snapshot.height(), 4);
            if (tail == null || snapshot.height() < knownHeight) {
                snapshot = new Snapshot(directory.getHeight(), Binary.encode(directory::writeTo));
                tail = null;
            }
            return new Read(
                    current.state(),
                    new DirectoryUpdate(
                            ancestor,
                            directory.getHead(),
                            snapshot.encoded(),
                            tail == null ? Unpooled.EMPTY_BUFFER : tail.deltas()));
        }
    }
}
