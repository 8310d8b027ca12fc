package org.hopproof.prover.migration;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/**
 * The state of an old network that grants access.
 *
 * @param sequence its security sequence number in the log: a count of changes, and in the low half a hash of the last
 * @param requestMillis the time of the latest queued request that version 0.3.0 or earlier has applied
 * @param requestIds the queued requests that version 0.4.0 has applied
 * @param nextKeys the keys of a rotation that is not finished
 * @param hostRecords in the order of their shares of the budget; empty without a standby
 */
record OldSecrets(
        long sequence,
        long requestMillis,
        List<Long> requestIds,
        NetworkKeys keys,
        @Nullable NetworkKeys nextKeys,
        byte[] routerHash,
        byte[] operatorHash,
        byte[] budgetState,
        List<HostRecord> hostRecords) {
    private static final int MAX_MOVE_COUNT = 16;

    static OldSecrets readFrom(ByteBuf input) {
        return new OldSecrets(
                input.readLong(),
                input.readLong(),
                List.of(),
                readKeys(input),
                Binary.readOptional(input, OldSecrets::readKeys),
                Binary.readBytes(input),
                Binary.readBytes(input),
                Binary.readBytes(input),
                Binary.readList(input, HostRecord::readFrom));
    }

    List<Fingerprint> listHosts() {
        return hostRecords.stream().map(HostRecord::fingerprint).toList();
    }

    static NetworkKeys readKeys(ByteBuf input) {
        return NetworkKeys.fromBytes(Binary.readFixed(input, NetworkKeys.LENGTH));
    }

    OldSecrets readRequestIds(ByteBuf input) {
        List<Long> ids = Binary.readList(input, ByteBuf::readLong);
        return new OldSecrets(
                sequence, requestMillis, ids, keys, nextKeys, routerHash, operatorHash, budgetState, hostRecords);
    }

    /** Returns whether {@code loggedSequence} shows a change that these secrets lack. A move only emptied the hosts. */
    boolean lacksChange(long loggedSequence) {
        if (sequence >>> Integer.SIZE > loggedSequence >>> Integer.SIZE) {
            return false;
        }
        long moved = sequence;
        for (int moveCount = 0; moveCount < MAX_MOVE_COUNT && moved != loggedSequence; moveCount++) {
            long count = (moved >>> Integer.SIZE) + 1;
            byte[] hash = Sha256.hash(ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(count)
                    .putLong(moved)
                    .array());
            moved = count << Integer.SIZE
                    | Integer.toUnsignedLong(ByteBuffer.wrap(hash).getInt());
        }
        return moved != loggedSequence;
    }
}
