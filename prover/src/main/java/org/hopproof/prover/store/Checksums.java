package org.hopproof.prover.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.hopproof.core.BadInputException;

/** The CRC-32C that ends a value in the store. SQLite does not detect damage inside a value. */
final class Checksums {
    private Checksums() {}

    static byte[] appendChecksum(byte[] value) {
        CRC32C checksum = new CRC32C();
        checksum.update(value);
        return ByteBuffer.allocate(value.length + Integer.BYTES)
                .put(value)
                .putInt((int) checksum.getValue())
                .array();
    }

    /** Raises {@link BadInputException} if the checksum of {@code stored} does not match. */
    static byte[] removeChecksum(byte[] stored) {
        byte[] value = Arrays.copyOf(stored, Math.max(0, stored.length - Integer.BYTES));
        if (!Arrays.equals(appendChecksum(value), stored)) {
            throw new BadInputException("a row is damaged: its checksum does not match");
        }
        return value;
    }
}
