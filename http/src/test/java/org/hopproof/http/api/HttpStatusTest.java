package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.http.api.HttpFixture.LEAKED_PATH;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.hopproof.net.Json;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.Test;

class HttpStatusTest extends HttpTestBase {
    private String getText(String path) throws Exception {
        return fixture.getText(path);
    }

    @Test
    void healthNamesAStaleLogAndRecovers() throws Exception {
        assertThat(fixture.send("GET", "/health", null, "").statusCode()).isEqualTo(200);
        fixture.log.setAvailable(false);
        fixture.wallOffsetMillis.set(60_000);
        waitUntil(() -> fixture.send("GET", "/health", null, "").statusCode(), status -> status == 503);
        assertThat(getText("/health")).isEqualTo("{\"ready\":false}\n");
        assertThat(getText("/status")).contains("stale_log");
        assertThat(getText("/metrics")).contains("hopproof_ready 0.0");
        fixture.log.setAvailable(true);
        waitUntil(() -> fixture.getJson("/health").path("ready").asBoolean(), isReady -> isReady);
    }

    @Test
    void statusWarnsWhileTheMemoryForWatchedRoutesIsUsedUp() throws Exception {
        String warning = "limit of watched routes";
        assertThat(getText("/status")).doesNotContain(warning);

        fixture.host.getHeapBudget().addUsage(Runtime.getRuntime()::maxMemory);

        assertThat(getText("/status")).contains(warning);
    }

    @Test
    void metricsCredentialOpensOnlyTheMetrics() throws Exception {
        String credential = Json.MAPPER
                .readTree(
                        fixture.sendAsOperator("GET", "metrics-credential", "").body())
                .path("credential")
                .asText();
        assertThat(fixture.send("GET", "/metrics", credential, "").body()).contains("hopproof_ready 1.0");
        assertThat(fixture.send("GET", "/metrics", credential + "0", "").statusCode())
                .isEqualTo(401);
        for (String operation : fixture.server.listOperations()) {
            String[] words = operation.replace("{asn}", "" + VERIFIER).split(" ", 2);
            if (!words[1].equals("/metrics")) {
                assertThat(fixture.send(words[0], words[1], credential, "").statusCode())
                        .as(operation)
                        .isIn(401, 403);
            }
        }
    }

    /** The disk may be older than a rotation of the credential. */
    @Test
    void credentialOpensNoPrivateDataBeforeTheFirstLogSync() throws Exception {
        fixture.close();
        fixture.log.setAvailable(false);
        fixture.launchHost();
        String[] privatePaths = {"incidents", "leaks", "policy", "policy/suggestion", "budget", "tokens"};
        for (String path : privatePaths) {
            assertThat(fixture.sendAsOperator("GET", path, "").statusCode())
                    .as(path)
                    .isEqualTo(503);
        }
        assertThat(fixture.sendAsOperator("GET", "events", "").body()).contains("waiting for the log");
        assertThat(fixture.sendAsOperator("GET", "status", "").body()).contains("starting");

        fixture.log.setAvailable(true);
        for (String path : privatePaths) {
            waitUntil(() -> fixture.sendAsOperator("GET", path, "").statusCode(), status -> status == 200);
        }
    }

    @Test
    void onlyHostOfANetworkShowsItsPolicyWhileTheLogIsStale() throws Exception {
        fixture.log.setAvailable(false);
        fixture.wallOffsetMillis.set(60_000);
        waitUntil(() -> fixture.send("GET", "/health", null, "").statusCode(), status -> status == 503);

        assertThat(fixture.sendAsOperator("GET", "policy", "").statusCode()).isEqualTo(503);
        assertThat(fixture.sendAsOperator("GET", "policy?allow_outdated=true", "")
                        .body())
                .contains("64502");
    }

    @Test
    void healthFailsWhileAnEventLoopIsBlocked() throws Exception {
        CompletableFuture<Void> release = new CompletableFuture<>();
        fixture.host.getTransport().getNextEventLoop().execute(release::join);
        try {
            waitUntil(() -> fixture.send("GET", "/health", null, "").statusCode(), status -> status == 503);
            assertThat(getText("/status")).contains("event loops have run no task");
            assertThat(getText("/metrics")).contains("hopproof_stalled_event_loops 1.0");
        } finally {
            release.complete(null);
        }
        waitUntil(() -> fixture.send("GET", "/health", null, "").statusCode(), status -> status == 200);
    }

    @Test
    void healthFailsOnceAnEventLoopHasTerminated() throws Exception {
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE)) {
            fixture.server.monitorTransport(transport);
            assertThat(fixture.send("GET", "/health", null, "").statusCode()).isEqualTo(200);
        }
        assertThat(fixture.send("GET", "/health", null, "").statusCode()).isEqualTo(503);
    }

    @Test
    void statusAndMetricsNeedACredentialOfTheHost() throws Exception {
        String routerCredential = fixture.getNetwork(VERIFIER).routerCredential();
        for (String path : List.of("/status", "/status/questions", "/metrics")) {
            assertThat(fixture.send("GET", path, null, "").statusCode()).isEqualTo(401);
            assertThat(fixture.send("GET", path, "wrong", "").statusCode()).isEqualTo(401);
            assertThat(fixture.send("GET", path, routerCredential, "").statusCode())
                    .isEqualTo(path.equals("/status/questions") ? 403 : 200);
        }
    }

    @Test
    void countsVerdictsAndQuestionsWithoutNamingANeighbor() throws Exception {
        fixture.awaitVerdict(LEAKED_PATH);
        ApiClient client = fixture.createOperator(VERIFIER);
        waitUntil(() -> client.getHostStatus().statistics().verifier().lookups().get("invalid"), count -> count == 1);
        assertThat(fixture.getJson("/status/questions").path("64505").asLong()).isPositive();
        assertThat(getText("/metrics"))
                .contains(
                        "hopproof_lookups_total{verdict=\"invalid\"} 1.0",
                        "hopproof_verdicts_total{verdict=\"invalid\"} 0.0",
                        "hopproof_leaked_routes 0.0");
        assertThat(getText("/metrics") + getText("/status") + getText("/health"))
                .doesNotContainPattern("\\b645\\d\\d\\b")
                .doesNotContain("guess", client.getProfile().credential());
    }

    @Test
    void everySeriesInTheAlertRulesIsExported() throws Exception {
        String rules =
                Files.readString(Path.of(System.getProperty("hopproof.root"), "packaging/prometheus/alerts.yml"));
        List<String> expected = new ArrayList<>();
        Pattern selector = Pattern.compile("(hopproof_\\w+)(?:\\{(\\w+)\\W+([\\w|]+))?");
        for (MatchResult series : selector.matcher(rules).results().toList()) {
            if (series.group(2) == null) {
                expected.add("\n" + series.group(1));
            } else {
                Pattern.compile("\\|")
                        .splitAsStream(series.group(3))
                        .forEach(
                                value -> expected.add(series.group(1) + "{" + series.group(2) + "=\"" + value + "\"}"));
            }
        }
        // This host has no standby, and the series exists once for each.
        expected.remove("\nhopproof_partner_up");
        assertThat(getText("/metrics")).contains(expected);
    }

    @Test
    void theOpenApiFileListsExactlyTheOperationsAndWhichNeedACredential() throws Exception {
        JsonNode document = new YAMLMapper().readTree(getText("/openapi.yaml"));
        List<String> documented = new ArrayList<>();
        for (Map.Entry<String, JsonNode> path : document.path("paths").properties()) {
            for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
                if (operation.getValue().has("operationId")) {
                    String method = operation.getKey().toUpperCase(Locale.ROOT);
                    boolean isPublic = operation.getValue().has("security");
                    assertThat(fixture.send(method, path.getKey().replace("{asn}", "64510"), null, "")
                                    .statusCode())
                            .as(path.getKey())
                            .isEqualTo(isPublic ? 200 : 401);
                    if (!isPublic) {
                        documented.add(method + " " + path.getKey());
                    }
                }
            }
        }
        assertThat(documented).containsExactlyInAnyOrderElementsOf(fixture.server.listOperations());
        assertThat(document.findValuesAsText("$ref"))
                .allMatch(reference -> document.at(reference.substring(1)).isObject());
    }

    @Test
    void everyReadWithACredentialRefusesAnUnknownParameter() throws Exception {
        for (String operation : fixture.server.listOperations()) {
            if (operation.startsWith("GET ")) {
                String path = operation.substring("GET ".length()).replace("{asn}", "64510");
                assertThat(fixture.getText(path + "?misspelled=1")).as(path).contains("unknown query parameter");
            }
        }
    }
}
