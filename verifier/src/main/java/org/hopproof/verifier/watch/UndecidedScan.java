package org.hopproof.verifier.watch;

import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.WatchedTable;
import org.hopproof.verifier.evaluation.Evaluation;

/** Reports the paths of one table that are neither Valid nor Invalid. The table stores no hops, so it evaluates them again. */
public final class UndecidedScan extends PathScan {
    private final WatchedTable.UndecidedListener listener;

    public UndecidedScan(RouteTable table, WatchScheduler watcher, WatchedTable.UndecidedListener listener) {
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
        return code == ResultCodes.AWAITING || !ResultCodes.getVerdict(code).isDecided();
    }

    @Override
    void reportPath(int pathId, Evaluation evaluation, Result result) {
        int route = table.paths.getFirstRoute(pathId);
        if (route != WatchedPaths.NO_ROUTE && !result.verdict.isDecided()) {
            listener.onUndecidedPath(loadRoute(route, evaluation), table.paths.getRouteCount(pathId), result);
        }
    }
}
