package org.hopproof.prover.budget;

import org.hopproof.log.directory.Directory;

/**
 * The two numbers by which a host detects an old disk, as the halves of its ledger sequence number in the log. Neither
 * ever falls. Before version 0.4.0 the high half was 0.
 *
 * @param settingsGeneration that of the host's shared settings
 * @param ledgerCheckpoint that of its budget ledger
 */
public record HostCheckpoint(long settingsGeneration, long ledgerCheckpoint) {
    /** Both numbers are 0 for a negative {@code hostIndex}. */
    public static HostCheckpoint read(Directory directory, int hostIndex) {
        return decode(hostIndex < 0 ? 0 : directory.getLedgerSequence(hostIndex));
    }

    /** Returns the highest of each number among {@code hostIndex} and the hosts of the network at {@code networkIndex}. */
    public static HostCheckpoint readLatest(Directory directory, int networkIndex, int hostIndex) {
        HostCheckpoint latest = read(directory, hostIndex);
        for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
            HostCheckpoint other = read(directory, directory.getHostIndex(networkIndex, slot));
            latest = new HostCheckpoint(
                    Math.max(latest.settingsGeneration, other.settingsGeneration),
                    Math.max(latest.ledgerCheckpoint, other.ledgerCheckpoint));
        }
        return latest;
    }

    static HostCheckpoint decode(long sequence) {
        return new HostCheckpoint(sequence >>> Integer.SIZE, Integer.toUnsignedLong((int) sequence));
    }

    public long encode() {
        return settingsGeneration << Integer.SIZE | ledgerCheckpoint;
    }
}
