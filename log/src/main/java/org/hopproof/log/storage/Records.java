package org.hopproof.log.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The framing of a replica's files: payload length (4 bytes), CRC-32C of the payload (4), a non-empty payload. */
final class Records {
    static final int HEADER_LENGTH = 8;

    private Records() {}

    static byte[] encodeRecord(byte[] payload) {
        return ByteBuffer.allocate(HEADER_LENGTH + payload.length)
                .putInt(payload.length)
                .putInt(computeChecksum(payload))
                .put(payload)
                .array();
    }

    /** Returns the payload at {@code offset}, or null if the record is absent, incomplete or damaged. */
    static byte @Nullable [] readRecord(FileChannel file, long offset) throws IOException {
        long header = readLong(file, offset);
        byte[] payload = readBytes(file, offset + HEADER_LENGTH, getLength(header));
        return payload != null && computeChecksum(payload) == (int) header ? payload : null;
    }

    private static int getLength(long header) {
        return (int) (header >> Integer.SIZE);
    }

    /** Returns the 8 bytes at {@code offset}, or -1 if they are outside the file. */
    static long readLong(FileChannel file, long offset) throws IOException {
        byte[] bytes = readBytes(file, offset, Long.BYTES);
        return bytes == null ? -1 : ByteBuffer.wrap(bytes).getLong();
    }

    static byte @Nullable [] readBytes(FileChannel file, long offset, int length) throws IOException {
        if (offset < 0 || length <= 0 || offset > file.size() - length) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (file.read(buffer, offset + buffer.position()) < 0) {
                return null;
            }
        }
        return buffer.array();
    }

    static void writeBytes(FileChannel file, long offset, byte[] bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        while (buffer.hasRemaining()) {
            file.write(buffer, offset + buffer.position());
        }
    }

    private static int computeChecksum(byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        return (int) checksum.getValue();
    }
}
