package org.hopproof.router.bgp;

import static org.hopproof.router.session.PrefixIndex.ABSENT;

import io.netty.util.NetUtil;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.router.bgp.Alternatives.Alternative;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.hopproof.router.session.RouteVerdict;
import org.hopproof.router.session.RouterConnection;
import org.jspecify.annotations.Nullable;

/**
 * What a router has been told about its {@link CandidateRoutes}. It gets nothing for a prefix without a rejected route.
 * For any other prefix it gets a rejection, which outranks the routes as received, and the {@link Alternatives}, which
 * outrank the rejection. In strict mode it gets every route with its verdict instead.
 *
 * <p>A changed route is queued by its index at most once and is encoded only when the socket can take it, so a slow
 * router costs no memory and gets the latest state. Runs on the connection's event loop only.
 */
final class ReturnedRoutes {
    private static final int NOT_RETURNED = 0;

    /** Added to the state of a returned route that has since been replaced or withdrawn. */
    private static final int OUTDATED = Integer.MIN_VALUE;

    private static final byte QUEUED = 1;

    /** The route's prefix has not been sent since the route changed. */
    private static final byte DIRTY = 2;

    /** The route is among the alternatives of the prefix that is being sent. */
    private static final byte SELECTED = 4;

    /** On one route of each prefix that has only rejected ones. */
    private static final byte UNROUTED = 8;

    /** The route is rejected, but stays in use because its source is over the {@link #limit}. */
    private static final byte RELEASED = 16;

    /** Distinguishes the path identifier of a second rejection. Routers count theirs up from 0. */
    private static final int SECOND_REJECTION_BIT = Integer.MIN_VALUE;

    final UnroutedPrefixLimit limit;
    final FibSuppressionDetector fibSuppression = new FibSuppressionDetector();

    /** The routes for which the router holds a rejection with {@link NextHops#findSecondRejectionNextHop}. */
    private final BitSet secondRejectionIndices = new BitSet();

    private final DeferredPrefixes deferredPrefixes;
    private final ForeignRejections foreignRejections;
    private final CandidateRoutes routes;
    private final RouterConnection connection;
    private final IntArrayFIFOQueue sendQueue = new IntArrayFIFOQueue();
    private final IntArrayList siblings = new IntArrayList();
    private final Update prefix = new Update();
    private final Update changedPrefix = new Update();
    private @Nullable VerdictSender sender;
    private boolean isSending;

    /** Until then, only a prefix with a rejected route needs anything returned. */
    private boolean hasSeenRelayedHold;

    private int probeCount;
    private byte[] flags = {};

    /** The code that the router holds, below the rank of an external alternative, the path hash of an internal one, or 1 for a hold. */
    private int[] returnedStates = {};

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
        limit = new UnroutedPrefixLimit(
                routes.router.getRules().getMaxUnroutedPrefixes(),
                this::enqueuePrefix,
                this::logRelease,
                connection::addMemoryUsage);
        foreignRejections = new ForeignRejections(routes);
        deferredPrefixes = new DeferredPrefixes(connection.getContext().tableLoop(), this::onDeferralTimeout);
    }

    void setCapacity(int capacity) {
        flags = Arrays.copyOf(flags, capacity);
        returnedStates = Arrays.copyOf(returnedStates, capacity);
    }

    /** Handles an announcement or a withdrawal, and returns whether the route is queued. */
    boolean onRouteChange(int index) {
        if (returnedStates[index] != NOT_RETURNED) {
            returnedStates[index] |= OUTDATED;
            enqueueRoute(index);
        } else if (sender != null
                && ((flags[index] & UNROUTED) != 0
                        || deferredPrefixes.containsRoute(index)
                        || hasRejectedSibling(index)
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
        while (!routes.isHeld(index) && returnedStates[index] == NOT_RETURNED) {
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
            enqueueUnroutedPrefixes();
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
        return index == ABSENT ? null : loadPrefix(index);
    }

    private Family loadPrefix(int index) {
        routes.prefixes.readPrefix(index, prefix);
        return Family.ofIpVersion(prefix.ipVersion);
    }

    /** Changes the local preference of a rejection, which only ranks it among the others. */
    private void sendProbe(VerdictSender target) {
        int index = fibSuppression.startProbe();
        if (index != ABSENT && routes.isRejected(index)) {
            probeCount++;
            writeRejection(index, loadPrefix(index), 1 + probeCount % 2, target);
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
        limit.setMaxPrefixCount(
                sender != null && sender.isStrict
                        ? Integer.MAX_VALUE
                        : routes.router.getRules().getMaxUnroutedPrefixes());
    }

    /** Returns what is done with a route that has a rejecting verdict. */
    Action findAction(int index) {
        if (!routes.isRejected(index)) {
            return Action.EXEMPT;
        }
        if ((flags[index] & RELEASED) != 0) {
            return Action.OVER_LIMIT;
        }
        Update route = new Update();
        routes.prefixes.readPrefix(index, route);
        return mayReject(route) && !(fibSuppression.isDetected() && hasOnlyRejectedRoutes(index))
                ? Action.REJECTED
                : Action.WOULD_REJECT;
    }

    private boolean mayReject(Update route) {
        return !routes.router.isReportOnly() && !routes.inheritingAggregates.coversPrefix(route);
    }

    /** Returns whether its rejections leave the prefix of {@code index} without a route, and without a covering one. */
    boolean isUnrouted(int index) {
        Update route = new Update();
        routes.prefixes.readPrefix(index, route);
        return limit.isCounted(PrefixKey.create(route, route.prefixLength));
    }

    private boolean hasOnlyRejectedRoutes(int firstIndex) {
        int index = firstIndex;
        while ((flags[index] & UNROUTED) == 0) {
            index = routes.prefixes.getNextIndex(index);
            if (index == firstIndex) {
                return false;
            }
        }
        return true;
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
        for (int index = 0; index < returnedStates.length; index++) {
            boolean isRetained = returnedStates[index] != NOT_RETURNED || (flags[index] & QUEUED) != 0;
            returnedStates[index] = NOT_RETURNED;
            flags[index] = 0;
            if (isRetained) {
                releaseRoute(index);
            }
        }
        sendQueue.clear();
        secondRejectionIndices.clear();
        deferredPrefixes.clear();
        fibSuppression.clearRoutes();
        limit.clear();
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
            sender.writeRefreshMarker(family.getMask(), OutputBatch.BEGIN_OF_REFRESH);
        }
        for (int index = 0; index < returnedStates.length; index++) {
            if (returnedStates[index] != NOT_RETURNED) {
                onRouteChange(index);
            }
        }
        sendQueuedRoutes();
    }

    void close() {
        sender = null;
        deferredPrefixes.clear();
    }

    private boolean hasVerdict(int index) {
        return routes.hasAttributes(index) && !routes.store.isPending(index);
    }

    private boolean hasRejectedSibling(int firstIndex) {
        return findRejectedSibling(firstIndex) != ABSENT;
    }

    /** Returns the lowest index of the prefix's rejected routes, or {@code ABSENT}. */
    private int findRejectedSibling(int firstIndex) {
        int rejectedIndex = ABSENT;
        int index = firstIndex;
        do {
            if (routes.isRejected(index) && Integer.compareUnsigned(index, rejectedIndex) < 0) {
                rejectedIndex = index;
            }
            index = routes.prefixes.getNextIndex(index);
        } while (index != firstIndex);
        return rejectedIndex;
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
        flags[index] &= UNROUTED | RELEASED;
        if (!routes.hasAttributes(index) && returnedStates[index] == NOT_RETURNED) {
            deferredPrefixes.removeRoute(index);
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
                int index = sendQueue.dequeueInt();
                if ((flags[index] & DIRTY) != 0) {
                    sendChanges(index, target);
                }
                releaseRoute(index);
            }
            if (sendQueue.isEmpty() && isEndOfRibDue()) {
                target.writeEndOfRib(completeFamilies & ~answeredFamilies);
                answeredFamilies = completeFamilies;
            }
            if (sendQueue.isEmpty() && refreshedFamilies != 0) {
                target.writeRefreshMarker(refreshedFamilies, OutputBatch.END_OF_REFRESH);
                refreshedFamilies = 0;
            }
            target.flush();
        }
        isSending = false;
    }

    private void logRelease(UnroutedPrefixLimit.Source source) {
        connection.logWarning("rejections would leave more than max_unrouted_prefixes = "
                + routes.router.getRules().getMaxUnroutedPrefixes() + " prefixes from " + Asn.format(source.neighbor())
                + " without a route; "
                + (source.leaker() == 0
                        ? "routes without a single leaker"
                        : "the leaks of " + Asn.format(source.leaker()))
                + " stay in use for those prefixes");
    }

    private void enqueuePrefix(PrefixKey key) {
        Update route = new Update();
        key.copyTo(route);
        enqueueRoute(routes.prefixes.findPrefix(route));
    }

    /** Follows a route that has become usable for more specific prefixes, or has ceased to be. */
    void onUsabilityChange(int index, boolean isUsable) {
        routes.prefixes.readPrefix(index, changedPrefix);
        if (limit.mayHaveLongerPrefix(changedPrefix.ipVersion, changedPrefix.prefixLength)
                && !routes.hasUsableSibling(index)) {
            limit.handleCoverChange(PrefixKey.create(changedPrefix, changedPrefix.prefixLength), isUsable);
        }
    }

    private void enqueueUnroutedPrefixes() {
        for (int index = 0; index < flags.length; index++) {
            if ((flags[index] & UNROUTED) != 0) {
                enqueueRoute(index);
            }
        }
    }

    private boolean isEndOfRibDue() {
        return answeredFamilies != completeFamilies && !connection.hasPendingVerdicts();
    }

    private void sendChanges(int index, VerdictSender target) {
        Family family = loadPrefix(index);
        if (!target.acceptsFamily(family)) {
            logUnreturnedRoute("the router did not negotiate ADD-PATH receive for its family");
        } else if (target.isStrict && (flags[index] & UNROUTED) == 0 && !hasRejectedSibling(index)) {
            sendVerdict(index, true, target);
        } else if (target.isStrict || !family.isIn(awaitedFamilies)) {
            sendPrefix(index, target);
        }
    }

    /** A route that stays in use despite a rejecting verdict is returned as undecided. */
    private void sendVerdict(int index, boolean isEnforced, VerdictSender target) {
        if (routes.store.isPending(index)) {
            return;
        }
        int code = routes.getVerdictCode(index);
        if (code == RouteVerdict.NOT_EVALUATED) {
            code = routes.router.isReportOnly() ? RouteVerdict.UNKNOWN : CandidateRoutes.NO_VERDICT;
        }
        if (code == CandidateRoutes.NO_VERDICT || routes.isRelayedRejection(index)) {
            sendWithdrawal(index, target);
        } else if (isEnforced && routes.isRejected(index)) {
            sendRejection(index, target);
        } else {
            int state = RouteVerdict.isRejected(code) ? RouteVerdict.UNKNOWN : code;
            int attributeId = routes.getAttributeId(index);
            AttributeTable table = routes.attributeTable;
            sendRoute(index, table.getEntry(attributeId), table.getAttributeLength(attributeId), state, target);
        }
    }

    /** Decides whether the rejections of a prefix take effect, and sends the result. */
    private void sendPrefix(int firstIndex, VerdictSender target) {
        boolean wasUnrouted = loadSiblings(firstIndex);
        int rejectedIndex = findRejectedSibling(firstIndex);
        foreignRejections.loadPrefix(siblings);
        boolean isEnforced = rejectedIndex == ABSENT
                ? foreignRejections.overridesHold() && !routes.router.isReportOnly()
                : mayReject(prefix);
        List<Alternative> alternatives =
                target.isStrict || (rejectedIndex == ABSENT && !isEnforced) ? List.of() : findAlternatives(target);
        if (rejectedIndex != ABSENT && (target.isStrict ? !hasAcceptedSibling() : alternatives.isEmpty())) {
            if (isEnforced && !target.isStrict && (!wasUnrouted || startsRejection()) && deferPrefix(rejectedIndex)) {
                return;
            }
            flags[rejectedIndex] |= UNROUTED;
            // Another source's rejection must still outrank its route, so the released routes become alternatives.
            if (countPrefix()) {
                isEnforced &= siblings.intStream().anyMatch(this::needsRejection);
                alternatives = isEnforced ? findAlternatives(target) : alternatives;
            }
            isEnforced &= !fibSuppression.isDetected();
        } else {
            limit.removePrefix(PrefixKey.create(prefix, prefix.prefixLength));
            isEnforced &= rejectedIndex != ABSENT || !alternatives.isEmpty();
        }
        boolean isRejectionSelected = isEnforced && alternatives.isEmpty();
        if (isRejectionSelected
                && target.mayBeFrr
                && (!wasUnrouted || !RouteVerdict.isRejected((byte) returnedStates[rejectedIndex]))) {
            fibSuppression.addRoute(rejectedIndex);
        }
        if (target.isStrict) {
            for (int position = 0; position < siblings.size(); position++) {
                sendVerdict(siblings.getInt(position), isEnforced, target);
            }
        } else {
            if (isEnforced) {
                sendSelectedRoutes(alternatives, target);
            }
            withdrawOtherRoutes(target);
        }
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            deferredPrefixes.removeRoute(index);
            if (!isRejectionSelected || index != rejectedIndex) {
                fibSuppression.removeRoute(index);
            }
            if ((flags[index] & QUEUED) == 0) {
                releaseRoute(index);
            }
        }
    }

    /** Fills {@link #siblings}, and returns whether the prefix had only rejected routes. */
    private boolean loadSiblings(int firstIndex) {
        boolean wasUnrouted = false;
        siblings.clear();
        int index = firstIndex;
        do {
            siblings.add(index);
            wasUnrouted |= (flags[index] & UNROUTED) != 0;
            flags[index] &= ~(DIRTY | UNROUTED | RELEASED);
            index = routes.prefixes.getNextIndex(index);
        } while (index != firstIndex);
        return wasUnrouted;
    }

    /** Gives the loaded prefix, which has only rejected routes, to the limit. Returns whether that releases any of them. */
    private boolean countPrefix() {
        PrefixKey key = PrefixKey.create(prefix, prefix.prefixLength);
        if (routes.hasCoveringRoute(prefix)) {
            limit.putPrefix(key, List.of());
            return false;
        }
        limit.putPrefix(
                key,
                siblings.intStream()
                        .filter(routes::isRejected)
                        .mapToObj(routes::getSource)
                        .distinct()
                        .toList());
        int[] releasedIndices =
                siblings.intStream().filter(this::isSourceReleased).toArray();
        for (int index : releasedIndices) {
            flags[index] |= RELEASED;
        }
        return releasedIndices.length > 0;
    }

    private boolean isSourceReleased(int index) {
        return limit.isExceeded() && routes.isRejected(index) && limit.isReleased(routes.getSource(index));
    }

    private boolean needsRejection(int index) {
        return routes.isRejected(index) && (flags[index] & RELEASED) == 0;
    }

    /** Returns whether the loaded prefix, which has kept its routes although all are rejected, now loses them. */
    private boolean startsRejection() {
        return !fibSuppression.isDetected()
                && siblings.intStream()
                        .noneMatch(index ->
                                RouteVerdict.isRejected((byte) returnedStates[index]) || isSourceReleased(index));
    }

    private boolean hasAcceptedSibling() {
        return siblings.intStream().anyMatch(routes::isAccepted);
    }

    /**
     * Returns whether the loaded prefix stays as it is for now, because another router has a route that iBGP is about to
     * deliver. A copy outlasts its original only if it stands for that very route.
     */
    private boolean deferPrefix(int rejectedIndex) {
        IntPredicate pathHashFilter = pathHash -> true;
        for (int position = 0; position < siblings.size(); position++) {
            int state = returnedStates[siblings.getInt(position)] & ~OUTDATED;
            if ((byte) state == RouterCommunities.EXTERNAL_ALTERNATIVE) {
                return false;
            }
            if ((byte) state == RouterCommunities.INTERNAL_ALTERNATIVE) {
                pathHashFilter = pathHashFilter.and(pathHash -> encodeInternalState(pathHash) == state);
            }
        }
        return routes.router.hasRouteAtOtherRouter(prefix, pathHashFilter)
                && deferredPrefixes.deferRoute(rejectedIndex);
    }

    private static int encodeInternalState(int pathHash) {
        return (pathHash & ~OUTDATED & ~0xFF) | RouterCommunities.INTERNAL_ALTERNATIVE;
    }

    private List<Alternative> findAlternatives(VerdictSender target) {
        List<Alternative> alternatives = new ArrayList<>();
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if ((routes.isAccepted(index) || (flags[index] & RELEASED) != 0)
                    && !foreignRejections.rejectsRoute(index)) {
                Alternative alternative =
                        routes.encoder.createAlternative(index, routes.getAttributes(index), target.nextHops);
                if (alternative == null) {
                    logUnreturnedRoute("iBGP cannot carry its next hop; give the "
                            + (routes.encoder.readOriginatorId(routes.getAttributes(index)) == 0
                                    ? "neighbor a next hop alias"
                                    : "iBGP session a next hop alias, with the community 7909:(1000 + alias)"));
                    continue;
                }
                alternatives.add(alternative);
                if (routes.encoder.hasOffLinkNextHop(routes.getAttributes(index))) {
                    connection.logWarning("a route for " + PrefixText.format(prefix) + " has the next hop "
                            + NetUtil.bytesToIpAddress(alternative.nextHop())
                            + ", which is outside HOPPROOF-LINKS-IPV6;"
                            + " unless FRR has a route to it, give the neighbor a next hop alias");
                }
            }
        }
        return Alternatives.selectRoutes(alternatives);
    }

    /** The alternatives go first, so that the router does not select a rejection in between. */
    private void sendSelectedRoutes(List<Alternative> alternatives, VerdictSender target) {
        int rank = 0;
        for (Alternative alternative : alternatives) {
            int index = alternative.index();
            int state = alternative.isReflected()
                    ? encodeInternalState(routes.getPathHash(index))
                    : ++rank << Byte.SIZE | RouterCommunities.EXTERNAL_ALTERNATIVE;
            ReceivedAttributes copy = routes.encoder.encodeAlternative(
                    routes.getAttributes(index), alternative.nextHop(), alternative.isReflected() ? 0 : rank);
            sendRoute(index, copy.entry, copy.getLength(), state, target);
            flags[index] |= SELECTED;
        }
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if (needsRejection(index)) {
                sendRejection(index, target);
                flags[index] |= SELECTED;
            }
        }
    }

    /** The rejections go first, for the same reason. */
    private void withdrawOtherRoutes(VerdictSender target) {
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if ((flags[index] & SELECTED) == 0 && RouteVerdict.isRejected((byte) returnedStates[index])) {
                sendWithdrawal(index, target);
            }
        }
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if ((flags[index] & SELECTED) == 0) {
                sendWithdrawal(index, target);
            }
            flags[index] &= ~SELECTED;
        }
    }

    private void sendRoute(int index, byte[] entry, int attributeLength, int state, VerdictSender target) {
        if (returnedStates[index] == state) {
            return;
        }
        if (target.writeAnnouncement(prefix, routes.prefixes.getPathId(index), (byte) state, entry, attributeLength)) {
            returnedStates[index] = state;
            withdrawSecondRejection(index, target);
        } else {
            logUnreturnedRoute(
                    attributeLength + " bytes of attributes exceed the message length limit; enable extended messages");
            sendWithdrawal(index, target);
        }
    }

    private void sendRejection(int index, VerdictSender target) {
        if (returnedStates[index] != encodeRejectionState(index)) {
            writeRejection(index, Family.ofIpVersion(prefix.ipVersion), 0, target);
        }
    }

    private int encodeRejectionState(int index) {
        return (routes.isHeld(index) ? 1 << Byte.SIZE : 0) | routes.getVerdictCode(index);
    }

    /** A rejection is short enough for any message. */
    private void writeRejection(int index, Family family, int localPreference, VerdictSender target) {
        int code = routes.getVerdictCode(index);
        byte[] received = routes.getAttributes(index).copyNextHop();
        ReceivedAttributes rejection =
                encodeRejection(index, target.nextHops.getRejectionNextHop(family, received), localPreference);
        target.writeAnnouncement(
                prefix, routes.prefixes.getPathId(index), code, rejection.entry, rejection.getLength());
        returnedStates[index] = encodeRejectionState(index);
        byte[] secondNextHop = target.mayBeFrr ? target.nextHops.findSecondRejectionNextHop(family, received) : null;
        if (secondNextHop == null) {
            withdrawSecondRejection(index, target);
        } else {
            rejection = encodeRejection(index, secondNextHop, localPreference);
            target.writeAnnouncement(prefix, getSecondPathId(index), code, rejection.entry, rejection.getLength());
            secondRejectionIndices.set(index);
        }
    }

    private ReceivedAttributes encodeRejection(int index, byte[] nextHop, int localPreference) {
        return routes.encoder.encodeRejection(
                routes.getAttributes(index), nextHop, routes.getPathHash(index), localPreference, routes.isHeld(index));
    }

    private int getSecondPathId(int index) {
        return routes.prefixes.getPathId(index) ^ SECOND_REJECTION_BIT;
    }

    private void withdrawSecondRejection(int index, VerdictSender target) {
        if (secondRejectionIndices.get(index)) {
            secondRejectionIndices.clear(index);
            target.writeWithdrawal(prefix, getSecondPathId(index));
        }
    }

    private void sendWithdrawal(int index, VerdictSender target) {
        if (returnedStates[index] != NOT_RETURNED) {
            returnedStates[index] = NOT_RETURNED;
            fibSuppression.removeRoute(index);
            target.writeWithdrawal(prefix, routes.prefixes.getPathId(index));
            withdrawSecondRejection(index, target);
        }
    }

    private void logUnreturnedRoute(String cause) {
        connection.logWarning("cannot return a route for " + PrefixText.format(prefix) + ": " + cause);
    }
}
