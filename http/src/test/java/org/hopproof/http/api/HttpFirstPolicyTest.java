package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.Test;

/** Changes of a network that has no policy. */
class HttpFirstPolicyTest extends HttpTestBase {
    @Test
    void aConcurrentChangeKeepsTheListsThatItOmits() throws Exception {
        fixture.log
                .appendAll(
                        List.of(Commands.revoke(fixture.log.getDirectory(), fixture.log.getFederationKey(), VERIFIER)))
                .join();
        waitForState(State.NOT_ADMITTED);
        fixture.log.admit(List.of(fixture.getNetwork(VERIFIER).admission()));
        waitForState(State.NO_POLICY);

        // The log acknowledges neither change before both have arrived.
        fixture.log.setAvailable(false);
        CompletableFuture<?> first = patchPolicy("{\"providers\": [64502], \"peers\": [64501]}");
        CompletableFuture<?> second = patchPolicy("{\"providers\": [64502], \"customers\": [64500]}");
        fixture.log.setAvailable(true);
        CompletableFuture.allOf(first, second).join();

        assertThat(fixture.createOperator(VERIFIER).getPolicy())
                .isEqualTo(new Policy(VERIFIER, new int[] {64502}, new int[] {64501}, new int[] {64500}));
    }

    private void waitForState(State state) {
        waitUntil(() -> fixture.host.findNode(VERIFIER).getProver().getStatus().state() == state);
    }

    /** Calls the handler directly, so that the change is queued on return. */
    private CompletableFuture<?> patchPolicy(String body) throws IOException {
        Endpoint endpoint = new PolicyEndpoints(fixture.createServices())
                .createEndpoints().stream()
                        .filter(candidate -> candidate.method().name().equals("PATCH"))
                        .findFirst()
                        .orElseThrow();
        return (CompletableFuture<?>) endpoint.handler()
                .handleRequest(new ApiRequest(
                        fixture.host.findNode(VERIFIER),
                        Access.OPERATOR,
                        new Query("/policy"),
                        body.getBytes(StandardCharsets.UTF_8),
                        List.of()));
    }
}
