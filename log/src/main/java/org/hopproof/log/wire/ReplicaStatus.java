package org.hopproof.log.wire;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcClient;

/**
 * A replica's view of itself.
 *
 * @param lastLogTerm with {@code lastLogIndex}, the position by which logs are compared
 * @param height the number of blocks applied
 * @param historyHeight the number of blocks in its history file
 * @param detail what a recovering replica is waiting for, and any fault of its disk; otherwise empty
 */
public record ReplicaStatus(
        State state,
        int term,
        int lastLogTerm,
        long lastLogIndex,
        long height,
        long historyHeight,
        List<HostRecord> voters,
        String detail) {
    public enum State {
        /** It lacks committed entries. Until it has adopted a log, it neither votes, acknowledges nor serves reads. */
        RECOVERING,
        /** It has recovered, but is not a voter. */
        JOINING,
        /** It votes, but knows no leader. */
        ELECTING,
        FOLLOWER,
        LEADER,
        STOPPED
    }

    /** Returns whether the replica votes, knows a leader and has its committed entries. */
    public boolean isReady() {
        return state == State.LEADER || state == State.FOLLOWER;
    }

    /** Returns what a member may see. The index counts private writes. */
    public ReplicaStatus withoutLogIndex() {
        return new ReplicaStatus(state, term, lastLogTerm, 0, height, historyHeight, voters, detail);
    }

    public void writeTo(ByteBuf output) {
        output.writeByte(state.ordinal()).writeInt(term).writeInt(lastLogTerm).writeLong(lastLogIndex);
        Binary.writeList(output.writeLong(height).writeLong(historyHeight), voters, HostRecord::writeTo);
        Binary.writeString(output, detail);
    }

    public static ReplicaStatus readFrom(ByteBuf input) {
        return new ReplicaStatus(
                Binary.readEnum(input, State.class),
                input.readInt(),
                input.readInt(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                Binary.readList(input, HostRecord::readFrom),
                Binary.readString(input));
    }

    public static CompletableFuture<ReplicaStatus> fetchFrom(RpcClient replica) {
        return replica.call(Method.STATUS, new byte[0], ReplicaStatus::readFrom);
    }
}
