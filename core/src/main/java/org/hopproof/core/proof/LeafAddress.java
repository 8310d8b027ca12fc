package org.hopproof.core.proof;

import org.hopproof.core.crypto.Blake3Lanes;

/**
 * One subject's leaf in one commitment. Every value must come from the log and none from an answer: a prover that could
 * choose the shape, the leaf count or the index would have two leaves for a subject. Reusable and not thread-safe; a
 * batch copies the values.
 *
 * <p>This class and the batches avoid storing references: in an old object, each such store costs G1 a memory fence.
 */
public final class LeafAddress {
    public static final int ROOT_LONG_COUNT = 4;

    int network;
    int epoch;
    int shapeNumber;
    int leafCount;
    int subject;
    int position = TreeShape.NO_POSITION;
    private long root0;
    private long root1;
    private long root2;
    private long root3;
    private TreeShape shape = TreeShape.UNRANKED;

    /** Sets the commitment, whose root is at {@code rootOffset} in {@code roots}, and clears the subject. */
    public LeafAddress setTree(int network, int epoch, TreeShape shape, int leafCount, byte[] roots, int rootOffset) {
        root0 = (long) Blake3Lanes.LONG.get(roots, rootOffset);
        root1 = (long) Blake3Lanes.LONG.get(roots, rootOffset + Long.BYTES);
        root2 = (long) Blake3Lanes.LONG.get(roots, rootOffset + 2 * Long.BYTES);
        root3 = (long) Blake3Lanes.LONG.get(roots, rootOffset + 3 * Long.BYTES);
        return setCommitment(network, epoch, shape, leafCount);
    }

    /** The same for a root that {@link #copyRoot} has written. */
    public LeafAddress setTree(int network, int epoch, TreeShape shape, int leafCount, long[] roots, int rootOffset) {
        root0 = roots[rootOffset];
        root1 = roots[rootOffset + 1];
        root2 = roots[rootOffset + 2];
        root3 = roots[rootOffset + 3];
        return setCommitment(network, epoch, shape, leafCount);
    }

    /** Writes {@code root} to {@link #ROOT_LONG_COUNT} elements of {@code target}. */
    public static void copyRoot(byte[] root, long[] target, int offset) {
        for (int index = 0; index < ROOT_LONG_COUNT; index++) {
            target[offset + index] = (long) Blake3Lanes.LONG.get(root, index * Long.BYTES);
        }
    }

    private LeafAddress setCommitment(int network, int epoch, TreeShape shape, int leafCount) {
        this.network = network;
        this.epoch = epoch;
        this.leafCount = leafCount;
        setShape(shape);
        position = TreeShape.NO_POSITION;
        return this;
    }

    /** Sets the subject's ASN and directory index. The provider claim has the network itself as its subject. */
    public LeafAddress setSubject(int subject, int subjectIndex) {
        this.subject = subject;
        position = shape.findPosition(subjectIndex, leafCount);
        return this;
    }

    /** Makes this an address without a leaf. */
    public LeafAddress clearSubject() {
        position = TreeShape.NO_POSITION;
        return this;
    }

    public void copyFrom(LeafAddress other) {
        network = other.network;
        epoch = other.epoch;
        setShape(other.shape);
        leafCount = other.leafCount;
        subject = other.subject;
        position = other.position;
        root0 = other.root0;
        root1 = other.root1;
        root2 = other.root2;
        root3 = other.root3;
    }

    private void setShape(TreeShape newShape) {
        if (shape != newShape) {
            shape = newShape;
            shapeNumber = newShape.getNumber();
        }
    }

    /** Returns false for a subject that was listed after the commitment, which only the provider claim covers. */
    public boolean hasLeaf() {
        return position != TreeShape.NO_POSITION;
    }

    /** Returns the length of the subject's proof, which is the prefix of the bundle entry that a lookup asks for. */
    public int getProofLength() {
        return Proofs.getLength(position);
    }

    public int getPaddedLength() {
        return Proofs.getPaddedLength(leafCount);
    }

    /** Loads fields from both ends of the object into the core's cache. The caller must keep the result. */
    public int prefetchFields() {
        return network + position;
    }

    public int getNetwork() {
        return network;
    }

    public int getEpoch() {
        return epoch;
    }

    public int getSubject() {
        return subject;
    }

    /** Sets 8 message words of {@code lane} to the root. */
    public void loadRoot(Blake3Lanes lanes, int lane, int firstWord) {
        lanes.setMessageLongs(lane, firstWord, root0, root1, root2, root3);
    }

    /** Returns whether the hash of {@code lane} is the root. */
    boolean matchesRoot(Blake3Lanes lanes, int lane) {
        return lanes.matchesOutput(lane, root0, root1, root2, root3);
    }
}
