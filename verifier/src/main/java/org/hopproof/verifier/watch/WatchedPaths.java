package org.hopproof.verifier.watch;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.verifier.path.PathEncoder;
import org.hopproof.verifier.path.PathStore;

/**
 * The distinct paths of one session's watched routes, and what their routes were told. A record's key is its {@link
 * PathEncoder#hashPath}, and a freed record is reused by the next path of the same size. Not thread-safe.
 */
final class WatchedPaths extends PathStore {
    static final int NO_PATH = 0;
    static final int NO_ROUTE = HashIndex.NO_ID;

    /** A result of this path is due. */
    static final int EVALUATING = 1;

    /** The last result lacked an answer that another attempt might get. */
    static final int RETRY = 64;

    /** An end of the path's peering has a new epoch, and the refresh waits for its window. */
    static final int DEFERRED = 4;

    /** The routes were told Valid, or that they leak. */
    static final int DECIDED = 8;

    /** A network on the path has a new epoch; the routes' verdict may stand until the expiry. */
    static final int EXPIRING = 16;

    /** The routes were told different results. */
    static final int MIXED = 32;

    static final int FREE = 2;

    /** The path was refused as overload, and none of its routes holds a decided verdict that could become stale. */
    static final int POSTPONED = 128;

    /** The last result lacked an answer that another route's link tokens might get. */
    static final int LACKS_TOKEN = 256;

    /** A listener awaits another report of some of the path's leaks. */
    static final int REPORT_DUE = 4096;

    /** Shifts each of the three retry flags to the one that says that the id is in its {@link RetryQueue}. */
    static final int QUEUED_SHIFT = 3;

    /** These belong to the id, and so outlast a result and the path itself. */
    private static final int QUEUED_FLAGS = (RETRY | POSTPONED | LACKS_TOKEN) << QUEUED_SHIFT;

    /** Of a free record, the next one of its size. */
    private static final int FIRST_ROUTE = 0;

    /** The peering hop plus one (8 bits), the last result's code (8), flags (16). */
    private static final int STATE = 1;

    private static final int EXPIRY = 2;
    private static final int ROUTE_COUNT = 3;

    /** These three are from {@link LeakSummary}, and have a meaning only while the last result has a proven leak. */
    private static final int CITATION_HASH = 4;

    private static final int LEAK_HOP_HASH = 5;
    private static final int CITED_ENDS = 6;

    private HashIndex idsByKey = new HashIndex(this::getKey);

    /** The head of the free list of each record size. */
    private final Int2IntOpenHashMap freeIds = new Int2IntOpenHashMap(0);

    private long freeIntCount;
    private long pathCount;
    private long expiringPathCount;
    private long expiringRouteCount;

    long getPathCount() {
        return pathCount;
    }

    /** Returns the number of paths for which {@link #hasExpiringVerdict} holds. */
    long getExpiringPathCount() {
        return expiringPathCount;
    }

    /** Returns the number of routes on the paths for which {@link #hasExpiringVerdict} holds. */
    long getExpiringRouteCount() {
        return expiringRouteCount;
    }

    boolean hasExpiringVerdict(int id) {
        return (readField(id, STATE) & (EXPIRING | DECIDED)) == (EXPIRING | DECIDED);
    }

    /** Returns the id of {@code path} with the tokens that {@code key} covers, or {@link #NO_PATH}. */
    int findPath(NormalizedPath path, long key) {
        int id = idsByKey.findId(key);
        return id != HashIndex.NO_ID && matchesPath(id, path) ? id : NO_PATH;
    }

    /** Returns whether {@link #addPath} would allocate no record. */
    boolean canReuseMemory(PathEncoder encoder) {
        return freeIds.get(encoder.getSize()) != NO_PATH || hasCapacity(encoder);
    }

    /** Returns whether the ids are nearly used up, which takes 4 GB. */
    boolean isFull() {
        return getEndId() >= 1 << 30;
    }

    /** Adds the path that {@code encoder} holds, with no route, and returns its id. */
    int addPath(PathEncoder encoder, long key) {
        int id = freeIds.isEmpty() ? NO_PATH : freeIds.get(encoder.getSize());
        if (id == NO_PATH) {
            id = appendPath(encoder, key);
        } else {
            freeIds.put(encoder.getSize(), getFirstRoute(id));
            freeIntCount -= encoder.getSize();
            int queuedFlags = readField(id, STATE) & QUEUED_FLAGS;
            writePath(id, encoder, key);
            writeField(id, STATE, queuedFlags);
        }
        setFirstRoute(id, NO_ROUTE);
        idsByKey.putId(key, id);
        pathCount++;
        return id;
    }

    /** Frees the path if it has no route and no evaluation. */
    void freeIfUnused(int id) {
        if (getFirstRoute(id) == NO_ROUTE && getEvaluationSlot(id) == 0) {
            idsByKey.removeId(getKey(id));
            resetState(id, FREE);
            pathCount--;
            setFirstRoute(id, freeIds.put(getNextId(id) - id, id));
            freeIntCount += getNextId(id) - id;
        }
    }

    /** Returns the part of {@link #getByteCount} that free records take. */
    long getFreeBytes() {
        return Integer.BYTES * freeIntCount;
    }

    /** Releases the memory of the free records. All ids change. */
    void compactPaths() {
        freeIds.clear();
        freeIntCount = 0;
        idsByKey = new HashIndex(this::getKey);
        removePaths(STATE, FREE);
        for (int id = FIRST_ID; id < getEndId(); id = getNextId(id)) {
            idsByKey.putId(getKey(id), id);
        }
    }

    int getNeighbor(int id) {
        return getAsn(id, getLength(id) - 1);
    }

    int getFirstRoute(int id) {
        return readField(id, FIRST_ROUTE);
    }

    void setFirstRoute(int id, int route) {
        writeField(id, FIRST_ROUTE, route);
    }

    int getRouteCount(int id) {
        return readField(id, ROUTE_COUNT);
    }

    void addRouteCount(int id, int difference) {
        writeField(id, ROUTE_COUNT, getRouteCount(id) + difference);
        expiringRouteCount += hasExpiringVerdict(id) ? difference : 0;
    }

    boolean hasFlag(int id, int flags) {
        return (readField(id, STATE) & flags) != 0;
    }

    void setFlags(int id, int flags, boolean isSet) {
        writeField(id, STATE, isSet ? readField(id, STATE) | flags : readField(id, STATE) & ~flags);
    }

    int getResultCode(int id) {
        return readField(id, STATE) >> 16 & 0xFF;
    }

    /** Returns the hop on whose peering a Valid verdict rests, or -1. */
    int getPeeringHop(int id) {
        return (readField(id, STATE) >>> 24) - 1;
    }

    /** Records the result that all routes were told, and clears the flags. */
    void setResult(int id, int resultCode, int peeringHop) {
        resetState(id, (peeringHop + 1) << 24 | resultCode << 16);
    }

    int getCitationHash(int id) {
        return readField(id, CITATION_HASH);
    }

    int getLeakHopHash(int id) {
        return readField(id, LEAK_HOP_HASH);
    }

    int getCitedEnds(int id) {
        return readField(id, CITED_ENDS);
    }

    void setLeak(int id, int citationHash, int leakHopHash, int citedEnds) {
        writeField(id, CITATION_HASH, citationHash);
        writeField(id, LEAK_HOP_HASH, leakHopHash);
        writeField(id, CITED_ENDS, citedEnds);
    }

    /** Adds the path to the expiring counts ({@code sign} 1) or removes it (-1), if its verdict is expiring. */
    private void updateExpiringCounts(int id, int sign) {
        if (hasExpiringVerdict(id)) {
            expiringPathCount += sign;
            expiringRouteCount += (long) sign * getRouteCount(id);
        }
    }

    private void resetState(int id, int state) {
        updateExpiringCounts(id, -1);
        writeField(id, STATE, (readField(id, STATE) & QUEUED_FLAGS) | state);
    }

    int getExpiryMillis(int id) {
        return readField(id, EXPIRY);
    }

    /** Sets the expiry, unless the path already has one. */
    void startExpiry(int id, int expiryMillis) {
        if (!hasFlag(id, EXPIRING)) {
            setFlags(id, EXPIRING, true);
            writeField(id, EXPIRY, expiryMillis);
            updateExpiringCounts(id, 1);
        }
    }

    /** Sets the expiry, unless the path has an earlier one. */
    void limitExpiry(int id, int expiryMillis) {
        startExpiry(id, expiryMillis);
        if (expiryMillis - getExpiryMillis(id) < 0) {
            writeField(id, EXPIRY, expiryMillis);
        }
    }

    @Override
    public long getByteCount() {
        return super.getByteCount() + idsByKey.getByteCount();
    }
}
