package org.hopproof.router.session;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import org.hopproof.core.path.Update;

/**
 * The routes that the verifier has refused at its limit of watched routes, in the order of their last refusal. A BMP
 * router cannot be asked to repeat a route, so each keeps its content. Runs on the verifier's event loop only.
 */
final class RefusedRoutes {
    /** A map entry and an array header. */
    private static final int BYTES_PER_ROUTE = 56;

    private final Int2ObjectLinkedOpenHashMap<int[]> contentsById = new Int2ObjectLinkedOpenHashMap<>();
    private final RouterMemory memory;

    RefusedRoutes(RouterMemory memory) {
        this.memory = memory;
    }

    boolean isEmpty() {
        return contentsById.isEmpty();
    }

    /** Returns false if there is no memory for {@code content}, which has its {@link VerifiedFields}. */
    boolean tryAddRoute(int routeId, int[] content) {
        boolean hasRoom = memory.tryReserveRefusedRouteBytes(getByteCount(content));
        if (hasRoom) {
            contentsById.put(routeId, content);
        }
        return hasRoom;
    }

    void removeRoute(int routeId) {
        int[] content = contentsById.remove(routeId);
        if (content != null) {
            memory.releaseRefusedRouteBytes(getByteCount(content));
            if (contentsById.isEmpty()) {
                contentsById.trim();
            }
        }
    }

    /** Overwrites {@code route} with the first route, moves that to the end, and returns its id. */
    int rotateFirstRoute(Update route) {
        int routeId = contentsById.firstIntKey();
        VerifiedFields.readFields(contentsById.getAndMoveToLast(routeId), 0, route);
        return routeId;
    }

    void clear() {
        contentsById.values().forEach(content -> memory.releaseRefusedRouteBytes(getByteCount(content)));
        contentsById.clear();
    }

    private static long getByteCount(int[] content) {
        return BYTES_PER_ROUTE + (long) content.length * Integer.BYTES;
    }
}
