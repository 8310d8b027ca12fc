package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.message.RaftMessage;
import java.util.List;
import org.hopproof.log.storage.RaftCodec;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.log.wire.ReplicaStatus.State;
import org.hopproof.net.Clock;
import org.junit.jupiter.api.Test;

class LeaderHandoverTest {
    private static final ReplicaStatus HEALTHY = createStatus(State.FOLLOWER, "");

    private long nowNanos;
    private final LeaderHandover handover = new LeaderHandover(new Clock() {
        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallMillis() {
            return 0;
        }
    });

    private static ReplicaStatus createStatus(State state, String detail) {
        return new ReplicaStatus(state, 1, 1, 1, 1, 1, List.of(), detail);
    }

    @Test
    void leaderStaysUnlessHealthyFollowersAreAMajority() {
        assertThat(handover.tryStart(List.of(), 1)).isFalse();
        assertThat(handover.tryStart(List.of(HEALTHY), 3)).isFalse();
        assertThat(handover.tryStart(List.of(HEALTHY, createStatus(State.FOLLOWER, "disk fault")), 3))
                .isFalse();
        assertThat(handover.tryStart(List.of(HEALTHY, createStatus(State.ELECTING, "")), 3))
                .isFalse();
        assertThat(handover.tryStart(List.of(HEALTHY, HEALTHY), 4)).isFalse();
        assertThat(handover.isAllowed()).isTrue();
        assertThat(handover.tryStart(List.of(HEALTHY, HEALTHY), 3)).isTrue();
    }

    @Test
    void replicaKeepsVotingAndIsACandidateAgainLater() {
        RaftMessage request = RaftCodec.FACTORY
                .createPreVoteRequestBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(() -> "self")
                .build();
        RaftMessage vote = RaftCodec.FACTORY
                .createVoteResponseBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(() -> "self")
                .build();
        assertThat(handover.isSuppressed(request)).isFalse();
        handover.tryStart(List.of(HEALTHY, HEALTHY), 3);
        assertThat(handover.isSuppressed(request)).isTrue();
        assertThat(handover.isSuppressed(vote)).isFalse();

        nowNanos = LeaderHandover.SILENCE_NANOS;
        assertThat(handover.isSuppressed(request)).isFalse();
        assertThat(handover.isAllowed()).isFalse();
        nowNanos = LeaderHandover.MIN_INTERVAL_NANOS;
        assertThat(handover.isAllowed()).isTrue();
    }
}
