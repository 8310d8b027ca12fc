package org.hopproof.verifier.watch;

import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;

/** Reports the paths of one table that are neither Valid nor Invalid. The table stores no hops, so it evaluates them again. */
public final class UndecidedScan extends PathScan {
    /** Called on the event loop of each table, so from several threads at once. It must not block. */
    @FunctionalInterface
    public interface Listener {
        /** {@code route} is one of the path's {@code routeCount} routes. It and {@code result} are reused after the call. */
        void onUndecidedPath(Update route, long routeCount, Result result);
    }

    private final Listener listener;

    public UndecidedScan(RouteTable table, WatchScheduler watcher, Listener listener) {
        super(table, watcher);
        this.listener = listener;
    }

    @Override
    boolean isSelected(int pathId) {
        int route = table.paths.getFirstRoute(pathId);
        if (route == WatchedPaths.NO_ROUTE) {
            return false;
        }
        int code = table.routes.getResultCode(route);
        return ResultCodes.isAwaiting(code) || !ResultCodes.getVerdict(code).isDecided();
    }

    @Override
    void reportPath(int pathId, Result result) {
        int route = table.paths.getFirstRoute(pathId);
        if (route != WatchedPaths.NO_ROUTE && !result.verdict.isDecided()) {
            listener.onUndecidedPath(loadRoute(route), table.paths.getRouteCount(pathId), result);
        }
    }
}
