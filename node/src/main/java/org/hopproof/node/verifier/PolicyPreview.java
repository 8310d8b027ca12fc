package org.hopproof.node.verifier;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;

/**
 * One dry run: evaluates, under a proposed policy, the watched paths whose neighbor would change its relation. It
 * works in small slices beside the router's traffic. Confined to the verifier's event loop.
 */
final class PolicyPreview implements PathRequest.Owner {
    private static final int PATHS_PER_SLICE = 512;
    private static final Verdict[] VERDICTS = Verdict.values();

    private final NetworkVerifier verifier;
    private final VerifierShard shard;
    private final Policy proposed;
    private final int maxChangeCount;
    private final Queue<RouteTable> tables = new ArrayDeque<>();
    private final List<Verifier.RouteChange> changes = new ArrayList<>();
    private final CompletableFuture<Verifier.Preview> future = new CompletableFuture<>();
    private long watchedRouteCount;
    private long changedRouteCount;
    private int cursor = WatchedPaths.FIRST_ID;
    private int openRequestCount;

    PolicyPreview(NetworkVerifier verifier, Policy proposed, int maxChangeCount) {
        this.verifier = verifier;
        this.proposed = proposed;
        shard = verifier.getShard();
        this.maxChangeCount = maxChangeCount;
    }

    CompletableFuture<Verifier.Preview> start() {
        for (RouteTable table : shard.routeTables) {
            if (table.verifier == verifier) {
                tables.add(table);
                watchedRouteCount += table.routes.getSize();
            }
        }
        runSlice();
        return future;
    }

    private void runSlice() {
        RouteTable table = tables.peek();
        if (table == null) {
            future.complete(new Verifier.Preview(watchedRouteCount, changedRouteCount, changes));
            return;
        }
        if (openRequestCount == 0 && cursor >= table.paths.getEndId()) {
            tables.remove();
            cursor = WatchedPaths.FIRST_ID;
        } else if (openRequestCount < PATHS_PER_SLICE) {
            submitPaths(table.paths);
        }
        shard.eventLoop.schedule(this::runSlice, 1, TimeUnit.MILLISECONDS);
    }

    private void submitPaths(WatchedPaths paths) {
        Policy current = verifier.findPolicy(shard.log.getDirectory());
        for (int count = 0;
                count < PATHS_PER_SLICE && cursor < paths.getEndId();
                count++, cursor = paths.getNextId(cursor)) {
            int neighbor = paths.getAsn(cursor, paths.getLength(cursor) - 1);
            if (!paths.hasFlag(cursor, WatchedPaths.FREE)
                    && (current == null || current.getRelation(neighbor) != proposed.getRelation(neighbor))) {
                PathRequest request = shard.scheduler.createRequest(verifier, this);
                paths.loadPath(cursor, request.path);
                request.requestId = cursor;
                request.proposedPolicy = proposed;
                request.isBackground = true;
                openRequestCount++;
                shard.scheduler.submitRequest(request);
            }
        }
    }

    @Override
    public void completeRequest(PathRequest request, Result result) {
        openRequestCount--;
        RouteTable table = tables.element();
        int pathId = (int) request.requestId;
        if (!table.paths.holdsPath(pathId, request.path)) {
            return;
        }
        for (int route = table.paths.getFirstRoute(pathId);
                route != WatchedPaths.NO_ROUTE;
                route = table.routes.getNext(route)) {
            int code = table.routes.getResultCode(route);
            if (code != WatchedRoutes.AWAITING
                    && VERDICTS[code >> 4 & 3] != result.verdict
                    && changedRouteCount++ < maxChangeCount) {
                Update update = new Update();
                table.routes.loadPrefix(route, update);
                request.path.storeUpdate(update);
                changes.add(new Verifier.RouteChange(update, VERDICTS[code >> 4 & 3], result.verdict));
            }
        }
    }
}
