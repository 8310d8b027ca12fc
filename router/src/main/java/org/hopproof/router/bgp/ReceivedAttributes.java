package org.hopproof.router.bgp;

/** An UPDATE's next hop, and its attributes from {@link AttributeEncoder#encodeStoredForm}, shared by its routes. Not thread-safe. */
final class ReceivedAttributes {
    /** The headers of this object and of its array. */
    private static final int OVERHEAD_BYTES = 48;

    final byte[] nextHop;
    final byte[] encoded;

    /** Whether the routes came from a neighbor of this router, and lack the link token of the router's import policy. */
    final boolean lacksImportToken;

    /** The routes that refer to this object, so that its memory is counted once. */
    int routeCount;

    ReceivedAttributes(byte[] nextHop, byte[] encoded, boolean lacksImportToken) {
        this.lacksImportToken = lacksImportToken;
        this.nextHop = nextHop;
        this.encoded = encoded;
    }

    int getByteCount() {
        return OVERHEAD_BYTES + nextHop.length + encoded.length;
    }
}
