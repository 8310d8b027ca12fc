package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.junit.jupiter.api.Test;

/** Known issues: a forced recovery loses a failover, and both hosts start on their intact disks. */
class LostFailoverTest extends KnownIssueTestBase {
    private static final Policy LOST_POLICY = new Policy(1, asns(3), NONE, asns(7));

    /** Returns the directory from before {@code committer} sets {@link #LOST_POLICY}. */
    private Directory setLostPolicy(TestHost committer) throws Exception {
        Directory recovered = fixture.log.getDirectory();
        committer.getProver(1).setPolicy(LOST_POLICY).get(60, TimeUnit.SECONDS);
        waitUntil(
                () -> LOST_POLICY.equals(findDecidingPolicy(first)) && LOST_POLICY.equals(findDecidingPolicy(second)));
        waitUntilReplicated();
        return recovered;
    }

    /** Stops {@code committer} between the save and the append of a change of providers and customers. */
    private void stopBeforeAppend(TestHost committer) throws IOException {
        committer.appender = commands -> new CompletableFuture<>();
        committer.getProver(1).setPolicy(new Policy(1, asns(20), NONE, asns(9)));
        waitUntil(() -> getLogged().hasPendingChange(committer.getProver(1).getNetwork()));
        committer.stop();
        committer.appender = fixture.log::append;
    }

    /** Returns the new setting. */
    private static boolean toggleSealing(TestHost host) throws Exception {
        boolean isEnabled = !host.getProver(1).getNetwork().isSealingEnabled();
        host.getProver(1).setSealing(isEnabled).get(60, TimeUnit.SECONDS);
        return isEnabled;
    }

    /** Returns the policy of the first host after the recovery. */
    private Policy recoverAndStartHosts(Directory recovered) throws IOException {
        first.stop();
        second.stop();
        forceRecovery(recovered);
        second.start();
        first.start();
        waitForDecidingPolicy(first);
        waitUntilReplicated();
        return waitForDecidingPolicy(first);
    }

    @Test
    @KnownIssue
    void earlierLostEpochDoesNotUndoAChangeOfSealing() {
        runScenario(() -> {
            Directory recovered = setLostPolicy(first);
            first.stop();
            boolean expected = toggleSealing(second);

            assertThat(recoverAndStartHosts(recovered)).isEqualTo(LOST_POLICY);
            assertThat(first.getProver(1).getNetwork().isSealingEnabled())
                    .as("sealing")
                    .isEqualTo(expected);
        });
    }

    @Test
    @KnownIssue
    void failedChangeDoesNotOutrankLaterCustomers() {
        runScenario(() -> {
            Directory recovered = setLostPolicy(first);
            stopBeforeAppend(first);
            second.getProver(1).setPolicy(LOST_POLICY).get(60, TimeUnit.SECONDS);
            second.getProver(1).setPolicy(new Policy(1, asns(3), NONE, asns(8))).get(60, TimeUnit.SECONDS);

            Policy policy = recoverAndStartHosts(recovered);

            assertThat(policy.providers()).as("providers").containsExactly(3);
            assertThat(policy.customers()).as("customers").containsExactly(8);
        });
    }

    @Test
    @KnownIssue
    void failedChangeDoesNotOutrankAChangeOfSealing() {
        runScenario(() -> {
            Directory recovered = setLostPolicy(second);
            stopBeforeAppend(second);
            boolean expected = toggleSealing(first);
            assertThat(waitForDecidingPolicy(first))
                    .as("policy before the recovery")
                    .isEqualTo(LOST_POLICY);

            Policy policy = recoverAndStartHosts(recovered);

            assertThat(policy.providers()).as("providers").containsExactly(3);
            assertThat(first.getProver(1).getNetwork().isSealingEnabled())
                    .as("sealing")
                    .isEqualTo(expected);
        });
    }
}
