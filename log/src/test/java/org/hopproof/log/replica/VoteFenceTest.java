package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.RaftMessage;
import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.storage.RaftCodec;
import org.hopproof.net.Binary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteFenceTest {
    @Test
    void electionThatBeganBeforeAnotherReplicaRestartedGetsNoVote(@TempDir Path root) throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.stop(1, 2);
            Consensus voter = group.getReplica(0).consensus;
            long oldToken = requestVote(group, 0, 0);
            voter.answerProbe(group.records.get(2).fingerprint(), 42, 0).join();

            long newToken = requestVote(group, 1000, oldToken);
            assertThat(readTerm(voter)).isLessThan(1000);

            voter.answerProbe(group.records.get(2).fingerprint(), 42, 0).join();
            requestVote(group, 1000, newToken);
            assertThat(readTerm(voter)).isGreaterThanOrEqualTo(1000);
        }
    }

    /** Reads twice, because a delivered message is handled in a task that the first read may precede. */
    private static int readTerm(Consensus voter) {
        return voter.readProbe()
                .thenCompose(ignored -> voter.readProbe())
                .join()
                .term();
    }

    /** Delivers replica 1's vote request to replica 0, and returns the token of replica 0. */
    private static long requestVote(TestGroup group, int term, long token) {
        RaftMessage request = new DefaultRaftModelFactory()
                .createVoteRequestBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(new Peer(group.records.get(1)))
                .setTerm(term)
                .setLastLogTerm(term)
                .setLastLogIndex(1000)
                .build();
        return group.getReplica(0)
                .consensus
                .receiveMessage(
                        group.records.get(1),
                        Binary.encode(output ->
                                RaftCodec.writeMessage(output.writeLong(0).writeLong(token), request)));
    }
}
