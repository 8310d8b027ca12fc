package org.hopproof.daemon.stream;

import static org.hopproof.core.crypto.Sha256.LONG;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.hopproof.gateway.client.Frames;

/**
 * The ANNOUNCE frames of one session that were refused without being parsed, until the verifier takes them. Not thread-safe.
 *
 * <p>A route that is replaced or withdrawn meanwhile is not searched for. Its frame becomes obsolete, and is skipped when it
 * reaches the head of the queue. The obsolete frames of a route precede its current one, so counting them identifies them.
 */
final class RefusedRoutes {
    private static final int ROUTE_ID_OFFSET = Frames.HEADER_LENGTH + 8;
    private static final int BLOCK_BITS = 6;

    private final FrameQueue queue;

    /** By block of 64 route ids, a bit for each route with a current frame. Consecutive ids share a cache line. */
    private final Long2LongOpenHashMap currentMasks = new Long2LongOpenHashMap(0);

    private final Long2IntOpenHashMap obsoleteCounts = new Long2IntOpenHashMap(0);
    private int currentCount;

    RefusedRoutes(FrameQueue queue) {
        this.queue = queue;
    }

    /** Returns whether no frame is left, not even an obsolete one. */
    boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Keeps the frame from {@code start} to {@code end}. Afterwards it may overwrite {@code scratch}, which fits any frame. */
    void addRoute(byte[] frames, int start, int end, byte[] scratch) {
        appendRoute(frames, start, end);
        // Bounds the obsolete frames when the same routes are refused again and again.
        for (int step = 0; step < 3 && queue.getSize() > 2 * currentCount; step++) {
            int length = pollRoute(scratch);
            if (length > 0) {
                appendRoute(scratch, 0, length);
            }
        }
    }

    private void appendRoute(byte[] frames, int start, int end) {
        long routeId = (long) LONG.get(frames, start + ROUTE_ID_OFFSET);
        queue.addFrame(frames, start, end);
        long mask = currentMasks.get(routeId >>> BLOCK_BITS);
        if ((mask & 1L << routeId) == 0) {
            currentMasks.put(routeId >>> BLOCK_BITS, mask | 1L << routeId);
            currentCount++;
        } else {
            obsoleteCounts.addTo(routeId, 1);
        }
    }

    void removeRoute(long routeId) {
        if (currentCount > 0 && (currentMasks.get(routeId >>> BLOCK_BITS) & 1L << routeId) != 0) {
            clearBit(routeId);
            obsoleteCounts.addTo(routeId, 1);
        }
    }

    /** Moves the first frame to the start of {@code target}. Returns its length, or 0 if it was obsolete. */
    int pollRoute(byte[] target) {
        int length = queue.pollFrame(target);
        long routeId = (long) LONG.get(target, ROUTE_ID_OFFSET);
        if (!obsoleteCounts.containsKey(routeId)) {
            clearBit(routeId);
            return length;
        }
        if (obsoleteCounts.addTo(routeId, -1) == 1) {
            obsoleteCounts.remove(routeId);
        }
        return 0;
    }

    private void clearBit(long routeId) {
        if (currentMasks.addTo(routeId >>> BLOCK_BITS, -(1L << routeId)) == 1L << routeId) {
            currentMasks.remove(routeId >>> BLOCK_BITS);
        }
        currentCount--;
    }

    void clear() {
        queue.clear();
        currentMasks.clear();
        obsoleteCounts.clear();
        currentCount = 0;
    }
}
