package org.hopproof.gateway.client;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For each watched route of a session, the connection whose verdict stands and the request that is pending. A route keeps its
 * slot, so a scan can continue across changes. Not thread-safe.
 */
final class RouteOwners {
    /** As a slot, an owner or a request index. */
    static final int NONE = -1;

    /** The owner of a slot without a route. */
    static final int FREE = -2;

    long[] routeIds = new long[16];
    int[] owners = new int[16];
    int[] requestIndices = new int[16];
    int slotCount;

    /** By slot, the leak that a host has proven or holds. */
    private final Int2ObjectOpenHashMap<KnownLeak> leaks = new Int2ObjectOpenHashMap<>(0);

    private final Long2IntOpenHashMap slotsByRouteId = new Long2IntOpenHashMap();
    private final IntArrayList freeSlots = new IntArrayList();

    RouteOwners() {
        slotsByRouteId.defaultReturnValue(NONE);
    }

    int findSlot(long routeId) {
        return slotsByRouteId.get(routeId);
    }

    /** A new route has neither an owner nor a request. */
    int findOrAddSlot(long routeId) {
        int slot = freeSlots.isEmpty() ? slotCount : freeSlots.topInt();
        int existingSlot = slotsByRouteId.putIfAbsent(routeId, slot);
        if (existingSlot != NONE) {
            return existingSlot;
        }
        if (slot < slotCount) {
            freeSlots.popInt();
        } else if (slotCount++ == owners.length) {
            routeIds = Arrays.copyOf(routeIds, 2 * slot);
            owners = Arrays.copyOf(owners, 2 * slot);
            requestIndices = Arrays.copyOf(requestIndices, 2 * slot);
        }
        routeIds[slot] = routeId;
        owners[slot] = NONE;
        requestIndices[slot] = NONE;
        return slot;
    }

    @Nullable
    KnownLeak findLeak(int slot) {
        return leaks.isEmpty() ? null : leaks.get(slot);
    }

    void setLeak(int slot, @Nullable KnownLeak leak) {
        if (leak != null) {
            leaks.put(slot, leak);
        } else if (!leaks.isEmpty()) {
            leaks.remove(slot);
        }
    }

    void removeSlot(int slot) {
        slotsByRouteId.remove(routeIds[slot]);
        owners[slot] = FREE;
        setLeak(slot, null);
        freeSlots.add(slot);
    }
}
