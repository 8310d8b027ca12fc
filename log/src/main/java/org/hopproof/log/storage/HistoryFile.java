package org.hopproof.log.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every block since height 1, in {@code history.log}, with each block's offset in {@code history.index}. Always a
 * prefix of the chain. A damaged block is overwritten with another replica's copy, and the later ones stay. A damaged
 * index entry is rebuilt from the records. It is synced before each snapshot; later blocks can be rebuilt from the Raft
 * log. Opening reads only its end. Thread-safe.
 */
public final class HistoryFile implements Closeable {
    public static final String FILE_NAME = "history.log";
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryFile.class);
    private static final int MAX_READ_LENGTH = 1 << 20;

    /** A block's head, and the offset after its record. */
    private record Position(ChainHead head, long endOffset) {}

    /** Runs before each read of a stored block. A test injects a disk fault there. */
    @FunctionalInterface
    public interface ReadObserver {
        void observeRead() throws IOException;
    }

    private final Path path;
    private final FileChannel blocks;
    private final FileChannel index;
    private final ChainHead genesis;
    private final byte[] header;
    private volatile ChainHead head;
    private long endOffset;
    private final NavigableSet<Long> damagedHeights = new ConcurrentSkipListSet<>();
    private long rewindCount = 1;
    private boolean hasForkedCopy;
    private volatile boolean hasReadError;
    private volatile ReadObserver readObserver = () -> {};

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

    /**
     * Returns the height up to which no block is known to be missing or damaged. Takes no lock, so the Raft thread can
     * report it during a slow read.
     */
    public long getHeight() {
        Long damagedHeight = damagedHeights.ceiling(0L);
        return damagedHeight == null ? head.height() : damagedHeight - 1;
    }

    /** Returns whether a read has failed since the file was opened. Takes no lock. */
    public boolean hasReadError() {
        return hasReadError;
    }

    public void setReadObserver(ReadObserver observer) {
        readObserver = observer;
    }

    /** Returns the height of the last stored block, which may be above a damaged one. */
    public long getLastHeight() {
        return head.height();
    }

    /**
     * Stores a committed block, unless it is already stored or an earlier one is missing. Stored blocks that contradict
     * it are removed. If the chains part at an unknown earlier height, each call removes twice as many as the last.
     */
    public synchronized void appendBlock(Block block) throws IOException {
        long height = block.head().height();
        if (block.head().equals(findHead(height))) {
            return;
        }
        ChainHead previous = height - 1 == head.height() ? head : findHead(height - 1);
        if (previous == null) {
            return;
        }
        if (!block.isSuccessorOf(previous)) {
            cutAfter(Math.max(0, height - 1 - rewindCount));
            rewindCount = Math.min(height, 2 * rewindCount);
        } else if (!damagedHeights.contains(height) || !repairBlock(block)) {
            cutAfter(height - 1);
            writeBlock(block);
            rewindCount = 1;
        }
    }

    /** Overwrites the damaged record of {@code block}. Returns false if the chain that is stored does not hold it. */
    private boolean repairBlock(Block block) throws IOException {
        long height = block.head().height();
        Block next = findBlock(height + 1);
        if (height == head.height() ? !block.head().equals(head) : next != null && !next.isSuccessorOf(block.head())) {
            return false;
        }
        writeRecord(block, findEndOffset(height - 1));
        damagedHeights.remove(height);
        return true;
    }

    /** Returns the offset after the block at {@code height}, or after the header if that block is not readable. */
    public synchronized long findEndOffset(long height) throws IOException {
        Block block = findBlock(height);
        return block == null ? header.length : readOffset(height) + HistoryFormat.encodeBlock(block).length;
    }

    /** Returns the offset after the record. */
    private long writeRecord(Block block, long offset) throws IOException {
        byte[] record = HistoryFormat.encodeBlock(block);
        Records.writeBytes(blocks, offset, record);
        writeOffset(block.head().height(), offset);
        return offset + record.length;
    }

    private void writeOffset(long height, long offset) throws IOException {
        Records.writeBytes(index, (height - 1) * Long.BYTES, Binary.encode(output -> output.writeLong(offset)));
    }

    private void writeBlock(Block block) throws IOException {
        endOffset = writeRecord(block, endOffset);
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

    /** Returns whether a block of another chain is stored at the height of {@code expected}. */
    public boolean contradictsHead(ChainHead expected) throws IOException {
        ChainHead stored = findHead(expected.height());
        return stored != null && !stored.equals(expected);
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
        if (height < 1 || height > head.height() || damagedHeights.contains(height)) {
            return null;
        }
        Block block;
        try {
            readObserver.observeRead();
            block = readIndexedBlock(height);
            if (block == null) {
                rebuildIndex(height);
                block = readIndexedBlock(height);
            }
        } catch (IOException e) {
            // This is not damage: a repair finds its offset by reading, and would overwrite intact blocks.
            if (!hasReadError && blocks.isOpen()) {
                LOGGER.warn("cannot read block {} in {}: {}", height, path, e.getMessage());
            }
            hasReadError = true;
            throw e;
        }
        if (block == null) {
            LOGGER.warn("block {} in {} is damaged; it is fetched again", height, path);
            damagedHeights.add(height);
        }
        return block;
    }

    /** Returns the block at {@code height}, or null if its record or its index entry is damaged. */
    private @Nullable Block readIndexedBlock(long height) throws IOException {
        Block block = readBlockAt(readOffset(height));
        return block != null && block.head().height() == height ? block : null;
    }

    /** Returns the newest block at or below {@code maxHeight} that its index entry leads to. */
    private Position findIndexedPosition(long maxHeight) throws IOException {
        for (long height = maxHeight; height > 0; height--) {
            Block block = readIndexedBlock(height);
            if (block != null) {
                return new Position(block.head(), readOffset(height) + HistoryFormat.encodeBlock(block).length);
            }
        }
        return new Position(genesis, header.length);
    }

    /** Indexes the records that follow the last indexed one, up to {@code maxHeight} or the first damaged record. */
    private Position rebuildIndex(long maxHeight) throws IOException {
        Position position = findIndexedPosition(maxHeight);
        while (position.head().height() < maxHeight) {
            Block block = readBlockAt(position.endOffset());
            if (block == null || !block.isSuccessorOf(position.head())) {
                break;
            }
            writeOffset(block.head().height(), position.endOffset());
            position = new Position(block.head(), position.endOffset() + HistoryFormat.encodeBlock(block).length);
        }
        return position;
    }

    private long readOffset(long height) throws IOException {
        long offset = Records.readLong(index, (height - 1) * Long.BYTES);
        return offset < header.length ? -1 : offset;
    }

    private @Nullable Block readBlockAt(long offset) throws IOException {
        byte[] record = Records.readRecord(blocks, offset);
        return record == null ? null : Binary.decode(record, Block::readFrom);
    }

    /** Removes the blocks above {@code height}, which belong to another chain. The first call keeps a copy of the file. */
    public synchronized void cutAfter(long height) throws IOException {
        if (height >= head.height()) {
            return;
        }
        if (!hasForkedCopy) {
            Path copy = path.resolveSibling(FILE_NAME + ".forked");
            for (int number = 2; Files.exists(copy); number++) {
                copy = path.resolveSibling(FILE_NAME + ".forked-" + number);
            }
            LOGGER.warn("the stored blocks above {} are not in the log; the history is kept as {}", height, copy);
            Files.copy(path, copy);
            DurableFiles.syncPath(copy);
            hasForkedCopy = true;
        }
        truncateAfter(height);
        damagedHeights.tailSet(head.height(), false).clear();
        blocks.truncate(endOffset);
    }

    /** Makes the newest readable block at or below {@code maxHeight} the last indexed one. */
    private void truncateAfter(long maxHeight) throws IOException {
        Position position = rebuildIndex(maxHeight);
        head = position.head();
        endOffset = position.endOffset();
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
