package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.client.MissingBlockException;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.Binary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A replica that holds a snapshot without its blocks would leave them on a minority of the disks. */
@Execution(ExecutionMode.CONCURRENT)
class HistoryDurabilityTest {
    private static final LogReplica.Internals FREQUENT_SNAPSHOTS =
            new LogReplica.Internals(10, RecoveryRule::decideSafely, RaftFile.Syncer.FDATASYNC);

    @TempDir
    Path root;

    @Test
    void followerStoresTheBlocksBeforeItInstallsASnapshot() throws Exception {
        try (TestGroup group = new TestGroup(root, 3, FREQUENT_SNAPSHOTS)) {
            group.listAsns(1, 3);
            group.cutLinks(2, 0, 1);
            group.listAsns(4, 60);
            LogReplica follower = group.getReplica(2);
            CompletableFuture<Long> missingBlockCount = follower.feed
                    .waitForIndex(20)
                    .thenApply(ignored -> follower.getDirectory().getHeight() - follower.history.getHeight());
            group.healLinks();

            assertThat(missingBlockCount.get(90, TimeUnit.SECONDS)).isNotPositive();
        }
    }

    @Test
    void emptyDiskKeepsRecoveringIfTheHistoryTransferFails() throws Exception {
        try (TestGroup group = new TestGroup(root, 3, FREQUENT_SNAPSHOTS)) {
            group.stop(2);
            group.eraseDisk(2);
            group.listAsns(1, 45);
            group.readFrom(0);
            group.readFrom(1);
            group.cutLinks(0, 1);
            TestGroup.waitUntil(
                    "no replica leads",
                    () -> !group.getReplica(0).isLeader()
                            && !group.getReplica(1).isLeader());
            // Without a leader no block is applied, so the locks stall only the reads of the history.
            synchronized (group.getReplica(0).history) {
                synchronized (group.getReplica(1).history) {
                    group.start(2);
                    group.assertKeepsRecovering(2, "fetching the history");
                    group.cutLinks(2, 0, 1);
                }
            }
            group.assertKeepsRecovering(2, "no reachable replica has data");
            group.healLinks();
            group.readFrom(2);

            assertThat(group.getReplica(2).history.getHeight()).isEqualTo(45);
        }
    }

    @Test
    void statusDoesNotWaitForBlockedReadsOfTheHistory() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.listAsns(1, 3);
            LogReplica replica = group.getReplica(0);
            ReplicaSession session =
                    new ReplicaSession(replica, group.records.get(0).fingerprint());

            synchronized (replica.history) {
                for (int count = 0; count < 4; count++) {
                    session.handleRequest(Method.READ_BLOCKS, Binary.encode(output -> output.writeLong(1)));
                }
                ByteBuf response =
                        session.handleRequest(Method.STATUS, new byte[0]).get(30, TimeUnit.SECONDS);
                assertThat(ReplicaStatus.readFrom(response).historyHeight()).isEqualTo(3);
            }
        }
    }

    @Test
    void logContinuesWhenEveryHistoryIsLost() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, FREQUENT_SNAPSHOTS)) {
            group.listAsns(1, 45);
            for (int index = 0; index < 3; index++) {
                group.readFrom(index);
            }
            group.stop(0, 1, 2);
            for (int index = 0; index < 2; index++) {
                Files.delete(group.getConfig(index).dataDirectory().resolve(HistoryFile.FILE_NAME));
            }
            group.eraseDisk(2);
            group.start(0, 1, 2);
            assertThat(group.readFrom(2).getSize()).isEqualTo(45);

            group.cutLinks(2, 0, 1);
            group.listAsns(46, 90);
            group.healLinks();
            assertThat(group.readFrom(2).getSize()).isEqualTo(90);
        }
    }

    @Test
    void blockIsMissingOnlyIfEveryReplicaLacksIt() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.listAsns(1, 3);
            assertThatThrownBy(group.getOperator().readBlocks(100)::join)
                    .hasCauseInstanceOf(MissingBlockException.class);
            group.stop(2);
            assertThatThrownBy(group.getOperator().readBlocks(100)::join).hasCauseExactlyInstanceOf(IOException.class);
        }
    }
}
