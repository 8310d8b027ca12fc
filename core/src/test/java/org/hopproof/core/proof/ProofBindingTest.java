package org.hopproof.core.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.core.proof.ExampleNetwork.getAsn;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector.Mode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One root must prove only one answer about a subject. */
class ProofBindingTest {
    private static final int LEAF_COUNT = 200;

    private final ExampleNetwork network = ExampleNetwork.generate(LEAF_COUNT, 150, 2);
    private final TreeSpec spec = network.spec();
    private final TieredTree tree = network.buildTree();
    private final ProofBatch batch = new ProofBatch(Mode.SCALAR);

    private boolean verifyProof(LeafAddress address, byte[] proof) {
        batch.addProof(address, true, proof, 0, proof.length);
        return batch.verifyProofs() == 1;
    }

    private LeafAddress createAddress(int subject) {
        return tree.createAddress().setSubject(getAsn(subject), subject);
    }

    private byte[] createProof(int subject) {
        return Arrays.copyOf(
                tree.createProof(subject, ExampleNetwork::getAsn),
                createAddress(subject).getProofLength());
    }

    /** A ranked provider's slot in tier 3 is a real leaf under the same root, and it holds {@code not_provider}. */
    @Test
    void theUnusedLeafOfARankedProviderProvesNothing() {
        int provider = IntStream.of(network.rankedIndices())
                .filter(index -> Arrays.binarySearch(spec.providerIndices(), index) >= 0)
                .findFirst()
                .orElseThrow();
        int unusedPosition = TreeShape.UNRANKED.findPosition(provider, LEAF_COUNT);
        byte[] secondProof = network.buildReference().createProofAt(getAsn(provider), unusedPosition);
        assertThat(Proofs.isProvider(createProof(provider), 0)).isTrue();
        assertThat(Proofs.isProvider(secondProof, 0)).isFalse();

        LeafAddress address = createAddress(provider);
        assertThat(verifyProof(address, createProof(provider))).isTrue();
        assertThat(verifyProof(address, secondProof)).isFalse();
        assertThat(verifyProof(address, Arrays.copyOf(secondProof, address.getProofLength())))
                .isFalse();

        // Nor under another shape, in which that slot is the subject's leaf.
        assertThat(verifyProof(createAddress(provider, TreeShape.UNRANKED), secondProof))
                .isFalse();

        // The control: the proof is valid for a verifier that takes the number without the log's list.
        TreeShape forgedShape = TreeShape.create(spec.shape().getNumber(), new int[0], ExampleNetwork::findIndex);
        assertThat(verifyProof(createAddress(provider, forgedShape), secondProof))
                .isTrue();
    }

    private LeafAddress createAddress(int subject, TreeShape shape) {
        return new LeafAddress()
                .setTree(spec.network(), spec.epoch(), shape, LEAF_COUNT, tree.getRoot(), 0)
                .setSubject(getAsn(subject), subject);
    }

    @Test
    void aProofIsValidForNoOtherSubjectOrIndex() {
        int subject = network.rankedIndices()[0];
        byte[] proof = createProof(subject);
        for (int other = 0; other < LEAF_COUNT; other++) {
            assertThat(verifyProof(createAddress(other), proof)).isEqualTo(other == subject);
            assertThat(verifyProof(tree.createAddress().setSubject(getAsn(other), subject), proof))
                    .isEqualTo(other == subject);
            assertThat(verifyProof(tree.createAddress().setSubject(getAsn(subject), other), proof))
                    .isEqualTo(other == subject);
        }
    }

    @Test
    void aProofIsValidForNoOtherCommitment() {
        int subject = network.rankedIndices()[0];
        byte[] root = tree.getRoot();
        TreeShape shape = spec.shape();
        TreeShape renumbered = TreeShape.decode(shape.getNumber() + 1, shape.encodeAsns(), ExampleNetwork::findIndex);
        List<LeafAddress> addresses = List.of(
                new LeafAddress().setTree(spec.network() + 1, spec.epoch(), shape, LEAF_COUNT, root, 0),
                new LeafAddress().setTree(spec.network(), spec.epoch() + 1, shape, LEAF_COUNT, root, 0),
                new LeafAddress().setTree(spec.network(), spec.epoch(), renumbered, LEAF_COUNT, root, 0),
                new LeafAddress().setTree(spec.network(), spec.epoch(), shape, LEAF_COUNT + 1, root, 0));
        for (LeafAddress address : addresses) {
            assertThat(verifyProof(address.setSubject(getAsn(subject), subject), createProof(subject)))
                    .isFalse();
        }
        for (int index = 0; index < root.length; index++) {
            root[index] ^= 1;
            LeafAddress address = new LeafAddress().setTree(spec.network(), spec.epoch(), shape, LEAF_COUNT, root, 0);
            assertThat(verifyProof(address.setSubject(getAsn(subject), subject), createProof(subject)))
                    .isFalse();
            root[index] ^= 1;
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SCALAR", "VECTOR"})
    void everyBitOfAProofIsBound(Mode mode) {
        ProofBatch modeBatch = new ProofBatch(mode);
        int subject = spec.providerIndices()[0];
        byte[] proof = createProof(subject);
        for (int offset = 0; offset < proof.length; offset++) {
            for (int bit = 0; bit <= Byte.SIZE; bit++) {
                byte[] altered = proof.clone();
                altered[offset] ^= (byte) (1 << bit);
                modeBatch.addProof(createAddress(subject), true, altered, 0, altered.length);
            }
            assertThat(modeBatch.verifyProofs()).isEqualTo(1L << Byte.SIZE);
        }
    }

    @Test
    void noOtherTypeByteIsValid() {
        for (int subject : new int[] {spec.providerIndices()[0], spec.peerIndices()[0]}) {
            byte[] proof = createProof(subject);
            byte expectedType = proof[0];
            for (int type = 0; type < 256; type++) {
                proof[0] = (byte) type;
                assertThat(verifyProof(createAddress(subject), proof)).isEqualTo(type == expectedType);
            }
        }
    }

    @Test
    void theProviderClaimCoversLaterListings() {
        assertThat(createAddress(LEAF_COUNT).hasLeaf()).isFalse();
        assertThat(verifyProof(createAddress(LEAF_COUNT), createProof(0))).isFalse();
        for (int seed = 0; seed < 2; seed++) {
            TieredTree claimTree = ExampleNetwork.generate(20, 5, seed).buildTree();
            int ownIndex = claimTree.getSpec().networkIndex();
            LeafAddress address = claimTree.createAddress().setSubject(getAsn(ownIndex), ownIndex);
            byte[] proof =
                    Arrays.copyOf(claimTree.createProof(ownIndex, ExampleNetwork::getAsn), address.getProofLength());
            assertThat(verifyProof(address, proof)).isTrue();
            assertThat(Proofs.isProvider(proof, 0)).isEqualTo(seed == 0);
        }
    }
}
