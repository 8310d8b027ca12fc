package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.MembershipChangeMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hopproof.log.client.ForkException;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ReplacementTest {
    @TempDir
    Path root;

    /** Grows from one replica to three, and leaves replica 0 stopped and cut off, with its disk from before that. */
    private static void growAndRestoreFirstDisk(TestGroup group) throws IOException {
        group.listAsns(1, 3);
        group.saveDisk(0);
        group.start(group.createReplica(), group.createReplica());
        group.publishReplicas(0, 1, 2);
        group.waitForVoters(1, 0, 1, 2);
        group.waitForVoters(2, 0, 1, 2);
        group.listAsns(4, 6);
        group.stop(0);
        group.restoreDisk(0);
        group.cutLinks(0, 1, 2);
    }

    @Test
    @KnownIssue // The replica cannot distinguish this start from a reboot of the only replica.
    void oldDiskWithAnEquallyOldFederationFileDoesNotLeadAlone() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            growAndRestoreFirstDisk(group);
            group.start(0);
            LogReplica restored = group.getReplica(0);
            TestGroup.waitUntil(
                    "replica 0 has decided",
                    () -> restored.isLeader() || restored.getStatus().detail().contains("waiting"));

            assertThat(restored.isLeader()).isFalse();
        }
    }

    @Test
    void clientThatHasReadMoreLeavesAReplicaThatLeadsAlone() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            growAndRestoreFirstDisk(group);
            group.start(0);
            group.readFrom(0);
            Directory known = group.readFrom(1);
            AtomicBoolean isMajorityCutOff = new AtomicBoolean(true);
            RemoteLogClient client = group.registerClient(RemoteLogClient.createForOperator(
                    known.getFederation(), group.federationKey, new Environment(Clock.SYSTEM, (target, pipeline) -> {
                        if (isMajorityCutOff.get()
                                && !target.equals(group.records.get(0).address())) {
                            pipeline.close();
                        }
                    })));
            TestGroup.waitUntil(
                    "the client reports the fork",
                    () -> client.sync(known)
                            .handle((unused, failure) -> failure != null && failure.getCause() instanceof ForkException)
                            .join());

            isMajorityCutOff.set(false);
            TestGroup.waitUntil(
                    "the client reads the majority's log",
                    () -> client.sync(known)
                            .handle((unused, failure) -> failure == null)
                            .join());
        }
    }

    @Test
    void oldDiskFromTheTimeOfOneVoterWaitsForTheListedReplicas() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            growAndRestoreFirstDisk(group);
            group.saveFederation(0, 1, 2);
            group.start(0);
            group.assertKeepsRecovering(0, "federation file");

            group.healLinks();
            assertThat(group.readFrom(0).getSize()).isEqualTo(6);
        }
    }

    @Test
    void replicaThatWasDownDuringAReplacementVotesWithTheNewOne() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.start(group.createReplica());
            group.stop(2);
            group.publishReplicas(1, 2, 3);
            group.waitForVoters(3, 1, 2, 3);
            group.listAsns(1, 3);
            group.stop(0, 1);
            group.saveFederation(1, 2, 3);
            group.start(2);

            assertThat(group.readFrom(2).getSize()).isEqualTo(3);
        }
    }

    @Test
    void clientKeepsTheVotersUntilThePublishedReplicasVote() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            Path file = root.resolve("host-federation.toml");
            RemoteLogClient client = group.connectOperator(0).updateFederationFile(file);
            group.publishReplicas(group.createReplica());
            client.sync().join();
            assertThat(Federation.load(file).replicas()).isEqualTo(group.getRecords(1, 0));
            client.appendAll(group.createListing(1)).join();

            group.start(1);
            TestGroup.waitUntil("the client knows only the new voter", () -> {
                client.sync().exceptionally(failure -> null).join();
                return client.getFederation().replicas().equals(group.getRecords(1));
            });
            assertThat(Federation.load(file).replicas()).isEqualTo(group.getRecords(1));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedReplicaCanBeAddedAgain(boolean isDiskErased) throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.stop(2);
            group.publishReplicas(0, 1);
            group.waitForVoters(0, 0, 1);
            if (isDiskErased) {
                group.eraseDisk(2);
            }
            group.start(2);
            group.publishReplicas(0, 1, 2);
            group.listAsns(1, 1);
            group.waitForVoters(0, 0, 1, 2);
            group.readFrom(2);
            group.stop(0, 2);
            group.start(2);
            group.listAsns(2, 3);

            assertThat(group.readFrom(2).getSize()).isEqualTo(3);
        }
    }

    @Test
    void replicaThatIsDownIsRemovedBeforeARunningOne() throws IOException {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.stop(2, 4);
            group.publishReplicas(0, 1, 2);
            group.waitForVoters(0, 0, 1, 2);
            group.listAsns(1, 3);

            assertThat(group.readFrom(1).getSize()).isEqualTo(3);
        }
    }

    @Test
    void leaderThatCannotReachItsOwnAddressCountsItselfAsRunning() throws IOException {
        try (TestGroup group = new TestGroup(root, 2)) {
            int leader = group.waitForLeader(0, 1);
            group.cutLinks(leader, leader);
            group.publishReplicas(leader);

            group.waitForVoters(leader, leader);
            assertThat(group.readFrom(leader).getFederation().replicas()).isEqualTo(group.getRecords(leader));
        }
    }

    @Test
    void removalWaitsUntilAMajorityOfTheRemainingVotersRuns() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.stop(2);
            group.publishReplicas(1, 2);
            int leader = group.waitForLeader(0, 1);
            int writeCount = group.getWriteCount(leader, 1 - leader);
            TestGroup.waitUntil(
                    "the leader has run its maintenance several times",
                    () -> group.getWriteCount(leader, 1 - leader) > writeCount + 20);
            group.listAsns(1, 3);
            assertThat(group.getReplica(1).getStatus().voters()).hasSize(3);

            group.start(2);
            group.waitForVoters(2, 1, 2);
        }
    }

    @Test
    void replicaWhoseAdditionWasNeverCommittedIsAddedAgain() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.createReplica();
            group.publishReplicas(0, 1, 2, 3);
            group.readFrom(0);
            RaftImage committed = group.getReplica(0).consensus.readImage().join();
            Files.createDirectories(group.getConfig(3).dataDirectory());
            group.editImage(
                    3,
                    empty -> RaftImages.appendChange(
                            committed,
                            MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER,
                            group.records.get(3),
                            group.records));
            // The next leader's first entry takes the index of that addition.
            group.stop(0, 1, 2);
            group.start(0, 1, 2, 3);

            group.waitForVoters(3, 0, 1, 2, 3);
            assertThat(group.readFrom(3).getFederation().replicas()).isEqualTo(group.records);
        }
    }
}
