package org.hopproof.log.directory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hopproof.net.Fingerprint;

/**
 * Creates signed commands. Each takes the newest directory that the caller knows, which supplies the federation and the
 * revision to follow; if another change got in first, the log rejects the command. Appending a command again is safe.
 * A signature takes about 50 microseconds, so sign large batches in parallel.
 */
public final class Commands {
    private static final int ASNS_PER_COMMAND = 32_768;
    private static final int ADMISSIONS_PER_COMMAND = 2048;

    private Commands() {}

    /** Lists ASNs in the given order, skipping those already listed. */
    public static List<Command> listAsns(Directory directory, SigningKey federationKey, int... asns) {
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
                            .map(admission ->
                                    new Operation.KeyChange(directory.findRevision(admission.asn()), admission))
                            .toList();
            commands.add(Command.sign(directory.getFederation(), federationKey, new Operation.Admit(part)));
        }
        return commands;
    }

    /** Removes a member's keys, host and commitment. Its ASN stays listed. */
    public static Command revoke(Directory directory, SigningKey federationKey, int asn) {
        return Command.sign(
                directory.getFederation(), federationKey, new Operation.Revoke(asn, directory.findRevision(asn)));
    }

    /** Publishes a new replica list, which the replicas then adopt and the hosts learn. */
    public static Command setReplicas(Directory directory, SigningKey federationKey, List<HostRecord> replicas) {
        return Command.sign(
                directory.getFederation(),
                federationKey,
                new Operation.SetReplicas(directory.getReplicaRevision(), replicas));
    }

    /**
     * Names the host that speaks for a member, or gives that host a new address. Replicas accept it only from that host
     * or from the federation operator. It is a duplicate if the binding already holds.
     */
    public static Command bindHost(Directory directory, int asn, NetworkKeys keys, HostRecord host) {
        return Command.sign(
                directory.getFederation(),
                keys.getSigner(),
                new Operation.BindHost(asn, directory.findRevision(asn), host));
    }

    /** Replaces a member's keys. Its host and commitment stay. */
    public static Command rotateKeys(Directory directory, int asn, NetworkKeys oldKeys, NetworkKeys newKeys) {
        Operation.KeyChange change = new Operation.KeyChange(directory.findRevision(asn), newKeys.createAdmission(asn));
        return Command.sign(directory.getFederation(), oldKeys.getSigner(), new Operation.RotateKeys(change));
    }

    /** Commits {@code root} as {@code epoch}, which must be {@link Directory#getLastEpoch} plus 1. */
    public static Command commit(
            Directory directory, int asn, NetworkKeys keys, int epoch, int leafCount, byte[] root) {
        return Command.sign(
                directory.getFederation(), keys.getSigner(), new Operation.Commit(asn, epoch, leafCount, root));
    }

    /** Raises the ledger sequence number of {@code host}. {@code asn} is any member that is bound to that host. */
    public static Command checkpointLedger(
            Directory directory, int asn, NetworkKeys keys, Fingerprint host, long sequence) {
        return Command.sign(
                directory.getFederation(), keys.getSigner(), new Operation.CheckpointLedger(asn, host, sequence));
    }
}
