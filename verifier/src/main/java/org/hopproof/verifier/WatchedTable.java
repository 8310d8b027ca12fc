package org.hopproof.verifier;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.watch.UnansweredLinkScan.ClientLink;
import org.hopproof.verifier.watch.UndecidedScan;

/** The watched routes of all of one network's sessions. Thread-safe. */
public interface WatchedTable {
    /** Half of the time for which a router keeps the records of a lost RPKI cache by default (RFC 8210, section 6). */
    Duration DEFAULT_HOLD_DURATION = Duration.ofHours(1);

    /**
     * A watched route and its result. {@code route} and {@code result} are reused after the listener returns.
     *
     * @param sessionId unique on the host; with {@code routeId} it identifies the route
     * @param route the prefix, the role and the path without prepends
     */
    record RouteReport(long sessionId, String clientName, long routeId, Update route, Result result) {}

    /** The number of watched routes whose path starts with {@code neighbor} and that state {@code role}. */
    record NeighborCount(int neighbor, Role role, long routeCount) {}

    /** A question that {@code prover} refuses for lack of budget, and whose answer could prove that a watched route leaks. */
    record BlockedHop(int prover, int subject) {
        @Override
        public int hashCode() {
            return (int) SecretHash.hashLong((long) prover << 32 | Integer.toUnsignedLong(subject));
        }
    }

    /** Called on the event loop of the route's session, so from several threads at once. It must not block. */
    interface Listener {
        /**
         * Returns whether the listener has memory for a further leak. Unless all do, the leak is omitted: it is counted by {@link
         * #onOmittedLeaks}, and gets no other call until {@link #reportOmittedLeaks} has started it.
         */
        default boolean acceptsLeak() {
            return true;
        }

        /** Reports a change in the number of omitted leaks that are proven or held. */
        default void onOmittedLeaks(int difference) {}

        /** Reports a new leak, or replaces the report of the same route. */
        void onLeakStart(RouteReport leak);

        /** Reports that the log is stale, and the leak stays rejected without a proof. */
        default void onLeakHold(long sessionId, long routeId) {}

        /** As {@link VerdictListener#onStaleMark}, for any session. */
        default void onStaleMark(long sessionId, boolean isSet) {}

        /** Reports that the leak was refuted, or the route withdrawn or replaced. */
        void onLeakEnd(long sessionId, long routeId);

        /**
         * Reports that the leak is no longer proven or held, although no answer refutes it. The route later gets {@link
         * #onLeakStart} or {@link #onLapseEnd}.
         */
        default void onLeakLapse(long sessionId, long routeId) {
            onLeakEnd(sessionId, routeId);
        }

        /** As {@link #onLeakEnd}, for a leak that has lapsed. */
        default void onLapseEnd(long sessionId, long routeId) {}

        /** Reports that a session with leaks, lapses or the stale mark was closed, which ends them all. */
        void onSessionEnd(long sessionId);

        /** Reports an announcement that was refused for its path, which is given as received. It is not watched. */
        default void onMalformedRoute(RouteReport route) {}
    }

    void addListener(Listener listener);

    void removeListener(Listener listener);

    /** Sets how long proven leaks are held once the log is stale. Zero holds none. */
    void setHoldDuration(Duration duration);

    /** Ends the holds of the present log outage. Completes with their number, once the sessions have been told. */
    CompletableFuture<Long> releaseHolds();

    /** Returns the names of the clients that have announced a route in a session that is still open. */
    Set<String> listWatchingClients();

    /** Returns those of {@link #listWatchingClients}, and the clients that {@link Verifier#setClientConnected} has reported. */
    Set<String> listConnectedClients();

    /** Returns those of {@code links} on which a member's missing answer may hide the leak of a watched route. */
    CompletableFuture<Set<ClientLink>> findUnansweredLinks(Set<ClientLink> links);

    /** Reports those of a session's {@code routeIds} that still leak to the listeners again, after a new evaluation. It replaces the session's last request. */
    void repeatLeakReports(long sessionId, long[] routeIds);

    /** Offers omitted leaks to the listeners again, after a new evaluation: about {@code maxCount}, or all that share their paths. */
    void reportOmittedLeaks(int maxCount);

    /** Returns a copy of {@code update} that also has the link tokens of a watched route, if that route still leaks. */
    CompletableFuture<Update> attachLeakTokens(long sessionId, long routeId, Update update);

    CompletableFuture<List<NeighborCount>> countRoutesByNeighbor();

    /** Reports each path that is neither Valid nor Invalid, and then completes with the number of all watched routes. */
    CompletableFuture<Long> scanUndecidedPaths(UndecidedScan.Listener listener);

    /** Returns up to 1,000 hops that were blocked in the last ten minutes and are still unanswered, oldest first. */
    List<BlockedHop> listBlockedHops();
}
