package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Binary;

/**
 * What one host remembers of a network's earlier states, so that it recognizes one to which a revocation or a forced
 * recovery has set the log back. Hosts merge only the roots and keys. Immutable.
 *
 * @param missedSequence the highest security sequence number that the host has seen in the log while its secrets were
 *     outdated, or 0 if they are current
 * @param loggedRootPrefix the first bytes of the latest root whose customer edits the host has put into effect, or 0
 * @param rootPrefixes the first bytes of each root that the store no longer holds, or has missed
 * @param retiredKeys the keys that rotations have replaced. They only sign: their agreement secrets are zeros
 * @param hasCurrentPartners whether the host has seen all other hosts of the network run version 0.4.0 or later, and
 *     none run an earlier one since
 */
public record LocalHistory(
        long missedSequence,
        long loggedRootPrefix,
        long[] rootPrefixes,
        List<NetworkKeys> retiredKeys,
        boolean hasCurrentPartners) {
    static final LocalHistory EMPTY = new LocalHistory(0, 0, new long[0], List.of(), false);

    private static long getPrefix(byte[] root) {
        return root.length < Long.BYTES ? 0 : ByteBuffer.wrap(root).getLong();
    }

    public boolean hasRoot(byte[] root) {
        long prefix = getPrefix(root);
        return root.length > 0 && LongStream.of(rootPrefixes).anyMatch(known -> known == prefix);
    }

    public boolean isLoggedRoot(byte[] root) {
        return loggedRootPrefix == getPrefix(root);
    }

    public LocalHistory withLoggedRoot(byte[] root) {
        return new LocalHistory(missedSequence, getPrefix(root), rootPrefixes, retiredKeys, hasCurrentPartners);
    }

    public LocalHistory withRoot(byte[] root) {
        long[] prefixes = Arrays.copyOf(rootPrefixes, rootPrefixes.length + 1);
        prefixes[rootPrefixes.length] = getPrefix(root);
        return new LocalHistory(missedSequence, loggedRootPrefix, prefixes, retiredKeys, hasCurrentPartners);
    }

    /** Adds the roots of {@code other}. Returns this object if it has them all. */
    public LocalHistory mergeRoots(LocalHistory other) {
        if (Arrays.equals(rootPrefixes, other.rootPrefixes)) {
            return this;
        }
        long[] prefixes = LongStream.concat(LongStream.of(rootPrefixes), LongStream.of(other.rootPrefixes))
                .distinct()
                .toArray();
        return Arrays.equals(prefixes, rootPrefixes)
                ? this
                : new LocalHistory(missedSequence, loggedRootPrefix, prefixes, retiredKeys, hasCurrentPartners);
    }

    /** Adds the retired keys of {@code other}. Returns this object if it has them all. */
    public LocalHistory mergeRetiredKeys(LocalHistory other) {
        LocalHistory merged = this;
        for (NetworkKeys keys : other.retiredKeys) {
            if (merged.retiredKeys.stream()
                    .noneMatch(own -> Arrays.equals(own.getSigningKey(), keys.getSigningKey()))) {
                merged = merged.withRetiredKeys(keys);
            }
        }
        return merged;
    }

    public LocalHistory withCurrentPartners(boolean areCurrent) {
        return new LocalHistory(missedSequence, loggedRootPrefix, rootPrefixes, retiredKeys, areCurrent);
    }

    LocalHistory withMissedSequence(long sequence) {
        return new LocalHistory(sequence, loggedRootPrefix, rootPrefixes, retiredKeys, hasCurrentPartners);
    }

    LocalHistory withRetiredKeys(NetworkKeys keys) {
        return new LocalHistory(
                missedSequence,
                loggedRootPrefix,
                rootPrefixes,
                Stream.concat(retiredKeys.stream(), Stream.of(keys.withoutAgreementSecret()))
                        .toList(),
                hasCurrentPartners);
    }

    void writeTo(ByteBuf output) {
        output.writeLong(missedSequence).writeLong(loggedRootPrefix).writeInt(rootPrefixes.length);
        LongStream.of(rootPrefixes).forEach(output::writeLong);
        Binary.writeList(output, retiredKeys, NetworkSecrets::writeKeys);
        output.writeBoolean(hasCurrentPartners);
    }

    static LocalHistory readFrom(ByteBuf input) {
        return new LocalHistory(
                input.readLong(),
                input.readLong(),
                Binary.readList(input, ByteBuf::readLong).stream()
                        .mapToLong(Long::longValue)
                        .toArray(),
                Binary.readList(input, NetworkSecrets::readKeys),
                // An unreleased build stored a count in the upper bits.
                (input.readByte() & 1) != 0);
    }
}
