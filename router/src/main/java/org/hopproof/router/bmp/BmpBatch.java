package org.hopproof.router.bmp;

import java.util.Map;
import org.hopproof.core.HashSlots;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.AttributeType;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.PathIdDetector;
import org.hopproof.formats.bgp.RouteDecoder;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.router.session.MessageBatch;

/** Decodes the messages of a BMP session, and applies them to its {@link MonitoredPeer peers}. */
final class BmpBatch extends MessageBatch {
    private static final int TIMESTAMP_LENGTH = 8;

    private final BmpSession session;
    private final int ownAsn;
    private final Map<PeerKey, MonitoredPeer> peers;
    private final UpdateParser parser = new UpdateParser();
    private final PathIdDetector detector = new PathIdDetector();
    private final ByteReader body = new ByteReader();
    private final ByteReader firstReading = new ByteReader();
    private final ByteReader nextHop = new ByteReader();

    /** The state with which each message was decoded. */
    private PeerState[] statesByMessage = {};

    /** From the per-peer header of the current message. The flags of a Loc-RIB are cleared. */
    private boolean isLocRib;

    private int flags;
    private int peerAsn;

    BmpBatch(BmpSession session, int ownAsn, Map<PeerKey, MonitoredPeer> peers) {
        this.session = session;
        this.ownAsn = ownAsn;
        this.peers = peers;
    }

    @Override
    protected int getMessageLength(byte[] input, int offset) {
        return (int) Sha256.INT.get(input, offset + 1);
    }

    @Override
    protected void startDecoding() {
        // A new array is in the young generation, where a store needs no memory fence.
        statesByMessage = new PeerState[getMessageCount()];
    }

    @Override
    protected boolean decodeMessage(int messageIndex, ByteReader input) {
        if (input.readUnsignedByte() != BmpFormat.VERSION || readType(input) != BmpFormat.ROUTE_MONITORING) {
            return false;
        }
        MonitoredPeer peer = peers.get(readPeerHeader(input));
        if (peer == null || peer.skippedInstance != null || (flags & BmpFormat.ADJ_RIB_OUT_FLAG) != 0) {
            return false;
        }
        PeerState state = peer.state;
        statesByMessage[messageIndex] = state;
        readBgpMessage(input, MessageHeader.UPDATE);
        parseUpdate(state);
        addRows(state);
        return parser.getAttributeError() == null && detector.getState() == state.getDetectorState(isPostPolicy());
    }

    /** {@code input} is at the common header's length. */
    private static int readType(ByteReader input) {
        input.skip(Integer.BYTES);
        return input.readUnsignedByte();
    }

    private PeerKey readPeerHeader(ByteReader input) {
        int peerType = input.readUnsignedByte();
        int statedFlags = input.readUnsignedByte();
        isLocRib = peerType == BmpFormat.LOC_RIB_PEER;
        flags = isLocRib ? 0 : statedFlags;
        long distinguisher = input.readLong();
        long addressHigh = input.readLong();
        long addressLow = input.readLong();
        peerAsn = input.readInt();
        int routerId = input.readInt();
        input.skip(TIMESTAMP_LENGTH);
        return PeerKey.of(peerType, distinguisher, addressHigh, addressLow, peerAsn, routerId);
    }

    private boolean isPostPolicy() {
        return (flags & BmpFormat.POST_POLICY_FLAG) != 0;
    }

    private void readBgpMessage(ByteReader input, int expectedType) {
        int type = MessageHeader.readMessage(input, body);
        if (type != expectedType) {
            throw new MalformedMessageException("BGP message type " + type + " is not the expected " + expectedType);
        }
    }

    /**
     * Some routers forward the received bytes and others encode each route again, so the Peer Up message and the flags are
     * only the first reading to try.
     */
    private void parseUpdate(PeerState state) {
        detector.setState(state.getDetectorState(isPostPolicy()));
        if ((flags & BmpFormat.TWO_BYTE_ASN_FLAG) != 0 || state.isTwoByteSession()) {
            parser.parseUpdate(firstReading.copyRange("UPDATE", body), state.createTwoByteEncoding(), detector);
            // Read as two bytes, a small 4-byte ASN starts with AS 0.
            Update route = parser.getRoute();
            if (parser.getAttributeError() == null && (route.pathLength == 0 || route.path[0] != 0)) {
                return;
            }
        }
        parser.parseUpdate(body, state.encoding(), detector);
    }

    private void addRows(PeerState state) {
        Update route = parser.getRoute();
        int policyFlag = isPostPolicy() ? MonitoredPeer.POST_POLICY : 0;
        while (parser.nextWithdrawal()) {
            routes.addRow(route, parser.getPathId(), policyFlag | getPathIdFlag(state), 0);
        }
        int kind = policyFlag | MonitoredPeer.ANNOUNCED;
        boolean isInternal = state.encoding().isInternal() || parser.hasConfederationSegment();
        // A neighbor's path that is empty or only the network's own ASN is malformed, and an internal one is the
        // network's own route.
        removeOwnPrepends(route, state, isInternal ? 0 : 1);
        if (parser.getAttributeError() == null && (route.pathLength > 0 || !isInternal)) {
            kind |= MonitoredPeer.VERIFIED;
            if (!isInternal && !setNeighbor(route, state)) {
                kind |= MonitoredPeer.FIRST_AS_MISMATCH;
            }
            routes.addContent(route);
        }
        while (parser.nextAnnouncement()) {
            int detail = (kind & MonitoredPeer.FIRST_AS_MISMATCH) != 0 ? route.path[0] : hashRoute(route);
            routes.addRow(route, parser.getPathId(), kind | getPathIdFlag(state), detail);
        }
    }

    /** Returns {@link MonitoredPeer#MISSING_PATH_ID} if it applies to the parser's current prefix, and otherwise 0. */
    private int getPathIdFlag(PeerState state) {
        int addPathFamilies = state.encoding().addPathFamilies();
        return addPathFamilies != 0
                        && !parser.hasPathId()
                        && Family.ofIpVersion(parser.getRoute().ipVersion).isIn(addPathFamilies)
                ? MonitoredPeer.MISSING_PATH_ID
                : 0;
    }

    /** FRR encodes a route as if it were sending it, with its own ASN in front. "local-as" and import policy add others. */
    private void removeOwnPrepends(Update route, PeerState state, int minPathLength) {
        int start = 0;
        while (start < route.pathLength - minPathLength
                && route.path[start] != 0
                && (route.path[start] == ownAsn || route.path[start] == state.localAsn())) {
            start++;
        }
        if (start > 0) {
            route.pathLength -= start;
            System.arraycopy(route.path, start, route.path, 0, route.pathLength);
        }
    }

    /** Returns false if the first AS is not the peer, so that the verifier refuses the route. A route server is exempt. */
    private static boolean setNeighbor(Update route, PeerState state) {
        int neighborAsn = state.peer().asn;
        route.role = state.peer().getRole(state);
        route.neighborAsn = neighborAsn == RouteDecoder.AS_TRANS ? 0 : neighborAsn;
        return route.neighborAsn == 0
                || route.pathLength == 0
                || route.path[0] == neighborAsn
                || route.role == Role.ROUTE_SERVER;
    }

    /** Hashes the path and the global next hop of the current announcement. */
    private int hashRoute(Update route) {
        long hash = SecretHash.addInts(0, route.path, 0, route.pathLength);
        parser.getNextHop(nextHop);
        for (int count = Math.min(nextHop.getRemaining() / Integer.BYTES, 4); count > 0; count--) {
            hash = SecretHash.addWord(hash, nextHop.readInt());
        }
        return (int) SecretHash.finishHash(hash);
    }

    @Override
    protected int prefetchSlots() {
        HashSlots[] slotsByRow = new HashSlots[routes.getRowCount()];
        for (int index = 0, row = 0; index < getMessageCount(); index++) {
            for (int endRow = getFirstRow(index + 1); row < endRow; row++) {
                slotsByRow[row] = statesByMessage[index].peer().getSlots(routes.getIpVersion(row));
            }
        }
        int sum = 0;
        for (int row = 0; row < slotsByRow.length; row++) {
            sum += slotsByRow[row].prefetchSlot(routes.getPrefixHash(row));
        }
        return sum;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    protected boolean applyRows(int messageIndex, int startRow, int endRow) {
        PeerState state = statesByMessage[messageIndex];
        if (state != state.peer().state) {
            return false;
        }
        state.peer().applyRows(routes, startRow, endRow);
        return true;
    }

    @Override
    protected void handleMessage(ByteReader input) {
        input.skip(1);
        int type = readType(input);
        if (type == BmpFormat.INITIATION) {
            session.handleInitiation(input);
        } else if (type == BmpFormat.TERMINATION) {
            session.handleTermination();
        } else if (type == BmpFormat.ROUTE_MIRRORING) {
            session.skippedContent.addKind(SkippedContent.MIRRORING);
        } else if (type == BmpFormat.ROUTE_MONITORING || type == BmpFormat.PEER_UP || type == BmpFormat.PEER_DOWN) {
            try {
                handlePeerMessage(type, input);
            } catch (MalformedMessageException e) {
                session.logWarning("skipping a malformed message of type " + type + ": " + e.getMessage());
            }
        }
    }

    private void handlePeerMessage(int type, ByteReader input) {
        PeerKey key = readPeerHeader(input);
        if (type == BmpFormat.PEER_DOWN) {
            session.removePeer(key);
            return;
        }
        MonitoredPeer peer = session.findOrAddPeer(key, peerAsn, isLocRib);
        if (peer == null) {
            return;
        }
        if (type == BmpFormat.PEER_UP) {
            // The local address and the two ports.
            input.skip(16 + 2 + 2);
            OpenMessage sentOpen = readOpen(input);
            if (sentOpen.hasRoleConflict) {
                session.logWarning("ignoring the different roles that the router states toward " + Asn.format(peerAsn));
            }
            peer.state = peer.state.withOpenMessages(sentOpen, readOpen(input), isLocRib);
        } else if (peer.skippedInstance != null) {
            session.skippedContent.addKind(SkippedContent.describeInstance(peer.skippedInstance));
        } else if ((flags & BmpFormat.ADJ_RIB_OUT_FLAG) != 0) {
            session.skippedContent.addKind(SkippedContent.ADJ_RIB_OUT);
        } else {
            handleUpdate(peer, input);
        }
    }

    private OpenMessage readOpen(ByteReader input) {
        readBgpMessage(input, MessageHeader.OPEN);
        return OpenMessage.parse(body);
    }

    private void handleUpdate(MonitoredPeer peer, ByteReader input) {
        readBgpMessage(input, MessageHeader.UPDATE);
        try {
            parseUpdate(peer.state);
        } finally {
            peer.state = peer.state.withDetectorState(isPostPolicy(), detector.getState());
        }
        if (parser.getAttributeError() != null) {
            session.logWarning("treating the routes of an UPDATE as withdrawn: " + parser.getAttributeError());
        }
        int startRow = routes.getRowCount();
        addRows(peer.state);
        peer.applyRows(routes, startRow, routes.getRowCount());
        if (parser.hasOtherFamily()) {
            session.skippedContent.addKind(SkippedContent.OTHER_FAMILIES);
        } else if (startRow == routes.getRowCount() && !isPostPolicy()) {
            peer.onEndOfRib(parser.getAttributes().contains(AttributeType.MP_UNREACH_NLRI) ? Family.IPV6 : Family.IPV4);
        }
    }
}
