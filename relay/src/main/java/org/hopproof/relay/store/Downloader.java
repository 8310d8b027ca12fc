package org.hopproof.relay.store;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Ticker;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.bundle.BundleFrames.Chunk;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Reads bundles in chunks. The bundles of one source take turns, and so do the sources, so a large bundle delays no small
 * one. A window bounds the unanswered reads, and with them the queue that bundles can cause at any bottleneck: transfers
 * take the spare bandwidth without a configured rate. Confined to the thread of the {@link BundleService}.
 */
final class Downloader {
    /** Called once for each {@link #startDownload}, unless the download is cancelled. */
    interface Listener {
        void onDownloaded(Download download, Bundle bundle);

        /** {@code isFault} is true if the source stalled, disconnected or sent bytes that were not signed. */
        void onFailed(Download download, int sourceId, boolean isFault);
    }

    /** 7 ms at 300 Mbit/s. */
    private static final int BASE_WINDOW_BYTES = 256 << 10;

    /** 64 Mbit/s from a distant source. */
    private static final int WINDOW_BYTES_PER_MILLISECOND = 8 << 10;

    /** A host keeps 64 reads of one bundle waiting. */
    private static final int MAX_WINDOW_BYTES = 60 * BundleFrames.CHUNK_LENGTH;

    /** The reads from all relays together. Hosts are not counted, or a member could stall the others' bundles. */
    private static final double MAX_WINDOW_COUNT = 4;

    private static final int MIN_READ_COST_BYTES = 4096;

    /** A source has stalled when its replies are queued, and it is this far behind its minimum rate. */
    static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The minimum rate of a near source. */
    static final long MAX_NANOS_PER_BYTE = 1_000;

    /** The minimum rate of a distant source: about what loss-based TCP reaches at 1% packet loss. */
    private static final int MIN_BYTES_PER_ROUND_TRIP = 16 << 10;

    /** The progress of one bundle, which survives a change of its source. */
    static class Download {
        final BundleHeader header;
        private @Nullable ByteBuf body;
        private @Nullable Source source;
        private int requestedOffset;
        private boolean hasEarlierSource;

        Download(BundleHeader header) {
            this.header = header;
        }

        boolean isRunning() {
            return source != null;
        }

        boolean hasStarted() {
            return requestedOffset > 0;
        }
    }

    private record Read(Download download, Chunk chunk, int costBytes, double windowShare, long sendNanos) {}

    private static final class Source {
        final int id;
        final LinkedHashSet<Download> downloads = new LinkedHashSet<>();

        /** The downloads with chunks left to request, in the order of their turns. */
        final LinkedHashSet<Download> turns = new LinkedHashSet<>();

        final ArrayDeque<Read> reads = new ArrayDeque<>();
        long roundTripNanos;
        int windowBytes;
        int unansweredBytes;
        long deadlineNanos;

        Source(int id) {
            this.id = id;
        }

        /**
         * After a reply that was not queued, the rate was limited by this relay's windows and not by the source. A host
         * has no minimum rate: it builds each bundle first, and delays only its own networks.
         */
        void extendDeadline(Read read, long nowNanos) {
            long nanosPerByte = Math.max(MAX_NANOS_PER_BYTE, roundTripNanos / MIN_BYTES_PER_ROUND_TRIP);
            boolean wasQueued = !BundlePeers.isHost(id) && nowNanos - read.sendNanos > 2 * roundTripNanos;
            long remainingNanos = wasQueued ? deadlineNanos - nowNanos + read.costBytes * nanosPerByte : STALL_NANOS;
            deadlineNanos = nowNanos + Math.min(STALL_NANOS, remainingNanos);
        }

        /**
         * Returns whether the incomplete {@code download} has nothing left to request or await. A chunk is dropped if it
         * overtakes its predecessor, as the late reply to a read that has timed out does.
         */
        boolean hasSkippedChunk(Download download) {
            return !turns.contains(download) && reads.stream().noneMatch(read -> read.download.equals(download));
        }

        /** An {@code offset} of -1 matches any. A host that has to build a bundle first replies out of order. */
        @Nullable
        Read removeRead(BundleHeader header, int offset) {
            for (Iterator<Read> iterator = reads.iterator(); iterator.hasNext(); ) {
                Read read = iterator.next();
                if (read.chunk.header().equals(header) && (offset < 0 || read.chunk.offset() == offset)) {
                    iterator.remove();
                    return read;
                }
            }
            return null;
        }
    }

    private final BundlePeers peers;
    private final Ticker ticker;
    private final Listener listener;
    private final Int2ObjectOpenHashMap<Source> sources = new Int2ObjectOpenHashMap<>();

    /** The relays that may have something to request, in the order of their turns. */
    private final LinkedHashSet<Source> readyRelays = new LinkedHashSet<>();

    private double usedWindowCount;

    Downloader(BundlePeers peers, Ticker ticker, Listener listener) {
        this.peers = peers;
        this.ticker = ticker;
        this.listener = listener;
    }

    /** Continues after the bytes that have arrived from any source. */
    void startDownload(Download download, int sourceId) {
        detachSource(download);
        Source source = sources.computeIfAbsent(sourceId, Source::new);
        // A source can inflate its round trip, which lowers its minimum rate.
        int roundTripMillis = Math.min(Timing.MAX_ROUND_TRIP_MILLIS, Math.max(0, peers.getRoundTripMillis(sourceId)));
        source.roundTripNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis);
        source.windowBytes =
                Math.min(MAX_WINDOW_BYTES, BASE_WINDOW_BYTES + WINDOW_BYTES_PER_MILLISECOND * roundTripMillis);
        download.source = source;
        download.hasEarlierSource = download.requestedOffset > 0;
        source.downloads.add(download);
        source.turns.add(download);
        sendReads(source);
    }

    void cancelDownload(Download download) {
        detachSource(download);
        if (download.body != null) {
            download.body.release();
            download.body = null;
        }
    }

    private static void detachSource(Download download) {
        if (download.source != null) {
            download.source.downloads.remove(download);
            download.source.turns.remove(download);
            download.source = null;
        }
        download.requestedOffset = download.body == null ? 0 : download.body.writerIndex();
    }

    private void sendReads(Source changed) {
        if (BundlePeers.isHost(changed.id)) {
            while (canRead(changed)) {
                sendRead(changed);
            }
        } else {
            readyRelays.add(changed);
        }
        while (usedWindowCount < MAX_WINDOW_COUNT && !readyRelays.isEmpty()) {
            Source source = removeFirst(readyRelays);
            if (canRead(source)) {
                sendRead(source);
                readyRelays.add(source);
            }
        }
    }

    private static <T> T removeFirst(Set<T> set) {
        T first = set.iterator().next();
        set.remove(first);
        return first;
    }

    private static boolean canRead(Source source) {
        return !source.turns.isEmpty() && source.unansweredBytes < source.windowBytes;
    }

    private void sendRead(Source source) {
        Download download = removeFirst(source.turns);
        Chunk chunk = new Chunk(download.header, download.requestedOffset);
        download.requestedOffset += chunk.getLength();
        if (download.requestedOffset < download.header.getBodyLength()) {
            source.turns.add(download);
        }
        if (source.reads.isEmpty()) {
            source.deadlineNanos = ticker.nanoTime() + STALL_NANOS;
        }
        int costBytes = Math.max(MIN_READ_COST_BYTES, chunk.getLength());
        double share = BundlePeers.isHost(source.id) ? 0 : (double) costBytes / source.windowBytes;
        source.reads.add(new Read(download, chunk, costBytes, share, ticker.nanoTime()));
        source.unansweredBytes += costBytes;
        usedWindowCount += share;
        peers.sendFrame(source.id, BundleFrames.createRead(chunk));
    }

    /** Handles the reply to a read: its bytes, or null if the source lacks the bundle. */
    void handleReply(int sourceId, BundleHeader header, int offset, @Nullable ByteBuf data) {
        Source source = sources.get(sourceId);
        Read read = source == null ? null : source.removeRead(header, data == null ? -1 : offset);
        if (source == null || read == null) {
            return;
        }
        source.unansweredBytes -= read.costBytes;
        usedWindowCount -= read.windowShare;
        source.extendDeadline(read, ticker.nanoTime());
        Download download = read.download;
        if (source.equals(download.source)) {
            if (data != null) {
                appendChunk(download, sourceId, offset, data);
            }
            if (data == null || (source.equals(download.source) && source.hasSkippedChunk(download))) {
                detachSource(download);
                listener.onFailed(download, sourceId, false);
            }
        }
        sendReads(source);
    }

    private void appendChunk(Download download, int sourceId, int offset, ByteBuf data) {
        ByteBuf body = download.body != null ? download.body : BundleStore.allocateBody(download.header);
        download.body = body;
        if (offset != body.writerIndex() || body.writeBytes(data).writerIndex() < download.header.getBodyLength()) {
            return;
        }
        if (download.header.verifyBody(body.nioBuffer())) {
            download.body = null;
            detachSource(download);
            listener.onDownloaded(download, new Bundle(download.header, body));
        } else {
            body.clear();
            if (download.hasEarlierSource) {
                startDownload(download, sourceId);
            } else {
                detachSource(download);
                listener.onFailed(download, sourceId, true);
            }
        }
    }

    /** Fails every download from the source. */
    void failSource(int sourceId) {
        Source source = sources.remove(sourceId);
        if (source != null) {
            source.reads.forEach(read -> usedWindowCount -= read.windowShare);
            List<Download> downloads = List.copyOf(source.downloads);
            downloads.forEach(Downloader::detachSource);
            downloads.forEach(download -> listener.onFailed(download, sourceId, true));
            sendReads(source);
        }
    }

    void failStalledSources() {
        long nowNanos = ticker.nanoTime();
        sources.values().stream()
                .filter(source -> !source.reads.isEmpty() && source.deadlineNanos - nowNanos <= 0)
                .toList()
                .forEach(source -> failSource(source.id));
    }
}
