package org.hopproof.log.replica;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.jspecify.annotations.Nullable;

/**
 * The results of a replica's stored entries, computed before it joins Raft. Raft commits all of them in one task, in
 * which a leader sends no heartbeat, so executing them there would cost it the leadership. The entries may be
 * uncommitted: a result is used only if Raft commits that entry after the same predecessors. One thread at a time.
 */
final class PreparedReplay {
    /** {@code directory} is the state after the entry. Only the last entry and a change of the replicas have one. */
    record Result(
            byte[] entry,
            DirectoryEditor.Execution execution,
            @Nullable Directory directory) {}

    private final Deque<Result> results = new ArrayDeque<>();

    /** Creates a replay without results. */
    PreparedReplay() {}

    PreparedReplay(Directory base, List<byte[]> entries) {
        DirectoryEditor editor = new DirectoryEditor(base);
        for (byte[] entry : entries) {
            DirectoryEditor.Execution execution = editor.executeCommands(DirectoryStateMachine.decodeEntry(entry));
            Directory directory =
                    editor.hasChangedReplicas() || results.size() == entries.size() - 1 ? editor.build() : null;
            results.add(new Result(entry, execution, directory));
            editor = directory == null ? editor : new DirectoryEditor(directory);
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
