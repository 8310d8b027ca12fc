package org.hopproof.log.replica;

import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import java.util.List;
import org.hopproof.log.storage.RaftCodec;
import org.hopproof.log.storage.RaftFile;

/** The transfer of missing entries to a follower. Confined to the Raft thread, except for {@link #isLagging()}. */
final class CatchUp {
    private final RaftFile file;
    private long leaderCommitIndex;
    private volatile boolean isLagging = true;

    CatchUp(RaftFile file) {
        this.file = file;
    }

    /** Returns whether this replica, as a follower, has not acknowledged all that its leader has committed. */
    boolean isLagging() {
        return isLagging;
    }

    /**
     * Returns the message that the node handles instead of {@code message}. MicroRaft does not respond to the offer of a
     * snapshot below its commit index, which the leader then repeats without end. The offer of a snapshot that the log
     * already covers therefore becomes the equivalent request without entries.
     */
    RaftMessage filterReceived(RaftMessage message) {
        if (message.getTerm() < file.getTerm()) {
            return message;
        }
        if (message instanceof AppendEntriesRequest request) {
            leaderCommitIndex = request.getCommitIndex();
        } else if (message instanceof InstallSnapshotRequest offer && offer.isSenderLeader()) {
            leaderCommitIndex = offer.getSnapshotIndex();
            isLagging = true;
            if (file.containsEntry(offer.getSnapshotIndex(), offer.getSnapshotTerm())) {
                return createRequestBuilder(offer)
                        .setPreviousLogTerm(offer.getSnapshotTerm())
                        .setPreviousLogIndex(offer.getSnapshotIndex())
                        .setCommitIndex(offer.getSnapshotIndex())
                        .setQuerySequenceNumber(offer.getQuerySequenceNumber())
                        .setFlowControlSequenceNumber(offer.getFlowControlSequenceNumber())
                        .setLogEntries(List.of())
                        .build();
            }
        }
        return message;
    }

    /** Records a message that this replica sends to its leader. */
    void recordResponse(RaftMessage message) {
        if (message instanceof AppendEntriesSuccessResponse response) {
            // A new leader knows the commit index only once an entry of its own term is committed.
            isLagging = response.getLastLogIndex() < leaderCommitIndex
                    || !file.containsEntry(response.getLastLogIndex(), response.getTerm());
        } else if (message instanceof AppendEntriesFailureResponse) {
            isLagging = true;
        }
    }

    /** Returns {@code request} with {@code entries}, which are a prefix of its own. */
    static RaftMessage replaceEntries(AppendEntriesRequest request, List<LogEntry> entries) {
        return createRequestBuilder(request)
                .setPreviousLogTerm(request.getPreviousLogTerm())
                .setPreviousLogIndex(request.getPreviousLogIndex())
                .setCommitIndex(request.getCommitIndex())
                .setQuerySequenceNumber(request.getQuerySequenceNumber())
                .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber())
                .setLogEntries(entries)
                .build();
    }

    /** Returns a request that every log matches and that commits nothing. A follower answers it with its commit index. */
    static RaftMessage createHeartbeat(InstallSnapshotRequest offer) {
        return createRequestBuilder(offer)
                .setPreviousLogTerm(0)
                .setPreviousLogIndex(0)
                .setCommitIndex(offer.getSnapshotIndex())
                .setQuerySequenceNumber(offer.getQuerySequenceNumber())
                .setFlowControlSequenceNumber(offer.getFlowControlSequenceNumber())
                .setLogEntries(List.of())
                .build();
    }

    private static AppendEntriesRequest.AppendEntriesRequestBuilder createRequestBuilder(RaftMessage original) {
        return RaftCodec.FACTORY
                .createAppendEntriesRequestBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(original.getSender())
                .setTerm(original.getTerm());
    }
}
