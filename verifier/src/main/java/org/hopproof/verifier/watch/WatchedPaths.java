package org.hopproof.verifier.watch;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.verifier.path.PathEncoder;
import org.hopproof.verifier.path.PathStore;
import org.hopproof.verifier.path.SharedTokens;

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

    /** Some route may have {@link ResultCodes#LAPSED}. */
    static final int HAS_LAPSE = 8192;

    /** A route that awaits its first result repeats a leak, possibly of a path with other tokens. */
    static final int HAS_REPEATED_LEAK = 1 << 14;

    /** The record has the citations of a Valid or Invalid result, and in place of the expiry the version of their view. */
    private static final int HAS_CITATIONS = 1 << 15;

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

    private static final LeakSummary NO_LEAK = new LeakSummary(0, 0, 0, 0);
    private static final int BYTES_PER_LEAK = 64;

    private final SharedTokens sharedTokens;

    /** By the key of a path, its last proven leak. Few paths have one. */
    private final Long2ObjectOpenHashMap<LeakSummary> leaks = new Long2ObjectOpenHashMap<>(0);

    private HashIndex idsByKey = new HashIndex(this::getKey);

    /** The head of the free list of each record size. */
    private final Int2IntOpenHashMap freeIds = new Int2IntOpenHashMap(0);

    private long freeIntCount;
    private long pathCount;
    private long expiringPathCount;
    private long expiringRouteCount;

    WatchedPaths(SharedTokens sharedTokens) {
        super(sharedTokens);
        this.sharedTokens = sharedTokens;
    }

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

    /** See {@link HashIndex#prefetchHashes}. */
    int prefetchHashes(int[] hashes, int start, int end) {
        return idsByKey.prefetchHashes(hashes, start, end);
    }

    /** Returns the id that {@link #findPath} will probably return. */
    int findLikelyPath(long key) {
        return Math.max(NO_PATH, idsByKey.findLikelyId(key));
    }

    /**
     * Adds the path of {@code update}, with no route, and returns its id. Returns {@link #NO_PATH} if {@code
     * isMemoryExhausted} and the path needs new memory.
     */
    int addPath(QueuedUpdate update, PathEncoder encoder, boolean isMemoryExhausted) {
        long key = update.key;
        boolean sharesTokens = sharedTokens.acceptsPath(update.path.getHopCount(), isMemoryExhausted);
        encoder.encodePath(update.path, update.attributes);
        int size = sharesTokens ? encoder.getSharedSize() : encoder.getSize();
        int id = freeIds.isEmpty() ? NO_PATH : freeIds.get(size);
        if (isMemoryExhausted && id == NO_PATH && !hasCapacity(size)) {
            return NO_PATH;
        }
        if (sharesTokens) {
            encoder.shareTokens(sharedTokens);
        }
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
        idsByKey.addId(key, id);
        pathCount++;
        sharedTokens.addPathCount(1);
        return id;
    }

    /** Frees the path if it has no route and no evaluation. */
    void freeIfUnused(int id) {
        if (getFirstRoute(id) == NO_ROUTE && getEvaluationSlot(id) == 0) {
            idsByKey.removeId(getKey(id));
            discardPath(id);
            if (!leaks.isEmpty()) {
                leaks.remove(getKey(id));
            }
            setFirstRoute(id, freeIds.put(getNextId(id) - id, id));
            freeIntCount += getNextId(id) - id;
        }
    }

    /**
     * Releases the shared tokens of up to {@code maxCount} records of a closed table, from {@code firstId} on, and returns
     * the next id. A path with an evaluation is left to {@link #freeIfUnused}.
     */
    int releasePaths(int firstId, int maxCount) {
        int id = firstId;
        for (int count = 0; count < maxCount && id < getEndId(); count++, id = getNextId(id)) {
            if (!hasFlag(id, FREE)) {
                setFirstRoute(id, NO_ROUTE);
                if (getEvaluationSlot(id) == 0) {
                    discardPath(id);
                }
            }
        }
        return id;
    }

    private void discardPath(int id) {
        resetState(id, FREE);
        pathCount--;
        sharedTokens.addPathCount(-1);
        releaseTokens(id);
    }

    /** Returns the part of {@link #getByteCount} that free records take. */
    long getFreeBytes() {
        return Integer.BYTES * freeIntCount;
    }

    /** Releases the memory of the free records. All ids change. */
    void compactPaths() {
        freeIds.clear();
        leaks.trim();
        freeIntCount = 0;
        idsByKey = new HashIndex(this::getKey);
        removePaths(STATE, FREE);
        for (int id = FIRST_ID; id < getEndId(); id = getNextId(id)) {
            idsByKey.addId(getKey(id), id);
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

    /** Makes {@code route} the path's first, counts it, and returns the former first. */
    int pushRoute(int id, int route) {
        int next = getFirstRoute(id);
        setFirstRoute(id, route);
        addRouteCount(id, 1);
        return next;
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
        resetState(id, getState(resultCode, peeringHop));
    }

    /** Returns whether an evaluation is due, and none has ended: all of the path's routes await their first result. */
    boolean isNew(int id) {
        return (readField(id, STATE) & ~QUEUED_FLAGS) == EVALUATING;
    }

    /** The same as {@link #setResult}, {@link #DECIDED} and {@link #keepCitations} together, for a path that {@link #isNew}. */
    void setFirstResult(int id, int resultCode, int peeringHop, int viewVersion) {
        int queuedFlags = readField(id, STATE) & QUEUED_FLAGS;
        writeField(id, STATE, queuedFlags | getState(resultCode, peeringHop) | DECIDED | HAS_CITATIONS);
        writeField(id, EXPIRY, viewVersion);
    }

    private static int getState(int resultCode, int peeringHop) {
        return (peeringHop + 1) << 24 | resultCode << 16;
    }

    /** An evaluation overwrites the citations. */
    void startEvaluation(int id) {
        writeField(id, STATE, (readField(id, STATE) & ~HAS_CITATIONS) | EVALUATING);
    }

    /**
     * Follows {@link #setResult}, for a result whose citations are stored, and that only a change of the view with {@code
     * viewVersion} can change.
     */
    void keepCitations(int id, int viewVersion) {
        setFlags(id, HAS_CITATIONS, true);
        writeField(id, EXPIRY, viewVersion);
    }

    /** Returns whether the last result holds for a further route, and nothing else is due for the path. */
    boolean hasReusableResult(int id, int viewVersion) {
        return (readField(id, STATE) & 0xFFFF & ~QUEUED_FLAGS) == (HAS_CITATIONS | DECIDED)
                && readField(id, EXPIRY) == viewVersion;
    }

    /** Has a meaning only while a route of the path has a leak or a lapse. */
    LeakSummary getLeak(int id) {
        return leaks.getOrDefault(getKey(id), NO_LEAK);
    }

    void setLeak(int id, LeakSummary leak) {
        leaks.put(getKey(id), leak);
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
        return super.getByteCount() + idsByKey.getByteCount() + (long) BYTES_PER_LEAK * leaks.size();
    }
}
