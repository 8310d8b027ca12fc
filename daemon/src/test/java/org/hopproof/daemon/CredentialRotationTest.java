package org.hopproof.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.ApiClient;
import org.hopproof.net.Environment;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class CredentialRotationTest {
    private static final int[] NONE = {};
    private static final List<Policy> POLICIES =
            List.of(new Policy(1, NONE, NONE, new int[] {2}), new Policy(2, new int[] {1}, NONE, NONE));

    private static Verdict verifyRoute(VerifyClient client, ClientProfile profile) {
        return client.verify(profile, Update.of(Role.CUSTOMER, 2), false).join().verdict;
    }

    @Test
    void anOpenStreamSessionStopsWorkingWhenItsCredentialIsReplaced() throws Exception {
        try (var federation = new PrivateFederation(POLICIES, 0, Environment.SYSTEM);
                var routerClient = new VerifyClient();
                var operatorClient = new VerifyClient();
                var scraperClient = new VerifyClient()) {
            federation.getDaemon().whenReady().join();
            ClientProfile operator = federation.getProfiles().get(0);
            ClientProfile router = federation
                    .getDaemon()
                    .createProfile(1, federation.getNetworks().get(0).routerCredential());
            waitUntil(() -> verifyRoute(routerClient, router) == Verdict.VALID);
            waitUntil(() -> verifyRoute(operatorClient, operator) == Verdict.VALID);

            String metricsCredential = new ApiClient(router)
                    .get("metrics-credential", JsonNode.class)
                    .path("credential")
                    .asText();
            ClientProfile scraper = federation.getDaemon().createProfile(1, metricsCredential);
            new ApiClient(scraper).openLines("/metrics").close();
            assertThatThrownBy(scraperClient.openSession(scraper)::join).hasMessageContaining("credential");

            federation
                    .getDaemon()
                    .getHost()
                    .findNode(1)
                    .getProver()
                    .submitChange(AccessChanges.replaceCredential(Access.ROUTER, "replacement"))
                    .join();

            waitUntil(() -> routerClient
                    .openSession(router)
                    .handle((unused, failure) -> failure != null)
                    .join());
            assertThatThrownBy(routerClient.openSession(router)::join).hasMessageContaining("credential");
            assertThat(verifyRoute(routerClient, router)).isEqualTo(Verdict.REFUSED);
            assertThatThrownBy(() -> new ApiClient(scraper).openLines("/metrics"))
                    .hasMessageContaining("not valid");
            waitUntil(() -> verifyRoute(operatorClient, operator) == Verdict.VALID);
        }
    }
}
