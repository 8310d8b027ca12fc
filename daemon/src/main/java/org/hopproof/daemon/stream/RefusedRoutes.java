package org.hopproof.daemon.stream;

import static org.hopproof.core.crypto.Sha256.LONG;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.hopproof.gateway.client.Frames;

/**
 * The ANNOUNCE frames of one session that were refused without being parsed, until the verifier takes them. Not thread-safe.
 *
 * <p>A route that is replaced or withdrawn meanwhile is not searched for. Its frame becomes obsolete, and is skipped when it
 * reaches the head of the queue. The obsolete frames of a route precede its current one, so counting them identifies them.
 *
 * <p>In a reset the ids ascend, so the index is a sorted list that costs no cache miss. Only other ids need a hash table.
 */
final class RefusedRoutes {
    private static final int ROUTE_ID_OFFSET = Frames.HEADER_LENGTH + 8;

    /** An entry of a hash table at its lowest load, with the copy that a rehash makes. */
    private static final int BYTES_PER_HASHED_ID = 48;

    /** The memory of the hash tables is reported for this many entries at a time. */
    private static final int REPORT_STEP = 64;

    private final FrameQueue queue;
    private final LongConsumer indexMeter;

    /** From {@link #ascendingStart} on, the ids of the frames whose id exceeded all before, in the order of the queue. */
    private final LongArrayList ascendingIds = new LongArrayList();

    /** The ids of the other current frames. */
    private final LongOpenHashSet otherIds = new LongOpenHashSet(0);

    private final Long2IntOpenHashMap obsoleteCounts = new Long2IntOpenHashMap(0);
    private int ascendingStart;
    private long maxRouteId = Long.MIN_VALUE;
    private int currentCount;
    private int reportedCount;

    /** {@code indexMeter} gets each change of the bytes of the hash tables, which may exceed those of short frames. */
    RefusedRoutes(FrameQueue queue, LongConsumer indexMeter) {
        this.queue = queue;
        this.indexMeter = indexMeter;
    }

    private void reportIndexMemory() {
        int hashedCount = queue.isEmpty() ? 0 : otherIds.size() + obsoleteCounts.size();
        if (Math.abs(hashedCount - reportedCount) >= (hashedCount == 0 ? 1 : REPORT_STEP)) {
            int difference = hashedCount - reportedCount;
            reportedCount = hashedCount;
            indexMeter.accept((long) BYTES_PER_HASHED_ID * difference);
        }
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
        if (routeId > maxRouteId) {
            maxRouteId = routeId;
            ascendingIds.add(routeId);
        } else {
            removeRoute(routeId);
            otherIds.add(routeId);
        }
        currentCount++;
        reportIndexMemory();
    }

    void removeRoute(long routeId) {
        if (currentCount > 0 && routeId <= maxRouteId && (otherIds.remove(routeId) || hasCurrentListedFrame(routeId))) {
            obsoleteCounts.addTo(routeId, 1);
            currentCount--;
            reportIndexMemory();
        }
    }

    /** A listed frame is the oldest of its route, so it is obsolete if any is. */
    private boolean hasCurrentListedFrame(long routeId) {
        return !obsoleteCounts.containsKey(routeId)
                && Arrays.binarySearch(ascendingIds.elements(), ascendingStart, ascendingIds.size(), routeId) >= 0;
    }

    /** Moves the first frame to the start of {@code target}. Returns its length, or 0 if it was obsolete. */
    int pollRoute(byte[] target) {
        int length = queue.pollFrame(target);
        long routeId = (long) LONG.get(target, ROUTE_ID_OFFSET);
        boolean isListed = ascendingStart < ascendingIds.size() && ascendingIds.getLong(ascendingStart) == routeId;
        if (isListed && 2 * ++ascendingStart >= ascendingIds.size()) {
            ascendingIds.removeElements(0, ascendingStart);
            ascendingIds.trim();
            ascendingStart = 0;
        }
        maxRouteId = queue.isEmpty() ? Long.MIN_VALUE : maxRouteId;
        if (obsoleteCounts.containsKey(routeId)) {
            if (obsoleteCounts.addTo(routeId, -1) == 1) {
                obsoleteCounts.remove(routeId);
            }
            reportIndexMemory();
            return 0;
        }
        if (!isListed) {
            otherIds.remove(routeId);
        }
        currentCount--;
        reportIndexMemory();
        return length;
    }

    /** Releases the frames. Only {@link #isEmpty} may be called afterwards. */
    void close() {
        queue.clear();
        reportIndexMemory();
    }
}
