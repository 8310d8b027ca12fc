package org.hopproof.daemon.stream;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Assigns a session's route ids to its partitions, in blocks of 64 consecutive ids. Each partition knows a route by a
 * local id, and dense route ids give dense local ids, which a verifier stores best. Immutable.
 *
 * <p>A group is {@code partitionCount} consecutive blocks, one for each partition. The assignment within a group is
 * rotated by a hash of the group's number, so that ids with a regular stride spread too.
 */
record RoutePartitioner(int partitionCount) {
    private static final int BLOCK_BITS = 6;
    private static final long OFFSET_MASK = (1 << BLOCK_BITS) - 1;

    int getPartition(long routeId) {
        long block = routeId >>> BLOCK_BITS;
        return partitionCount == 1 ? 0 : (int) ((block + computeRotation(block / partitionCount)) % partitionCount);
    }

    long toLocalId(long routeId) {
        return partitionCount == 1
                ? routeId
                : ((routeId >>> BLOCK_BITS) / partitionCount) << BLOCK_BITS | (routeId & OFFSET_MASK);
    }

    long toRouteId(int partition, long localId) {
        if (partitionCount == 1) {
            return localId;
        }
        long group = localId >>> BLOCK_BITS;
        long block = group * partitionCount + Math.floorMod(partition - computeRotation(group), partitionCount);
        return block << BLOCK_BITS | (localId & OFFSET_MASK);
    }

    private static int computeRotation(long group) {
        return (int) (HashCommon.mix(group) >>> 48);
    }
}
