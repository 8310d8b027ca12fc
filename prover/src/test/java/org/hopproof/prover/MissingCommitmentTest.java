package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a host does without the commitment that the log holds, or with a change that the log never got. */
class MissingCommitmentTest extends StandbyTestBase {
    private void sealWithoutStandby() {
        setPartitioned(true);
        first.getProver(1).setSealing(true).join();
        second.waitForState(1, State.CATCHING_UP);
    }

    @Test
    void refusesToReplaceACommitmentThatAnUnreachableHostHas() {
        sealWithoutStandby();
        assertThatThrownBy(second.getProver(1).setPolicy(withProviders(1, 3))::join)
                .hasMessageContaining("Nothing has changed");
        setPartitioned(false);
        waitUntilReplicated();
        second.getProver(1).setPolicy(withProviders(1, 3)).join();
        assertThat(second.getProver(1).getCurrent().getMetadata().isSealingEnabled())
                .isTrue();
        assertThat(second.getProver(1).getCurrent().excludesOutsideProviders()).isTrue();
    }

    @Test
    void refusesATokenRotationThatCannotReplaceTheBundle() {
        sealWithoutStandby();
        assertThatThrownBy(second.getProver(1).getBudget().rotateTokenKey(Duration.ZERO)::join)
                .hasMessageContaining("Nothing has changed");
    }

    @Test
    void refusesADisclosureLimitThatCannotEndSealing() {
        sealWithoutStandby();
        assertThatThrownBy(second.getProver(1).getBudget().setSettings(new BudgetSettings(32, 16, 2))::join)
                .hasMessageContaining("Nothing has changed");
    }

    @Test
    void revocationVoidsABundleThatTheHostCannotReplace() throws IOException {
        sealWithoutStandby();
        int sealedEpoch = fixture.getLoggedEpoch(1);
        submitRequest(second, SecretsRequest.revokeAll("router", "operator"));
        assertThat(fixture.getLoggedEpoch(1)).isGreaterThan(sealedEpoch);
        second.getProver(1).setPolicy(withProviders(1, 3)).join();
        assertThat(second.getProver(1).getPolicy()).isEqualTo(withProviders(1, 3));
    }

    @Test
    void removalAdoptsTheCommitmentOfAHostThatRepliesButSendsNoCopy() throws IOException {
        blockOutgoingCalls(second);
        second.getProver(1).setPolicy(withProviders(1, 3)).join();
        first.waitForState(1, State.CATCHING_UP);
        waitUntil(() -> first.getProver(1).getHosts().stream().allMatch(NetworkHost::isReachable));
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        second.waitForState(1, State.MOVED);
        waitUntilProves(first, withProviders(1, 3));
    }

    @Test
    void replacesACommitmentThatNoHostHas() throws IOException {
        Path oldDisk = copyDisk(first);
        sealWithoutStandby();
        restartOn(first, oldDisk);
        // A host that is behind settles only once its partner is down, so the partition ends after the start.
        setPartitioned(false);
        waitUntilReplicated(second);
        second.getProver(1).setPolicy(withProviders(1, 3)).join();
        assertThat(second.getProver(1).getPolicy()).isEqualTo(withProviders(1, 3));
    }

    private static void waitUntilReplicated(ProverFixture.TestHost host) {
        waitUntil(() -> host.getProver(1).hasAllCopies());
    }

    @Test
    void committerFromAnEmptyDiskDoesNotAppendTheChangeThatItHadForgotten() throws IOException {
        Path oldDisk = copyDisk(first);
        waitUntilReplicated();
        CompletableFuture<Void> copied = new CompletableFuture<>();
        first.appender = commands -> {
            copied.complete(null);
            return new CompletableFuture<>();
        };
        first.getProver(1).setPolicy(withProviders(1, 3));
        copied.orTimeout(1, TimeUnit.MINUTES).join();
        first.stop();
        first.appender = fixture.log::append;
        restartOn(first, oldDisk);
        restartOn(first, null);
        // A pending change would be appended before this one.
        first.getProver(1).getBudget().setBlocked(599, true).join();
        assertThat(first.getProver(1).getPolicy()).isEqualTo(withProviders(1, 2));
    }

    @Test
    void moveFromAnOutdatedBackupStopsNoHostUntilThePolicyIsSet() throws IOException {
        waitUntilReplicated();
        ProverFixture.TestHost target = fixture.createHost();
        target.restartFrom(second.readStoreFile());
        target.stop();
        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        try (NodeStore store = NodeStore.open(target.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
        }
        target.start();
        assertThat(target.getProver(1).getStatus().state()).isEqualTo(State.COMMITMENT_LOST);
        assertThatThrownBy(target.getProver(1).updatePolicy(policy -> policy)::join)
                .hasMessageContaining("policy set");
        assertThat(LoggedNetwork.find(fixture.log.getDirectory(), 1).findCommitter())
                .isEqualTo(first.fingerprint);

        assertThat(target.getProver(1).setPolicy(withProviders(1, 4)).join()).isEqualTo(3);
        first.waitForState(1, State.MOVED);
    }

    /** Version 0.3.0 counted the host's networks without a standby too. */
    @Test
    @Timeout(120)
    void emptyDiskDoesNotWaitForANetworkThatNoPartnerHas() throws IOException {
        first.stop();
        var hosts = second.getProver(1).getNetwork().secrets().hosts();
        RejoinFile.create(first.replication.identity(), hosts.get(0), hosts.subList(1, 2), 2)
                .save(first.replication.rejoinFile());
        restartOn(first, null);
        assertThat(first.getProver(1).getStatus().state()).isEqualTo(State.READY);
    }
}
