package org.hopproof.log.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.net.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every block since height 1, in {@code history.log}, with each block's offset in {@code history.index}. Always a
 * prefix of the chain: at a damaged block it is cut, and refilled from other replicas. It is synced before each
 * snapshot; later blocks can be rebuilt from the Raft log. Opening reads only its end. Thread-safe.
 */
public final class HistoryFile implements Closeable {
    public static final String FILE_NAME = "history.log";
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryFile.class);
    private static final int MAX_READ_LENGTH = 1 << 20;

    private final Path path;
    private final FileChannel blocks;
    private final FileChannel index;
    private final ChainHead genesis;
    private final byte[] header;
    private volatile ChainHead head;
    private long endOffset;

    public HistoryFile(Path dataDirectory, byte[] federationKey) throws IOException {
        path = dataDirectory.resolve(FILE_NAME);
        genesis = ChainHead.createGenesis(federationKey);
        head = genesis;
        header = HistoryFormat.encodeHeader(federationKey);
        blocks = openFile(path);
        index = openFile(dataDirectory.resolve("history.index"));
        byte[] storedKey = HistoryFormat.findFederationKey(blocks);
        if (storedKey != null && !Arrays.equals(storedKey, federationKey)) {
            close();
            throw new BadInputException(dataDirectory + " belongs to another federation");
        }
        if (storedKey == null) {
            Records.writeBytes(blocks, 0, header);
        }
        truncateAfter(index.size() / Long.BYTES);
        for (Block block; (block = readBlockAt(endOffset)) != null && block.isSuccessorOf(head); ) {
            writeBlock(block);
        }
        blocks.truncate(endOffset);
        DurableFiles.syncPath(dataDirectory);
    }

    private static FileChannel openFile(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    /** Takes no lock, so the Raft thread can report the height during a slow read. */
    public long getHeight() {
        return head.height();
    }

    /** Stores a committed block, unless it is already stored or an earlier one is missing. */
    public synchronized void appendBlock(Block block) throws IOException {
        long height = block.head().height();
        ChainHead stored = findHead(height);
        if (block.head().equals(stored) || height > head.height() + 1) {
            return;
        }
        if (stored != null || !block.isSuccessorOf(head)) {
            Path copy = path.resolveSibling(FILE_NAME + ".forked");
            LOGGER.warn("block {} contradicts the stored history, which is kept as {} and fetched again", height, copy);
            Files.copy(path, copy, StandardCopyOption.REPLACE_EXISTING);
            cutAfter(0);
            return;
        }
        writeBlock(block);
    }

    private void writeBlock(Block block) throws IOException {
        byte[] record = HistoryFormat.encodeBlock(block);
        Records.writeBytes(blocks, endOffset, record);
        Records.writeBytes(index, head.height() * Long.BYTES, Binary.encode(output -> output.writeLong(endOffset)));
        endOffset += record.length;
        head = block.head();
    }

    /** Returns the chain's head at {@code height}, or null if that block is not stored. */
    public synchronized @Nullable ChainHead findHead(long height) throws IOException {
        if (height == 0) {
            return genesis;
        }
        Block block = findBlock(height);
        return block == null ? null : block.head();
    }

    /** Returns about a megabyte of blocks from {@code height} on, or none if that block is not stored. */
    public synchronized List<Block> readBlocks(long height) throws IOException {
        List<Block> result = new ArrayList<>();
        int length = 0;
        for (Block block; length < MAX_READ_LENGTH && (block = findBlock(height + result.size())) != null; ) {
            result.add(block);
            length += block.operations().length + block.signatures().length;
        }
        return result;
    }

    private @Nullable Block findBlock(long height) throws IOException {
        if (height < 1 || height > head.height()) {
            return null;
        }
        Block block = readBlockAt(readOffset(height));
        if (block == null || block.head().height() != height) {
            LOGGER.warn("block {} in {} is damaged; the history is fetched again from there", height, path);
            cutAfter(height - 1);
            return null;
        }
        return block;
    }

    private long readOffset(long height) throws IOException {
        long offset = Records.readLong(index, (height - 1) * Long.BYTES);
        return offset < header.length ? -1 : offset;
    }

    private @Nullable Block readBlockAt(long offset) throws IOException {
        byte[] record = Records.readRecord(blocks, offset);
        return record == null ? null : Binary.decode(record, Block::readFrom);
    }

    private void cutAfter(long height) throws IOException {
        truncateAfter(height);
        blocks.truncate(endOffset);
    }

    /** Makes the newest readable block at or below {@code maxHeight} the last indexed one. */
    private void truncateAfter(long maxHeight) throws IOException {
        ChainHead newHead = genesis;
        endOffset = header.length;
        for (long height = maxHeight; height > 0 && newHead.height() == 0; height--) {
            Block block = readBlockAt(readOffset(height));
            if (block != null && block.head().height() == height) {
                newHead = block.head();
                endOffset = readOffset(height) + HistoryFormat.encodeBlock(block).length;
            }
        }
        head = newHead;
        index.truncate(head.height() * Long.BYTES);
    }

    public void syncFiles() throws IOException {
        blocks.force(false);
        index.force(false);
    }

    @Override
    public void close() throws IOException {
        try (index) {
            blocks.close();
        }
    }
}
