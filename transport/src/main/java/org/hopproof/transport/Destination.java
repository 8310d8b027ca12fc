package org.hopproof.transport;

import static org.hopproof.relay.link.Timing.AVOID_MILLIS;
import static org.hopproof.relay.link.Timing.REPLY_TIMEOUT_MILLIS;
import static org.hopproof.relay.link.Timing.RETRY_MILLIS;

import org.hopproof.log.directory.HostRoute;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.AlternateRouteSearch.Route;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's questions to one host, and its choice of relays for them. A route is one of this host's relays (the
 * local one) and one of that host's (the remote one). Confined to that event loop.
 */
final class Destination {
    private static final int BOUNCED_PENALTY = 512;
    private static final int DRAINING_PENALTY = 256;
    private static final int SUSPECT_PENALTY = 64;
    private static final int AVOIDED_PENALTY = 16;

    /** For each of the two relays, so a slow route is still better than one that has failed. */
    private static final int SLOW_PENALTY = 4;

    /** For a route that shares one relay with a route whose link between relays failed. It is better than a slow route. */
    private static final int SHARED_RELAY_PENALTY = 2;

    private static final int SECOND_RELAY_PENALTY = 1;

    /** The host's own reply outweighs every suspicion and estimate. */
    private static final int ALTERNATE_ROUTE_PENALTY = -1;

    private static final int UNKNOWN_MILLIS = -1;

    /** A host that stays late after a comparison is probably overloaded, and probes add to its load. */
    private static final int LATE_COMPARISON_INTERVAL_MILLIS = 5_000;

    /** An alternate route that is found more often stays when the usual route only ties with it, since that one's delay recurs. */
    private static final int MAX_RECURRENCE_COUNT = 2;

    final int hostIndex;
    final AttemptRing attempts = new AttemptRing();
    final LateReplyDetector lateReplyDetector = new LateReplyDetector();
    final PeakDelay peakDelay = new PeakDelay();
    final OutstandingProbes probes = new OutstandingProbes();
    Peer peer;

    /** The height of the directory by which {@link #peer} is current. A reference would keep one old directory for each host. */
    long directoryHeight = -1;

    /** No attempt before this id waits to be sent. */
    int firstUnsentId;

    /** The time since the oldest attempt became the oldest or was repeated. */
    int waitMillis;

    /** The time for which a reply has been due and none has come. */
    int silenceMillis;

    /** Whether a message has left since the last reply. A host replies to every message, if only with an empty one. */
    boolean isReplyDue;

    /** Whether the relays of the oldest attempt have been checked since the last reply or retry. */
    boolean isRouteChecked;

    /** Whether the present silence has caused a retry. */
    boolean hasRetriedSilence;

    int retryCount;
    int probeMillis;
    boolean isQueuedForFlush;
    boolean isActive;

    /** Whether the next flush must send a message, even an empty one. */
    boolean isProbeDue;

    /** Whether another thread is deriving the session, after which the destination is flushed. */
    boolean isDeriving;

    /** Rises with each message, which spreads the messages over the host's event loops. */
    int targetSlot;

    int localRelay = -1;
    int remoteRelay = -1;
    private int avoidedLocalRelay = -1;
    private int avoidedRemoteRelay = -1;
    private int avoidStartMillis;

    /** Whether a probe has shown that the avoided route lacked the link between its relays. It outlasts that link's repair. */
    private boolean isAvoidedForLink;

    /** Runs from the first retry of a silence until a route of the questions replies, or an alternate route is found. */
    @Nullable
    AlternateRouteSearch alternateRouteSearch;

    /** Runs from a late reply or a check of the alternate route until it has a result, for at most {@link Timing#REPLY_TIMEOUT_MILLIS}. */
    @Nullable
    RouteComparison comparison;

    private int comparisonStartMillis;

    /** If {@link #comparison} checks {@link #alternateRoute}, the route that the questions would take without it. */
    private @Nullable Route fallbackRoute;

    /** The result of the last search or comparison. It comes first unless it is avoided, until the round trips have followed. */
    private @Nullable Route alternateRoute;

    private int alternateRouteStartMillis;

    /** Whether a comparison has found {@link #alternateRoute}. The delay that it saw may be brief, so the comparison is repeated. */
    private boolean isAlternateRouteCompared;

    /** The consecutive comparisons that have found {@link #recurringRoute}, each within a minute of the last. */
    private int recurrenceCount;

    private @Nullable Route recurringRoute;

    /** By position in the host's route, its last reported round trip to that relay, and when that was reported or requested. */
    private final int[] accessMillis = {UNKNOWN_MILLIS, UNKNOWN_MILLIS};

    private final int[] accessReportMillis = new int[HostRoute.MAX_RELAY_COUNT];

    /** One bit for each route that has bounced since the last reply. */
    private int bouncedRoutes;

    Destination(Peer peer, int firstTargetSlot, int probeMillis) {
        this.peer = peer;
        this.probeMillis = probeMillis;
        comparisonStartMillis = probeMillis - REPLY_TIMEOUT_MILLIS;
        hostIndex = peer.hostIndex;
        targetSlot = firstTargetSlot;
    }

    /**
     * Sets {@link #localRelay} and {@link #remoteRelay} to the best route and returns its link, or null if no relay is
     * connected. Suspicion only orders the routes, so a false one costs no question.
     */
    RelayLinks.@Nullable RelayLink chooseRoute(RelayLinks links, int nowMillis) {
        if (nowMillis - avoidStartMillis > AVOID_MILLIS) {
            avoidedLocalRelay = -1;
            avoidedRemoteRelay = -1;
        }
        if (alternateRoute != null && nowMillis - alternateRouteStartMillis > AVOID_MILLIS) {
            alternateRoute = null;
        }
        if (avoidedLocalRelay >= 0 && !isAvoidedForLink) {
            isAvoidedForLink = links.isRouteUnreachable(avoidedLocalRelay, avoidedRemoteRelay);
        }
        int[] remoteRelays = peer.route.relayIndexes();
        int slowRemote = findSlowRemote(links);
        RelayLinks.RelayLink best = null;
        int lowestPenalty = Integer.MAX_VALUE;
        for (int remote = 0; remote < remoteRelays.length; remote++) {
            int remotePenalty = remote == slowRemote ? SLOW_PENALTY : 0;
            int slowLocal = links.findSlowPosition(remoteRelays[remote]);
            for (int local = 0; local < links.getRelayCount(); local++) {
                RelayLinks.RelayLink link = links.findReadyLink(local);
                if (link == null) {
                    continue;
                }
                boolean isOneRelay = link.relayIndex == remoteRelays[remote];
                int estimatedPenalty = (links.isSuspect(link.relayIndex) ? SUSPECT_PENALTY : 0)
                        + (links.isSuspect(remoteRelays[remote]) ? SUSPECT_PENALTY : 0)
                        + getAvoidancePenalty(link.relayIndex, remoteRelays[remote])
                        + (local == slowLocal ? SLOW_PENALTY : 0)
                        + remotePenalty
                        + (isOneRelay ? 0 : SECOND_RELAY_PENALTY);
                boolean isAlternateRoute =
                        alternateRoute != null && alternateRoute.hasRelays(link.relayIndex, remoteRelays[remote]);
                int penalty = ((bouncedRoutes & getRouteBit(local, remote)) != 0 ? BOUNCED_PENALTY : 0)
                        + (link.isPeerDraining() || links.isDraining(remoteRelays[remote]) ? DRAINING_PENALTY : 0)
                        + (isAlternateRoute && !isAlternateRouteAvoided() ? ALTERNATE_ROUTE_PENALTY : estimatedPenalty);
                if (penalty < lowestPenalty) {
                    lowestPenalty = penalty;
                    best = link;
                    localRelay = link.relayIndex;
                    remoteRelay = remoteRelays[remote];
                }
            }
        }
        return best;
    }

    /** A bounce for an absent host avoids its relay over either link. */
    private boolean isAlternateRouteAvoided() {
        return alternateRoute != null
                && alternateRoute.remoteRelay() == avoidedRemoteRelay
                && (alternateRoute.localRelay() == avoidedLocalRelay || avoidedLocalRelay < 0);
    }

    boolean isAlternateRouteCheckDue(int nowMillis) {
        return alternateRoute != null
                && isAlternateRouteCompared
                && nowMillis - comparisonStartMillis > REPLY_TIMEOUT_MILLIS;
    }

    /**
     * Returns a new comparison of the connected routes, or null if the last is too recent, or the questions have no
     * alternative. An avoided route is left out, since the reply to its probe would end the avoidance.
     *
     * @param isAlternateRouteCheck whether the result can only end {@link #alternateRoute}, so that lost probes cannot prolong it
     */
    @Nullable
    RouteComparison startComparison(RelayLinks links, boolean isAlternateRouteCheck, int nowMillis) {
        int intervalMillis = lateReplyDetector.isPersistent(nowMillis)
                ? LATE_COMPARISON_INTERVAL_MILLIS
                : Timing.MAX_ROUND_TRIP_MILLIS;
        if (Integer.compareUnsigned(nowMillis - comparisonStartMillis, intervalMillis) < 0) {
            return null;
        }
        comparisonStartMillis = nowMillis;
        fallbackRoute = isAlternateRouteCheck ? findFallbackRoute(links, nowMillis) : null;
        RouteComparison started = new RouteComparison(new Route(localRelay, remoteRelay));
        for (int position = 0; position < links.getRelayCount(); position++) {
            RelayLinks.RelayLink link = links.findReadyLink(position);
            for (int relayIndex : peer.route.relayIndexes()) {
                if (link != null && (link.relayIndex != avoidedLocalRelay || relayIndex != avoidedRemoteRelay)) {
                    started.probedRoutes.add(new Route(link.relayIndex, relayIndex));
                }
            }
        }
        comparison = started.probedRoutes.size() > 1 ? started : null;
        return comparison;
    }

    /** Returns the result of {@link #chooseRoute} without {@link #alternateRoute}, and leaves the current route unchanged. */
    private Route findFallbackRoute(RelayLinks links, int nowMillis) {
        Route currentAlternateRoute = alternateRoute;
        alternateRoute = null;
        chooseRoute(links, nowMillis);
        Route route = new Route(localRelay, remoteRelay);
        alternateRoute = currentAlternateRoute;
        chooseRoute(links, nowMillis);
        return route;
    }

    /** Passes the route of a reply to the search and the comparison, unless it answers an earlier probe than theirs. */
    void recordReplyRoute(Route route, boolean isEmpty, int nowMillis) {
        if (isEmpty && probes.recordEmptyReply(route, nowMillis)) {
            return;
        }
        if (alternateRouteSearch != null && !alternateRouteSearch.recordReply(route)) {
            alternateRouteSearch = null;
        }
        if (isEmpty && comparison != null) {
            comparison.recordEmptyReply(route);
        }
    }

    private @Nullable Route pollComparison(int elapsedMillis, int nowMillis) {
        RouteComparison running = comparison;
        if (running == null || nowMillis - comparisonStartMillis > REPLY_TIMEOUT_MILLIS) {
            comparison = null;
            return null;
        }
        if (!running.advanceTime(elapsedMillis)) {
            return null;
        }
        comparison = null;
        Route fasterRoute = running.findAlternateRoute(new Route(localRelay, remoteRelay));
        if (fallbackRoute == null) {
            return fasterRoute;
        }
        boolean isTie = !fallbackRoute.equals(alternateRoute) && running.hasReply(fallbackRoute);
        if (fasterRoute != null || (isTie && recurrenceCount <= MAX_RECURRENCE_COUNT)) {
            alternateRoute = null;
        }
        return null;
    }

    /** Returns whether the search or the comparison has now found an alternate route. */
    boolean advanceSearch(int elapsedMillis, int nowMillis) {
        Route searchedRoute =
                alternateRouteSearch == null ? null : alternateRouteSearch.pollAlternateRoute(elapsedMillis);
        Route route = searchedRoute == null ? pollComparison(elapsedMillis, nowMillis) : searchedRoute;
        if (route == null) {
            return false;
        }
        comparison = null;
        avoidRoute(-1, -1, nowMillis);
        alternateRouteSearch = null;
        boolean isRecurrence =
                route.equals(recurringRoute) && nowMillis - alternateRouteStartMillis <= 2 * AVOID_MILLIS;
        recurrenceCount = isRecurrence ? recurrenceCount + 1 : 1;
        recurringRoute = route;
        alternateRoute = route;
        alternateRouteStartMillis = nowMillis;
        isAlternateRouteCompared = searchedRoute == null;
        return true;
    }

    private int getAvoidancePenalty(int localRelayIndex, int remoteRelayIndex) {
        int sharedCount =
                (localRelayIndex == avoidedLocalRelay ? 1 : 0) + (remoteRelayIndex == avoidedRemoteRelay ? 1 : 0);
        return isAvoidedForLink && sharedCount == 1 ? SHARED_RELAY_PENALTY : sharedCount * AVOIDED_PENALTY;
    }

    /** Returns the position of the host's relay through which the way to it is much longer than through its other, or -1. */
    private int findSlowRemote(RelayLinks links) {
        int[] remoteRelays = peer.route.relayIndexes();
        RoundTripEstimator[] roundTrips = peer.relayRoundTrips;
        if (remoteRelays.length < 2 || roundTrips.length < 2) {
            return -1;
        }
        boolean hasBothReports = accessMillis[0] != UNKNOWN_MILLIS && accessMillis[1] != UNKNOWN_MILLIS;
        int excessMillis = Math.max(roundTrips[0].getMillis(), links.findShortestRouteMillis(remoteRelays[0]))
                - Math.max(roundTrips[1].getMillis(), links.findShortestRouteMillis(remoteRelays[1]))
                + (hasBothReports ? accessMillis[0] - accessMillis[1] : 0);
        int position = excessMillis > 0 ? 0 : 1;
        return Math.abs(excessMillis) > RETRY_MILLIS && roundTrips[position ^ 1].isCurrent() ? position : -1;
    }

    /**
     * Returns an unused relay of the host that might be the better one if its report were renewed, or -1. The caller asks
     * with an empty message, since questions on that route might be late.
     */
    int pollRelayToProbe(int nowMillis) {
        int[] remoteRelays = peer.route.relayIndexes();
        RoundTripEstimator[] roundTrips = peer.relayRoundTrips;
        for (int position = 0; position < Math.min(remoteRelays.length, roundTrips.length); position++) {
            int ageMillis = Math.abs(nowMillis - accessReportMillis[position]);
            boolean isDue = accessMillis[position] == UNKNOWN_MILLIS
                    ? accessMillis[position ^ 1] > RETRY_MILLIS && ageMillis > REPLY_TIMEOUT_MILLIS
                    : accessMillis[position] > RETRY_MILLIS && ageMillis > AVOID_MILLIS;
            if (isDue && remoteRelays[position] != remoteRelay && roundTrips[position].isCurrent()) {
                accessReportMillis[position] = nowMillis;
                return remoteRelays[position];
            }
        }
        return -1;
    }

    /** Records the host's own round trip to {@code relayIndex}, as a reply through that relay reports it. */
    void recordAccess(int relayIndex, int millis, int nowMillis) {
        int[] remoteRelays = peer.route.relayIndexes();
        for (int position = 0; position < remoteRelays.length; position++) {
            if (remoteRelays[position] == relayIndex) {
                accessMillis[position] = millis;
                accessReportMillis[position] = nowMillis;
                // A probe of a slower relay must not raise the round trip that the questions expect.
                if (relayIndex == remoteRelay
                        || millis <= accessMillis[position ^ 1]
                        || accessMillis[position ^ 1] == UNKNOWN_MILLIS) {
                    peer.recordAccess(position, millis);
                }
            }
        }
    }

    /** Makes the next route share no relay with this one, where there is a choice. */
    void avoidRoute(int failedLocalRelay, int failedRemoteRelay, int nowMillis) {
        // Only a confirmation may end the avoidance of an alternate route that has failed.
        alternateRoute = isAlternateRouteAvoided() ? null : alternateRoute;
        avoidedLocalRelay = failedLocalRelay;
        avoidedRemoteRelay = failedRemoteRelay;
        avoidStartMillis = nowMillis;
        isAvoidedForLink = false;
    }

    /**
     * Notes a bounce. {@code viaRelay} can forge it, so it counts only against routes that pass that relay. Returns true,
     * and starts over, once every connected route has bounced.
     */
    boolean recordBounce(RelayLinks links, int viaRelay, int bouncedRelay, boolean isHostAbsent) {
        int[] remoteRelays = peer.route.relayIndexes();
        boolean concernsAllLinks = isHostAbsent && viaRelay == bouncedRelay;
        boolean hasOtherRoute = false;
        for (int remote = 0; remote < remoteRelays.length; remote++) {
            for (int local = 0; local < links.getRelayCount(); local++) {
                RelayLinks.RelayLink link = links.findReadyLink(local);
                if (link != null) {
                    if (remoteRelays[remote] == bouncedRelay && (concernsAllLinks || link.relayIndex == viaRelay)) {
                        bouncedRoutes |= getRouteBit(local, remote);
                    }
                    hasOtherRoute |= (bouncedRoutes & getRouteBit(local, remote)) == 0;
                }
            }
        }
        if (!hasOtherRoute) {
            bouncedRoutes = 0;
        }
        return !hasOtherRoute;
    }

    /** Follows a reply. The route that bounced stays avoided. */
    void recordReply() {
        bouncedRoutes = 0;
        isReplyDue = false;
        resetSilence();
    }

    void resetSilence() {
        silenceMillis = 0;
        isRouteChecked = false;
        hasRetriedSilence = false;
    }

    /** A reply on the avoided route that comes before its repetition shows that the host was slow, and not the route. Returning to it keeps the batches on one link. */
    void confirmRoute(int replyLocalRelay, int replyRemoteRelay) {
        if (replyLocalRelay == avoidedLocalRelay && replyRemoteRelay == avoidedRemoteRelay) {
            avoidedLocalRelay = -1;
            avoidedRemoteRelay = -1;
        }
    }

    void restartTimer() {
        waitMillis = 0;
        retryCount = 0;
        isRouteChecked = false;
    }

    private static int getRouteBit(int local, int remote) {
        return 1 << (2 * local + remote);
    }
}
