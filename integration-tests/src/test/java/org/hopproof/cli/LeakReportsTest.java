package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.Topology;
import org.hopproof.leaks.LeakSettings;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Reports between the members of a real lab. AS1 and AS2 are peers. AS3 is a customer of both, AS4 of AS1, and AS5 of AS4.
 * AS6 is a customer of AS2 that mistypes its provider.
 */
@Timeout(300)
class LeakReportsTest {
    private static final int[] NONE = {};

    private final List<JsonNode> notifications = new CopyOnWriteArrayList<>();
    private HttpServer receiver;
    private Lab lab;

    @BeforeEach
    void startLab() throws IOException {
        receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/", exchange -> {
            notifications.add(Json.MAPPER.readTree(exchange.getRequestBody()));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        receiver.start();
        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        options.hostCount = 2;
        options.hostConfigurer = (host, config) -> config.leaks =
                new LeakSettings("http://127.0.0.1:" + receiver.getAddress().getPort(), 1, null, null);
        lab = Lab.createTemporary(
                new Topology(List.of(
                        new Policy(1, NONE, new int[] {2}, new int[] {3, 4}),
                        new Policy(2, NONE, new int[] {1}, new int[] {3, 6}),
                        new Policy(3, new int[] {1, 2}, NONE, NONE),
                        new Policy(4, new int[] {1}, NONE, new int[] {5}),
                        new Policy(5, new int[] {4}, NONE, NONE),
                        new Policy(6, new int[] {2}, NONE, NONE))),
                options);
    }

    @AfterEach
    void stopLab() throws IOException {
        receiver.stop(0);
        lab.close();
    }

    private String runAs(int asn, String command) {
        CommandOutput output = CommandOutput.runCommand(
                (Object[]) (command + " --as " + asn + " --lab " + lab.getDirectory()).split(" "));
        assertThat(output.status()).as(output.err()).isZero();
        return output.out();
    }

    private String waitForStatus(int asn, String expectedText) {
        return waitUntil(() -> runAs(asn, "status --wait 60"), text -> text.contains(expectedText));
    }

    @Test
    void aLeakShowsAtTheNetworksThatItConcerns() throws Exception {
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(2))) {
            router.announceRoutes(0, 3, Role.CUSTOMER, 3, 1, 4, 5);

            waitForStatus(3, "AS2 reports that routes that you announce to it, such as 10.0.0.0/24, are leaks");
            waitForStatus(1, "AS3 reports that its neighbors treat routes that it has learned from you");
            waitForStatus(5, "AS3 reports that its neighbors treat its routes to your prefixes, such as 10.0.0.0/24,");
            assertThat(CommandOutput.parseLines(runAs(5, "incidents --reports --json")))
                    .map(report -> ((ObjectNode) report).without("since").toString())
                    .containsExactly("{\"kind\":\"origin\",\"sender\":3,\"accused\":3,\"prefix\":\"10.0.0.0/24\"}");
            assertThat(runAs(4, "incidents --reports")).isEmpty();
            waitUntil(() -> notifications.stream()
                    .anyMatch(body -> body.path("text").asText().startsWith("AS5 has 1 new reports")));
            assertThat(new ApiClient(lab.getRouterProfile(3)).getNetworkStatus().warnings())
                    .noneMatch(warning -> warning.contains("reports"));

            runAs(5, "budget block 3");
            waitUntil(() -> runAs(5, "incidents --reports"), String::isEmpty);
        }
    }

    @Test
    void aMistypedProviderShowsUntilItIsCorrected() throws Exception {
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(2))) {
            router.announceRoutes(7, 8, Role.CUSTOMER, 6);
            runAs(6, "policy set --providers 4 --force");

            assertThat(waitForStatus(6, "AS2 reports that you are its customer"))
                    .contains("your policy does not list it");

            runAs(6, "policy set --providers 2 --force");
            waitUntil(() -> runAs(6, "incidents --reports"), String::isEmpty);
        }
    }

    /** The first path's incident blames AS4, and the last one's AS3, which hears of both. The hops of AS6 prove no leak. */
    @Test
    void anAccusationDependsOnlyOnTheHopsOfItsRecipient() throws Exception {
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(2))) {
            router.announceRoutes(0, 1, Role.CUSTOMER, 3, 4, 1);
            waitForStatus(3, "AS2 reports that routes that you announce to it, such as 10.0.0.0/24, are leaks");

            router.announceRoutes(1, 2, Role.CUSTOMER, 6, 64_999, 4, 1);
            router.announceRoutes(2, 3, Role.CUSTOMER, 3, 4, 5);
            router.withdrawRoutes(0, 1);
            waitForStatus(3, "AS2 reports that routes that you announce to it, such as 10.0.2.0/24, are leaks");
            assertThat(runAs(6, "incidents --reports")).isEmpty();
        }
    }

    /** AS6 may be a provider of AS2, so only the hop from AS3 to AS4 proves a leak. AS3's report shows that a round has passed. */
    @Test
    void anUnlistedNeighborWithoutARoleIsNotAccused() throws Exception {
        runAs(2, "policy set --customers 3 --force");
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(2))) {
            router.announceRoutes(0, 1, Role.UNSPECIFIED, 6, 4, 3, 1);
            waitUntil(() -> runAs(2, "incidents --json"), text -> text.contains("\"leaker\":3"));
            router.announceRoutes(1, 2, Role.CUSTOMER, 3, 1, 4, 5);

            waitForStatus(3, "AS2 reports that routes that you announce to it, such as 10.0.1.0/24, are leaks");
            assertThat(runAs(6, "incidents --reports")).isEmpty();
        }
    }

    /** A route server may have written AS3's name. A report names the lowest origin, so AS3 would hear of an earlier route. */
    @Test
    void aFirstAsThatNoSessionAuthenticatesIsNotAccused() throws Exception {
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(2))) {
            router.announceRoutes(0, 1, Role.ROUTE_SERVER, 3, 1);
            router.announceRoutes(1, 2, Role.UNSPECIFIED, 3, 1, 4);
            waitUntil(() -> runAs(2, "incidents --json"), text -> text.contains("\"route_count\":2"));
            router.announceRoutes(2, 3, Role.CUSTOMER, 3, 1, 4, 5);

            assertThat(waitForStatus(3, "AS2 reports that routes that you announce to it"))
                    .contains("such as 10.0.2.0/24");
            assertThat(runAs(4, "incidents --reports")).isEmpty();
        }
    }

    /** AS6 omits AS2 on purpose, and has its route announced to AS1 alone. A report would show that AS1 is a neighbor of AS2. */
    @Test
    void aCustomerThatOmitsItsProviderLearnsNothingOfThatProvidersPeer() throws Exception {
        runAs(6, "policy set --providers 4 --force");
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(1))) {
            router.announceRoutes(7, 8, Role.PEER, 2, 6);
            waitForStatus(2, "AS1 reports that routes that you announce to it, such as 10.0.7.0/24, are leaks");

            // AS2 forwards this later accusation, and so would have forwarded the first.
            runAs(2, "policy add --providers 3 --force");
            runAs(3, "policy set --providers 1 --customers 2 --force");
            router.announceRoutes(8, 9, Role.PEER, 2, 3);
            waitForStatus(3, "AS2 reports that its neighbors treat routes that it has learned from you");

            assertThat(runAs(6, "incidents --reports")).isEmpty();
        }
    }
}
