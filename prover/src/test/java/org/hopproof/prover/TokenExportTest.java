package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Commands;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.LinkTokenList;
import org.junit.jupiter.api.Test;

/** An export lists the neighbors of the committed policy, or fails. */
class TokenExportTest extends ProverTestBase {
    @Test
    void ignoresAChangeThatTheLogLacks() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2, 3));
        CompletableFuture<Void> appendStart = new CompletableFuture<>();
        host.appender = commands -> {
            appendStart.complete(null);
            return new CompletableFuture<>();
        };
        host.getProver(1).setPolicy(withProviders(1, 2, 4));
        appendStart.orTimeout(60, TimeUnit.SECONDS).join();

        assertThat(host.getProver(1).exportLinkTokens().links())
                .map(LinkTokenList.Link::neighbor)
                .containsExactly(2L, 3L);
    }

    @Test
    void failsWithoutTheLoggedCommitment() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        byte[] oldStore = host.readStoreFile();
        host.getProver(1).setPolicy(withProviders(1, 3)).join();
        host.restartFrom(oldStore);

        assertThatThrownBy(host.getProver(1)::exportLinkTokens).isInstanceOf(ProverUnavailableException.class);
    }

    @Test
    void failsAfterASecondAdmissionUntilAPolicyIsSet() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        fixture.log
                .appendAll(List.of(Commands.revoke(fixture.log.getDirectory(), fixture.log.getFederationKey(), 1)))
                .join();
        host.waitForState(1, State.NOT_ADMITTED);
        fixture.admitNetworks(1);
        host.waitForState(1, State.NO_POLICY);

        assertThatThrownBy(host.getProver(1)::exportLinkTokens).hasMessageContaining("no policy is committed");
    }
}
