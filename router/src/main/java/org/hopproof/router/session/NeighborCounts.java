package org.hopproof.router.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenCustomHashMap;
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
    private static final int BYTES_PER_NEIGHBOR = 64;

    private final Long2ObjectOpenCustomHashMap<AtomicInteger> counts =
            new Long2ObjectOpenCustomHashMap<>(SecretHash.LONG_STRATEGY);

    private static long createKey(int asn, Role role) {
        return Integer.toUnsignedLong(asn) << Byte.SIZE | role.ordinal();
    }

    void addRoute(int asn, Role role) {
        long key = createKey(asn, role);
        AtomicInteger count = counts.get(key);
        if (count == null) {
            synchronized (this) {
                counts.put(key, new AtomicInteger(1));
            }
        } else {
            count.setOpaque(count.getPlain() + 1);
        }
    }

    void removeRoute(int asn, Role role) {
        long key = createKey(asn, role);
        AtomicInteger count = counts.get(key);
        if (count.getPlain() == 1) {
            synchronized (this) {
                counts.remove(key);
            }
        } else {
            count.setOpaque(count.getPlain() - 1);
        }
    }

    long getByteCount() {
        return (long) counts.size() * BYTES_PER_NEIGHBOR;
    }

    synchronized void addCountsTo(Map<Long, Long> totalsByKey) {
        counts.forEach((key, count) -> totalsByKey.merge(key, (long) count.getOpaque(), Long::sum));
    }

    static RouterStatus.Neighbor createNeighbor(long key, long routeCount) {
        return new RouterStatus.Neighbor(key >>> Byte.SIZE, Role.values()[(int) key & 0xFF], routeCount);
    }
}
