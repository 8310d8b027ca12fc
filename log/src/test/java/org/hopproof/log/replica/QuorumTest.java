package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.microraft.MembershipChangeMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.hopproof.log.wire.EntryCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class QuorumTest {
    @TempDir
    Path root;

    private static void assertHalfCannotCommit(TestGroup group, int... voters) {
        int leader = group.waitForLeader(voters);
        IntStream.of(voters)
                .filter(index -> index != leader)
                .limit(voters.length / 2)
                .forEach(group::stop);
        LogReplica replica = group.getReplica(leader);

        CompletableFuture<?> append = replica.consensus.replicateEntry(EntryCodec.encodeEntry(group.createListing(99)));
        CompletableFuture<?> read = replica.consensus.queryIndex();

        assertThatThrownBy(append::join).isInstanceOf(CompletionException.class);
        assertThatThrownBy(read::join).isInstanceOf(CompletionException.class);
        assertThat(replica.getDirectory().findIndex(99)).isNegative();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 6})
    void halfOfTheInitialVotersNeitherCommitsNorConfirmsARead(int voterCount) throws IOException {
        try (TestGroup group = new TestGroup(root, voterCount)) {
            group.listAsns(1, 3);
            assertHalfCannotCommit(group, IntStream.range(0, voterCount).toArray());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoOfFourCannotCommitAfterARemoval(boolean isRestarted) throws IOException {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.stop(4);
            group.publishReplicas(0, 1, 2, 3);
            IntStream.range(0, 4).forEach(index -> group.waitForVoters(index, 0, 1, 2, 3));
            if (isRestarted) {
                group.stop(0, 1, 2, 3);
                group.start(0, 1, 2, 3);
            }
            group.listAsns(1, 3);
            assertHalfCannotCommit(group, 0, 1, 2, 3);
        }
    }

    @Test
    void threeOfFourElectALeaderAndCommit() throws IOException {
        try (TestGroup group = new TestGroup(root, 4)) {
            int leader = group.waitForLeader(0, 1, 2, 3);
            group.stop(leader);
            group.listAsns(1, 3);

            assertThat(group.readFrom((leader + 1) % 4).getSize()).isEqualTo(3);
        }
    }

    @Test
    void replicaWithTheHigherTermAndOneWithTheLongerLogElectALeader() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.stop(2);
            group.listAsns(1, 3);
            group.stop(0, 1);
            group.editImage(2, image -> image.withTerm(image.term() + 100));
            group.start(1, 2);

            assertThat(group.readFrom(2).getSize()).isEqualTo(3);
        }
    }

    @Test
    void removedCandidateDoesNotCountItsOwnVote() throws Exception {
        try (TestGroup group = new TestGroup(root, 4)) {
            group.listAsns(1, 3);
            group.readFrom(0);
            group.stop(0, 1, 2, 3);
            group.editImage(
                    0,
                    image -> RaftImages.appendChange(
                            image.withTerm(image.term() + 10),
                            MembershipChangeMode.REMOVE_MEMBER,
                            group.records.get(0),
                            group.getRecords(1, 2, 3)));
            group.start(0, 1);
            int term = group.getReplica(0).getStatus().term();
            TestGroup.waitUntil(
                    "replica 0 has asked for votes several times",
                    () -> group.getReplica(1).getTerm() > term || group.getWriteCount(0, 1) > 60);
            assertThat(group.getReplica(1).getTerm()).isLessThanOrEqualTo(term);

            // Replicas 1 and 2 cannot win, since they count four voters and replica 0 has the longest log.
            group.start(2);
            group.waitForVoters(1, 1, 2, 3);
            assertThat(group.readFrom(2).getSize()).isEqualTo(3);
        }
    }
}
