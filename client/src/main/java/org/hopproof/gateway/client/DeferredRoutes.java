package org.hopproof.gateway.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The announcements of one session that exceeded its {@link SendWindow}, outside the heap and by ascending route id. Not
 * thread-safe.
 */
final class DeferredRoutes {
    /** Receives a route's encoded update, which is the readable part of {@code update}. */
    @FunctionalInterface
    interface Sender {
        void sendRoute(long routeId, ByteBuf update);
    }

    private static final int PAGE_BYTES = 32 * 1024;

    /** Of all clients in this process. The JVM's default limit of direct memory is that of the heap. */
    private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private static final AtomicLong TOTAL_BYTES = new AtomicLong();

    private final ByteBufAllocator allocator;

    /** Each entry is a route id (8), the length of its update (4) and the update, which is empty with a {@link RouteSource}. */
    private final ArrayDeque<ByteBuf> pages = new ArrayDeque<>();

    /** The ids between the first and the last entry's that have since been announced again or withdrawn. */
    private final LongOpenHashSet obsoleteIds = new LongOpenHashSet();

    private long lastRouteId;

    DeferredRoutes(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    boolean isEmpty() {
        return pages.isEmpty();
    }

    /** Returns false if the memory is used up. {@code routeId} must exceed every earlier one. */
    boolean addRoute(long routeId, byte[] update, int start, int end) {
        int length = Long.BYTES + Integer.BYTES + end - start;
        if (pages.isEmpty() || pages.getLast().writableBytes() < length) {
            int capacity = Math.max(PAGE_BYTES, length);
            if (TOTAL_BYTES.get() + capacity > MAX_TOTAL_BYTES) {
                return false;
            }
            pages.add(allocator.directBuffer(capacity, capacity));
            TOTAL_BYTES.addAndGet(capacity);
        }
        pages.getLast().writeLong(routeId).writeInt(end - start).writeBytes(update, start, end - start);
        lastRouteId = routeId;
        return true;
    }

    void removeRoute(long routeId) {
        ByteBuf first = pages.peekFirst();
        if (first != null && routeId >= first.getLong(first.readerIndex()) && routeId <= lastRouteId) {
            obsoleteIds.add(routeId);
        }
    }

    /** Removes up to {@code maxCount} of the oldest entries, and passes on those that are not obsolete. */
    void sendRoutes(int maxCount, Sender sender) {
        for (int count = 0; count < maxCount && !pages.isEmpty(); count++) {
            ByteBuf page = pages.getFirst();
            long routeId = page.readLong();
            ByteBuf update = page.readSlice(page.readInt());
            if (obsoleteIds.isEmpty() || !obsoleteIds.remove(routeId)) {
                sender.sendRoute(routeId, update);
            }
            if (!page.isReadable()) {
                removeFirstPage();
            }
        }
    }

    void clear() {
        while (!pages.isEmpty()) {
            removeFirstPage();
        }
    }

    private void removeFirstPage() {
        ByteBuf page = pages.removeFirst();
        TOTAL_BYTES.addAndGet(-page.capacity());
        page.release();
        if (pages.isEmpty()) {
            obsoleteIds.clear();
            obsoleteIds.trim();
        }
    }
}
