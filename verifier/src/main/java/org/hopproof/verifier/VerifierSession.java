package org.hopproof.verifier;

import org.hopproof.core.path.Update;
import org.hopproof.verifier.evaluation.Pipeline;

/**
 * One client's requests and watched routes. Every method must be called on its event loop. The
 * update is not retained. Each request gets exactly one {@link VerdictListener#onVerdict} by the deadline: by the end of
 * the call or of its batch when the answers are cached, otherwise later and in any order.
 */
public interface VerifierSession {
    /** The time from the arrival of an update to its result. */
    int TIME_LIMIT_MILLIS = Pipeline.TIME_LIMIT_MILLIS;

    /** Verifies one path. With {@code withEvidence} the cache is bypassed and the result carries its proofs. */
    void verify(long requestId, Update update, boolean withEvidence);

    /**
     * Verifies a route and watches it, replacing any route with the same {@code routeId}. The first result has
     * {@code routeId} as its request id, and is dropped if the route is replaced or withdrawn before it is ready. A route
     * keeps its leak, hold or lapse across an announcement with the same prefix, role and path, prepends and communities aside.
     */
    void announce(long routeId, Update update);

    /**
     * Like {@link #announce}, for a new route with the role, path and tokens of {@code watchedRouteId}, which is neither
     * parsed nor looked up. No memory limit refuses it, so the caller must bound such routes. If {@code watchedRouteId} is not
     * watched after the earlier calls, the route is refused as at that limit.
     *
     * @return false, with no effect, if the session has no watched routes or its listener has no {@link
     *     VerdictListener#getPrefixSource}
     */
    default boolean announceAlike(long routeId, long watchedRouteId) {
        return false;
    }

    /**
     * Starts a batch of calls for updates that were read at {@code arrivalNanos} on the monotonic clock. Their deadline
     * counts from then, and the time and the log are read once for all. {@link #endBatch} must follow in the same task;
     * until then, a further call sets the arrival of the updates after it.
     * An update that has waited too long is refused as overloaded; a watched route's verdict then follows as a change.
     */
    default void beginBatch(long arrivalNanos) {}

    default void endBatch() {}

    void withdraw(long routeId);

    /** Returns whether the watched route {@code routeId} has a leak that is proven, held or lapsed, which a withdrawal would end. */
    default boolean hasLeak(long routeId) {
        return false;
    }

    /** Returns the time that a question is expected to take, for a caller that queues updates under a wait limit. */
    default int getRoundMillis() {
        return 0;
    }

    /** Returns whether further updates would begin at once, without delaying any other. */
    default boolean hasSpareCapacity() {
        return true;
    }

    /** Counts an update that the caller has refused as overloaded in the verifier's statistics. */
    default void countRefusal(boolean isWatched) {}

    /** Drops the watched routes. The listener is not called afterwards. */
    void close();
}
