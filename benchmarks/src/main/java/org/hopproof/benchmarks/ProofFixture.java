package org.hopproof.benchmarks;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.core.sealed.AnswerSealer;
import org.hopproof.core.sealed.TokenKind;

/** Valid answers in a directory of the real topology's size. */
final class ProofFixture {
    static final int LEAF_COUNT = 78_643;
    static final int EPOCH = 7;

    /** The ASN at directory index {@code i} is {@code i + 1}, and the ranks are spread over the directory. */
    static final TreeShape SHAPE = TreeShape.create(
            1,
            IntStream.range(0, TreeShape.MAX_RANKED_COUNT)
                    .map(rank -> getAsn(getRankedIndex(rank)))
                    .toArray(),
            asn -> asn - 1);

    private static final int ANSWERS_PER_TREE = 16;

    /** The answer about one subject. {@code live} is the proof of a live reply. */
    record Proof(byte[] root, byte[] sealed, byte[] live) {}

    record Answer(int prover, int subjectIndex, long firstHalf, long secondHalf, Proof proof) {}

    private ProofFixture() {}

    static int getAsn(int index) {
        return index + 1;
    }

    /** Adjacent answers have different provers. One in 64 is about a peer. */
    static Answer[] createAnswers(int count) {
        Random random = new Random(1);
        Answer[] answers = new Answer[count];
        int treeCount = count / ANSWERS_PER_TREE;
        for (int tree = 0; tree < treeCount; tree++) {
            int[] subjects = IntStream.generate(() -> drawSubjectIndex(random))
                    .distinct()
                    .limit(ANSWERS_PER_TREE)
                    .toArray();
            TreeSpec spec = createSpec(8 * tree + 1, subjects, tree % 4 == 0 ? 1 : 0, random);
            TieredTree builtTree = TieredTree.build(spec, ProofFixture::getAsn, TieredTree.LARGE_SUBTREE_HEIGHT);
            for (int index = 0; index < ANSWERS_PER_TREE; index++) {
                AnswerSealer.Request request = new AnswerSealer.Request(
                        subjects[index], TokenKind.LINK, random.nextLong() >>> 8, random.nextLong() >>> 8);
                answers[index * treeCount + tree] = new Answer(
                        spec.network(),
                        subjects[index],
                        request.firstHalf(),
                        request.secondHalf(),
                        createProof(builtTree, request));
            }
        }
        return answers;
    }

    /** The first {@code peerCount} neighbors are peers, and the others providers. */
    static TreeSpec createSpec(int networkIndex, int[] neighborIndices, int peerCount, Random random) {
        byte[] seed = new byte[TreeSpec.SEED_LENGTH];
        random.nextBytes(seed);
        return new TreeSpec(
                getAsn(networkIndex),
                networkIndex,
                EPOCH,
                SHAPE,
                LEAF_COUNT,
                seed,
                IntStream.of(neighborIndices).skip(peerCount).sorted().toArray(),
                IntStream.of(neighborIndices).limit(peerCount).sorted().toArray(),
                false);
    }

    /** The tiers have the shares that {@link ProofSizeBenchmark} measures on the real topology. */
    private static int drawSubjectIndex(Random random) {
        int percentile = random.nextInt(100);
        if (percentile < 42) {
            return getRankedIndex(random.nextInt(128));
        } else if (percentile < 76) {
            return getRankedIndex(128 + random.nextInt(1024));
        } else if (percentile < 98) {
            return getRankedIndex(128 + 1024 + random.nextInt(8192));
        }
        return getRankedIndex(random.nextInt(TreeShape.MAX_RANKED_COUNT)) + 2;
    }

    private static int getRankedIndex(int rank) {
        return 8 * (rank * 4099 % TreeShape.MAX_RANKED_COUNT);
    }

    private static Proof createProof(TieredTree tree, AnswerSealer.Request request) {
        int index = request.subjectIndex();
        byte[] entry = new AnswerSealer(LaneSelector.Mode.AUTOMATIC)
                .sealAnswers(tree, ProofFixture::getAsn, List.of(request))
                .get(0)
                .ciphertext();
        int prefixLength = tree.createAddress().setSubject(getAsn(index), index).getProofLength();
        return new Proof(
                tree.getRoot(), Arrays.copyOf(entry, prefixLength), tree.createProof(index, ProofFixture::getAsn));
    }
}
