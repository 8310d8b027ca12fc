package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.audit.LogHistory;
import org.hopproof.log.client.ForkException;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.net.HostRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class RecoveryTest {
    /** The planted fault: plain Raft, which trusts its own disk. */
    private static final LogReplica.Internals TRUSTS_ITS_DISK = new LogReplica.Internals(
            8192,
            (self, probes) -> new RecoveryRule.Adopt(self, probes.get(self).term()),
            RaftFile.Syncer.FDATASYNC);

    private static final LogReplica.Internals FREQUENT_SNAPSHOTS =
            new LogReplica.Internals(10, RecoveryRule::decideSafely, RaftFile.Syncer.FDATASYNC);

    @TempDir
    Path root;

    /** Acknowledges 10 entries everywhere and 100 on replicas 0 and 1, then stops both and rolls 1 back to the 10. */
    private static void rollBackOneOfTwoHolders(TestGroup group) throws IOException {
        group.listAsns(1, 10);
        group.readFrom(1);
        group.readFrom(2);
        group.saveDisk(1);
        group.cutLinks(2, 0, 1);
        // While it still leads, replica 2 would store the client's first attempt at entry 11.
        TestGroup.waitUntil(
                "replica 2 is not the leader", () -> !group.getReplica(2).isLeader());
        group.listAsns(11, 110);
        group.stop(0, 1);
        group.restoreDisk(1);
        group.healLinks();
    }

    @Test
    void plainRaftLosesAcknowledgedEntriesWhenAnOldDiskVotes() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            rollBackOneOfTwoHolders(group);
            group.start(1, TRUSTS_ITS_DISK);

            assertThat(group.readFrom(2).getSize()).isEqualTo(10);
        }
    }

    @Test
    void oldDiskWaitsForTheReplicaThatHoldsTheAcknowledgedEntries() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            rollBackOneOfTwoHolders(group);
            group.start(1);
            group.assertKeepsRecovering(
                    1, "waiting for [" + group.records.get(0).address() + "]");
            assertThat(group.getReplica(2).isLeader()).isFalse();

            group.start(0);
            for (int index = 0; index < 3; index++) {
                assertThat(group.readFrom(index).getSize()).isEqualTo(110);
            }
        }
    }

    @Test
    void oldDiskThatReachesOnlyADeposedLeaderGivesItNoMajority() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.listAsns(1, 5);
            int deposed = group.waitForLeader(0, 1, 2);
            int old = (deposed + 1) % 3;
            int other = (deposed + 2) % 3;
            group.saveDisk(old);
            group.cutLinks(deposed, old, other);
            group.waitForLeader(old, other);
            group.listAsns(6, 10);
            group.stop(old);
            group.restoreDisk(old);
            group.healLinks();
            group.cutLinks(other, old, deposed);
            group.start(old);

            CompletableFuture<Directory> staleRead =
                    group.connectOperator(deposed, old).sync();
            group.assertKeepsRecovering(
                    old, "waiting for [" + group.records.get(other).address() + "]");
            assertThatThrownBy(staleRead::join).hasMessageContaining("unavailable");
            group.healLinks();
            assertThat(group.readFrom(deposed).getSize()).isEqualTo(10);
        }
    }

    @Test
    void emptyDiskGetsTheSnapshotAndTheWholeHistory() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, FREQUENT_SNAPSHOTS)) {
            group.listAsns(1, 45);
            for (int index = 0; index < 3; index++) {
                group.stop(index);
                group.eraseDisk(index);
                group.start(index);
                assertThat(group.readFrom(index).getSize()).isEqualTo(45);
            }
            assertHistoryIsComplete(group, 0, 45);
        }
    }

    private static void assertHistoryIsComplete(TestGroup group, int index, long height) throws IOException {
        TestGroup.waitUntil(
                "the history is complete",
                () -> group.getReplica(index).getStatus().historyHeight() == height);
        assertThat(LogHistory.load(group.getConfig(index).dataDirectory(), group.federation)
                        .getDirectory()
                        .getHead())
                .isEqualTo(group.readFrom(index).getHead());
    }

    @Test
    void corruptDiskIsRepairedFromTheOthers() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.listAsns(1, 30);
            group.readFrom(1);
            group.stop(1);
            for (String name : List.of("raft.wal", "history.log")) {
                Path file = group.getConfig(1).dataDirectory().resolve(name);
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }
            group.start(1);

            assertThat(group.readFrom(1).getSize()).isEqualTo(30);
            assertHistoryIsComplete(group, 1, 30);
        }
    }

    @Test
    void followerThatFellBehindASnapshotInstallsIt() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, FREQUENT_SNAPSHOTS)) {
            group.listAsns(1, 3);
            int follower = (group.waitForLeader(0, 1, 2) + 1) % 3;
            Directory known = group.readFrom(follower);
            group.cutLinks(follower, 0, 1, 2);
            group.listAsns(4, 60);
            group.healLinks();

            assertHistoryIsComplete(group, follower, 60);
            assertThat(group.connectOperator(follower).sync(known).join().getSize())
                    .isEqualTo(60);
        }
    }

    @Test
    void twoOfThreeAndThenAllRebootWithoutLoss() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, FREQUENT_SNAPSHOTS)) {
            group.listAsns(1, 15);
            group.stop(0, 1);
            group.reboot(0, 1);
            group.start(0, 1);
            group.listAsns(16, 33);
            group.stop(0, 1, 2);
            group.reboot(0, 1, 2);
            group.start(2, 1, 0);

            assertThat(group.readFrom(0).getSize()).isEqualTo(33);
        }
    }

    @Test
    void oneOfThreeRestartsWhileAnotherIsDownButWaitsAfterAReboot() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.listAsns(1, 5);
            group.stop(2);
            for (int index = 0; index < 2; index++) {
                group.stop(index);
                group.start(index);
                group.listAsns(6 + index, 6 + index);
            }
            assertThat(group.readFrom(1).getSize()).isEqualTo(7);

            group.stop(1);
            group.reboot(1);
            group.start(1);
            group.assertKeepsRecovering(
                    1, "waiting for [" + group.records.get(2).address() + "]");
            group.stop(1);
            group.start(1);
            group.assertKeepsRecovering(
                    1, "waiting for [" + group.records.get(2).address() + "]");
        }
    }

    @Test
    void allFiveRestartAndOneStaysDown() throws IOException {
        try (TestGroup group = new TestGroup(root, 5, FREQUENT_SNAPSHOTS)) {
            group.listAsns(1, 15);
            group.stop(0, 1, 2, 3, 4);
            group.start(0, 1, 2, 3);
            group.listAsns(16, 20);

            assertThat(group.readFrom(3).getSize()).isEqualTo(20);
        }
    }

    @Test
    void rollingRestartUnderLoadFailsNoSyncAndNoAppend() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            AtomicBoolean isDone = new AtomicBoolean();
            AtomicInteger acknowledgedCount = new AtomicInteger();
            RemoteLogClient writer = group.getOperator();
            List<RemoteLogClient> readers = IntStream.range(0, 4)
                    .mapToObj(reader -> group.connectOperator(0, 1, 2))
                    .toList();
            CompletableFuture<Void> load = CompletableFuture.runAsync(
                    () -> {
                        while (!isDone.get()) {
                            int expectedCount = acknowledgedCount.get();
                            List<CompletableFuture<Directory>> syncs =
                                    readers.stream().map(RemoteLogClient::sync).toList();
                            writer.appendAll(group.createListing(expectedCount + 1))
                                    .join();
                            syncs.forEach(
                                    sync -> assertThat(sync.join().getSize()).isGreaterThanOrEqualTo(expectedCount));
                            acknowledgedCount.incrementAndGet();
                        }
                    },
                    task -> new Thread(task).start());
            for (int round = 0; round < 6; round++) {
                int previousCount = acknowledgedCount.get();
                TestGroup.waitUntil(
                        "appends continue", () -> load.isDone() || acknowledgedCount.get() > previousCount + 20);
                int index = round < 3 ? round : group.waitForLeader(0, 1, 2);
                group.stop(index);
                group.start(index);
                group.waitUntilReady();
            }
            isDone.set(true);
            load.join();
        }
    }

    @Test
    void currentDiskWithALongerLogAdoptsAForcedRecoveryAtItsNextStart() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, FREQUENT_SNAPSHOTS)) {
            group.listAsns(1, 5);
            group.readFrom(2);
            group.stop(2);
            group.listAsns(6, 40);
            group.stop(0, 1);
            group.eraseDisk(0);
            ForcedRecovery.forceRecovery(group.getConfig(2), group.federationKey);
            group.start(1, 0, 2);
            assertThatThrownBy(group.getReplica(1).whenStopped()::join).hasMessageContaining("forced recovery");

            group.stop(1);
            group.start(1);
            assertThat(group.readFrom(1).getSize()).isEqualTo(5);
        }
    }

    @Test
    void oneOfFiveRecoversWhileAnotherStaysDown() throws IOException {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.listAsns(1, 5);
            group.stop(3, 4);
            group.eraseDisk(3);
            group.listAsns(6, 10);
            group.start(3);
            group.waitUntilReady();
            group.stop(0);
            group.listAsns(11, 15);

            assertThat(group.readFrom(3).getSize()).isEqualTo(15);
        }
    }

    @Test
    void lostMajorityNeedsForcedRecoveryAndAClientDetectsTheRollback() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.listAsns(1, 5);
            Directory kept = group.readFrom(2);
            group.stop(2);
            group.listAsns(6, 10);
            Directory lost = group.readFrom(0);
            group.stop(0, 1);
            group.eraseDisk(0);
            group.eraseDisk(1);
            group.reboot(2);
            group.start(0, 1, 2);
            group.assertKeepsRecovering(2, "2 of 3 replicas have empty or corrupt disks");
            assertThatThrownBy(() -> ForcedRecovery.forceRecovery(group.getConfig(2), group.federationKey))
                    .hasMessageContaining("stop it first");

            group.stop(2);
            ForcedRecovery.forceRecovery(group.getConfig(2), group.federationKey);
            group.start(2);
            group.waitUntilReady();
            RemoteLogClient client = group.getOperator();
            assertThat(client.sync(kept).join().getSize()).isEqualTo(5);
            assertThatThrownBy(() -> client.sync(lost).join()).hasCauseInstanceOf(ForkException.class);
            group.listAsns(21, 30);
            assertThatThrownBy(() -> client.sync(lost).join()).hasCauseInstanceOf(ForkException.class);
        }
    }

    @Test
    void forcedRecoveryContinuesWithoutReplicasThatAreGone() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.listAsns(1, 5);
            group.readFrom(2);
            group.stop(0, 1, 2);
            int added = group.createReplica();
            int another = group.createReplica();
            Federation.of(group.federation.publicKey(), group.records.subList(2, 5))
                    .save(group.getConfig(2).federationFile());
            ForcedRecovery.forceRecovery(group.getConfig(2), group.federationKey);
            group.start(2, added, another);
            group.listAsns(6, 7);

            assertThat(group.readFrom(added).getSize()).isEqualTo(7);
        }
    }

    @Test
    void everyReplicaCanBeReplacedAndClientsFollow() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, FREQUENT_SNAPSHOTS)) {
            RemoteLogClient client = group.getOperator();
            group.listAsns(1, 12);
            group.stop(0);
            for (int replaced = 0; replaced < 3; replaced++) {
                int added = group.createReplica();
                List<HostRecord> replicas = List.copyOf(group.records.subList(replaced + 1, added + 1));
                client.appendAll(List.of(Commands.setReplicas(client.sync().join(), group.federationKey, replicas)))
                        .join();
                Federation.of(group.federation.publicKey(), replicas)
                        .save(group.getConfig(added).federationFile());
                group.start(added);
                TestGroup.waitUntil(
                        "the voters are the listed replicas",
                        () -> group.getReplica(added).getStatus().voters().equals(replicas));
                group.readFrom(added);
                client.sync().join();
                if (replaced > 0) {
                    group.stop(replaced);
                }
            }
            group.stop(3, 4, 5);
            group.start(3, 4, 5);
            group.listAsns(13, 14);

            assertThat(client.getFederation().replicas()).isEqualTo(group.records.subList(3, 6));
            assertThat(client.sync().join().getSize()).isEqualTo(14);
            assertHistoryIsComplete(group, 5, 17);
        }
    }

    @Test
    void replicaThatMissedAReplacementAcceptsTheNewReplicaAsLeader() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            int added = group.createReplica();
            RemoteLogClient client = group.connectOperator(0, 1);
            group.cutLinks(2, 0, 1, added);
            List<HostRecord> replicas = List.copyOf(group.records.subList(1, 4));
            client.appendAll(List.of(Commands.setReplicas(client.sync().join(), group.federationKey, replicas)))
                    .join();
            group.start(added);
            TestGroup.waitUntil(
                    "the voters are the listed replicas",
                    () -> group.getReplica(added).getStatus().voters().equals(replicas));
            group.stop(0);
            TestGroup.waitUntil("the new replica is the leader", () -> {
                if (group.getReplica(1).isLeader()) {
                    // The read commits the term's first entry. Without that entry, the new replica cannot be elected.
                    group.readFrom(1);
                    group.cutLinks(1, added);
                    TestGroup.waitUntil(
                            "replica 1 steps down", () -> !group.getReplica(1).isLeader());
                    group.healLink(1, added);
                }
                return group.getReplica(added).isLeader();
            });
            group.healLinks();

            assertThat(group.readFrom(2).getFederation().replicas()).isEqualTo(replicas);
        }
    }

    @Test
    void failedFsyncStopsTheReplicaAndIsNeverAcknowledged() throws IOException {
        AtomicBoolean isDiskFull = new AtomicBoolean();
        RaftFile.Syncer syncer = channel -> {
            if (isDiskFull.get()) {
                throw new IOException("No space left on device");
            }
        };
        try (TestGroup group = new TestGroup(root, 3)) {
            group.stop(1);
            group.start(1, new LogReplica.Internals(8192, RecoveryRule::decideSafely, syncer));
            group.waitUntilReady();
            group.stop(2);
            group.listAsns(1, 3);

            isDiskFull.set(true);
            RemoteLogClient client = group.connectOperator(0, 1);
            CompletableFuture<Void> append = client.appendAll(group.createListing(4));
            assertThatThrownBy(group.getReplica(1).whenStopped()::join).hasMessageContaining("No space left on device");
            TestGroup.waitUntil(
                    "replica 0 has lost its majority",
                    () -> !group.getReplica(0).isReady());
            client.close();
            assertThatThrownBy(append::join).hasCauseInstanceOf(IOException.class);
        }
    }

    @Test
    void bootstrapRefusesADirectoryThatHoldsALog() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.listAsns(1, 2);
            group.stop(0);
            assertThatThrownBy(() -> LogReplica.bootstrap(group.getConfig(0))).isInstanceOf(BadInputException.class);

            group.start(0);
            assertThat(group.readFrom(0).getSize()).isEqualTo(2);
        }
    }
}
