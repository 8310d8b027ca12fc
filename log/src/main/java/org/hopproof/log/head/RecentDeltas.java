package org.hopproof.log.head;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.wire.DirectoryUpdate;
import org.hopproof.net.Binary;
import org.jspecify.annotations.Nullable;

/**
 * The encoded deltas of the latest blocks, in one array, so that those after any height are one slice of it.
 *
 * <p>An instance is immutable and thread-safe. Its successor shares the arrays and writes only beyond this instance's
 * part of them, so blocks may be added only to the newest instance.
 */
public final class RecentDeltas {
    private static final int MAX_BYTE_COUNT = 16 << 20;
    private static final int MAX_BLOCK_COUNT = 1 << 17;

    /** A head of the chain, and the offset in {@link #bytes} of the delta that follows it. */
    private record Position(ChainHead head, int offset) {}

    private final byte[] bytes;
    private final Position[] positions;
    private final int blockCount;

    private RecentDeltas(byte[] bytes, Position[] positions, int blockCount) {
        this.bytes = bytes;
        this.positions = positions;
        this.blockCount = blockCount;
    }

    public static RecentDeltas createEmpty(ChainHead head) {
        return new RecentDeltas(new byte[0], new Position[] {new Position(head, 0)}, 0);
    }

    public RecentDeltas withBlocks(List<Block> blocks) {
        RecentDeltas result = this;
        for (Block block : blocks) {
            result = result.withBlock(block.toDelta(), block.head());
        }
        return result;
    }

    /** {@code head} is the one after {@code delta}. */
    public RecentDeltas withBlock(Block.Delta delta, ChainHead head) {
        byte[] encoded = Binary.encode(delta::writeTo);
        return reserveCapacity(encoded.length).withDelta(encoded, head);
    }

    /** Returns the height that the oldest delta follows. */
    public long getFirstHeight() {
        return positions[0].head().height();
    }

    public ChainHead getHead() {
        return positions[blockCount].head();
    }

    public boolean containsHead(ChainHead head) {
        long index = head.height() - getFirstHeight();
        return index >= 0
                && index <= blockCount
                && positions[(int) index].head().equals(head);
    }

    /**
     * Returns the deltas after {@code startHeight}, up to {@code endHeight} or the first that reaches {@code pageLength}
     * bytes. Returns null if {@code startHeight} is not among the heights here.
     */
    public @Nullable ByteBuf findPage(long startHeight, long endHeight, int pageLength) {
        if (startHeight < getFirstHeight() || startHeight > getHead().height()) {
            return null;
        }
        int end = (int) (startHeight - getFirstHeight());
        int startOffset = positions[end].offset();
        while (end < blockCount
                && getFirstHeight() + end < endHeight
                && positions[end].offset() - startOffset < pageLength) {
            end++;
        }
        return Unpooled.wrappedBuffer(bytes, startOffset, positions[end].offset() - startOffset);
    }

    private int getEndOffset() {
        return positions[blockCount].offset();
    }

    private RecentDeltas withDelta(byte[] delta, ChainHead head) {
        System.arraycopy(delta, 0, bytes, getEndOffset(), delta.length);
        positions[blockCount + 1] = new Position(head, getEndOffset() + delta.length);
        return new RecentDeltas(bytes, positions, blockCount + 1);
    }

    /** If an array is full, moves the blocks that are within the limits to new arrays of twice their size. */
    private RecentDeltas reserveCapacity(int deltaLength) {
        if (blockCount + 1 < positions.length && getEndOffset() + deltaLength <= bytes.length) {
            return this;
        }
        int first = Math.max(0, blockCount - MAX_BLOCK_COUNT);
        while (getEndOffset() - positions[first].offset() > MAX_BYTE_COUNT) {
            first++;
        }
        int startOffset = positions[first].offset();
        int keptLength = getEndOffset() - startOffset;
        byte[] newBytes = new byte[2 * (keptLength + deltaLength)];
        System.arraycopy(bytes, startOffset, newBytes, 0, keptLength);
        Position[] newPositions = new Position[2 * (blockCount - first + 1)];
        for (int index = first; index <= blockCount; index++) {
            newPositions[index - first] =
                    new Position(positions[index].head(), positions[index].offset() - startOffset);
        }
        return new RecentDeltas(newBytes, newPositions, blockCount - first);
    }

    /** Returns the deltas after {@code height}, or null if they are gone or exceed {@code maxLength} bytes. */
    public @Nullable DirectoryUpdate findUpdate(long height, long maxLength) {
        long firstHeight = getFirstHeight();
        if (height < firstHeight) {
            return null;
        }
        Position start = positions[(int) Math.min(blockCount, height - firstHeight)];
        int length = getEndOffset() - start.offset();
        return length > maxLength
                ? null
                : new DirectoryUpdate(
                        start.head(),
                        positions[blockCount].head(),
                        new byte[0],
                        Unpooled.wrappedBuffer(bytes, start.offset(), length));
    }
}
