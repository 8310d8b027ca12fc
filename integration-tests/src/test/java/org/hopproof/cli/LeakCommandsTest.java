package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.Topology;
import org.hopproof.leaks.LeakSettings;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands about routers' routes, on a real lab. AS3 is a customer of AS1 and AS2, and AS9 of AS2. */
@Timeout(300)
class LeakCommandsTest {
    private static final int[] NONE = {};
    private static final List<JsonNode> notifications = new CopyOnWriteArrayList<>();

    private static HttpServer receiver;
    private static Lab lab;

    @BeforeAll
    static void startLab() throws IOException {
        receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/", exchange -> {
            notifications.add(Json.MAPPER.readTree(exchange.getRequestBody()));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        receiver.start();
        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        options.hostConfigurer = (host, config) -> config.leaks =
                new LeakSettings("http://127.0.0.1:" + receiver.getAddress().getPort(), 1, null, false);
        List<Policy> members = List.of(
                new Policy(1, NONE, NONE, new int[] {3}),
                new Policy(2, NONE, NONE, new int[] {3, 9}),
                new Policy(3, new int[] {1, 2}, NONE, NONE),
                new Policy(9, new int[] {2}, NONE, NONE));
        lab = Lab.createTemporary(new Topology(members), options);
    }

    @AfterAll
    static void stopLab() throws IOException {
        receiver.stop(0);
        lab.close();
    }

    private static String runAs(int asn, String command) {
        CommandOutput output = CommandOutput.runCommand(
                (Object[]) (command + " --as " + asn + " --lab " + lab.getDirectory()).split(" "));
        assertThat(output.status()).as(output.err()).isZero();
        return output.out();
    }

    @Test
    void listsLeaksAcrossPagesAndKeepsTheirIncidentThroughACrash() throws Exception {
        int routeCount = 6000;
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(9))) {
            router.announceRoutes(routeCount, routeCount + 10, Role.PROVIDER, 2, 3);
            router.announceRoutes(0, routeCount, Role.PROVIDER, 2, 3, 1);
            waitUntil(() -> runAs(9, "status"), text -> text.contains(routeCount + " routes in 1 incidents"));
            List<JsonNode> routes = CommandOutput.parseLines(runAs(9, "routes --leaks --json"));
            assertThat(routes)
                    .hasSize(routeCount)
                    .allMatch(route -> route.path("leak_proven").asBoolean());
            assertThat(routes.stream().map(route -> route.path("prefix")).distinct())
                    .hasSize(routeCount);
            assertThat(runAs(9, "routes --leaks --prefix 10.1.0.0/16 --leaker AS3 --limit 2")
                            .lines())
                    .hasSize(2)
                    .first()
                    .asString()
                    .startsWith("incident 1  10.1.0.0/24  2 3 1  AS3 received");
            assertThat(runAs(9, "routes --leaks --neighbor 1")).isEmpty();
            assertThat(runAs(9, "events -n 1")).contains("leak ", "2 3 1");
            waitUntil(notifications::size, count -> count == 1);
        }
        waitUntil(notifications::size, count -> count == 2);
        assertThat(runAs(9, "incidents --state open")).contains(" to now", "a router may still use the leak");
        assertThat(runAs(9, "status")).contains("routers may still use the routes of 1 unknown incidents");
        assertThat(runAs(9, "enforcement release")).contains("released 0 held routes");
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(9))) {
            router.announceRoutes(0, 10, Role.PROVIDER, 2, 3);
            waitUntil(notifications::size, count -> count == 3);
        }
        assertThat(notifications)
                .map(body -> body.path("event").asText())
                .containsExactly("incident_started", "incident_updated", "incident_ended");

        String history = runAs(9, "incidents --state ended");
        assertThat(history).contains("incident 1: AS3 to AS2", "0 prefixes (at most 6000), received from AS2");
        lab.kill(lab.getHostName(9));
        lab.restart(lab.getHostName(9));
        assertThat(runAs(9, "incidents")).isEqualTo(history);
    }

    @Test
    void suggestsAPolicyThatSetAcceptsAndWarnsOfAnOmittedProvider(@TempDir Path directory) throws Exception {
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(1))) {
            router.announceRoutes(0, 4, Role.PROVIDER, 9);
            router.announceRoutes(4, 6, Role.CUSTOMER, 3);
            router.announceRoutes(6, 7, Role.UNSPECIFIED, 77);
            String suggestion =
                    waitUntil(() -> runAs(1, "policy suggest"), text -> text.contains("AS77 sends 1 routes"));
            assertThat(suggestion).contains("# add: providers AS9", "providers = [9]", "customers = [3]");
            assertThat(runAs(1, "policy add --peers 2 --dry-run"))
                    .contains("9 1: all that this network originates", "9 1 3: 2 of the customer AS3", "1 9: up to 4");
            Path file = Files.writeString(directory.resolve("policy.toml"), suggestion);
            assertThat(runAs(1, "policy set --dry-run " + file)).contains("+9", "no route that this network announces");
        }
    }
}
