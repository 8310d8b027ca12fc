package org.hopproof.router.bgp;

import io.netty.util.NetUtil;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.hopproof.core.HashSlots;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.router.enforcement.Exemption;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.enforcement.RouterEnforcement;
import org.hopproof.router.session.DecodedRoutes;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;
import org.hopproof.router.session.RouteVerdict;
import org.hopproof.router.session.RouterConnection;
import org.jspecify.annotations.Nullable;

/**
 * The routes that one router has sent, each with its attributes and its verdict. {@link ReturnedRoutes} hears of every
 * change. A route that is replaced keeps its verdict until the new one arrives, so that a changing leak stays rejected.
 * The router also relays the rejections of its other nodes, which are kept beside the routes of their prefix.
 *
 * <p>Runs on the connection's event loop only.
 */
final class CandidateRoutes {
    static final byte NO_VERDICT = 0;

    /** In place of a verdict: the entry is no route, but a node's rejection that the router has relayed. */
    private static final byte RELAYED_REJECTION = 7;

    /** Added to the code of a rejected route that an exemption keeps in use. */
    private static final byte EXEMPT = 8;

    /** The arrays of this class and of {@link ReturnedRoutes}, and the latter's queue. */
    private static final int BYTES_PER_ROUTE = 28;

    final RouterState router;
    final RouteStore store;
    final PrefixIndex prefixes;
    final AttributeEncoder encoder;
    final ReturnedRoutes returnedRoutes;
    final AttributeTable attributeTable;
    final InheritingAggregates inheritingAggregates;
    private final int routerId;
    private final RouterConnection connection;

    /** The id in {@link #attributeTable} plus 1; 0 for a withdrawn route, which keeps its index until the router has been told. */
    private int[] attributeNumbers = {};

    private byte[] verdictCodes = {};

    /** The leaker of a leak, or 0 if it has several; the path hash of a relayed rejection. */
    private int[] details = {};

    /** The routes with each of the codes that {@link RouteVerdict#isRejected} accepts, with and without {@link #EXEMPT}. */
    private final int[] rejectedCounts = new int[2 * EXEMPT];

    /** The routes that the router has not repeated since it began a route refresh. */
    private final BitSet unrefreshedIndices = new BitSet();

    /** The leaks that this node holds, and the relayed rejections that another node holds. */
    private final BitSet heldIndices = new BitSet();

    /** The routes whose last result was {@link RouteVerdict#NOT_EVALUATED}. */
    private final BitSet unevaluatedIndices = new BitSet();

    /** The accepted routes, except for new ones that await their verdict. They carry the traffic of more specific prefixes. */
    private final BitSet usableIndices = new BitSet();

    /** The cluster id with which the router last reflected a route to the node, or 0. */
    private int clusterId;

    /** {@code awaitedFamilies} is the set of families for which the router will mark the end of its table. */
    CandidateRoutes(int asn, int routerId, int awaitedFamilies, RouterConnection connection, RouterState router) {
        this.router = router;
        this.routerId = routerId;
        attributeTable = new AttributeTable(connection);
        this.connection = connection;
        encoder = new AttributeEncoder(asn, routerId);
        store = new RouteStore(connection, this::handleVerdict, this::readVerifiedRoute);
        prefixes = store.getPrefixes();
        inheritingAggregates = new InheritingAggregates(prefixes);
        returnedRoutes = new ReturnedRoutes(this, awaitedFamilies, connection);
    }

    int getCapacity() {
        return verdictCodes.length;
    }

    boolean hasAttributes(int index) {
        return attributeNumbers[index] != 0;
    }

    int getAttributeId(int index) {
        return attributeNumbers[index] - 1;
    }

    ReceivedAttributes getAttributes(int index) {
        return new ReceivedAttributes(attributeTable.getEntry(getAttributeId(index)));
    }

    byte getVerdictCode(int index) {
        return (byte) (verdictCodes[index] & ~EXEMPT);
    }

    /** Returns whether the verdict rejects the route and no exemption covers it. */
    boolean isRejected(int index) {
        return RouteVerdict.isRejected(verdictCodes[index]);
    }

    /** Returns whether {@code index} has a route that is neither withdrawn nor rejected. */
    boolean isAccepted(int index) {
        return hasAttributes(index) && !isRelayedRejection(index) && !isRejected(index);
    }

    boolean isRelayedRejection(int index) {
        return verdictCodes[index] == RELAYED_REJECTION;
    }

    /** Returns whether a less specific prefix than that of {@code route} has a usable route. */
    boolean hasCoveringRoute(Update route) {
        Update cover = new Update();
        for (int length = route.prefixLength - 1; length >= 0; length--) {
            PrefixKey.create(route, length).copyTo(cover);
            int index = prefixes.findPrefix(cover);
            if (index != PrefixIndex.ABSENT && (usableIndices.get(index) || hasUsableSibling(index))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether another route of the prefix of {@code firstIndex} is usable. */
    boolean hasUsableSibling(int firstIndex) {
        int index = prefixes.getNextIndex(firstIndex);
        while (index != firstIndex && !usableIndices.get(index)) {
            index = prefixes.getNextIndex(index);
        }
        return index != firstIndex;
    }

    private void updateUsability(int index) {
        boolean isUsable = isAccepted(index) && (verdictCodes[index] != NO_VERDICT || !store.isPending(index));
        if (isUsable != usableIndices.get(index)) {
            usableIndices.set(index, isUsable);
            returnedRoutes.onUsabilityChange(index, isUsable);
        }
    }

    /** Returns where a rejected route comes from, for the limit. */
    UnroutedPrefixLimit.Source getSource(int index) {
        return new UnroutedPrefixLimit.Source(
                Exemption.getNeighbor(readVerifiedRoute(index)),
                details[index],
                getVerdictCode(index) == RouteVerdict.MALFORMED);
    }

    /** Returns whether a leak or a relayed rejection is only held, because its node has a stale log. */
    boolean isHeld(int index) {
        return heldIndices.get(index);
    }

    /** Returns whether this node has evaluated the route with a current log, and found no leak. */
    boolean isFreshlyAccepted(int index) {
        return (verdictCodes[index] == RouteVerdict.VALID || verdictCodes[index] == RouteVerdict.UNKNOWN)
                && !unevaluatedIndices.get(index);
    }

    /** Returns the hash of a route's AS path, or of the path that a relayed rejection is about. */
    int getPathHash(int index) {
        return isRelayedRejection(index) ? details[index] : encoder.hashPath(getAttributes(index));
    }

    /** Returns whether {@code prefix} has an accepted eBGP route with a verdict, whose path hash passes the filter. */
    boolean hasAcceptedExternalRoute(Update prefix, IntPredicate pathHashFilter) {
        int firstIndex = prefixes.findPrefix(prefix);
        for (int index = firstIndex; index != PrefixIndex.ABSENT; ) {
            if (isAccepted(index)
                    && !store.isPending(index)
                    && encoder.isExternalRoute(getAttributes(index))
                    && pathHashFilter.test(getPathHash(index))) {
                return true;
            }
            index = prefixes.getNextIndex(index) == firstIndex ? PrefixIndex.ABSENT : prefixes.getNextIndex(index);
        }
        return false;
    }

    /** {@code reflectingClusterId} is 0 for a route that the router did not reflect. */
    void recordClusterId(int reflectingClusterId) {
        if (reflectingClusterId != 0) {
            clusterId = reflectingClusterId;
        }
    }

    void addRelayedRejection(DecodedRoutes routes, int row, int pathHash, boolean isHeld) {
        int index =
                addRoute(routes, row, attributeTable.addReference(ReceivedAttributes.EMPTY_ENTRY, 0, HashSlots.ABSENT));
        store.unwatchRoute(index);
        setVerdictCode(index, RELAYED_REJECTION);
        details[index] = pathHash;
        heldIndices.set(index, isHeld);
        updateUsability(index);
        returnedRoutes.onRelayedRejection(index);
    }

    private int addRoute(DecodedRoutes routes, int row, int attributeId) {
        int index = store.addRoute(routes, row);
        if (index == verdictCodes.length) {
            int capacity = prefixes.getCapacity();
            connection.addMemoryUsage((long) (capacity - index) * BYTES_PER_ROUTE);
            verdictCodes = Arrays.copyOf(verdictCodes, capacity);
            attributeNumbers = Arrays.copyOf(attributeNumbers, capacity);
            details = Arrays.copyOf(details, capacity);
            returnedRoutes.setCapacity(capacity);
        }
        setAttributes(index, attributeId);
        unrefreshedIndices.clear(index);
        return index;
    }

    /**
     * Takes over the caller's reference to {@code attributeId}, and returns the route's index. {@code hasPath} is false
     * for an internal route.
     */
    int announceRoute(DecodedRoutes routes, int row, int attributeId, boolean hasPath) {
        boolean keepsHold = hasPath && !heldIndices.isEmpty() && repeatsHeldPath(routes, row, attributeId);
        int index = addRoute(routes, row, attributeId);
        if (keepsHold) {
            returnedRoutes.onRouteChange(index);
            return index;
        }
        if (!hasPath || isRelayedRejection(index)) {
            setVerdictCode(index, NO_VERDICT);
        }
        if (verdictCodes[index] == RouteVerdict.NOT_EVALUATED && !store.isPending(index)) {
            // A repetition of a refused route is verified at once, ahead of the retries.
            store.unwatchRoute(index);
        }
        if (hasPath) {
            store.watchRoute(index, routes, row);
        } else {
            // An internal route has no hop to verify, but may be the alternative to a leak.
            store.unwatchRoute(index);
        }
        updateUsability(index);
        returnedRoutes.onRouteChange(index);
        return index;
    }

    /**
     * Returns whether the announcement changes neither the path nor the session of a held leak. The leak then stays watched
     * as it was, since a new evaluation would end its hold, and any neighbor could cause one by changing a community.
     */
    private boolean repeatsHeldPath(DecodedRoutes routes, int row, int attributeId) {
        int index = store.findRoute(routes, row);
        if (index == PrefixIndex.ABSENT || !isHeld(index) || isRelayedRejection(index)) {
            return false;
        }
        return hasPathOf(
                index, encoder.readVerifiedRoute(new ReceivedAttributes(attributeTable.getEntry(attributeId))));
    }

    /** Returns whether the route at {@code index} has the role and the well-formed path of {@code other}, prepends aside. */
    boolean hasPathOf(int index, Update other) {
        NormalizedPath otherPath = new NormalizedPath();
        NormalizedPath path = new NormalizedPath();
        return otherPath.loadUpdate(other) == null
                && path.loadUpdate(readVerifiedRoute(index)) == null
                && path.getRole() == otherPath.getRole()
                && Arrays.equals(path.asns, 0, path.length, otherPath.asns, 0, otherPath.length);
    }

    void withdrawRoute(DecodedRoutes routes, int row) {
        int index = store.findRoute(routes, row);
        if (index != PrefixIndex.ABSENT && hasAttributes(index)) {
            withdrawRoute(index);
        }
    }

    private void withdrawRoute(int index) {
        setAttributes(index, HashSlots.ABSENT);
        setVerdictCode(index, NO_VERDICT);
        store.unwatchRoute(index);
        updateUsability(index);
        if (!returnedRoutes.onRouteChange(index)) {
            store.removeRoute(index);
        }
    }

    void beginRefresh(Family family) {
        Update prefix = new Update();
        for (int index = 0; index < verdictCodes.length; index++) {
            if (hasRouteInFamily(index, family, prefix)) {
                unrefreshedIndices.set(index);
            }
        }
    }

    /** Withdraws the routes that the refresh has omitted (RFC 7313, section 4). */
    void endRefresh(Family family) {
        Update prefix = new Update();
        for (int index : unrefreshedIndices.stream().toArray()) {
            if (hasRouteInFamily(index, family, prefix)) {
                returnedRoutes.onRouteOmitted(index);
                withdrawRoute(index);
            }
        }
        returnedRoutes.onEndOfRib(family);
    }

    private boolean hasRouteInFamily(int index, Family family, Update prefix) {
        if (!hasAttributes(index)) {
            return false;
        }
        prefixes.readPrefix(index, prefix);
        return prefix.ipVersion == family.ipVersion;
    }

    private void setAttributes(int index, int attributeId) {
        if (hasAttributes(index)) {
            attributeTable.removeReference(getAttributeId(index));
            inheritingAggregates.removeRoute(index);
        }
        attributeNumbers[index] = attributeId + 1;
    }

    private void handleVerdict(int index, byte code, int leaker, boolean isFirst) {
        boolean isHeld = code == RouteVerdict.HELD;
        heldIndices.set(index, isHeld);
        unevaluatedIndices.set(index, code == RouteVerdict.NOT_EVALUATED);
        applyVerdict(index, isHeld ? RouteVerdict.LEAK : code, isHeld ? details[index] : leaker, isFirst);
    }

    private void applyVerdict(int index, byte code, int leaker, boolean isFirst) {
        boolean wasRejected = isRejected(index);
        if (RouteVerdict.isRejected(code)) {
            details[index] = leaker;
            setVerdictCode(index, findExemption(index) == null ? code : code | EXEMPT);
        } else if (code == RouteVerdict.NOT_EVALUATED && !isFirst && !wasRejected && verdictCodes[index] != code) {
            // Strict mode keeps a route that it has admitted.
            setVerdictCode(index, RouteVerdict.UNKNOWN);
        } else {
            setVerdictCode(index, code);
        }
        updateUsability(index);
        returnedRoutes.onVerdict(index, wasRejected);
    }

    private void setVerdictCode(int index, int code) {
        if (RouteVerdict.isRejected(getVerdictCode(index))) {
            rejectedCounts[verdictCodes[index]]--;
        }
        verdictCodes[index] = (byte) code;
        if (code == NO_VERDICT) {
            heldIndices.clear(index);
        }
        if (RouteVerdict.isRejected(getVerdictCode(index))) {
            rejectedCounts[code]++;
        }
    }

    /** Returns the leaker of a route with a rejecting verdict, or 0 unless it has exactly one. */
    int getLeaker(int index) {
        return details[index];
    }

    @Nullable
    Exemption findExemption(int index) {
        return router.getRules().hasExemptions()
                ? router.getRules().findExemption(readVerifiedRoute(index), details[index])
                : null;
    }

    /** Returns the prefix and the path as they were verified, in an object that the next call reuses. */
    Update readVerifiedRoute(int index) {
        Update route = encoder.readVerifiedRoute(getAttributes(index));
        prefixes.readPrefix(index, route);
        return route;
    }

    /** Evaluates every route with a rejecting verdict again, after the router's rules have changed. */
    void applyRules() {
        returnedRoutes.resetLimit();
        for (int index = 0; index < verdictCodes.length; index++) {
            if (RouteVerdict.isRejected(getVerdictCode(index))) {
                applyVerdict(index, getVerdictCode(index), details[index], false);
            } else if (verdictCodes[index] == RouteVerdict.NOT_EVALUATED) {
                returnedRoutes.onVerdict(index, false);
            } else if (isRelayedRejection(index) && isHeld(index)) {
                returnedRoutes.onRouteChange(index);
            }
        }
    }

    RouterEnforcement createStatus(String address, Mode mode) {
        return new RouterEnforcement(
                address,
                mode,
                rejectedCounts[RouteVerdict.LEAK],
                rejectedCounts[RouteVerdict.MALFORMED],
                rejectedCounts[RouteVerdict.LEAK | EXEMPT] + rejectedCounts[RouteVerdict.MALFORMED | EXEMPT],
                returnedRoutes.limit.getPrefixCount(),
                returnedRoutes.limit.isExceeded(),
                attributeTable.getMissingTokenCount(),
                clusterId == 0 || clusterId == routerId ? null : NetUtil.intToIpAddress(clusterId),
                inheritingAggregates.getFirstPrefix(),
                returnedRoutes.fibSuppression.isDetected());
    }
}
