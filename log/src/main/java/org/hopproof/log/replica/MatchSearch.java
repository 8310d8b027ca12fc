package org.hopproof.log.replica;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import java.util.HashMap;
import java.util.Map;
import org.hopproof.log.storage.RaftCodec;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last entry that a follower shares with the leader in a logarithmic count of round trips. MicroRaft moves back
 * by one entry for each refusal, so after each refusal the leader refuses twice as many of its own next requests
 * locally. A wrong refusal only makes it send entries that the follower has. Confined to the Raft thread.
 *
 * <p>The search passes the leader's snapshot only after the follower itself has refused that index, so that a follower
 * that has the entry is not offered a snapshot.
 */
final class MatchSearch {
    private static final int MAX_STEP_COUNT = 1 << 20;

    /** Requests are refused locally from the previous index {@code nextIndex} down to above {@code refusedIndex - stepCount}. */
    private record Search(int term, int stepCount, long refusedIndex, long nextIndex) {}

    private final Map<RaftEndpoint, Search> searches = new HashMap<>();

    void recordResponse(RaftMessage message) {
        if (message instanceof AppendEntriesSuccessResponse) {
            searches.remove(message.getSender());
        } else if (message instanceof AppendEntriesFailureResponse refusal) {
            Search last = searches.get(refusal.getSender());
            int stepCount = last == null || last.term() != refusal.getTerm()
                    ? 1
                    : Math.min(MAX_STEP_COUNT, 2 * last.stepCount());
            long refusedIndex = refusal.getExpectedNextIndex() - 1;
            searches.put(refusal.getSender(), new Search(refusal.getTerm(), stepCount, refusedIndex, refusedIndex - 1));
        }
    }

    /** Returns the response that the leader handles instead of sending {@code message}, or null if it must send it. */
    @Nullable
    RaftMessage findLocalRefusal(RaftEndpoint follower, RaftMessage message, long snapshotIndex) {
        Search search = searches.get(follower);
        if (search == null
                || !(message instanceof AppendEntriesRequest request)
                || request.getTerm() != search.term()
                || request.getPreviousLogIndex() != search.nextIndex()
                || search.nextIndex() <= Math.max(0, search.refusedIndex() - search.stepCount())
                || (search.nextIndex() <= snapshotIndex && snapshotIndex < search.refusedIndex())) {
            return null;
        }
        searches.put(
                follower, new Search(search.term(), search.stepCount(), search.refusedIndex(), search.nextIndex() - 1));
        // The query sequence number 0 confirms no read.
        return RaftCodec.FACTORY
                .createAppendEntriesFailureResponseBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(follower)
                .setTerm(request.getTerm())
                .setExpectedNextIndex(request.getPreviousLogIndex() + 1)
                .setQuerySequenceNumber(0)
                .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber())
                .build();
    }
}
