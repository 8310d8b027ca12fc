package org.hopproof.log.replica;

import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import io.microraft.report.RaftGroupMembers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.log.storage.RaftCodec;

/**
 * Corrects two cases of MicroRaft's elections, by changing the responses that it receives. Confined to the Raft thread.
 *
 * <ul>
 *   <li>It ignores the term of a refused pre-vote. A replica with the higher term and one with the longer log would then
 *       refuse each other without end.
 *   <li>A candidate counts its own vote even if its log has removed it from the voters. It must still be able to win,
 *       because its log may be the only one that holds the removal.
 * </ul>
 */
final class ElectionFilter {
    private final Map<RaftEndpoint, RaftMessage> preVotes = new HashMap<>();
    private final Map<RaftEndpoint, RaftMessage> votes = new HashMap<>();

    /** Returns the messages that {@code node} handles instead of {@code message}. */
    List<RaftMessage> filterMessage(RaftNode node, RaftMessage message) {
        int term = node.getTerm().getTerm();
        if (message instanceof PreVoteResponse response) {
            // A response with the next term only repeats the term of the request.
            return response.getTerm() > term + 1
                    ? List.of(createTermUpdate(response))
                    : collectGrants(node, preVotes, response, response.isGranted());
        }
        if (message instanceof VoteResponse response && response.getTerm() <= term) {
            return collectGrants(node, votes, response, response.isGranted());
        }
        return List.of(message);
    }

    /** Returns a vote request that makes its receiver adopt the term, and that it refuses, since every log is newer. */
    private static RaftMessage createTermUpdate(PreVoteResponse response) {
        return RaftCodec.FACTORY
                .createVoteRequestBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(response.getSender())
                .setTerm(response.getTerm())
                .setLastLogTerm(-1)
                .setLastLogIndex(0)
                .setSticky(true)
                .build();
    }

    /** Withholds the responses from a candidate that is not a voter, until a majority of the voters has granted. */
    private static List<RaftMessage> collectGrants(
            RaftNode node, Map<RaftEndpoint, RaftMessage> grants, RaftMessage response, boolean isGranted) {
        RaftGroupMembers members = node.getEffectiveMembers();
        if (members.getVotingMembers().contains(node.getLocalEndpoint())) {
            return List.of(response);
        }
        if (!isGranted) {
            return List.of();
        }
        grants.put(response.getSender(), response);
        List<RaftMessage> counted = members.getVotingMembers().stream()
                .map(grants::get)
                .filter(grant -> grant != null && grant.getTerm() == response.getTerm())
                .toList();
        return counted.size() >= members.getMajorityQuorumSize() ? counted : List.of();
    }
}
