package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.http.api.HttpFixture.LEAKER;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.http.api.HttpFixture.exchangeText;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.hopproof.core.path.Role;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.Test;

class HttpAccessTest extends HttpTestBase {
    private static final String HEALTH_REQUEST = "GET /health HTTP/1.0\r\n\r\n";

    private String getHealth(HttpServer server, String headers) throws IOException {
        return exchangeText(
                fixture.connect(server), "GET /health HTTP/1.1\r\nConnection: close\r\n" + headers + "\r\n\r\n");
    }

    @Test
    void theRouterCredentialVerifiesButCannotReadOrChangeThePolicyOrTheBudget() throws Exception {
        String credential = fixture.getNetwork(VERIFIER).routerCredential();
        String base = "/v1/networks/64510/";
        assertThat(fixture.send("GET", base + "verify?path=64502", credential, "")
                        .statusCode())
                .isEqualTo(200);
        for (String method : List.of("GET", "PUT", "PATCH")) {
            assertThat(fixture.send(method, base + "policy", credential, "").statusCode())
                    .isEqualTo(403);
        }
        assertThat(fixture.send("GET", base + "budget", credential, "").statusCode())
                .isEqualTo(403);
    }

    @Test
    void aCredentialOpensNoOtherNetwork() {
        ApiClient client = fixture.createClient(
                fixture.server, VERIFIER, fixture.getNetwork(LEAKER).operatorCredential());
        assertThatThrownBy(client::getPolicy)
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getStatusCode()).isEqualTo(401));
    }

    @Test
    void theClientSendsNothingToAnotherHostKey() {
        Address address = fixture.server.getAddress();
        ApiClient client = new ApiClient(new ClientProfile(
                VERIFIER,
                address,
                address,
                Identity.generate().getFingerprint(),
                fixture.getNetwork(VERIFIER).operatorCredential()));
        assertThatThrownBy(client::getPolicy)
                .isInstanceOf(IOException.class)
                .hasMessageContaining("not the pinned one");
    }

    @Test
    void aListenerOffLoopbackRefusesPlainHttp() throws Exception {
        try (HttpServer server = fixture.startServer(HttpSettings.of(new Address("0.0.0.0", 0)))) {
            String response;
            try {
                response = exchangeText(fixture.connect(server), HEALTH_REQUEST);
            } catch (SocketException reset) {
                response = "";
            }
            assertThat(response).doesNotContain("HTTP/");
            assertThat(fixture.createClient(
                                    server,
                                    VERIFIER,
                                    fixture.getNetwork(VERIFIER).routerCredential())
                            .getHostStatus()
                            .tlsOnly())
                    .isTrue();
        }
    }

    @Test
    void browsersGetTheOperatorsCertificateAndTheClientTheHostKey() throws Exception {
        Identity certificate = Identity.generate();
        String file = directory.resolve("web.pem").toString();
        certificate.save(directory.resolve("web.pem"));
        SSLContext browser = SSLContext.getInstance("TLS");
        browser.init(
                null, new TrustManager[] {PinnedTls.createTrustManager(certificate.getFingerprint()::equals)}, null);
        try (HttpServer server = fixture.startServer(new HttpSettings(HttpFixture.FREE_PORT, file, file, List.of()))) {
            Socket socket = browser.getSocketFactory().createSocket(fixture.connect(server), "localhost", 0, true);
            assertThat(exchangeText(socket, HEALTH_REQUEST)).startsWith("HTTP/1.1 200");
            assertThat(fixture.createClient(
                                    server,
                                    VERIFIER,
                                    fixture.getNetwork(VERIFIER).routerCredential())
                            .getHostStatus()
                            .networkCount())
                    .isEqualTo(5);
        }
    }

    @Test
    void refusesAHostNameThatIsNotConfigured() throws Exception {
        HttpSettings settings = new HttpSettings(HttpFixture.FREE_PORT, null, null, List.of("Node.example"));
        try (HttpServer server = fixture.startServer(settings)) {
            for (String host : List.of("node.example:8474", "localhost", "[::1]:80", "[::1]", "127.0.0.1:1")) {
                assertThat(getHealth(server, "Host: " + host)).as(host).startsWith("HTTP/1.1 200");
            }
            for (String host : List.of("rebound.example", "localhost.example:80", "127.0.0.1.example")) {
                assertThat(getHealth(server, "Host: " + host)).as(host).startsWith("HTTP/1.1 421");
            }
        }
    }

    @Test
    void refusesRequestsFromAnotherSiteButAllowsALinkToThePage() throws Exception {
        String host = "Host: localhost:8474\r\n";
        assertThat(getHealth(fixture.server, host + "Origin: http://localhost:8474"))
                .startsWith("HTTP/1.1 200");
        assertThat(getHealth(fixture.server, host + "Origin: http://localhost:3000"))
                .startsWith("HTTP/1.1 403");
        assertThat(getHealth(fixture.server, host + "Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: script"))
                .startsWith("HTTP/1.1 403");
        assertThat(getHealth(fixture.server, host + "Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: document"))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void answersMalformedAndOversizedRequestsWithAnError() throws Exception {
        assertThat(exchangeText(fixture.connect(fixture.server), "GET /%zz HTTP/1.1\r\n\r\n"))
                .startsWith("HTTP/1.1 400");
        assertThat(exchangeText(fixture.connect(fixture.server), "GET /health HTTP/x\r\n\r\n"))
                .startsWith("HTTP/1.1 400");
        assertThat(fixture.sendAsOperator("PATCH", "policy", " ".repeat(5 << 20))
                        .statusCode())
                .isEqualTo(413);
        assertThat(fixture.sendAsOperator("DELETE", "policy", "").statusCode()).isEqualTo(405);
        assertThat(fixture.send("GET", "/v1/networks/64999/status", "x", "").statusCode())
                .isEqualTo(404);
    }

    @Test
    void closesOnlyTheEventStreamsOfAReplacedCredential() throws Exception {
        ApiClient router = fixture.createClient(
                fixture.server, VERIFIER, fixture.getNetwork(VERIFIER).routerCredential());
        try (BufferedReader routerEvents = router.openLines("events");
                BufferedReader operatorEvents = fixture.createOperator(VERIFIER).openLines("events")) {
            fixture.submitChange(VERIFIER, AccessChanges.replaceCredential(Access.ROUTER, "replacement"));
            assertThatThrownBy(routerEvents::readLine)
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("closed");
            fixture.openRouterSession(VERIFIER)
                    .accept(session -> session.announce(
                            1, HttpFixture.createRoute("192.0.2.0/24", Role.PROVIDER, HttpFixture.LEAKED_PATH)));
            assertThat(operatorEvents.readLine()).contains("\"leaker\":" + LEAKER);
        }
    }
}
