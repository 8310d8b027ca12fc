package org.hopproof.prover.state;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.WriteId;
import org.hopproof.prover.state.proto.WriteId.Run;
import org.jspecify.annotations.Nullable;

/**
 * The version vector of a record. It detects that the log has lost a write, and never merges records. The nonce
 * distinguishes two writes of one writer with the same counter, of which at most one commits. A host on an old disk repeats
 * counters after a rollback, so an id also says which run of the host has used each of the last ones.
 */
final class WriteIds {
    /** The runs that an id lists. A lost write goes unnoticed only if its host has written in more later runs. */
    static final int MAX_RUN_COUNT = 4;

    private WriteIds() {}

    /** Returns whether {@code later} is {@code earlier}, or follows from it. */
    static boolean includes(NetworkState later, NetworkState earlier) {
        return earlier.getWriteIdsList().stream().allMatch(id -> includes(getId(later, id.getWriter()), id));
    }

    private static boolean includes(WriteId later, WriteId earlier) {
        if (later.getCounter() <= earlier.getCounter()) {
            return later.getCounter() == earlier.getCounter() && later.getNonce() == earlier.getNonce();
        }
        Run laterRun = findRun(later, earlier.getCounter());
        Run earlierRun = findRun(earlier, earlier.getCounter());
        return laterRun == null || earlierRun == null || laterRun.getId() == earlierRun.getId();
    }

    /** Returns the run that has made the write {@code counter}, if {@code id} still lists it. */
    private static @Nullable Run findRun(WriteId id, long counter) {
        return id.getRunsList().stream()
                .filter(run -> run.getFirstCounter() <= counter)
                .reduce((earlier, later) -> later)
                .orElse(null);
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

    /** Returns {@code state} as the next write of {@code writer}. {@code runId} is null for a name that is used once. */
    static NetworkState addWrite(NetworkState state, long writer, @Nullable Integer runId, long nonce) {
        WriteId last = getId(state, writer);
        WriteId.Builder next = incrementCounter(last).setNonce(nonce);
        Run lastRun = findRun(last, last.getCounter());
        if (runId != null && (lastRun == null || lastRun.getId() != runId)) {
            next.addRuns(Run.newBuilder().setId(runId).setFirstCounter(next.getCounter()));
        }
        if (next.getRunsCount() > MAX_RUN_COUNT) {
            next.removeRuns(0);
        }
        Map<Long, WriteId> ids = mapByWriter(state);
        ids.put(writer, next.build());
        return replaceIds(state, ids);
    }

    /** Returns {@code kept} with ids that also include {@code discarded}, so that every host that has either accepts it. */
    static NetworkState supersede(NetworkState kept, NetworkState discarded) {
        Map<Long, WriteId> ids = mapByWriter(kept);
        discarded.getWriteIdsList().forEach(id -> ids.merge(id.getWriter(), id, WriteIds::selectIncluding));
        return replaceIds(kept, ids);
    }

    private static WriteId selectIncluding(WriteId first, WriteId second) {
        WriteId later = first.getCounter() >= second.getCounter() ? first : second;
        return includes(later, first) && includes(later, second)
                ? later
                : incrementCounter(later).clearRuns().build();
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
