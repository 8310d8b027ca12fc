package org.hopproof.leaks;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.hopproof.core.path.Update;
import org.hopproof.verifier.WatchedTable;
import org.hopproof.verifier.WatchedTable.RouteReport;
import org.jspecify.annotations.Nullable;

/**
 * The changes on their way from the verifiers' threads to the indexes, encoded in large chunks: the collector would
 * trace a linked queue on one thread, and pause the host for the whole backlog. The listeners are thread-safe, and
 * hold the lock only to append. One thread applies the changes.
 */
final class ChangeQueue {
    private static final int CHUNK_BYTES = 1 << 16;

    private static final int BYTES_PER_CHANGE = 21;

    /** The prefix of a queued route and the reference to its client's name. */
    private static final int BYTES_PER_ROUTE = 32;

    /** Bounds the reports past the memory limit. The ids of those that are not indexed take under 1 MB. */
    private static final int MAX_REPLACEMENT_COUNT = 16_384;

    private enum Type {
        LEAK,
        OMITTED_LEAK,
        LEAK_HOLD,
        LEAK_LAPSE,
        LEAK_END,
        STALE_MARK,
        SESSION_END,
        MALFORMED
    }

    private static final Type[] TYPES = Type.values();

    /** {@code clientNames} has an element for each change with a route. */
    private record Chunk(ByteBuf changes, Queue<String> clientNames) {}

    private final IntFunction<LeakIndex> indexesByAsn;
    private final AtomicLong queuedBytes = new AtomicLong();

    /**
     * The ended leaks that no report has followed. Each admits one, since a route's replacement arrives before its end is
     * applied, and may have another id or session.
     */
    private final AtomicInteger replacementCount = new AtomicInteger();

    private final LongPredicate hasCapacity;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();

    /** These belong to the thread that applies the changes. A session's end is applied one route at a time. */
    private @Nullable Chunk currentChunk;

    private LongArrayList endingRouteIds = new LongArrayList();
    private long endingSessionId;
    private int endingAsn;

    /** While {@code hasCapacity} is false for {@link #getQueuedBytes}, only the ids of a reported leak are queued. */
    ChangeQueue(IntFunction<LeakIndex> indexesByAsn, LongPredicate hasCapacity) {
        this.indexesByAsn = indexesByAsn;
        this.hasCapacity = hasCapacity;
    }

    /** Returns the memory of the queued changes. */
    long getQueuedBytes() {
        return queuedBytes.get();
    }

    /**
     * While {@code acceptsLeak} is false, the verifier reports a new leak only for one that has ended. It counts the others in
     * {@code omittedCount}.
     */
    WatchedTable.Listener createListener(int asn, BooleanSupplier acceptsLeak, AtomicLong omittedCount) {
        return new WatchedTable.Listener() {
            @Override
            public boolean acceptsLeak() {
                return replacementCount.get() > 0 || acceptsLeak.getAsBoolean();
            }

            @Override
            public void onOmittedLeaks(int difference) {
                omittedCount.addAndGet(difference);
            }

            @Override
            public void onLeakStart(RouteReport leak) {
                replacementCount.updateAndGet(count -> Math.max(0, count - 1));
                if (hasCapacity.test(getQueuedBytes())) {
                    appendRoute(Type.LEAK, asn, leak);
                } else {
                    appendChange(Type.OMITTED_LEAK, asn, leak.sessionId(), leak.routeId());
                }
            }

            @Override
            public void onLeakEnd(long sessionId, long routeId) {
                appendChange(Type.LEAK_END, asn, sessionId, routeId);
                replacementCount.updateAndGet(count -> Math.min(MAX_REPLACEMENT_COUNT, count + 1));
            }

            @Override
            public void onLeakHold(long sessionId, long routeId) {
                appendChange(Type.LEAK_HOLD, asn, sessionId, routeId);
            }

            @Override
            public void onStaleMark(long sessionId, boolean isSet) {
                appendChange(Type.STALE_MARK, asn, sessionId, isSet ? 1 : 0);
            }

            @Override
            public void onLeakLapse(long sessionId, long routeId) {
                appendChange(Type.LEAK_LAPSE, asn, sessionId, routeId);
            }

            @Override
            public void onLapseEnd(long sessionId, long routeId) {
                onLeakEnd(sessionId, routeId);
            }

            @Override
            public void onSessionEnd(long sessionId) {
                appendChange(Type.SESSION_END, asn, sessionId, 0);
            }

            @Override
            public void onMalformedRoute(RouteReport route) {
                if (hasCapacity.test(getQueuedBytes())) {
                    appendRoute(Type.MALFORMED, asn, route);
                }
            }
        };
    }

    private synchronized Chunk appendChange(Type type, int asn, long sessionId, long routeId) {
        Chunk chunk = chunks.peekLast();
        if (chunk == null || chunk.changes().writerIndex() >= CHUNK_BYTES) {
            chunk = new Chunk(Unpooled.buffer(chunk == null ? 1024 : CHUNK_BYTES + 1024), new ArrayDeque<>());
            chunks.add(chunk);
        }
        chunk.changes()
                .writeByte(type.ordinal())
                .writeInt(asn)
                .writeLong(sessionId)
                .writeLong(routeId);
        queuedBytes.addAndGet(BYTES_PER_CHANGE);
        return chunk;
    }

    private synchronized void appendRoute(Type type, int asn, RouteReport report) {
        Chunk chunk = appendChange(type, asn, report.sessionId(), report.routeId());
        chunk.clientNames().add(report.clientName());
        Update route = report.route();
        ByteBuf output = chunk.changes().writeByte(route.ipVersion).writeLong(route.prefixHigh);
        int start = output.writeLong(route.prefixLow)
                .writeShort(route.prefixLength)
                .writeInt(0)
                .writerIndex();
        LeakedPath.encode(output, route, report.result());
        int length = output.writerIndex() - start;
        output.setInt(start - Integer.BYTES, length);
        queuedBytes.addAndGet(BYTES_PER_ROUTE + length);
    }

    private synchronized @Nullable Chunk pollChunk() {
        return chunks.poll();
    }

    /** Applies the next change and returns its index, or returns null if there is none. */
    @Nullable
    LeakIndex applyChange(long nowMillis) {
        if (!endingRouteIds.isEmpty()) {
            LeakIndex index = indexesByAsn.apply(endingAsn);
            index.removeLeak(endingSessionId, endingRouteIds.popLong(), LeakIndex.EndCause.SESSION_END, nowMillis);
            if (endingRouteIds.isEmpty()) {
                endingRouteIds.trim();
            }
            return index;
        }
        if (currentChunk == null || !currentChunk.changes().isReadable()) {
            currentChunk = pollChunk();
        }
        return currentChunk == null ? null : applyChange(currentChunk, nowMillis);
    }

    private LeakIndex applyChange(Chunk chunk, long nowMillis) {
        ByteBuf input = chunk.changes();
        Type type = TYPES[input.readByte()];
        int asn = input.readInt();
        long sessionId = input.readLong();
        long routeId = input.readLong();
        queuedBytes.addAndGet(-BYTES_PER_CHANGE);
        LeakIndex index = indexesByAsn.apply(asn);
        switch (type) {
            case OMITTED_LEAK -> index.addOmittedLeak(sessionId, routeId);
            case LEAK_END -> index.removeLeak(sessionId, routeId, LeakIndex.EndCause.OBSERVED, nowMillis);
            case LEAK_LAPSE -> index.removeLeak(sessionId, routeId, LeakIndex.EndCause.LAPSE, nowMillis);
            case LEAK_HOLD -> index.holdLeak(sessionId, routeId, nowMillis);
            case STALE_MARK -> index.setStaleMark(sessionId, routeId != 0);
            case SESSION_END -> {
                index.setStaleMark(sessionId, false);
                endingAsn = asn;
                endingSessionId = sessionId;
                endingRouteIds = index.listRouteIds(sessionId);
            }
            case LEAK, MALFORMED -> {
                Prefix prefix = new Prefix(input.readByte(), input.readLong(), input.readLong(), input.readShort());
                RouteKey key = new RouteKey(prefix, sessionId, routeId);
                byte[] encodedPath = new byte[input.readInt()];
                input.readBytes(encodedPath);
                queuedBytes.addAndGet(-BYTES_PER_ROUTE - encodedPath.length);
                if (type == Type.LEAK) {
                    index.addLeak(key, encodedPath, chunk.clientNames().remove(), nowMillis);
                } else {
                    index.reportMalformedRoute(
                            key, encodedPath, chunk.clientNames().remove(), nowMillis);
                }
            }
        }
        return index;
    }
}
