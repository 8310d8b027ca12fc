package org.hopproof.router.bmp;

import java.util.Arrays;
import org.hopproof.core.crypto.SecretHash;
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
import org.hopproof.formats.bgp.PrefixList;
import org.hopproof.formats.bgp.RouteDecoder;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.formats.bgp.UpdateScanner;
import org.hopproof.router.bgp.RouterCommunities;
import org.hopproof.router.session.AttributeSets;
import org.hopproof.router.session.ScannedMessage;
import org.jspecify.annotations.Nullable;

/** Applies the messages of a BMP session to its {@link MonitoredPeer peers}, and decodes only attributes that are new. */
final class MessageHandler {
    private static final int TIMESTAMP_LENGTH = 8;

    /** In place of the kind of an attribute set. */
    private static final int UNVERIFIED = -1;

    /** The flags of a message that needs {@link #handleMessage} whatever its attributes are. */
    private static final int UNSCANNED_FLAGS = BmpFormat.ADJ_RIB_OUT_FLAG | BmpFormat.TWO_BYTE_ASN_FLAG;

    private final BmpSession session;
    private final UpdateParser parser;
    private final UpdateScanner scanner = new UpdateScanner();
    private final PathIdDetector detector = new PathIdDetector();
    private final ByteReader body = new ByteReader();
    private final ByteReader firstReading = new ByteReader();
    private final ByteReader nextHop = new ByteReader();

    /** The peers of the scanned messages that are not applied yet, by their {@link ScannedMessage#position}. */
    private final MonitoredPeer[] scannedPeers = new MonitoredPeer[ScannedMessage.GROUP_SIZE];

    /** The current message, if {@link #parser} has not decoded it. */
    private @Nullable ScannedMessage undecodedMessage;

    /** From the per-peer header of the current message. The flags of a Loc-RIB are cleared. */
    private boolean isLocRib;

    private int flags;
    private int peerAsn;

    /** {@code parser} may be used by others between two messages. */
    MessageHandler(BmpSession session, UpdateParser parser) {
        this.session = session;
        this.parser = parser;
    }

    boolean scanMessage(ByteReader input, ScannedMessage target) {
        if (input.getRemaining() < BmpFormat.HEADER_LENGTH + BmpFormat.PEER_HEADER_LENGTH
                || input.readUnsignedByte() != BmpFormat.VERSION
                || readType(input) != BmpFormat.ROUTE_MONITORING) {
            return false;
        }
        MonitoredPeer peer = session.findPeer(readPeerHeader(input));
        if (peer == null
                || peer.skippedInstance != null
                || (flags & UNSCANNED_FLAGS) != 0
                || peer.state.isTwoByteSession()
                || !MessageHeader.skipUpdateHeader(input)
                || !target.update.scanUpdate(input)) {
            return false;
        }
        scannedPeers[target.position] = peer;
        target.flags = flags;
        target.setTarget(peer.getStore(target.update.getFamily()), peer.state.encoding());
        return true;
    }

    /** Returns false, and has no effect, unless the attributes are known and the prefixes well-formed. */
    boolean applyKnownUpdate(ScannedMessage message) {
        MonitoredPeer peer = scannedPeers[message.position];
        UpdateScanner update = message.update;
        flags = message.flags;
        if (!peer.isWatched(update.getFamily(), isPostPolicy())) {
            return false;
        }
        int setId =
                peer.getStore(update.getFamily()).getSets().findSet(update, getContext(peer, update.isMultiprotocol()));
        if (setId == AttributeSets.ABSENT) {
            return false;
        }
        detector.setState(peer.state.getDetectorState(isPostPolicy()));
        PrefixList prefixes;
        try {
            prefixes = update.openPrefixes(peer.state.encoding(), detector);
        } catch (MalformedMessageException reportedByHandleMessage) {
            return false;
        }
        peer.state = peer.state.withDetectorState(isPostPolicy(), detector.getState());
        undecodedMessage = message;
        peer.startMessage(isPostPolicy());
        while (prefixes.readPrefix(message.prefix)) {
            peer.announceRoute(message.prefix, prefixes.getPathId(), prefixes.hasPathIds(), setId);
        }
        return true;
    }

    /** Returns what the decoding of a message's attributes depends on besides their bytes. */
    private long getContext(MonitoredPeer peer, boolean isMultiprotocol) {
        return peer.peerUpCount << 2 | ((flags & BmpFormat.TWO_BYTE_ASN_FLAG) != 0 ? 2 : 0) | (isMultiprotocol ? 1 : 0);
    }

    /** Returns the route of the current message as it is verified. */
    Update readCurrentRoute() {
        if (undecodedMessage != null) {
            undecodedMessage.update.parseAttributes(parser);
            prepareRoute(scannedPeers[undecodedMessage.position].state);
            undecodedMessage = null;
        }
        return parser.getRoute();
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

    /** Makes the parser's route that which is verified, and returns the kind of its set, or {@link #UNVERIFIED}. */
    private int prepareRoute(PeerState state) {
        Update route = parser.getRoute();
        boolean isInternal = state.encoding().isInternal() || parser.hasConfederationSegment();
        // A neighbor's path that is empty or only the network's own ASN is malformed, and an internal one is the
        // network's own route.
        removeOwnPrepends(route, state, isInternal ? 0 : 1);
        if (isInternal) {
            if (route.pathLength == 0) {
                return UNVERIFIED;
            }
        } else if (!setNeighbor(route, state)) {
            return MonitoredPeer.FIRST_AS_MISMATCH;
        }
        return RouterCommunities.isDenied(route, session.asn) ? MonitoredPeer.DENIED : 0;
    }

    /** Returns whether the parsed message has a prefix. An announcement that is not verified acts as a withdrawal. */
    private boolean applyPrefixes(MonitoredPeer peer) {
        Update route = parser.getRoute();
        boolean hasPrefix = false;
        peer.startMessage(isPostPolicy());
        while (parser.nextWithdrawal()) {
            hasPrefix = true;
            if (peer.acceptPrefix(route, false)) {
                peer.withdrawRoute(route, parser.getPathId(), parser.hasPathId(), false);
            }
        }
        int kind = parser.getAttributeError() == null ? prepareRoute(peer.state) : UNVERIFIED;
        while (parser.nextAnnouncement()) {
            hasPrefix = true;
            if (!peer.acceptPrefix(route, true)) {
                continue;
            }
            if (kind == UNVERIFIED) {
                peer.withdrawRoute(route, parser.getPathId(), parser.hasPathId(), true);
            } else {
                peer.announceRoute(route, parser.getPathId(), parser.hasPathId(), internSet(peer, route, kind));
            }
        }
        return hasPrefix;
    }

    private int internSet(MonitoredPeer peer, Update route, int kind) {
        AttributeSets sets = peer.getStore(Family.ofIpVersion(route.ipVersion)).getSets();
        long context = getContext(peer, parser.isMultiprotocol());
        int setId = sets.findSet(scanner, context);
        if (setId != AttributeSets.ABSENT) {
            return setId;
        }
        int detail = kind == MonitoredPeer.FIRST_AS_MISMATCH ? route.path[0] : hashRoute(route);
        return sets.addSet(scanner, context, route, kind, detail);
    }

    /** FRR encodes a route as if it were sending it, with its own ASN in front. "local-as" and import policy add others. */
    private void removeOwnPrepends(Update route, PeerState state, int minPathLength) {
        int start = 0;
        while (start < route.pathLength - minPathLength
                && route.path[start] != 0
                && (route.path[start] == session.asn || route.path[start] == state.localAsn())) {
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

    void handleMessage(ByteReader input) {
        undecodedMessage = null;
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
            Arrays.fill(scannedPeers, null);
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
            peer.peerUpCount++;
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
        scanner.scanUpdate(body);
        try {
            parseUpdate(peer.state);
        } finally {
            peer.state = peer.state.withDetectorState(isPostPolicy(), detector.getState());
        }
        if (parser.getAttributeError() != null) {
            session.logWarning("treating the routes of an UPDATE as withdrawn: " + parser.getAttributeError());
        }
        boolean hasPrefix = applyPrefixes(peer);
        if (parser.hasOtherFamily()) {
            session.skippedContent.addKind(SkippedContent.OTHER_FAMILIES);
        } else if (!hasPrefix && !isPostPolicy()) {
            peer.onEndOfRib(parser.getAttributes().contains(AttributeType.MP_UNREACH_NLRI) ? Family.IPV6 : Family.IPV4);
        }
    }
}
