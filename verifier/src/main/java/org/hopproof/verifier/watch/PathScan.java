package org.hopproof.verifier.watch;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.evaluation.Evaluation;
import org.hopproof.verifier.evaluation.PathSource;
import org.hopproof.verifier.path.PathEncoder;
import org.hopproof.verifier.path.PathStore;

/**
 * Evaluates selected paths of one table again, and leaves their stored results as they are. It works in small slices
 * beside the router's traffic. Confined to the table's event loop.
 */
public abstract class PathScan extends PathSource {
    private static final int PATHS_PER_SLICE = 512;

    /** Only paths of many sizes reach it. The scan then waits until all are released. */
    private static final int MAX_STORE_BYTES = 1 << 20;

    /** The copies of the paths in evaluation. A released record is reused by the next path of its size. */
    private static final class PathCopies extends PathStore {
        private static final int NEXT_FREE_ID = 0;

        private final Int2IntOpenHashMap freeIdsBySize = new Int2IntOpenHashMap(0);
        private int usedCount;

        int addPath(PathEncoder encoder, long key) {
            usedCount++;
            int id = freeIdsBySize.get(encoder.getSize());
            if (id == WatchedPaths.NO_PATH) {
                return appendPath(encoder, key);
            }
            freeIdsBySize.put(encoder.getSize(), readField(id, NEXT_FREE_ID));
            writePath(id, encoder, key);
            return id;
        }

        void releasePath(int id) {
            writeField(id, NEXT_FREE_ID, freeIdsBySize.put(getSize(id), id));
            if (--usedCount == 0) {
                freeIdsBySize.clear();
                clear();
            }
        }
    }

    final RouteTable table;
    final WatchScheduler watcher;
    private final CompletableFuture<Long> future = new CompletableFuture<>();
    private final Update update = new Update();
    private final NormalizedPath path = new NormalizedPath();
    private final PathCopies copies;
    private int cursor = WatchedPaths.FIRST_ID;
    private int openPathCount;

    PathScan(RouteTable table, WatchScheduler watcher) {
        super(table.getOwnPolicy(), table.getQuerier(), new PathCopies(), new Backlog());
        copies = (PathCopies) store;
        this.table = table;
        this.watcher = watcher;
    }

    /** Completes with the number of routes in the table, after the last path has been reported. */
    public CompletableFuture<Long> start() {
        runSlice();
        return table.pinPaths(future);
    }

    private void runSlice() {
        if (openPathCount == 0 && (cursor >= table.paths.getEndId() || !needsMorePaths())) {
            future.complete((long) table.routes.getSize());
            return;
        }
        watcher.eventLoop.schedule(this::runSlice, 1, TimeUnit.MILLISECONDS);
        if (needsMorePaths() && openPathCount < PATHS_PER_SLICE && copies.getByteCount() < MAX_STORE_BYTES) {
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
                watcher.pipeline.submitPath(
                        this,
                        copies.addPath(watcher.encoder, pathId),
                        watcher.log.getNowMillis(),
                        getEvaluationFlags());
            }
        }
        watcher.pipeline.runStages();
    }

    @Override
    protected void releasePath(int pathId) {
        copies.releasePath(pathId);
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

    /** False ends the scan before the end of the table. */
    boolean needsMorePaths() {
        return true;
    }

    int getEvaluationFlags() {
        return Evaluation.BACKGROUND;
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
