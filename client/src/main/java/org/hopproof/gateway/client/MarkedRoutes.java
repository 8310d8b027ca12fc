package org.hopproof.gateway.client;

import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;

/**
 * Applies the stale mark to one session's routes, so that its listener gets ordinary changes. While the mark is set, a Valid
 * route is reported as stale, and a proven leak as held. The node sends no change for a route that it has found unchanged
 * after a short outage, so such a route is announced again once the mark is cleared. Not thread-safe.
 */
final class MarkedRoutes {
    private static final Result STALE = createStaleResult(false);
    private static final Result HELD = createStaleResult(true);

    private final StreamListener listener;
    private final RouteIdSet watchedIds = new RouteIdSet();
    private final RouteIdSet validIds = new RouteIdSet();
    private final RouteIdSet leakIds = new RouteIdSet();

    /** The routes whose last result from the node has been replaced by a stale one. */
    private final RouteIdSet overriddenIds = new RouteIdSet();

    private boolean isMarked;

    MarkedRoutes(StreamListener listener) {
        this.listener = listener;
    }

    private static Result createStaleResult(boolean isHeld) {
        Result result = new Result();
        result.reason = Reason.STALE_LOG;
        result.leakHeld = isHeld;
        return result;
    }

    /** Follows each announcement and withdrawal. */
    void setWatched(long routeId, boolean isWatched) {
        if (!watchedIds.setMembership(routeId, isWatched) || !isWatched) {
            forgetVerdict(routeId);
        }
    }

    void forgetVerdict(long routeId) {
        validIds.setMembership(routeId, false);
        leakIds.setMembership(routeId, false);
        overriddenIds.setMembership(routeId, false);
    }

    /** Returns what the listener gets for the node's {@code result} of {@code routeId}. */
    Result applyMark(long routeId, Result result) {
        boolean isValid = result.verdict == Verdict.VALID;
        boolean isOverridden = isMarked && (isValid || result.leakProven);
        if (watchedIds.contains(routeId)) {
            validIds.setMembership(routeId, isValid && !isMarked);
            leakIds.setMembership(routeId, result.leakProven && !isMarked);
            overriddenIds.setMembership(routeId, isOverridden);
        }
        return !isOverridden ? result : isValid ? STALE : HELD;
    }

    void setMark(boolean isSet) {
        isMarked = isSet;
        overrideVerdicts(validIds, STALE);
        overrideVerdicts(leakIds, HELD);
    }

    private void overrideVerdicts(RouteIdSet routeIds, Result result) {
        while (isMarked && !routeIds.isEmpty()) {
            long routeId = routeIds.pollRouteId();
            overriddenIds.setMembership(routeId, true);
            listener.onVerdictChange(routeId, result);
        }
    }

    /** Follows the end of the session, which may come during a change. */
    void close() {
        isMarked = false;
        while (!overriddenIds.isEmpty()) {
            overriddenIds.pollRouteId();
        }
    }

    /** Returns whether a route must be announced again to get its verdict back. */
    boolean hasRouteToRepeat() {
        return !isMarked && !overriddenIds.isEmpty();
    }

    long pollRouteToRepeat() {
        return overriddenIds.pollRouteId();
    }
}
