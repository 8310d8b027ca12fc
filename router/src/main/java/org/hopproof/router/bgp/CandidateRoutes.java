package org.hopproof.router.bgp;

import io.netty.util.NetUtil;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.router.enforcement.Exemption;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute;
import org.hopproof.router.enforcement.RouterEnforcement;
import org.hopproof.router.session.PagedArray;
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

    private static final byte[] NO_BYTES = {};
    private static final int INTERN_BATCH_SIZE = 64;

    /** The arrays of this class and of {@link ReturnedRoutes}, and the latter's queue. */
    private static final int BYTES_PER_ROUTE = 28;

    final RouterState router;
    final RouteStore store;
    final PrefixIndex prefixes;
    final AttributeEncoder encoder;
    final ReturnedRoutes returnedRoutes;
    private final int asn;
    private final RouterConnection connection;
    private final ByteReader field = new ByteReader();
    private final ByteWriter buffer = new ByteWriter();

    /** The last next hop in NEXT_HOP and in MP_REACH_NLRI, which the following routes usually share. */
    private final byte[][] lastNextHops = {{}, {}};

    /** Null for a withdrawn route, which keeps its index until the router has been told. */
    private final PagedArray<ReceivedAttributes> attributes = new PagedArray<>();

    private final AttributeSet distinctAttributes = new AttributeSet();

    /** The latest routes, whose attributes are interned together. */
    private final IntArrayList uninternedIndices = new IntArrayList();

    private byte[] verdictCodes = {};

    /** The leaker of a leak, or 0 if it has several; the path hash of a relayed rejection. */
    private int[] details = {};

    /** The routes with each of the codes that {@link RouteVerdict#isRejected} accepts, with and without {@link #EXEMPT}. */
    private final int[] rejectedCounts = new int[2 * EXEMPT];

    private int missingTokenCount;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    /** {@code awaitedFamilies} is the set of families for which the router will mark the end of its table. */
    CandidateRoutes(int asn, int routerId, int awaitedFamilies, RouterConnection connection, RouterState router) {
        this.router = router;
        this.asn = asn;
        this.connection = connection;
        encoder = new AttributeEncoder(asn, routerId);
        store = new RouteStore(connection, this::handleVerdict);
        prefixes = store.getPrefixes();
        returnedRoutes = new ReturnedRoutes(this, awaitedFamilies, connection);
    }

    int getCapacity() {
        return verdictCodes.length;
    }

    @Nullable
    ReceivedAttributes getAttributes(int index) {
        return attributes.get(index);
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
        return attributes.get(index) != null && !isRelayedRejection(index) && !isRejected(index);
    }

    boolean isRelayedRejection(int index) {
        return verdictCodes[index] == RELAYED_REJECTION;
    }

    /** Returns the hash of a route's AS path, or of the path that a relayed rejection is about. */
    int getPathHash(int index) {
        return isRelayedRejection(index)
                ? details[index]
                : encoder.hashPath(Objects.requireNonNull(attributes.get(index)));
    }

    /** Returns whether {@code prefix} has an accepted eBGP route with a verdict, whose path hash passes the filter. */
    boolean hasAcceptedExternalRoute(Update prefix, IntPredicate pathHashFilter) {
        int firstIndex = prefixes.findPrefix(prefix);
        for (int index = firstIndex; index != PrefixIndex.ABSENT; ) {
            if (isAccepted(index)
                    && !store.isPending(index)
                    && encoder.isExternalRoute(Objects.requireNonNull(attributes.get(index)))
                    && pathHashFilter.test(getPathHash(index))) {
                return true;
            }
            index = prefixes.getNextIndex(index) == firstIndex ? PrefixIndex.ABSENT : prefixes.getNextIndex(index);
        }
        return false;
    }

    /**
     * Applies a parsed UPDATE. A route with malformed attributes, or a copy that a node returned,
     * replaces a route as a withdrawal does.
     */
    void applyUpdate(UpdateParser parser) {
        Update route = parser.getRoute();
        while (parser.nextWithdrawal()) {
            withdrawRoute(route, parser.getPathId());
        }
        boolean isCandidate = parser.getAttributeError() == null && !encoder.isReturnedRoute(parser.getAttributes());
        boolean lacksImportToken = !RouterCommunities.readNeighbor(route, asn)
                && route.pathLength > 0
                && route.role != Role.ROUTE_SERVER
                && !AttributeEncoder.isReflected(parser.getAttributes());
        ReceivedAttributes shared = null;
        boolean isSharedMultiprotocol = false;
        while (parser.nextAnnouncement()) {
            if (!isCandidate) {
                applyUnverifiedRoute(parser);
                continue;
            }
            if (shared == null || isSharedMultiprotocol != parser.isMultiprotocol()) {
                shared = new ReceivedAttributes(
                        copyNextHop(parser),
                        shared == null ? encoder.encodeStoredForm(parser.getAttributes(), route) : shared.encoded,
                        lacksImportToken);
                isSharedMultiprotocol = parser.isMultiprotocol();
            }
            announceRoute(route, parser.getPathId(), shared);
        }
    }

    private void applyUnverifiedRoute(UpdateParser parser) {
        Update route = parser.getRoute();
        long pathHash = RouterCommunities.findValue(route, asn, RouterCommunities.REJECTED_PATH_FUNCTION);
        if (parser.getAttributeError() != null || route.pathLength > 0 || pathHash == RouterCommunities.NO_VALUE) {
            withdrawRoute(route, parser.getPathId());
            return;
        }
        int index = addRoute(route, parser.getPathId(), new ReceivedAttributes(NO_BYTES, NO_BYTES, false));
        store.unwatchRoute(index);
        setVerdictCode(index, RELAYED_REJECTION);
        details[index] = (int) pathHash;
        returnedRoutes.onRouteChange(index);
    }

    private byte[] copyNextHop(UpdateParser parser) {
        parser.getNextHop(field).readRemaining(buffer.clear());
        int slot = parser.isMultiprotocol() ? 1 : 0;
        if (!buffer.hasContent(lastNextHops[slot])) {
            lastNextHops[slot] = buffer.copyBytes();
        }
        return lastNextHops[slot];
    }

    private int addRoute(Update route, int pathId, ReceivedAttributes received) {
        int index = store.addRoute(route, pathId);
        if (index == verdictCodes.length) {
            int capacity = prefixes.getCapacity();
            connection.addMemoryUsage((long) (capacity - index) * BYTES_PER_ROUTE);
            verdictCodes = Arrays.copyOf(verdictCodes, capacity);
            details = Arrays.copyOf(details, capacity);
            returnedRoutes.setCapacity(capacity);
        }
        setAttributes(index, received);
        uninternedIndices.add(index);
        if (uninternedIndices.size() == INTERN_BATCH_SIZE) {
            internAttributes();
        }
        return index;
    }

    private void internAttributes() {
        @Nullable ReceivedAttributes[] batch = new ReceivedAttributes[INTERN_BATCH_SIZE];
        Arrays.setAll(batch, position -> attributes.get(uninternedIndices.getInt(position)));
        distinctAttributes.prefetchEntries(batch);
        for (int position = 0; position < batch.length; position++) {
            if (batch[position] != null) {
                ReceivedAttributes interned = distinctAttributes.addOrGet(batch[position]);
                interned.isInterned = true;
                setAttributes(uninternedIndices.getInt(position), interned);
            }
        }
        uninternedIndices.clear();
    }

    private void announceRoute(Update route, int pathId, ReceivedAttributes received) {
        int index = addRoute(route, pathId, received);
        if (route.pathLength == 0 || isRelayedRejection(index)) {
            setVerdictCode(index, NO_VERDICT);
        }
        if (route.pathLength > 0) {
            store.watchRoute(index, route);
        } else {
            // An internal route has no hop to verify, but may be the alternative to a leak.
            store.unwatchRoute(index);
        }
        returnedRoutes.onRouteChange(index);
    }

    private void withdrawRoute(Update route, int pathId) {
        int index = prefixes.findRoute(route, pathId);
        if (index != PrefixIndex.ABSENT && attributes.get(index) != null) {
            setAttributes(index, null);
            setVerdictCode(index, NO_VERDICT);
            store.unwatchRoute(index);
            if (!returnedRoutes.onRouteChange(index)) {
                store.removeRoute(index);
            }
        }
    }

    private void setAttributes(int index, @Nullable ReceivedAttributes received) {
        if (received != null && received.routeCount++ == 0) {
            connection.addMemoryUsage(received.getByteCount());
        }
        ReceivedAttributes replaced = attributes.get(index);
        if (replaced != null && --replaced.routeCount == 0) {
            if (replaced.isInterned) {
                distinctAttributes.remove(replaced);
            }
            connection.addMemoryUsage(-replaced.getByteCount());
        }
        missingTokenCount += (received != null && received.lacksImportToken ? 1 : 0)
                - (replaced != null && replaced.lacksImportToken ? 1 : 0);
        attributes.set(index, received);
    }

    /** Brings a route into the CPU cache. Called for a burst of verdicts before any is sent, so that the misses overlap. */
    void prefetchRoute(int index) {
        ReceivedAttributes received = attributes.get(index);
        prefetchedSum = prefixes.getPathId(index) + (received == null ? 0 : received.prefetchBytes());
    }

    private void handleVerdict(int index, byte code, int leaker) {
        boolean wasRejected = isRejected(index);
        if (RouteVerdict.isRejected(code)) {
            details[index] = leaker;
            setVerdictCode(index, findExemption(index) == null ? code : code | EXEMPT);
        } else {
            setVerdictCode(index, code);
        }
        returnedRoutes.onVerdict(index, wasRejected);
    }

    private void setVerdictCode(int index, int code) {
        if (RouteVerdict.isRejected(getVerdictCode(index))) {
            rejectedCounts[verdictCodes[index]]--;
        }
        verdictCodes[index] = (byte) code;
        if (RouteVerdict.isRejected(getVerdictCode(index))) {
            rejectedCounts[code]++;
        }
    }

    private @Nullable Exemption findExemption(int index) {
        return router.getRules().hasExemptions()
                ? router.getRules().findExemption(readVerifiedRoute(index), details[index])
                : null;
    }

    private Update readVerifiedRoute(int index) {
        Update route = encoder.readVerifiedRoute(Objects.requireNonNull(attributes.get(index)));
        prefixes.readPrefix(index, route);
        return route;
    }

    /** Evaluates every route with a rejecting verdict again, after the router's rules have changed. */
    void applyRules() {
        returnedRoutes.resetLimit();
        for (int index = 0; index < verdictCodes.length; index++) {
            if (RouteVerdict.isRejected(getVerdictCode(index))) {
                handleVerdict(index, getVerdictCode(index), details[index]);
            }
        }
    }

    /** Returns up to {@code limit} routes with a rejecting verdict, from {@code firstIndex} on. */
    List<RejectedRoute> listRejectedRoutes(String address, int firstIndex, int limit) {
        List<RejectedRoute> listed = new ArrayList<>();
        for (int index = firstIndex; index < verdictCodes.length && listed.size() < limit; index++) {
            if (RouteVerdict.isRejected(getVerdictCode(index))) {
                Exemption exemption = isRejected(index) ? null : findExemption(index);
                listed.add(RejectedRoute.create(
                        address,
                        index,
                        readVerifiedRoute(index),
                        getVerdictCode(index) == RouteVerdict.LEAK,
                        details[index],
                        returnedRoutes.findAction(index),
                        exemption,
                        returnedRoutes.isUnrouted(index)));
            }
        }
        return listed;
    }

    RouterEnforcement createStatus(String address, Mode mode) {
        int clusterId = encoder.getConfiguredClusterId();
        return new RouterEnforcement(
                address,
                mode,
                rejectedCounts[RouteVerdict.LEAK],
                rejectedCounts[RouteVerdict.MALFORMED],
                rejectedCounts[RouteVerdict.LEAK | EXEMPT] + rejectedCounts[RouteVerdict.MALFORMED | EXEMPT],
                returnedRoutes.limit.getPrefixCount(),
                returnedRoutes.limit.isExceeded(),
                missingTokenCount,
                clusterId == 0 ? null : NetUtil.intToIpAddress(clusterId));
    }
}
