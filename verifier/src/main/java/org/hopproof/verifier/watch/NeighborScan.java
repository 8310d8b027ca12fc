package org.hopproof.verifier.watch;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Role;

/**
 * Counts one table's routes by neighbor and role, in small slices beside the router's traffic. A route that changes
 * its path meanwhile may be counted on both paths or on neither. Confined to the table's event loop.
 */
public final class NeighborScan {
    public record NeighborRole(int neighbor, Role role) {
        @Override
        public int hashCode() {
            return (int) SecretHash.hashLong((long) neighbor << 32 | role.ordinal());
        }
    }

    private static final int PATHS_PER_SLICE = 4096;

    private final RouteTable table;
    private final WatchedPaths paths;
    private final WatchScheduler watcher;
    private final Map<NeighborRole, Long> counts = new HashMap<>();
    private final CompletableFuture<Map<NeighborRole, Long>> future = new CompletableFuture<>();
    private int cursor = WatchedPaths.FIRST_ID;

    public NeighborScan(RouteTable table, WatchScheduler watcher) {
        this.table = table;
        paths = table.paths;
        this.watcher = watcher;
    }

    public CompletableFuture<Map<NeighborRole, Long>> start() {
        runSlice();
        return table.pinPaths(future);
    }

    private void runSlice() {
        for (int count = 0; count < PATHS_PER_SLICE && cursor < paths.getEndId(); count++) {
            long routeCount = paths.getRouteCount(cursor);
            if (routeCount > 0) {
                counts.merge(new NeighborRole(paths.getNeighbor(cursor), paths.getRole(cursor)), routeCount, Long::sum);
            }
            cursor = paths.getNextId(cursor);
        }
        if (cursor < paths.getEndId()) {
            watcher.eventLoop.schedule(this::runSlice, 1, TimeUnit.MILLISECONDS);
        } else {
            future.complete(counts);
        }
    }
}
