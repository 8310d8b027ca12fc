package org.hopproof.router.bgp;

import java.util.Objects;
import org.hopproof.core.HashSlots;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.AttributeType;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.PathAttributes;
import org.hopproof.formats.bgp.Rejections;
import org.hopproof.formats.bgp.UpdateEncoding;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.router.session.MessageBatch;
import org.jspecify.annotations.Nullable;

/** Decodes the UPDATE messages of a BGP session, and applies them to its {@link CandidateRoutes}. */
final class BgpBatch extends MessageBatch {
    /** What decoding depends on. It is fixed once a session that sends candidate routes is established. */
    record SessionState(CandidateRoutes candidates, UpdateEncoding encoding, int maxMessageLength) {}

    /** The kinds of rows. The detail of an announcement is its position in {@link #attributes}. */
    private static final int WITHDRAWAL = 0;

    private static final int EXTERNAL_ROUTE = 1;
    private static final int INTERNAL_ROUTE = 2;
    private static final int INHERITING_AGGREGATE = 4;

    /** An external route that would be an {@link #INHERITING_AGGREGATE} if the router had originated it. */
    private static final int POSSIBLE_AGGREGATE = 5;

    /** Its detail is the hash of the rejected path. */
    private static final int RELAYED_REJECTION = 3;

    /** The same for a rejection that its node only holds. */
    private static final int RELAYED_HOLD = 6;

    /** So many entries and their counterparts in the table fit in the first-level cache. */
    private static final int LOOKUP_GROUP_SIZE = 48;

    /** MP_UNREACH_NLRI with a family and no prefix. */
    private static final int END_OF_RIB_ATTRIBUTE_LENGTH = 3;

    private final BgpSession session;
    private final int asn;
    private final UpdateParser parser = new UpdateParser();
    private final DecodedAttributes attributes = new DecodedAttributes();
    private final ByteReader body = new ByteReader();
    private final ByteReader withdrawals = new ByteReader();
    private final ByteReader nextHop = new ByteReader();
    private @Nullable AttributeEncoder encoder;

    /** A copy, since the event loop writes to the session's cache lines for each route. */
    private @Nullable SessionState state;

    BgpBatch(BgpSession session, int asn) {
        this.session = session;
        this.asn = asn;
    }

    @Override
    protected int getMessageLength(byte[] input, int offset) {
        int lengthOffset = offset + MessageHeader.MARKER_LENGTH;
        return Byte.toUnsignedInt(input[lengthOffset]) << Byte.SIZE | Byte.toUnsignedInt(input[lengthOffset + 1]);
    }

    @Override
    protected void startDecoding() {
        attributes.clear(getMessageCount());
        state = session.getDecodingState();
    }

    @Override
    protected boolean decodeMessage(int messageIndex, ByteReader input) {
        if (state == null
                || input.getRemaining() > state.maxMessageLength
                || MessageHeader.readMessage(input, body) != MessageHeader.UPDATE) {
            return false;
        }
        if (parseUpdate(state.encoding) != null || parser.getAttributeError() != null) {
            return false;
        }
        addRows(state.candidates);
        if (attributes.getUnresolvedCount() >= LOOKUP_GROUP_SIZE) {
            finishDecoding();
        }
        return true;
    }

    @Override
    protected void finishDecoding() {
        if (state != null) {
            attributes.resolveEntries(state.candidates.attributeTable);
        }
    }

    /** Parses {@link #body}, and returns the family whose End-of-RIB marker (RFC 4724) it is, or null. */
    private @Nullable Family parseUpdate(UpdateEncoding encoding) {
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

    /** A route with malformed attributes, or a copy that a node returned, replaces a route as a withdrawal does. */
    private void addRows(CandidateRoutes candidates) {
        if (encoder == null) {
            encoder = candidates.encoder.copy();
        }
        Update route = parser.getRoute();
        while (parser.nextWithdrawal()) {
            routes.addRow(route, parser.getPathId(), WITHDRAWAL, 0);
        }
        boolean hasImportToken = RouterCommunities.readNeighbor(route, asn);
        if (parser.getAttributeError() == null && !encoder.isReturnedRoute(parser.getAttributes())) {
            addAnnouncements(route, hasImportToken, encoder);
            return;
        }
        long pathHash = RouterCommunities.findValue(route, asn, Rejections.REJECTED_PATH_FUNCTION);
        boolean isRejection =
                parser.getAttributeError() == null && route.pathLength == 0 && pathHash != RouterCommunities.NO_VALUE;
        boolean isHeld = RouterCommunities.hasCommunity(
                route, asn, RouterCommunities.VERDICT_FUNCTION, RouterCommunities.HELD_REJECTION);
        int kind = !isRejection ? WITHDRAWAL : isHeld ? RELAYED_HOLD : RELAYED_REJECTION;
        while (parser.nextAnnouncement()) {
            routes.addRow(route, parser.getPathId(), kind, (int) pathHash);
        }
    }

    private void addAnnouncements(Update route, boolean hasImportToken, AttributeEncoder storedFormEncoder) {
        boolean isAggregate = storedFormEncoder.isOwnAggregate(parser.getAttributes(), route);
        boolean isExternal =
                !isAggregate && (route.pathLength > 0 || isFromNeighbor(route, hasImportToken, storedFormEncoder));
        boolean mayBeAggregate =
                isAggregate || (isExternal && storedFormEncoder.mayBeOwnAggregate(parser.getAttributes(), route));
        int kind = isExternal ? EXTERNAL_ROUTE : INTERNAL_ROUTE;
        int aggregateKind = isAggregate ? INHERITING_AGGREGATE : POSSIBLE_AGGREGATE;
        boolean lacksImportToken = !hasImportToken
                && isExternal
                && route.role != Role.ROUTE_SERVER
                && !parser.hasConfederationSegment()
                && !storedFormEncoder.isReflected(parser.getAttributes());
        int position = -1;
        boolean isMultiprotocol = false;
        while (parser.nextAnnouncement()) {
            if (position < 0 || isMultiprotocol != parser.isMultiprotocol()) {
                isMultiprotocol = parser.isMultiprotocol();
                ByteWriter output = attributes.output;
                int communityOffset = storedFormEncoder.writeStoredForm(parser.getAttributes(), route, output);
                int endOffset = output.getLength();
                ReceivedAttributes.finishEntry(output, parser.getNextHop(nextHop), lacksImportToken);
                int clusterId = storedFormEncoder.readRouterClusterId(parser.getAttributes());
                position = isExternal
                        ? attributes.finishEntry(routes.addContent(route), communityOffset, endOffset, clusterId)
                        : attributes.finishEntry(0, endOffset, endOffset, clusterId);
            }
            routes.addRow(
                    route,
                    parser.getPathId(),
                    mayBeAggregate && inheritsRejections(route, storedFormEncoder) ? aggregateKind : kind,
                    position);
        }
    }

    /**
     * Returns whether a route with an empty path has passed an eBGP import policy, and so is malformed. The network's own
     * routes can have the same communities: an aggregate inherits them, and an operator may add the role of a customer.
     */
    private boolean isFromNeighbor(Update route, boolean hasImportToken, AttributeEncoder storedFormEncoder) {
        PathAttributes received = parser.getAttributes();
        boolean isFromOtherRouter = storedFormEncoder.isReflected(received) || parser.hasConfederationSegment();
        boolean mayBeOwn = isFromOtherRouter || !hasNextHop(received);
        if (mayBeOwn && storedFormEncoder.hasOwnAggregator(received)) {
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
    private boolean inheritsRejections(Update aggregate, AttributeEncoder storedFormEncoder) {
        // A router's own aggregate also has the confederation segments of the routes inside it, but no next hop.
        boolean isFromOtherMember = parser.hasConfederationSegment() && !NextHops.isUnspecified(copyNextHop());
        return !isFromOtherMember && storedFormEncoder.lacksAggregateMap(parser.getAttributes(), aggregate);
    }

    private byte[] copyNextHop() {
        ByteWriter output = new ByteWriter();
        parser.getNextHop(nextHop).readRemaining(output);
        return output.copyBytes();
    }

    @Override
    protected int prefetchSlots() {
        if (state == null) {
            return 0;
        }
        HashSlots slots = state.candidates.prefixes.getSlots();
        int sum = attributes.prefetchEntries(state.candidates.attributeTable);
        for (int row = 0; row < routes.getRowCount(); row++) {
            sum += slots.prefetchSlot(routes.getPrefixHash(row));
        }
        return sum;
    }

    @Override
    protected boolean applyRows(int messageIndex, int startRow, int endRow) {
        applyRows(Objects.requireNonNull(state).candidates, startRow, endRow);
        return true;
    }

    private void applyRows(CandidateRoutes candidates, int startRow, int endRow) {
        for (int row = startRow; row < endRow; row++) {
            int detail = routes.getDetail(row);
            switch (routes.getKind(row)) {
                case WITHDRAWAL -> candidates.withdrawRoute(routes, row);
                case RELAYED_REJECTION -> candidates.addRelayedRejection(routes, row, detail, false);
                case RELAYED_HOLD -> candidates.addRelayedRejection(routes, row, detail, true);
                default -> {
                    int attributeId = attributes.addReference(detail, candidates.attributeTable);
                    int kind = routes.getKind(row);
                    boolean isExternal = kind == EXTERNAL_ROUTE || kind == POSSIBLE_AGGREGATE;
                    int index = candidates.announceRoute(routes, row, attributeId, isExternal);
                    if (kind == INHERITING_AGGREGATE || kind == POSSIBLE_AGGREGATE) {
                        candidates.inheritingAggregates.addRoute(index, kind == INHERITING_AGGREGATE);
                    }
                    candidates.recordClusterId(attributes.getClusterId(detail));
                }
            }
        }
        session.onUpdateApplied();
    }

    @Override
    protected void handleMessage(ByteReader input) {
        int type = MessageHeader.readMessage(input, body);
        UpdateEncoding encoding = session.getEstablishedEncoding();
        if (type != MessageHeader.UPDATE || encoding == null) {
            session.handleControlMessage(type, body);
            return;
        }
        Family completeFamily = parseUpdate(encoding);
        if (parser.getAttributeError() != null) {
            session.logWarning("treating the routes of an UPDATE as withdrawn: " + parser.getAttributeError());
        }
        state = session.getDecodingState();
        if (state == null) {
            if (parser.nextAnnouncement()) {
                session.logWarning("ignoring routes from a session that did not negotiate ADD-PATH send");
            }
            return;
        }
        if (completeFamily != null) {
            state.candidates.returnedRoutes.onEndOfRib(completeFamily);
        }
        int startRow = routes.getRowCount();
        addRows(state.candidates);
        finishDecoding();
        applyRows(state.candidates, startRow, routes.getRowCount());
    }
}
