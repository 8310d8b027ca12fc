package org.hopproof.node.prover;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.CommitmentTree;
import org.hopproof.core.commitment.Leaves;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.node.store.StoredCommitment;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of one network: its policy, its tree, and a precomputed entry for each neighbor. Thread-safe; readers
 * take no lock, and writers copy the entry table.
 *
 * <p>An entry is one array: the relation, the peer claim, and the complete opening. Any other subject gets an entry
 * when the budget first admits a question about it, and keeps it in later epochs, so that repeating the question costs
 * the same for every subject.
 */
public final class CommittedPolicy {
    static final int CLAIM_OFFSET = 1;
    static final int OPENING_OFFSET = CLAIM_OFFSET + PeerClaims.CLAIM_LENGTH;

    /** Limit on the entries of subjects that are not neighbors. The default budget admits 32 in 30 days. */
    private static final int MAX_EXTRA_ENTRY_COUNT = 1024;

    private static final Relation[] RELATIONS = Relation.values();

    private final int epoch;
    private final int leafCount;
    private final CommitmentTree tree;
    private final byte[] root;
    private final IntFunction<Relation> relations = this::getRelation;
    private volatile Policy policy;
    private volatile KeyDirectory directory;
    private volatile Int2ObjectOpenHashMap<byte[]> entries;
    private NetworkKeys keys;

    /**
     * Builds the tree. The providers and peers of {@code policy} must have indices below {@code leafCount}.
     *
     * @param previous an earlier epoch, whose subjects and pair secrets are carried over
     */
    CommittedPolicy(
            Policy policy,
            int epoch,
            int leafCount,
            byte[] seed,
            KeyDirectory directory,
            NetworkKeys keys,
            @Nullable CommittedPolicy previous) {
        this.policy = policy;
        this.epoch = epoch;
        this.leafCount = leafCount;
        this.directory = directory;
        this.keys = keys;
        IntStream subjects = IntStream.of(policy.getNeighbors());
        if (previous != null) {
            subjects = IntStream.concat(
                    subjects,
                    previous.entries
                            .keySet()
                            .intStream()
                            .filter(subject -> policy.getRelation(subject) == Relation.NONE)
                            .limit(MAX_EXTRA_ENTRY_COUNT));
        }
        int[] indices = findIndices(subjects);
        int openingLength = OpeningVerifier.getOpeningLength(leafCount);
        byte[] openings = new byte[indices.length * openingLength];
        tree = CommitmentTree.build(
                new Leaves(
                        policy.asn(),
                        epoch,
                        leafCount,
                        seed,
                        findIndices(IntStream.of(policy.providers())),
                        findIndices(IntStream.of(policy.peers()))),
                directory::getAsn,
                new CommitmentTree.OpeningBuffer(indices, openings, 0, openingLength));
        root = tree.getRoot();
        Int2ObjectOpenHashMap<byte[]> table = new Int2ObjectOpenHashMap<>(indices.length);
        for (int i = 0; i < indices.length; i++) {
            int subject = directory.getAsn(indices[i]);
            table.put(subject, createEntry(subject, openings, i * openingLength, previous));
        }
        entries = table;
    }

    private int[] findIndices(IntStream asns) {
        return asns.map(directory::findIndex)
                .filter(index -> index >= 0 && index < leafCount)
                .sorted()
                .toArray();
    }

    /** Returns the committed lists with the newest customers. */
    public Policy policy() {
        return policy;
    }

    public int getEpoch() {
        return epoch;
    }

    public int getLeafCount() {
        return leafCount;
    }

    public boolean hasRoot(byte[] expectedRoot) {
        return Arrays.equals(root, expectedRoot);
    }

    /** Returns a copy of the opening, which is empty if the subject was listed after this commitment. */
    public byte[] createOpening(int subjectIndex) {
        if (subjectIndex >= leafCount) {
            return new byte[0];
        }
        byte[] entry = findEntry(directory.getAsn(subjectIndex));
        return entry == null
                ? tree.createOpening(subjectIndex, directory::getAsn)
                : Arrays.copyOfRange(entry, OPENING_OFFSET, entry.length);
    }

    /** Returns the preimage of the subject's peer lock, or null if the subject is not a peer. */
    public byte @Nullable [] findPeerKey(int subjectIndex) {
        return tree.findPeerKey(subjectIndex);
    }

    /** Maps a subject to {@code PROVIDER}, {@code PEER} or, for customers too, {@code NONE}. */
    IntFunction<Relation> getRelations() {
        return relations;
    }

    private Relation getRelation(int subject) {
        byte[] entry = findEntry(subject);
        return entry == null ? Relation.NONE : RELATIONS[entry[0]];
    }

    /**
     * Returns whether the tree has a leaf for {@code subject}, and this host knows the subject's key if the querier
     * has seen an epoch of it. Without that key a peer claim would not open. Reads public data only.
     */
    boolean canAnswer(int subject, int subjectEpoch) {
        KeyDirectory known = directory;
        int index = known.findIndex(subject);
        return index >= 0 && index < leafCount && (subjectEpoch == 0 || known.isMember(index));
    }

    byte @Nullable [] findEntry(int subject) {
        return entries.get(subject);
    }

    StoredCommitment toStored() {
        return new StoredCommitment(policy, epoch, leafCount, tree.getLeaves().seed(), root);
    }

    /** Returns the entry of a subject that has a leaf, and computes it if necessary. Not for event loops. */
    synchronized byte[] computeEntry(int subject) {
        byte[] entry = findEntry(subject);
        if (entry == null) {
            entry = createEntry(subject, createOpening(directory.findIndex(subject)), 0, null);
            Int2ObjectOpenHashMap<byte[]> table = entries.clone();
            if (table.size()
                    >= policy.providers().length
                            + policy.peers().length
                            + policy.customers().length
                            + MAX_EXTRA_ENTRY_COUNT) {
                table.keySet().removeIf((int other) -> policy.getRelation(other) == Relation.NONE);
            }
            table.put(subject, entry);
            entries = table;
        }
        return entry;
    }

    /** Adopts a policy that differs only in its customers. */
    synchronized void replaceCustomers(Policy newPolicy) {
        Int2ObjectOpenHashMap<byte[]> table = entries.clone();
        for (int index : findIndices(IntStream.of(newPolicy.customers()))) {
            table.computeIfAbsent(
                    directory.getAsn(index), (int subject) -> createEntry(subject, createOpening(index), 0, null));
        }
        entries = table;
        policy = newPolicy;
    }

    /** Derives the secret again for each subject, peer or not, whose pair of agreement keys has changed. */
    synchronized void refreshKeys(KeyDirectory newDirectory, NetworkKeys newKeys) {
        if (newDirectory == directory) {
            return;
        }
        KeyDirectory oldDirectory = directory;
        keys = newKeys;
        Int2ObjectOpenHashMap<byte[]> table = entries.clone();
        table.int2ObjectEntrySet().forEach(row -> {
            if (!hasSameKeys(row.getIntKey(), oldDirectory, newDirectory)) {
                byte[] entry = row.getValue().clone();
                System.arraycopy(
                        deriveSecret(row.getIntKey(), newDirectory), 0, entry, CLAIM_OFFSET, PeerClaims.SECRET_LENGTH);
                row.setValue(entry);
            }
        });
        entries = table;
        directory = newDirectory;
    }

    private byte[] createEntry(int subject, byte[] openings, int openingOffset, @Nullable CommittedPolicy previous) {
        int openingLength = OpeningVerifier.getOpeningLength(leafCount);
        byte[] entry = new byte[OPENING_OFFSET + openingLength];
        System.arraycopy(openings, openingOffset, entry, OPENING_OFFSET, openingLength);
        Relation relation = policy.getRelation(subject);
        entry[0] = (byte) (relation == Relation.CUSTOMER ? Relation.NONE : relation).ordinal();

        byte[] peerKey = tree.findPeerKey(directory.findIndex(subject));
        byte[] secret = peerKey == null || previous == null ? null : previous.findPairSecret(subject, directory);
        System.arraycopy(
                secret == null ? deriveSecret(subject, directory) : secret,
                0,
                entry,
                CLAIM_OFFSET,
                PeerClaims.SECRET_LENGTH);
        if (peerKey != null) {
            System.arraycopy(peerKey, 0, entry, CLAIM_OFFSET + PeerClaims.SECRET_LENGTH, PeerClaims.KEY_LENGTH);
        }
        return entry;
    }

    private byte[] deriveSecret(int subject, KeyDirectory keyDirectory) {
        byte[] subjectKey = keyDirectory.getAgreementKey(subject);
        return hasPairSecret(subject, keyDirectory)
                ? keys.computeSharedSecret(subjectKey)
                : PeerClaims.deriveDecoySecret(
                        tree.getDecoyKey(), keyDirectory.getAgreementKey(policy.asn()), subjectKey);
    }

    /** Returns this epoch's X25519 secret for {@code subject}, if it is valid under {@code keyDirectory}. */
    private byte @Nullable [] findPairSecret(int subject, KeyDirectory keyDirectory) {
        byte[] entry = findEntry(subject);
        return entry != null && hasPairSecret(subject, directory) && hasSameKeys(subject, directory, keyDirectory)
                ? Arrays.copyOfRange(entry, CLAIM_OFFSET, CLAIM_OFFSET + PeerClaims.SECRET_LENGTH)
                : null;
    }

    private boolean hasPairSecret(int subject, KeyDirectory keyDirectory) {
        return policy.getRelation(subject) == Relation.PEER && keyDirectory.getAgreementKey(subject).length > 0;
    }

    private boolean hasSameKeys(int subject, KeyDirectory first, KeyDirectory second) {
        return Arrays.equals(first.getAgreementKey(subject), second.getAgreementKey(subject))
                && Arrays.equals(first.getAgreementKey(policy.asn()), second.getAgreementKey(policy.asn()));
    }
}
