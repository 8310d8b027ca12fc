package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.storage.RaftFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas reboot, and one never returns. */
@Execution(ExecutionMode.CONCURRENT)
class ResumeTest {
    @TempDir
    Path root;

    /** The last entries were on replicas 0, 1 and 4. Only replica 1 still has them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fourOfFiveResumeByThemselvesAlthoughOneDiskIsOld(boolean doAllReboot) throws IOException {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.listAsns(1, 5);
            group.stop(0);
            group.saveDisk(0);
            group.start(0);
            group.cutLinks(2, 0, 1, 3, 4);
            group.cutLinks(3, 0, 1, 4);
            group.waitForLeader(0, 1, 4);
            RemoteLogClient client = group.connectOperator(0, 1, 4);
            IntStream.rangeClosed(6, 20)
                    .forEach(asn -> client.appendAll(group.createListing(asn)).join());
            int[] rebooted = doAllReboot ? new int[] {0, 1, 2, 3} : new int[] {0, 1};
            group.stop(4);
            group.stop(rebooted);
            group.reboot(rebooted);
            group.restoreDisk(0);
            group.healLinks();
            group.start(rebooted);

            IntStream.range(0, 4)
                    .forEach(
                            index -> assertThat(group.readFrom(index).getSize()).isEqualTo(20));
        }
    }

    @Test
    void raisedTermDeposesALeader() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            LogReplica leader = group.getReplica(group.waitForLeader(0, 1, 2));
            int term = leader.getTerm() + 10;

            Probe probe = leader.consensus
                    .answerProbe(group.records.get(0).fingerprint(), 1, term)
                    .join()
                    .probe();

            assertThat(probe.term()).isEqualTo(term);
            assertThat(probe.condition()).isEqualTo(Probe.Condition.ACTIVE);
            group.listAsns(1, 1);
        }
    }

    /** A current disk needs no recovery after a further restart, so only a stored term fences it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startingReplicaReportsARaisedTermOnlyIfAnotherStartWouldRecoverAgain(boolean isRebooted) throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop(0);
            if (isRebooted) {
                group.reboot(0);
            }
            group.start(
                    0,
                    new LogReplica.Internals(
                            8192, (self, probes) -> new RecoveryRule.Wait("suspended"), RaftFile.Syncer.FDATASYNC));

            Probe probe = group.getReplica(0)
                    .consensus
                    .answerProbe(group.records.get(0).fingerprint(), 1, 100)
                    .join()
                    .probe();

            assertThat(probe.term() == 100).isEqualTo(isRebooted);
        }
    }

    @Test
    void twoOfThreeResumeOnlyAtTheOperatorsRequest() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            TestHost member = new TestHost(group, 1);
            group.listAsns(2, 5);
            assertThatThrownBy(member.client.requestResume(group.records.get(0))::join)
                    .hasMessageContaining("only the federation operator");
            group.stop(0, 1, 2);
            group.reboot(0, 1);
            group.start(0);
            assertThatThrownBy(group.connectOperator(0).requestResume(group.records.get(0))::join)
                    .hasMessageContaining("only 1 of 3 replicas");

            group.start(1);
            for (int index = 0; index < 2; index++) {
                group.assertKeepsRecovering(index, "'log resume'");
            }
            for (int index = 0; index < 2; index++) {
                group.connectOperator(index)
                        .requestResume(group.records.get(index))
                        .join();
            }

            assertThat(group.readFrom(0).getSize()).isEqualTo(5);
            group.start(2);
            group.listAsns(6, 6);
            assertThat(group.readFrom(2).getSize()).isEqualTo(6);
        }
    }
}
