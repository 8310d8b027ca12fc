package org.hopproof.router.bgp;

import java.util.Arrays;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.ByteWriter;

/**
 * A copy of an entry of the {@link AttributeTable}. The entry has the attributes from {@link
 * AttributeEncoder#writeStoredForm}, the next hop, and its length in one byte. It never changes.
 */
final class ReceivedAttributes {
    final byte[] entry;

    ReceivedAttributes(byte[] entry) {
        this.entry = entry;
    }

    /** Completes an entry whose attributes {@code output} ends with. */
    static void finishEntry(ByteWriter output, ByteReader nextHop) {
        int nextHopLength = nextHop.getRemaining();
        nextHop.readRemaining(output);
        output.writeByte(nextHopLength);
    }

    /** Returns the length of the attributes at the start of {@link #entry}. */
    int getLength() {
        return getLength(entry, entry.length);
    }

    /** The same for the entry in the first {@code entryLength} of {@code bytes}. */
    static int getLength(byte[] bytes, int entryLength) {
        return entryLength - 1 - bytes[entryLength - 1];
    }

    /** Returns the next hop of such an entry: {@code previous} if that is equal, and otherwise a new array. */
    static byte[] readNextHop(byte[] bytes, int entryLength, byte[] previous) {
        int start = getLength(bytes, entryLength);
        return Arrays.equals(previous, 0, previous.length, bytes, start, entryLength - 1)
                ? previous
                : Arrays.copyOfRange(bytes, start, entryLength - 1);
    }

    byte[] copyNextHop() {
        return Arrays.copyOfRange(entry, getLength(), entry.length - 1);
    }
}
