package org.hopproof.node.verifier;

import static org.hopproof.node.verifier.WatchedPaths.DECIDED;
import static org.hopproof.node.verifier.WatchedPaths.DEFERRED;
import static org.hopproof.node.verifier.WatchedPaths.EVALUATING;
import static org.hopproof.node.verifier.WatchedPaths.MIXED;
import static org.hopproof.node.verifier.WatchedPaths.NO_ROUTE;
import static org.hopproof.node.verifier.WatchedPaths.POSTPONED;
import static org.hopproof.node.verifier.WatchedPaths.RETRY;

import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;

/**
 * One session's watched routes and the results that they were told. Routes with the same path share one evaluation.
 * Confined to the verifier's event loop.
 */
final class RouteTable implements PathRequest.Owner {
    /** Sixteen full tables. */
    static final int MAX_ROUTE_COUNT = 16_000_000;

    private static final Result OVERLOADED = Result.refuse(Reason.OVERLOADED, null);
    private static final long MEMORY_REPORT_BYTES = 16 * 1024;

    final WatchedPaths paths = new WatchedPaths();
    final WatchedRoutes routes = new WatchedRoutes(paths);
    final NetworkVerifier verifier;
    final RouteRefresher refresher;
    final java.util.Map<Long, WatchedTable.Leak> leaks = new java.util.TreeMap<>();
    private final Session session;
    private final VerifierShard shard;
    private long reportedBytes;

    RouteTable(Session session, NetworkVerifier verifier) {
        this.session = session;
        this.verifier = verifier;
        shard = verifier.getShard();
        refresher = new RouteRefresher(paths, verifier, this::refreshPath);
    }

    void announceRoute(long routeId, Update update, int timeLimitMillis) {
        PathRequest request = shard.scheduler.createRequest(verifier, this);
        String error = request.path.loadUpdate(update);
        boolean isFull = (routes.getSize() >= MAX_ROUTE_COUNT || shard.routeMemory.isExhausted())
                && !routes.containsRoute(routeId);
        if (error != null || isFull) {
            shard.scheduler.releaseRequest(request);
            withdrawRoute(routeId);
            session.sendVerdict(
                    routeId,
                    error != null
                            ? Result.refuse(Reason.MALFORMED_PATH, error)
                            : Result.refuse(
                                    Reason.OVERLOADED,
                                    "the route is not watched: the node holds its limit of watched routes"));
            return;
        }
        int pathId = paths.internPath(request.path);
        boolean isNewPath = paths.getFirstRoute(pathId) == NO_ROUTE;
        endLeak(routeId);
        int oldSize = routes.getSize();
        routes.putRoute(routeId, pathId, update);
        shard.counters.watchedRouteCount += routes.getSize() - oldSize;
        reportMemory();
        if (paths.hasFlag(pathId, EVALUATING)) {
            shard.scheduler.releaseRequest(request);
        } else if (timeLimitMillis == 0 && isNewPath) {
            // The cache rarely decides a new path, and reading it would add cache misses to each refusal.
            request.requestId = pathId;
            completeRequest(request, OVERLOADED);
            shard.scheduler.releaseRequest(request);
        } else {
            request.timeLimitMillis = timeLimitMillis;
            submitRequest(request, pathId);
        }
    }

    private void endLeak(long routeId) {
        if (!leaks.isEmpty() && leaks.remove(routeId) != null) {
            shard.counters.leakingRouteCount--;
            verifier.leaks.listeners.forEach(listener -> listener.onLeakEnd(session.id, routeId));
        }
    }

    void withdrawRoute(long routeId) {
        endLeak(routeId);
        int oldSize = routes.getSize();
        routes.removeRoute(routeId);
        shard.counters.watchedRouteCount += routes.getSize() - oldSize;
    }

    void close() {
        java.util.List.copyOf(leaks.keySet()).forEach(this::endLeak);
        shard.counters.watchedRouteCount -= routes.getSize();
        shard.routeMemory.addUsage(-reportedBytes);
    }

    @Override
    public void completeRequest(PathRequest request, Result result) {
        if (session.isClosed()) {
            return;
        }
        int pathId = (int) request.requestId;
        int resultCode = (result.leakProven ? 64 : 0) | result.verdict.ordinal() << 4 | result.reason.ordinal();
        boolean keepsOldResult = keepsOldResult(request, result, pathId);
        boolean tellsAllRoutes =
                !keepsOldResult && (resultCode != paths.getResultCode(pathId) || paths.hasFlag(pathId, MIXED));
        for (int route = paths.getFirstRoute(pathId); route != NO_ROUTE; route = routes.getNext(route)) {
            int oldCode = routes.getResultCode(route);
            if (oldCode != WatchedRoutes.AWAITING && !tellsAllRoutes) {
                break;
            }
            if (oldCode != resultCode) {
                routes.setResultCode(route, resultCode);
                reportResult(request, route, oldCode == WatchedRoutes.AWAITING, result);
            }
        }
        if (keepsOldResult) {
            paths.setFlags(pathId, EVALUATING | DEFERRED, false);
            paths.setFlags(pathId, MIXED, true);
        } else {
            paths.setResult(pathId, resultCode, findPeeringHop(result, request.path.getHopCount()));
            paths.setFlags(pathId, DECIDED, result.verdict.isDecided());
        }
        if (result.verdict == Verdict.REFUSED && !paths.hasFlag(pathId, DECIDED)) {
            paths.setFlags(pathId, RETRY, false);
            paths.setFlags(pathId, POSTPONED, true);
            refresher.postponeRetry();
        } else if (request.isRetryable) {
            paths.setFlags(pathId, RETRY, true);
            refresher.scheduleRetry();
        }
        paths.freeIfUnused(pathId);
    }

    /** A decided verdict outlasts a failed renewal while its epochs are usable, so that a slow prover causes no flap. */
    private boolean keepsOldResult(PathRequest request, Result result, int pathId) {
        if (result.verdict == Verdict.REFUSED) {
            return true;
        }
        if (!request.isRetryable || result.reason == Reason.STALE_LOG || !paths.hasFlag(pathId, DECIDED)) {
            return false;
        }
        paths.startExpiry(pathId, refresher.getExpiryMillis());
        return paths.getExpiryMillis(pathId) - shard.log.getNowMillis() > 0;
    }

    private void reportResult(PathRequest request, int route, boolean isFirstResult, Result result) {
        if (isFirstResult) {
            session.sendVerdict(routes.getRouteId(route), result);
        } else {
            session.sendChange(routes.getRouteId(route), result);
        }
        shard.counters.verdictCounts[result.verdict.ordinal()]++;
        shard.counters.reasonCounts[result.reason.ordinal()]++;
        if (result.leakProven) {
            Update update = new Update();
            routes.loadPrefix(route, update);
            request.path.storeUpdate(update);
            var leak = new WatchedTable.Leak(
                    session.id, session.clientName, routes.getRouteId(route), update, result.copy());
            if (leaks.put(leak.routeId(), leak) == null) {
                shard.counters.provenLeakCount++;
                shard.counters.leakingRouteCount++;
            }
            verifier.leaks.listeners.forEach(listener -> listener.onLeakStart(leak));
        } else {
            endLeak(routes.getRouteId(route));
        }
        if (verifier.isLeakObserved(result)) {
            routes.loadPrefix(route, request.route);
            verifier.reportLeak(request, result);
        }
    }

    private static int findPeeringHop(Result result, int hopCount) {
        for (int hop = 0; hop < hopCount && result.verdict == Verdict.VALID; hop++) {
            if (result.getHopType(hop) == HopType.PEER) {
                return hop;
            }
        }
        return -1;
    }

    private void refreshPath(int pathId) {
        PathRequest request = shard.scheduler.createRequest(verifier, this);
        paths.loadPath(pathId, request.path);
        request.isBackground = true;
        submitRequest(request, pathId);
    }

    private void submitRequest(PathRequest request, int pathId) {
        request.requestId = pathId;
        paths.setFlags(pathId, EVALUATING, true);
        shard.scheduler.submitRequest(request);
    }

    private void reportMemory() {
        long growthBytes = paths.getByteCount() + routes.getByteCount() - reportedBytes;
        if (growthBytes >= MEMORY_REPORT_BYTES) {
            shard.routeMemory.addUsage(growthBytes);
            reportedBytes += growthBytes;
        }
    }
}
