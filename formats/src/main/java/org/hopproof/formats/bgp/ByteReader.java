package org.hopproof.formats.bgp;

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
        return setRange(name, bytes, 0, length);
    }

    /** Covers the unread bytes of {@code source}, which does not advance. */
    public ByteReader copyRange(String name, ByteReader source) {
        return setRange(name, source.buffer, source.position, source.limit);
    }

    /** Covers {@code length} bytes that {@code source} has read, from what was its {@link #getPosition}. */
    ByteReader copyRange(String name, ByteReader source, int start, int length) {
        return setRange(name, source.buffer, start, start + length);
    }

    /** Advances over {@code length} bytes and returns {@code target}, set to cover them. */
    public ByteReader readField(String name, int length, ByteReader target) {
        int start = advance(length);
        return target.setRange(name, buffer, start, start + length);
    }

    /** A store of a reference costs the collector's memory fence, so a hot reader should keep one name and one array. */
    @SuppressWarnings("ReferenceEquality")
    private ByteReader setRange(String name, byte[] bytes, int start, int end) {
        if (buffer != bytes || fieldName != name) {
            buffer = bytes;
            fieldName = name;
        }
        position = start;
        limit = end;
        return this;
    }

    /** Appends the bytes between two earlier values of {@link #getPosition}. */
    void copyBytes(int start, int end, ByteWriter output) {
        if (end > start) {
            output.writeBytes(buffer, start, end - start);
        }
    }

    byte[] getBuffer() {
        return buffer;
    }

    int getPosition() {
        return position;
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

    /** Reads {@code count} integers into {@code target}, from its index {@code offset} on. */
    void readInts(int[] target, int offset, int count) {
        int start = advance(Integer.BYTES * count);
        for (int index = 0; index < count; index++) {
            target[offset + index] = (int) Sha256.INT.get(buffer, start + Integer.BYTES * index);
        }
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
            throw createTruncationError(length);
        }
        position += length;
        return position - length;
    }

    private MalformedMessageException createTruncationError(int length) {
        return new MalformedMessageException(fieldName + " is truncated: " + Integer.toUnsignedString(length)
                + " bytes are required and " + getRemaining() + " remain");
    }
}
