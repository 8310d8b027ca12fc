package org.hopproof.prover;

import java.util.BitSet;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.log.directory.Directory;

/**
 * The part of the directory that trees and peer claims depend on: the ASN order, the shapes and the agreement keys. It is replaced
 * only when that part changes, so the provers of a host share one snapshot. Thread-safe.
 */
final class KeyDirectory {
    /** A host of more networks stores a sixteenth as much of each tree, and recomputes 16 times as much for a proof. */
    private static final int MAX_SMALL_SUBTREE_NETWORK_COUNT = 512;

    /** Any directory with this part; the newest, so that no earlier one stays in memory. A thread may read either. */
    private Directory directory;

    private final int hostedNetworkCount;
    private final BitSet members = new BitSet();

    KeyDirectory(Directory directory, int hostedNetworkCount) {
        this.hostedNetworkCount = hostedNetworkCount;
        this.directory = directory;
        for (int index = 0; index < directory.getSize(); index++) {
            members.set(index, directory.isMember(index));
        }
    }

    /** Returns this object if {@code newer} has the same ASNs, shapes and agreement keys. */
    KeyDirectory update(Directory newer) {
        boolean isSame = newer.hasSameAgreementKeys(directory) && newer.hasSameShapes(directory);
        directory = isSame ? newer : directory;
        return isSame ? this : new KeyDirectory(newer, hostedNetworkCount);
    }

    int getSubtreeHeight() {
        return hostedNetworkCount <= MAX_SMALL_SUBTREE_NETWORK_COUNT
                ? TieredTree.SMALL_SUBTREE_HEIGHT
                : TieredTree.LARGE_SUBTREE_HEIGHT;
    }

    Directory getDirectory() {
        return directory;
    }

    int getSize() {
        return directory.getSize();
    }

    int findIndex(int asn) {
        return directory.findIndex(asn);
    }

    int getAsn(int index) {
        return directory.getAsn(index);
    }

    boolean isMember(int index) {
        return members.get(index);
    }

    /** Returns the public agreement key of a listed ASN, which is empty for a non-member. */
    byte[] getAgreementKey(int asn) {
        return directory.getAgreementKey(directory.findIndex(asn));
    }
}
