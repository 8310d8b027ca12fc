package org.hopproof.router.bgp;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.hopproof.core.path.Update;
import org.hopproof.router.session.PrefixIndex;

/**
 * The tables of all routers of one network, in which a router with only rejected routes for a prefix looks for another's route.
 * The first tables are searched one by one. The others count their usable routes in a Bloom filter, so that a prefix which none of
 * them has costs one cache miss instead of several for each router. Runs on the routers' event loop only.
 */
final class NetworkRouters {
    static final int MAX_UNFILTERED_COUNT = 16;

    /** With 1,200,000 distinct prefixes, about one absent prefix in twenty passes the filter. */
    private static final int COUNTER_COUNT = 1 << 23;

    /** The counters of a prefix are in one block of this size, a cache line. */
    private static final int BLOCK_LENGTH = 64;

    private static final int COUNTERS_PER_PREFIX = 3;

    /** A counter that has reached this value keeps it. */
    private static final byte SATURATED = -1;

    /** So many changes reach the counters together, so that their cache misses overlap. */
    private static final int BATCH_SIZE = 64;

    private final long[] pendingHashes = new long[BATCH_SIZE];
    private final int[] pendingChanges = new int[BATCH_SIZE];
    private int pendingCount;
    private final List<CandidateRoutes> unfilteredTables = new ArrayList<>();
    private final List<CandidateRoutes> filteredTables = new ArrayList<>();
    private byte[] counters = {};

    /** Adds an empty table, and returns whether it must report its usable routes to {@link #countRoute}. */
    boolean addTable(CandidateRoutes table) {
        if (unfilteredTables.size() < MAX_UNFILTERED_COUNT) {
            unfilteredTables.add(table);
            return false;
        }
        if (filteredTables.isEmpty()) {
            counters = new byte[COUNTER_COUNT];
        }
        filteredTables.add(table);
        return true;
    }

    /** Follows the removal of the table's routes from the filter. */
    void removeTable(CandidateRoutes table) {
        unfilteredTables.remove(table);
        if (filteredTables.remove(table) && filteredTables.isEmpty()) {
            counters = new byte[0];
            pendingCount = 0;
        }
    }

    /** {@code change} is 1 for a route of {@code prefix} that has become usable, and -1 for one that has ceased to be. */
    void countRoute(Update prefix, int change) {
        pendingHashes[pendingCount] = PrefixIndex.hashPrefix(prefix);
        pendingChanges[pendingCount] = change;
        if (++pendingCount == BATCH_SIZE) {
            applyPendingChanges();
        }
    }

    private void applyPendingChanges() {
        for (int number = 0; number < COUNTERS_PER_PREFIX; number++) {
            for (int index = 0; index < pendingCount; index++) {
                int position = getPosition(pendingHashes[index], number);
                counters[position] += (byte) (counters[position] == SATURATED ? 0 : pendingChanges[index]);
            }
        }
        pendingCount = 0;
    }

    /** Returns whether a table other than {@code ownTable} has a usable eBGP route for {@code prefix} whose path hash passes the filter. */
    boolean hasOtherRoute(CandidateRoutes ownTable, Update prefix, IntPredicate pathHashFilter) {
        return searchTables(unfilteredTables, ownTable, prefix, pathHashFilter)
                || (mayHavePrefix(prefix) && searchTables(filteredTables, ownTable, prefix, pathHashFilter));
    }

    boolean mayHavePrefix(Update prefix) {
        applyPendingChanges();
        long hash = PrefixIndex.hashPrefix(prefix);
        boolean mayHavePrefix = !filteredTables.isEmpty();
        for (int number = 0; mayHavePrefix && number < COUNTERS_PER_PREFIX; number++) {
            mayHavePrefix = counters[getPosition(hash, number)] != 0;
        }
        return mayHavePrefix;
    }

    private static int getPosition(long hash, int number) {
        int block = (int) hash & (COUNTER_COUNT - BLOCK_LENGTH);
        return block + ((int) (hash >>> (Integer.SIZE + Byte.SIZE * number)) & (BLOCK_LENGTH - 1));
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean searchTables(
            List<CandidateRoutes> tables, CandidateRoutes ownTable, Update prefix, IntPredicate pathHashFilter) {
        for (CandidateRoutes table : tables) {
            if (table != ownTable && table.hasAcceptedExternalRoute(prefix, pathHashFilter)) {
                return true;
            }
        }
        return false;
    }
}
