package org.hopproof.gateway.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The announcements of one session that the client sends later. Those with new, ascending route ids are outside the heap. Not
 * thread-safe.
 */
final class DeferredRoutes {
    /** Receives a route's encoded update, which is the readable part of {@code update}. */
    @FunctionalInterface
    interface Sender {
        void sendRoute(long routeId, ByteBuf update);
    }

    private static final int PAGE_BYTES = 32 * 1024;

    /** An entry of {@link #unorderedRoutes}, an array header, and an entry of {@link OutdatedRoutes}. */
    private static final int BYTES_PER_UNORDERED_ROUTE = 96;

    /** Of all clients in this process. The JVM's default limit of direct memory is that of the heap. */
    private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private static final AtomicLong TOTAL_BYTES = new AtomicLong();

    private final ByteBufAllocator allocator;

    /** Each entry is a route id (8), the length of its update (4) and the update, which is empty with a {@link RouteSource}. */
    private final ArrayDeque<ByteBuf> pages = new ArrayDeque<>();

    /** The ids between the first and the last entry's that have since been announced again or withdrawn. */
    private final LongOpenHashSet obsoleteIds = new LongOpenHashSet();

    /** The updates of the other routes, by id. */
    private final Long2ObjectLinkedOpenHashMap<byte[]> unorderedRoutes = new Long2ObjectLinkedOpenHashMap<>(0);

    private long lastRouteId;

    DeferredRoutes(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    boolean isEmpty() {
        return pages.isEmpty() && unorderedRoutes.isEmpty();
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

    /** Like {@link #addRoute}, for any {@code routeId}. It replaces an earlier entry. */
    boolean addUnorderedRoute(long routeId, byte[] update, int start, int end) {
        removeRoute(routeId);
        if (TOTAL_BYTES.get() + BYTES_PER_UNORDERED_ROUTE + end - start > MAX_TOTAL_BYTES) {
            return false;
        }
        TOTAL_BYTES.addAndGet(BYTES_PER_UNORDERED_ROUTE + end - start);
        unorderedRoutes.put(routeId, Arrays.copyOfRange(update, start, end));
        return true;
    }

    private byte[] removeUnorderedRoute(long routeId) {
        byte[] update = unorderedRoutes.remove(routeId);
        TOTAL_BYTES.addAndGet(-BYTES_PER_UNORDERED_ROUTE - update.length);
        return update;
    }

    void removeRoute(long routeId) {
        if (!unorderedRoutes.isEmpty() && unorderedRoutes.containsKey(routeId)) {
            removeUnorderedRoute(routeId);
        }
        ByteBuf first = pages.peekFirst();
        if (first != null && routeId >= first.getLong(first.readerIndex()) && routeId <= lastRouteId) {
            obsoleteIds.add(routeId);
        }
    }

    /** Removes up to {@code maxCount} of the oldest entries, the unordered ones first, and passes on those that are not obsolete. */
    void sendRoutes(int maxCount, Sender sender) {
        int count = 0;
        for (; count < maxCount && !unorderedRoutes.isEmpty(); count++) {
            long routeId = unorderedRoutes.firstLongKey();
            sender.sendRoute(routeId, Unpooled.wrappedBuffer(removeUnorderedRoute(routeId)));
        }
        for (; count < maxCount && !pages.isEmpty(); count++) {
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
        while (!unorderedRoutes.isEmpty()) {
            removeUnorderedRoute(unorderedRoutes.firstLongKey());
        }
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
