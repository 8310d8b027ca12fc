package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.NetworkKeys;
import org.jspecify.annotations.Nullable;

/**
 * What one host remembers of a network's earlier states, so that it recognizes one to which a revocation or a forced
 * recovery has set the log back. Hosts do not merge it. Immutable.
 *
 * @param missedSequence the highest security sequence number that the host has seen in the log while its secrets were
 *     outdated, or 0 if they are current
 * @param rootPrefixes the first bytes of the latest roots that the store no longer holds, oldest first
 * @param previousKeys the keys that the latest rotation replaced
 */
public record LocalHistory(
        long missedSequence,
        List<Long> rootPrefixes,
        @Nullable NetworkKeys previousKeys) {
    static final LocalHistory EMPTY = new LocalHistory(0, List.of(), null);

    private static final int MAX_ROOT_COUNT = 64;

    private static long getPrefix(byte[] root) {
        return root.length < Long.BYTES ? 0 : ByteBuffer.wrap(root).getLong();
    }

    public boolean hasRoot(byte[] root) {
        return root.length > 0 && rootPrefixes.contains(getPrefix(root));
    }

    LocalHistory withRoot(byte[] root) {
        List<Long> prefixes = Stream.concat(rootPrefixes.stream(), Stream.of(getPrefix(root)))
                .skip(Math.max(0, rootPrefixes.size() + 1 - MAX_ROOT_COUNT))
                .toList();
        return new LocalHistory(missedSequence, prefixes, previousKeys);
    }

    LocalHistory withMissedSequence(long sequence) {
        return new LocalHistory(sequence, rootPrefixes, previousKeys);
    }

    LocalHistory withPreviousKeys(NetworkKeys keys) {
        return new LocalHistory(missedSequence, rootPrefixes, keys);
    }

    void writeTo(ByteBuf output) {
        Binary.writeList(output.writeLong(missedSequence), rootPrefixes, (prefix, target) -> target.writeLong(prefix));
        Binary.writeOptional(output, previousKeys, NetworkSecrets::writeKeys);
    }

    static LocalHistory readFrom(ByteBuf input) {
        return new LocalHistory(
                input.readLong(),
                Binary.readList(input, ByteBuf::readLong),
                Binary.readOptional(input, NetworkSecrets::readKeys));
    }
}
