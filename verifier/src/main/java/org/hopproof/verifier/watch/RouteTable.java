package org.hopproof.verifier.watch;

import static org.hopproof.verifier.watch.WatchedPaths.DECIDED;
import static org.hopproof.verifier.watch.WatchedPaths.DEFERRED;
import static org.hopproof.verifier.watch.WatchedPaths.EVALUATING;
import static org.hopproof.verifier.watch.WatchedPaths.HAS_LAPSE;
import static org.hopproof.verifier.watch.WatchedPaths.HAS_REPEATED_LEAK;
import static org.hopproof.verifier.watch.WatchedPaths.MIXED;
import static org.hopproof.verifier.watch.WatchedPaths.NO_ROUTE;
import static org.hopproof.verifier.watch.WatchedPaths.REPORT_DUE;
import static org.hopproof.verifier.watch.WatchedPaths.RETRY;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.verifier.evaluation.Evaluation;
import org.hopproof.verifier.evaluation.OwnPolicy;
import org.hopproof.verifier.evaluation.PathSource;
import org.hopproof.verifier.fetch.Querier;
import org.hopproof.verifier.path.SharedTokens;
import org.jspecify.annotations.Nullable;

/**
 * One session's watched routes and the results that they were told. Routes with the same path and tokens share one
 * evaluation. Confined to the session's event loop.
 */
public final class RouteTable extends PathSource {
    /** Receives what happens to the routes. It must not call back into the table, or keep an argument. */
    public interface Listener {
        long getSessionId();

        String getClientName();

        /** Returns whether earlier results still wait to be read. */
        boolean isCongested();

        /** Returns whether the client takes {@link #onStaleMark} for all its routes, so that their results have no deadline. */
        boolean acceptsStaleMark();

        /** Sets the mark when the log becomes stale, and clears it once every route has been evaluated since. */
        void onStaleMark(boolean isSet);

        /** Returns how long leaks are held after the log has become stale. */
        long getHoldMillis();

        void onRouteResult(long routeId, Result result, boolean isFirstResult);

        /** Returns whether a further leak may be reported. Otherwise it is omitted: only {@link #onOmittedLeaks} counts it. */
        boolean acceptsLeak();

        /** The omitted leaks have changed by {@code omittedDifference}, and all leaks with them by {@code leakDifference}. */
        void onOmittedLeaks(int omittedDifference, int leakDifference);

        /** {@code isNew} is false when the route had another result with a proven leak. */
        void onLeakStart(long routeId, Update route, Result result, boolean isNew);

        void onLeakHold(long routeId);

        /** With {@code isLapse} no answer refutes the leak. {@link #onLapseEnd} or {@link #onLeakStart} then follows. */
        void onLeakEnd(long routeId, boolean isLapse);

        void onLapseEnd(long routeId);

        /** Ends all leaks and lapses in one call. Not called for a table without one. */
        void onTableClose(int leakCount);

        /** The table cannot be kept current. Unlike the other methods, this one must close it. */
        void onTableAbort(String cause);

        void onMalformedRoute(long routeId, Update route, Result result);

        void onBlockedHop(int prover, int subject);
    }

    private enum Change {
        NONE,
        /** Only the leaks in {@link #requestedRouteIds} and the omitted ones are reported again. */
        REQUESTED_REPORTS,
        /** A leak is reported again, and the result is pushed to the routes that were told another code. */
        DETAILS,
        /** The result is pushed to every route. */
        LEAK_HOPS
    }

    /** The paths then take 4 GB. */
    private static final int MAX_PATH_ID = 1 << 30;

    private static final int RELEASED_PATHS_PER_SLICE = 4_096;

    /** Sixteen full tables. */
    private static final int MAX_ROUTE_COUNT = 16_000_000;

    /** The result of a route that is not watched. The listener gets this instance, during the announcement. */
    public static final Result TABLE_FULL =
            Result.refuse(Reason.OVERLOADED, "the route is not watched: the node holds its limit of watched routes");

    private static final long MEMORY_REPORT_BYTES = 16 * 1024;

    /** A small table reports its growth from this fraction of its size, since a host may have thousands. */
    private static final int MEMORY_REPORT_DIVISOR = 16;

    /** The objects of an empty table, and what a stream session keeps for the announcements of one. */
    private static final long FIXED_BYTES = 4 * 1024;

    private static final double MIN_UNUSED_SHARE = 0.125;

    /** Reading these takes about 2 ms. */
    private static final int OMITTED_SCAN_ROUTE_COUNT = 1 << 20;

    final WatchedPaths paths;
    final WatchedRoutes routes;
    final RouteRefresher refresher;

    /** Whether routes have changed since the last tick that visited the table. */
    boolean hasChanged;

    /** The {@link RouteRefresher#getExpiryWorkUnits} at that tick. */
    long expiryWorkUnits;

    private final WatchScheduler watcher;
    private final Listener listener;
    private LongSet requestedRouteIds = LongSets.EMPTY_SET;
    private final HoldWindow holdWindow;
    private final List<CompletableFuture<Void>> pendingReleases = new ArrayList<>(0);

    /** Proven and held leaks. */
    private int leakCount;

    /** Those of {@link #leakCount} that are omitted. */
    private int omittedCount;

    /** The route at which the next search for omitted leaks starts. */
    private int omittedCursor;

    /** Whether new leaks have added memory past the reserve since the last {@link #abortIfPastReserve}. */
    private boolean hasGrownByLeaks;

    private int lapsedCount;
    private boolean isMarkedStale;
    private long reportedBytes;
    private int readerCount;
    private boolean isClosed;

    /** The log must have been refreshed since the last task of the event loop. */
    public RouteTable(
            OwnPolicy ownPolicy,
            Querier querier,
            WatchScheduler watcher,
            Listener listener,
            @Nullable PrefixSource prefixSource,
            SharedTokens sharedTokens) {
        super(ownPolicy, querier, new WatchedPaths(sharedTokens), new Backlog());
        paths = (WatchedPaths) store;
        routes = new WatchedRoutes(paths, prefixSource, watcher.routeVerdictCounts);
        this.watcher = watcher;
        this.listener = listener;
        holdWindow = new HoldWindow(watcher.log, listener::getHoldMillis);
        refresher = new RouteRefresher(paths, ownPolicy, querier.getCache(), watcher, this::refreshPath);
        watcher.addTable(this);
        watcher.pipeline.retainSource(this);
        reportMemory();
    }

    public boolean hasPrefixSource() {
        return routes.prefixSource != null;
    }

    /** Returns whether one of the updates of a queue could be refused at a limit of this table. */
    boolean isNearlyFull() {
        return routes.getSize() >= MAX_ROUTE_COUNT - UpdateQueue.CAPACITY || paths.getEndId() >= MAX_PATH_ID / 2;
    }

    /** Applies a range of {@code updates}. {@link #deliverStoredResults} and a run of the pipeline must follow the whole queue. */
    void applyUpdates(QueuedUpdate[] updates, int start, int end, boolean isMemoryExhausted) {
        if (isClosed) {
            return;
        }
        querier.getCache().recordUse(watcher.log.getNowMillis());
        readView(watcher.log);
        hasChanged = true;
        for (int index = start; index < end; index++) {
            QueuedUpdate update = updates[index];
            update.routeWithResult = NO_ROUTE;
            if (update.isWithdrawal) {
                withdrawRoute(update.routeId);
            } else {
                update.pathId = update.repeatsPath
                        ? updates[index - 1].pathId
                        : update.hasTemplate
                                ? routes.findPath(update.templateRouteId)
                                : internPath(update, isMemoryExhausted);
                announceRoute(update);
            }
        }
        reportMemory();
    }

    private void announceRoute(QueuedUpdate update) {
        int repeatedRoute = leakCount + lapsedCount == 0 ? NO_ROUTE : findRepeatedLeak(update);
        if (repeatedRoute != NO_ROUTE) {
            repeatLeak(update, repeatedRoute);
        } else if (update.pathId == WatchedPaths.NO_PATH) {
            withdrawRoute(update.routeId);
            listener.onRouteResult(update.routeId, TABLE_FULL, true);
            return;
        } else {
            int oldSize = routes.getSize();
            endLeak(update.routeId, routes.putRoute(update.routeId, update.pathId, update.attributes));
            int addedCount = routes.getSize() - oldSize;
            watcher.watchedRouteCount += addedCount;
            watcher.knownKeyCount += 1 - addedCount;
        }
        int pathId = update.pathId;
        if (paths.hasReusableResult(pathId, getViewVersion())) {
            update.routeWithResult = paths.getFirstRoute(pathId);
        } else if (!paths.hasFlag(pathId, EVALUATING)) {
            submitPath(pathId, update.arrivalMillis, Evaluation.FOREGROUND);
        }
    }

    /** Returns whether the route {@code routeId} has a leak that is proven, held or lapsed. */
    public boolean hasLeak(long routeId) {
        return leakCount + lapsedCount > 0 && findRouteWithLeak(routeId) != NO_ROUTE;
    }

    private int findRouteWithLeak(long routeId) {
        int route = routes.findRoute(routeId);
        return route != NO_ROUTE && ResultCodes.isLeakOrLapse(routes.getResultCode(route)) ? route : NO_ROUTE;
    }

    /** Returns the route of {@code update} if it has a leak or a lapse, and the update keeps its prefix, role and ASNs. */
    private int findRepeatedLeak(QueuedUpdate update) {
        int route = findRouteWithLeak(update.routeId);
        return route != NO_ROUTE
                        && !update.hasTemplate
                        && paths.matchesPath(routes.getPathId(route), update.path)
                        && routes.hasPrefix(route, update.attributes, watcher.leakedRoute)
                ? route
                : NO_ROUTE;
    }

    /** Gives {@code route} the tokens of {@code update}, unless they exceed a limit. It keeps its leak, hold or lapse. */
    private void repeatLeak(QueuedUpdate update, int route) {
        int oldPathId = routes.getPathId(route);
        int pathId = update.pathId == WatchedPaths.NO_PATH ? oldPathId : update.pathId;
        update.pathId = pathId;
        if (pathId != oldPathId && !ResultCodes.isLeak(paths.getResultCode(pathId))) {
            paths.setLeak(pathId, paths.getLeak(oldPathId));
        }
        int oldCode = routes.putRoute(update.routeId, pathId, update.attributes);
        routes.setResultCode(route, ResultCodes.encodeRepetition(oldCode));
        routes.setOmitted(route, ResultCodes.isOmitted(oldCode));
        watcher.knownKeyCount++;
        if (!paths.hasReusableResult(pathId, getViewVersion())) {
            paths.setFlags(pathId, ResultCodes.isLeak(oldCode) ? HAS_REPEATED_LEAK : HAS_LAPSE, true);
        }
    }

    /** Gives the routes of a range of {@code updates} the stored results of their paths, unless a later update has replaced them. */
    void deliverStoredResults(QueuedUpdate[] updates, int start, int end) {
        OwnPolicy.Snapshot own = readView(watcher.log);
        int loadedPathId = WatchedPaths.NO_PATH;
        for (int index = start; index < end && !isClosed; index++) {
            int route = updates[index].routeWithResult;
            int pathId = updates[index].pathId;
            // A later update may also have given the route's record and the path's id to others.
            if (route == NO_ROUTE
                    || routes.getPathId(route) != pathId
                    || !ResultCodes.isAwaiting(routes.getResultCode(route))
                    || paths.hasFlag(pathId, EVALUATING)) {
                continue;
            }
            int resultCode = paths.getResultCode(pathId);
            Result result = ResultCodes.isLeak(resultCode) ? watcher.storedLeak : watcher.storedValid;
            if (pathId != loadedPathId) {
                paths.loadCitations(pathId, querier.getAsn(), own == null ? 0 : own.getEpoch(), result);
                result.leakProven = ResultCodes.isLeak(resultCode);
                loadedPathId = pathId;
            }
            int oldCode = routes.getResultCode(route);
            routes.setResultCode(route, resultCode);
            if (result.leakProven || ResultCodes.isLeakOrLapse(oldCode)) {
                updateLeak(route, oldCode, result);
            }
            listener.onRouteResult(routes.getRouteId(route), result, true);
        }
    }

    /** Follows the withdrawal of {@code routeId}. */
    public void refuseMalformedRoute(long routeId, Update update, String error) {
        listener.onRouteResult(routeId, reportMalformedRoute(routeId, update, error), true);
    }

    /** Ends the holds of the present outage. Completes with their number, once the routes have been told. */
    public CompletableFuture<Integer> releaseHolds() {
        watcher.log.refresh();
        int heldCount = watcher.log.isUsable() ? 0 : leakCount;
        holdWindow.releaseHolds();
        if (heldCount == 0) {
            return CompletableFuture.completedFuture(0);
        }
        CompletableFuture<Void> completion = new CompletableFuture<>();
        pendingReleases.add(completion);
        return completion.thenApply(unused -> heldCount);
    }

    void endHoldsIfDue() {
        if (holdWindow.pollExpiry() && leakCount > 0) {
            refresher.refreshHeldPaths();
        }
        if (leakCount == 0 || watcher.log.isUsable()) {
            completeReleases();
        }
    }

    private void completeReleases() {
        pendingReleases.forEach(completion -> completion.complete(null));
        pendingReleases.clear();
    }

    void updateStaleMark() {
        if (isMarkedStale != refresher.hasStaleLogScan()) {
            isMarkedStale = !isMarkedStale;
            listener.onStaleMark(isMarkedStale);
        }
    }

    /** The mark has ended all verdicts of a client that accepts it. */
    boolean hasMissedDeadline() {
        return refresher.hasMissedDeadline() && !(isMarkedStale && listener.acceptsStaleMark());
    }

    private void withdrawRoute(long routeId) {
        int oldSize = routes.getSize();
        watcher.knownKeyCount++;
        endLeak(routeId, routes.removeRoute(routeId));
        watcher.watchedRouteCount += routes.getSize() - oldSize;
    }

    /** Does nothing unless this is the table of {@code sessionId}. A table keeps no result, so the paths are evaluated again. */
    public void repeatLeakReports(long sessionId, long[] routeIds) {
        if (sessionId != listener.getSessionId()) {
            return;
        }
        watcher.log.refresh();
        // A set shrinks with each removal, but not below its initial capacity.
        requestedRouteIds = new LongOpenHashSet(0);
        for (long routeId : routeIds) {
            int pathId = routes.findLeakedPath(routeId);
            if (pathId != WatchedPaths.NO_PATH) {
                requestedRouteIds.add(routeId);
                requestReport(pathId);
            }
        }
    }

    /** Has the paths of up to {@code maxCount} omitted leaks evaluated again, which reports them if they are accepted. Returns their number. */
    public int reportOmittedLeaks(int maxCount) {
        if (omittedCount == 0) {
            return 0;
        }
        watcher.log.refresh();
        int endRoute = routes.getEndRoute();
        int count = 0;
        for (int step = Math.min(endRoute, OMITTED_SCAN_ROUTE_COUNT); step > 0 && count < maxCount; step--) {
            omittedCursor = omittedCursor + 1 < endRoute ? omittedCursor + 1 : 0;
            if (routes.hasOmittedLeak(omittedCursor)) {
                requestReport(routes.getPathId(omittedCursor));
                count++;
            }
        }
        return count;
    }

    private void requestReport(int pathId) {
        paths.setFlags(pathId, REPORT_DUE, true);
        if (!paths.hasFlag(pathId, EVALUATING)) {
            refresher.scheduleRetry(pathId);
        }
    }

    /** Adds the tokens of a leaking route to {@code update}, if this is the table of {@code sessionId}. */
    public void attachLeakTokens(long sessionId, long routeId, Update update) {
        int pathId = sessionId == listener.getSessionId() ? routes.findLeakedPath(routeId) : WatchedPaths.NO_PATH;
        if (pathId != WatchedPaths.NO_PATH) {
            paths.attachTokens(pathId, update);
        }
    }

    /** Ends every leak. The listener is not called afterwards. */
    public void close() {
        isClosed = true;
        watcher.removeTable(this);
        watcher.pipeline.releaseSource(this);
        watcher.watchedRouteCount -= routes.getSize();
        routes.releaseVerdictCounts();
        watcher.routeMemory.addUsage(-reportedBytes);
        completeReleases();
        if (omittedCount > 0) {
            addOmittedLeaks(-omittedCount, 0);
        }
        if (leakCount > 0 || lapsedCount > 0 || isMarkedStale) {
            listener.onTableClose(leakCount);
        }
        releasePaths(WatchedPaths.FIRST_ID);
    }

    /** Works in slices, since a full table takes about 10 ms. */
    private void releasePaths(int firstId) {
        int nextId = paths.releasePaths(firstId, RELEASED_PATHS_PER_SLICE);
        if (nextId < paths.getEndId() && !watcher.eventLoop.isShutdown()) {
            watcher.eventLoop.schedule(() -> releasePaths(nextId), 1, TimeUnit.MILLISECONDS);
        }
    }

    void abort(String cause) {
        listener.onTableAbort(cause);
    }

    void abortLateTable() {
        abort("a verifier thread could not refresh " + routes.getSize() + " watched routes on "
                + paths.getPathCount() + " paths within " + RouteRefresher.DEADLINE_MILLIS / 1_000
                + " s of a change; give the node more threads, or watch fewer routes");
    }

    /**
     * Continues a scan for about {@code workUnits}, and returns false if it must wait. It waits for a congested listener
     * unless {@code backlogMillis}, the time for the remaining scans of the event loop, no longer fits. A client
     * that accepts the stale mark is also waited for while it has no verdict that could become outdated.
     */
    boolean continueScan(int workUnits, long backlogMillis) {
        boolean mayPause = refresher.mayPause(backlogMillis)
                || (listener.acceptsStaleMark() && (isMarkedStale || refresher.hasOnlyUndecidedRetries()));
        return !(mayPause && listener.isCongested()) && refresher.continueScan(workUnits);
    }

    String getClientName() {
        return listener.getClientName();
    }

    OwnPolicy getOwnPolicy() {
        return ownPolicy;
    }

    Querier getQuerier() {
        return querier;
    }

    @Override
    protected void completePath(Evaluation evaluation, Result result) {
        if (isClosed) {
            return;
        }
        int pathId = evaluation.getPathId();
        if (result.verdict == Verdict.VALID
                && paths.isNew(pathId)
                && !evaluation.awaitsPeerClaims
                && !result.hasAspaAnswers
                && (evaluation.hasStoredCitations() || paths.storeCitations(pathId, result))) {
            // The usual case has nothing to compare, retry or report.
            int resultCode = ResultCodes.encodeResult(result);
            paths.setFirstResult(
                    pathId, resultCode, findPeeringHop(result, paths.getLength(pathId) - 1), getViewVersion());
            routes.deliverFirstResults(pathId, resultCode, result, listener);
        } else {
            replaceResult(evaluation, result);
        }
    }

    private void replaceResult(Evaluation evaluation, Result result) {
        int pathId = evaluation.getPathId();
        boolean isHeld = result.reason == Reason.STALE_LOG
                && (ResultCodes.isLeak(paths.getResultCode(pathId)) || paths.hasFlag(pathId, HAS_REPEATED_LEAK))
                && holdWindow.isOpen();
        result.leakHeld = isHeld;
        int resultCode = ResultCodes.encodeResult(result);
        boolean keepsOldResult = keepsOldResult(evaluation, result, pathId);
        Change change = keepsOldResult ? Change.NONE : storeResult(evaluation, result, resultCode);
        if (keepsOldResult) {
            paths.setFlags(pathId, EVALUATING | DEFERRED, false);
            refresher.scheduleExpiry(pathId);
        }
        scheduleRetry(evaluation, result, pathId);
        // The routes that await their first result are the newest, and so come first.
        for (int route = paths.getFirstRoute(pathId); route != NO_ROUTE; route = routes.getNext(route)) {
            int oldCode = routes.getResultCode(route);
            boolean isFirstResult = ResultCodes.isAwaiting(oldCode);
            if (!isFirstResult && change == Change.NONE) {
                break;
            }
            boolean isRequested = !requestedRouteIds.isEmpty() && requestedRouteIds.remove(routes.getRouteId(route));
            if (!isFirstResult && change == Change.REQUESTED_REPORTS && !isRequested && !routes.isOmitted(route)) {
                continue;
            }
            if (keepsOldResult) {
                paths.setFlags(pathId, MIXED, true);
            }
            // No route is newly rejected under a stale log, even on a path with a held leak.
            result.leakHeld = isHeld && ResultCodes.isLeak(oldCode);
            int routeCode = isHeld ? ResultCodes.encodeResult(result) : resultCode;
            routes.setResultCode(route, routeCode);
            if (result.leakProven || ResultCodes.isLeakOrLapse(oldCode)) {
                updateLeak(route, oldCode, result);
            }
            if ((oldCode & ~ResultCodes.LAPSED) != routeCode || change == Change.LEAK_HOPS) {
                listener.onRouteResult(routes.getRouteId(route), result, isFirstResult);
            }
        }
    }

    /** Reports what {@code result} means for the leak that a route has, or had with {@code oldCode}. */
    private void updateLeak(int route, int oldCode, Result result) {
        long routeId = routes.getRouteId(route);
        boolean isOmitted = routes.isOmitted(route);
        if (result.leakProven) {
            lapsedCount -= ResultCodes.isLapsed(oldCode) ? 1 : 0;
            boolean isNew = !ResultCodes.isLeak(oldCode);
            leakCount += isNew ? 1 : 0;
            // The listeners keep a record of each route that was reported, also while its leak has lapsed.
            if ((!isOmitted && ResultCodes.isLeakOrLapse(oldCode)) || listener.acceptsLeak()) {
                reportLeak(route, result, isNew);
            } else if (isNew) {
                routes.setOmitted(route, true);
                addOmittedLeaks(1, 1);
            }
        } else if (result.leakHeld) {
            if (!isOmitted) {
                listener.onLeakHold(routeId);
            }
        } else if (!refutesLeak(result, routes.getPathId(route))) {
            routes.setResultCode(route, routes.getResultCode(route) | ResultCodes.LAPSED);
            paths.setFlags(routes.getPathId(route), HAS_LAPSE, true);
            if (ResultCodes.isLeak(oldCode)) {
                leakCount--;
                lapsedCount++;
                if (isOmitted) {
                    addOmittedLeaks(-1, -1);
                } else {
                    listener.onLeakEnd(routeId, true);
                }
            }
        } else {
            routes.setOmitted(route, false);
            endLeak(routeId, oldCode | (isOmitted ? ResultCodes.OMITTED : 0));
        }
    }

    private boolean refutesLeak(Result result, int pathId) {
        return VerdictRules.refutesLeak(
                result, paths.getRole(pathId), paths.getLeak(pathId).leakEnds());
    }

    /** Returns whether {@code result} cites every end that the path's last leak did. */
    private boolean renewsCitations(Result result, int pathId) {
        return (paths.getLeak(pathId).citedEnds() & ~LeakSummary.findCitedEnds(result)) == 0;
    }

    /** Makes {@code result} that of all of the path's routes, and returns how it may differ from what they were told. */
    private Change storeResult(Evaluation evaluation, Result result, int resultCode) {
        int pathId = evaluation.getPathId();
        boolean isMixed = paths.hasFlag(pathId, MIXED);
        boolean isReportDue = paths.hasFlag(pathId, REPORT_DUE);
        boolean hadLapse = paths.hasFlag(pathId, HAS_LAPSE);
        boolean keepsLapse = hadLapse && !result.leakProven && !refutesLeak(result, pathId);
        boolean isSameCode = resultCode == paths.getResultCode(pathId) && !isMixed && hadLapse == keepsLapse;
        paths.setResult(pathId, resultCode, findPeeringHop(result, paths.getLength(pathId) - 1));
        paths.setFlags(pathId, DECIDED, result.verdict == Verdict.VALID || result.leakProven);
        if (result.verdict.isDecided()
                && !result.hasAspaAnswers
                && (evaluation.hasStoredCitations() || paths.storeCitations(pathId, result))) {
            paths.keepCitations(pathId, getViewVersion());
        }
        if (!result.leakProven) {
            paths.setFlags(pathId, HAS_LAPSE, keepsLapse);
            return isSameCode ? Change.NONE : Change.DETAILS;
        }
        int citationHash = LeakSummary.hashCitations(result);
        if (isSameCode && citationHash == paths.getLeak(pathId).citationHash()) {
            return isReportDue ? Change.REQUESTED_REPORTS : Change.NONE;
        }
        int leakHopHash = LeakSummary.hashLeakHops(result, paths.getRole(pathId));
        boolean hasSameLeakHops = leakHopHash == paths.getLeak(pathId).leakHopHash() && !isMixed;
        paths.setLeak(
                pathId,
                new LeakSummary(
                        citationHash,
                        leakHopHash,
                        LeakSummary.findCitedEnds(result),
                        VerdictRules.findLeakEnds(result)));
        hasGrownByLeaks |= reportMemory() && watcher.routeMemory.isReserveExhausted();
        return hasSameLeakHops ? Change.DETAILS : Change.LEAK_HOPS;
    }

    @Override
    protected int prefetchResultTarget(int pathId) {
        return routes.prefetchRoute(paths.getFirstRoute(pathId));
    }

    @Override
    protected void reportBlockedHop(int prover, int subject) {
        if (!isClosed) {
            listener.onBlockedHop(prover, subject);
        }
    }

    @Override
    protected boolean acceptsLateResult(int pathId) {
        return !isClosed && paths.hasFlag(pathId, RETRY) && paths.getFirstRoute(pathId) != NO_ROUTE;
    }

    @Override
    protected void releasePath(int pathId) {
        paths.freeIfUnused(pathId);
    }

    /** Returns {@link WatchedPaths#NO_PATH} at a limit, unless the route allocates nothing. */
    private int internPath(QueuedUpdate update, boolean isMemoryExhausted) {
        boolean isExhausted = isMemoryExhausted || paths.getEndId() >= MAX_PATH_ID;
        if ((isExhausted && !routes.hasRecordFor(update.routeId))
                || (routes.getSize() >= MAX_ROUTE_COUNT && routes.findRoute(update.routeId) == NO_ROUTE)) {
            return WatchedPaths.NO_PATH;
        }
        int pathId = paths.findPath(update.path, update.key);
        watcher.knownKeyCount += pathId == WatchedPaths.NO_PATH ? 0 : 1;
        return pathId != WatchedPaths.NO_PATH ? pathId : paths.addPath(update, watcher.encoder, isExhausted);
    }

    /**
     * Valid and a proven leak outlast a failed renewal while their epochs are usable, so that a slow prover causes no
     * flap. Answers that contradict them end them at once, and so does a result that has renewed every answer of the leak.
     */
    private boolean keepsOldResult(Evaluation evaluation, Result result, int pathId) {
        boolean isRefused = result.verdict == Verdict.REFUSED;
        if (!paths.hasFlag(pathId, DECIDED)) {
            return isRefused || (evaluation.isProvisional() && result.reason == Reason.TIMEOUT && !result.leakProven);
        }
        if (!(evaluation.isRetryable || isRefused) || result.reason == Reason.STALE_LOG) {
            return false;
        }
        boolean hadLeak = ResultCodes.isLeak(paths.getResultCode(pathId));
        if (hadLeak ? refutesLeak(result, pathId) || renewsCitations(result, pathId) : result.leakProven) {
            return false;
        }
        paths.startExpiry(pathId, refresher.getExpiryMillis());
        return !refresher.hasExpired(pathId);
    }

    private void scheduleRetry(Evaluation evaluation, Result result, int pathId) {
        if (result.verdict == Verdict.REFUSED && !evaluation.isBackground() && !paths.hasFlag(pathId, DECIDED)) {
            paths.setFlags(pathId, RETRY, false);
            refresher.postponeRetry(pathId);
        } else if (evaluation.isRetryable || result.verdict == Verdict.REFUSED) {
            refresher.scheduleRetry(pathId);
        } else if (evaluation.awaitsPeerClaims || (evaluation.lacksLinkToken && result.verdict != Verdict.VALID)) {
            refresher.scheduleTokenRetry(pathId);
        }
    }

    private Result reportMalformedRoute(long routeId, Update update, String error) {
        Result refusal = Result.refuse(Reason.MALFORMED_PATH, error);
        Update route = update.copy();
        if (routes.prefixSource != null) {
            routes.prefixSource.readPrefix(routeId, route);
        }
        listener.onMalformedRoute(routeId, route, refusal);
        return refusal;
    }

    private void addOmittedLeaks(int omittedDifference, int leakDifference) {
        omittedCount += omittedDifference;
        listener.onOmittedLeaks(omittedDifference, leakDifference);
    }

    private void reportLeak(int route, Result result, boolean isNew) {
        if (routes.isOmitted(route) && !isNew) {
            addOmittedLeaks(-1, 0);
        }
        routes.setOmitted(route, false);
        routes.loadPrefix(route, watcher.leakedRoute);
        paths.loadPath(routes.getPathId(route), watcher.leakedPath);
        watcher.leakedPath.storeUpdate(watcher.leakedRoute);
        listener.onLeakStart(routes.getRouteId(route), watcher.leakedRoute, result, isNew);
    }

    private void endLeak(long routeId, int oldCode) {
        if (ResultCodes.isLeak(oldCode)) {
            leakCount--;
            if (ResultCodes.isOmitted(oldCode)) {
                addOmittedLeaks(-1, -1);
            } else {
                listener.onLeakEnd(routeId, false);
            }
        } else if (ResultCodes.isLapsed(oldCode)) {
            lapsedCount--;
            if (!ResultCodes.isOmitted(oldCode)) {
                listener.onLapseEnd(routeId);
            }
        }
    }

    private static int findPeeringHop(Result result, int hopCount) {
        // A Valid path leaves its up-ramp at its only peering.
        int hop = 0;
        while (hop < hopCount && result.getHopType(hop) == HopType.UP) {
            hop++;
        }
        return result.verdict == Verdict.VALID && hop < hopCount && result.getHopType(hop) == HopType.PEER ? hop : -1;
    }

    private void refreshPath(int pathId, int mode) {
        submitPath(pathId, watcher.log.getNowMillis(), mode);
    }

    private void submitPath(int pathId, long arrivalMillis, int mode) {
        paths.startEvaluation(pathId);
        watcher.pipeline.submitPath(this, pathId, arrivalMillis, mode);
    }

    /** Keeps the path ids unchanged until {@code reader} completes, and returns it. */
    <T> CompletableFuture<T> pinPaths(CompletableFuture<T> reader) {
        readerCount++;
        return reader.whenComplete((value, failure) -> readerCount--);
    }

    /**
     * Returns the memory of withdrawn routes to the host. That stops the event loop for a pass over the table, so it waits
     * until the table's unused share exceeds the free share of the host's limit.
     */
    void compactIfNeeded() {
        long unusedBytes = reportedBytes - countBytes() + paths.getFreeBytes() + routes.getFreeBytes();
        if (unusedBytes < MEMORY_REPORT_BYTES
                || readerCount > 0
                || unusedBytes < reportedBytes * Math.max(MIN_UNUSED_SHARE, watcher.routeMemory.getFreeShare())) {
            return;
        }
        routes.compactRoutes();
        paths.compactPaths();
        for (int pathId = WatchedPaths.FIRST_ID; pathId < paths.getEndId(); pathId = paths.getNextId(pathId)) {
            routes.movePath(pathId);
            if (paths.getEvaluationSlot(pathId) != 0) {
                watcher.pipeline.movePath(paths.getEvaluationSlot(pathId), pathId);
            }
        }
        refresher.handleCompaction();
        watcher.routeMemory.addUsage(countBytes() - reportedBytes);
        reportedBytes = countBytes();
    }

    private long countBytes() {
        return FIXED_BYTES + paths.getByteCount() + routes.getByteCount();
    }

    /** The summary of a path's leak cannot be refused, so it may take the host's reserve. */
    void abortIfPastReserve() {
        boolean isPastReserve = !isClosed && hasGrownByLeaks && watcher.routeMemory.isReserveExhausted();
        hasGrownByLeaks = false;
        if (isPastReserve) {
            abort("the leaks among " + routes.getSize() + " watched routes on " + paths.getPathCount()
                    + " paths exceed the node's memory limit; give the node more memory, or watch fewer routes");
        }
    }

    /** Only a compaction shrinks the arrays, so this reports only growth. Returns whether it has reported any. */
    private boolean reportMemory() {
        long growthBytes = countBytes() - reportedBytes;
        boolean isDue = growthBytes >= Math.min(MEMORY_REPORT_BYTES, reportedBytes / MEMORY_REPORT_DIVISOR);
        if (isDue) {
            watcher.routeMemory.addUsage(growthBytes);
            reportedBytes += growthBytes;
        }
        return isDue;
    }
}
