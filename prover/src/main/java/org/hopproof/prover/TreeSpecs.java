package org.hopproof.prover;

import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.state.proto.Commitment;

/** Derives the input of a tree from a record's policy and commitment. */
public final class TreeSpecs {
    public static final int FORMAT = 2;

    private TreeSpecs() {}

    /**
     * Returns whether {@code commitment} has this release's format, and {@code directory} its shape and leaves. One that
     * was imported, or lost in a forced recovery, may not.
     */
    public static boolean canBuildTree(Commitment commitment, Directory directory) {
        TreeShape shape = directory.findShape(commitment.getShape());
        return commitment.getFormat() == FORMAT
                && shape != null
                && shape.allowsLeafCount(commitment.getLeafCount())
                && commitment.getLeafCount() <= directory.getSize();
    }

    /** Neighbors that are unlisted, or listed after the commitment, have no leaf. Requires {@link #canBuildTree}. */
    public static TreeSpec createSpec(Policy policy, Commitment commitment, Directory directory) {
        TreeShape shape = directory.findShape(commitment.getShape());
        if (shape == null) {
            throw new BadInputException("the log has no shape " + commitment.getShape());
        }
        int leafCount = commitment.getLeafCount();
        return new TreeSpec(
                policy.asn(),
                directory.findIndex(policy.asn()),
                commitment.getEpoch(),
                shape,
                leafCount,
                commitment.getSeed().toByteArray(),
                findIndices(policy.providers(), leafCount, directory),
                findIndices(policy.peers(), leafCount, directory),
                commitment.getHasProviderClaim());
    }

    public static byte[] computeRoot(Policy policy, Commitment commitment, Directory directory) {
        return TieredTree.build(
                        createSpec(policy, commitment, directory), directory::getAsn, TieredTree.LARGE_SUBTREE_HEIGHT)
                .getRoot();
    }

    /** Returns the ascending directory indices of those {@code asns} that have a leaf. */
    static int[] findIndices(int[] asns, int leafCount, Directory directory) {
        return IntStream.of(asns)
                .map(directory::findIndex)
                .filter(index -> index >= 0 && index < leafCount)
                .sorted()
                .toArray();
    }
}
