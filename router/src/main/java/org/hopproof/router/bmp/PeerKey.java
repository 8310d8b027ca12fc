package org.hopproof.router.bmp;

import io.netty.util.NetUtil;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a monitored router's peer. BMP names no interface, so peers with one link-local address differ only in
 * their ASN and router id. So does a Peer Down without an address. A Loc-RIB has only its router id (RFC 9069,
 * section 6.1.1). For any other address both are 0.
 */
record PeerKey(int type, long distinguisher, long addressHigh, long addressLow, int asn, int routerId) {
    /** Matches what {@link #findInstance} returns. */
    static final Pattern DISTINGUISHER_SYNTAX =
            Pattern.compile("(0|[1-9]\\d{0,9}|(\\d{1,3}\\.){3}\\d{1,3}):(0|[1-9]\\d{0,9})|0x[0-9a-f]{16}");

    /** The first 10 bits of fe80::/10. */
    private static final long LINK_LOCAL_PREFIX = 0x3FA;

    static PeerKey of(int type, long distinguisher, long addressHigh, long addressLow, int asn, int routerId) {
        boolean isAmbiguous = addressHigh >>> (Long.SIZE - 10) == LINK_LOCAL_PREFIX
                || (addressHigh == 0 && addressLow == 0 && type != BmpFormat.LOC_RIB_PEER);
        return new PeerKey(
                type,
                distinguisher,
                addressHigh,
                addressLow,
                isAmbiguous ? asn : 0,
                isAmbiguous || type == BmpFormat.LOC_RIB_PEER ? routerId : 0);
    }

    /** Returns the distinguisher of the peer's VRF in the notation of RFC 4364, or null for the global instance. */
    @Nullable
    String findInstance() {
        if (type == BmpFormat.GLOBAL_PEER || (type == BmpFormat.LOC_RIB_PEER && distinguisher == 0)) {
            return null;
        }
        return switch ((int) (distinguisher >>> 48)) {
            case 0 -> (distinguisher >>> 32) + ":" + (distinguisher & 0xFFFF_FFFFL);
            case 1 -> NetUtil.intToIpAddress((int) (distinguisher >>> 16)) + ":" + (distinguisher & 0xFFFF);
            case 2 -> (distinguisher >>> 16 & 0xFFFF_FFFFL) + ":" + (distinguisher & 0xFFFF);
            default -> "0x%016x".formatted(distinguisher);
        };
    }

    /** Returns whether a Peer Down with this key ends {@code peer}. A router may already have cleared the router id or the address. */
    boolean coversPeer(PeerKey peer) {
        return equals(new PeerKey(peer.type, peer.distinguisher, peer.addressHigh, peer.addressLow, peer.asn, 0))
                || (asn != 0 && equals(new PeerKey(peer.type, peer.distinguisher, 0, 0, peer.asn, peer.routerId)));
    }
}
