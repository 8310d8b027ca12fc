package org.hopproof.core.proof;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A network with random neighbors, under a random shape. */
public record ExampleNetwork(TreeSpec spec, int[] rankedIndices) {
    /** ASNs cross the sign bit. */
    private static final int FIRST_ASN = Integer.MAX_VALUE - 50;

    public static int getAsn(int index) {
        return FIRST_ASN + 3 * index;
    }

    public static int findIndex(int asn) {
        return (asn - FIRST_ASN) / 3;
    }

    /** A fifth of the ASNs are providers, and a fifth are peers. */
    public static ExampleNetwork generate(int leafCount, int rankedCount, long seed) {
        Random random = new Random(seed);
        List<Integer> indices =
                new ArrayList<>(IntStream.range(0, leafCount).boxed().toList());
        Collections.shuffle(indices, random);
        int[] ranked =
                indices.stream().limit(rankedCount).mapToInt(Integer::intValue).toArray();
        TreeShape shape = rankedCount == 0
                ? TreeShape.UNRANKED
                : TreeShape.create(
                        1 + random.nextInt(9),
                        IntStream.of(ranked).map(ExampleNetwork::getAsn).toArray(),
                        ExampleNetwork::findIndex);
        int networkIndex = random.nextInt(leafCount);
        int[] relations = random.ints(leafCount, 0, 5).toArray();
        relations[networkIndex] = -1;
        byte[] treeSeed = new byte[TreeSpec.SEED_LENGTH];
        random.nextBytes(treeSeed);
        return new ExampleNetwork(
                new TreeSpec(
                        getAsn(networkIndex),
                        networkIndex,
                        1 + random.nextInt(1000),
                        shape,
                        leafCount,
                        treeSeed,
                        IntStream.range(0, leafCount)
                                .filter(index -> relations[index] == 0)
                                .toArray(),
                        IntStream.range(0, leafCount)
                                .filter(index -> relations[index] == 1)
                                .toArray(),
                        seed % 2 == 0),
                ranked);
    }

    public TieredTree buildTree() {
        return TieredTree.build(spec, ExampleNetwork::getAsn, TieredTree.SMALL_SUBTREE_HEIGHT);
    }

    public ReferenceTree buildReference() {
        IntStream claim = spec.excludesOutsideProviders() ? IntStream.of(spec.networkIndex()) : IntStream.empty();
        return new ReferenceTree(
                spec.network(),
                spec.epoch(),
                spec.shape().getNumber(),
                toAsns(IntStream.of(rankedIndices)),
                toAsns(IntStream.range(0, spec.leafCount())),
                spec.seed(),
                Set.copyOf(toAsns(IntStream.concat(IntStream.of(spec.providerIndices()), claim))),
                Set.copyOf(toAsns(IntStream.of(spec.peerIndices()))));
    }

    private static List<Integer> toAsns(IntStream indices) {
        return indices.map(ExampleNetwork::getAsn).boxed().collect(Collectors.toList());
    }
}
