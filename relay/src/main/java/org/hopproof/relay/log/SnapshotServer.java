package org.hopproof.relay.log;

import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.rpc.RpcException;

/*
 * Hosts take turns, with one chunk each. A chunk is in flight until its host asks for the next, or for CHUNK_MILLIS. The bytes in
 * flight are limited by a window, which bounds the queue that snapshots add to the relay's uplink. The window halves in each
 * tick in which lookups waited for bandwidth, and otherwise grows, so snapshots get what lookups leave, and a small floor.
 */
/** Serves snapshots of the relay's mirror in chunks. Not thread-safe. */
final class SnapshotServer {
    /** 28 ms at the 4.7 Gbit/s for which a relay is sized. */
    static final int MAX_WINDOW_BYTES = 16 << 20;

    static final int MIN_WINDOW_BYTES = 256 << 10;
    static final long TICK_MILLIS = 100;
    private static final long CHUNK_MILLIS = 500;
    private static final int MIN_CHUNK_LENGTH = 1 << 10;

    /** A turn of all waiting hosts takes this many windows, so it ends within seconds even if every host is slow. */
    private static final int WINDOWS_PER_TURN = 8;

    /** New downloads get a snapshot for this long, and a download has several times as long to finish. */
    private static final long REUSE_MILLIS = 60_000;

    private static final int MAX_SNAPSHOT_COUNT = 4;

    private static final class Snapshot {
        final ChainHead head;
        final CompletableFuture<byte[]> encoded;
        final long createdMillis;
        long usedMillis;

        Snapshot(ChainHead head, CompletableFuture<byte[]> encoded, long createdMillis) {
            this.head = head;
            this.encoded = encoded;
            this.createdMillis = createdMillis;
        }
    }

    private record Request(long height, byte[] snapshot, int offset, CompletableFuture<byte[]> response) {}

    private record SentChunk(int length, long sentMillis) {}

    private final LogProxy.Ports ports;
    private final BlockCache blocks;
    private final Clock clock;
    private final Deque<Snapshot> snapshots = new ArrayDeque<>();
    private final Int2ObjectLinkedOpenHashMap<Request> waitingByHost = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectLinkedOpenHashMap<SentChunk> inFlightByHost = new Int2ObjectLinkedOpenHashMap<>();
    private long inFlightBytes;
    private int windowBytes = MIN_WINDOW_BYTES;
    private long congestedMillis;
    private boolean isTicking;

    SnapshotServer(LogProxy.Ports ports, BlockCache blocks, Clock clock) {
        this.ports = ports;
        this.blocks = blocks;
        this.clock = clock;
    }

    private long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
    }

    CompletableFuture<byte[]> readChunk(int hostIndex, HeadProto.SnapshotRequest request) throws RpcException {
        Snapshot snapshot = request.getHeight() == 0 ? getNewestSnapshot() : getSnapshot(request.getHeight());
        snapshot.usedMillis = getNowMillis();
        if (!isTicking) {
            isTicking = true;
            congestedMillis = ports.getCongestedMillis();
            ports.scheduleTask(TICK_MILLIS, this::runTick);
        }
        return snapshot.encoded.thenCompose(
                encoded -> queueRequest(hostIndex, snapshot.head.height(), encoded, request.getOffset()));
    }

    private Snapshot getNewestSnapshot() throws RpcException {
        Snapshot newest = snapshots.peekLast();
        Directory directory = ports.getDirectory();
        if (newest != null
                && blocks.canExtend(newest.head)
                && (getNowMillis() - newest.createdMillis < REUSE_MILLIS || newest.head.equals(directory.getHead()))) {
            return newest;
        }
        if (!blocks.canExtend(directory.getHead())) {
            throw RpcException.createUnavailable("its blocks do not continue its mirror at " + directory.getHead());
        }
        if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
            snapshots.removeFirst();
        }
        Snapshot created = new Snapshot(
                directory.getHead(),
                ports.computeInBackground(() -> Binary.encode(directory::writeTo)),
                getNowMillis());
        snapshots.add(created);
        return created;
    }

    private Snapshot getSnapshot(long height) throws RpcException {
        return snapshots.stream()
                .filter(snapshot -> snapshot.head.height() == height)
                .reduce((older, newer) -> newer)
                .orElseThrow(() -> RpcException.createUnavailable("it no longer has the snapshot at height " + height));
    }

    private CompletableFuture<byte[]> queueRequest(int hostIndex, long height, byte[] snapshot, int offset) {
        if (offset < 0 || offset >= snapshot.length) {
            throw new BadInputException(
                    "offset " + offset + " is outside the snapshot of " + snapshot.length + " bytes");
        }
        Request request = new Request(height, snapshot, offset, new CompletableFuture<>());
        Request replaced = waitingByHost.put(hostIndex, request);
        if (replaced != null) {
            replaced.response()
                    .completeExceptionally(
                            new RpcException(RpcException.Code.OVERLOADED, "this host has asked for another chunk"));
        }
        releaseChunk(hostIndex);
        sendChunks();
        return request.response();
    }

    private void releaseChunk(int hostIndex) {
        SentChunk chunk = inFlightByHost.remove(hostIndex);
        inFlightBytes -= chunk == null ? 0 : chunk.length();
    }

    private void sendChunks() {
        while (inFlightBytes < windowBytes && !waitingByHost.isEmpty()) {
            int turnLength = WINDOWS_PER_TURN * windowBytes / (waitingByHost.size() + inFlightByHost.size());
            int hostIndex = waitingByHost.firstIntKey();
            Request request = waitingByHost.removeFirst();
            int remainingLength = request.snapshot().length - request.offset();
            int length = Math.min(
                    remainingLength, Math.max(MIN_CHUNK_LENGTH, Math.min(RelayMethod.PAGE_LENGTH, turnLength)));
            // No request follows the last chunk.
            if (length < remainingLength) {
                inFlightByHost.put(hostIndex, new SentChunk(length, getNowMillis()));
                inFlightBytes += length;
            }
            request.response()
                    .complete(HeadProto.SnapshotChunk.newBuilder()
                            .setHeight(request.height())
                            .setTotalLength(request.snapshot().length)
                            .setContent(UnsafeByteOperations.unsafeWrap(request.snapshot(), request.offset(), length))
                            .build()
                            .toByteArray());
        }
    }

    private void runTick() {
        long nowMillis = getNowMillis();
        long previousMillis = congestedMillis;
        congestedMillis = ports.getCongestedMillis();
        windowBytes = congestedMillis > previousMillis
                ? Math.max(MIN_WINDOW_BYTES, windowBytes / 2)
                : Math.min(MAX_WINDOW_BYTES, windowBytes + windowBytes / 4);
        while (!inFlightByHost.isEmpty()
                && nowMillis - inFlightByHost.get(inFlightByHost.firstIntKey()).sentMillis() >= CHUNK_MILLIS) {
            releaseChunk(inFlightByHost.firstIntKey());
        }
        sendChunks();
        snapshots.removeIf(snapshot -> nowMillis - snapshot.usedMillis > REUSE_MILLIS / 4);
        isTicking = !snapshots.isEmpty() || !inFlightByHost.isEmpty();
        if (isTicking) {
            ports.scheduleTask(TICK_MILLIS, this::runTick);
        } else {
            windowBytes = MIN_WINDOW_BYTES;
        }
    }
}
