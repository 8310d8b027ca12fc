package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.QUERIER;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The second host's mirror follows the log while its committer's thread is blocked, as by a hung disk. */
class BlockedCommitterTest extends StandbyTestBase {
    @BeforeEach
    void blockCommitter() {
        CompletableFuture<Void> appendStart = new CompletableFuture<>();
        second.appender = commands -> {
            appendStart.complete(null);
            return new CompletableFuture<>();
        };
        second.getProver(1).setPolicy(withProviders(1, 4));
        appendStart.orTimeout(60, TimeUnit.SECONDS).join();
        setPartitioned(true);
    }

    @Test
    void refusesQuestionsAfterABlock() {
        first.getProver(1).getBudget().setBlocked(QUERIER, true).join();
        second.mirror.syncNow().join();

        assertThat(second.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(second.group.countByState()).containsOnlyKeys(State.CATCHING_UP);
    }

    @Test
    void refusesAReplacedCredentialAndHasSessionsAuthenticatedAgain() throws IOException {
        long credentialVersion = second.group.getCredentialVersion();
        submitRequest(first, SecretsRequest.replaceCredential(Access.ROUTER, "replacement"));
        second.mirror.syncNow().join();

        assertThat(second.getProver(1).authenticate(fixture.networks.get(1).routerCredential()))
                .isNull();
        assertThat(second.getProver(1).findMetricsCredential()).isNull();
        assertThat(second.group.getCredentialVersion()).isNotEqualTo(credentialVersion);
    }

    @Test
    void stopsServingAfterAnEpochThatItLacks() {
        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        second.mirror.syncNow().join();

        assertThat(second.sendQuestion(QUERIER, 1, 1, 2, 0).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(second.group.countByState()).containsOnlyKeys(State.CATCHING_UP);
        assertThat(second.group.isServingAny()).isFalse();
    }

    @Test
    void stopsAnsweringAfterItsRemoval() throws IOException {
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        waitUntil(() -> !LoggedNetwork.find(fixture.log.getDirectory(), 1).isHostedBy(second.fingerprint));
        second.mirror.syncNow().join();

        assertThat(second.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(second.group.countByState().keySet()).isSubsetOf(State.MOVED, State.CATCHING_UP);
    }
}
