package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.http.api.HttpFixture.VALID_PATH;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.Verifier;
import org.junit.jupiter.api.Test;

class HttpPolicyTest extends HttpTestBase {
    private static final PolicyChange PROVIDER_TO_CUSTOMER =
            new PolicyChange().remove(PolicyList.PROVIDERS, 64502).add(PolicyList.CUSTOMERS, 64502);

    @Test
    void theNextVerdictAtTheSameNodeCitesTheAcknowledgedEpoch() throws Exception {
        ApiClient client = fixture.createOperator(VERIFIER);
        Policy original = client.getPolicy();
        for (int round = 0; round < 10; round++) {
            boolean isLeak = round % 2 == 0;
            int epoch = client.changePolicy(isLeak ? PROVIDER_TO_CUSTOMER : PolicyChange.replaceAll(original));
            JsonNode result = fixture.awaitVerdict(VALID_PATH);
            assertThat(epoch).isEqualTo(round + 2);
            assertThat(result.path("verdict").asText()).isEqualTo(isLeak ? "invalid" : "valid");
            assertThat(result.path("hops").get(2).toString()).contains("\"asn\":64510,\"epoch\":" + epoch);
        }
    }

    @Test
    void concurrentAdditionsAreAllKept() throws Exception {
        ApiClient client = fixture.createOperator(VERIFIER);
        int[] peers = {64500, 64501, 64505, 64998, 64999};
        List<Callable<Integer>> additions = new ArrayList<>();
        for (int peer : peers) {
            additions.add(() -> client.changePolicy(new PolicyChange().add(PolicyList.PEERS, peer)));
        }
        ExecutorService threads = Executors.newCachedThreadPool();
        for (Future<Integer> epoch : threads.invokeAll(additions)) {
            assertThat(epoch.get()).isGreaterThan(1);
        }
        threads.shutdown();
        assertThat(client.getPolicy()).isEqualTo(new Policy(VERIFIER, new int[] {64502}, peers, new int[0]));
    }

    @Test
    void aRejectedChangeLeavesThePolicyAsItIs() throws Exception {
        ApiClient client = fixture.createOperator(VERIFIER);
        Policy original = client.getPolicy();
        assertThat(fixture.sendAsOperator("PUT", "policy", "{\"providers\": []}")
                        .body())
                .contains("PUT needs");
        assertThat(fixture.sendAsOperator("PATCH", "policy?dryrun=true", "{\"providers\": []}")
                        .body())
                .contains("unknown query parameter 'dryrun'");
        assertThat(fixture.sendAsOperator("PATCH", "policy", "").statusCode()).isEqualTo(400);
        assertThatThrownBy(() -> client.changePolicy(new PolicyChange().add(PolicyList.PEERS, 64502)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("both providers and peers");
        assertThat(client.getPolicy()).isEqualTo(original);
        assertThat(client.getNetworkStatus().epoch()).isEqualTo(1);
    }

    @Test
    void aRollbackCommitsAnEarlierVersionAsANewOne() throws Exception {
        ApiClient client = fixture.createOperator(VERIFIER);
        Policy original = client.getPolicy();
        client.changePolicy(new PolicyChange().add(PolicyList.PEERS, 64501));
        client.changePolicy(new PolicyChange().add(PolicyList.CUSTOMERS, 64999));
        assertThat(client.get("policy/history", JsonNode.class).path("versions"))
                .map(entry -> entry.path("version") + " " + entry.path("peers") + " " + entry.path("customers"))
                .containsExactly("3 [64501] [64999]", "2 [64501] []", "1 [] []");

        assertThat(fixture.sendAsOperator("POST", "policy/rollback?version=4", "")
                        .body())
                .contains("no policy version 4");
        assertThat(fixture.sendAsOperator("POST", "policy/rollback?version=1&expected_version=2", "")
                        .statusCode())
                .isEqualTo(409);
        assertThat(client.post("policy/rollback?version=1&dry_run=true", null, JsonNode.class)
                        .path("changes"))
                .hasToString("{\"remove_peers\":[64501],\"remove_customers\":[64999]}");
        JsonNode report = client.post("policy/rollback?version=1&expected_version=3", null, JsonNode.class);

        assertThat(report.path("version") + " " + report.path("epoch")).isEqualTo("4 3");
        assertThat(client.getPolicy()).isEqualTo(original);
    }

    @Test
    void aPolicyThatWasReadCanBeWrittenBack() throws Exception {
        String policy = fixture.sendAsOperator("GET", "policy", "").body();
        assertThat(fixture.sendAsOperator("PUT", "policy?expected_version=1", policy)
                        .body())
                .contains("\"version\":1", "\"changes\":{}");
    }

    @Test
    void aDryRunListsTheWatchedRoutesThatWouldChangeAndCommitsNothing() throws Exception {
        AtomicReference<Verdict> verdict = new AtomicReference<>();
        Verifier verifier = fixture.host.findNode(VERIFIER).getVerifier();
        VerdictListener listener = new VerdictListener() {
            @Override
            public void onVerdict(long requestId, Result result) {
                verdict.set(result.verdict);
            }

            @Override
            public void onVerdictChange(long routeId, Result result) {
                verdict.set(result.verdict);
            }
        };
        verifier.getEventLoop()
                .execute(() ->
                        verifier.openSession(listener).announce(1, Update.of(Role.UNSPECIFIED, 64502, 64501, 64500)));
        waitUntil(verdict::get, Verdict.VALID::equals);

        ApiClient client = fixture.createOperator(VERIFIER);
        JsonNode report = client.sendPolicyChange(PROVIDER_TO_CUSTOMER, true);

        assertThat(report.path("changes")).hasToString("{\"add_customers\":[64502],\"remove_providers\":[64502]}");
        assertThat(report.path("changed_route_count").asInt()).isEqualTo(1);
        assertThat(report.path("changed_routes").toString())
                .contains("\"as_path\":[" + VALID_PATH + "],\"before\":\"valid\",\"after\":\"invalid\"");
        assertThat(client.getPolicy().providers()).containsExactly(64502);
    }
}
