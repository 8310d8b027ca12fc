package org.hopproof.verifier.watch;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.evaluation.Evaluation;
import org.hopproof.verifier.evaluation.OwnPolicy;
import org.hopproof.verifier.evaluation.PathSource;
import org.hopproof.verifier.path.PathStore;

/**
 * A dry run on one table: evaluates, under a proposed policy, the paths whose neighbor would change its relation. It
 * works in small slices beside the router's traffic. Confined to the table's event loop.
 */
public final class PolicyPreview extends PathSource {
    @FunctionalInterface
    public interface ChangeListener {
        /** {@code route} is reused after the call. */
        void onChange(Update route, Verdict before, Verdict after);
    }

    private static final int PATHS_PER_SLICE = 512;

    private final RouteTable table;
    private final WatchScheduler watcher;
    private final Policy proposed;
    private final ChangeListener listener;
    private final CompletableFuture<Long> future = new CompletableFuture<>();
    private final Update update = new Update();
    private final NormalizedPath path = new NormalizedPath();
    private int cursor = WatchedPaths.FIRST_ID;
    private int openPathCount;
    private int storedPathCount;

    public PolicyPreview(RouteTable table, WatchScheduler watcher, Policy proposed, ChangeListener listener) {
        super(table.getOwnPolicy(), table.getQuerier(), new PathStore(), new Backlog());
        this.table = table;
        this.watcher = watcher;
        this.proposed = proposed;
        this.listener = listener;
    }

    /** Completes with the number of routes in the table, after the last change has been reported. */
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
        OwnPolicy.Snapshot current = ownPolicy.findSnapshot(watcher.log.getDirectory());
        for (int count = 0; count < PATHS_PER_SLICE && cursor < paths.getEndId(); count++) {
            int pathId = cursor;
            cursor = paths.getNextId(pathId);
            int neighbor = paths.getNeighbor(pathId);
            if (!paths.hasFlag(pathId, WatchedPaths.FREE)
                    && (current == null
                            || current.getPolicy().getRelation(neighbor) != proposed.getRelation(neighbor))) {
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
    protected Policy getProposedPolicy() {
        return proposed;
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
        if (table.paths.hasFlag(pathId, WatchedPaths.FREE) || !table.paths.matchesPath(pathId, evaluation.path)) {
            return;
        }
        for (int route = table.paths.getFirstRoute(pathId);
                route != WatchedPaths.NO_ROUTE;
                route = table.routes.getNext(route)) {
            int code = table.routes.getResultCode(route);
            if (code != ResultCodes.AWAITING && ResultCodes.getVerdict(code) != result.verdict) {
                update.clear();
                table.routes.loadPrefix(route, update);
                evaluation.path.storeUpdate(update);
                listener.onChange(update, ResultCodes.getVerdict(code), result.verdict);
            }
        }
    }
}
