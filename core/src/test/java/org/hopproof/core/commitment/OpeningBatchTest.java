package org.hopproof.core.commitment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpeningBatchTest {
    private static final int NETWORK = 0xFA56_EA00;
    private static final int EPOCH = 7;
    private static final int ASN_BASE = 0x7FFF_FF00;

    private final Random random = new Random(1);
    private final List<CommitmentTree> trees =
            IntStream.of(1, 2, 3, 10, 82, 2500).mapToObj(this::buildTree).toList();

    private CommitmentTree buildTree(int leafCount) {
        byte[] seed = new byte[Leaves.SEED_LENGTH];
        random.nextBytes(seed);
        int[] providers = IntStream.range(0, leafCount).filter(i -> i % 2 == 0).toArray();
        return CommitmentTree.build(
                new Leaves(NETWORK, EPOCH, leafCount, seed, providers, new int[0]), index -> ASN_BASE + index);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, OpeningBatch.SCALAR_ONLY})
    void acceptsExactlyTheUnalteredOpeningsOfMixedTrees(int minVectorCount) {
        assertThat(OpeningBatch.getLaneCount()).isPositive();
        OpeningBatch batch = new OpeningBatch();
        for (int size = 0; size <= OpeningBatch.CAPACITY; size++) {
            long expectedMask = 0;
            for (int index = 0; index < size; index++) {
                boolean isAltered = random.nextBoolean();
                assertThat(addOpening(batch, isAltered ? random.nextInt(8) : -1))
                        .isEqualTo(index);
                expectedMask |= isAltered ? 0 : 1L << index;
            }
            assertThat(batch.verifyOpenings(minVectorCount)).isEqualTo(expectedMask);
            assertThat(batch.getSize()).isZero();
        }
    }

    private int addOpening(OpeningBatch batch, int alteredField) {
        CommitmentTree tree = trees.get(random.nextInt(trees.size()));
        int leafCount = tree.getLeaves().leafCount();
        int index = random.nextInt(leafCount);
        byte[] opening = tree.createOpening(index, leaf -> ASN_BASE + leaf);
        byte[] root = tree.getRoot().clone();
        byte[] alteredBytes = alteredField == 0 ? root : alteredField == 1 || alteredField == 2 ? opening : new byte[1];
        alteredBytes[random.nextInt(alteredBytes.length)] ^= (byte) (1 << random.nextInt(8));
        int offset = random.nextInt(9);
        byte[] buffer = new byte[offset + opening.length];
        System.arraycopy(opening, 0, buffer, offset, opening.length);
        return batch.addOpening(
                alteredField == 3 ? NETWORK + 1 : NETWORK,
                alteredField == 4 ? EPOCH + 1 : EPOCH,
                alteredField == 5 ? ASN_BASE + index + 1 : ASN_BASE + index,
                alteredField == 6 ? index + 1 : index,
                leafCount,
                root,
                buffer,
                offset,
                alteredField == 7 ? opening.length - 1 : opening.length);
    }
}
