package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.message.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.storage.RaftCodec;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.junit.jupiter.api.Test;

class MatchSearchTest {
    private static final int TERM = 3;
    private static final long SNAPSHOT_INDEX = 1000;
    private static final long LAST_INDEX = 1300;
    private static final Peer LEADER = createPeer(1);
    private static final Peer FOLLOWER = createPeer(2);

    private static Peer createPeer(int port) {
        return new Peer(new HostRecord(
                new Address("127.0.0.1", port), Identity.generate().getFingerprint()));
    }

    @Test
    void searchEndsWithoutASnapshotOfferIfTheFollowerHasTheSnapshotsEntry() {
        for (long followerIndex = SNAPSHOT_INDEX; followerIndex <= LAST_INDEX; followerIndex++) {
            assertThat(listSentIndexes(followerIndex))
                    .hasSizeLessThan(12)
                    .last()
                    .satisfies(index -> assertThat(index).isGreaterThanOrEqualTo(SNAPSHOT_INDEX));
        }
    }

    @Test
    void searchBelowTheSnapshotStaysLogarithmic() {
        assertThat(listSentIndexes(10)).hasSizeLessThan(14);
    }

    /** Returns the previous index of each request that reaches a follower whose log ends at {@code followerIndex}. */
    private static List<Long> listSentIndexes(long followerIndex) {
        MatchSearch search = new MatchSearch();
        List<Long> sentIndexes = new ArrayList<>();
        for (long index = LAST_INDEX; ; index--) {
            if (search.findLocalRefusal(FOLLOWER, createRequest(index), SNAPSHOT_INDEX) == null) {
                sentIndexes.add(index);
                if (index <= followerIndex) {
                    return sentIndexes;
                }
                search.recordResponse(createRefusal(index));
            }
        }
    }

    private static RaftMessage createRequest(long previousIndex) {
        return RaftCodec.FACTORY
                .createAppendEntriesRequestBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(LEADER)
                .setTerm(TERM)
                .setPreviousLogIndex(previousIndex)
                .setLogEntries(List.of())
                .build();
    }

    private static RaftMessage createRefusal(long previousIndex) {
        return RaftCodec.FACTORY
                .createAppendEntriesFailureResponseBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(FOLLOWER)
                .setTerm(TERM)
                .setExpectedNextIndex(previousIndex + 1)
                .build();
    }
}
