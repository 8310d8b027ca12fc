package org.hopproof.log.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Consumer;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Binary;
import org.jspecify.annotations.Nullable;

/** The format of a replica's history and of an export: a header record with the federation key, then one per block. */
public final class HistoryFormat {
    private static final byte[] MAGIC = "hopproof history 1\n".getBytes(US_ASCII);

    private HistoryFormat() {}

    public static byte[] encodeHeader(byte[] federationKey) {
        return Records.encodeRecord(
                Binary.encode(output -> output.writeBytes(MAGIC).writeBytes(federationKey)));
    }

    public static byte[] encodeBlock(Block block) {
        return Records.encodeRecord(Binary.encode(block::writeTo));
    }

    static byte @Nullable [] findFederationKey(FileChannel file) throws IOException {
        byte[] header = Records.readRecord(file, 0);
        boolean isValid = header != null
                && header.length == MAGIC.length + SigningKey.KEY_LENGTH
                && Arrays.equals(header, 0, MAGIC.length, MAGIC, 0, MAGIC.length);
        return header != null && isValid ? Arrays.copyOfRange(header, MAGIC.length, header.length) : null;
    }

    public static byte[] readFederationKey(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ)) {
            byte[] key = findFederationKey(file);
            if (key == null) {
                throw new BadInputException(path + " is not a log history of version 1");
            }
            return key;
        }
    }

    /** Passes each readable block to {@code consumer}, and returns the number of unreadable bytes after the last. */
    public static long readBlocks(Path path, Consumer<Block> consumer) throws IOException {
        long offset = encodeHeader(readFederationKey(path)).length;
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ)) {
            for (long size = file.size(); offset < size; ) {
                byte[] record = Records.readRecord(file, offset);
                if (record == null) {
                    return size - offset;
                }
                consumer.accept(Binary.decode(record, Block::readFrom));
                offset += Records.HEADER_LENGTH + record.length;
            }
            return 0;
        }
    }
}
