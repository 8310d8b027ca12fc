package org.hopproof.node.verifier;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hopproof.core.path.NormalizedPath;

/** Reports the leaks in the route tables of one network. Thread-safe. */
final class LeakRegistry implements WatchedTable {
    final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private final NetworkVerifier verifier;

    LeakRegistry(NetworkVerifier verifier) {
        this.verifier = verifier;
    }

    @Override
    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public void removeListener(Listener listener) {
        listeners.remove(listener);
    }

    @Override
    public CompletableFuture<LeakPage> listLeaks(long cursor, int limit) {
        return CompletableFuture.supplyAsync(
                () -> {
                    List<Leak> leaks = getTables().stream()
                            .flatMap(table -> table.leaks.values().stream())
                            .skip(cursor)
                            .limit(limit)
                            .toList();
                    return new LeakPage(leaks, leaks.size() < limit ? NO_CURSOR : cursor + limit);
                },
                verifier.getEventLoop());
    }

    @Override
    public CompletableFuture<List<NeighborCount>> countRoutesByNeighbor() {
        return CompletableFuture.supplyAsync(this::countRoutes, verifier.getEventLoop());
    }

    private List<NeighborCount> countRoutes() {
        Map<NeighborCount, Long> counts = new HashMap<>();
        NormalizedPath path = new NormalizedPath();
        for (RouteTable table : getTables()) {
            for (int id = WatchedPaths.FIRST_ID; id < table.paths.getEndId(); id = table.paths.getNextId(id)) {
                table.paths.loadPath(id, path);
                int route = table.paths.hasFlag(id, WatchedPaths.FREE)
                        ? WatchedPaths.NO_ROUTE
                        : table.paths.getFirstRoute(id);
                for (; route != WatchedPaths.NO_ROUTE; route = table.routes.getNext(route)) {
                    counts.merge(new NeighborCount(path.getNeighbor(), path.role, 0), 1L, Long::sum);
                }
            }
        }
        return counts.entrySet().stream()
                .map(entry -> new NeighborCount(
                        entry.getKey().neighbor(), entry.getKey().role(), entry.getValue()))
                .toList();
    }

    private List<RouteTable> getTables() {
        return verifier.getShard().routeTables.stream()
                .filter(table -> table.verifier == verifier)
                .toList();
    }
}
