package org.hopproof.log.directory;

import static org.hopproof.log.directory.Commands.sign;

import org.hopproof.net.Fingerprint;

/** Creates the commands that only versions up to 0.4.0 sent. Stored logs hold them, so they must still apply. */
public final class OldCommands {
    private OldCommands() {}

    /** Empties the slot of {@code host}, which must not be the committer. */
    public static Command removeStandby(Directory directory, int asn, NetworkKeys keys, Fingerprint host) {
        return sign(
                directory,
                keys,
                new HostOperation.RemoveStandby(asn, directory.getNetwork(asn).revision(), host));
    }

    /**
     * Makes the standby {@code host} the committer and raises the fence. It is rejected if the member's epoch, security
     * sequence number, keys or hosts have changed since {@code directory}.
     */
    public static Command takeOver(Directory directory, int asn, NetworkKeys keys, Fingerprint host) {
        NetworkRecord network = directory.getNetwork(asn);
        return sign(
                directory,
                keys,
                new HostOperation.TakeOver(
                        asn, network.revision(), network.lastEpoch(), network.securitySequence(), host));
    }

    /** Raises the ledger sequence number of {@code host}. {@code asn} is any member that is bound to that host. */
    public static Command checkpointLedger(
            Directory directory, int asn, NetworkKeys keys, Fingerprint host, long sequence) {
        return sign(directory, keys, new HostOperation.CheckpointLedger(asn, host, sequence));
    }
}
