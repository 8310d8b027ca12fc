package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.hopproof.core.crypto.Sha256;

/**
 * A SHA-256 tree over a table of immutable rows. A leaf covers {@link #FAN_OUT} rows, and a node as many hashes. The row
 * count fixes the shape and is written with the root, so leaves and nodes need no prefix. Not thread-safe.
 */
final class RowTree<T> {
    private static final int FAN_OUT = 8;

    private final BiConsumer<T, ByteBuf> rowWriter;
    private final Sha256 hasher = new Sha256();
    private final ByteBuf buffer = Unpooled.buffer();

    /** The concatenated hashes of each level, the leaves first. */
    private final List<byte[]> levels = new ArrayList<>();

    private Object[] previousRows = {};

    RowTree(BiConsumer<T, ByteBuf> rowWriter) {
        this.rowWriter = rowWriter;
    }

    /** Writes the count and the root of {@code rows}, which must not be modified afterwards. */
    void writeRoot(T[] rows, ByteBuf output) {
        output.writeInt(rows.length);
        if (rows.length == 0) {
            return;
        }
        BitSet changed = findChangedLeaves(rows);
        previousRows = rows;
        int count = countParents(rows.length);
        byte[] hashes = resizeLevel(0, count);
        for (int leaf = changed.nextSetBit(0); leaf >= 0; leaf = changed.nextSetBit(leaf + 1)) {
            buffer.clear();
            for (int index = leaf * FAN_OUT; index < Math.min(rows.length, (leaf + 1) * FAN_OUT); index++) {
                rowWriter.accept(rows[index], buffer);
            }
            hasher.hash(buffer.array(), buffer.arrayOffset(), buffer.writerIndex(), hashes, leaf * Sha256.LENGTH);
        }
        for (int level = 1; count > 1; level++) {
            byte[] children = hashes;
            BitSet parents = new BitSet();
            changed.stream().forEach(child -> parents.set(child / FAN_OUT));
            count = countParents(count);
            hashes = resizeLevel(level, count);
            for (int node = parents.nextSetBit(0); node >= 0; node = parents.nextSetBit(node + 1)) {
                int offset = node * FAN_OUT * Sha256.LENGTH;
                int length = Math.min(FAN_OUT * Sha256.LENGTH, children.length - offset);
                hasher.hash(children, offset, length, hashes, node * Sha256.LENGTH);
            }
            changed = parents;
        }
        output.writeBytes(hashes);
    }

    /** Compares references, so it reads no row. A table that has shrunk is hashed again as a whole. */
    @SuppressWarnings("ReferenceEquality")
    private BitSet findChangedLeaves(Object[] rows) {
        Object[] previous = previousRows;
        BitSet changed = new BitSet();
        int commonCount = previous.length <= rows.length ? previous.length : 0;
        if (rows != previous) {
            for (int index = 0; index < commonCount; index++) {
                if (rows[index] != previous[index]) {
                    changed.set(index / FAN_OUT);
                }
            }
        }
        if (commonCount < rows.length) {
            changed.set(commonCount / FAN_OUT, countParents(rows.length));
        }
        return changed;
    }

    private static int countParents(int count) {
        return (count + FAN_OUT - 1) / FAN_OUT;
    }

    private byte[] resizeLevel(int level, int count) {
        if (level == levels.size()) {
            levels.add(new byte[0]);
        }
        if (levels.get(level).length != count * Sha256.LENGTH) {
            levels.set(level, Arrays.copyOf(levels.get(level), count * Sha256.LENGTH));
        }
        return levels.get(level);
    }
}
