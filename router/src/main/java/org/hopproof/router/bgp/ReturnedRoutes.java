package org.hopproof.router.bgp;

import static org.hopproof.router.session.PrefixIndex.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.session.RouterConnection;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a router is told about its {@link CandidateRoutes}. It gets nothing for a prefix without a rejected route.
 * For any other prefix it gets a rejection, which outranks the routes as received, and the {@link Alternatives}, which
 * outrank the rejection. In strict mode it gets every route with its verdict instead.
 *
 * <p>A changed route is queued by its index at most once and is encoded only when the socket can take it, so a slow
 * router costs no memory and gets the latest state. Runs on the connection's event loop only.
 */
final class ReturnedRoutes {
    private static final byte QUEUED = 1;

    /** The route's prefix has not been sent since the route changed. */
    private static final byte DIRTY = 2;

    /** So many queued routes have their attributes loaded into the CPU cache together, so that the misses overlap. */
    private static final int PREFETCH_GROUP_SIZE = 32;

    final PrefixEnforcer enforcer;
    final FibSuppressionDetector fibSuppression;
    private final ReturnedRouteWriter writer;
    private final CandidateRoutes routes;
    private final RouterConnection connection;
    private final IntArrayFIFOQueue sendQueue = new IntArrayFIFOQueue();
    private final int[] group = new int[PREFETCH_GROUP_SIZE];
    private final long[] groupHandles = new long[2 * PREFETCH_GROUP_SIZE];
    private @Nullable VerdictSender sender;
    private boolean isSending;

    /** Until then, only a prefix with a rejected route needs anything returned. */
    private boolean hasSeenRelayedHold;

    private int probeCount;
    private byte[] flags = {};

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    /** Sets of families: those whose first table is still arriving, is complete, and has been answered in full. */
    private int awaitedFamilies;

    private int completeFamilies;
    private int answeredFamilies;

    /** The set of families whose route refresh toward the router has begun and not ended. */
    private int refreshedFamilies;

    ReturnedRoutes(CandidateRoutes routes, int awaitedFamilies, RouterConnection connection) {
        this.routes = routes;
        this.awaitedFamilies = awaitedFamilies;
        this.connection = connection;
        writer = new ReturnedRouteWriter(routes, connection);
        fibSuppression = writer.fibSuppression;
        enforcer = new PrefixEnforcer(routes, connection, writer, this::enqueuePrefix, this::onDeferralTimeout);
    }

    void setCapacity(int capacity) {
        flags = Arrays.copyOf(flags, capacity);
    }

    /** Handles an announcement or a withdrawal, and returns whether the route is queued. */
    boolean onRouteChange(int index) {
        if (writer.isReturned(index)) {
            writer.markOutdated(index);
            enqueueRoute(index);
        } else if (sender != null
                && (enforcer.isMarkedUnrouted(index)
                        || enforcer.deferredPrefixes.containsRoute(index)
                        || enforcer.hasRejectedSibling(index)
                        || mayOverrideHold(index)
                        || (sender.isStrict && hasVerdict(index)))) {
            enqueueRoute(index);
        }
        return (flags[index] & QUEUED) != 0;
    }

    /** Returns whether the prefix has a held rejection of another node, or a returned route that may have overridden one. */
    private boolean mayOverrideHold(int firstIndex) {
        if (!hasSeenRelayedHold) {
            return false;
        }
        int index = firstIndex;
        while (!routes.isHeld(index) && !writer.isReturned(index)) {
            index = routes.prefixes.getNextIndex(index);
            if (index == firstIndex) {
                return false;
            }
        }
        return true;
    }

    void onRelayedRejection(int firstIndex) {
        hasSeenRelayedHold |= routes.isHeld(firstIndex);
        int index = firstIndex;
        do {
            fibSuppression.onEcho(index);
            index = routes.prefixes.getNextIndex(index);
        } while (index != firstIndex);
        onRouteChange(firstIndex);
    }

    /** Handles a route that a route refresh has omitted, although the router has not withdrawn it. */
    void onRouteOmitted(int index) {
        if (fibSuppression.detectOmission(index)) {
            connection.logWarning("the router withholds the updates of a prefix that it has not installed, as with"
                    + " 'bgp suppress-fib-pending'; prefixes with only rejected routes keep them in this session");
            enforcer.listMarkedUnrouted().forEach(this::enqueueRoute);
        }
    }

    /** Counts a KEEPALIVE, and returns the family whose route refresh the session must request, or null. */
    @Nullable
    Family onKeepalive() {
        fibSuppression.countKeepalive();
        // With an empty queue, each rejection is current.
        if (sender != null && sendQueue.isEmpty() && sender.isWritable()) {
            sendProbe(sender);
        }
        int index = fibSuppression.pollOverdueProbe();
        return index == ABSENT ? null : writer.loadPrefix(index);
    }

    /** Changes the local preference of a rejection, which only ranks it among the others. */
    private void sendProbe(VerdictSender target) {
        int index = fibSuppression.startProbe();
        if (index != ABSENT && routes.isRejected(index)) {
            probeCount++;
            writer.writeRejection(index, writer.loadPrefix(index), 1 + probeCount % 2, target);
            target.flush();
        }
    }

    void onVerdict(int index, boolean wasRejected) {
        if (sender != null && (sender.isStrict || wasRejected || routes.isRejected(index) || mayOverrideHold(index))) {
            enqueueRoute(index);
        }
    }

    private void onDeferralTimeout(IntArrayList indices) {
        if (sender != null) {
            indices.forEach((int index) -> enqueueRoute(index));
            routes.router.sendQueuedRoutes();
        }
    }

    /** Takes the limit from the router's rules; strict mode has none. The caller then queues every rejected route. */
    void resetLimit() {
        enforcer.limit.setMaxPrefixCount(
                sender != null && sender.isStrict
                        ? Integer.MAX_VALUE
                        : routes.router.getRules().getMaxUnroutedPrefixes());
    }

    boolean awaitsEndOfRib() {
        return awaitedFamilies != 0;
    }

    /** A rejection that is sent before the prefix's other routes have arrived would leave it without a route. */
    void onEndOfRib(Family family) {
        completeFamilies |= family.getMask();
        if (family.isIn(awaitedFamilies)) {
            awaitedFamilies &= ~family.getMask();
            enqueueAllRoutes();
        }
    }

    /** Switches to a session that holds no routes yet, or to none. */
    void setSender(@Nullable VerdictSender newSender) {
        for (int index = 0; index < flags.length; index++) {
            boolean isRetained = writer.isReturned(index) || (flags[index] & QUEUED) != 0;
            writer.forgetRoute(index);
            flags[index] = 0;
            if (isRetained) {
                releaseRoute(index);
            }
        }
        sendQueue.clear();
        enforcer.clear();
        sender = newSender;
        refreshedFamilies = 0;
        resetLimit();
        answeredFamilies = 0;
        enqueueAllRoutes();
        sendQueuedRoutes();
    }

    /** Responds to a request for {@code family} with the routes of all families. */
    void resendRoutes(Family family) {
        if (sender != null && !family.isIn(refreshedFamilies)) {
            refreshedFamilies |= family.getMask();
            sender.writeRefreshMarker(family.getMask(), RouteRefresh.BEGIN);
        }
        for (int index = 0; index < flags.length; index++) {
            if (writer.isReturned(index)) {
                onRouteChange(index);
            }
        }
        sendQueuedRoutes();
    }

    void close() {
        sender = null;
        enforcer.deferredPrefixes.clear();
    }

    private boolean hasVerdict(int index) {
        return routes.hasAttributes(index) && !routes.store.isPending(index);
    }

    private void enqueueAllRoutes() {
        for (int index = 0; sender != null && index < routes.getCapacity(); index++) {
            if (sender.isStrict ? hasVerdict(index) : routes.isRejected(index) || routes.isHeld(index)) {
                enqueueRoute(index);
            }
        }
    }

    private void enqueueRoute(int index) {
        if ((flags[index] & QUEUED) == 0) {
            sendQueue.enqueue(index);
        }
        flags[index] |= QUEUED | DIRTY;
    }

    /** A withdrawn route keeps its index while the router holds a returned route with its path identifier. */
    private void releaseRoute(int index) {
        flags[index] = 0;
        if (!routes.hasAttributes(index) && !writer.isReturned(index)) {
            enforcer.deferredPrefixes.removeRoute(index);
            routes.store.removeRoute(index);
        }
    }

    /** Sends until the socket is full. A flush can report new writability and so call this method again. */
    void sendQueuedRoutes() {
        if (isSending) {
            return;
        }
        isSending = true;
        if (routes.inheritingAggregates.applyChanges()) {
            enqueueAllRoutes();
        }
        while (sender != null
                && sender.isWritable()
                && (!sendQueue.isEmpty() || isEndOfRibDue() || refreshedFamilies != 0)) {
            VerdictSender target = sender;
            while (target.isWritable() && !sendQueue.isEmpty()) {
                sendGroup(target);
            }
            if (sendQueue.isEmpty() && isEndOfRibDue()) {
                target.writeEndOfRib(completeFamilies & ~answeredFamilies);
                answeredFamilies = completeFamilies;
            }
            if (sendQueue.isEmpty() && refreshedFamilies != 0) {
                target.writeRefreshMarker(refreshedFamilies, RouteRefresh.END);
                refreshedFamilies = 0;
            }
            target.flush();
        }
        isSending = false;
    }

    private void sendGroup(VerdictSender target) {
        int count = Math.min(PREFETCH_GROUP_SIZE, sendQueue.size());
        int sum = 0;
        for (int position = 0; position < count; position++) {
            group[position] = sendQueue.dequeueInt();
            int sibling = routes.prefixes.getNextIndex(group[position]);
            groupHandles[2 * position] = routes.getAttributeHandle(group[position]);
            groupHandles[2 * position + 1] = target.isStrict ? 0 : routes.getAttributeHandle(sibling);
        }
        // In strict mode another loop reads the attributes. Otherwise a sibling is the likely alternative.
        for (int position = 0; position < 2 * count && !target.isStrict; position++) {
            sum += groupHandles[position] == 0 ? 0 : routes.attributeTable.prefetchEntry(groupHandles[position]);
        }
        prefetchedSum = sum;
        for (int position = 0; position < count; position++) {
            if ((flags[group[position]] & DIRTY) != 0) {
                sendChanges(group[position], target);
            }
            releaseRoute(group[position]);
        }
    }

    private void enqueuePrefix(PrefixKey key) {
        Update route = new Update();
        key.copyTo(route);
        enqueueRoute(routes.prefixes.findPrefix(route));
    }

    private boolean isEndOfRibDue() {
        return answeredFamilies != completeFamilies && !connection.hasPendingVerdicts();
    }

    private void sendChanges(int index, VerdictSender target) {
        Family family = writer.loadPrefix(index);
        if (!target.acceptsFamily(family)) {
            writer.logUnreturnedRoute("the router did not negotiate ADD-PATH receive for its family");
        } else if (target.isStrict && !enforcer.isMarkedUnrouted(index) && !enforcer.hasRejectedSibling(index)) {
            writer.sendVerdict(index, true, target);
        } else if (target.isStrict || !family.isIn(awaitedFamilies)) {
            sendPrefix(index, target);
        }
    }

    private void sendPrefix(int firstIndex, VerdictSender target) {
        enforcer.loadSiblings(firstIndex);
        IntArrayList siblings = enforcer.siblings;
        for (int position = 0; position < siblings.size(); position++) {
            flags[siblings.getInt(position)] &= ~DIRTY;
        }
        boolean isSent = enforcer.sendPrefix(target);
        for (int position = 0; isSent && position < siblings.size(); position++) {
            if ((flags[siblings.getInt(position)] & QUEUED) == 0) {
                releaseRoute(siblings.getInt(position));
            }
        }
    }
}
