package org.hopproof.router.bgp;

import java.util.Arrays;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.ByteWriter;

/**
 * A view of an entry of the {@link AttributeTable}. The entry has the attributes from {@link
 * AttributeEncoder#writeStoredForm}, the next hop, its length, and 1 if the import token is missing. It never changes.
 */
final class ReceivedAttributes {
    private static final int TRAILER_LENGTH = 2;

    /** The entry of a relayed rejection. */
    static final byte[] EMPTY_ENTRY = new byte[TRAILER_LENGTH];

    final byte[] entry;

    ReceivedAttributes(byte[] entry) {
        this.entry = entry;
    }

    /** Completes an entry whose attributes {@code output} ends with. */
    static void finishEntry(ByteWriter output, ByteReader nextHop, boolean lacksImportToken) {
        int nextHopLength = nextHop.getRemaining();
        nextHop.readRemaining(output);
        output.writeByte(nextHopLength).writeByte(lacksImportToken ? 1 : 0);
    }

    /** Returns the length of the attributes at the start of {@link #entry}. */
    int getLength() {
        return entry.length - TRAILER_LENGTH - entry[entry.length - TRAILER_LENGTH];
    }

    /** Reads each cache line of a usual entry. The caller must keep the result, or the compiler drops the loads. */
    int prefetchBytes() {
        int last = entry.length - 1;
        return entry[last / 4] + entry[last / 2] + entry[3 * last / 4] + entry[last];
    }

    byte[] copyNextHop() {
        return Arrays.copyOfRange(entry, getLength(), entry.length - TRAILER_LENGTH);
    }

    /** Returns whether the route came from a neighbor of this router, and lacks the link token of its import policy. */
    boolean lacksImportToken() {
        return entry[entry.length - 1] != 0;
    }
}
