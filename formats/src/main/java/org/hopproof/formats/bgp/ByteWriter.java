package org.hopproof.formats.bgp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.hopproof.core.crypto.Sha256;

/**
 * A reusable, growing big-endian buffer. A message takes dozens of small writes, and in a node, where Netty's buffer
 * calls are megamorphic and not inlined, they took over a tenth of the time; see journal/routers-throughput.md.
 *
 * <p>Not thread-safe.
 */
public final class ByteWriter {
    private byte[] bytes = new byte[256];
    private int length;

    public int getLength() {
        return length;
    }

    public ByteWriter clear() {
        length = 0;
        return this;
    }

    public ByteWriter writeByte(int value) {
        int offset = advance(1);
        bytes[offset] = (byte) value;
        return this;
    }

    public ByteWriter writeShort(int value) {
        setShort(advance(2), value);
        return this;
    }

    public ByteWriter writeInt(int value) {
        int offset = advance(4);
        Sha256.INT.set(bytes, offset, value);
        return this;
    }

    public ByteWriter writeLong(long value) {
        int offset = advance(8);
        Sha256.LONG.set(bytes, offset, value);
        return this;
    }

    public ByteWriter writeBytes(byte[] source) {
        return writeBytes(source, 0, source.length);
    }

    public ByteWriter writeBytes(ByteWriter source) {
        return writeBytes(source.bytes, 0, source.length);
    }

    public ByteWriter writeBytes(byte[] source, int sourceOffset, int count) {
        int offset = advance(count);
        System.arraycopy(source, sourceOffset, bytes, offset, count);
        return this;
    }

    public void setByte(int offset, int value) {
        bytes[offset] = (byte) value;
    }

    void setShort(int offset, int value) {
        bytes[offset] = (byte) (value >> 8);
        bytes[offset + 1] = (byte) value;
    }

    /** Returns the array that starts with the written bytes. A later write may replace it. */
    public byte[] getArray() {
        return bytes;
    }

    public boolean hasContent(ByteWriter other) {
        return Arrays.equals(bytes, 0, length, other.bytes, 0, other.length);
    }

    public byte[] copyBytes() {
        return Arrays.copyOf(bytes, length);
    }

    public ByteBuf copyToBuffer() {
        return Unpooled.wrappedBuffer(copyBytes());
    }

    public void copyTo(ByteBuf target) {
        target.writeBytes(bytes, 0, length);
    }

    /** Reserves {@code count} bytes, which may replace the array, and returns their offset. */
    private int advance(int count) {
        if (count > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + count));
        }
        length += count;
        return length - count;
    }
}
