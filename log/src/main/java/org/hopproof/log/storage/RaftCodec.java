package org.hopproof.log.storage;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.netty.buffer.ByteBuf;
import java.util.Collection;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;

/**
 * The encoding of MicroRaft's messages and entries. An entry's operation is a membership change or a {@code byte[]} of
 * requests; a snapshot is one chunk that holds an encoded state.
 */
public final class RaftCodec {
    public static final String GROUP_ID = "log";
    public static final RaftModelFactory FACTORY = new QuorumPadding();

    private enum Type {
        APPEND,
        APPEND_SUCCESS,
        APPEND_FAILURE,
        SNAPSHOT,
        SNAPSHOT_RESPONSE,
        PRE_VOTE,
        PRE_VOTE_RESPONSE,
        VOTE,
        VOTE_RESPONSE
    }

    private RaftCodec() {}

    public static void writeMessage(ByteBuf output, RaftMessage message) {
        output.writeInt(message.getTerm());
        if (message instanceof AppendEntriesRequest request) {
            output.writeByte(Type.APPEND.ordinal())
                    .writeInt(request.getPreviousLogTerm())
                    .writeLong(request.getPreviousLogIndex())
                    .writeLong(request.getCommitIndex());
            output.writeLong(request.getQuerySequenceNumber()).writeLong(request.getFlowControlSequenceNumber());
            Binary.writeList(output, request.getLogEntries(), RaftCodec::writeEntry);
        } else if (message instanceof AppendEntriesSuccessResponse response) {
            output.writeByte(Type.APPEND_SUCCESS.ordinal()).writeLong(response.getLastLogIndex());
            output.writeLong(response.getQuerySequenceNumber()).writeLong(response.getFlowControlSequenceNumber());
        } else if (message instanceof AppendEntriesFailureResponse response) {
            output.writeByte(Type.APPEND_FAILURE.ordinal()).writeLong(response.getExpectedNextIndex());
            output.writeLong(response.getQuerySequenceNumber()).writeLong(response.getFlowControlSequenceNumber());
        } else if (message instanceof InstallSnapshotRequest request) {
            writeSnapshotRequest(output.writeByte(Type.SNAPSHOT.ordinal()), request);
        } else if (message instanceof InstallSnapshotResponse response) {
            output.writeByte(Type.SNAPSHOT_RESPONSE.ordinal()).writeLong(response.getSnapshotIndex());
            output.writeLong(response.getQuerySequenceNumber()).writeLong(response.getFlowControlSequenceNumber());
        } else if (message instanceof PreVoteRequest request) {
            output.writeByte(Type.PRE_VOTE.ordinal())
                    .writeInt(request.getLastLogTerm())
                    .writeLong(request.getLastLogIndex());
        } else if (message instanceof PreVoteResponse response) {
            output.writeByte(Type.PRE_VOTE_RESPONSE.ordinal()).writeBoolean(response.isGranted());
        } else if (message instanceof VoteRequest request) {
            output.writeByte(Type.VOTE.ordinal())
                    .writeInt(request.getLastLogTerm())
                    .writeLong(request.getLastLogIndex())
                    .writeBoolean(request.isSticky());
        } else if (message instanceof VoteResponse response) {
            output.writeByte(Type.VOTE_RESPONSE.ordinal()).writeBoolean(response.isGranted());
        } else {
            throw new IllegalArgumentException(
                    "no encoding for " + message.getClass().getSimpleName());
        }
    }

    /** {@code sender} is the replica whose key the connection proved. */
    public static RaftMessage readMessage(ByteBuf input, RaftEndpoint sender) {
        int term = input.readInt();
        return switch (Binary.readEnum(input, Type.class)) {
            case APPEND ->
                FACTORY.createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogTerm(input.readInt())
                        .setPreviousLogIndex(input.readLong())
                        .setCommitIndex(input.readLong())
                        .setQuerySequenceNumber(input.readLong())
                        .setFlowControlSequenceNumber(input.readLong())
                        .setLogEntries(Binary.readList(input, RaftCodec::readEntry))
                        .build();
            case APPEND_SUCCESS ->
                FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(input.readLong())
                        .setQuerySequenceNumber(input.readLong())
                        .setFlowControlSequenceNumber(input.readLong())
                        .build();
            case APPEND_FAILURE ->
                FACTORY.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setExpectedNextIndex(input.readLong())
                        .setQuerySequenceNumber(input.readLong())
                        .setFlowControlSequenceNumber(input.readLong())
                        .build();
            case SNAPSHOT -> readSnapshotRequest(input, sender, term);
            case SNAPSHOT_RESPONSE ->
                FACTORY.createInstallSnapshotResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setSnapshotIndex(input.readLong())
                        .setRequestedSnapshotChunkIndex(0)
                        .setQuerySequenceNumber(input.readLong())
                        .setFlowControlSequenceNumber(input.readLong())
                        .build();
            case PRE_VOTE ->
                FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(input.readInt())
                        .setLastLogIndex(input.readLong())
                        .build();
            case PRE_VOTE_RESPONSE ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(input.readBoolean())
                        .build();
            case VOTE ->
                FACTORY.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(input.readInt())
                        .setLastLogIndex(input.readLong())
                        .setSticky(input.readBoolean())
                        .build();
            case VOTE_RESPONSE ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(input.readBoolean())
                        .build();
        };
    }

    private static void writeSnapshotRequest(ByteBuf output, InstallSnapshotRequest request) {
        output.writeBoolean(request.isSenderLeader())
                .writeInt(request.getSnapshotTerm())
                .writeLong(request.getSnapshotIndex());
        output.writeLong(request.getQuerySequenceNumber()).writeLong(request.getFlowControlSequenceNumber());
        Peer.writeList(output, request.getSnapshottedMembers());
        writeMembers(output, request.getGroupMembersView());
        SnapshotChunk chunk = request.getSnapshotChunk();
        output.writeBoolean(chunk != null);
        if (chunk != null) {
            writeSnapshot(output, chunk);
        }
    }

    private static RaftMessage readSnapshotRequest(ByteBuf input, RaftEndpoint sender, int term) {
        return FACTORY.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setSenderLeader(input.readBoolean())
                .setSnapshotTerm(input.readInt())
                .setSnapshotIndex(input.readLong())
                .setQuerySequenceNumber(input.readLong())
                .setFlowControlSequenceNumber(input.readLong())
                .setSnapshottedMembers(Peer.readList(input))
                .setGroupMembersView(readMembers(input))
                .setTotalSnapshotChunkCount(1)
                .setSnapshotChunk(input.readBoolean() ? readSnapshot(input) : null)
                .build();
    }

    static void writeEntry(LogEntry entry, ByteBuf output) {
        output.writeLong(entry.getIndex()).writeInt(entry.getTerm());
        if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            Peer.writeList(output.writeBoolean(true), change.getMembers());
            Peer.writeList(output, change.getVotingMembers());
            Peer.toRecord(change.getEndpoint()).writeTo(output);
            Binary.writeString(output, change.getMode().name());
        } else {
            Binary.writeBytes(output.writeBoolean(false), (byte[]) entry.getOperation());
        }
    }

    static LogEntry readEntry(ByteBuf input) {
        return createEntry(
                input.readLong(),
                input.readInt(),
                input.readBoolean() ? readMembershipChange(input) : Binary.readBytes(input));
    }

    public static LogEntry createEntry(long index, int term, Object operation) {
        return FACTORY.createLogEntryBuilder()
                .setIndex(index)
                .setTerm(term)
                .setOperation(operation)
                .build();
    }

    private static UpdateRaftGroupMembersOp readMembershipChange(ByteBuf input) {
        var builder = FACTORY.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(Peer.readList(input))
                .setVotingMembers(Peer.readList(input))
                .setEndpoint(new Peer.Subject(HostRecord.readFrom(input)));
        try {
            return builder.setMode(MembershipChangeMode.valueOf(Binary.readString(input)))
                    .build();
        } catch (IllegalArgumentException e) {
            throw new BadInputException("unknown membership change mode", e);
        }
    }

    static void writeSnapshot(ByteBuf output, SnapshotChunk snapshot) {
        writeMembers(
                output.writeLong(snapshot.getIndex()).writeInt(snapshot.getTerm()), snapshot.getGroupMembersView());
        Binary.writeBytes(output, DeferredSnapshot.getBytes(snapshot.getOperation()));
    }

    static SnapshotChunk readSnapshot(ByteBuf input) {
        return createSnapshot(input.readLong(), input.readInt(), readMembers(input), Binary.readBytes(input));
    }

    static SnapshotChunk createSnapshot(long index, int term, RaftGroupMembersView members, byte[] state) {
        return FACTORY.createSnapshotChunkBuilder()
                .setIndex(index)
                .setTerm(term)
                .setGroupMembersView(members)
                .setOperation(state)
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .build();
    }

    private static void writeMembers(ByteBuf output, RaftGroupMembersView members) {
        Peer.writeList(output.writeLong(members.getLogIndex()), members.getVotingMembers());
    }

    private static RaftGroupMembersView readMembers(ByteBuf input) {
        return createMembers(input.readLong(), Peer.readList(input));
    }

    /** Every member is a voter: a new replica catches up by recovery, not as a Raft learner. */
    static RaftGroupMembersView createMembers(long logIndex, Collection<RaftEndpoint> voters) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(logIndex)
                .setMembers(QuorumPadding.padVoters(voters))
                .setVotingMembers(QuorumPadding.padVoters(voters))
                .build();
    }
}
