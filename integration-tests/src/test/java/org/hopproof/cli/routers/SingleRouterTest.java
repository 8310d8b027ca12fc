package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs shipped configurations, unchanged, on one router that shares its machine with the node. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("SingleRouterTest")
class SingleRouterTest {
    private static final Path SHIPPED = Path.of(System.getProperty("hopproof.root"), "routers");

    @TempDir
    private static Path directory;

    private static RouterLab lab;
    private static Neighbors neighbors;

    private final Deque<String> routerPids = new ArrayDeque<>();

    /** With three hosts, AS64531 shares its host with neither AS64510 nor AS64501. */
    @BeforeAll
    static void startLab() throws Exception {
        lab = new RouterLab(directory, "--hosts 3");
        neighbors = new Neighbors(Files.createDirectory(directory.resolve("neighbors")));
        neighbors.connectRouter(lab.namespace);
        neighbors.start();
    }

    @AfterAll
    static void stopLab() throws IOException {
        if (lab != null) {
            neighbors.close();
            lab.close();
        }
    }

    @AfterEach
    void stopRouters() throws IOException {
        for (String pid : routerPids) {
            lab.namespace.stopProgram(pid, "TERM");
        }
    }

    private static List<RouterKind> listBirdKinds() {
        return RouterKind.listAvailableKinds().stream()
                .filter(RouterKind::isBird)
                .toList();
    }

    private static List<RouterKind> listFrrKinds() {
        return RouterKind.listAvailableKinds().stream()
                .filter(kind -> !kind.isBird())
                .toList();
    }

    private void startBird(RouterKind kind, String configName) throws IOException {
        routerPids.push(lab.namespace.startProgram(
                "bird", kind.formatCommand("bird -f -s router.ctl -c '" + SHIPPED.resolve(configName) + "'")));
    }

    /** Announces a leak and a valid route for 10.n.1.0/24, and leaks alone for 10.n.2.0/24 and 2001:db8:n::/48. */
    private static void announceRoutes(int number) throws IOException {
        List<Announcement> routes = new ArrayList<>();
        for (String prefix : formatLeakedPrefixes(number)) {
            routes.add(new Announcement(0, CUSTOMER, prefix, "64502 64500"));
        }
        routes.add(new Announcement(0, PEER, routes.get(0).prefix(), "64501 64500"));
        neighbors.setAnnouncements(routes);
    }

    private static List<String> formatLeakedPrefixes(int number) {
        return List.of("10." + number + ".1.0/24", "10." + number + ".2.0/24", "2001:db8:" + number + "::/48");
    }

    /** Waits until the kernel's routes in 10.0.0.0/8 are exactly {@code routes}, given as prefix and next hop. */
    private static void waitForRoutes(String... routes) throws IOException {
        lab.namespace.waitForOutput(
                "ip route | sed -En 's/^(10[.][^ ]+) .*(via [^ ]+) .*/\\1 \\2/p' | sort",
                "^" + Pattern.quote(String.join("\n", routes)) + "\n\\z");
    }

    private static void waitForUndecidedLeak(int leaker) throws IOException {
        Polling.waitUntil("an Unknown verdict with a proven leak of AS" + leaker, Namespace.TIMEOUT, () -> {
            JsonNode result =
                    Json.MAPPER.readTree(lab.runHopproof("verify --as 64510 --json 64502 " + leaker + " 64501"));
            return result.path("verdict").asText().equals("unknown")
                    && result.path("leak_proven").asBoolean();
        });
    }

    @Test
    void birdRejectsTheLeakOfANonMemberAndOfASilentBlockingOrRevokedMember() throws IOException {
        // A member that seals can neither block a querier nor stay silent.
        lab.runHopproof("sealing disable --as 64531");
        lab.runHopproof("sealing disable --as 64532");
        lab.runHopproof("budget block --as 64532 64510");
        lab.runHopproof("policy add --as 64532 --peers 64520");
        lab.revokeMember(64533);
        for (int leaker : List.of(64530, 64532, 64533)) {
            waitForUndecidedLeak(leaker);
        }
        String silentHost = lab.findHostNames(64531).get(0);
        lab.runHopproof("lab pause " + silentHost);
        try {
            waitForUndecidedLeak(64531);
            List<Announcement> routes = new ArrayList<>();
            List<String> expectedRoutes = new ArrayList<>();
            for (int leaker = 64530; leaker <= 64533; leaker++) {
                String prefix = "10.1." + (leaker - 64530) + ".0/24";
                routes.add(new Announcement(0, CUSTOMER, prefix, "64502 " + leaker + " 64501"));
                routes.add(new Announcement(0, PEER, prefix, "64501"));
                expectedRoutes.add(prefix + " via 198.51.100.1");
            }
            neighbors.setAnnouncements(routes);
            startBird(RouterKind.BIRD, "bird.conf");
            lab.namespace.waitForOutput(
                    "birdc -s router.ctl show route count protocol hopproof table master4", "\n8 of");
            waitForRoutes(expectedRoutes.toArray(String[]::new));
            Polling.waitUntil("the peer's routes at the customer alone", Namespace.TIMEOUT, () -> {
                var received = neighbors.readReceivedRoutes();
                return received.size() == 4 && received.values().stream().allMatch("64510 64501"::equals);
            });
        } finally {
            lab.runHopproof("lab resume " + silentHost);
        }
    }

    @Test
    void birdThatRunsAsItsOwnUserLoadsExportedTokens() throws IOException {
        String file = "/var/tmp/bird/hopproof-tokens.conf";
        lab.namespace.runScript("mount -t tmpfs none /var/tmp; install -d -o bird -g bird -m 750 /var/tmp/bird;"
                + " install -o bird -g bird -m 640 '" + SHIPPED + "'/*.conf /var/tmp/bird");
        String command = "bird -f -u bird -g bird -s /var/tmp/bird/router.ctl -c /var/tmp/bird/bird.conf";
        announceRoutes(5);
        routerPids.push(lab.namespace.startProgram("bird", command));
        waitForRoutes("10.5.1.0/24 via 198.51.100.1");

        lab.runHopproof("tokens export --as 64510 --format bird --output " + file);
        assertThat(lab.namespace.runScript("stat -c '%U:%G %a' " + file)).isEqualTo("bird:bird 640\n");
        assertThat(lab.namespace.runScript("birdc -s /var/tmp/bird/router.ctl configure"))
                .contains("Reconfigur");
        String token = lab.readTokens().get(CUSTOMER.asn).get(3);
        Polling.waitUntil(
                "the token at the customer",
                Namespace.TIMEOUT,
                () -> neighbors
                        .readReceivedRoutes()
                        .getOrDefault("10.5.1.0/24 to " + CUSTOMER.getLinkName(0), "")
                        .contains(token));

        for (String preparation : List.of("rm " + file, "chown root:root " + file + "; chmod 644 " + file)) {
            lab.namespace.runScript(preparation);
            lab.runHopproof("tokens export --as 64510 --format bird --output " + file);
            assertThat(lab.namespace.runScript("stat -c '%U %a' " + file)).matches("bird 6[04]0\n");
            assertThat(lab.namespace.runScript("birdc -s /var/tmp/bird/router.ctl configure"))
                    .contains("Reconfigur");
        }
    }

    @ParameterizedTest
    @MethodSource("listBirdKinds")
    void birdInStrictModeInstallsOnlyVerifiedRoutes(RouterKind kind) throws IOException {
        announceRoutes(2);
        startBird(kind, "bird-strict.conf");
        lab.namespace.waitForOutput("birdc -s router.ctl show route count table pending4", "3 of 3 routes");
        waitForRoutes("10.2.1.0/24 via 198.51.100.1");
    }

    @ParameterizedTest
    @MethodSource("listBirdKinds")
    void birdInStrictModeInstallsNoLeakPastTheLimit(RouterKind kind) throws IOException {
        lab.runHopproof("enforcement limit 0 --as 64510");
        try {
            announceRoutes(9);
            startBird(kind, "bird-strict.conf");
            // The node has returned each of the three routes, either as an import or as one that the filter rejects.
            lab.namespace.waitForOutput(
                    "birdc -s router.ctl show protocols all hopproof_verdicts", "Import updates: +([3-9]|\\d\\d)");
            waitForRoutes("10.9.1.0/24 via 198.51.100.1");
        } finally {
            lab.runHopproof("enforcement limit 25000 --as 64510");
        }
    }

    /** Returns the events of {@link #announceRoutes}, once there are three. */
    private static List<JsonNode> waitForLeaks(int number) throws IOException {
        List<JsonNode> leaks = new ArrayList<>();
        try {
            Polling.waitUntil("three leak events", Namespace.TIMEOUT, () -> {
                leaks.clear();
                for (String line : lab.runHopproof("events --as 64510 --recent 1000 --json")
                        .lines()
                        .toList()) {
                    JsonNode event = Json.MAPPER.readTree(line);
                    if (formatLeakedPrefixes(number)
                            .contains(event.path("prefix").asText())) {
                        leaks.add(event);
                    }
                }
                return leaks.size() >= 3;
            });
        } catch (IOException timeout) {
            List<String> prefixes = formatLeakedPrefixes(number);
            throw new AssertionError(
                    "leak events: " + leaks
                            + lab.namespace.runDiagnosticScripts(
                                    "router", List.of("ss --tcp --all --numeric --processes", "date; tail -n 30 *.log"))
                            + neighbors.readDiagnostics(prefixes) + lab.readDiagnostics(prefixes),
                    timeout);
        }
        assertThat(leaks)
                .map(leak -> leak.path("prefix").asText())
                .containsExactlyInAnyOrderElementsOf(formatLeakedPrefixes(number));
        assertThat(leaks).map(leak -> leak.path("as_path").toString()).containsOnly("[64502,64500]");
        return leaks;
    }

    @ParameterizedTest
    @MethodSource("listFrrKinds")
    void frrReportsLeaksAndRolesOverBmp(RouterKind kind) throws IOException {
        int number = 10 + kind.ordinal();
        announceRoutes(number);
        FrrRouter.startDaemons(lab.namespace, kind, RouterLab.readShippedFile("frr-bmp.conf"))
                .forEach(routerPids::push);
        assertThat(waitForLeaks(number))
                .map(leak -> leak.path("neighbor_role").asText())
                .containsOnly("customer");
    }

    @Test
    void gobgpReportsLeaksOverBmp() throws IOException {
        announceRoutes(4);
        routerPids.push(lab.namespace.startProgram(
                "gobgpd", "gobgpd --pprof-disable -f '" + SHIPPED.resolve("gobgp-bmp.toml") + "'"));
        waitForLeaks(4);
    }
}
