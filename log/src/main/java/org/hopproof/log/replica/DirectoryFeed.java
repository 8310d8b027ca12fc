package org.hopproof.log.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.StateHasher;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.wire.SyncResponse;
import org.hopproof.net.Binary;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * A replica's current directory, with the recent deltas and one snapshot already encoded, so that serving a sync
 * encodes and copies nothing. One thread publishes; any thread reads.
 */
final class DirectoryFeed {
    private static final long MAX_RECENT_BYTE_COUNT = 16L << 20;
    private static final int MAX_RECENT_COUNT = 16_384;
    private static final int SNAPSHOT_BYTES_PER_ASN = 160;
    private static final byte[] NO_SNAPSHOT = {};

    /** {@code startOffset} is the total length of all earlier deltas. */
    private record RecentDelta(ChainHead previous, long startOffset, byte[] encoded) {}

    private record Snapshot(long height, byte[] encoded) {}

    private final HistoryFile history;
    private final Object snapshotLock = new Object();
    private final NavigableMap<Long, RecentDelta> recentByPreviousHeight = new TreeMap<>();
    private final NavigableMap<Long, CompletableFuture<Void>> waitersByHeight = new TreeMap<>();
    private final NavigableMap<Long, byte[]> digestsByHeight = new TreeMap<>();
    private final StateHasher hasher = new StateHasher();
    private volatile Directory directory;
    private long endOffset;
    private Snapshot snapshot = new Snapshot(-1, NO_SNAPSHOT);

    DirectoryFeed(Directory initial, HistoryFile history) {
        this.directory = initial;
        this.history = history;
    }

    Directory getDirectory() {
        return directory;
    }

    /** {@code blocks} lead from the current directory to {@code next}. */
    synchronized void publishBlocks(Directory next, List<Block> blocks) {
        ChainHead previous = directory.getHead();
        for (Block block : blocks) {
            byte[] encoded = Binary.encode(block.toDelta()::writeTo);
            recentByPreviousHeight.put(previous.height(), new RecentDelta(previous, endOffset, encoded));
            endOffset += encoded.length;
            previous = block.head();
        }
        while (recentByPreviousHeight.size() > MAX_RECENT_COUNT
                || endOffset - recentByPreviousHeight.firstEntry().getValue().startOffset() > MAX_RECENT_BYTE_COUNT) {
            recentByPreviousHeight.pollFirstEntry();
        }
        publishDirectory(next);
    }

    synchronized void publishSnapshot(Directory next) {
        recentByPreviousHeight.clear();
        digestsByHeight.clear();
        publishDirectory(next);
    }

    private void publishDirectory(Directory next) {
        directory = next;
        digestsByHeight.put(next.getHeight(), hasher.computeDigest(next));
        if (digestsByHeight.size() > MAX_RECENT_COUNT) {
            digestsByHeight.pollFirstEntry();
        }
        while (!waitersByHeight.isEmpty() && waitersByHeight.firstKey() <= next.getHeight()) {
            waitersByHeight.pollFirstEntry().getValue().complete(null);
        }
    }

    /** Returns the state digest at {@code height}, or null if this process has not recently been at that height. */
    synchronized byte @Nullable [] findDigest(long height) {
        return digestsByHeight.get(height);
    }

    /** Returns a future that completes, with this feed locked, once the directory has reached {@code height}. */
    synchronized CompletableFuture<Void> waitForHeight(long height) {
        return directory.getHeight() >= height
                ? CompletableFuture.completedFuture(null)
                : waitersByHeight.computeIfAbsent(height, ignored -> new CompletableFuture<>());
    }

    /** May encode a snapshot or read the history, so it must not run on an event loop. */
    SyncResponse createResponse(long knownHeight) throws IOException {
        SyncResponse deltas = findResponse(knownHeight, SNAPSHOT_BYTES_PER_ASN);
        if (deltas != null) {
            return deltas;
        }
        ChainHead ancestor = history.findHead(knownHeight);
        if (ancestor == null) {
            throw RpcException.createUnavailable("its history does not yet reach height " + knownHeight);
        }
        synchronized (snapshotLock) {
            SyncResponse tail =
                    snapshot.height() < 0 ? null : findResponse(snapshot.height(), SNAPSHOT_BYTES_PER_ASN / 4);
            if (tail != null && snapshot.height() >= knownHeight) {
                return new SyncResponse(ancestor, tail.head(), snapshot.encoded(), tail.deltas());
            }
            Directory current = directory;
            snapshot = new Snapshot(current.getHeight(), Binary.encode(current::writeTo));
            return new SyncResponse(ancestor, current.getHead(), snapshot.encoded(), List.of());
        }
    }

    /** Returns the deltas after {@code height}, or null if they are gone or exceed {@code maxBytesPerAsn}. */
    private synchronized @Nullable SyncResponse findResponse(long height, long maxBytesPerAsn) {
        ChainHead head = directory.getHead();
        if (height >= head.height()) {
            return new SyncResponse(head, head, NO_SNAPSHOT, List.of());
        }
        RecentDelta first = recentByPreviousHeight.get(height);
        if (first == null || endOffset - first.startOffset() > maxBytesPerAsn * directory.getSize()) {
            return null;
        }
        List<byte[]> deltas = new ArrayList<>();
        recentByPreviousHeight.tailMap(height).values().forEach(delta -> deltas.add(delta.encoded()));
        return new SyncResponse(first.previous(), head, NO_SNAPSHOT, deltas);
    }
}
