package org.hopproof.router.bmp;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.hopproof.core.path.Asn;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.FirstPrefixReader;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.router.session.ConfiguredRouter;
import org.hopproof.router.session.RouterConnection;

/**
 * One router's BMP stream. A malformed message is logged and skipped; only a malformed common header, after which no
 * message can be located, ends the session. Runs on its listener's event loop only.
 */
final class BmpSession extends RouterConnection {
    private static final int MAX_PEER_COUNT = 16_384;

    /** The end of the per-peer header, after the ASN: the BGP identifier and the timestamp. */
    private static final int PEER_TRAILER_LENGTH = 4 + 8;

    private record PeerKey(int type, long distinguisher, long addressHigh, long addressLow) {}

    private final int asn;
    private final IntPredicate isListed;
    private final Map<PeerKey, MonitoredPeer> peers = new HashMap<>();
    private final UpdateParser parser = new UpdateParser();
    private final FirstPrefixReader firstPrefix = new FirstPrefixReader();
    private final List<MonitoredPeer> prefetchingPeers = new ArrayList<>();
    private final ByteReader body = new ByteReader();

    BmpSession(BmpSettings settings, IntPredicate isListed, ConfiguredRouter router) {
        super(router, BmpFormat.HEADER_LENGTH);
        this.isListed = isListed;
        asn = Asn.fromLong(settings.asn());
        markEstablished("established");
    }

    @Override
    protected int readMessageLength(ByteReader header) {
        int version = header.readUnsignedByte();
        long length = Integer.toUnsignedLong(header.readInt());
        if (version != BmpFormat.VERSION) {
            throw new MalformedMessageException("BMP version " + version + " is not " + BmpFormat.VERSION);
        }
        if (length < BmpFormat.HEADER_LENGTH || length > BmpFormat.MAX_MESSAGE_LENGTH) {
            throw new MalformedMessageException("BMP message length " + length + " is outside the range "
                    + BmpFormat.HEADER_LENGTH + " to " + BmpFormat.MAX_MESSAGE_LENGTH);
        }
        return (int) length;
    }

    @Override
    protected void prefetchSlots(ByteReader messages) {
        while (messages.getRemaining() >= BmpFormat.HEADER_LENGTH) {
            messages.skip(1);
            int contentLength = messages.readInt() - BmpFormat.HEADER_LENGTH;
            int type = messages.readUnsignedByte();
            if (contentLength < 0 || contentLength > messages.getRemaining()) {
                break;
            }
            messages.readField("BGP message", contentLength, body);
            if (type == BmpFormat.ROUTE_MONITORING
                    && contentLength > BmpFormat.PEER_HEADER_LENGTH + MessageHeader.LENGTH) {
                int peerType = body.readUnsignedByte();
                body.skip(1);
                MonitoredPeer peer = peers.get(readPeerKey(peerType, body));
                body.skip(PEER_TRAILER_LENGTH + Integer.BYTES + MessageHeader.LENGTH);
                if (peer != null && peer.queuePrefetch(body, firstPrefix)) {
                    prefetchingPeers.add(peer);
                }
            }
        }
        prefetchingPeers.forEach(MonitoredPeer::prefetchQueuedSlots);
        prefetchingPeers.clear();
    }

    private static PeerKey readPeerKey(int peerType, ByteReader message) {
        return new PeerKey(peerType, message.readLong(), message.readLong(), message.readLong());
    }

    @Override
    protected void onMessage(ByteReader message) {
        message.skip(BmpFormat.HEADER_LENGTH - 1);
        int type = message.readUnsignedByte();
        if (type == BmpFormat.TERMINATION) {
            endSession("the router sent a termination message", Unpooled.EMPTY_BUFFER);
        } else if (type == BmpFormat.ROUTE_MONITORING || type == BmpFormat.PEER_UP || type == BmpFormat.PEER_DOWN) {
            try {
                handlePeerMessage(type, message);
            } catch (MalformedMessageException e) {
                logWarning("skipping a malformed message of type " + type + ": " + e.getMessage());
            }
        }
    }

    private void handlePeerMessage(int type, ByteReader message) {
        int peerType = message.readUnsignedByte();
        int flags = message.readUnsignedByte();
        PeerKey key = readPeerKey(peerType, message);
        int peerAsn = message.readInt();
        message.skip(PEER_TRAILER_LENGTH);
        if (type == BmpFormat.PEER_DOWN) {
            MonitoredPeer peer = peers.remove(key);
            if (peer != null) {
                peer.close();
            }
            return;
        }
        MonitoredPeer peer = peers.get(key);
        if (peer == null) {
            if (peers.size() == MAX_PEER_COUNT) {
                onRouteLimit("the router reports more than " + MAX_PEER_COUNT + " peers");
                return;
            }
            peer = new MonitoredPeer(asn, peerAsn, peerType == BmpFormat.LOC_RIB_PEER, isListed, this);
            peers.put(key, peer);
        }
        if (type == BmpFormat.PEER_UP) {
            // The local address and the two ports.
            message.skip(16 + 2 + 2);
            OpenMessage sentOpen = readOpen(message);
            peer.applyOpenMessages(sentOpen, readOpen(message));
        } else if (peerType == BmpFormat.LOC_RIB_PEER) {
            handleUpdate(peer, 0, message);
        } else if ((flags & BmpFormat.ADJ_RIB_OUT_FLAG) == 0) {
            handleUpdate(peer, flags, message);
        }
    }

    private OpenMessage readOpen(ByteReader message) {
        readBgpMessage(message, MessageHeader.OPEN);
        return OpenMessage.parse(body);
    }

    private void handleUpdate(MonitoredPeer peer, int flags, ByteReader message) {
        readBgpMessage(message, MessageHeader.UPDATE);
        peer.parseUpdate(body, flags, parser);
        if (parser.getAttributeError() != null) {
            logWarning("treating the routes of an UPDATE as withdrawn: " + parser.getAttributeError());
        }
        peer.applyUpdate(parser, (flags & BmpFormat.POST_POLICY_FLAG) != 0);
    }

    private void readBgpMessage(ByteReader message, int expectedType) {
        int type = MessageHeader.readMessage(message, body);
        if (type != expectedType) {
            throw new MalformedMessageException("BGP message type " + type + " is not the expected " + expectedType);
        }
    }
}
