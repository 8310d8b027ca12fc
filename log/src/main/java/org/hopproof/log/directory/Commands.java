package org.hopproof.log.directory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.log.directory.HostOperation.Binding;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/**
 * Creates signed commands. Each takes the newest directory that the caller knows, which supplies the federation and the
 * revision to follow; if another change got in first, the log rejects the command. Appending a command again is safe.
 * A signature takes about 50 microseconds, so sign large batches in parallel.
 */
public final class Commands {
    private static final int ASNS_PER_COMMAND = 32_768;
    private static final int ADMISSIONS_PER_COMMAND = 2048;

    /** How many revisions of the replica list share one {@linkplain Directory#getGeneration generation}. */
    public static final int REVISIONS_PER_GENERATION = 64;

    private Commands() {}

    /** Lists ASNs in the given order, skipping those already listed. Refuses them all if some would exceed the limit. */
    public static List<Command> listAsns(Directory directory, SigningKey federationKey, int... asns) {
        String conflict = Conflicts.findSizeConflict(
                new DirectoryEditor(directory), Arrays.stream(asns).distinct().toArray());
        if (conflict != null) {
            throw new BadInputException(conflict + "; none was listed");
        }
        List<Command> commands = new ArrayList<>();
        for (int from = 0; from < asns.length; from += ASNS_PER_COMMAND) {
            int[] part = Arrays.copyOfRange(asns, from, Math.min(asns.length, from + ASNS_PER_COMMAND));
            commands.add(Command.sign(directory.getFederation(), federationKey, new Operation.ListAsns(part)));
        }
        return commands;
    }

    /** Admits members, listing their ASNs if necessary. A member with other keys must be revoked first. */
    public static List<Command> admit(Directory directory, SigningKey federationKey, List<Admission> admissions) {
        List<Command> commands = new ArrayList<>();
        for (int from = 0; from < admissions.size(); from += ADMISSIONS_PER_COMMAND) {
            List<Operation.KeyChange> part =
                    admissions.subList(from, Math.min(admissions.size(), from + ADMISSIONS_PER_COMMAND)).stream()
                            .map(admission -> new Operation.KeyChange(
                                    directory.getNetwork(admission.asn()).revision(), admission))
                            .toList();
            commands.add(Command.sign(directory.getFederation(), federationKey, new Operation.Admit(part)));
        }
        return commands;
    }

    /** Removes a member's keys, host and commitment. Its ASN stays listed. */
    public static Command revoke(Directory directory, SigningKey federationKey, int asn) {
        return Command.sign(
                directory.getFederation(),
                federationKey,
                new Operation.Revoke(asn, directory.getNetwork(asn).revision()));
    }

    /**
     * Sets the shape of new commitments to as many of {@code rankedAsns}, the likeliest provider first, as {@link
     * TreeShape#limitRankedCount} allows. They must be listed in {@code directory}.
     */
    public static Command setShape(Directory directory, SigningKey federationKey, int[] rankedAsns) {
        int rankedCount = TreeShape.limitRankedCount(rankedAsns.length, directory.getSize());
        byte[] encodedAsns = Binary.encode(
                output -> Arrays.stream(rankedAsns, 0, rankedCount).forEach(output::writeInt));
        return Command.sign(
                directory.getFederation(), federationKey, new SetShape(directory.shapes.revision, encodedAsns));
    }

    /** Publishes a new replica list, which the replicas then adopt and the hosts learn. */
    public static Command setReplicas(Directory directory, SigningKey federationKey, List<HostRecord> replicas) {
        return Command.sign(
                directory.getFederation(),
                federationKey,
                new Operation.SetReplicas(directory.getReplicaRevision(), replicas));
    }

    /**
     * Publishes the replica list of a forced recovery, repeated up to the first revision of the next generation. That
     * exceeds the revisions that the recovery has lost, and every version replays these commands.
     */
    public static List<Command> startGeneration(
            Directory directory, SigningKey federationKey, List<HostRecord> replicas) {
        int nextRevision = (directory.getGeneration() + 1) * REVISIONS_PER_GENERATION;
        return IntStream.range(directory.getReplicaRevision(), nextRevision)
                .mapToObj(revision -> Command.sign(
                        directory.getFederation(), federationKey, new Operation.SetReplicas(revision, replicas)))
                .toList();
    }

    /** Adds shared relays, or gives listed ones a new address. */
    public static Command addRelays(Directory directory, SigningKey federationKey, List<HostRecord> relays) {
        return Command.sign(
                directory.getFederation(),
                federationKey,
                new RelayOperation.AddShared(directory.relays.revision, relays));
    }

    /** Removes a relay, shared or not. Its index is never used again. */
    public static Command removeRelay(Directory directory, SigningKey federationKey, Fingerprint relay) {
        return Command.sign(
                directory.getFederation(), federationKey, new RelayOperation.Remove(directory.relays.revision, relay));
    }

    /** Lists one of the member's hosts as a relay, until it is removed or the host has no network left. */
    public static Command addUnsharedRelay(Directory directory, int asn, NetworkKeys keys, HostRecord relay) {
        return sign(
                directory,
                keys,
                new RelayOperation.AddUnshared(asn, directory.getNetwork(asn).revision(), relay));
    }

    public static Command removeUnsharedRelay(Directory directory, int asn, NetworkKeys keys, Fingerprint relay) {
        return sign(
                directory,
                keys,
                new RelayOperation.RemoveUnshared(asn, directory.getNetwork(asn).revision(), relay));
    }

    /**
     * Puts hosts into a member's slots, replacing those that are there. Replicas accept it only from the host that it
     * names or from the federation operator. It is a duplicate if the bindings already hold.
     */
    public static Command bindHosts(Directory directory, int asn, NetworkKeys keys, List<Binding> bindings) {
        return sign(
                directory,
                keys,
                new HostOperation.BindHosts(asn, directory.getNetwork(asn).revision(), false, bindings));
    }

    /** Makes {@code host} the member's only host, and so its committer. See {@link #bindHosts}. */
    public static Command bindHost(
            Directory directory, int asn, NetworkKeys keys, Fingerprint host, @Nullable Address address) {
        NetworkRecord network = directory.getNetwork(asn);
        int slot = network.slots().findSlot(directory.findHostIndex(host));
        Binding binding = new Binding(slot < 0 ? network.slots().committerSlot() : slot, host, address);
        return sign(directory, keys, new HostOperation.BindHosts(asn, network.revision(), true, List.of(binding)));
    }

    public static Command bindHost(Directory directory, int asn, NetworkKeys keys, HostRecord host) {
        return bindHost(directory, asn, keys, host.fingerprint(), host.address());
    }

    /** Binds {@code host} in the slot that it has, or else in the first empty slot. A member's first host is its committer. See {@link #bindHosts}. */
    public static Command addHost(
            Directory directory, int asn, NetworkKeys keys, Fingerprint host, @Nullable Address address) {
        HostSlots slots = directory.getNetwork(asn).slots();
        int slot = slots.findSlot(directory.findHostIndex(host));
        for (int candidate = 0; slot < 0 && candidate < Directory.SLOT_COUNT; candidate++) {
            if (slots.hostIndexes()[candidate] < 0) {
                slot = candidate;
            }
        }
        if (slot < 0) {
            throw new BadInputException(
                    Asn.format(asn) + " has the limit of " + Directory.SLOT_COUNT + " hosts; remove a standby first");
        }
        return bindHosts(directory, asn, keys, List.of(new Binding(slot, host, address)));
    }

    /** Empties the slot of {@code host}, whichever it is. */
    public static Command unbindHost(Directory directory, int asn, NetworkKeys keys, Fingerprint host) {
        return sign(
                directory,
                keys,
                new HostOperation.UnbindHost(asn, directory.getNetwork(asn).revision(), host));
    }

    /**
     * Publishes the route of {@code host}. {@code asn} is any member that is bound to that host. Replicas accept it only
     * from that host or from the federation operator.
     */
    public static Command setHostRoute(
            Directory directory, int asn, NetworkKeys keys, Fingerprint host, HostRoute route) {
        HostTable.Row row = directory.hosts.findRow(host);
        return sign(
                directory, keys, new HostOperation.SetRoute(asn, host, row == null ? 0 : row.routeRevision(), route));
    }

    /** Replaces a member's keys. Its host and commitment stay. */
    public static Command rotateKeys(Directory directory, int asn, NetworkKeys oldKeys, NetworkKeys newKeys) {
        Operation.KeyChange change =
                new Operation.KeyChange(directory.getNetwork(asn).revision(), newKeys.createAdmission(asn));
        return sign(directory, oldKeys, new Operation.RotateKeys(change));
    }

    /**
     * Commits {@code root} as {@code epoch}, which must be {@link Directory#getLastEpoch} plus 1. It cites the fence of
     * {@code directory}.
     */
    public static Command commit(
            Directory directory, int asn, NetworkKeys keys, int epoch, int shapeNumber, int leafCount, byte[] root) {
        int fence = directory.getNetwork(asn).slots().fence();
        return sign(directory, keys, new Operation.Commit(asn, fence, epoch, shapeNumber, leafCount, root));
    }

    /** Commits a root with the current shape of {@code directory}. */
    public static Command commit(
            Directory directory, int asn, NetworkKeys keys, int epoch, int leafCount, byte[] root) {
        return commit(directory, asn, keys, epoch, directory.getCurrentShape().getNumber(), leafCount, root);
    }

    /**
     * Raises the security sequence number from {@code previous} to {@code next}, citing the fence of {@code directory}.
     * It is a duplicate if the number is {@code next}, so rival changes must choose different values.
     */
    public static Command raiseSecuritySequence(
            Directory directory, int asn, NetworkKeys keys, long previous, long next) {
        int fence = directory.getNetwork(asn).slots().fence();
        return sign(directory, keys, new Operation.RaiseSecuritySequence(asn, fence, previous, next));
    }

    static Command sign(Directory directory, NetworkKeys keys, Operation operation) {
        return Command.sign(directory.getFederation(), keys.getSigner(), operation);
    }
}
