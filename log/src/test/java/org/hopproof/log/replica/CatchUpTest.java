package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hopproof.log.storage.RaftFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class CatchUpTest {
    @TempDir
    Path root;

    private static final int LAG_COUNT = 2000;
    private static final LogReplica.Internals NO_SYNC =
            new LogReplica.Internals(8192, RecoveryRule::decideSafely, channel -> {});

    @Test
    void newLeaderNeedsFarFewerMessagesThanTheFollowerLacksEntries() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, NO_SYNC)) {
            group.stop(2);
            group.listAsns(1, LAG_COUNT);
            group.stop(0, 1);
            int writeCount = group.getWriteCount(1, 2);
            group.start(1, 2);
            group.waitUntilReady();

            assertThat(group.getReplica(2).getStatus().lastLogIndex()).isGreaterThan(LAG_COUNT);
            assertThat(group.readFrom(2).getSize()).isEqualTo(LAG_COUNT);
            assertThat(group.getWriteCount(1, 2) - writeCount).isLessThan(LAG_COUNT / 2);
        }
    }

    @Test
    void replicaIsNoFollowerWhileItLacksCommittedEntries() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, NO_SYNC)) {
            group.stop(2);
            group.listAsns(1, LAG_COUNT / 4);
            List<Boolean> readyStates = new CopyOnWriteArrayList<>();
            group.cutLinks(2, 0, 1);
            group.start(2);
            LogReplica lagging = group.getReplica(2);
            lagging.feed.waitForIndex(10).thenRun(() -> readyStates.add(lagging.isReady()));
            group.healLinks();
            group.readFrom(2);

            assertThat(readyStates).containsExactly(false);
        }
    }

    @Test
    void followerThatRecoveredPastTheLeadersSnapshotFollows() throws IOException {
        try (TestGroup group = new TestGroup(
                root, 3, new LogReplica.Internals(50, RecoveryRule::decideSafely, RaftFile.Syncer.FDATASYNC))) {
            group.start(group.createReplica());
            group.stop(2);
            group.listAsns(1, 55);
            // At a start, the first of two membership changes above the snapshot counts as committed.
            group.publishReplicas(0, 1, 2, 3);
            group.waitForVoters(3, 0, 1, 2, 3);
            group.start(group.createReplica());
            group.publishReplicas(0, 1, 2, 3, 4);
            group.waitForVoters(4, 0, 1, 2, 3, 4);
            group.reboot(2);
            group.start(2);
            group.listAsns(56, 57);

            assertThat(group.readFrom(2).getSize()).isEqualTo(57);
        }
    }
}
