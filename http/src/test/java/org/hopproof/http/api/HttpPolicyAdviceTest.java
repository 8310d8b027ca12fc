package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.http.api.HttpFixture.LEAKER;
import static org.hopproof.http.api.HttpFixture.createRoute;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.verifier.WatchedTable.NeighborCount;
import org.junit.jupiter.api.Test;

class HttpPolicyAdviceTest extends HttpTestBase {
    @Test
    void suggestsTheStatedRolesAndKeepsWhatNoRouterContradicts() throws Exception {
        fixture.openRouterSession(64502).accept(session -> {
            session.announce(1, createRoute("192.0.2.0/24", Role.PROVIDER, "64501,64500"));
            session.announce(2, createRoute("198.51.100.0/24", Role.CUSTOMER, "64998"));
            session.announce(3, createRoute("203.0.113.0/24", Role.UNSPECIFIED, "64999"));
            session.announce(4, createRoute("203.0.113.0/25", Role.OBSERVER, "64500"));
        });
        JsonNode suggestion = fixture.createOperator(64502).get("policy/suggestion", JsonNode.class);
        assertThat(suggestion.path("policy").toString())
                .contains("\"providers\":[64501],\"peers\":[],\"customers\":[64505,64510,64998]");
        assertThat(suggestion.path("absent_neighbors")).hasToString("[64505,64510]");
        assertThat(suggestion.path("neighbors").findValuesAsText("relation")).containsExactly("peer", "none", "none");
    }

    @Test
    void mapsRouteServersAndMixedRoles() {
        Policy empty = new Policy(9, new int[0], new int[0], new int[0]);
        List<NeighborCount> counts = List.of(
                new NeighborCount(1, Role.ROUTE_SERVER, 5),
                new NeighborCount(2, Role.ROUTE_SERVER, 5),
                new NeighborCount(3, Role.PEER, 5),
                new NeighborCount(3, Role.PROVIDER, 5),
                new NeighborCount(4, Role.ROUTE_SERVER_CLIENT, 5));
        assertThat(new PolicyAdvisor(empty, counts, Set.of(1)).suggestPolicy())
                .isEqualTo(new Policy(9, new int[] {1, 3}, new int[] {2}, new int[] {4}));
    }

    @Test
    void aDryRunNamesTheRoutesThatOthersRejectOnceTheChangeIsCommitted() throws Exception {
        ApiClient leaker = fixture.createOperator(LEAKER);
        fixture.openRouterSession(LEAKER).accept(session -> {
            session.announce(1, createRoute("192.0.2.0/24", Role.CUSTOMER, "64998"));
            session.announce(2, createRoute("198.51.100.0/24", Role.PROVIDER, "64501,64500"));
        });
        PolicyChange peerAddition = new PolicyChange();
        peerAddition.add(PolicyList.PEERS, new int[] {64999});
        assertThat(leaker.sendPolicyChange(peerAddition, true).path("exposed_route_groups"))
                .isEmpty();

        PolicyChange change = new PolicyChange();
        change.remove(PolicyList.PROVIDERS, new int[] {64501});
        JsonNode groups = leaker.sendPolicyChange(change, true).path("exposed_route_groups");
        assertThat(groups.findValues("as_path"))
                .map(JsonNode::toString)
                .containsExactly("[64501,64505]", "[64501,64505,64998]", "[64505,64501]");

        ApiClient peerOfProvider = fixture.createOperator(64502);
        List<String> requests = List.of("verify?path=64501,64505", "verify?path=64501,64505,64998");
        for (String request : requests) {
            assertThat(peerOfProvider
                            .get(request, JsonNode.class)
                            .path("leak_proven")
                            .asBoolean())
                    .isFalse();
        }
        leaker.changePolicy(change);
        for (String request : requests) {
            waitUntil(
                    () -> peerOfProvider.get(request, JsonNode.class),
                    result -> result.path("leak_proven").asBoolean());
        }
    }

    @Test
    void keepsAProviderWhoseTransitSessionIsDown() {
        Policy current = new Policy(9, new int[] {1, 2, 3}, new int[0], new int[] {2});
        List<NeighborCount> counts = List.of(
                new NeighborCount(1, Role.PEER, 5),
                new NeighborCount(2, Role.CUSTOMER, 5),
                new NeighborCount(3, Role.ROUTE_SERVER, 5));
        assertThat(new PolicyAdvisor(current, counts, Set.of()).suggestPolicy()).isEqualTo(current);
    }
}
