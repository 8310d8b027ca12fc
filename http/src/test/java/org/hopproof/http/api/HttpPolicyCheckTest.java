package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.hopproof.http.api.HttpFixture.LEAKER;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.http.api.HttpFixture.createRoute;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.router.session.RouterStatus;
import org.junit.jupiter.api.Test;

/** The verifier AS64510 has the provider AS64502. The leaker AS64505 has the providers AS64501 and AS64502. */
class HttpPolicyCheckTest extends HttpTestBase {
    private void announceRoute(int asn, Role role, String path) {
        fixture.openRouterSession(asn).accept(session -> session.announce(1, createRoute("192.0.2.0/24", role, path)));
    }

    private ApiException expectRefusal(int asn, PolicyChange change) {
        ApiException refusal = catchThrowableOfType(
                ApiException.class, () -> fixture.createOperator(asn).sendPolicyChange(change, false));
        assertThat(refusal).isNotNull().hasMessageContaining("--force");
        assertThat(refusal.getStatusCode()).isEqualTo(409);
        return refusal;
    }

    private List<String> getWarnings(int asn) throws IOException {
        return fixture.createOperator(asn).getNetworkStatus().warnings();
    }

    private List<String> waitForWarnings(int asn) {
        return waitUntil(() -> getWarnings(asn), warnings -> !warnings.isEmpty());
    }

    @Test
    void everyFormOfDroppingAProviderInUseIsRefusedUnlessForced() throws Exception {
        announceRoute(VERIFIER, Role.PROVIDER, "64502,64501,64500");
        ApiClient operator = fixture.createOperator(VERIFIER);
        Policy original = operator.getPolicy();
        for (PolicyChange change : List.of(
                new PolicyChange().set(PolicyList.PROVIDERS),
                new PolicyChange().set(PolicyList.PROVIDERS, 64520),
                new PolicyChange().remove(PolicyList.PROVIDERS, 64502),
                new PolicyChange().remove(PolicyList.PROVIDERS, 64502).add(PolicyList.PEERS, 64502))) {
            ApiException refusal = expectRefusal(VERIFIER, change);
            assertThat(refusal).hasMessageContainingAll("AS64502", "1 routes");
            assertThat(refusal.getBody().at("/exposed_route_groups/0/as_path")).hasToString("[64502,64510]");
            assertThat(operator.sendPolicyChange(change, true).path("refusal").asText())
                    .contains("AS64502");
        }
        String emptyPolicy = "{\"providers\": [], \"peers\": [], \"customers\": []}";
        assertThat(fixture.sendAsOperator("PUT", "policy", emptyPolicy).statusCode())
                .isEqualTo(409);
        assertThat(operator.getPolicy()).isEqualTo(original);

        assertThat(fixture.sendAsOperator("PUT", "policy?force=true", emptyPolicy)
                        .statusCode())
                .isEqualTo(200);
        assertThat(operator.getPolicy().providers()).isEmpty();
    }

    @Test
    void providerWithoutRoutesIsDroppedWithoutForce() throws Exception {
        announceRoute(LEAKER, Role.UNSPECIFIED, "64501");
        expectRefusal(LEAKER, new PolicyChange().remove(PolicyList.PROVIDERS, 64501));

        JsonNode report = fixture.createOperator(LEAKER)
                .sendPolicyChange(new PolicyChange().remove(PolicyList.PROVIDERS, 64502), false);
        assertThat(report.path("epoch").asInt()).isEqualTo(2);
    }

    @Test
    void providerWithoutRoutesIsNotDroppedUnlessAnotherInUseStays() throws Exception {
        announceRoute(LEAKER, Role.CUSTOMER, "64998");
        for (PolicyChange change : List.of(
                new PolicyChange().set(PolicyList.PROVIDERS),
                new PolicyChange().set(PolicyList.PROVIDERS, 64520),
                new PolicyChange().remove(PolicyList.PROVIDERS, 64501))) {
            assertThat(expectRefusal(LEAKER, change)).hasMessageContainingAll("AS64501", "static route");
        }
    }

    @Test
    void listingAProviderAsACustomerIsRefusedIfItsRoutesWouldBeRejected() throws Exception {
        announceRoute(VERIFIER, Role.UNSPECIFIED, "64505,64501,64500");
        PolicyChange change = new PolicyChange().add(PolicyList.CUSTOMERS, LEAKER);
        waitUntil(
                () -> fixture.createOperator(VERIFIER).sendPolicyChange(change, true),
                report -> report.at("/changed_routes/0/after").asText().equals("invalid"));

        assertThat(expectRefusal(VERIFIER, change)).hasMessageContaining("would reject routes from AS64505");
    }

    @Test
    void changeThatProvesALeakIsRefusedAlthoughTheVerdictStaysUnknown() throws Exception {
        announceRoute(VERIFIER, Role.UNSPECIFIED, "64505,64501,64999");
        PolicyChange change = new PolicyChange().add(PolicyList.PEERS, LEAKER);
        expectRefusal(VERIFIER, change);

        JsonNode route = waitUntil(
                () -> expectRefusal(VERIFIER, change).getBody().at("/changed_routes/0"),
                found -> found.path("leak_after").asBoolean());
        assertThat(route.toString()).contains("\"before\":\"unknown\",\"after\":\"unknown\",\"leak_before\":false");
    }

    @Test
    void changeIsCheckedAgainIfAnotherPrecedesItsCommit() throws Exception {
        announceRoute(LEAKER, Role.PROVIDER, "64501");
        AtomicBoolean isFirstCheck = new AtomicBoolean(true);
        NodeServices services = fixture.createServices();
        // The check reads the routers after the policy.
        Supplier<List<RouterStatus>> routers = () -> {
            if (isFirstCheck.getAndSet(false)) {
                Policy concurrent = new Policy(LEAKER, new int[] {64502}, new int[0], new int[0]);
                fixture.submitChange(
                        LEAKER,
                        Change.of((state, context) ->
                                PolicyChanges.replacePolicy(state, concurrent, context.wallMillis())));
            }
            return List.of();
        };
        try (HttpServer server = HttpServer.start(
                HttpSettings.of(HttpFixture.FREE_PORT),
                fixture.host,
                new NodeServices(
                        services.leaks(), services.aspa(), routers, services.enforcement(), services.filters()))) {
            ApiClient operator = fixture.createClient(
                    server, LEAKER, fixture.getNetwork(LEAKER).operatorCredential());
            PolicyChange change = new PolicyChange().remove(PolicyList.PROVIDERS, 64502);
            assertThat(catchThrowableOfType(ApiException.class, () -> operator.sendPolicyChange(change, false)))
                    .hasMessageContainingAll("AS64502", "static route");
            assertThat(operator.getPolicy().providers()).containsExactly(64502);
        }
    }

    @Test
    void statusWarnsTheOperatorOfARoleThatThePolicyContradicts() throws Exception {
        announceRoute(VERIFIER, Role.PEER, "64502");
        assertThat(waitForWarnings(VERIFIER))
                .singleElement()
                .asString()
                .contains("role peer for AS64502, but the policy lists it as a provider");
        assertThat(fixture.send(
                                "GET",
                                "/v1/networks/64510/status",
                                fixture.getNetwork(VERIFIER).routerCredential(),
                                "")
                        .body())
                .contains("\"warnings\":[]");

        announceRoute(VERIFIER, Role.PROVIDER, "64502");
        waitUntil(() -> getWarnings(VERIFIER), List::isEmpty);
    }

    @Test
    void statusWarnsOfAPublicRecordThatDiffersFromThePolicy() throws Exception {
        fixture.host.setAspaRecords(
                AspaRecords.of(Map.of(LEAKER, new int[] {64501, 64520}, VERIFIER, new int[] {64502})));

        assertThat(getWarnings(VERIFIER)).isEmpty();
        assertThat(waitForWarnings(LEAKER))
                .satisfiesExactly(
                        warning -> assertThat(warning).contains("record of this network omits its providers AS64502,"),
                        warning -> assertThat(warning).contains("the policy omits the providers AS64520 "));
    }

    @Test
    void statusNamesACustomerThatOmitsThisNetwork() throws Exception {
        announceRoute(64502, Role.CUSTOMER, "64505");
        announceRoute(64502, Role.UNSPECIFIED, "64510");
        assertThat(getWarnings(64502)).isEmpty();

        fixture.createOperator(LEAKER).changePolicy(new PolicyChange().remove(PolicyList.PROVIDERS, 64502));
        assertThat(waitForWarnings(64502))
                .singleElement()
                .asString()
                .contains("the customers AS64505 do not list this network");
    }
}
