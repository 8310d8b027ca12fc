package org.hopproof.router.bgp;

import java.util.Arrays;
import org.hopproof.core.crypto.SecretHash;

/**
 * A next hop, and attributes from {@link AttributeEncoder#encodeStoredForm}. A router's routes with equal ones share one
 * object. Not thread-safe.
 */
final class ReceivedAttributes {
    /** The headers of this object and of its array, and its slots in a hash set. */
    private static final int OVERHEAD_BYTES = 64;

    final byte[] nextHop;
    final byte[] encoded;

    /** Whether the routes came from a neighbor of this router, and lack the link token of the router's import policy. */
    final boolean lacksImportToken;

    private final int hash;

    /** The routes that refer to this object. */
    int routeCount;

    /** Whether this object is in its router's {@link AttributeSet}. */
    boolean isInterned;

    ReceivedAttributes(byte[] nextHop, byte[] encoded, boolean lacksImportToken) {
        this.lacksImportToken = lacksImportToken;
        this.nextHop = nextHop;
        this.encoded = encoded;
        hash = (int)
                SecretHash.finishHash(SecretHash.addWord(SecretHash.hashBytes(nextHop), SecretHash.hashBytes(encoded)));
    }

    /** Reads each cache line of usual attributes. The caller must keep the result. */
    int prefetchBytes() {
        int last = encoded.length - 1;
        return last < 0 ? 0 : encoded[last / 4] + encoded[last / 2] + encoded[3 * last / 4] + encoded[last];
    }

    int getByteCount() {
        return OVERHEAD_BYTES + nextHop.length + encoded.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ReceivedAttributes that
                && hash == that.hash
                && lacksImportToken == that.lacksImportToken
                && Arrays.equals(encoded, that.encoded)
                && Arrays.equals(nextHop, that.nextHop);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
