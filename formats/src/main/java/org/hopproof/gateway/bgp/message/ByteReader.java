package org.hopproof.gateway.bgp.message;

import java.util.Arrays;
import org.hopproof.core.crypto.Sha256;

/**
 * A reusable big-endian cursor over one field of a message. Reading past the field's end throws {@link
 * MalformedMessageException}, so a length field can never lead into a neighboring field. Not thread-safe.
 */
public final class ByteReader {
    private byte[] buffer = {};
    private String fieldName = "message";
    private int position;
    private int limit;

    /** Covers the first {@code length} bytes of {@code bytes}, which are not copied. */
    public ByteReader wrap(String name, byte[] bytes, int length) {
        buffer = bytes;
        fieldName = name;
        position = 0;
        limit = length;
        return this;
    }

    /** Covers the unread bytes of {@code source}, which does not advance. */
    public ByteReader copyRange(String name, ByteReader source) {
        buffer = source.buffer;
        fieldName = name;
        position = source.position;
        limit = source.limit;
        return this;
    }

    /** Advances over {@code length} bytes and returns {@code target}, set to cover them. */
    public ByteReader readField(String name, int length, ByteReader target) {
        int start = advance(length);
        target.buffer = buffer;
        target.fieldName = name;
        target.position = start;
        target.limit = start + length;
        return target;
    }

    public int getRemaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    public void skip(int length) {
        advance(length);
    }

    public void skipRemaining() {
        position = limit;
    }

    public int readUnsignedByte() {
        return buffer[advance(1)] & 0xFF;
    }

    public int readUnsignedShort() {
        int offset = advance(2);
        return (buffer[offset] & 0xFF) << 8 | (buffer[offset + 1] & 0xFF);
    }

    public int readInt() {
        return (int) Sha256.INT.get(buffer, advance(4));
    }

    public long readLong() {
        return (long) Sha256.LONG.get(buffer, advance(8));
    }

    public int readAsn(boolean hasFourByteAsns) {
        return hasFourByteAsns ? readInt() : readUnsignedShort();
    }

    /** Appends the unread bytes to {@code output}. */
    public void readRemaining(ByteWriter output) {
        int length = getRemaining();
        output.writeBytes(buffer, advance(length), length);
    }

    /** Returns a copy of the unread bytes. */
    public byte[] readRemainingBytes() {
        return Arrays.copyOfRange(buffer, advance(getRemaining()), limit);
    }

    private int advance(int length) {
        if (length < 0 || length > limit - position) {
            throw new MalformedMessageException(fieldName + " is truncated: " + Integer.toUnsignedString(length)
                    + " bytes are required and " + getRemaining() + " remain");
        }
        position += length;
        return position - length;
    }
}
