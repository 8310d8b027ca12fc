package org.hopproof.router.bmp;

import io.netty.buffer.Unpooled;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.net.SocketTuning;
import org.hopproof.router.session.ConfiguredRouter;
import org.hopproof.router.session.LeakInspector;
import org.hopproof.router.session.RouterConnection;
import org.hopproof.router.session.ScannedMessage;
import org.jspecify.annotations.Nullable;

/**
 * One router's BMP stream. A malformed message is logged and skipped; only a malformed common header, after which no
 * message can be located, ends the session. Runs on its listener's event loop only.
 */
final class BmpSession extends RouterConnection {
    private static final int MAX_PEER_COUNT = 16_384;

    final int asn;
    final BmpSettings settings;
    final SkippedContent skippedContent = new SkippedContent(kind -> logWarning("skipping " + kind));

    /** By the distinguisher of a VRF whose routes are verified; "" for the global instance. */
    private final Map<String, InstancePeers> peersByInstance = new HashMap<>();

    private final Map<PeerKey, MonitoredPeer> peers = new HashMap<>();
    private final MessageHandler handler;

    /** Whether the Initiation message names FRR. */
    boolean isFrr;

    BmpSession(BmpSettings settings, ConfiguredRouter router) {
        super(router, BmpFormat.HEADER_LENGTH);
        this.settings = settings;
        asn = Asn.fromLong(settings.asn());
        handler = new MessageHandler(this, getContext().loop().parser);
    }

    @Override
    protected void onSessionStart(SocketAddress localAddress) {
        SocketTuning.shortenKeepalive(getChannel());
        markEstablished("established");
        startFirstTable();
    }

    @Override
    protected void checkHeader(ByteReader header) {
        int version = header.readUnsignedByte();
        long length = Integer.toUnsignedLong(header.readInt());
        if (version != BmpFormat.VERSION) {
            throw new MalformedMessageException("BMP version " + version + " is not " + BmpFormat.VERSION);
        }
        if (length < BmpFormat.HEADER_LENGTH || length > BmpFormat.MAX_MESSAGE_LENGTH) {
            throw new MalformedMessageException("BMP message length " + length + " is outside the range "
                    + BmpFormat.HEADER_LENGTH + " to " + BmpFormat.MAX_MESSAGE_LENGTH);
        }
    }

    @Override
    protected int getMessageLength(byte[] input, int offset) {
        return (int) Sha256.INT.get(input, offset + 1);
    }

    @Override
    protected boolean scanMessage(ByteReader message, ScannedMessage target) {
        return handler.scanMessage(message, target);
    }

    @Override
    protected boolean applyKnownUpdate(ScannedMessage message) {
        return handler.applyKnownUpdate(message);
    }

    @Override
    protected void handleMessage(ByteReader message) {
        handler.handleMessage(message);
    }

    @Override
    protected Update readCurrentRoute() {
        return handler.readCurrentRoute();
    }

    @Override
    protected boolean keepsAttributes() {
        return false;
    }

    @Override
    protected @Nullable String findWarning() {
        return skippedContent.findWarning();
    }

    @Override
    protected LeakInspector createInspector() {
        return new PeerInspector(peers.values(), peersByInstance.values());
    }

    void handleInitiation(ByteReader information) {
        isFrr = new String(information.readRemainingBytes(), StandardCharsets.ISO_8859_1).contains("FRRouting ");
    }

    void handleTermination() {
        endSession("the router sent a termination message", Unpooled.EMPTY_BUFFER);
    }

    @Nullable
    MonitoredPeer findPeer(PeerKey key) {
        return peers.get(key);
    }

    /** Returns null if the peer exceeds the limit, which ends the session. */
    @Nullable
    MonitoredPeer findOrAddPeer(PeerKey key, int peerAsn, boolean isLocRib) {
        if (peers.size() == MAX_PEER_COUNT && !peers.containsKey(key)) {
            onRouteLimit("the router reports more than " + MAX_PEER_COUNT + " peers");
            return null;
        }
        return peers.computeIfAbsent(key, absentKey -> createPeer(key.findInstance(), peerAsn, isLocRib));
    }

    /** The relationships of the Internet say nothing about the sites of a VPN. */
    private MonitoredPeer createPeer(@Nullable String instance, int peerAsn, boolean isLocRib) {
        boolean isSkipped = instance != null && !settings.instances().contains(instance);
        InstancePeers instancePeers = peersByInstance.computeIfAbsent(
                instance == null || isSkipped ? "" : instance, key -> new InstancePeers());
        return new MonitoredPeer(peerAsn, isLocRib, isSkipped ? instance : null, instancePeers, this);
    }

    void removePeer(PeerKey key) {
        List<PeerKey> matchingKeys = peers.containsKey(key) ? List.of(key) : listCoveredPeers(key);
        if (matchingKeys.size() > 1) {
            // The router sends the remaining peers' routes again in its next session.
            endSession(
                    "a Peer Down message matches " + matchingKeys.size() + " link-local peers", Unpooled.EMPTY_BUFFER);
        } else if (!matchingKeys.isEmpty()) {
            Objects.requireNonNull(peers.remove(matchingKeys.get(0))).close();
        }
    }

    /**
     * Returns the link-local peers that a Peer Down may end, or none if none has sent a route. Before its table, FRR sends
     * a Peer Down for each link that is already down, which also matches the parallel links that are up.
     */
    private List<PeerKey> listCoveredPeers(PeerKey key) {
        List<PeerKey> coveredKeys =
                peers.keySet().stream().filter(key::coversPeer).toList();
        return coveredKeys.stream().anyMatch(covered -> Objects.requireNonNull(peers.get(covered)).hasSentRoutes)
                ? coveredKeys
                : List.of();
    }
}
