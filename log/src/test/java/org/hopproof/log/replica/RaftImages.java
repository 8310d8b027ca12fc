package org.hopproof.log.replica;

import io.microraft.MembershipChangeMode;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.storage.RaftCodec;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;

/** Builds the Raft states that an interrupted or faulty replica leaves on its disk. */
final class RaftImages {
    private RaftImages() {}

    static RaftImage appendRequest(RaftImage image, LogRequest request) {
        return appendOperation(image, EntryCodec.joinRequests(List.of(EntryCodec.encodeRequests(List.of(request)))));
    }

    private static RaftImage appendOperation(RaftImage image, Object operation) {
        List<LogEntry> entries = new ArrayList<>(image.entries());
        entries.add(RaftCodec.createEntry(image.getLastEntry().getIndex() + 1, image.term(), operation));
        return new RaftImage(image.term(), image.snapshot(), entries, false);
    }

    /** Appends a membership change in the image's term. */
    static RaftImage appendChange(
            RaftImage image, MembershipChangeMode mode, HostRecord subject, List<HostRecord> voters) {
        return appendOperation(
                image,
                new DefaultRaftModelFactory()
                        .createUpdateRaftGroupMembersOpBuilder()
                        .setMembers(Peer.fromRecords(voters))
                        .setVotingMembers(Peer.fromRecords(voters))
                        .setEndpoint(new Peer(subject))
                        .setMode(mode)
                        .build());
    }

    /** Replaces the whole log with a snapshot of {@code directory} at its last index. */
    static RaftImage replaceWithSnapshot(RaftImage image, Directory directory) {
        SnapshotChunk snapshot = new DefaultRaftModelFactory()
                .createSnapshotChunkBuilder()
                .setIndex(image.getLastEntry().getIndex())
                .setTerm(image.getLastEntry().getTerm())
                .setGroupMembersView(image.snapshot().getGroupMembersView())
                .setOperation(Binary.encode(directory::writeTo))
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .build();
        return new RaftImage(image.term(), snapshot, List.of(), false);
    }
}
