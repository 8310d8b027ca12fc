package org.hopproof.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The stored data and the documented clients of an earlier release against this build. AS64502 is a customer of AS64501 and
 * of the verifier AS64510. AS64501 starts from its backup, the others from their data directories. AS64502 has stored epoch 2,
 * and its import commits the next in the present format.
 */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ReleaseCompatibilityTestBase {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final String VERIFY_LEAK = "verify?path=64502,64501";

    private final String release;
    private final int streamVersion;
    private Path directory;
    private ReleasedFederation federation;

    ReleaseCompatibilityTestBase(String release, int streamVersion) {
        this.release = release;
        this.streamVersion = streamVersion;
    }

    /** Starts the processes that only this release's fixture has. */
    void startAdditionalDaemons(ReleasedFederation federation) throws IOException {}

    @BeforeAll
    void startFederation(@TempDir Path directory) throws Exception {
        this.directory = directory;
        federation = new ReleasedFederation(release, directory);
        for (String replica : List.of("log1", "log2", "log3")) {
            federation.startDaemon("log", replica);
        }
        federation.runCommand("restore --config as64501/node.toml --input as64501.backup --replace");
        startAdditionalDaemons(federation);
        for (String member : List.of("as64501", "as64502", "as64510")) {
            federation.startDaemon("node", member);
        }
        waitForResponse(64510, "GET", VERIFY_LEAK, "", body -> body.contains("\"route_leak\""));
    }

    @AfterAll
    void stopFederation() throws Exception {
        federation.stopDaemons();
    }

    private JsonNode readProfile(String host, String access) throws IOException {
        return Json.TOML.readTree(
                directory.resolve(host + "/" + access + ".toml").toFile());
    }

    /** Repeats the request while the node starts, or until {@code isExpected} accepts the body of a 200 response. */
    String waitForResponse(int asn, String method, String path, String body, Predicate<String> isExpected)
            throws IOException {
        return waitForResponse("as" + asn, asn, method, path, body, isExpected);
    }

    String waitForResponse(String host, int asn, String method, String path, String body, Predicate<String> isExpected)
            throws IOException {
        JsonNode profile = readProfile(host, "operator");
        HttpRequest request = HttpRequest.newBuilder(URI.create(
                        "http://" + profile.path("http_address").asText() + "/v1/networks/" + asn + "/" + path))
                .header("Authorization", "Bearer " + profile.path("credential").asText())
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return Polling.waitForValue("the expected response to " + request, TIMEOUT, () -> {
            federation.checkDaemons();
            try {
                HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
                assertThat(response.statusCode()).as(response.body()).isIn(200, 503);
                return Optional.of(response.body())
                        .filter(text -> response.statusCode() == 200 && isExpected.test(text));
            } catch (ConnectException e) {
                return Optional.empty();
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        });
    }

    /** A first request may miss its deadline on a loaded machine, so Unknown results are repeated. */
    JsonNode requestJson(int asn, String method, String path, String body) throws IOException {
        return Json.MAPPER.readTree(waitForResponse(asn, method, path, body, ReleaseCompatibilityTestBase::isDecided));
    }

    private static boolean isDecided(String body) {
        return !body.contains("\"timeout\"") && !body.contains("\"overloaded\"") && !body.contains("\"unreachable\"");
    }

    @Test
    void policiesKeepTheirListsAndContinueTheirEpochs() throws IOException {
        JsonNode stored = requestJson(64502, "GET", "policy", "");
        assertThat(stored.path("providers")).hasToString("[64501,64510]");
        assertThat(stored.path("epoch").asInt()).isEqualTo(3);
        assertThat(requestJson(64501, "GET", "policy", "").path("customers")).hasToString("[64502]");
    }

    @Test
    void theLedgerTheBlocksAndTheRotatedTokenKeySurvive() throws IOException {
        JsonNode budget = requestJson(64502, "GET", "budget", "");
        assertThat(budget.path("status").asText()).isEqualTo("open");
        assertThat(budget.path("blocked_queriers")).hasToString("[64507]");
        JsonNode savedBudget =
                Json.MAPPER.readTree(directory.resolve("budget.json").toFile());
        assertThat(budget.at("/queriers/0/subjects")).hasSize(1).isEqualTo(savedBudget.at("/queriers/0/subjects"));
        JsonNode links = requestJson(64502, "GET", "tokens", "").path("links");
        assertThat(links)
                .isEqualTo(Json.MAPPER
                        .readTree(directory.resolve("tokens.json").toFile())
                        .path("links"));
    }

    @Test
    void savedEvidencePassesTheAuditOfTheContinuedLog() throws Exception {
        federation.runCommand("log export --node-config as64510/node.toml --output log.export");
        assertThat(federation.runCommand(
                        "audit --log log.export --federation federation/federation.toml --evidence evidence.jsonl"))
                .contains("1 results confirmed", "0 failed");
    }

    @Test
    void anHttpClientVerifiesPathsAndBatches() throws IOException {
        JsonNode leak = requestJson(
                64510, "POST", "verify", "{\"as_path\": [64502, \"AS64501\"], \"neighbor_role\": \"customer\"}");
        assertThat(leak.path("verdict").asText()).isEqualTo("invalid");
        assertThat(leak.path("leaker").asInt()).isEqualTo(64502);
        assertThat(leak.path("leak_hop").asInt()).isEqualTo(1);
        assertThat(leak.at("/hops/0/citations/1")).hasToString("{\"asn\":64502,\"epoch\":3,\"answer\":\"provider\"}");
        String batch = "{\"as_path\": [64502]}\n{\"as_path\": [0]}\n";
        assertThat(waitForResponse(64510, "POST", "batch", batch, ReleaseCompatibilityTestBase::isDecided)
                        .lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("\"verdict\":\"valid\""),
                        line -> assertThat(line).contains("\"reason\":\"malformed_path\""));
        assertThat(requestJson(64510, "GET", "status", "").path("state").asText())
                .isEqualTo("ready");
    }

    @Test
    void aStreamClientWatchesARouteThatAnHttpClientSeesAndChanges() throws Exception {
        String update = "00 00 04 18 00000000 0002 0000 c0000200 0000fbf6 0000fbf5";
        String route = "0000000000000007";
        // Invalid, route_leak, leak_proven from version 2; a down hop in which AS64502 cites epoch 3, then an up hop.
        String leak = "010101" + (streamVersion == 1 ? "00" : "04") + "0002" + "0000fbf50000fbf60000fbfe"
                + "26.{8}00000003" + "18.{16}";
        try (DocumentedStreamClient client =
                new DocumentedStreamClient(readProfile("as64510", "router"), streamVersion)) {
            assertThat(client.readFrame()).isEqualTo("81" + "48505253" + "%04x".formatted(streamVersion));
            assertThat(client.readFrame()).isEqualTo("82" + "00000000" + (streamVersion == 1 ? "" : "01"));
            Polling.waitUntil("an invalid RESULT", TIMEOUT, () -> {
                client.sendFrame(0x03, "00000000 00000001" + update);
                return client.readFrame().matches("83" + "00000000" + "00000001" + leak);
            });
            Polling.waitUntil("an invalid ROUTE_RESULT", TIMEOUT, () -> {
                client.sendFrame(0x04, "00000000 00000002" + route + update);
                return client.readFrame().matches("84" + "00000000" + "00000002" + route + leak);
            });
            waitForResponse(
                    64510,
                    "GET",
                    "events?recent=10&follow=false",
                    "",
                    body -> body.lines()
                            .anyMatch(line -> line.contains("\"type\":\"leak\"") && line.contains("192.0.2.0/24")));

            String change = "{\"remove_customers\": [64502], \"add_providers\": [64502]}";
            assertThat(requestJson(64510, "PATCH", "policy", change)
                            .path("epoch")
                            .asInt())
                    .isGreaterThan(1);
            try {
                Polling.waitUntil(
                        "a valid VERDICT_CHANGE",
                        TIMEOUT,
                        () -> client.readFrame().startsWith("85" + "00000000" + route + "000000"));
            } finally {
                // Dropping a provider in use needs force, as the upgrade steps say.
                requestJson(
                        64510,
                        "PUT",
                        "policy?force=true",
                        "{\"providers\": [], \"peers\": [], \"customers\": [64502]}");
                waitForResponse(64510, "GET", VERIFY_LEAK, "", body -> body.contains("\"route_leak\""));
            }
        }
    }
}
