package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import org.hopproof.cli.Main;
import org.hopproof.lab.cluster.JvmOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the shipped configurations unchanged on BIRD, FRR and GoBGP, against a lab, in namespaces that the test creates.
 * In the lab's policies the routes of AS64500 are valid from the peer and leaked from the customer.
 */
class RealRoutersTest {
    private static final Path SHIPPED = Path.of(System.getProperty("hopproof.root"), "routers");

    @TempDir
    private static Path directory;

    private static Namespace node;

    private final Deque<AutoCloseable> cleanups = new ArrayDeque<>();
    private Namespace neighbors;

    @BeforeAll
    static void startLab() throws Exception {
        assumeTrue(
                Namespace.isSupported("ip", "bird", "gobgpd", "/usr/lib/frr/bgpd"),
                "needs root, iproute2, bird2, gobgpd and frr");
        for (String name : List.of("policies.jsonl", "neighbors.conf", "two-sessions.conf")) {
            try (InputStream resource = RealRoutersTest.class.getResourceAsStream("/routers/" + name)) {
                Files.copy(resource, directory.resolve(name));
            }
        }
        node = new Namespace(directory);
        runHopproof("lab up --policies policies.jsonl --hosts 2 --host-setting warm_up_seconds=0 --router-as 64510"
                + " --router 127.0.0.1 --router 192.0.2.1 --bgp-listen 0.0.0.0:1790 --bgp-listen 127.0.0.1:1791"
                + " --jvm-option=" + String.join(" --jvm-option=", JvmOptions.QUICK_START));
    }

    @AfterAll
    static void stopLab() throws IOException {
        if (node != null) {
            node.close();
        }
    }

    private static String formatCommand(String arguments) {
        return "'%s/bin/java' -XX:TieredStopAtLevel=1 -cp '%s' %s %s --lab lab"
                .formatted(
                        System.getProperty("java.home"),
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        arguments);
    }

    private static String runHopproof(String arguments) throws IOException {
        return node.runScript(formatCommand(arguments));
    }

    /** Links {@code router} to three new neighbors. */
    private void startNeighbors(Namespace router) throws IOException {
        neighbors = new Namespace(directory);
        cleanups.push(neighbors);
        for (int host = 1; host < 12; host += 4) {
            String linkName = "link" + host;
            router.connectTo(neighbors, linkName);
            cleanups.push(() -> router.runScript("ip link delete " + linkName));
            String script = "ip address add 198.51.100.%1$d/30 dev %2$s; ip address add 2001:db8::%1$x/126 dev %2$s";
            neighbors.runScript(script.formatted(host, linkName));
            router.runScript(script.formatted(host + 1, linkName));
        }
        neighbors.startProgram("neighbors", "bird -f -c neighbors.conf -s neighbors.ctl");
    }

    private void startRouter(Namespace router, String name, String command) throws IOException {
        String pid = router.startProgram(name, command);
        cleanups.push(() -> router.runScript("kill -9 " + pid));
    }

    /** FRR's daemons switch to the user frr, so they get a directory that this user can reach. */
    private void startFrr(Namespace router, String configName) throws IOException {
        router.runScript("mount -t tmpfs none /run; mount -t tmpfs none /var/tmp; install -d -o frr /run/frr;" + " cp '"
                + SHIPPED.resolve(configName) + "' /run/frr/bgpd.conf");
        startRouter(router, "zebra", "/usr/lib/frr/zebra -f /dev/null -P 0 --log stdout");
        router.waitForOutput("ls /run/frr", "zserv.api");
        startRouter(router, "bgpd", "/usr/lib/frr/bgpd -f /run/frr/bgpd.conf -P 0 -M bmp --log stdout");
    }

    @AfterEach
    void stopRouters() throws Exception {
        while (!cleanups.isEmpty()) {
            cleanups.pop().close();
        }
    }

    /** Waits until the kernel's BGP routes for IPv4 are exactly {@code routes}, given as prefix and next hop. */
    private static void waitForRoutes(Namespace router, String... routes) throws IOException {
        router.waitForOutput(formatRouteQuery("-4"), "^" + Pattern.quote(String.join("\n", routes)) + "\n\\z");
    }

    private static String formatRouteQuery(String familyOption) {
        return "ip " + familyOption + " route | sed -En 's/^([^ ]+) .*(via [^ ]+) .*/\\1 \\2/p' | sort";
    }

    private static void waitForPeerRoutes(Namespace router) throws IOException {
        waitForRoutes(router, "198.18.1.0/24 via 198.51.100.1", "203.0.113.0/24 via 198.51.100.1");
    }

    private String waitForAnnouncement(String session, String prefix, String path) throws IOException {
        return neighbors.waitForOutput(
                "birdc -s neighbors.ctl show route all " + prefix + " protocol " + session, "as_path: " + path + "\n");
    }

    private void checkEnforcement(Namespace router) throws IOException {
        // The customer's routes have the higher local preference, but they are leaks.
        waitForPeerRoutes(router);
        router.waitForOutput(formatRouteQuery("-6"), "2001:db8:100::/48 via 2001:db8::1\n");
        assertThat(waitForAnnouncement("customer_session", "203.0.113.0/24", "64510 64501 64500"))
                .contains("(64500, 1, 2)")
                .doesNotContain("(64510,");
        neighbors.waitForOutput("birdc -s neighbors.ctl show route count protocol provider_session", "Total: 0 of");

        runHopproof("policy set --as 64500 --providers 64502 --peers 64501");
        waitForRoutes(router, "198.18.2.0/24 via 198.51.100.5", "203.0.113.0/24 via 198.51.100.5");
        router.waitForOutput(formatRouteQuery("-6"), "2001:db8:100::/48 via 2001:db8::5\n");
        assertThat(waitForAnnouncement("provider_session", "203.0.113.0/24", "64510 64502 64500"))
                .doesNotContain("(64510,");

        // The peer's own route is installed now only if its forged rejection was stripped.
        String hostName = Json.MAPPER
                .readTree(runHopproof("lab status --as 64510 --json"))
                .at("/processes/0/name")
                .asText();
        runHopproof("lab kill " + hostName);
        waitForRoutes(
                router,
                "198.18.1.0/24 via 198.51.100.1",
                "198.18.2.0/24 via 198.51.100.5",
                "203.0.113.0/24 via 198.51.100.5");
        waitForAnnouncement("provider_session", "203.0.113.0/24", "64510 64502 64500");

        runHopproof("lab restart " + hostName);
        runHopproof("policy set --as 64500 --providers 64501 --peers 64502");
        waitForPeerRoutes(router);
    }

    @Test
    void birdRejectsLeaksFollowsPolicyChangesAndFailsOpen() throws IOException {
        startNeighbors(node);
        startRouter(node, "bird", "bird -f -s router.ctl -c '" + SHIPPED.resolve("bird.conf") + "'");
        checkEnforcement(node);
    }

    @Test
    void frrRejectsLeaksFollowsPolicyChangesAndFailsOpen() throws IOException {
        Namespace router = new Namespace(directory);
        cleanups.push(router);
        router.connectTo(node, "management");
        router.runScript("ip address add 192.0.2.1/30 dev management");
        node.runScript("ip address add 192.0.2.2/30 dev management");
        startNeighbors(router);
        startFrr(router, "frr.conf");
        checkEnforcement(router);
    }

    @Test
    void birdCanHoldRoutesInAPendingTableAndReceiveVerdictsOnASecondSession() throws IOException {
        startNeighbors(node);
        startRouter(node, "bird", "bird -f -s router.ctl -c two-sessions.conf");
        node.waitForOutput("birdc -s router.ctl show route count table pending4", "4 of 4 routes");
        waitForPeerRoutes(node);
    }

    /** Returns the leaks since {@code start}, once there are three. */
    private static List<JsonNode> waitForLeaks(Instant start) throws IOException {
        List<JsonNode> leaks = new ArrayList<>();
        Polling.waitUntil("three leak events", Namespace.TIMEOUT, () -> {
            leaks.clear();
            for (String line : runHopproof("events --as 64510 --recent 1000 --json")
                    .lines()
                    .toList()) {
                JsonNode event = Json.MAPPER.readTree(line);
                if (Instant.parse(event.path("time").asText()).isAfter(start)) {
                    leaks.add(event);
                }
            }
            return leaks.size() >= 3;
        });
        assertThat(leaks)
                .map(leak -> leak.path("prefix").asText() + " " + leak.path("as_path"))
                .containsExactlyInAnyOrder(
                        "198.18.2.0/24 [64502,64500]",
                        "203.0.113.0/24 [64502,64500]",
                        "2001:db8:100::/48 [64502,64500]");
        return leaks;
    }

    @Test
    void frrReportsLeaksAndRolesOverBmp() throws IOException {
        Instant start = Instant.now();
        startNeighbors(node);
        startFrr(node, "frr-bmp.conf");
        assertThat(waitForLeaks(start))
                .map(leak -> leak.path("neighbor_role").asText())
                .containsOnly("customer");
    }

    @Test
    void gobgpReportsLeaksOverBmp() throws IOException {
        Instant start = Instant.now();
        startNeighbors(node);
        startRouter(node, "gobgpd", "gobgpd --pprof-disable -f '" + SHIPPED.resolve("gobgp-bmp.toml") + "'");
        waitForLeaks(start);
    }
}
