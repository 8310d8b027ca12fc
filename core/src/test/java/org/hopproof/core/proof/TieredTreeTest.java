package org.hopproof.core.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.hopproof.core.proof.ExampleNetwork.getAsn;

import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector.Mode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TieredTreeTest {
    private static final int[] NONE = {};

    /** Shared between cases, so that each one meets the stale data of another tree. */
    private static final SubtreeHasher[] HASHERS = {new SubtreeHasher(Mode.SCALAR), new SubtreeHasher(Mode.VECTOR)};

    @ParameterizedTest
    @CsvSource({
        "1,0",
        "1,1",
        "2,0",
        "3,2",
        "5,5",
        "15,7",
        "16,16",
        "17,9",
        "33,31",
        "129,128",
        "200,129",
        "511,130",
        "512,0",
        "513,513",
        "1025,641",
        "1200,1152",
        "1537,1153",
        "9400,9344"
    })
    void rootAndProofsMatchTheReference(int leafCount, int rankedCount) {
        ExampleNetwork network = ExampleNetwork.generate(leafCount, rankedCount, leafCount);
        ReferenceTree reference = network.buildReference();
        int[] subjects = IntStream.range(0, leafCount).toArray();
        for (SubtreeHasher hasher : HASHERS) {
            for (int height : leafCount < 40 ? new int[] {0, 1, 2, 9} : new int[] {5, 9}) {
                TieredTree tree;
                byte[][] proofs;
                synchronized (hasher) {
                    tree = new TieredTree(network.spec(), ExampleNetwork::getAsn, height, hasher);
                    proofs = tree.createProofs(subjects, ExampleNetwork::getAsn, hasher, false);
                    assertThat(tree.createProofs(subjects, ExampleNetwork::getAsn, hasher, true))
                            .isDeepEqualTo(proofs);
                }
                assertThat(tree.getRoot()).isEqualTo(reference.getRoot());
                for (int subject : subjects) {
                    assertThat(proofs[subject])
                            .isEqualTo(
                                    Arrays.copyOf(reference.createProof(getAsn(subject)), reference.getPaddedLength()));
                }
            }
        }
    }

    @Test
    void leafCheckRejectsAChangedRelationOrLock() {
        TreeSpec spec = ExampleNetwork.generate(200, 129, 1).spec();
        TieredTree tree = TieredTree.build(spec, ExampleNetwork::getAsn, TieredTree.SMALL_SUBTREE_HEIGHT);
        for (int subject : new int[] {spec.providerIndices()[0], spec.peerIndices()[0]}) {
            byte[] proof = tree.createProof(subject, ExampleNetwork::getAsn);
            tree.checkLeaf(subject, proof);

            proof[Proofs.isProvider(proof, 0) ? 0 : Proofs.SIBLINGS_OFFSET - 1] ^= 1;
            assertThatIllegalStateException().isThrownBy(() -> tree.checkLeaf(subject, proof));
        }
    }

    @Test
    void randomSizesMatchTheReference() {
        Random random = new Random(1);
        for (int seed = 0; seed < 40; seed++) {
            int leafCount = 1 + random.nextInt(1 << random.nextInt(12));
            ExampleNetwork network = ExampleNetwork.generate(leafCount, random.nextInt(leafCount + 1), seed);
            ReferenceTree reference = network.buildReference();
            TieredTree tree = network.buildTree();
            int subject = random.nextInt(leafCount);
            assertThat(tree.getRoot()).isEqualTo(reference.getRoot());
            assertThat(tree.getDecoyKey()).isEqualTo(reference.getDecoyKey());
            assertThat(tree.createProof(subject, ExampleNetwork::getAsn))
                    .startsWith(reference.createProof(getAsn(subject)));
        }
    }

    @Test
    void onlyAPeersOwnKeyOpensItsSecret() {
        ExampleNetwork network = ExampleNetwork.generate(200, 150, 1);
        TieredTree tree = network.buildTree();
        ReferenceTree reference = network.buildReference();
        PeerLocks locks = new PeerLocks();
        byte[] firstKey = tree.findPeerKey(network.spec().peerIndices()[0]);
        for (int subject = 0; subject < 200; subject++) {
            boolean isPeer = Arrays.binarySearch(network.spec().peerIndices(), subject) >= 0;
            byte[] proof = tree.createProof(subject, ExampleNetwork::getAsn);
            byte[] streamBytes = reference.getPeerKey(getAsn(subject));
            LeafAddress address = tree.createAddress().setSubject(getAsn(subject), subject);
            assertThat(tree.findPeerKey(subject)).isEqualTo(isPeer ? streamBytes : null);
            assertThat(locks.verifyPeerKey(address, proof, Proofs.SECRET_OFFSET, streamBytes, 0))
                    .isEqualTo(isPeer);
            assertThat(locks.verifyPeerKey(address, proof, Proofs.SECRET_OFFSET, firstKey, 0))
                    .isEqualTo(subject == network.spec().peerIndices()[0]);
        }
    }

    @Test
    void treesOfOneSeedShareNoSecret() {
        TreeShape shape = TreeShape.create(1, NONE, ExampleNetwork::findIndex);
        byte[] seed = new byte[TreeSpec.SEED_LENGTH];
        Set<String> secrets = new HashSet<>();
        for (TreeSpec spec : new TreeSpec[] {
            new TreeSpec(1, 0, 1, TreeShape.UNRANKED, 30, seed, NONE, NONE, false),
            new TreeSpec(2, 0, 1, TreeShape.UNRANKED, 30, seed, NONE, NONE, false),
            new TreeSpec(1, 0, 2, TreeShape.UNRANKED, 30, seed, NONE, NONE, false),
            new TreeSpec(1, 0, 1, shape, 30, seed, NONE, NONE, false),
            new TreeSpec(1, 0, 1, TreeShape.UNRANKED, 31, seed, NONE, NONE, false)
        }) {
            TieredTree tree = TieredTree.build(spec, ExampleNetwork::getAsn, 5);
            for (byte[] proof : tree.createProofs(IntStream.range(0, 30).toArray(), ExampleNetwork::getAsn)) {
                secrets.add(HexFormat.of().formatHex(proof, Proofs.SECRET_OFFSET, Proofs.SIBLINGS_OFFSET));
            }
        }
        assertThat(secrets).hasSize(5 * 30);
    }

    @Test
    void invalidInputsAreRefused() {
        TreeShape shape = TreeShape.create(1, new int[] {getAsn(9)}, ExampleNetwork::findIndex);
        byte[] seed = new byte[TreeSpec.SEED_LENGTH];
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new TreeSpec(1, 0, 1, shape, 9, seed, NONE, NONE, false))
                .withMessageContaining("does not allow leafCount 9");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new TreeSpec(1, 10, 1, shape, 10, seed, NONE, NONE, false))
                .withMessageContaining("networkIndex 10");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new TreeSpec(1, 0, 1, shape, 10, new byte[16], NONE, NONE, false));
        for (int[] indices : new int[][] {{0}, {10}, {-1}, {2, 2}, {3, 2}, {5}}) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> new TreeSpec(1, 0, 1, shape, 10, seed, indices, new int[] {5}, false));
        }
        TieredTree tree =
                TieredTree.build(new TreeSpec(1, 0, 1, shape, 10, seed, NONE, NONE, false), ExampleNetwork::getAsn, 5);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> tree.createProof(10, ExampleNetwork::getAsn))
                .withMessageContaining("subjectIndex 10");
    }
}
