package org.hopproof.prover.state;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.WriteId;

/**
 * The version vector of a record. It detects that the log has lost a write, and never merges records. The nonce
 * distinguishes two writes of one writer with the same counter, of which at most one commits.
 */
final class WriteIds {
    private WriteIds() {}

    /** Returns whether {@code later} is {@code earlier}, or follows from it. */
    static boolean includes(NetworkState later, NetworkState earlier) {
        return earlier.getWriteIdsList().stream().allMatch(id -> {
            WriteId laterId = getId(later, id.getWriter());
            return laterId.equals(id) || laterId.getCounter() > id.getCounter();
        });
    }

    /**
     * Returns the name under which {@code writer} counts its write of {@code state}. A command, or a host that removes
     * itself, does not cache that record. After a rollback its counter could pass that of the lost write and seem to include
     * it, so such a write has a name of its own.
     */
    static long selectWriterName(LocalWriter writer, NetworkState state) {
        return writer.isHost() && States.listHosts(state).contains(writer.key().getFingerprint())
                ? ByteBuffer.wrap(writer.key().getFingerprint().toBytes()).getLong()
                : writer.random().nextLong();
    }

    /** Returns the last write of {@code writer}; its counter is 0 if there is none. */
    static WriteId getId(NetworkState state, long writer) {
        return state.getWriteIdsList().stream()
                .filter(id -> id.getWriter() == writer)
                .findFirst()
                .orElseGet(() -> WriteId.newBuilder().setWriter(writer).build());
    }

    /** Returns {@code state} as the next write of {@code writer}. */
    static NetworkState addWrite(NetworkState state, long writer, long nonce) {
        WriteId last = getId(state, writer);
        Map<Long, WriteId> ids = mapByWriter(state);
        ids.put(last.getWriter(), incrementCounter(last).setNonce(nonce).build());
        return replaceIds(state, ids);
    }

    /** Returns {@code kept} with ids that also include {@code discarded}, so that every host that has either accepts it. */
    static NetworkState supersede(NetworkState kept, NetworkState discarded) {
        Map<Long, WriteId> ids = mapByWriter(kept);
        discarded.getWriteIdsList().forEach(id -> ids.merge(id.getWriter(), id, WriteIds::selectIncluding));
        return replaceIds(kept, ids);
    }

    private static WriteId selectIncluding(WriteId first, WriteId second) {
        if (first.getCounter() != second.getCounter()) {
            return first.getCounter() > second.getCounter() ? first : second;
        }
        return first.equals(second) ? first : incrementCounter(first).build();
    }

    private static WriteId.Builder incrementCounter(WriteId id) {
        return id.toBuilder().setCounter(id.getCounter() + 1);
    }

    private static Map<Long, WriteId> mapByWriter(NetworkState state) {
        Map<Long, WriteId> ids = new TreeMap<>();
        state.getWriteIdsList().forEach(id -> ids.put(id.getWriter(), id));
        return ids;
    }

    private static NetworkState replaceIds(NetworkState state, Map<Long, WriteId> ids) {
        return state.toBuilder().clearWriteIds().addAllWriteIds(ids.values()).build();
    }
}
