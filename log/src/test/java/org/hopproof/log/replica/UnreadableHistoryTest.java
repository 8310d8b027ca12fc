package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.log.storage.HistoryFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each read of a stored block fails at the leader. */
@Execution(ExecutionMode.CONCURRENT)
class UnreadableHistoryTest {
    private static final LogReplica.Internals FREQUENT_SNAPSHOTS =
            new LogReplica.Internals(10, RecoveryRule::decideSafely, channel -> {});

    @TempDir
    Path root;

    private static void failReads(LogReplica replica) {
        replica.history.setReadObserver(() -> {
            throw new IOException("Input/output error");
        });
    }

    /** The other two are no majority of five, so the leader stays. */
    @Test
    void emptyReplicaFetchesTheBlocksFromAFollower() throws IOException {
        try (TestGroup group = new TestGroup(root, 5, FREQUENT_SNAPSHOTS)) {
            group.stop(3, 4);
            group.eraseDisk(4);
            group.listAsns(1, 45);
            IntStream.range(0, 3).forEach(group::readFrom);
            failReads(group.getReplica(group.waitForLeader(0, 1, 2)));
            group.start(4);

            assertThat(group.readFrom(4).getSize()).isEqualTo(45);
            assertThat(group.getReplica(4).history.getHeight()).isEqualTo(45);
        }
    }

    @Test
    void leaderShowsTheFaultAndGivesWay() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, FREQUENT_SNAPSHOTS)) {
            group.listAsns(1, 5);
            IntStream.range(0, 3).forEach(group::readFrom);
            int faulty = group.waitForLeader(0, 1, 2);
            failReads(group.getReplica(faulty));
            assertThat(group.connectOperator(faulty)
                            .readBlocks(1)
                            .exceptionally(failure -> List.of())
                            .join())
                    .isEmpty();

            assertThat(group.getReplica(faulty).getStatus().detail()).contains(HistoryFile.FILE_NAME);
            group.waitForLeader((faulty + 1) % 3, (faulty + 2) % 3);
            group.listAsns(6, 7);
            assertThat(group.readFrom((faulty + 1) % 3).getSize()).isEqualTo(7);
        }
    }
}
