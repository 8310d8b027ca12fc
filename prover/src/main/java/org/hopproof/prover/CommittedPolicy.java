package org.hopproof.prover;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.crypto.ConstantTime;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.sealed.AnswerSealer;
import org.hopproof.core.sealed.LookupToken;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.state.proto.Commitment;
import org.hopproof.prover.state.proto.LookupEntry;
import org.hopproof.transport.Question;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of one network: its policy, its tree, and a precomputed entry for each neighbor. Thread-safe; readers
 * take no lock, and writers copy the entry table.
 *
 * <p>An entry is one array: the peer claim, or a provider's lookup token, and the padded proof. {@link #findEntry} shows by its timing whether the
 * subject is a neighbor, so it is only for a querier that knows. {@link #computeEntry} does the same work for all but providers, which
 * their answer identifies.
 */
public final class CommittedPolicy implements OwnCommitment {
    static final int OPENING_OFFSET = PeerClaims.CLAIM_LENGTH;

    private static final ThreadLocal<AnswerSealer> SEALER =
            ThreadLocal.withInitial(() -> new AnswerSealer(LaneSelector.Mode.AUTOMATIC));

    /**
     * All that depends on the agreement keys, replaced in one step for every relation.
     *
     * @param peerClaims the claim of each peer in the order of its leaf, followed by one unused claim
     */
    private record KeyedClaims(KeyDirectory directory, NetworkKeys keys, byte[] peerClaims) {
        /** A host learns a rotation from the directory and from the record, and a build may come between the two. */
        @SuppressWarnings("ReferenceEquality")
        boolean hasKeys(NetworkKeys other) {
            return keys == other || Arrays.equals(keys.toBytes(), other.toBytes());
        }
    }

    private final int epoch;
    private final int leafCount;
    private final TieredTree tree;
    private final byte[] root;
    private final byte[] decoyKey;
    private final Commitment commitment;
    private volatile Policy policy;
    private volatile KeyDirectory directory;
    private volatile KeyedClaims keyedClaims;
    private volatile Int2ObjectOpenHashMap<byte[]> entries;

    /**
     * Builds the tree, which {@link TreeSpecs#canBuildTree} must allow. The root in {@code commitment} is ignored.
     *
     * @param previous an earlier epoch, whose pair secrets are carried over
     */
    CommittedPolicy(
            Policy policy,
            Commitment commitment,
            KeyDirectory directory,
            NetworkKeys keys,
            @Nullable CommittedPolicy previous) {
        this.policy = policy;
        this.commitment = commitment;
        this.directory = directory;
        epoch = commitment.getEpoch();
        leafCount = commitment.getLeafCount();
        tree = TieredTree.build(
                TreeSpecs.createSpec(policy, commitment, directory.getDirectory()),
                directory::getAsn,
                directory.getSubtreeHeight());
        root = tree.getRoot();
        decoyKey = tree.getDecoyKey();
        keyedClaims = deriveClaims(directory, keys, previous);
        int[] indices = findIndices(policy.getNeighbors());
        byte[][] proofs = tree.createProofs(indices, directory::getAsn);
        Int2ObjectOpenHashMap<byte[]> table = new Int2ObjectOpenHashMap<>(indices.length);
        for (int position = 0; position < indices.length; position++) {
            int subject = directory.getAsn(indices[position]);
            tree.checkLeaf(indices[position], proofs[position]);
            table.put(subject, createEntry(keyedClaims, subject, proofs[position], 0));
        }
        entries = table;
    }

    private int[] findIndices(int[] asns) {
        return TreeSpecs.findIndices(asns, leafCount, directory.getDirectory());
    }

    @Override
    public Policy policy() {
        return policy;
    }

    @Override
    public int getEpoch() {
        return epoch;
    }

    @Override
    public int getLeafCount() {
        return leafCount;
    }

    @Override
    public boolean hasRoot(byte[] expectedRoot) {
        return Arrays.equals(root, expectedRoot);
    }

    @Override
    public boolean excludesOutsideProviders() {
        return commitment.getHasProviderClaim();
    }

    @Override
    public byte[] createOpening(int subjectIndex) {
        if (subjectIndex >= leafCount) {
            return new byte[0];
        }
        int subject = directory.getAsn(subjectIndex);
        byte[] entry = Objects.requireNonNullElseGet(findEntry(subject), () -> computeEntry(subject));
        int length = tree.createAddress().setSubject(subject, subjectIndex).getProofLength();
        return Arrays.copyOfRange(entry, OPENING_OFFSET, OPENING_OFFSET + length);
    }

    @Override
    public byte @Nullable [] findPeerKey(int subjectIndex) {
        return tree.findPeerKey(subjectIndex);
    }

    public Commitment getCommitment() {
        return commitment;
    }

    /** The caller must not modify the array. */
    public byte[] getRoot() {
        return root;
    }

    /** Returns the entries in the order of {@code requests}. */
    List<AnswerSealer.Entry> sealAnswers(List<AnswerSealer.Request> requests) {
        return SEALER.get().sealAnswers(tree, directory::getAsn, requests);
    }

    int findIndex(int subject) {
        return directory.findIndex(subject);
    }

    boolean hasRootPrefix(long rootPrefix) {
        return Question.getRootPrefix(root) == rootPrefix;
    }

    boolean isProvider(int subject) {
        return Arrays.binarySearch(policy.providers(), subject) >= 0;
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

    /** Loads what every question reads, and returns a value that depends on it. */
    int prefetchTables() {
        return policy.providers().length + entries.size();
    }

    byte @Nullable [] findEntry(int subject) {
        return entries.get(subject);
    }

    /** Recomputes the entry of a subject that has a leaf. */
    byte[] computeEntry(int subject) {
        KeyedClaims claims = keyedClaims;
        KeyDirectory known = claims.directory();
        return createEntry(claims, subject, tree.createProof(known.findIndex(subject), known::getAsn), 0);
    }

    /** Adopts a policy that differs only in its customers. */
    synchronized void replaceCustomers(Policy newPolicy) {
        Int2ObjectOpenHashMap<byte[]> table = entries.clone();
        for (int index : findIndices(newPolicy.customers())) {
            table.computeIfAbsent(directory.getAsn(index), this::computeEntry);
        }
        entries = table;
        policy = newPolicy;
    }

    /** Derives the secret again for each subject, peer or not, whose pair of agreement keys has changed. */
    synchronized void refreshKeys(KeyDirectory newDirectory, NetworkKeys newKeys) {
        boolean hasOwnKeys = keyedClaims.hasKeys(newKeys);
        if (newDirectory == directory && hasOwnKeys) {
            return;
        }
        KeyDirectory oldDirectory = directory;
        KeyedClaims claims = deriveClaims(newDirectory, newKeys, this);
        Int2ObjectOpenHashMap<byte[]> table = entries.clone();
        table.int2ObjectEntrySet().forEach(row -> {
            if (!hasOwnKeys || !hasSameKeys(row.getIntKey(), oldDirectory, newDirectory)) {
                row.setValue(createEntry(claims, row.getIntKey(), row.getValue(), OPENING_OFFSET));
            }
        });
        keyedClaims = claims;
        entries = table;
        directory = newDirectory;
    }

    /** For any but a provider, writes the decoy claim, and overwrites it without a branch if the subject is a peer. */
    private byte[] createEntry(KeyedClaims claims, int subject, byte[] openings, int openingOffset) {
        int openingLength = Proofs.getPaddedLength(leafCount);
        byte[] entry = new byte[OPENING_OFFSET + openingLength];
        System.arraycopy(openings, openingOffset, entry, OPENING_OFFSET, openingLength);
        if (Proofs.isProvider(entry, OPENING_OFFSET)) {
            writeLookupToken(subject, entry);
            return entry;
        }
        System.arraycopy(deriveDecoySecret(subject, claims.directory()), 0, entry, 0, PeerClaims.SECRET_LENGTH);
        int[] peerIndices = tree.getSpec().peerIndices();
        int index = claims.directory().findIndex(subject);
        int position = ConstantTime.findLowerBound(peerIndices, index);
        ConstantTime.copyMasked(
                ConstantTime.getMatchMask(peerIndices, position, index),
                claims.peerClaims(),
                position * PeerClaims.CLAIM_LENGTH,
                entry,
                0,
                PeerClaims.CLAIM_LENGTH);
        return entry;
    }

    /** Leaves zeros if the bundle has no lookup entry for {@code provider}. The entries ascend by subject. */
    private void writeLookupToken(int provider, byte[] entry) {
        List<LookupEntry> lookupEntries = commitment.getBundle().getLookupEntriesList();
        int index = Collections.binarySearch(
                lookupEntries,
                LookupEntry.newBuilder().setSubject(provider).build(),
                Comparator.comparingInt(LookupEntry::getSubject));
        if (index >= 0) {
            byte[] tokenKey = commitment.getBundle().getTokenKey().toByteArray();
            LookupToken.derive(
                            tokenKey,
                            policy.asn(),
                            provider,
                            lookupEntries.get(index).getFirstEpoch())
                    .writeTo(entry, 0);
        }
    }

    private KeyedClaims deriveClaims(KeyDirectory keyDirectory, NetworkKeys keys, @Nullable CommittedPolicy previous) {
        int[] peerIndices = tree.getSpec().peerIndices();
        ByteBuffer claims = ByteBuffer.allocate((peerIndices.length + 1) * PeerClaims.CLAIM_LENGTH);
        for (int index : peerIndices) {
            int peer = keyDirectory.getAsn(index);
            byte[] publicKey = keyDirectory.getAgreementKey(peer);
            byte[] secret = publicKey.length == 0
                    ? deriveDecoySecret(peer, keyDirectory)
                    : previous == null ? null : previous.findPairSecret(index, keyDirectory, keys);
            claims.put(secret == null ? keys.computeSharedSecret(publicKey) : secret);
            claims.put(Objects.requireNonNull(tree.findPeerKey(index)));
        }
        return new KeyedClaims(keyDirectory, keys, claims.array());
    }

    private byte[] deriveDecoySecret(int subject, KeyDirectory keyDirectory) {
        return PeerClaims.deriveDecoySecret(
                decoyKey, keyDirectory.getAgreementKey(policy.asn()), keyDirectory.getAgreementKey(subject));
    }

    /** Returns this epoch's secret for the peer at {@code index}, if it is valid under {@code keyDirectory} and {@code keys}. */
    private byte @Nullable [] findPairSecret(int index, KeyDirectory keyDirectory, NetworkKeys keys) {
        KeyedClaims claims = keyedClaims;
        int offset = Arrays.binarySearch(tree.getSpec().peerIndices(), index) * PeerClaims.CLAIM_LENGTH;
        return offset >= 0
                        && claims.hasKeys(keys)
                        && hasSameKeys(keyDirectory.getAsn(index), claims.directory(), keyDirectory)
                ? Arrays.copyOfRange(claims.peerClaims(), offset, offset + PeerClaims.SECRET_LENGTH)
                : null;
    }

    private boolean hasSameKeys(int subject, KeyDirectory first, KeyDirectory second) {
        return Arrays.equals(first.getAgreementKey(subject), second.getAgreementKey(subject))
                && Arrays.equals(first.getAgreementKey(policy.asn()), second.getAgreementKey(policy.asn()));
    }
}
