package org.hopproof.log.replica;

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
 * part of them, so {@link #withBlocks} may be called only on the newest instance.
 */
final class RecentDeltas {
    private static final int MAX_BYTE_COUNT = 16 << 20;
    private static final int MAX_BLOCK_COUNT = 16_384;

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

    static RecentDeltas createEmpty(ChainHead head) {
        return new RecentDeltas(new byte[0], new Position[] {new Position(head, 0)}, 0);
    }

    RecentDeltas withBlocks(List<Block> blocks) {
        RecentDeltas result = this;
        for (Block block : blocks) {
            byte[] delta = Binary.encode(block.toDelta()::writeTo);
            result = result.reserveCapacity(delta.length).withDelta(delta, block.head());
        }
        return result;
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
    @Nullable
    DirectoryUpdate findUpdate(long height, long maxLength) {
        long firstHeight = positions[0].head().height();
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
