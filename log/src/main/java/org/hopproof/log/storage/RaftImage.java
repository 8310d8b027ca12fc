package org.hopproof.log.storage;

import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import io.netty.buffer.ByteBuf;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.register.LogState;
import org.hopproof.log.wire.SnapshotCodec;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;

/**
 * A replica's whole Raft state. It holds no vote: after a restart a replica abstains in the term that it recovers into.
 *
 * @param snapshot at index 0 it holds only the initial voters
 * @param entries the entries after the snapshot
 * @param isForced whether this is the unchanged result of a forced recovery
 */
public record RaftImage(int term, SnapshotChunk snapshot, List<LogEntry> entries, boolean isForced) {
    /** The state of a replica that has no data. */
    public static final RaftImage EMPTY = createInitial(List.of());

    public static RaftImage createInitial(List<HostRecord> voters) {
        return new RaftImage(0, createSnapshot(0, 0, voters, new byte[0]), List.of(), false);
    }

    /** {@code operations} become the entries that follow the snapshot of {@code state} at {@code index}. */
    public static RaftImage createForced(
            int term, long index, List<HostRecord> voters, byte[] state, List<byte[]> operations) {
        List<LogEntry> entries = IntStream.range(0, operations.size())
                .mapToObj(offset -> RaftCodec.createEntry(index + 1 + offset, term, operations.get(offset)))
                .toList();
        return new RaftImage(term, createSnapshot(index, term, voters, state), entries, true);
    }

    private static SnapshotChunk createSnapshot(long index, int term, List<HostRecord> voters, byte[] state) {
        return RaftCodec.createSnapshot(index, term, RaftCodec.createMembers(index, Peer.fromRecords(voters)), state);
    }

    public RaftImage withTerm(int newTerm) {
        return new RaftImage(newTerm, snapshot, entries, isForced);
    }

    /** Returns the encoded state of the snapshot, which is empty at index 0. */
    public byte[] getSnapshotBytes() {
        return DeferredSnapshot.getBytes(snapshot.getOperation());
    }

    /** Returns the state of the snapshot, or the empty one of {@code federation} at index 0. */
    public LogState decodeSnapshot(Federation federation) {
        return snapshot.getIndex() == 0
                ? LogState.createEmpty(federation)
                : SnapshotCodec.decodeState(getSnapshotBytes());
    }

    /** Returns the encoded requests of each entry that is not a membership change. */
    public List<byte[]> getCommandEntries() {
        return entries.stream()
                .map(LogEntry::getOperation)
                .filter(byte[].class::isInstance)
                .map(byte[].class::cast)
                .toList();
    }

    public BaseLogEntry getLastEntry() {
        return entries.isEmpty() ? snapshot : entries.get(entries.size() - 1);
    }

    /** Returns the voters of the newest configuration in the log, committed or not. */
    public List<HostRecord> getVoters() {
        Collection<RaftEndpoint> voters = snapshot.getGroupMembersView().getVotingMembers();
        for (LogEntry entry : entries) {
            if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
                voters = change.getVotingMembers();
            }
        }
        return Peer.toRecords(voters);
    }

    /**
     * Returns the state from which MicroRaft starts, with a vote for {@code self} so that it grants none in this term.
     * The snapshot's voters stand in for the initial ones, which matter only before the first snapshot.
     */
    public RestoredRaftState toRestoredState(Peer self) {
        Collection<RaftEndpoint> voters = snapshot.getGroupMembersView().getVotingMembers();
        SnapshotEntry snapshotEntry = snapshot.getIndex() == 0
                ? null
                : RaftCodec.FACTORY
                        .createSnapshotEntryBuilder()
                        .setIndex(snapshot.getIndex())
                        .setTerm(snapshot.getTerm())
                        .setGroupMembersView(snapshot.getGroupMembersView())
                        .setSnapshotChunks(List.of(snapshot))
                        .build();
        return new RestoredRaftState(
                RaftCodec.FACTORY
                        .createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(self)
                        .setVoting(voters.contains(self))
                        .build(),
                RaftCodec.createMembers(0, voters),
                RaftCodec.FACTORY
                        .createRaftTermPersistentStateBuilder()
                        .setTerm(term)
                        .setVotedFor(self)
                        .build(),
                snapshotEntry,
                entries);
    }

    public void writeTo(ByteBuf output) {
        RaftCodec.writeSnapshot(output.writeInt(term), snapshot);
        Binary.writeList(output, entries, RaftCodec::writeEntry);
        output.writeBoolean(isForced);
    }

    public static RaftImage readFrom(ByteBuf input) {
        return new RaftImage(
                input.readInt(),
                RaftCodec.readSnapshot(input),
                Binary.readList(input, RaftCodec::readEntry),
                input.readBoolean());
    }
}
