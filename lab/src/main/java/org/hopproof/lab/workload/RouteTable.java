package org.hopproof.lab.workload;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest announcement of each of one router's routes in the updates that it has sent. A new route of a run whose ids
 * ascend needs no entry, since a binary search finds it. Not thread-safe.
 */
final class RouteTable {
    private static final long ABSENT = -1;

    /** By route id, an index of {@link #runs} above a position. */
    private final Long2LongOpenHashMap entries = new Long2LongOpenHashMap(0);

    private final List<EncodedUpdates> runs = new ArrayList<>();
    private final Map<EncodedUpdates, Integer> runIndices = new HashMap<>();

    /** The routes without an entry: the first id of each range, in ascending order, and the run that has it. */
    private final LongArrayList rangeStarts = new LongArrayList();

    private final List<EncodedUpdates> rangeRuns = new ArrayList<>();
    private final boolean recordsReplacements;
    private @Nullable EncodedUpdates lastRangeRun;
    private long maxRouteId = Long.MIN_VALUE;

    /** Without {@code recordsReplacements}, only a route whose id exceeded all earlier ones may be read, until it is replaced. */
    RouteTable(boolean recordsReplacements) {
        this.recordsReplacements = recordsReplacements;
        entries.defaultReturnValue(ABSENT);
    }

    void recordRoute(EncodedUpdates updates, int position) {
        long routeId = updates.routeIds[position];
        boolean isNew = routeId > maxRouteId;
        maxRouteId = Math.max(maxRouteId, routeId);
        if (isNew && updates.hasAscendingIds) {
            if (!updates.equals(lastRangeRun)) {
                lastRangeRun = updates;
                rangeStarts.add(routeId);
                rangeRuns.add(updates);
            }
        } else if (isNew || recordsReplacements) {
            int runIndex = runIndices.computeIfAbsent(updates, this::addRun);
            entries.put(routeId, (long) runIndex << Integer.SIZE | position);
        }
    }

    private int addRun(EncodedUpdates updates) {
        runs.add(updates);
        return runs.size() - 1;
    }

    void readRoute(long routeId, Update update) {
        long entry = entries.get(routeId);
        if (entry != ABSENT) {
            runs.get((int) (entry >>> Integer.SIZE)).readUpdate((int) entry, update);
            return;
        }
        int range = Arrays.binarySearch(rangeStarts.elements(), 0, rangeStarts.size(), routeId);
        EncodedUpdates updates = rangeRuns.get(range >= 0 ? range : -range - 2);
        updates.readUpdate(Arrays.binarySearch(updates.routeIds, routeId), update);
    }
}
