package org.hopproof.router.bgp;

import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.AttributeType;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.PathAttributes;
import org.hopproof.formats.bgp.PrefixList;
import org.hopproof.formats.bgp.Rejections;
import org.hopproof.formats.bgp.UpdateEncoding;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.formats.bgp.UpdateScanner;
import org.hopproof.router.session.AttributeSets;
import org.hopproof.router.session.ScannedMessage;
import org.jspecify.annotations.Nullable;

/** Applies the UPDATE messages of a session to its {@link CandidateRoutes}, and decodes only attributes that are new. */
final class UpdateHandler {
    /** MP_UNREACH_NLRI with a family and no prefix. */
    private static final int END_OF_RIB_ATTRIBUTE_LENGTH = 3;

    private final CandidateRoutes candidates;
    private final AttributeSets sets;
    private final AttributeEncoder encoder;
    private final UpdateEncoding encoding;
    private final int asn;
    private final UpdateParser parser;
    private final UpdateScanner scanner = new UpdateScanner();
    private final ByteReader withdrawals = new ByteReader();
    private final ByteReader nextHop = new ByteReader();
    private final ByteWriter entry = new ByteWriter();

    /** The current message, if {@link #parser} has not decoded it. */
    private @Nullable UpdateScanner undecodedUpdate;

    /** {@code parser} may be used by others between two messages. */
    UpdateHandler(CandidateRoutes candidates, UpdateEncoding encoding, int asn, UpdateParser parser) {
        this.candidates = candidates;
        this.encoding = encoding;
        this.asn = asn;
        this.parser = parser;
        sets = candidates.store.getSets();
        encoder = candidates.encoder;
    }

    boolean scanUpdate(ByteReader body, ScannedMessage target) {
        if (!target.update.scanUpdate(body)) {
            return false;
        }
        target.setTarget(candidates.store, encoding);
        return true;
    }

    /** Returns false, and has no effect, unless the attributes are known. */
    boolean applyKnownUpdate(ScannedMessage message) {
        UpdateScanner update = message.update;
        int setId = sets.findSet(update, update.isMultiprotocol() ? 1 : 0);
        if (setId == AttributeSets.ABSENT) {
            return false;
        }
        undecodedUpdate = update;
        PrefixList prefixes = update.openPrefixes(encoding, null);
        while (prefixes.readPrefix(message.prefix)) {
            candidates.announceRoute(message.prefix, prefixes.getPathId(), setId);
        }
        return true;
    }

    /** Returns the route of the current message as it is verified. */
    Update readCurrentRoute() {
        if (undecodedUpdate != null) {
            undecodedUpdate.parseAttributes(parser);
            undecodedUpdate = null;
            RouterCommunities.readNeighbor(parser.getRoute(), asn);
        }
        return parser.getRoute();
    }

    /** Decodes and applies any UPDATE. Malformed attributes, or a copy that a node returned, act as a withdrawal. */
    void handleUpdate(ByteReader body) {
        undecodedUpdate = null;
        scanner.scanUpdate(body);
        Family completeFamily = parseUpdate(body);
        if (completeFamily != null) {
            candidates.returnedRoutes.onEndOfRib(completeFamily);
        }
        Update route = parser.getRoute();
        while (parser.nextWithdrawal()) {
            candidates.withdrawRoute(route, parser.getPathId());
        }
        boolean hasImportToken = RouterCommunities.readNeighbor(route, asn);
        boolean isReturned = encoder.isReturnedRoute(parser.getAttributes());
        boolean isWithdrawal = parser.getAttributeError() != null
                || (isReturned && (route.pathLength > 0 || findRejectedPath(route) == RouterCommunities.NO_VALUE));
        while (parser.nextAnnouncement()) {
            if (isWithdrawal) {
                candidates.withdrawRoute(route, parser.getPathId());
                continue;
            }
            int context = parser.isMultiprotocol() ? 1 : 0;
            int setId = sets.findSet(scanner, context);
            if (setId == AttributeSets.ABSENT) {
                setId = isReturned ? addRejectionSet(route, context) : addRouteSet(route, hasImportToken, context);
            }
            candidates.announceRoute(route, parser.getPathId(), setId);
        }
    }

    /** Returns the family whose End-of-RIB marker (RFC 4724) the message is, or null. */
    private @Nullable Family parseUpdate(ByteReader body) {
        int bodyLength = body.getRemaining();
        parser.parseUpdate(body, encoding);
        if (bodyLength == 2 * Short.BYTES) {
            return Family.IPV4;
        }
        parser.getAttributes().getValue(AttributeType.MP_UNREACH_NLRI, withdrawals);
        return withdrawals.getRemaining() == END_OF_RIB_ATTRIBUTE_LENGTH
                ? Family.find(withdrawals.readUnsignedShort(), withdrawals.readUnsignedByte())
                : null;
    }

    private long findRejectedPath(Update route) {
        return RouterCommunities.findValue(route, asn, Rejections.REJECTED_PATH_FUNCTION);
    }

    private int addRejectionSet(Update route, int context) {
        boolean isHeld = RouterCommunities.hasCommunity(
                route, asn, RouterCommunities.VERDICT_FUNCTION, RouterCommunities.HELD_REJECTION);
        int kind = SetKind.RELAYED_REJECTION | (isHeld ? SetKind.HELD : 0);
        return sets.addSet(scanner, context, null, kind, findRejectedPath(route));
    }

    private int addRouteSet(Update route, boolean hasImportToken, int context) {
        PathAttributes attributes = parser.getAttributes();
        boolean isAggregate = encoder.isOwnAggregate(attributes, route);
        boolean isExternal = !isAggregate && (route.pathLength > 0 || isFromNeighbor(route, hasImportToken));
        boolean mayBeAggregate = isAggregate || (isExternal && encoder.mayBeOwnAggregate(attributes, route));
        boolean needsImportToken = isExternal
                && route.role != Role.ROUTE_SERVER
                && route.role != Role.ROUTE_SERVER_CLIENT
                && !parser.hasConfederationSegment()
                && !encoder.isReflected(attributes);
        int kind = (isExternal ? SetKind.EXTERNAL : 0)
                | (mayBeAggregate && inheritsRejections(route) ? SetKind.INHERITING_AGGREGATE : 0)
                | (RouterCommunities.isDenied(route, asn) ? SetKind.TAGGED : 0)
                | ((needsImportToken && !hasImportToken) ? SetKind.LACKS_IMPORT_TOKEN : 0);
        encoder.writeStoredForm(attributes, route, entry.clear());
        ReceivedAttributes.finishEntry(entry, parser.getNextHop(nextHop));
        long handle = candidates.attributeTable.addEntry(entry.getArray(), entry.getLength());
        int setId = sets.addSet(scanner, context, isExternal ? route : null, kind, handle);
        long token = needsImportToken ? RouterCommunities.findImportToken(route, asn) : 0;
        if (token != 0) {
            candidates.importTokens.addSet(setId, sets.getNeighborAsn(setId), token);
        }
        candidates.setClusterId(setId, encoder.readRouterClusterId(attributes));
        return setId;
    }

    /**
     * Returns whether a route with an empty path has passed an eBGP import policy, and so is malformed. The network's own
     * routes can have the same communities: an aggregate inherits them, and an operator may add the role of a customer.
     */
    private boolean isFromNeighbor(Update route, boolean hasImportToken) {
        PathAttributes received = parser.getAttributes();
        boolean isFromOtherRouter = encoder.isReflected(received) || parser.hasConfederationSegment();
        boolean mayBeOwn = isFromOtherRouter || !hasNextHop(received);
        if (mayBeOwn && encoder.hasOwnAggregator(received)) {
            return false;
        }
        return route.neighborAsn != 0
                || hasImportToken
                || (route.role == Role.CUSTOMER ? !mayBeOwn : route.role != Role.UNSPECIFIED);
    }

    private boolean hasNextHop(PathAttributes received) {
        ByteReader address = received.contains(AttributeType.MP_REACH_NLRI)
                ? parser.getMultiprotocolNextHop(nextHop)
                : received.getValue(AttributeType.NEXT_HOP, nextHop);
        return !NextHops.isUnspecified(address.readRemainingBytes());
    }

    /** Returns whether {@code aggregate}, the current announcement, would inherit this router's rejections. */
    private boolean inheritsRejections(Update aggregate) {
        // A router's own aggregate also has the confederation segments of the routes inside it, but no next hop.
        boolean isFromOtherMember = parser.hasConfederationSegment() && !NextHops.isUnspecified(copyNextHop());
        return !isFromOtherMember && encoder.lacksAggregateMap(parser.getAttributes(), aggregate);
    }

    private byte[] copyNextHop() {
        ByteWriter output = new ByteWriter();
        parser.getNextHop(nextHop).readRemaining(output);
        return output.copyBytes();
    }
}
