package org.hopproof.verifier.watch;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.evaluation.Evaluation;
import org.hopproof.verifier.evaluation.PathSource;
import org.hopproof.verifier.path.PathStore;

/**
 * Evaluates selected paths of one table again, and leaves their stored results as they are. It works in small slices
 * beside the router's traffic. Confined to the table's event loop.
 */
public abstract class PathScan extends PathSource {
    private static final int PATHS_PER_SLICE = 512;

    final RouteTable table;
    final WatchScheduler watcher;
    private final CompletableFuture<Long> future = new CompletableFuture<>();
    private final Update update = new Update();
    private final NormalizedPath path = new NormalizedPath();
    private int cursor = WatchedPaths.FIRST_ID;
    private int openPathCount;
    private int storedPathCount;

    PathScan(RouteTable table, WatchScheduler watcher) {
        super(table.getOwnPolicy(), table.getQuerier(), new PathStore(), new Backlog());
        this.table = table;
        this.watcher = watcher;
    }

    /** Completes with the number of routes in the table, after the last path has been reported. */
    public CompletableFuture<Long> start() {
        runSlice();
        return table.pinPaths(future);
    }

    private void runSlice() {
        if (openPathCount == 0 && cursor >= table.paths.getEndId()) {
            future.complete((long) table.routes.getSize());
            return;
        }
        watcher.eventLoop.schedule(this::runSlice, 1, TimeUnit.MILLISECONDS);
        if (openPathCount < PATHS_PER_SLICE) {
            submitPaths(table.paths);
        }
    }

    private void submitPaths(WatchedPaths paths) {
        watcher.log.refresh();
        for (int count = 0; count < PATHS_PER_SLICE && cursor < paths.getEndId(); count++) {
            int pathId = cursor;
            cursor = paths.getNextId(pathId);
            if (!paths.hasFlag(pathId, WatchedPaths.FREE) && isSelected(pathId)) {
                update.clear();
                paths.attachTokens(pathId, update);
                paths.loadPath(pathId, path);
                watcher.encoder.encodePath(path, update);
                openPathCount++;
                storedPathCount++;
                watcher.pipeline.submitPath(
                        this,
                        store.appendPath(watcher.encoder, pathId),
                        watcher.log.getNowMillis(),
                        Evaluation.BACKGROUND);
            }
        }
        watcher.pipeline.runStages();
    }

    @Override
    protected void releasePath(int pathId) {
        if (--storedPathCount == 0) {
            store.clear();
        }
    }

    @Override
    protected void completePath(Evaluation evaluation, Result result) {
        openPathCount--;
        int pathId = (int) store.getKey(evaluation.getPathId());
        store.loadPath(evaluation.getPathId(), path);
        if (!table.paths.hasFlag(pathId, WatchedPaths.FREE) && table.paths.matchesPath(pathId, path)) {
            reportPath(pathId, result);
        }
    }

    abstract boolean isSelected(int pathId);

    /** Receives the result of a selected path that is still in the table. */
    abstract void reportPath(int pathId, Result result);

    /** Returns {@code route} of the path that is being reported, in an update that is reused. */
    final Update loadRoute(int route) {
        update.clear();
        table.routes.loadPrefix(route, update);
        path.storeUpdate(update);
        return update;
    }
}
