package org.hopproof.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.http.api.HttpFixture.VALID_PATH;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.net.Polling.waitUntil;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.leaks.aspa.AspaStatus;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Clients that stall hold a bounded amount of memory and do not keep the operator out. */
class HttpLimitsTest extends HttpTestBase {
    private static final String LARGE_UPDATE = "{\"as_path\": [" + VALID_PATH + "]" + " ".repeat(250_000) + "}";

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private Socket openSocket() throws IOException {
        Socket socket = fixture.connect(fixture.server);
        sockets.add(socket);
        return socket;
    }

    /** Sends a request whose body is one byte shorter than its Content-Length. */
    private void sendIncompleteRequest(String credential, byte[] body) throws IOException {
        String head =
                "POST /v1/networks/64510/verify HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                        .formatted(credential, body.length + 1);
        Socket socket = openSocket();
        socket.getOutputStream().write(head.getBytes(UTF_8));
        socket.getOutputStream().write(body);
    }

    private List<Socket> findAnsweredSockets() throws IOException {
        List<Socket> answered = new ArrayList<>();
        for (Socket socket : sockets) {
            if (socket.getInputStream().available() > 0) {
                answered.add(socket);
            }
        }
        return answered;
    }

    private static String readStatusLine(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }

    @Test
    void refusesBodiesPastTheMemoryQuotaAndRecovers() throws Exception {
        byte[] body = new byte[BufferedExchange.MAX_BODY_LENGTH - 1];
        for (int index = 0; index < 400; index++) {
            sendIncompleteRequest(fixture.getNetwork(VERIFIER).operatorCredential(), body);
        }
        List<Socket> refused = waitUntil(this::findAnsweredSockets, answered -> answered.size() >= 350);
        assertThat(readStatusLine(refused.get(0))).startsWith("HTTP/1.1 503");
        assertThat(fixture.sendAsOperator("GET", "policy", "").statusCode()).isEqualTo(200);

        closeSockets();
        for (int index = 0; index < 200; index++) {
            waitUntil(
                    () -> fixture.sendAsOperator("POST", "verify", LARGE_UPDATE).statusCode(), code -> code == 200);
        }
    }

    @Test
    void idleSocketsDoNotLockTheOperatorOutOrEndABatch() throws Exception {
        Socket stream = openSocket();
        stream.getOutputStream()
                .write(
                        "POST /v1/networks/64510/batch HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: 99\r\n\r\n"
                                .formatted(fixture.getNetwork(VERIFIER).routerCredential())
                                .getBytes(UTF_8));
        BufferedReader results = new BufferedReader(new InputStreamReader(stream.getInputStream(), UTF_8));
        assertThat(results.readLine()).startsWith("HTTP/1.1 200");
        for (int index = 0; index < 1100; index++) {
            openSocket();
        }
        assertThat(fixture.createOperator(VERIFIER).getPolicy().providers()).containsExactly(64502);
        stream.getOutputStream().write("{\"as_path\": [64502]}\n".getBytes(UTF_8));
        assertThat(results.lines().anyMatch(line -> line.contains("verdict"))).isTrue();
    }

    @Test
    void stalledRouterRequestsLeaveTheOperatorsQuotaFree() throws Exception {
        String routerCredential = fixture.getNetwork(VERIFIER).routerCredential();
        for (int index = 0; index < Quota.MAX_REQUEST_COUNT + 10; index++) {
            sendIncompleteRequest(routerCredential, new byte[0]);
        }
        List<Socket> refused = waitUntil(this::findAnsweredSockets, answered -> answered.size() == 10);
        assertThat(readStatusLine(refused.get(0))).startsWith("HTTP/1.1 429");
        assertThat(fixture.sendAsOperator("GET", "policy", "").statusCode()).isEqualTo(200);

        closeSockets();
        waitUntil(() -> fixture.send("GET", "/status", routerCredential, "").statusCode(), code -> code == 200);
    }

    @Test
    void namesTheLimitOfTheRequestLine() throws Exception {
        assertThat(fixture.sendAsOperator("GET", "verify?path=" + "64502,".repeat(1500) + "1", "")
                        .body())
                .contains("8 KiB", "POST verify");
    }

    @Test
    void slowHandlersOfTheRouterCredentialDelayNoOtherCredential() throws Exception {
        int threadCount = 4;
        AtomicInteger callCount = new AtomicInteger();
        CompletableFuture<AspaStatus> release = new CompletableFuture<>();
        NodeServices usual = fixture.createServices();
        NodeServices services = new NodeServices(
                usual.leaks(),
                () -> callCount.incrementAndGet() <= threadCount ? release.join() : AspaStatus.OFF,
                List::of,
                usual.enforcement(),
                usual.filters());
        String metricsCredential = fixture.host.findNode(VERIFIER).getProver().findMetricsCredential();
        String request = "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n";
        try (HttpServer server = HttpServer.start(HttpSettings.of(HttpFixture.FREE_PORT), fixture.host, services)) {
            for (int index = 0; index < threadCount; index++) {
                Socket socket = fixture.connect(server);
                sockets.add(socket);
                socket.getOutputStream()
                        .write(request.formatted(
                                        "/status", fixture.getNetwork(VERIFIER).routerCredential())
                                .getBytes(UTF_8));
            }
            waitUntil(callCount::get, count -> count == threadCount);
            assertThat(HttpFixture.exchangeText(
                            fixture.connect(server),
                            request.formatted(
                                    "/v1/networks/64510/policy",
                                    fixture.getNetwork(VERIFIER).operatorCredential())))
                    .startsWith("HTTP/1.1 200");
            assertThat(HttpFixture.exchangeText(
                            fixture.connect(server), request.formatted("/metrics", metricsCredential)))
                    .startsWith("HTTP/1.1 200");
        } finally {
            release.complete(AspaStatus.OFF);
        }
    }
}
