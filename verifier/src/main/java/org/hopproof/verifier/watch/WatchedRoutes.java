package org.hopproof.verifier.watch;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenCustomHashMap;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * One session's watched routes. The routes of one path form a doubly linked list, newest first. Not thread-safe.
 *
 * <p>A <i>dense</i> route is stored at its id, in 20 bytes, or 16 if the client stores its prefix. That is the case for ids
 * that count up from 0. A <i>sparse</i> route also stores its id, and is found by a hash index. A route is known by its
 * position times 2, plus 1 if it is sparse.
 *
 * <p>An id above all earlier ones is known to be new. So while ids ascend, as in a reset, their routes enter the index only
 * when a lower id is looked up, or in batches.
 */
final class WatchedRoutes {
    private static final int NO_ROUTE = WatchedPaths.NO_ROUTE;
    private static final int NO_PATH = WatchedPaths.NO_PATH;

    /** {@link #NO_PATH} in a free record. It may have {@link #OMITTED_FLAG}. */
    private static final int PATH_ID = 0;

    private static final int OMITTED_FLAG = Integer.MIN_VALUE;

    /** Of a free sparse record, the position of the next free one. */
    private static final int NEXT = 1;

    private static final int PREVIOUS = 2;

    /** Bits 32 to 47 of the address (16 bits), the kind of the prefix (7), the result code (9). */
    private static final int STATE = 3;

    /** The first 32 bits of the address. Absent with a {@link PrefixSource}. A sparse route's id follows. */
    private static final int ADDRESS = 4;

    private static final int CODE_BITS = 9;
    private static final int CODE_MASK = (1 << CODE_BITS) - 1;

    // The kinds of a prefix. Its length is added to those of IPv4 and IPv6.
    private static final int NO_PREFIX = 0;
    private static final int IPV4 = 1;
    private static final int IPV6 = 64;
    private static final int LONG_PREFIX = 127;
    private static final int MAX_INLINE_LENGTH = 48;
    private static final int BYTES_PER_LONG_PREFIX = 80;
    private static final int BYTES_PER_UNINDEXED_ROUTE = 16;

    /** Indexing these takes about half a millisecond. */
    private static final int MAX_UNINDEXED_COUNT = 1 << 14;

    /** A prefix that a record has no room for, which global routing tables hardly have. */
    private record LongPrefix(int ipVersion, int length, long high, long low) {}

    final @Nullable PrefixSource prefixSource;
    private final WatchedPaths paths;
    private final RoutePages dense;
    private final Long2ObjectOpenCustomHashMap<LongPrefix> longPrefixesById =
            new Long2ObjectOpenCustomHashMap<>(0, SecretHash.LONG_STRATEGY);
    private final RoutePages sparse;
    private HashIndex sparseIndex = new HashIndex(this::getSparseId);
    private int sparseEnd;

    /** The last sparse routes that are not in {@link #sparseIndex} yet. */
    private int unindexedCount;

    private long maxSparseId = Long.MIN_VALUE;
    private int firstFreeSparse = NO_ROUTE;
    private int denseCount;

    /** By verdict, the routes that have a result. */
    private final int[] verdictCounts = new int[Verdict.values().length];

    private long[] totalVerdictCounts;

    /** @param totalVerdictCounts the sum of {@link #verdictCounts} over the event loop's tables */
    WatchedRoutes(WatchedPaths paths, @Nullable PrefixSource prefixSource, long[] totalVerdictCounts) {
        this.totalVerdictCounts = totalVerdictCounts;
        this.paths = paths;
        this.prefixSource = prefixSource;
        dense = new RoutePages((prefixSource == null ? ADDRESS : STATE) + 1);
        sparse = new RoutePages(dense.stride + 2);
    }

    int getSize() {
        return denseCount + sparseIndex.getSize() + unindexedCount;
    }

    /** Returns the route with {@code routeId}, or {@link WatchedPaths#NO_ROUTE}. */
    int findRoute(long routeId) {
        if (dense.hasPage(routeId) && getPathId((int) routeId << 1) != NO_PATH) {
            return (int) routeId << 1;
        }
        if (routeId > maxSparseId) {
            return NO_ROUTE;
        }
        indexRoutes();
        return sparseIndex.findId(routeId) << 1 | 1;
    }

    private void indexRoutes() {
        for (; unindexedCount > 0; unindexedCount--) {
            sparseIndex.addId(getSparseId(sparseEnd - unindexedCount), sparseEnd - unindexedCount);
        }
    }

    /** Loads what {@link #findRoute} reads first into the core's cache. The caller must keep the result. */
    int prefetchId(long routeId) {
        return dense.hasPage(routeId)
                ? prefetchRoute((int) routeId << 1)
                : routeId > maxSparseId ? 0 : sparseIndex.prefetchKey(routeId);
    }

    /** Like {@link #prefetchId}, for the record of {@code route}, which may be {@link WatchedPaths#NO_ROUTE}. */
    int prefetchRoute(int route) {
        if (route == NO_ROUTE) {
            return 0;
        }
        RoutePages pages = getPages(route);
        int[] page = pages.getPage(route >> 1);
        int offset = pages.getOffset(route >> 1);
        return page[offset] + page[offset + pages.stride - 1];
    }

    /** Like {@link #prefetchId}, for what the removal of the route with {@code routeId} writes. It follows that call. */
    int prefetchNeighbors(long routeId) {
        int route = findRoute(routeId);
        return route == NO_ROUTE
                ? 0
                : paths.prefetchPath(getPathId(route))
                        + prefetchRoute(getNext(route))
                        + prefetchRoute(read(route, PREVIOUS));
    }

    /** Returns the path of {@code routeId}, or {@link WatchedPaths#NO_PATH}. */
    int findPath(long routeId) {
        int route = findRoute(routeId);
        return route == NO_ROUTE ? NO_PATH : getPathId(route);
    }

    /** Returns the path of {@code routeId} if its last result has a proven or held leak, and else {@link WatchedPaths#NO_PATH}. */
    int findLeakedPath(long routeId) {
        int route = findRoute(routeId);
        return route != NO_ROUTE && ResultCodes.isLeak(getResultCode(route)) ? getPathId(route) : NO_PATH;
    }

    /**
     * Adds a route on {@code pathId} that awaits its first result. Returns the {@link #getLeakCode} of the route with the same
     * id that it replaced, or {@link ResultCodes#AWAITING}.
     */
    int putRoute(long routeId, int pathId, Update prefix) {
        int route = findRoute(routeId);
        int oldPathId = NO_PATH;
        int oldCode = ResultCodes.AWAITING;
        if (route == NO_ROUTE) {
            route = allocateRoute(routeId);
        } else {
            oldPathId = getPathId(route);
            oldCode = getLeakCode(route);
            unlinkRoute(route, routeId);
        }
        int next = paths.pushRoute(pathId, route);
        RoutePages pages = getPages(route);
        int[] page = pages.getPage(route >> 1);
        int offset = pages.getOffset(route >> 1);
        page[offset + PATH_ID] = pathId;
        page[offset + NEXT] = next;
        page[offset + PREVIOUS] = NO_ROUTE;
        page[offset + STATE] = ResultCodes.AWAITING;
        if (prefixSource == null) {
            page[offset + ADDRESS] = (int) (prefix.prefixHigh >> 32);
            page[offset + STATE] |= ((int) prefix.prefixHigh & 0xFFFF_0000) | storeKind(routeId, prefix) << CODE_BITS;
        }
        if (next != NO_ROUTE) {
            write(next, PREVIOUS, route);
        }
        if (oldPathId != NO_PATH) {
            paths.freeIfUnused(oldPathId);
        }
        return oldCode;
    }

    /** Returns the {@link #getLeakCode} of the removed route, or {@link ResultCodes#AWAITING}. */
    int removeRoute(long routeId) {
        int route = findRoute(routeId);
        if (route == NO_ROUTE) {
            return ResultCodes.AWAITING;
        }
        int pathId = getPathId(route);
        int code = getLeakCode(route);
        unlinkRoute(route, routeId);
        write(route, PATH_ID, NO_PATH);
        if (isSparse(route)) {
            sparseIndex.removeId(routeId);
            write(route, NEXT, firstFreeSparse);
            firstFreeSparse = route >> 1;
        } else {
            denseCount--;
        }
        paths.freeIfUnused(pathId);
        return code;
    }

    /** Gives each route of {@code pathId} its first result. */
    void deliverFirstResults(int pathId, int resultCode, Result result, RouteTable.Listener listener) {
        for (int route = paths.getFirstRoute(pathId); route != NO_ROUTE; ) {
            RoutePages pages = getPages(route);
            int[] page = pages.getPage(route >> 1);
            int offset = pages.getOffset(route >> 1);
            page[offset + STATE] = (page[offset + STATE] & ~CODE_MASK) | resultCode;
            countVerdict(resultCode, 1);
            long routeId = isSparse(route) ? readSparseId(page, offset) : route >> 1;
            route = page[offset + NEXT];
            listener.onRouteResult(routeId, result, true);
        }
    }

    /** Returns the next route on the same path, or {@link WatchedPaths#NO_ROUTE}. */
    int getNext(int route) {
        return read(route, NEXT);
    }

    long getRouteId(int route) {
        return isSparse(route) ? getSparseId(route >> 1) : route >> 1;
    }

    int getResultCode(int route) {
        return read(route, STATE) & CODE_MASK;
    }

    /** Returns the result code, with {@link ResultCodes#OMITTED} if that applies. */
    int getLeakCode(int route) {
        return getResultCode(route) | (isOmitted(route) ? ResultCodes.OMITTED : 0);
    }

    boolean isOmitted(int route) {
        return (read(route, PATH_ID) & OMITTED_FLAG) != 0;
    }

    void setOmitted(int route, boolean isOmitted) {
        write(route, PATH_ID, getPathId(route) | (isOmitted ? OMITTED_FLAG : 0));
    }

    /** Returns a number above every route. */
    int getEndRoute() {
        return 2 * Math.max(dense.getEndIndex(), sparseEnd);
    }

    /** Returns whether {@code route}, which may be any number from 0, is a route with an omitted leak that has not lapsed. */
    boolean hasOmittedLeak(int route) {
        return (isSparse(route) ? route >> 1 < sparseEnd : dense.hasPage(route >> 1))
                && isOmitted(route)
                && ResultCodes.isLeak(getResultCode(route));
    }

    void setResultCode(int route, int resultCode) {
        countVerdict(getResultCode(route), -1);
        countVerdict(resultCode, 1);
        write(route, STATE, (read(route, STATE) & ~CODE_MASK) | resultCode);
    }

    /** Returns whether {@code route} has the prefix of {@code update}. It overwrites {@code stored}. An id's prefix in a source is fixed. */
    boolean hasPrefix(int route, Update update, Update stored) {
        if (prefixSource != null) {
            return true;
        }
        loadPrefix(route, stored);
        return stored.ipVersion == update.ipVersion
                && stored.prefixLength == update.prefixLength
                && stored.prefixHigh == update.prefixHigh
                && stored.prefixLow == update.prefixLow;
    }

    void loadPrefix(int route, Update update) {
        if (prefixSource != null) {
            prefixSource.readPrefix(getRouteId(route), update);
            return;
        }
        int kind = getKind(route);
        if (kind == LONG_PREFIX) {
            LongPrefix prefix = longPrefixesById.get(getRouteId(route));
            update.ipVersion = prefix.ipVersion();
            update.prefixLength = prefix.length();
            update.prefixHigh = prefix.high();
            update.prefixLow = prefix.low();
            return;
        }
        update.ipVersion = kind == NO_PREFIX ? 0 : kind < IPV6 ? 4 : 6;
        update.prefixLength = kind == NO_PREFIX ? 0 : kind - (kind < IPV6 ? IPV4 : IPV6);
        update.prefixHigh = (long) read(route, ADDRESS) << 32 | (read(route, STATE) & 0xFFFF_0000L);
        update.prefixLow = 0;
    }

    long getByteCount() {
        return dense.getByteCount()
                + sparse.getByteCount()
                + sparseIndex.getByteCount()
                + BYTES_PER_UNINDEXED_ROUTE * (long) unindexedCount
                + (long) BYTES_PER_LONG_PREFIX * longPrefixesById.size();
    }

    /** Returns a lower bound on the part of {@link #getByteCount} that {@link #compactRoutes} would release. */
    long getFreeBytes() {
        long freeInts = (long) Math.max(0, dense.getCapacity() - RoutePages.PAGE_SIZE - 4 * denseCount) * dense.stride
                + (long) (sparseEnd - unindexedCount - sparseIndex.getSize()) * sparse.stride;
        return Integer.BYTES * freeInts;
    }

    /** Returns whether {@link #putRoute} would allocate no record, or less than the next compaction releases. */
    boolean hasRecordFor(long routeId) {
        return dense.hasPage(routeId)
                || firstFreeSparse != NO_ROUTE
                || sparse.getByteCount() < getFreeBytes()
                || findRoute(routeId) != NO_ROUTE;
    }

    /** Gives the routes of {@code pathId} that id, after the path has moved. */
    void movePath(int pathId) {
        for (int route = paths.getFirstRoute(pathId); route != NO_ROUTE; route = getNext(route)) {
            write(route, PATH_ID, pathId | (read(route, PATH_ID) & OMITTED_FLAG));
        }
    }

    /** Makes the routes of nearly empty dense pages sparse, moves the sparse routes together, and releases the rest. */
    void compactRoutes() {
        indexRoutes();
        int sparseCount = sparseIndex.getSize();
        int lastPosition = sparseEnd - 1;
        sparseIndex = new HashIndex(this::getSparseId);
        for (int position = 0; position < sparseCount; position++) {
            if (getPathId(position << 1 | 1) == NO_PATH) {
                while (getPathId(lastPosition << 1 | 1) == NO_PATH) {
                    lastPosition--;
                }
                moveRoute(lastPosition-- << 1 | 1, position << 1 | 1, sparse.stride);
            }
            sparseIndex.addId(getSparseId(position), position);
        }
        while (sparse.getCapacity() - RoutePages.PAGE_SIZE >= sparseCount) {
            sparse.removePage(sparse.getCapacity() - 1);
        }
        sparseEnd = sparseCount;
        firstFreeSparse = NO_ROUTE;
        for (int firstId = 0; firstId < dense.getEndIndex(); firstId += RoutePages.PAGE_SIZE) {
            if (dense.hasPage(firstId)) {
                compactDensePage(firstId);
            }
        }
        longPrefixesById.trim();
    }

    private void compactDensePage(int firstId) {
        int count = 0;
        for (int id = firstId; id < firstId + RoutePages.PAGE_SIZE; id++) {
            count += getPathId(id << 1) == NO_PATH ? 0 : 1;
        }
        if (count >= RoutePages.PAGE_SIZE / 4) {
            return;
        }
        for (int id = firstId; id < firstId + RoutePages.PAGE_SIZE; id++) {
            if (getPathId(id << 1) != NO_PATH) {
                moveRoute(id << 1, allocateSparse(id), dense.stride);
            }
        }
        denseCount -= count;
        dense.removePage(firstId);
    }

    private void moveRoute(int source, int target, int fieldCount) {
        for (int field = 0; field < fieldCount; field++) {
            write(target, field, read(source, field));
        }
        linkNeighbors(target, target, target);
    }

    private void countVerdict(int resultCode, int routeCount) {
        if (!ResultCodes.isAwaiting(resultCode)) {
            int index = ResultCodes.getVerdictOrdinal(resultCode);
            verdictCounts[index] += routeCount;
            totalVerdictCounts[index] += routeCount;
        }
    }

    /** Takes all routes out of the event loop's sums, which later changes do not reach. */
    void releaseVerdictCounts() {
        for (int index = 0; index < verdictCounts.length; index++) {
            totalVerdictCounts[index] -= verdictCounts[index];
        }
        totalVerdictCounts = new long[verdictCounts.length];
    }

    private void unlinkRoute(int route, long routeId) {
        countVerdict(getResultCode(route), -1);
        linkNeighbors(route, getNext(route), read(route, PREVIOUS));
        paths.addRouteCount(getPathId(route), -1);
        if (getKind(route) == LONG_PREFIX) {
            longPrefixesById.remove(routeId);
        }
    }

    /** Makes {@code next} follow the predecessor of {@code route}, and {@code previous} precede its successor. */
    private void linkNeighbors(int route, int next, int previous) {
        int predecessor = read(route, PREVIOUS);
        int successor = getNext(route);
        if (predecessor == NO_ROUTE) {
            paths.setFirstRoute(getPathId(route), next);
        } else {
            write(predecessor, NEXT, next);
        }
        if (successor != NO_ROUTE) {
            write(successor, PREVIOUS, previous);
        }
    }

    /** A dense page is added only while the dense pages stay half full, so that no choice of ids wastes memory. */
    private int allocateRoute(long routeId) {
        if (!dense.hasPage(routeId)) {
            if (routeId < 0
                    || routeId > 4L * getSize() + RoutePages.PAGE_SIZE
                    || dense.getCapacity() > 2 * denseCount) {
                return allocateSparse(routeId);
            }
            dense.addPage((int) routeId);
        }
        denseCount++;
        return (int) routeId << 1;
    }

    private int allocateSparse(long routeId) {
        int position = firstFreeSparse;
        boolean isDeferred = position == NO_ROUTE && routeId > maxSparseId && unindexedCount < MAX_UNINDEXED_COUNT;
        if (!isDeferred) {
            indexRoutes();
        }
        maxSparseId = Math.max(maxSparseId, routeId);
        if (position != NO_ROUTE) {
            firstFreeSparse = getNext(position << 1 | 1);
        } else {
            position = sparseEnd++;
            if (position == sparse.getCapacity()) {
                sparse.addPage(position);
            }
        }
        int[] page = sparse.getPage(position);
        int offset = sparse.getOffset(position) + dense.stride;
        page[offset] = (int) (routeId >> 32);
        page[offset + 1] = (int) routeId;
        if (isDeferred) {
            unindexedCount++;
        } else {
            sparseIndex.addId(routeId, position);
        }
        return position << 1 | 1;
    }

    /** Returns the kind of {@code prefix}, which is stored if that is {@link #LONG_PREFIX}. */
    private int storeKind(long routeId, Update prefix) {
        int length = prefix.prefixLength;
        int maxLength = prefix.ipVersion == 0 ? 0 : MAX_INLINE_LENGTH;
        if ((prefix.prefixLow | (prefix.prefixHigh & 0xFFFF)) == 0 && length >= 0 && length <= maxLength) {
            return prefix.ipVersion == 0 ? NO_PREFIX : (prefix.ipVersion == 4 ? IPV4 : IPV6) + length;
        }
        longPrefixesById.put(routeId, new LongPrefix(prefix.ipVersion, length, prefix.prefixHigh, prefix.prefixLow));
        return LONG_PREFIX;
    }

    private int getKind(int route) {
        return read(route, STATE) >> CODE_BITS & LONG_PREFIX;
    }

    /** Returns {@link WatchedPaths#NO_PATH} for a free record. */
    int getPathId(int route) {
        return read(route, PATH_ID) & ~OMITTED_FLAG;
    }

    private long getSparseId(int position) {
        return readSparseId(sparse.getPage(position), sparse.getOffset(position));
    }

    private long readSparseId(int[] page, int offset) {
        return (long) page[offset + dense.stride] << 32 | Integer.toUnsignedLong(page[offset + dense.stride + 1]);
    }

    private static boolean isSparse(int route) {
        return (route & 1) != 0;
    }

    private RoutePages getPages(int route) {
        return isSparse(route) ? sparse : dense;
    }

    private int read(int route, int field) {
        RoutePages pages = getPages(route);
        return pages.getPage(route >> 1)[pages.getOffset(route >> 1) + field];
    }

    private void write(int route, int field, int value) {
        RoutePages pages = getPages(route);
        pages.getPage(route >> 1)[pages.getOffset(route >> 1) + field] = value;
    }
}
