package org.hopproof.log.directory;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * The log's state machine: applies commands or blocks to a directory and builds the next one. It copies only the
 * columns that change. Deterministic; confined to one thread, and unusable after {@link #build()}.
 */
public final class DirectoryEditor {
    /** The outcome of each command, and the block of those that changed the state, if any did. */
    public record Execution(
            List<Outcome> outcomes, @Nullable Block block) {}

    private final Directory base;
    private final Int2ObjectMap<NetworkRecord> changes = new Int2ObjectOpenHashMap<>();
    private final List<Command> appliedCommands = new ArrayList<>();
    private ChainHead head;

    /** The table that must be copied before a change: the base's, or the one to which a failed batch returns. */
    private RelayTable frozenRelays;

    Federation federation;
    int replicaRevision;
    AsnIndex indexByAsn;
    HostTable hosts;
    RelayTable relays;
    ShapeTable shapes;
    Object hostsVersion;
    int memberCount;

    public DirectoryEditor(Directory base) {
        this.base = base;
        head = base.head;
        federation = base.federation;
        replicaRevision = base.replicaRevision;
        indexByAsn = base.indexByAsn;
        hosts = base.hosts;
        relays = base.relays;
        frozenRelays = relays;
        shapes = base.shapes;
        hostsVersion = base.hostsVersion;
        memberCount = base.memberCount;
    }

    /** Executes commands whose signatures are already verified; checks that each signer has the authority. */
    public Execution executeCommands(List<Command> commands) {
        List<Outcome> outcomes = commands.stream()
                .map(command -> executeCommand(command, operation -> null))
                .toList();
        return new Execution(outcomes, finishBlock());
    }

    /** Extends the chain by the commands that were applied since the last block. Returns null if there are none. */
    public @Nullable Block finishBlock() {
        if (appliedCommands.isEmpty()) {
            return null;
        }
        Block block = Block.create(head, appliedCommands);
        appliedCommands.clear();
        head = block.head();
        return block;
    }

    /**
     * Accepts all of {@code commands} and returns null, or changes nothing and returns the cause of the first rejection.
     * Member {@code asn} must be the signer of each, so they change only its row, the hosts and the relays.
     */
    public @Nullable String executeAtomically(int asn, List<Command> commands) {
        int index = findIndex(asn);
        NetworkRecord savedChange = changes.get(index);
        HostTable savedHosts = hosts;
        Object savedHostsVersion = hostsVersion;
        int savedCommandCount = appliedCommands.size();
        frozenRelays = relays;
        if (savedHosts != base.hosts) {
            savedHosts.setSavepoint();
        }
        for (Command command : commands) {
            Outcome outcome = executeCommand(command, operation -> null);
            if (!outcome.isAccepted()) {
                changes.compute(index, (key, change) -> savedChange);
                if (savedHosts != base.hosts) {
                    savedHosts.rollBack();
                }
                hosts = savedHosts;
                relays = frozenRelays;
                hostsVersion = savedHostsVersion;
                appliedCommands
                        .subList(savedCommandCount, appliedCommands.size())
                        .clear();
                return outcome.message();
            }
        }
        return null;
    }

    /**
     * Executes one command of the next {@linkplain #finishBlock block}. {@code findRefusal} returns a further cause of
     * rejection, or null; it sees only an operation that would otherwise apply.
     */
    public Outcome executeCommand(Command command, Function<Operation, @Nullable String> findRefusal) {
        Operation operation = command.operation();
        if (operation.isInEffect(this)) {
            return Outcome.DUPLICATE;
        }
        if (!Arrays.equals(command.signer(), getAuthorizedKey(operation))) {
            int asn = operation.getSignerAsn();
            return Outcome.reject("the signer is not the current key of "
                    + (asn == 0 ? "the federation" : "member " + Asn.format(asn)));
        }
        String conflict = operation.findConflict(this);
        conflict = conflict != null ? conflict : findRefusal.apply(operation);
        if (conflict != null) {
            return Outcome.reject(conflict);
        }
        operation.applyTo(this);
        appliedCommands.add(command);
        return Outcome.APPLIED;
    }

    /** Sees each operation of a block just before it is applied. */
    @FunctionalInterface
    public interface Observer {
        void observeOperation(int position, Operation operation, byte[] authorizedKey);
    }

    public void applyBlock(Block.Delta delta) {
        applyBlock(delta, (position, operation, authorizedKey) -> {});
    }

    /** Applies the next block of the chain. Raises {@link BadInputException} if an operation breaks a rule. */
    public void applyBlock(Block.Delta delta, Observer observer) {
        List<Operation> operations = delta.decodeOperations();
        for (int position = 0; position < operations.size(); position++) {
            Operation operation = operations.get(position);
            byte[] key = getAuthorizedKey(operation);
            String conflict = key.length == 0 ? "its signer is not a member" : operation.findConflict(this);
            if (conflict != null) {
                throw new BadInputException("block " + (head.height() + 1) + ", command " + position + ": " + conflict);
            }
            observer.observeOperation(position, operation, key);
            operation.applyTo(this);
        }
        head = head.extend(delta.operations(), delta.signatureHash());
    }

    public ChainHead getHead() {
        return head;
    }

    public boolean hasChangedReplicas() {
        return replicaRevision != base.replicaRevision;
    }

    /** Returns the index of {@code asn}, or -1 if it is not listed. */
    public int findIndex(int asn) {
        return indexByAsn.findIndex(asn);
    }

    /** Returns the public Ed25519 key of {@code asn}, which is empty for a non-member. */
    public byte[] getSigningKey(int asn) {
        return getNetwork(asn).signingKey();
    }

    /** See {@link Directory#findShape}. */
    public @Nullable TreeShape findShape(int shapeNumber) {
        return shapes.findShape(shapeNumber);
    }

    public boolean isBound(int asn, Fingerprint host) {
        return findSlot(asn, host) >= 0;
    }

    public Directory build() {
        return head.equals(base.head) ? base : new Directory(this, head);
    }

    private byte[] getAuthorizedKey(Operation operation) {
        int asn = operation.getSignerAsn();
        return asn == 0 ? federation.publicKey() : getSigningKey(asn);
    }

    int getSize() {
        return indexByAsn.getSize();
    }

    /** Returns the row of {@code asn}; an unlisted ASN reads as a listed non-member. */
    NetworkRecord getNetwork(int asn) {
        int index = findIndex(asn);
        return index < 0 ? NetworkRecord.createListed(asn) : getRow(index);
    }

    private NetworkRecord getRow(int index) {
        NetworkRecord changed = changes.get(index);
        return changed != null ? changed : base.networks[index];
    }

    /** Returns the shape numbers of all rows. Takes linear time. */
    IntSet listCitedShapes() {
        IntSet numbers = new IntOpenHashSet();
        for (int index = 0; index < getSize(); index++) {
            numbers.add(getRow(index).shapeNumber());
        }
        return numbers;
    }

    /** Replaces a row, listing its ASN first if necessary. */
    void putNetwork(NetworkRecord network) {
        NetworkRecord previous = getNetwork(network.asn());
        if (findIndex(network.asn()) < 0) {
            if (getSize() == base.getSize()) {
                indexByAsn = indexByAsn.copy();
            }
            indexByAsn.addAsn(network.asn());
        }
        changes.put(findIndex(network.asn()), network);
        memberCount += (network.isMember() ? 1 : 0) - (previous.isMember() ? 1 : 0);
        for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
            int hostIndex = network.slots().hostIndexes()[slot];
            int previousIndex = previous.slots().hostIndexes()[slot];
            if (hostIndex != previousIndex) {
                addHostedCount(hostIndex, 1);
                addHostedCount(previousIndex, -1);
            }
        }
    }

    /** An unshared relay is removed with its host's last network, since no member could change it afterwards. */
    private void addHostedCount(int hostIndex, int delta) {
        if (hostIndex == -1) {
            return;
        }
        editHosts().updateRow(hostIndex, row -> row.withHostedCount(row.hostedCount() + delta));
        HostTable.Row row = hosts.getRow(hostIndex);
        RelayRecord relay = row.hostedCount() == 0 ? relays.findRelay(row.fingerprint()) : null;
        if (relay != null && !relay.isShared()) {
            editRelays().removeRelay(relay.fingerprint());
        }
    }

    /** Returns the slot of {@code host} among the hosts of {@code asn}, or -1. */
    int findSlot(int asn, Fingerprint host) {
        return getNetwork(asn).slots().findSlot(hosts.findIndex(host));
    }

    RelayTable editRelays() {
        if (relays == frozenRelays) {
            relays = relays.copy();
            hostsVersion = new Object();
        }
        return relays;
    }

    HostTable editHosts() {
        hostsVersion = new Object();
        return copyHostsOnce();
    }

    void setLedgerSequence(int hostIndex, long sequence) {
        copyHostsOnce().updateRow(hostIndex, row -> row.withLedgerSequence(sequence));
    }

    private HostTable copyHostsOnce() {
        if (hosts == base.hosts) {
            hosts = new HostTable(hosts);
        }
        return hosts;
    }

    NetworkRecord[] buildNetworks() {
        if (changes.isEmpty()) {
            return base.networks;
        }
        NetworkRecord[] networks = Arrays.copyOf(base.networks, getSize());
        changes.int2ObjectEntrySet().forEach(change -> networks[change.getIntKey()] = change.getValue());
        return networks;
    }

    CommitmentRows buildCommitments(NetworkRecord[] networks) {
        return base.commitments.withRows(networks, changes.keySet().toIntArray());
    }

    int[] buildColumn(Function<Directory, int[]> getColumn, ToIntFunction<NetworkRecord> getValue) {
        return buildColumn(getColumn, 1, (network, offset) -> getValue.applyAsInt(network));
    }

    /** Builds a column with {@code width} adjacent values for each network. */
    int[] buildColumn(
            Function<Directory, int[]> getColumn, int width, ToIntBiFunction<NetworkRecord, Integer> getValue) {
        int[] shared = getColumn.apply(base);
        int[] column = shared.length == width * getSize() ? shared : Arrays.copyOf(shared, width * getSize());
        for (Int2ObjectMap.Entry<NetworkRecord> change : changes.int2ObjectEntrySet()) {
            for (int offset = 0; offset < width; offset++) {
                int position = width * change.getIntKey() + offset;
                int value = getValue.applyAsInt(change.getValue(), offset);
                if (column[position] != value) {
                    column = column == shared ? shared.clone() : column;
                    column[position] = value;
                }
            }
        }
        return column;
    }
}
