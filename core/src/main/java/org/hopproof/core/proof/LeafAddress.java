package org.hopproof.core.proof;

import java.util.Objects;
import org.hopproof.core.crypto.Blake3Lanes;

/**
 * One subject's leaf in one commitment. Every value must come from the log and none from an answer: a prover that could
 * choose the shape, the leaf count or the index would have two leaves for a subject. Reusable and not thread-safe; a
 * batch copies the values.
 */
public final class LeafAddress {
    int network;
    int epoch;
    int shapeNumber;
    int leafCount;
    int subject;
    int position = TreeShape.NO_POSITION;
    byte[] roots = new byte[0];
    int rootOffset;
    private TreeShape shape = TreeShape.UNRANKED;

    /** Sets the commitment, whose root is at {@code rootOffset} in {@code roots}, and clears the subject. */
    public LeafAddress setTree(int network, int epoch, TreeShape shape, int leafCount, byte[] roots, int rootOffset) {
        Objects.checkFromIndexSize(rootOffset, Blake3Lanes.HASH_LENGTH, roots.length);
        this.network = network;
        this.epoch = epoch;
        this.shape = shape;
        this.leafCount = leafCount;
        this.roots = roots;
        this.rootOffset = rootOffset;
        shapeNumber = shape.getNumber();
        position = TreeShape.NO_POSITION;
        return this;
    }

    /** Sets the subject's ASN and directory index. The provider claim has the network itself as its subject. */
    public LeafAddress setSubject(int subject, int subjectIndex) {
        this.subject = subject;
        position = shape.findPosition(subjectIndex, leafCount);
        return this;
    }

    public void copyFrom(LeafAddress other) {
        network = other.network;
        epoch = other.epoch;
        shape = other.shape;
        shapeNumber = other.shapeNumber;
        leafCount = other.leafCount;
        subject = other.subject;
        position = other.position;
        roots = other.roots;
        rootOffset = other.rootOffset;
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

    public int getNetwork() {
        return network;
    }

    public int getSubject() {
        return subject;
    }

    /** Sets 8 message words of {@code lane} to the root. */
    public void loadRoot(Blake3Lanes lanes, int lane, int firstWord) {
        lanes.setMessageBytes(lane, firstWord, roots, rootOffset);
    }
}
