package org.hopproof.log.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Tells a torn write at the end of {@code raft.wal} from damage to acknowledged records. A torn write is one record that
 * lacks its end, or has sectors of zeros. No checksum covers a record's length, so that alone proves nothing.
 */
final class UnreadableTail {
    private static final int SECTOR_LENGTH = 512;

    /** The position of a flush record's first index, which follows the header and the term. */
    private static final int INDEX_OFFSET = Records.HEADER_LENGTH + Integer.BYTES;

    private UnreadableTail() {}

    /** {@code offset} follows the last readable record, with which the log ends at {@code lastIndex}. */
    static boolean isTornWrite(FileChannel file, long offset, long lastIndex) throws IOException {
        long tailLength = file.size() - offset;
        if (tailLength <= Records.HEADER_LENGTH) {
            return true;
        }
        byte[] bytes = tailLength > Integer.MAX_VALUE ? null : Records.readBytes(file, offset, (int) tailLength);
        if (bytes == null) {
            return false;
        }
        ByteBuffer tail = ByteBuffer.wrap(bytes);
        int statedLength = tail.getInt(0);
        int presentLength = bytes.length - Records.HEADER_LENGTH;
        if (statedLength > 0 && statedLength < presentLength) {
            return false;
        }
        if (statedLength == presentLength) {
            return hasZeroSector(bytes, offset);
        }
        return !matchesChecksum(tail, 0, presentLength) && !hasLaterRecord(tail, lastIndex);
    }

    /** Omits the length, which is known to be right and starts with zeros. */
    private static boolean hasZeroSector(byte[] tail, long offset) {
        byte[] zeros = new byte[SECTOR_LENGTH];
        for (int start = Integer.BYTES; start < tail.length; ) {
            int length = (int) Math.min(tail.length - start, SECTOR_LENGTH - (offset + start) % SECTOR_LENGTH);
            if (Arrays.equals(tail, start, start + length, zeros, 0, length)) {
                return true;
            }
            start += length;
        }
        return false;
    }

    /** An entry has more than one byte, which bounds the index and so spares nearly every position its checksum. */
    private static boolean hasLaterRecord(ByteBuffer tail, long lastIndex) {
        for (int start = 1; start <= tail.limit() - INDEX_OFFSET - Long.BYTES; start++) {
            int length = tail.getInt(start);
            long firstIndex = tail.getLong(start + INDEX_OFFSET);
            if (length > 0
                    && length <= tail.limit() - start - Records.HEADER_LENGTH
                    && firstIndex > 0
                    && firstIndex <= lastIndex + start
                    && matchesChecksum(tail, start, length)) {
                return true;
            }
        }
        return false;
    }

    private static boolean matchesChecksum(ByteBuffer tail, int start, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(tail.slice(start + Records.HEADER_LENGTH, length));
        return (int) checksum.getValue() == tail.getInt(start + Integer.BYTES);
    }
}
