package org.hopproof.log.directory;

import java.util.Arrays;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.TreeShape;

/**
 * All that a proof check needs of each network, in one row: root, ASN, epoch, leaf count and shape. A cold verifier reads the
 * row of a network that is in no cache. Rows are in pages, so a new directory copies only the pages that change. Not
 * modified once a directory has it.
 */
final class CommitmentRows {
    static final CommitmentRows EMPTY = new CommitmentRows(new long[0][]);

    private static final int ROOT = 0;

    // Each has two ints.
    private static final int ASN_AND_EPOCH = ROOT + LeafAddress.ROOT_LONG_COUNT;
    private static final int SHAPE_AND_LEAF_COUNT = ASN_AND_EPOCH + 1;

    private static final int ROW_LENGTH = SHAPE_AND_LEAF_COUNT + 1;
    private static final int PAGE_SHIFT = 8;

    private final long[][] pages;

    private CommitmentRows(long[][] pages) {
        this.pages = pages;
    }

    /** Returns a copy for {@code size} networks, in which {@code networks} replaces the rows at {@code changedIndexes}. */
    CommitmentRows withRows(NetworkRecord[] networks, int[] changedIndexes) {
        if (changedIndexes.length == 0) {
            return this;
        }
        long[][] copy = Arrays.copyOf(pages, ((networks.length - 1) >> PAGE_SHIFT) + 1);
        for (int index : changedIndexes) {
            int pageIndex = index >> PAGE_SHIFT;
            if (copy[pageIndex] == null) {
                copy[pageIndex] = new long[ROW_LENGTH << PAGE_SHIFT];
            } else if (pageIndex < pages.length && copy[pageIndex] == pages[pageIndex]) {
                copy[pageIndex] = pages[pageIndex].clone();
            }
            writeRow(copy[pageIndex], getOffset(index), networks[index]);
        }
        return new CommitmentRows(copy);
    }

    private static void writeRow(long[] page, int offset, NetworkRecord network) {
        int epoch = network.getUsableEpoch();
        LeafAddress.copyRoot(Arrays.copyOf(network.root(), NetworkRecord.ROOT_LENGTH), page, offset + ROOT);
        page[offset + ASN_AND_EPOCH] = (long) network.asn() << 32 | Integer.toUnsignedLong(epoch);
        page[offset + SHAPE_AND_LEAF_COUNT] =
                (long) network.shapeNumber() << 32 | (epoch == 0 ? 0 : network.leafCount());
    }

    /** Returns 0 for a network without a current epoch. */
    int getLeafCount(int index) {
        return (int) pages[index >> PAGE_SHIFT][getOffset(index) + SHAPE_AND_LEAF_COUNT];
    }

    int prefetchRow(int index) {
        long[] page = pages[index >> PAGE_SHIFT];
        return (int) (page[getOffset(index)] + page[getOffset(index) + ROW_LENGTH - 1]);
    }

    LeafAddress locateLeaf(int index, int subject, int subjectIndex, ShapeTable shapes, LeafAddress address) {
        long[] page = pages[index >> PAGE_SHIFT];
        int offset = getOffset(index);
        long shapeAndLeafCount = page[offset + SHAPE_AND_LEAF_COUNT];
        long asnAndEpoch = page[offset + ASN_AND_EPOCH];
        TreeShape shape = shapes.findShape((int) (shapeAndLeafCount >> 32));
        return shape == null
                ? address.clearSubject()
                : address.setTree(
                                (int) (asnAndEpoch >> 32),
                                (int) asnAndEpoch,
                                shape,
                                (int) shapeAndLeafCount,
                                page,
                                offset + ROOT)
                        .setSubject(subject, subjectIndex);
    }

    private static int getOffset(int index) {
        return (index & (1 << PAGE_SHIFT) - 1) * ROW_LENGTH;
    }
}
