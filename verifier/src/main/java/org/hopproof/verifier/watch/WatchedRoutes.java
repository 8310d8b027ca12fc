package org.hopproof.verifier.watch;

import java.util.Arrays;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/**
 * One session's watched routes in fixed-size pages, so that growth copies nothing. The routes of one path form a doubly
 * linked list, newest first. A route has 24 bytes, and 16 more for its prefix unless the client stores that. Not thread-safe.
 */
final class WatchedRoutes {
    private static final int NO_ROUTE = WatchedPaths.NO_ROUTE;
    private static final int PAGE_SHIFT = 6;
    private static final int ROUTE_ID = 0;

    /** The next route (upper half) and the previous one. */
    private static final int LINKS = 1;

    /** Path id (32 bits), IP version (8), prefix length (8), result code (8). */
    private static final int STATE = 2;

    /** These two words are absent with a {@link PrefixSource}. */
    private static final int PREFIX_HIGH = 3;

    private static final int PREFIX_LOW = 4;

    /** A hash map slot has 8 bytes, and the map is at least five sixteenths full. */
    private static final int MAX_INDEX_BYTES_PER_ROUTE = 26;

    private final WatchedPaths paths;
    final @Nullable PrefixSource prefixSource;
    private final int stride;
    private RouteIndex routesById = new RouteIndex(this::getRouteId);
    private long[][] pages = new long[1][];
    private int allocatedCount;
    private int firstFreeRoute = NO_ROUTE;

    WatchedRoutes(WatchedPaths paths, @Nullable PrefixSource prefixSource) {
        this.paths = paths;
        this.prefixSource = prefixSource;
        stride = (prefixSource == null ? PREFIX_LOW : STATE) + 1;
    }

    int getSize() {
        return routesById.size();
    }

    boolean containsRoute(long routeId) {
        return routesById.containsKey(routeId);
    }

    /** Returns the path of {@code routeId} if its last result has a proven leak, and else {@link WatchedPaths#NO_PATH}. */
    int findLeakedPath(long routeId) {
        int route = routesById.get(routeId);
        return route != NO_ROUTE && ResultCodes.isLeakProven(getResultCode(route))
                ? getPathId(route)
                : WatchedPaths.NO_PATH;
    }

    /**
     * Adds a route on {@code pathId} that awaits its first result. Returns the result code of the route with the same
     * id that it replaced, or {@link ResultCodes#AWAITING}.
     */
    int putRoute(long routeId, int pathId, Update update) {
        int route = allocateRoute();
        int next = paths.getFirstRoute(pathId);
        write(route, ROUTE_ID, routeId);
        long state = (long) pathId << 32 | ResultCodes.AWAITING;
        if (prefixSource == null) {
            write(route, PREFIX_HIGH, update.prefixHigh);
            write(route, PREFIX_LOW, update.prefixLow);
            state |= (update.ipVersion & 0xFF) << 16 | (update.prefixLength & 0xFF) << 8;
        }
        write(route, STATE, state);
        setLinks(route, next, NO_ROUTE);
        if (next != NO_ROUTE) {
            setLinks(next, getNext(next), route);
        }
        paths.setFirstRoute(pathId, route);
        paths.addRouteCount(pathId, 1);
        return freeRoute(routesById.put(routeId, route));
    }

    /** Returns the result code of the removed route, or {@link ResultCodes#AWAITING}. */
    int removeRoute(long routeId) {
        return freeRoute(routesById.remove(routeId));
    }

    /** Returns the next route on the same path, or {@link WatchedPaths#NO_ROUTE}. */
    int getNext(int route) {
        return (int) (read(route, LINKS) >> 32);
    }

    long getRouteId(int route) {
        return read(route, ROUTE_ID);
    }

    int getResultCode(int route) {
        return (int) read(route, STATE) & 0xFF;
    }

    void setResultCode(int route, int resultCode) {
        write(route, STATE, (read(route, STATE) & ~0xFFL) | resultCode);
    }

    void loadPrefix(int route, Update update) {
        if (prefixSource != null) {
            prefixSource.readPrefix(getRouteId(route), update);
            return;
        }
        int state = (int) read(route, STATE);
        update.ipVersion = state >> 16;
        update.prefixLength = state >> 8 & 0xFF;
        update.prefixHigh = read(route, PREFIX_HIGH);
        update.prefixLow = read(route, PREFIX_LOW);
    }

    /** Returns an upper bound on the memory of the routes. */
    long getByteCount() {
        return (long) allocatedCount * (stride * Long.BYTES + MAX_INDEX_BYTES_PER_ROUTE);
    }

    /** Returns the part of {@link #getByteCount} that free routes take. */
    long getFreeBytes() {
        return (long) (allocatedCount - getSize()) * (stride * Long.BYTES + MAX_INDEX_BYTES_PER_ROUTE);
    }

    /** Returns whether a further route would allocate nothing, and leave the free one that a replacement needs. */
    boolean canReuseMemory() {
        return allocatedCount - getSize() > 1;
    }

    /** Gives the routes of {@code pathId} that id, after the path has moved. */
    void movePath(int pathId) {
        for (int route = paths.getFirstRoute(pathId); route != NO_ROUTE; route = getNext(route)) {
            write(route, STATE, (long) pathId << 32 | (read(route, STATE) & 0xFFFF_FFFFL));
        }
    }

    /** Moves the last routes into the free ones before them, and releases the pages and index slots that are left. */
    void compactRoutes() {
        int size = getSize();
        routesById = new RouteIndex(this::getRouteId);
        int lastRoute = allocatedCount - 1;
        for (int route = 0; route < size; route++) {
            if (getPathId(route) == WatchedPaths.NO_PATH) {
                while (getPathId(lastRoute) == WatchedPaths.NO_PATH) {
                    lastRoute--;
                }
                moveRoute(lastRoute--, route);
            }
            routesById.put(getRouteId(route), route);
        }
        allocatedCount = size;
        firstFreeRoute = NO_ROUTE;
        pages = Arrays.copyOf(pages, (size >> PAGE_SHIFT) + 1);
    }

    private void moveRoute(int source, int target) {
        for (int field = 0; field < stride; field++) {
            write(target, field, read(source, field));
        }
        linkNeighbors(target, target, target);
    }

    /** Makes {@code next} follow the predecessor of {@code route}, and {@code previous} precede its successor. */
    private void linkNeighbors(int route, int next, int previous) {
        int predecessor = getPrevious(route);
        int successor = getNext(route);
        if (predecessor == NO_ROUTE) {
            paths.setFirstRoute(getPathId(route), next);
        } else {
            setLinks(predecessor, next, getPrevious(predecessor));
        }
        if (successor != NO_ROUTE) {
            setLinks(successor, getNext(successor), previous);
        }
    }

    /** Returns {@link WatchedPaths#NO_PATH} for a free route. */
    private int getPathId(int route) {
        return (int) (read(route, STATE) >> 32);
    }

    private int allocateRoute() {
        if (firstFreeRoute != NO_ROUTE) {
            int route = firstFreeRoute;
            firstFreeRoute = getNext(route);
            return route;
        }
        int page = allocatedCount >> PAGE_SHIFT;
        if (page == pages.length) {
            pages = Arrays.copyOf(pages, 2 * page);
        }
        if (pages[page] == null) {
            pages[page] = new long[stride << PAGE_SHIFT];
        }
        return allocatedCount++;
    }

    private int freeRoute(int route) {
        if (route == NO_ROUTE) {
            return ResultCodes.AWAITING;
        }
        int pathId = getPathId(route);
        linkNeighbors(route, getNext(route), getPrevious(route));
        write(route, STATE, getResultCode(route));
        setLinks(route, firstFreeRoute, NO_ROUTE);
        firstFreeRoute = route;
        paths.addRouteCount(pathId, -1);
        paths.freeIfUnused(pathId);
        return getResultCode(route);
    }

    private int getPrevious(int route) {
        return (int) read(route, LINKS);
    }

    private void setLinks(int route, int next, int previous) {
        write(route, LINKS, (long) next << 32 | Integer.toUnsignedLong(previous));
    }

    private long read(int route, int field) {
        return pages[route >> PAGE_SHIFT][(route & ((1 << PAGE_SHIFT) - 1)) * stride + field];
    }

    private void write(int route, int field, long value) {
        pages[route >> PAGE_SHIFT][(route & ((1 << PAGE_SHIFT) - 1)) * stride + field] = value;
    }
}
