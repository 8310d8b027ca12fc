package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.state.StateCache;
import org.junit.jupiter.api.Test;

/** An export lists the neighbors of the committed policy, or fails. */
class TokenExportTest extends ProverTestBase {
    @Test
    void ignoresAChangeThatTheLogLacks() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2, 3));
        CompletableFuture<Void> appendStart = new CompletableFuture<>();
        host.submitter = transaction -> {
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
    void hostOnAnOldDiskFailsUntilItHasTheLoggedRecord() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        byte[] oldCache = host.copyCache();
        host.getProver(1).setPolicy(withProviders(1, 3)).join();
        host.stop();
        Files.write(host.files.dataDirectory().resolve(StateCache.FILE_NAME), oldCache);
        host.syncFailure = new IOException("cut off");
        CompletableFuture<Void> ready = host.startAsync();
        assertThatThrownBy(host.getProver(1)::exportLinkTokens).isInstanceOf(ProverUnavailableException.class);

        host.syncFailure = null;
        ready.join();
        assertThat(host.getProver(1).exportLinkTokens().links())
                .map(LinkTokenList.Link::neighbor)
                .containsExactly(3L);
    }

    @Test
    void failsAfterARevocation() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        fixture.revokeNetwork(1);
        host.waitForState(1, State.NOT_ADMITTED);

        assertThatThrownBy(host.getProver(1)::exportLinkTokens).hasMessageContaining("admission request");
    }
}
