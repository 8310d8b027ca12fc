package org.hopproof.verifier.watch;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHash;
import it.unimi.dsi.fastutil.longs.LongOpenCustomHashSet;
import java.util.Arrays;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;

/**
 * The distinct paths of one session's watched routes, as variable-length records in pages, so that growth copies nothing. A path's id
 * is the sum of the sizes of the records before it, and a freed record is reused by the next path of the same size. Not thread-safe.
 */
final class WatchedPaths {
    /** The id of the first record; 0 is the hash set's null. */
    static final int FIRST_ID = 1;

    static final int NO_ROUTE = -1;

    /** A request for this path is open. */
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

    /** Shifts each of the three retry flags to the one that says that the id is in its {@link RetryQueue}. */
    static final int QUEUED_SHIFT = 3;

    /** These belong to the id, and so outlast a result and the path itself. */
    private static final int QUEUED_FLAGS = (RETRY | POSTPONED | LACKS_TOKEN) << QUEUED_SHIFT;

    private static final int HASH = 0;
    private static final int FIRST_ROUTE = 1;

    /** The peering hop plus one (8 bits), the last result's code (8), flags (16). */
    private static final int STATE = 2;

    private static final int EXPIRY = 3;
    private static final int ROUTE_COUNT = 4;

    /** Token count (16 bits), role (8), length (8). The ASNs and tokens come next. */
    private static final int SHAPE = 5;

    private static final int ASNS = 6;
    private static final int PAGE_SHIFT = 11;

    /** With room for a usual record that starts at the last id of the page. */
    private static final int PAGE_LENGTH = (1 << PAGE_SHIFT) + 64;

    private static final Role[] ROLES = Role.values();

    /** Each key is a record's hash (upper half) and its id, so that neither a probe nor growth reads other records. */
    private final LongOpenCustomHashSet keys = new LongOpenCustomHashSet(4, 0.6f, new LongHash.Strategy() {
        @Override
        public int hashCode(long key) {
            return (int) (key >>> 32);
        }

        @Override
        public boolean equals(long key, long otherKey) {
            int id = (int) key;
            int otherId = (int) otherKey;
            if ((key ^ otherKey) >>> 32 != 0 || id == 0 || otherId == 0) {
                return key == otherKey;
            }
            boolean isEqual = Arrays.equals(
                    getPage(id),
                    getOffset(id) + SHAPE,
                    getEndOffset(id),
                    getPage(otherId),
                    getOffset(otherId) + SHAPE,
                    getEndOffset(otherId));
            if (isEqual) {
                matchedId = Math.min(id, otherId);
            }
            return isEqual;
        }
    });

    /** The head of the free list of each record size. */
    private final Int2IntOpenHashMap freeIds = new Int2IntOpenHashMap(0);

    /** Each holds the whole of the records that start in its range of ids. */
    private int[][] pages = {new int[64]};

    private long capacity = pages[0].length;
    private int endId = FIRST_ID;
    private int matchedId;

    /** Returns the id of {@code path}, adding it with no route if it is new. */
    int internPath(NormalizedPath path) {
        int size = getSize(path.length, path.tokenCount);
        if (!hasCapacity(path)) {
            growPage(size);
        }
        writeRecord(endId, path, size);
        int id = freeIds.isEmpty() ? 0 : freeIds.get(size);
        if (id == 0 ? !keys.add(getKey(endId)) : keys.contains(getKey(endId))) {
            return matchedId;
        }
        if (id == 0) {
            endId += size;
            return endId - size;
        }
        freeIds.put(size, getPage(id)[getOffset(id) + FIRST_ROUTE]);
        getPage(endId)[getOffset(endId) + STATE] = getPage(id)[getOffset(id) + STATE] & QUEUED_FLAGS;
        System.arraycopy(getPage(endId), getOffset(endId), getPage(id), getOffset(id), size);
        keys.add(getKey(id));
        return id;
    }

    /** Returns whether {@link #internPath} would not grow the records. */
    boolean hasCapacity(NormalizedPath path) {
        return endId >> PAGE_SHIFT < pages.length
                && getOffset(endId) + getSize(path.length, path.tokenCount) <= getPage(endId).length;
    }

    /** Frees the path if it has no route and no open request. */
    void freeIfUnused(int id) {
        if (getFirstRoute(id) == NO_ROUTE && !hasFlag(id, EVALUATING)) {
            keys.remove(getKey(id));
            resetState(id, FREE);
            getPage(id)[getOffset(id) + FIRST_ROUTE] = freeIds.put(getNextId(id) - id, id);
        }
    }

    /** Returns whether {@code id} is still the record of the ASNs of {@code path}. */
    boolean holdsPath(int id, NormalizedPath path) {
        return !hasFlag(id, FREE)
                && Arrays.equals(
                        getPage(id),
                        getOffset(id) + ASNS,
                        getOffset(id) + ASNS + getLength(id),
                        path.asns,
                        0,
                        path.length);
    }

    void loadPath(int id, NormalizedPath path) {
        path.resize(getLength(id), getPage(id)[getOffset(id) + SHAPE] >> 16);
        path.setRole(getRole(id));
        int[] records = getPage(id);
        System.arraycopy(records, getOffset(id) + ASNS, path.asns, 0, path.length);
        for (int i = 0, offset = getOffset(id) + ASNS + path.length; i < path.tokenCount; i++, offset += 3) {
            path.tokenNetworks[i] = records[offset + 2];
            path.tokens[i] = (long) records[offset] << 32 | Integer.toUnsignedLong(records[offset + 1]);
        }
    }

    Role getRole(int id) {
        return ROLES[getPage(id)[getOffset(id) + SHAPE] >> 8 & 0xFF];
    }

    int getNeighbor(int id) {
        return getAsn(id, getLength(id) - 1);
    }

    /** Returns the id after the last record. Ids from {@link #FIRST_ID} to here are reached by {@link #getNextId}. */
    int getEndId() {
        return endId;
    }

    int getNextId(int id) {
        return id + getSize(getLength(id), getPage(id)[getOffset(id) + SHAPE] >> 16);
    }

    int getLength(int id) {
        return getPage(id)[getOffset(id) + SHAPE] & 0xFF;
    }

    int getAsn(int id, int position) {
        return getPage(id)[getOffset(id) + ASNS + position];
    }

    int getFirstRoute(int id) {
        return getPage(id)[getOffset(id) + FIRST_ROUTE];
    }

    void setFirstRoute(int id, int route) {
        getPage(id)[getOffset(id) + FIRST_ROUTE] = route;
    }

    int getRouteCount(int id) {
        return getPage(id)[getOffset(id) + ROUTE_COUNT];
    }

    void addRouteCount(int id, int difference) {
        getPage(id)[getOffset(id) + ROUTE_COUNT] += difference;
    }

    boolean hasFlag(int id, int flags) {
        return (getPage(id)[getOffset(id) + STATE] & flags) != 0;
    }

    void setFlags(int id, int flags, boolean isSet) {
        getPage(id)[getOffset(id) + STATE] =
                isSet ? getPage(id)[getOffset(id) + STATE] | flags : getPage(id)[getOffset(id) + STATE] & ~flags;
    }

    int getResultCode(int id) {
        return getPage(id)[getOffset(id) + STATE] >> 16 & 0xFF;
    }

    /** Returns the hop on whose peering a Valid verdict rests, or -1. */
    int getPeeringHop(int id) {
        return (getPage(id)[getOffset(id) + STATE] >>> 24) - 1;
    }

    /** Records the result that all routes were told, and clears the flags. */
    void setResult(int id, int resultCode, int peeringHop) {
        resetState(id, (peeringHop + 1) << 24 | resultCode << 16);
    }

    private void resetState(int id, int state) {
        getPage(id)[getOffset(id) + STATE] = (getPage(id)[getOffset(id) + STATE] & QUEUED_FLAGS) | state;
    }

    int getExpiryMillis(int id) {
        return getPage(id)[getOffset(id) + EXPIRY];
    }

    /** Sets the expiry, unless the path already has one. */
    void startExpiry(int id, int expiryMillis) {
        if (!hasFlag(id, EXPIRING)) {
            setFlags(id, EXPIRING, true);
            getPage(id)[getOffset(id) + EXPIRY] = expiryMillis;
        }
    }

    /** Returns the memory of the records and, at its lowest load, of the hash set. */
    long getByteCount() {
        return Integer.BYTES * capacity + 27L * keys.size();
    }

    private long getKey(int id) {
        return (long) getPage(id)[getOffset(id) + HASH] << 32 | id;
    }

    private static int getSize(int length, int tokenCount) {
        return ASNS + length + 3 * tokenCount;
    }

    private int[] getPage(int id) {
        return pages[id >> PAGE_SHIFT];
    }

    private static int getOffset(int id) {
        return id & (1 << PAGE_SHIFT) - 1;
    }

    private int getEndOffset(int id) {
        return getOffset(id) + getNextId(id) - id;
    }

    /** Makes the page of {@link #endId} long enough for a record of {@code size}. The first page starts small. */
    private void growPage(int size) {
        int index = endId >> PAGE_SHIFT;
        if (index >= pages.length) {
            int oldPageCount = pages.length;
            pages = Arrays.copyOf(pages, 2 * index);
            Arrays.fill(pages, oldPageCount, pages.length, new int[0]);
        }
        int oldLength = pages[index].length;
        int length = Math.max(getOffset(endId) + size, index == 0 ? Math.min(2 * oldLength, PAGE_LENGTH) : PAGE_LENGTH);
        pages[index] = Arrays.copyOf(pages[index], length);
        capacity += length - oldLength;
    }

    private void writeRecord(int id, NormalizedPath path, int size) {
        int[] records = getPage(id);
        int start = getOffset(id);
        records[start + FIRST_ROUTE] = NO_ROUTE;
        records[start + STATE] = 0;
        records[start + ROUTE_COUNT] = 0;
        records[start + SHAPE] = path.tokenCount << 16 | path.getRole().ordinal() << 8 | path.length;
        System.arraycopy(path.asns, 0, records, start + ASNS, path.length);
        for (int i = 0, offset = start + ASNS + path.length; offset < start + size; i++, offset += 3) {
            records[offset + 2] = path.tokenNetworks[i];
            records[offset] = (int) (path.tokens[i] >> 32);
            records[offset + 1] = (int) path.tokens[i];
        }
        records[start + HASH] = (int) SecretHash.hashInts(records, start + SHAPE, start + size);
    }
}
