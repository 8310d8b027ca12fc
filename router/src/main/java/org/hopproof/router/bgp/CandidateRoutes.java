package org.hopproof.router.bgp;

import io.netty.util.NetUtil;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.router.enforcement.Exemption;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.enforcement.RouterEnforcement;
import org.hopproof.router.session.AttributeSets;
import org.hopproof.router.session.PagedIntArray;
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
final class CandidateRoutes implements RouteStore.Owner {
    static final byte NO_VERDICT = 0;

    /** In place of a verdict: the entry is no route, but a node's rejection that the router has relayed. */
    private static final byte RELAYED_REJECTION = 7;

    /** Added to the code of a rejected route that an exemption keeps in use. */
    private static final byte EXEMPT = 8;

    /** The byte arrays and the bit sets of this class and of {@link ReturnedRoutes}. */
    private static final int BYTES_PER_ROUTE = 3;

    final RouterState router;
    final RouteStore store;
    final PrefixIndex prefixes;
    final AttributeEncoder encoder;
    final ReturnedRoutes returnedRoutes;
    final AttributeTable attributeTable;
    final InheritingAggregates inheritingAggregates;
    final ImportTokens importTokens;
    private final int routerId;
    private final Update cover = new Update();
    private final Update changedPrefix = new Update();
    private final RouterConnection connection;

    /** Whether {@link NetworkRouters} counts the routes of {@link #usableIndices}. */
    private boolean isInNetworkFilter;

    /** The detail of a route's set is its handle in {@link #attributeTable}. */
    private final AttributeSets sets;

    /** By set, the cluster id with which the router reflected its routes, or 0. */
    private final PagedIntArray clusterIds;

    private byte[] verdictCodes = {};

    /** The leaker of a leak, or 0 if it has several. */
    private final PagedIntArray leakers;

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

    /** The routes with {@link SetKind#LACKS_IMPORT_TOKEN}. */
    private int missingTokenCount;

    /** {@code awaitedFamilies} is the set of families for which the router will mark the end of its table. */
    CandidateRoutes(int asn, int routerId, int awaitedFamilies, RouterConnection connection, RouterState router) {
        this.router = router;
        this.routerId = routerId;
        attributeTable = new AttributeTable(
                connection.getChannel().alloc(), connection::addAttributeUsage, connection::addMemoryUsage);
        this.connection = connection;
        encoder = new AttributeEncoder(asn, routerId);
        importTokens = new ImportTokens(connection.getContext().tokens(), connection::addMemoryUsage);
        store = new RouteStore(connection, this);
        sets = store.getSets();
        clusterIds = new PagedIntArray(connection::addMemoryUsage);
        leakers = new PagedIntArray(connection::addMemoryUsage);
        prefixes = store.getPrefixes();
        inheritingAggregates = new InheritingAggregates(prefixes);
        returnedRoutes = new ReturnedRoutes(this, awaitedFamilies, connection);
        isInNetworkFilter = router.networkRouters.addTable(this);
    }

    int getCapacity() {
        return verdictCodes.length;
    }

    /** Returns false for a withdrawn route, which keeps its index until the router has been told. */
    boolean hasAttributes(int index) {
        return store.getSetId(index) != AttributeSets.ABSENT;
    }

    /** Returns the route's handle in {@link #attributeTable}, or 0 if it is withdrawn or a relayed rejection. */
    long getAttributeHandle(int index) {
        return hasAttributes(index) && !isRelayedRejection(index) ? sets.getDetail(store.getSetId(index)) : 0;
    }

    ReceivedAttributes getAttributes(int index) {
        return attributeTable.getAttributes(getAttributeHandle(index));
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
            prefixes.readPrefix(index, changedPrefix);
            if (isInNetworkFilter) {
                router.networkRouters.countRoute(changedPrefix, isUsable ? 1 : -1);
            }
            returnedRoutes.enforcer.onUsabilityChange(index, changedPrefix, isUsable);
        }
    }

    /** Returns where a rejected route comes from, for the limit. */
    UnroutedPrefixLimit.Source getSource(int index) {
        return new UnroutedPrefixLimit.Source(
                Exemption.getNeighbor(readVerifiedRoute(index)),
                leakers.get(index),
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
        return isRelayedRejection(index)
                ? (int) sets.getDetail(store.getSetId(index))
                : encoder.hashPath(getAttributes(index));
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

    /** {@code reflectingClusterId} is 0 for routes that the router did not reflect. */
    void setClusterId(int setId, int reflectingClusterId) {
        clusterIds.set(setId, reflectingClusterId);
    }

    /** Adds or replaces the route with the prefix of {@code route}, or a relayed rejection. */
    void announceRoute(Update route, int pathId, int setId) {
        int index = store.addRoute(route, pathId);
        if (index == verdictCodes.length) {
            growArrays();
        }
        unrefreshedIndices.clear(index);
        forgetAttributes(index);
        int kind = sets.getKind(setId);
        store.setTagged(index, (kind & SetKind.TAGGED) != 0);
        if ((kind & SetKind.RELAYED_REJECTION) != 0) {
            setRelayedRejection(index, setId, (kind & SetKind.HELD) != 0);
            return;
        }
        missingTokenCount += (kind & SetKind.LACKS_IMPORT_TOKEN) != 0 ? 1 : 0;
        importTokens.countRoute(setId, 1);
        setRoute(index, setId, (kind & SetKind.EXTERNAL) != 0);
        if ((kind & SetKind.INHERITING_AGGREGATE) != 0) {
            inheritingAggregates.addRoute(index, (kind & SetKind.EXTERNAL) == 0);
        }
        clusterId = clusterIds.get(setId) == 0 ? clusterId : clusterIds.get(setId);
    }

    private void growArrays() {
        int addedCount = Math.max(16, verdictCodes.length / 2);
        connection.addMemoryUsage((long) addedCount * BYTES_PER_ROUTE);
        verdictCodes = Arrays.copyOf(verdictCodes, verdictCodes.length + addedCount);
        returnedRoutes.setCapacity(verdictCodes.length);
    }

    private void setRelayedRejection(int index, int setId, boolean isHeld) {
        store.unwatchRoute(index);
        store.setAttributes(index, setId);
        setVerdictCode(index, RELAYED_REJECTION);
        heldIndices.set(index, isHeld);
        updateUsability(index);
        returnedRoutes.onRelayedRejection(index);
    }

    /** {@code hasPath} is false for an internal route. */
    private void setRoute(int index, int setId, boolean hasPath) {
        if (!hasPath || isRelayedRejection(index)) {
            setVerdictCode(index, NO_VERDICT);
        }
        if (verdictCodes[index] == RouteVerdict.NOT_EVALUATED && !store.isPending(index) && !store.hasHadLeak(index)) {
            // A repetition of a refused route is verified at once, ahead of the retries.
            store.setAttributes(index, setId);
            store.unwatchRoute(index);
        }
        if (hasPath) {
            store.watchRoute(index, setId);
        } else {
            // An internal route has no hop to verify, but may be the alternative to a leak.
            store.unwatchRoute(index);
            store.setAttributes(index, setId);
        }
        updateUsability(index);
        returnedRoutes.onRouteChange(index);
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

    void withdrawRoute(Update route, int pathId) {
        int index = prefixes.findRoute(route, pathId);
        if (index != PrefixIndex.ABSENT && hasAttributes(index)) {
            withdrawRoute(index);
        }
    }

    private void withdrawRoute(int index) {
        forgetAttributes(index);
        setVerdictCode(index, NO_VERDICT);
        store.unwatchRoute(index);
        store.setAttributes(index, AttributeSets.ABSENT);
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

    /** Precedes the replacement or the removal of a route's attributes. */
    private void forgetAttributes(int index) {
        if (hasAttributes(index)) {
            missingTokenCount -= (sets.getKind(store.getSetId(index)) & SetKind.LACKS_IMPORT_TOKEN) != 0 ? 1 : 0;
            importTokens.countRoute(store.getSetId(index), -1);
            inheritingAggregates.removeRoute(index);
        }
    }

    @Override
    public void onSetRemoval(int setId) {
        importTokens.removeSet(setId);
        if ((sets.getKind(setId) & SetKind.RELAYED_REJECTION) == 0) {
            attributeTable.removeEntry(sets.getDetail(setId));
        }
    }

    @Override
    public void onVerdict(int index, byte code, int leaker, boolean isFirst) {
        boolean isHeld = code == RouteVerdict.HELD;
        heldIndices.set(index, isHeld);
        unevaluatedIndices.set(index, code == RouteVerdict.NOT_EVALUATED);
        applyVerdict(index, isHeld ? RouteVerdict.LEAK : code, isHeld ? leakers.get(index) : leaker, isFirst);
    }

    private void applyVerdict(int index, byte code, int leaker, boolean isFirst) {
        boolean wasRejected = isRejected(index);
        if (RouteVerdict.isRejected(code)) {
            leakers.set(index, leaker);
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
        return leakers.get(index);
    }

    @Nullable
    Exemption findExemption(int index) {
        return router.getRules().hasExemptions()
                ? router.getRules().findExemption(readVerifiedRoute(index), leakers.get(index))
                : null;
    }

    /** Returns the prefix and the path as they were verified, in an object that the next call reuses. */
    @Override
    public Update readVerifiedRoute(int index) {
        Update route = encoder.readVerifiedRoute(getAttributes(index));
        prefixes.readPrefix(index, route);
        return route;
    }

    /** Evaluates every route with a rejecting verdict again, after the router's rules have changed. */
    void applyRules() {
        returnedRoutes.resetLimit();
        for (int index = 0; index < verdictCodes.length; index++) {
            if (RouteVerdict.isRejected(getVerdictCode(index))) {
                applyVerdict(index, getVerdictCode(index), leakers.get(index), false);
            } else if (verdictCodes[index] == RouteVerdict.NOT_EVALUATED) {
                returnedRoutes.onVerdict(index, false);
            } else if (isRelayedRejection(index) && isHeld(index)) {
                returnedRoutes.onRouteChange(index);
            }
        }
    }

    void close() {
        if (isInNetworkFilter) {
            isInNetworkFilter = false;
            usableIndices.stream().forEach(index -> {
                prefixes.readPrefix(index, changedPrefix);
                router.networkRouters.countRoute(changedPrefix, -1);
            });
        }
        router.networkRouters.removeTable(this);
        returnedRoutes.close();
        attributeTable.close();
    }

    RouterEnforcement createStatus(String address, Mode mode) {
        return new RouterEnforcement(
                address,
                mode,
                rejectedCounts[RouteVerdict.LEAK],
                rejectedCounts[RouteVerdict.MALFORMED],
                rejectedCounts[RouteVerdict.LEAK | EXEMPT] + rejectedCounts[RouteVerdict.MALFORMED | EXEMPT],
                returnedRoutes.enforcer.limit.getPrefixCount(),
                returnedRoutes.enforcer.limit.isExceeded(),
                missingTokenCount,
                clusterId == 0 || clusterId == routerId ? null : NetUtil.intToIpAddress(clusterId),
                inheritingAggregates.getFirstPrefix(),
                returnedRoutes.fibSuppression.isDetected());
    }
}
