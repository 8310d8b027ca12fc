package org.hopproof.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.http.api.HttpFixture.LEAKED_PATH;
import static org.hopproof.http.api.HttpFixture.LEAKER;
import static org.hopproof.http.api.HttpFixture.VALID_PATH;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.verdict.Result;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;

class HttpVerdictTest extends HttpTestBase {
    private static final String VALID_LINE = "{\"as_path\": [" + VALID_PATH + "]}";
    private static final String LEAKED_LINE = "{\"as_path\": [" + LEAKED_PATH + "]}";

    private List<JsonNode> sendBatch(String query, String body) throws Exception {
        return Json.MAPPER
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(
                        fixture.sendAsOperator("POST", "batch" + query, body).body())
                .readAll();
    }

    /** HTTP/1.0, so that the response body is not chunked. */
    private Socket startRequest(String method, String path, int contentLength) throws Exception {
        Socket socket = fixture.connect(fixture.server);
        String head = "%s /v1/networks/64510/%s HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(method, path, fixture.getNetwork(VERIFIER).routerCredential(), contentLength);
        socket.getOutputStream().write(head.getBytes(UTF_8));
        return socket;
    }

    private static BufferedReader openBody(Socket socket) throws Exception {
        BufferedReader reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        assertThat(reader.readLine()).isEqualTo("HTTP/1.1 200 OK");
        assertThat(reader.lines().anyMatch(String::isEmpty)).isTrue();
        return reader;
    }

    @Test
    void verifiesOnePathAndNamesTheLeaker() throws Exception {
        assertThat(fixture.awaitVerdict(VALID_PATH).path("verdict").asText()).isEqualTo("valid");
        JsonNode leak = fixture.awaitVerdict(LEAKED_PATH);
        assertThat(leak.path("reason").asText()).isEqualTo("route_leak");
        assertThat(leak.path("leaker").asInt()).isEqualTo(LEAKER);
        assertThat(leak.path("hops")
                        .get(leak.path("leak_hop").asInt())
                        .path("to")
                        .asInt())
                .isEqualTo(64502);
    }

    @Test
    void returnsProofsOnRequest() throws Exception {
        Result result = waitUntil(
                () -> ResultJson.read(
                        Json.MAPPER.readTree(fixture.sendAsOperator("POST", "verify?evidence=true", VALID_LINE)
                                .body())),
                candidate -> candidate.verdict.isDecided());
        assertThat(result.evidence).hasSizeGreaterThanOrEqualTo(result.hopCount);
    }

    @Test
    void readsRouterLinesAndTypedPathsInABatch() throws Exception {
        fixture.awaitVerdict(LEAKED_PATH);
        String lines = "BGP.as_path: " + LEAKED_PATH.replace(',', ' ') + "\n" + LEAKED_PATH + " i\n";
        assertThat(sendBatch("", lines))
                .extracting(result -> result.path("verdict").asText())
                .containsExactly("invalid", "invalid");
    }

    @Test
    void refusesABadLineAloneAndKeepsTheOrder() throws Exception {
        fixture.awaitVerdict(VALID_PATH);
        fixture.awaitVerdict(LEAKED_PATH);
        List<JsonNode> results = sendBatch(
                "",
                String.join(
                        "\r\n",
                        "\uFEFF" + VALID_LINE,
                        "",
                        "{\"as_path\": [\"x\"]}",
                        "{\"as_path\": [" + "1,".repeat(LineSplitter.MAX_LINE_LENGTH) + "1]}",
                        "{\"verifier\": 64500, \"as_path\": [64501]}",
                        LEAKED_LINE));
        assertThat(results)
                .extracting(result -> result.path("verdict").asText())
                .containsExactly("valid", "refused", "refused", "refused", "invalid");
        assertThat(results.get(1).path("detail").asText()).contains("line 3", "'x'");
        assertThat(results.get(2).path("detail").asText()).contains("line 4", "limit");
        assertThat(results.get(3).path("detail").asText()).contains("line 5", "AS64500");
        assertThat(sendBatch("", "")).isEmpty();
    }

    @Test
    void appliesTheRoleParameterToLinesThatStateNone() throws Exception {
        List<JsonNode> results = sendBatch(
                "?role=observer",
                VALID_LINE + "\n{\"neighbor_role\": \"provider\", \"as_path\": [" + VALID_PATH + "]}");
        assertThat(results).extracting(result -> result.path("hops").size()).containsExactly(2, 3);
    }

    @Test
    void sendsAResultBeforeTheRequestEnds() throws Exception {
        try (Socket socket = startRequest("POST", "batch", 1 << 20)) {
            socket.getOutputStream().write((VALID_LINE + "\n").getBytes(UTF_8));
            assertThat(openBody(socket).readLine()).startsWith("{\"verdict\"");
        }
    }

    @Test
    void servesAClientThatReadsOnlyAfterSendingEverything() throws Exception {
        int lineCount = 150_000;
        StringBuilder body = new StringBuilder();
        for (int index = 0; index < lineCount; index++) {
            body.append("{\"padding\": \"").append("x".repeat(200)).append("\", \"as_path\": [");
            body.append(index % 3 == 0 ? VALID_PATH : "64502," + (100_000 + index))
                    .append("]}\n");
        }
        try (Socket socket = startRequest("POST", "batch", body.length())) {
            socket.getOutputStream().write(body.toString().getBytes(UTF_8));
            BufferedReader results = openBody(socket);
            for (int index = 0; index < lineCount; index++) {
                assertThat(results.readLine())
                        .contains("\"hops\":[{\"from\":" + (index % 3 == 0 ? 64500 : 100_000 + index));
            }
            assertThat(results.readLine()).isNull();
        }
    }

    @Test
    void verifiesALongPathSentAsTextAndNamesTheNetworksWithoutAnAnswer() throws Exception {
        fixture.awaitVerdict(VALID_PATH);
        assertThat(fixture.sendAsOperator("POST", "verify?text", VALID_PATH + " 64500".repeat(1500))
                        .body())
                .contains("\"verdict\":\"valid\"", "\"leak_proven\":false");
        assertThat(fixture.sendAsOperator("POST", "verify?text", "64502 64999").body())
                .contains("\"non_members\":[64999]", "Only members");
    }

    @Test
    void limitsOpenBatchesAndFreesThemWhenTheClientDisconnects() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            sockets.add(startRequest("POST", "batch", 1 << 20));
            openBody(sockets.get(index));
        }
        assertThat(fixture.sendAsOperator("POST", "batch", VALID_LINE).statusCode())
                .isEqualTo(429);
        for (Socket socket : sockets) {
            socket.close();
        }
        waitUntil(() -> fixture.sendAsOperator("POST", "batch", VALID_LINE).statusCode(), status -> status == 200);
    }

    @Test
    void limitsOpenStreamsAndFreesThemOnClose() throws Exception {
        ApiClient client = fixture.createOperator(VERIFIER);
        List<BufferedReader> streams = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
            streams.add(client.openLines("events"));
        }
        assertThatThrownBy(() -> client.openLines("events")).hasMessageContaining("limit of 16 event streams");
        for (BufferedReader stream : streams) {
            stream.close();
        }
        waitUntil(() -> fixture.sendAsOperator("GET", "events?follow=false", "").statusCode(), status -> status == 200);
    }

    @Test
    void collectorsRecordIsAnObserversAndItsFirstAsIsChecked() throws Exception {
        String dumpLine = "BGP4MP|1|A|198.51.100.1|64501|192.0.2.0/24|64502|IGP";
        String jsonLine = "{\"peer_asn\": 64501, \"as_path\": [64502]}";
        for (String line : List.of(dumpLine, jsonLine)) {
            for (String path : List.of("batch?", "verify?", "verify?text&")) {
                assertThat(fixture.sendAsOperator("POST", path + "role=policy", line)
                                .body())
                        .contains("the neighbor is AS64501");
                assertThat(fixture.sendAsOperator("POST", path, line).body()).contains("the neighbor is AS64501");
                // An observer's path of one AS has no hop.
                assertThat(fixture.sendAsOperator("POST", path, line.replace("64501", "64502"))
                                .body())
                        .contains("\"hops\":[]");
            }
            for (String role : List.of("observer", "route_server")) {
                assertThat(fixture.sendAsOperator("POST", "verify?role=" + role, line)
                                .body())
                        .contains("hops")
                        .doesNotContain("malformed_path");
            }
        }
        assertThat(fixture.sendAsOperator("POST", "verify?text", "{\"verifier\": 7, \"as_path\": [64502]}")
                        .body())
                .contains("verifier is AS7");
    }

    @Test
    void refusesOnlyTheTruncatedLineOfABatchWithCrLf() throws Exception {
        assertThat(fixture.sendAsOperator("POST", "batch", "{\"as_path\": [645\r\n64502\r\n")
                        .body()
                        .lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("refused", "line 1"),
                        line -> assertThat(line).doesNotContain("malformed_path"));
    }
}
