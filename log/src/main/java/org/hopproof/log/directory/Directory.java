package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/**
 * The state of the log at one height: listed ASNs, members' keys, hosts, relays and current commitments.
 *
 * <p>Immutable and thread-safe. Accessors take constant time and do not allocate; callers must not modify the arrays
 * that they return. Network, host and relay indices are append-only, so they mean the same in every later directory.
 */
public final class Directory {
    public static final int MAX_SIZE = 1 << 20;
    public static final int MAX_HOST_COUNT = 1 << 20;

    /** The most hosts of one network. Slots are numbered from 0. */
    public static final int SLOT_COUNT = 3;

    static final int MAX_CHANGES_PER_ADMISSION = 1024;
    private static final int FORMAT_VERSION = 4;
    private static final int ROW_WIDTH = SLOT_COUNT + 2;

    final Federation federation;
    final int replicaRevision;
    final ChainHead head;
    final NetworkRecord[] networks;
    final AsnIndex indexByAsn;
    final HostTable hosts;
    final RelayTable relays;
    final ShapeTable shapes;
    // Compared by identity; see sharesHosts.
    final Object hostsVersion;
    // Columns of networks, so that the verifier's lookups touch one cache line each.
    final int[] asns;
    final int[] epochs;
    final CommitmentRows commitments;

    /** For each network, the host of each slot, the leaf count and the shape number. A question needs all, and they change rarely. */
    final int[] proverRows;

    /** 0 for a non-member, and otherwise an odd hash of the security sequence number. */
    final int[] memberStates;

    final int memberCount;

    Directory(DirectoryEditor editor, ChainHead head) {
        this.head = head;
        federation = editor.federation;
        replicaRevision = editor.replicaRevision;
        indexByAsn = editor.indexByAsn;
        hosts = editor.hosts;
        relays = editor.relays;
        shapes = editor.shapes;
        hostsVersion = editor.hostsVersion;
        memberCount = editor.memberCount;
        networks = editor.buildNetworks();
        asns = editor.buildColumn(base -> base.asns, NetworkRecord::asn);
        epochs = editor.buildColumn(base -> base.epochs, NetworkRecord::getUsableEpoch);
        memberStates = editor.buildColumn(
                base -> base.memberStates,
                network -> network.isMember() ? Long.hashCode(network.securitySequence()) << 1 | 1 : 0);
        commitments = editor.buildCommitments(networks);
        proverRows = editor.buildColumn(
                base -> base.proverRows,
                ROW_WIDTH,
                (network, offset) -> offset < SLOT_COUNT
                        ? network.slots().hostIndexes()[offset]
                        : offset == SLOT_COUNT ? network.leafCount() : network.shapeNumber());
    }

    private Directory(Federation federation) {
        this.federation = federation;
        replicaRevision = 0;
        head = ChainHead.createGenesis(federation.publicKey());
        networks = new NetworkRecord[0];
        indexByAsn = new AsnIndex();
        hosts = new HostTable();
        relays = new RelayTable();
        shapes = ShapeTable.EMPTY;
        hostsVersion = new Object();
        asns = new int[0];
        epochs = asns;
        memberStates = asns;
        commitments = CommitmentRows.EMPTY;
        proverRows = asns;
        memberCount = 0;
    }

    /** Returns the directory at height 0. */
    public static Directory createEmpty(Federation federation) {
        return new Directory(federation);
    }

    /** Returns the federation's key and its current replicas. */
    public Federation getFederation() {
        return federation;
    }

    /** Returns how many times the replica list has changed. */
    public int getReplicaRevision() {
        return replicaRevision;
    }

    /** Returns a number that each forced recovery raises, from version 0.4.0 on; see {@link Commands#startGeneration}. */
    public int getGeneration() {
        return replicaRevision / Commands.REVISIONS_PER_GENERATION;
    }

    public ChainHead getHead() {
        return head;
    }

    /** Returns the number of blocks applied. Two directories of one federation with equal heights are equal. */
    public long getHeight() {
        return head.height();
    }

    /** Returns the number of listed ASNs, members or not. */
    public int getSize() {
        return asns.length;
    }

    /** Returns true if this directory was built from {@code older} with no change to any network. */
    public boolean sharesNetworks(Directory older) {
        return networks == older.networks;
    }

    /** Returns whether {@code older} lists as many networks, with the same agreement keys. It reads only the rows that the two do not share. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasSameAgreementKeys(Directory older) {
        boolean isSame = networks.length == older.networks.length;
        for (int index = 0; isSame && networks != older.networks && index < networks.length; index++) {
            isSame = networks[index] == older.networks[index]
                    || Arrays.equals(getAgreementKey(index), older.getAgreementKey(index));
        }
        return isSame;
    }

    /** Returns true if this directory was built from {@code older} with no change to any host, route or relay. A ledger checkpoint is no change. */
    public boolean sharesHosts(Directory older) {
        return hostsVersion == older.hostsVersion;
    }

    /** Returns the networks that are new since {@code older}, or differ in membership, security sequence number, epoch or hosts. Takes linear time. */
    public IntSet findChangedAsns(Directory older) {
        IntSet changed = new IntOpenHashSet();
        addMismatches(older.memberStates, memberStates, 1, changed);
        addMismatches(older.epochs, epochs, 1, changed);
        addMismatches(older.proverRows, proverRows, ROW_WIDTH, changed);
        return changed;
    }

    /** Event loops call this too rarely to compile it, so the scan is left to the JDK's compiled code. */
    private void addMismatches(int[] olderColumn, int[] column, int width, IntSet changed) {
        for (int index = 0; olderColumn != column && index < column.length; index++) {
            if (index < olderColumn.length) {
                int offset = Arrays.mismatch(olderColumn, index, olderColumn.length, column, index, column.length);
                if (offset < 0 || index + offset == column.length) {
                    return;
                }
                index += offset;
            }
            changed.add(asns[index / width]);
        }
    }

    public int getMemberCount() {
        return memberCount;
    }

    /** Returns the index of {@code asn}, or -1 if it is not listed. */
    public int findIndex(int asn) {
        return indexByAsn.findIndex(asn);
    }

    public int getAsn(int index) {
        return asns[index];
    }

    public boolean isMember(int index) {
        return networks[index].isMember();
    }

    /** Returns the current epoch, or 0 for a network that has no commitment of format 2, is no member or is revoked. */
    public int getEpoch(int index) {
        return epochs[index];
    }

    /** Returns the highest epoch ever committed, also before a revocation. The next commit must name this plus 1. */
    public int getLastEpoch(int index) {
        return networks[index].lastEpoch();
    }

    public int getLeafCount(int index) {
        return proverRows[ROW_WIDTH * index + SLOT_COUNT];
    }

    /** Returns the shape of the network's current root, or null if it has none or one of format 1. */
    public @Nullable TreeShape findRootShape(int index) {
        return shapes.findShape(proverRows[ROW_WIDTH * index + SLOT_COUNT + 1]);
    }

    /** Sets {@code address} to the leaf of a subject in the current commitment of the network at {@code index}. It may have none. */
    public LeafAddress locateLeaf(int index, int subjectIndex, LeafAddress address) {
        return subjectIndex < 0 || subjectIndex >= asns.length
                ? address.clearSubject()
                : locateLeaf(index, asns[subjectIndex], subjectIndex, address);
    }

    /** The same for a caller that has the ASN of the listed {@code subject}, which saves a cache miss. */
    public LeafAddress locateLeaf(int index, int subject, int subjectIndex, LeafAddress address) {
        return commitments.locateLeaf(index, subject, subjectIndex, shapes, address);
    }

    /** Returns {@link #getEpoch} of every index, for a loop that must not contain a call. */
    public int[] getEpochs() {
        return epochs;
    }

    /** Returns whether {@code index} is in range, and has a current commitment with a leaf for {@code subjectIndex}. */
    public boolean hasLeaf(int index, int subjectIndex) {
        return index < asns.length && subjectIndex < commitments.getLeafCount(index);
    }

    /** Loads what {@link #locateLeaf} reads into the core's cache. The caller must keep the result. */
    public int prefetchLeaf(int index, int subjectIndex) {
        return commitments.prefetchRow(index) + shapes.getCurrentShape().prefetchRank(subjectIndex);
    }

    /** Like {@link #prefetchLeaf}, for {@link #findIndex}. */
    public int prefetchIndex(int asn) {
        return indexByAsn.prefetchSlot(asn);
    }

    /** Returns whether both directories have the same shapes. */
    public boolean hasSameShapes(Directory other) {
        return shapes.hasSameNumbers(other.shapes);
    }

    /** Returns the shape for a new commitment. */
    public TreeShape getCurrentShape() {
        return shapes.getCurrentShape();
    }

    /** Returns a shape that a commit may cite, or null. Every current root's shape is among them. */
    public @Nullable TreeShape findShape(int shapeNumber) {
        return shapes.findShape(shapeNumber);
    }

    /** Returns the current root, of either format, which is empty if there is none. */
    public byte[] getRoot(int index) {
        return networks[index].root();
    }

    /** Returns the public Ed25519 key, which is empty for a non-member. */
    public byte[] getSigningKey(int index) {
        return networks[index].signingKey();
    }

    /** Returns whether {@code asn} is a member whose public Ed25519 key is {@code key}. */
    public boolean isCurrentKey(int asn, byte[] key) {
        int index = findIndex(asn);
        return index >= 0 && isMember(index) && Arrays.equals(getSigningKey(index), key);
    }

    /** Returns the public X25519 key, which is empty for a non-member. */
    public byte[] getAgreementKey(int index) {
        return networks[index].agreementKey();
    }

    /** Returns the index of the network's host in {@code slot}, or -1 if the slot is empty. */
    public int getHostIndex(int index, int slot) {
        return proverRows[ROW_WIDTH * index + Objects.checkIndex(slot, SLOT_COUNT)];
    }

    /** Returns whether {@code hostIndex} is the network's committer or one of its standbys. False for -1. */
    public boolean isHostedBy(int index, int hostIndex) {
        return findSlot(index, hostIndex) >= 0;
    }

    /** Returns the slot of {@code hostIndex} among the network's hosts, or -1. */
    public int findSlot(int index, int hostIndex) {
        for (int slot = 0; hostIndex >= 0 && slot < SLOT_COUNT; slot++) {
            if (proverRows[ROW_WIDTH * index + slot] == hostIndex) {
                return slot;
            }
        }
        return -1;
    }

    /** Returns the index of the network's committer, or -1. */
    public int getCommitterIndex(int index) {
        return networks[index].slots().getCommitterIndex();
    }

    /** Returns the slot whose host commits. It is 0 until a standby takes over. */
    public int getCommitterSlot(int index) {
        return networks[index].slots().committerSlot();
    }

    /** Returns the number that a commit must cite. It rises whenever another host becomes the committer. */
    public int getCommitterFence(int index) {
        return networks[index].slots().fence();
    }

    /** Returns how many times a host was put into one of the network's slots. */
    public int getBindingCount(int index) {
        return networks[index].slots().bindingCount();
    }

    /** Returns the network's opaque security sequence number. It only rises, until a revocation resets it to 0. */
    public long getSecuritySequence(int index) {
        return networks[index].securitySequence();
    }

    /** Returns a number that identifies the network's latest admission: 1 for its first, and higher for each later one. */
    public int getAdmissionRevision(int index) {
        return networks[index].admissionRevision();
    }

    public int getHostCount() {
        return hosts.getSize();
    }

    /** Returns a host's TLS key, which never changes. */
    public Fingerprint getHostFingerprint(int hostIndex) {
        return hosts.getRow(hostIndex).fingerprint();
    }

    /** Returns the address in a host's latest binding, or null if that had none. */
    public @Nullable Address findHostAddress(int hostIndex) {
        return hosts.getRow(hostIndex).address();
    }

    /** Returns a host's route, or null if it has published none. A mirror returns the same object until it changes. */
    public @Nullable HostRoute findHostRoute(int hostIndex) {
        return hosts.getRow(hostIndex).route();
    }

    /** Returns the number of relay indices, those of removed relays included. */
    public int getRelayCount() {
        return relays.getSize();
    }

    /** Takes time linear in the number of relays. */
    public int countSharedRelays() {
        return (int) IntStream.range(0, relays.getSize())
                .mapToObj(this::findRelay)
                .filter(relay -> relay != null && relay.isShared())
                .count();
    }

    /** Returns a relay, or null if it was removed or {@code relayIndex} is out of range. */
    public @Nullable RelayRecord findRelay(int relayIndex) {
        return relays.findRelay(relayIndex);
    }

    /** Returns the index of the listed relay with this TLS key, or -1. */
    public int findRelayIndex(Fingerprint fingerprint) {
        return relays.findIndex(fingerprint);
    }

    /** Returns the index of the host with this TLS key, or -1. */
    public int findHostIndex(Fingerprint fingerprint) {
        return hosts.findIndex(fingerprint);
    }

    /** Returns the number of members that are bound to the host now, in any slot. */
    public int getHostedCount(int hostIndex) {
        return hosts.getRow(hostIndex).hostedCount();
    }

    /** Returns the highest ledger sequence number checkpointed for the host, or 0. */
    public long getLedgerSequence(int hostIndex) {
        return hosts.getRow(hostIndex).ledgerSequence();
    }

    /** Returns the row of {@code asn}; an unlisted ASN reads as a listed non-member. */
    NetworkRecord getNetwork(int asn) {
        int index = findIndex(asn);
        return index < 0 ? NetworkRecord.createListed(asn) : networks[index];
    }

    /** Returns this directory after {@code commands}, to plan a command that follows them. Signatures are not verified. */
    public Directory applyCommands(List<Command> commands) {
        DirectoryEditor editor = new DirectoryEditor(this);
        editor.executeCommands(commands);
        return editor.build();
    }

    /** Writes a snapshot. */
    public void writeTo(ByteBuf output) {
        output.writeByte(FORMAT_VERSION)
                .writeInt(FeatureLevel.SUPPORTED)
                .writeBytes(federation.publicKey())
                .writeInt(replicaRevision);
        Binary.writeList(output, federation.replicas(), HostRecord::writeTo);
        head.writeTo(output);
        hosts.writeTo(output);
        relays.writeTo(output);
        Binary.writeList(output, List.of(networks), NetworkRecord::writeTo);
        shapes.writeTo(output);
    }

    /** Reads a snapshot of the current version. */
    public static Directory readFrom(ByteBuf input) {
        return readSnapshot(input, null);
    }

    /** Reads a later snapshot of this log. The result shares the unchanged {@link HostRoute} objects with this one. */
    public Directory readSuccessor(ByteBuf input) {
        Directory successor = readSnapshot(input, this);
        if (!Arrays.equals(successor.federation.publicKey(), federation.publicKey())) {
            throw new BadInputException("the snapshot has another federation's public key");
        }
        return successor;
    }

    private static Directory readSnapshot(ByteBuf input, @Nullable Directory older) {
        int version = input.readByte();
        FeatureLevel.requireSupported(input.readInt());
        Binary.requireVersion("directory snapshot", version, FORMAT_VERSION);
        byte[] federationKey = Binary.readFixed(input, SigningKey.KEY_LENGTH);
        int replicaRevision = input.readInt();
        List<HostRecord> replicas = Binary.readList(input, HostRecord::readFrom);
        // The state digest does not cover the first list, so a relay could forge it.
        Federation federation = Federation.of(
                federationKey, older != null && replicaRevision <= 0 ? older.federation.replicas() : replicas);
        ChainHead head = ChainHead.readFrom(input);
        DirectoryEditor editor = new DirectoryEditor(createEmpty(federation));
        editor.replicaRevision = replicaRevision;
        editor.editHosts().readFrom(input);
        if (older != null) {
            editor.editHosts().reuseRoutes(older.hosts);
        }
        editor.editRelays().readFrom(input);
        for (int remaining = Binary.readCount(input); remaining > 0; remaining--) {
            editor.putNetwork(NetworkRecord.readFrom(input));
        }
        editor.shapes = ShapeTable.readFrom(input, editor::findIndex);
        return new Directory(editor, head);
    }
}
