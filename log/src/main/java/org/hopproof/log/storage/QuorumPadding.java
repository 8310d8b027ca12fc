package org.hopproof.log.storage;

import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp.UpdateRaftGroupMembersOpBuilder;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.impl.groupop.DefaultUpdateRaftGroupMembersOpOrBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Makes MicroRaft commit on a true majority. With an even count of voters above two, it commits and confirms reads on
 * exactly half of them, and that half need not intersect a majority of the next configuration. Such a configuration
 * therefore gets one more voter that never responds: a majority of 2n + 1 voters is then n + 1 of the 2n replicas.
 *
 * <p>That voter exists only in memory. {@link Peer#toRecords} omits it, so it is in no file and no message.
 */
final class QuorumPadding extends DefaultRaftModelFactory {
    private static final RaftEndpoint PLACEHOLDER = () -> "placeholder";

    /** Returns the replicas among {@code voters}, and the placeholder if their count requires it. */
    static List<RaftEndpoint> padVoters(Collection<RaftEndpoint> voters) {
        List<RaftEndpoint> padded = new ArrayList<>(Peer.fromRecords(Peer.toRecords(voters)));
        if (padded.size() > 2 && padded.size() % 2 == 0) {
            padded.add(PLACEHOLDER);
        }
        return padded;
    }

    @Override
    public UpdateRaftGroupMembersOpBuilder createUpdateRaftGroupMembersOpBuilder() {
        return new DefaultUpdateRaftGroupMembersOpOrBuilder() {
            @Override
            public UpdateRaftGroupMembersOpBuilder setMembers(Collection<RaftEndpoint> members) {
                return super.setMembers(padVoters(members));
            }

            @Override
            public UpdateRaftGroupMembersOpBuilder setVotingMembers(Collection<RaftEndpoint> voters) {
                return super.setVotingMembers(padVoters(voters));
            }
        };
    }
}
