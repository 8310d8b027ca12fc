package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;

/** Known issues: a forced recovery or a move proceeds while the only host with the latest change is down. */
class UnreachableHostLossTest extends KnownIssueTestBase {
    private static final Policy LOST_POLICY = new Policy(1, asns(3), NONE, asns(7));

    /** The second host takes over and sets {@link #LOST_POLICY}, and {@code laterPolicy} after the first has stopped. It
     * stops too, and a forced recovery loses all three operations. */
    private void loseBothPolicies(Policy laterPolicy) throws Exception {
        Directory recovered = fixture.log.getDirectory();
        second.getProver(1).setPolicy(LOST_POLICY).get(60, TimeUnit.SECONDS);
        waitUntil(() -> LOST_POLICY.equals(findDecidingPolicy(first)));
        first.stop();
        second.getProver(1).setPolicy(laterPolicy).get(60, TimeUnit.SECONDS);
        second.stop();
        forceRecovery(recovered);
    }

    @Test
    @KnownIssue
    void takeoverKeepsTheRepeatedProvidersBesideLaterCustomers() {
        runScenario(() -> {
            loseBothPolicies(new Policy(1, asns(3), NONE, asns(7, 8)));
            CompletableFuture<Void> append = new CompletableFuture<>();
            first.appender = commands -> {
                append.complete(null);
                return new CompletableFuture<>();
            };
            first.startAsync();
            waitUntil(append::isDone);
            second.startAsync();
            waitUntil(() -> getLogged().hasPendingChange(second.getProver(1).getNetwork()));
            first.stop();
            submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
            second.waitForState(1, ProverStatus.State.READY);

            Policy policy = second.getProver(1).getPolicy();
            assertThat(policy.customers()).as("customers").containsExactly(7, 8);
            assertThat(policy.providers()).as("providers").containsExactly(3);
        });
    }

    @Test
    @KnownIssue
    void repetitionKeepsTheLaterPolicyOfAHostThatIsDown() {
        runScenario(() -> {
            loseBothPolicies(new Policy(1, asns(4), NONE, asns(8)));
            first.start();
            waitForDecidingPolicy(first);
            second.start();
            waitUntilReplicated();

            Policy policy = waitForDecidingPolicy(second);
            assertThat(policy.providers()).as("providers").containsExactly(4);
            assertThat(policy.customers()).as("customers").containsExactly(8);
        });
    }

    @Test
    @KnownIssue
    void backupFromBeforeStandbyAddDoesNotHideTheModeOfAnOlderHost() {
        runScenario(() -> {
            first.stop();
            submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
            waitUntil(
                    () -> BudgetOpener.listHosts(fixture.log.getDirectory(), 1).equals(List.of(second.fingerprint)));
            second.stop();
            // As on version 0.3.0, the log shows nothing of this change.
            new SharedSettings(second.dataDirectory, Clock.SYSTEM)
                    .changeValues(1, Set.of("mode"), values -> values.put("mode", "report_only"));
            TestHost moved = fixture.createHost();
            FileTrees.copySecret(diskWithoutStandby, moved.dataDirectory);
            try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
                store.setMoveRequested(List.of(1), true);
            }
            configureReplication(moved);
            moved.start();
            submitRequest(
                    moved,
                    SecretsRequest.revokeAll("router", "operator", getLogged().getSequence()));
            waitForDecidingPolicy(moved);

            SharedSettings settings = moved.replication.sharedSettings();
            assertThat(settings.isLost(1)
                            || "report_only".equals(settings.getValues(1).get("mode")))
                    .as("the settings are marked as lost, or have the standby's mode")
                    .isTrue();
        });
    }
}
