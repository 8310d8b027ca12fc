package org.hopproof.router.bmp;

/**
 * Identifies a monitored router's peer. BMP names no interface, so peers with one link-local address differ only in
 * their ASN and router id. So does a Peer Down without an address. For any other address both are 0.
 */
record PeerKey(int type, long distinguisher, long addressHigh, long addressLow, int asn, int routerId) {
    /** The first 10 bits of fe80::/10. */
    private static final long LINK_LOCAL_PREFIX = 0x3FA;

    static PeerKey of(int type, long distinguisher, long addressHigh, long addressLow, int asn, int routerId) {
        boolean isAmbiguous = addressHigh >>> (Long.SIZE - 10) == LINK_LOCAL_PREFIX
                || (addressHigh == 0 && addressLow == 0 && type != BmpFormat.LOC_RIB_PEER);
        return new PeerKey(
                type, distinguisher, addressHigh, addressLow, isAmbiguous ? asn : 0, isAmbiguous ? routerId : 0);
    }

    /** Returns whether a Peer Down with this key ends {@code peer}. A router may already have cleared the router id or the address. */
    boolean coversPeer(PeerKey peer) {
        return equals(new PeerKey(peer.type, peer.distinguisher, peer.addressHigh, peer.addressLow, peer.asn, 0))
                || (asn != 0 && equals(new PeerKey(peer.type, peer.distinguisher, 0, 0, peer.asn, peer.routerId)));
    }
}
