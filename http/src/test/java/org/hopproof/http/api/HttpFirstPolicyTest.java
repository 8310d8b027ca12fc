package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;
import org.junit.jupiter.api.Test;

/** Changes of a network that has no policy. */
class HttpFirstPolicyTest extends HttpTestBase {
    private static final int ASN = 64999;

    private String credential;

    @Test
    void aConcurrentChangeKeepsTheListsThatItOmits() throws Exception {
        fixture.close();
        ProvisionedNetwork network = Provisioning.generateNetwork(ASN);
        credential = network.operatorCredential();
        AccessFile.createForHost(List.of(AccessFile.Network.ofNew(network.createRecord(null))))
                .save(directory.resolve(AccessFile.FILE_NAME));
        fixture.log.admit(List.of(network.admission()));
        fixture.startHost();
        waitUntil(() -> fixture.host.findNode(ASN).getProver().getStatus().state() == State.NO_POLICY);

        // The log acknowledges neither change before both have arrived.
        fixture.log.setAvailable(false);
        CompletableFuture<?> first = patchPolicy("{\"providers\": [64502], \"peers\": [64501]}");
        CompletableFuture<?> second = patchPolicy("{\"providers\": [64502], \"customers\": [64500]}");
        fixture.log.setAvailable(true);
        CompletableFuture.allOf(first, second).join();

        assertThat(fixture.createClient(fixture.server, ASN, credential).getPolicy())
                .isEqualTo(new Policy(ASN, new int[] {64502}, new int[] {64501}, new int[] {64500}));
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
                        fixture.host.findNode(ASN),
                        Access.OPERATOR,
                        new Query("/policy"),
                        body.getBytes(StandardCharsets.UTF_8),
                        credential,
                        new Caller(() -> true, fixture.host.getClock(), 0)));
    }
}
