package org.hopproof.log.replica;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.hopproof.log.register.LogEditor;
import org.hopproof.log.register.LogState;
import org.hopproof.log.wire.EntryCodec;
import org.jspecify.annotations.Nullable;

/**
 * The results of a replica's stored entries, computed before it joins Raft. Raft commits all of them in one task, in
 * which a leader sends no heartbeat, so executing them there would cost it the leadership. The entries may be
 * uncommitted: a result is used only if Raft commits that entry after the same predecessors. One thread at a time.
 */
final class PreparedReplay {
    /** {@code state} is that after the entry. Only the last entry and a change of the replicas have one. */
    record Result(
            byte[] entry,
            LogEditor.Execution execution,
            @Nullable LogState state) {}

    private final Deque<Result> results = new ArrayDeque<>();

    /** Creates a replay without results. */
    PreparedReplay() {}

    PreparedReplay(LogState base, List<byte[]> entries) {
        LogEditor editor = new LogEditor(base);
        for (byte[] entry : entries) {
            LogEditor.Execution execution = editor.executeEntry(EntryCodec.decodeEntry(entry));
            LogState state =
                    editor.hasChangedReplicas() || results.size() == entries.size() - 1 ? editor.build() : null;
            results.add(new Result(entry, execution, state));
            editor = state == null ? editor : new LogEditor(state);
        }
    }

    /** Returns the result of the next committed entry. Returns null from the first entry on that was not prepared. */
    @Nullable
    Result takeResult(byte[] entry) {
        Result result = results.poll();
        if (result != null && Arrays.equals(result.entry(), entry)) {
            return result;
        }
        results.clear();
        return null;
    }
}
