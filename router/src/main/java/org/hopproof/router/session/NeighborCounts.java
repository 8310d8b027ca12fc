package org.hopproof.router.session;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Role;

/**
 * The number of routes that a connection holds from each neighbor in each role. One event loop changes it, and takes
 * the lock only to add or remove a neighbor; {@link #addCountsTo} is thread-safe.
 */
final class NeighborCounts {
    /** An upper estimate of the memory of one neighbor. */
    private static final int BYTES_PER_NEIGHBOR = 144;

    private record Neighbor(long key, AtomicInteger routeCount) {}

    /** By the 64-bit keyed hash of the key. A map with a hash strategy would make two virtual calls for each route. */
    private final Long2ObjectOpenHashMap<Neighbor> neighborsByHash =
            new Long2ObjectOpenHashMap<>(16, Hash.VERY_FAST_LOAD_FACTOR);

    private static long createKey(int asn, Role role) {
        return Integer.toUnsignedLong(asn) << Byte.SIZE | role.ordinal();
    }

    void addRoute(int asn, Role role) {
        long key = createKey(asn, role);
        long hash = SecretHash.hashLong(key);
        Neighbor neighbor = neighborsByHash.get(hash);
        if (neighbor == null) {
            synchronized (this) {
                neighborsByHash.put(hash, new Neighbor(key, new AtomicInteger(1)));
            }
        } else {
            neighbor.routeCount.setOpaque(neighbor.routeCount.getPlain() + 1);
        }
    }

    void removeRoute(int asn, Role role) {
        long hash = SecretHash.hashLong(createKey(asn, role));
        AtomicInteger count = neighborsByHash.get(hash).routeCount;
        if (count.getPlain() == 1) {
            synchronized (this) {
                neighborsByHash.remove(hash);
            }
        } else {
            count.setOpaque(count.getPlain() - 1);
        }
    }

    long getByteCount() {
        return (long) neighborsByHash.size() * BYTES_PER_NEIGHBOR;
    }

    synchronized void addCountsTo(Map<Long, Long> totalsByKey) {
        for (Neighbor neighbor : neighborsByHash.values()) {
            totalsByKey.merge(neighbor.key, (long) neighbor.routeCount.getOpaque(), Long::sum);
        }
    }

    static RouterStatus.Neighbor createNeighbor(long key, long routeCount) {
        return new RouterStatus.Neighbor(key >>> Byte.SIZE, Role.values()[(int) key & 0xFF], routeCount);
    }
}
