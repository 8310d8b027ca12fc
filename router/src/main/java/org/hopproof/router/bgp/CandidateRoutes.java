package org.hopproof.router.bgp;

import java.util.Arrays;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.router.session.PagedArray;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;
import org.hopproof.router.session.RouteVerdict;
import org.hopproof.router.session.RouterConnection;
import org.jspecify.annotations.Nullable;

/**
 * The routes that one router has sent, each with its attributes and its verdict. {@link ReturnedRoutes} hears of every
 * change. A route that is replaced keeps its verdict until the new one arrives, so that a changing leak stays rejected.
 *
 * <p>Runs on the connection's event loop only.
 */
final class CandidateRoutes {
    static final byte NO_VERDICT = 0;

    /** The arrays of this class and of {@link ReturnedRoutes}, and the latter's queue. */
    private static final int BYTES_PER_ROUTE = 24;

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

    private byte[] verdictCodes = {};

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    /** {@code awaitedFamilies} is the set of families for which the router will send End-of-RIB. */
    CandidateRoutes(int asn, int routerId, int awaitedFamilies, RouterConnection connection) {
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
        return verdictCodes[index];
    }

    boolean isRejected(int index) {
        return RouteVerdict.isRejected(verdictCodes[index]);
    }

    /**
     * Applies a parsed UPDATE. A route with malformed attributes, or one that a node returned,
     * replaces a route as a withdrawal does.
     */
    void applyUpdate(UpdateParser parser) {
        Update route = parser.getRoute();
        while (parser.nextWithdrawal()) {
            withdrawRoute(route, parser.getPathId());
        }
        boolean isCandidate = parser.getAttributeError() == null && !encoder.isReturnedRoute(parser.getAttributes());
        RouterCommunities.readNeighbor(route, asn);
        ReceivedAttributes shared = null;
        boolean isSharedMultiprotocol = false;
        while (parser.nextAnnouncement()) {
            if (!isCandidate) {
                withdrawRoute(route, parser.getPathId());
                continue;
            }
            if (shared == null || isSharedMultiprotocol != parser.isMultiprotocol()) {
                shared = new ReceivedAttributes(
                        copyNextHop(parser),
                        shared == null ? encoder.encodeStoredForm(parser.getAttributes(), route) : shared.encoded);
                isSharedMultiprotocol = parser.isMultiprotocol();
            }
            announceRoute(route, parser.getPathId(), shared);
        }
    }

    private byte[] copyNextHop(UpdateParser parser) {
        parser.getNextHop(field).readRemaining(buffer.clear());
        int slot = parser.isMultiprotocol() ? 1 : 0;
        if (!buffer.hasContent(lastNextHops[slot])) {
            lastNextHops[slot] = buffer.copyBytes();
        }
        return lastNextHops[slot];
    }

    private void announceRoute(Update route, int pathId, ReceivedAttributes received) {
        int index = store.addRoute(route, pathId);
        if (index == verdictCodes.length) {
            int capacity = prefixes.getCapacity();
            connection.addMemoryUsage((long) (capacity - index) * BYTES_PER_ROUTE);
            verdictCodes = Arrays.copyOf(verdictCodes, capacity);
            returnedRoutes.setCapacity(capacity);
        }
        setAttributes(index, received);
        if (route.pathLength > 0) {
            store.watchRoute(index, route);
        } else {
            // An internal route has no hop to verify, but may be the alternative to a leak.
            store.unwatchRoute(index);
            verdictCodes[index] = NO_VERDICT;
        }
        returnedRoutes.onRouteChange(index);
    }

    private void withdrawRoute(Update route, int pathId) {
        int index = prefixes.findRoute(route, pathId);
        if (index != PrefixIndex.ABSENT && attributes.get(index) != null) {
            setAttributes(index, null);
            verdictCodes[index] = NO_VERDICT;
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
            connection.addMemoryUsage(-replaced.getByteCount());
        }
        attributes.set(index, received);
    }

    /** Brings a route into the CPU cache. Called for a burst of verdicts before any is sent, so that the misses overlap. */
    void prefetchRoute(int index) {
        ReceivedAttributes received = attributes.get(index);
        int sum = prefixes.getPathId(index);
        if (received != null) {
            int last = received.encoded.length - 1;
            sum += received.encoded[last / 3] + received.encoded[2 * last / 3] + received.encoded[last];
        }
        prefetchedSum = sum;
    }

    private void handleVerdict(int index, byte code) {
        boolean wasRejected = isRejected(index);
        verdictCodes[index] = code;
        returnedRoutes.onVerdict(index, wasRejected);
    }
}
