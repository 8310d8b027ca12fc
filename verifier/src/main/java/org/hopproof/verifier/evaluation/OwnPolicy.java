package org.hopproof.verifier.evaluation;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntFunction;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.log.directory.Directory;
import org.jspecify.annotations.Nullable;

/** A verifier's own current commitment, which decides the hop to the verifier. Thread-safe. */
public final class OwnPolicy {
    /** One commitment with its neighbors in a hash table. Immutable. */
    public static final class Snapshot {
        private static final Relation[] RELATIONS = Relation.values();
        private static final int HAS_LEAF = 4;

        private final OwnCommitment committed;
        private final Policy policy;
        private final Int2IntOpenHashMap neighborCodes;

        private Snapshot(OwnCommitment committed, Directory directory) {
            this.committed = committed;
            policy = committed.policy();
            int[] neighbors = policy.getNeighbors();
            neighborCodes = new Int2IntOpenHashMap(neighbors.length, 0.4f);
            for (int neighbor : neighbors) {
                int relation = policy.getRelation(neighbor).ordinal();
                neighborCodes.put(neighbor, relation | getLeafCode(neighbor, directory));
            }
        }

        public Policy getPolicy() {
            return policy;
        }

        public int getEpoch() {
            return committed.getEpoch();
        }

        /** Returns a code for {@link #getRelation} and {@link #hasLeaf}. */
        int getNeighborCode(int neighbor, Directory directory) {
            int code = neighborCodes.get(neighbor);
            return code != 0 ? code : getLeafCode(neighbor, directory);
        }

        static Relation getRelation(int neighborCode) {
            return RELATIONS[neighborCode & HAS_LEAF - 1];
        }

        static boolean hasLeaf(int neighborCode) {
            return (neighborCode & HAS_LEAF) != 0;
        }

        boolean excludesOutsideProviders() {
            return committed.excludesOutsideProviders();
        }

        /** Returns the proof of the leaf of {@code subject}. */
        Evidence createProof(int subject, Directory directory) {
            int index = directory.findIndex(subject);
            return new Evidence(
                    getPolicy().asn(),
                    getEpoch(),
                    subject,
                    committed.createOpening(index),
                    committed.findPeerKey(index));
        }

        private int getLeafCode(int neighbor, Directory directory) {
            int index = directory.findIndex(neighbor);
            return index >= 0 && index < committed.getLeafCount() ? HAS_LEAF : 0;
        }
    }

    private final int asn;
    private final IntFunction<@Nullable OwnCommitment> commitmentsByEpoch;

    // Caches. A race only repeats their computation.
    private int directoryIndex = -1;
    private volatile @Nullable Snapshot snapshot;

    public OwnPolicy(int asn, IntFunction<@Nullable OwnCommitment> commitmentsByEpoch) {
        this.asn = asn;
        this.commitmentsByEpoch = commitmentsByEpoch;
    }

    /** Returns the commitment that {@code directory} shows as current, or null when the node cannot open it. */
    @SuppressWarnings("ReferenceEquality")
    public @Nullable Snapshot findSnapshot(Directory directory) {
        int index = directoryIndex;
        if (index < 0 || index >= directory.getSize()) {
            index = directory.findIndex(asn);
            if (index < 0) {
                return null;
            }
            directoryIndex = index;
        }
        int epoch = directory.getEpoch(index);
        OwnCommitment committed = epoch == 0 ? null : commitmentsByEpoch.apply(epoch);
        Snapshot current = snapshot;
        // A change of the customers replaces the policy within its commitment.
        if (current != null && current.committed == committed && current.policy == committed.policy()) {
            return current;
        }
        // A saved tree may have lost its epoch to another commit.
        if (committed == null || !committed.hasRoot(directory.getRoot(index))) {
            return null;
        }
        current = new Snapshot(committed, directory);
        snapshot = current;
        return current;
    }
}
