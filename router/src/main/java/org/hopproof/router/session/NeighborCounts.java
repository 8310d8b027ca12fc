package org.hopproof.router.session;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Role;

/**
 * The number of routes that a connection holds from each neighbor in each role. One event loop changes it, and takes
 * the lock only to add or remove a neighbor; {@link #addCountsTo} is thread-safe, and may miss the latest routes.
 */
final class NeighborCounts {
    /** An upper estimate of the memory of one neighbor. */
    private static final int BYTES_PER_NEIGHBOR = 32;

    private static final Role[] ROLES = Role.values();

    private final Long2IntOpenCustomHashMap countsByKey = new Long2IntOpenCustomHashMap(2, SecretHash.LONG_STRATEGY);

    private static long createKey(int asn, Role role) {
        return Integer.toUnsignedLong(asn) << Byte.SIZE | role.ordinal();
    }

    void addRoute(int asn, Role role) {
        long key = createKey(asn, role);
        if (countsByKey.containsKey(key)) {
            countsByKey.addTo(key, 1);
        } else {
            synchronized (this) {
                countsByKey.put(key, 1);
            }
        }
    }

    void removeRoute(int asn, Role role) {
        long key = createKey(asn, role);
        if (countsByKey.addTo(key, -1) == 1) {
            synchronized (this) {
                countsByKey.remove(key);
            }
        }
    }

    long getByteCount() {
        return (long) countsByKey.size() * BYTES_PER_NEIGHBOR;
    }

    synchronized void addCountsTo(Long2LongMap totalsByKey) {
        for (Long2IntMap.Entry entry : Long2IntMaps.fastIterable(countsByKey)) {
            if (entry.getIntValue() > 0) {
                totalsByKey.mergeLong(entry.getLongKey(), entry.getIntValue(), Long::sum);
            }
        }
    }

    static RouterStatus.Neighbor createNeighbor(long key, long routeCount) {
        return new RouterStatus.Neighbor(key >>> Byte.SIZE, ROLES[(int) key & 0xFF], routeCount);
    }
}
