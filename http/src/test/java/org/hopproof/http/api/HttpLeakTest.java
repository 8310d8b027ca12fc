package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.http.api.HttpFixture.LEAKED_PATH;
import static org.hopproof.http.api.HttpFixture.LEAKER;
import static org.hopproof.http.api.HttpFixture.VALID_PATH;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.http.api.HttpFixture.createRoute;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.leaks.LeakEventLog;
import org.hopproof.net.Json;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpLeakTest extends HttpTestBase {
    private ApiClient client;
    private Consumer<Consumer<VerifierSession>> router;

    @BeforeEach
    void connectRouter() {
        client = fixture.createOperator(VERIFIER);
        router = fixture.openRouterSession(VERIFIER);
    }

    private void announceLeaks(int routeCount) {
        router.accept(session -> IntStream.range(0, routeCount).forEach(id -> {
            String prefix = "10.%d.%d.%d/32".formatted(id >> 16, id >> 8 & 255, id & 255);
            session.announce(id, createRoute(prefix, Role.PROVIDER, LEAKED_PATH));
        }));
    }

    private void awaitLeakCount(int expectedCount) throws Exception {
        waitUntil(() -> client.getNetworkStatus().leakCount(), count -> count == expectedCount);
    }

    @Test
    void listsTheRoutesThatLeakNowAsOneIncident() throws Exception {
        router.accept(session -> session.announce(99, createRoute("192.0.2.0/24", Role.PROVIDER, VALID_PATH)));
        announceLeaks(25);
        awaitLeakCount(25);
        router.accept(session -> IntStream.range(0, 25).forEach(session::withdraw));
        awaitLeakCount(0);
        announceLeaks(25);
        awaitLeakCount(25);

        JsonNode routes = client.get("leaks", JsonNode.class).path("routes");
        assertThat(routes).hasSize(25);
        assertThat(routes.get(0).toString())
                .contains("\"prefix\":\"10.0.0.0/32\"", "\"leak_proven\":true", "\"leaker\":64505", "\"incident\":1");
        JsonNode incidents = client.get("incidents", JsonNode.class).path("incidents");
        assertThat(incidents).hasSize(1);
        assertThat(incidents.get(0).toString())
                .contains(
                        "\"leaker\":64505,\"receiver\":64502",
                        "\"end\":null,\"state\":\"leaking\",\"leak_held\":false,\"prefix_count\":25",
                        "[64502]");
        assertThat(incidents.at("/0/example/evidence").findValuesAsText("from")).containsExactly("64501", "64505");
        assertThat(fixture.getText("/metrics")).contains("hopproof_leaked_routes 25.0", "hopproof_leak_incidents 1.0");
        assertThat(fixture.createOperator(LEAKER).get("leaks", JsonNode.class).path("routes"))
                .isEmpty();

        PolicyChange change = new PolicyChange();
        change.add(PolicyList.PROVIDERS, new int[] {LEAKER});
        fixture.createOperator(64501).changePolicy(change);
        awaitLeakCount(0);
        assertThat(client.get("leaks", JsonNode.class).path("routes")).isEmpty();
        assertThat(client.get("incidents?state=ended", JsonNode.class)
                        .at("/incidents/0/peak_prefix_count")
                        .asInt())
                .isEqualTo(25);
    }

    @Test
    void evidenceOfAnIncidentOutlastsTheEpochsThatItCites() throws Exception {
        fixture.routers = List.of(ChangeCheckTest.createRouter(VERIFIER));
        Verifier verifier = fixture.host.findNode(VERIFIER).getVerifier();
        verifier.getEventLoop()
                .execute(() -> verifier.createClient(fixture.routers.get(0).describeSession())
                        .openSession(verifier.getEventLoop(), (requestId, result) -> {})
                        .announce(1, createRoute("192.0.2.0/24", Role.PROVIDER, LEAKED_PATH)));
        String evidence = waitUntil(
                        () -> fixture.sendAsOperator("GET", "incidents/evidence?incident=1", ""),
                        response -> response.statusCode() == 200)
                .body();
        assertThat(evidence).contains("\"leak_proven\":true", "\"leaker\":64505", "\"opening\"");

        fixture.createOperator(64501).changePolicy(new PolicyChange().add(PolicyList.PROVIDERS, LEAKER));
        awaitLeakCount(0);
        assertThat(fixture.sendAsOperator("GET", "incidents/evidence?incident=1", "")
                        .body())
                .isEqualTo(evidence);
        assertThatThrownBy(() -> fixture.createOperator(LEAKER).get("incidents/evidence?incident=1", JsonNode.class))
                .hasMessageContaining("no evidence of incident 1");
    }

    @Test
    void holdsALeakWhileTheLogIsStaleUntilItIsReleased() throws Exception {
        announceLeaks(2);
        awaitLeakCount(2);
        fixture.log.setAvailable(false);
        fixture.wallOffsetMillis.set(60_000);

        waitUntil(
                () -> client.get("incidents", JsonNode.class)
                        .at("/incidents/0/state")
                        .asText(),
                "held"::equals);
        assertThat(client.get("leaks", JsonNode.class).at("/routes/0").toString())
                .contains(
                        "\"verdict\":\"unknown\",\"reason\":\"stale_log\"", "\"leak_proven\":false,\"leak_held\":true");
        assertThat(fixture.getText("/metrics")).contains("hopproof_leak_held_routes 2.0");
        assertThat(fixture.sendAsOperator("GET", "status", "").body())
                .contains("2 leaks are held", "hopproof enforcement release");
        assertThat(fixture.getText("/status")).doesNotContain("hopproof enforcement release");
        assertThat(fixture.sendAsOperator("GET", "events?recent=1&follow=false", "")
                        .body())
                .contains("\"type\":\"leak_held\"");

        assertThat(fixture.sendAsOperator("POST", "enforcement/release", "").body())
                .contains("\"released_count\":2");

        assertThat(client.get("leaks", JsonNode.class).path("routes")).isEmpty();
        assertThat(client.get("incidents?state=open", JsonNode.class)
                        .at("/incidents/0")
                        .toString())
                .contains("\"end\":null,\"state\":\"unknown\"");
        fixture.log.setAvailable(true);
        awaitLeakCount(2);
    }

    @Test
    void namesBothCausesWhenAnOriginOmitsItsRealProvider() throws Exception {
        PolicyChange change = new PolicyChange();
        change.remove(PolicyList.PROVIDERS, new int[] {64501});
        fixture.createOperator(64500).changePolicy(change);
        router.accept(session -> session.announce(1, createRoute("192.0.2.0/24", Role.PROVIDER, VALID_PATH)));
        awaitLeakCount(1);

        JsonNode example = client.get("incidents", JsonNode.class).at("/incidents/0/example");
        for (JsonNode report : List.of(example, fixture.awaitVerdict(VALID_PATH))) {
            assertThat(report.path("explanation").asText())
                    .contains("either AS64501 leaks, or the policy of AS64500 omits its provider AS64501");
            assertThat(report.path("possibly_incomplete_policies")).hasToString("[64500]");
        }
        assertThat(example.path("is_leaker_certain")).hasToString("false");
    }

    @Test
    void keysTheIncidentOfPoisonedPathsByThePoisoningNetwork() throws Exception {
        router.accept(session -> {
            session.announce(1, createRoute("192.0.2.0/24", Role.PROVIDER, "64502,64501,64500,64505,64500"));
            session.announce(2, createRoute("198.51.100.0/24", Role.PROVIDER, "64502,64501,64500,64999,64500"));
        });
        awaitLeakCount(2);

        JsonNode incidents = client.get("incidents", JsonNode.class).path("incidents");
        assertThat(incidents).hasSize(1);
        assertThat(incidents.get(0).toString()).contains("\"leaker\":64500,\"receiver\":64501");
        assertThat(incidents.at("/0/example/is_leaker_certain")).hasToString("false");
        assertThat(client.get("leaks?leaker=64500", JsonNode.class).path("routes"))
                .hasSize(2);
        assertThat(client.get("leaks?leaker=" + LEAKER, JsonNode.class).path("routes"))
                .isEmpty();
    }

    /** A subscriber blocks the tracker's thread, as a write to a hung disk does. */
    @Test
    void evidenceOfAValidPathDoesNotWaitForTheLeakTracker() throws Exception {
        fixture.awaitVerdict(VALID_PATH);
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        fixture.getLeakTracker().getEvents().addSubscriber(() -> {
            blocked.complete(null);
            resumed.join();
        });
        try {
            announceLeaks(1);
            waitUntil(blocked::isDone);
            long startNanos = System.nanoTime();

            fixture.sendAsOperator("GET", "verify?evidence=true&path=" + VALID_PATH, "");

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(2));
        } finally {
            resumed.complete(null);
        }
    }

    /** The verifier keeps each token that has opened an answer. So the route is decided from cached answers, and its tokens stay unused. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void provesAListedLeakWithItsRoutesTokensWhenOnlySealedAnswersAreAvailable(boolean isPrepended) throws Exception {
        Update route = createRoute("192.0.2.0/24", Role.PROVIDER, LEAKED_PATH);
        for (int index = 0; index < route.pathLength; index++) {
            fixture.submitChange(route.path[index], PolicyChanges.setSealing(true));
        }
        for (int index = 1; index < route.pathLength; index++) {
            attachToken(route, route.path[index], route.path[index - 1], LinkTokens.EXPORT_MARKER);
            attachToken(route, route.path[index - 1], route.path[index], LinkTokens.IMPORT_MARKER);
        }
        assertThat(fixture.awaitVerdict(LEAKED_PATH).path("leak_proven").asBoolean())
                .isTrue();
        router.accept(session -> session.announce(1, route));
        awaitLeakCount(1);
        for (int index = 0; index < route.pathLength; index++) {
            fixture.submitChange(route.path[index], AccessChanges.setBlocked(VERIFIER, true));
        }
        assertThat(client.get("verify?evidence=true&path=" + LEAKED_PATH, JsonNode.class)
                        .path("leak_proven")
                        .asBoolean())
                .isFalse();
        String example = client.get("incidents", JsonNode.class)
                .at("/incidents/0/example/route")
                .toString();
        assertThat(example).contains("64505,");
        String target = isPrepended ? "verify?evidence=true" : "verify?text=true&evidence=true";
        String body = isPrepended ? example.replace("64505,", "64505,64505,") : example;

        JsonNode result = waitUntil(
                () -> Json.MAPPER.readTree(
                        fixture.sendAsOperator("POST", target, body).body()),
                response -> response.path("leak_proven").asBoolean());

        assertThat(result.path("evidence")).isNotEmpty();
        assertThat(result.toString()).doesNotContain("communities");
    }

    private void attachToken(Update route, int asn, int neighbor, int marker) {
        var budget = fixture.host.findNode(asn).getBudget();
        LinkTokens.attachToken(route, asn, marker, budget.findLinkToken(neighbor));
        int secondMarker = marker + LinkTokens.IMPORT_SECOND_MARKER - LinkTokens.IMPORT_MARKER;
        LinkTokens.attachToken(route, asn, secondMarker, budget.findSecondHalf(neighbor));
    }

    @Test
    void aLookupIsNoLeak() throws Exception {
        assertThat(fixture.awaitVerdict(LEAKED_PATH).path("leak_proven").asBoolean())
                .isTrue();
        assertThat(client.get("incidents", JsonNode.class).path("incidents")).isEmpty();
        assertThat(fixture.sendAsOperator("GET", "events?recent=9&follow=false", "")
                        .body())
                .isEmpty();
    }

    @Test
    void refusesBadFilters() throws Exception {
        for (String query : List.of(
                "leaker=x",
                "leaker=0",
                "prefix=10.0.0.0",
                "cursor=zz",
                "limit=0",
                "limit=9999",
                "state=x",
                "leeker=1")) {
            for (String path : List.of("leaks?", "incidents?")) {
                assertThat(fixture.sendAsOperator("GET", path + query, "").statusCode())
                        .as(path + query)
                        .isEqualTo(400);
            }
        }
    }

    @Test
    void streamsEarlierAndNewEventsWithoutCommunitiesOrPrepends() throws Exception {
        announceLeaks(1);
        awaitLeakCount(1);
        try (BufferedReader events = client.openLines("events?recent=5")) {
            assertThat(events.readLine()).contains("\"type\":\"leak\",\"sequence\":1,", "\"leak_proven\":true");
            Update route = createRoute("192.0.2.0/24", Role.PROVIDER, LEAKED_PATH + ",64500".repeat(500));
            route.addCommunity(1, 2, 3);
            router.accept(session -> session.announce(7, route));
            assertThat(events.readLine())
                    .contains("\"sequence\":2,", "192.0.2.0/24", "\"as_path\":[" + LEAKED_PATH + "]")
                    .doesNotContain("communities");
            router.accept(session -> session.withdraw(7));
            assertThat(events.readLine()).contains("\"type\":\"leak_end\",\"sequence\":3,", "192.0.2.0/24");
        }
        assertThat(fixture.sendAsOperator("GET", "events?recent=2&follow=false", "")
                        .body()
                        .lines())
                .hasSize(2);
        try (BufferedReader events = fixture.createOperator(LEAKER).openLines("events?recent=5&follow=false")) {
            assertThat(events.readLine()).isNull();
        }
    }

    @Test
    void reportsAnAnnouncedMalformedPathAsAnEventAndListsNoLeak() throws Exception {
        try (BufferedReader events = client.openLines("events")) {
            Update route = createRoute("192.0.2.0/24", Role.PROVIDER, VALID_PATH);
            route.neighborAsn = 64999;
            route.addCommunity(1, 2, 3);
            router.accept(session -> session.announce(7, route));
            assertThat(events.readLine())
                    .contains("\"type\":\"malformed\",\"sequence\":1,", "192.0.2.0/24", "\"neighbor\":64999")
                    .contains("\"reason\":\"malformed_path\"", "but the neighbor is AS64999")
                    .doesNotContain("communities", "incident");
            router.accept(session -> session.announce(7, Update.of(Role.PROVIDER)));
            assertThat(events.readLine()).contains("\"sequence\":2,", "as_path is empty");
        }
        assertThat(client.getNetworkStatus().leakCount()).isZero();
    }

    @Test
    void accountsForEveryEventThatASlowSubscriberMissed() throws Exception {
        int leakCount = LeakEventLog.CAPACITY + 40_000;
        try (BufferedReader events = client.openLines("events")) {
            announceLeaks(leakCount);
            awaitLeakCount(leakCount);
            long missedCount = 0;
            for (long nextSequence = 1; nextSequence <= leakCount; ) {
                JsonNode event = Json.MAPPER.readTree(events.readLine());
                if (event.has("missed_count")) {
                    missedCount += event.path("missed_count").asLong();
                    nextSequence += event.path("missed_count").asLong();
                } else {
                    assertThat(event.path("sequence").asLong()).isEqualTo(nextSequence++);
                }
            }
            assertThat(missedCount).isPositive();
        }
    }
}
