package org.hopproof.log.replica;

import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.storage.RaftCodec;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a leader's requests reach one follower. A snapshot, or over {@link #MAX_CONTROL_LENGTH} bytes of entries,
 * is a transfer, which has its own connection. One transfer is under way at a time. Until it ends, MicroRaft's
 * retransmissions become heartbeats, so both replicas count each other as alive, and reads are confirmed.
 *
 * <p>Raft is safe in any order of messages, and a flow control number affects only when the next request is sent. It has
 * no thread or clock, and is not thread-safe.
 */
final class TransferControl {
    static final int MAX_CONTROL_LENGTH = 16 << 10;
    static final long MIN_BATCH_LENGTH = 256 << 10;
    static final long MAX_BATCH_LENGTH = 4 << 20;

    /** After this many, heartbeats would only keep a leader that cannot replicate, as with a wrong path MTU. */
    static final int MAX_BLOCKED_COUNT = 3;

    /** What to send, with a {@code transfer} unless it belongs on the control connection. */
    record Route(RaftMessage message, @Nullable Transfer transfer) {}

    static final class Transfer {
        private final long sequenceNumber;
        private final long entryLength;
        private final long startNanos;

        /** The last request before the follower had received the transfer. It handles later ones after the transfer. */
        private long deliveredSequenceNumber = Long.MAX_VALUE;

        private boolean hasHeartbeatResponse;

        private Transfer(long sequenceNumber, long entryLength, long startNanos) {
            this.sequenceNumber = sequenceNumber;
            this.entryLength = entryLength;
            this.startNanos = startNanos;
        }
    }

    private @Nullable Transfer current;
    private int term;
    private long lastSequenceNumber;

    /** The bytes that the last transfer moved in a second. A batch's first entry commits only with its last one. */
    private long batchLength = MIN_BATCH_LENGTH;

    /** Consecutive transfers that failed although the follower answered heartbeats. */
    private int blockedCount;

    /** Returns null if nothing is to be sent. */
    @Nullable
    Route routeMessage(RaftMessage message, long nowNanos) {
        if (message instanceof AppendEntriesRequest request) {
            recordRequest(request.getTerm(), request.getFlowControlSequenceNumber());
            return routeEntries(request, nowNanos);
        }
        if (message instanceof InstallSnapshotRequest request) {
            recordRequest(request.getTerm(), request.getFlowControlSequenceNumber());
            if (current != null) {
                return routeHeartbeat(CatchUp.createHeartbeat(request));
            }
            if (request.getSnapshotChunk() != null) {
                return startTransfer(request, 0, nowNanos);
            }
        }
        return new Route(message, null);
    }

    /** The numbers start again in each term, and when a replica is added again. Idle heartbeats have the number 0. */
    private void recordRequest(int requestTerm, long sequenceNumber) {
        if (requestTerm != term || (sequenceNumber != 0 && sequenceNumber <= lastSequenceNumber)) {
            term = requestTerm;
            current = null;
            blockedCount = 0;
            lastSequenceNumber = 0;
        }
        lastSequenceNumber = Math.max(lastSequenceNumber, sequenceNumber);
    }

    private @Nullable Route routeEntries(AppendEntriesRequest request, long nowNanos) {
        List<LogEntry> entries = request.getLogEntries();
        if (current != null) {
            return routeHeartbeat(CatchUp.replaceEntries(request, List.of()));
        }
        int count = 0;
        long length = 0;
        for (LogEntry entry : entries) {
            long entryLength = entry.getOperation() instanceof byte[] requests ? requests.length : 0;
            if (count > 0 && length + entryLength > batchLength) {
                break;
            }
            length += entryLength;
            count++;
        }
        RaftMessage batch =
                count == entries.size() ? request : CatchUp.replaceEntries(request, entries.subList(0, count));
        return length <= MAX_CONTROL_LENGTH ? new Route(batch, null) : startTransfer(batch, length, nowNanos);
    }

    private @Nullable Route routeHeartbeat(RaftMessage heartbeat) {
        return blockedCount < MAX_BLOCKED_COUNT ? new Route(heartbeat, null) : null;
    }

    private Route startTransfer(RaftMessage message, long entryLength, long nowNanos) {
        current = new Transfer(lastSequenceNumber, entryLength, nowNanos);
        return new Route(message, current);
    }

    /** Records that the follower has queued {@code transfer} for its Raft thread. */
    void recordDelivery(Transfer transfer) {
        transfer.deliveredSequenceNumber = lastSequenceNumber;
        blockedCount = 0;
    }

    void recordFailure(Transfer transfer) {
        if (transfer.equals(current)) {
            blockedCount += transfer.hasHeartbeatResponse ? 1 : 0;
            current = null;
        }
    }

    /** Returns the message that the leader handles instead of the follower's {@code message}. */
    RaftMessage filterResponse(RaftMessage message, long nowNanos) {
        Transfer transfer = current;
        if (transfer == null || message.getTerm() != term) {
            return message;
        }
        long sequenceNumber;
        if (message instanceof AppendEntriesSuccessResponse success) {
            sequenceNumber = success.getFlowControlSequenceNumber();
        } else if (message instanceof AppendEntriesFailureResponse failure) {
            sequenceNumber = failure.getFlowControlSequenceNumber();
        } else {
            return message;
        }
        transfer.hasHeartbeatResponse = true;
        // In the second case the follower has dropped the transfer, or its response was lost.
        if (sequenceNumber == transfer.sequenceNumber || sequenceNumber > transfer.deliveredSequenceNumber) {
            current = null;
        }
        if (sequenceNumber != transfer.sequenceNumber || !(message instanceof AppendEntriesSuccessResponse success)) {
            return message;
        }
        if (transfer.entryLength > 0) {
            long bytesPerSecond =
                    TimeUnit.SECONDS.toNanos(transfer.entryLength) / Math.max(1, nowNanos - transfer.startNanos);
            batchLength = Math.max(MIN_BATCH_LENGTH, Math.min(MAX_BATCH_LENGTH, bytesPerSecond));
        }
        // With the number of the last heartbeat, MicroRaft sends the next batch at once.
        return RaftCodec.FACTORY
                .createAppendEntriesSuccessResponseBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(success.getSender())
                .setTerm(term)
                .setLastLogIndex(success.getLastLogIndex())
                .setQuerySequenceNumber(success.getQuerySequenceNumber())
                .setFlowControlSequenceNumber(lastSequenceNumber)
                .build();
    }
}
