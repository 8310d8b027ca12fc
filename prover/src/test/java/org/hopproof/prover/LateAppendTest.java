package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A network's only host restarts on an old disk while the append of a new policy is delayed. */
class LateAppendTest extends ProverTestBase {
    private static final Policy WITH_CUSTOMER = new Policy(1, asns(2), NONE, asns(9));

    private TestHost host;
    private List<Command> lateCommands;

    @BeforeEach
    void forgetAppend() throws IOException {
        host = fixture.startHost(withProviders(1, 2));
        byte[] oldStore = host.readStoreFile();
        CompletableFuture<List<Command>> sent = new CompletableFuture<>();
        host.appender = commands -> {
            sent.complete(commands);
            return new CompletableFuture<>();
        };
        host.getProver(1).setPolicy(withProviders(1, 3));
        waitUntil(sent::isDone);
        lateCommands = sent.join();
        host.restartFrom(oldStore);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsItsPolicyAgainIfTheAppendFollowsAnAcknowledgement(boolean changesCustomers) {
        Prover prover = host.getProver(1);
        (changesCustomers ? prover.setPolicy(WITH_CUSTOMER) : prover.getBudget().setBlocked(599, true)).join();
        fixture.log.append(lateCommands).join();

        waitUntil(() -> prover.getStatus().epoch() == 3);
        assertThat(prover.getPolicy()).isEqualTo(changesCustomers ? WITH_CUSTOMER : withProviders(1, 2));
        assertThat(fixture.verifyReply(host.sendQuestion(1, 3))).isFalse();
    }

    /** The root may then be one that a second process with this host's key has acknowledged. */
    @Test
    void keepsTheRootIfItHasAcknowledgedNothing() {
        fixture.log.append(lateCommands).join();
        host.waitForState(1, ProverStatus.State.COMMITMENT_LOST);
        host.getProver(1).getBudget().setBlocked(599, true).join();

        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
    }

    /** Only an epoch could void the append, and a change of customers must not show in the log. */
    @Test
    @KnownIssue
    void logRejectsTheAppendAfterAChangeOfCustomers() {
        host.getProver(1).setPolicy(WITH_CUSTOMER).join();

        assertThat(fixture.log.append(lateCommands).join()).noneMatch(Outcome::isAccepted);
    }
}
