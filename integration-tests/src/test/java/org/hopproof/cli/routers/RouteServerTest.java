package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.hopproof.lab.cluster.Polling;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the shipped route server, unchanged, through seeded churn. Its clients are AS64501 with "secondary", AS64502 with
 * ADD-PATH and AS64503 with a table of its own. A leak has a shorter path than any valid route, so it would be selected.
 */
@Execution(ExecutionMode.CONCURRENT)
class RouteServerTest {
    private static final int PREFIX_COUNT = 60;
    private static final String VALID_PATH_END = " 64520 64520 64520";

    private final Random random = new Random(Long.getLong("hopproof.seed", 1));

    /** By client and prefix. */
    private final Map<String, Announcement> announcements = new HashMap<>();

    /** Leaks that the clients must get. */
    private final List<Announcement> exemptRoutes = new ArrayList<>();

    private RouterLab lab;
    private Neighbors clients;

    private static List<RouterKind> listBirdKinds() {
        return RouterKind.listAvailableKinds().stream().filter(RouterKind::isBird).toList();
    }

    @AfterEach
    void stopLab() throws IOException {
        if (lab != null) {
            clients.close();
            lab.close();
        }
    }

    private void startRouteServer(RouterKind kind, Path directory) throws Exception {
        lab = new RouterLab(directory, "--hosts 1" + RouterLab.FILTERING_OPTIONS);
        clients = new Neighbors(Files.createDirectory(directory.resolve("clients")));
        clients.areRouteServerClients = true;
        clients.connectRouter(lab.namespace);
        clients.start();
        for (String name : List.of("bird-route-server.conf", "bird-hopproof.conf")) {
            lab.namespace.writeFile(name, RouterLab.readShippedFile("filtering/" + name));
        }
        BirdRouter.startFiltering(
                lab,
                lab.namespace,
                kind,
                "127.0.0.1",
                () -> lab.namespace.startProgram(
                        "bird", kind.formatCommand("bird -f -s router.ctl -c bird-route-server.conf")));
    }

    private static Announcement createLeak(Neighbor client, String prefix) {
        return new Announcement(0, client, prefix, client.asn + (client == PEER ? " 64503" : " 64501") + " 64500");
    }

    private void announceRoute(Announcement route) {
        announcements.put(route.neighbor() + " " + route.prefix(), route);
    }

    private void changeRoute() {
        int number = random.nextInt(PREFIX_COUNT);
        String prefix = number % 2 == 0 ? "10.0." + number + ".0/24" : "2001:db8:%x::/48".formatted(0x100 + number);
        Neighbor client = Neighbor.SHIPPED.get(random.nextInt(Neighbor.SHIPPED.size()));
        switch (random.nextInt(3)) {
            case 0 -> announcements.remove(client + " " + prefix);
            case 1 -> announceRoute(createLeak(client, prefix));
            default -> announceRoute(new Announcement(0, client, prefix, client.asn + VALID_PATH_END));
        }
    }

    /**
     * Returns the paths that each client would get from a route server that never had the leaks. Among equal routes BIRD
     * selects the lowest router id, which is the first client's. With "secondary" a client's own route does not count, and each client drops a path with its own ASN.
     */
    private Map<String, Set<String>> computeExpectedPaths() {
        Map<String, Set<String>> paths = new TreeMap<>();
        for (String prefix : announcements.values().stream().map(Announcement::prefix).toList()) {
            List<Announcement> routes = Neighbor.SHIPPED.stream()
                    .map(client -> announcements.get(client + " " + prefix))
                    .filter(route -> route != null && (route.path().endsWith(VALID_PATH_END) || exemptRoutes.contains(route)))
                    .toList();
            for (Neighbor client : Neighbor.SHIPPED) {
                routes.stream()
                        .filter(route -> client != PEER || route.neighbor() != PEER)
                        .limit(client == CUSTOMER ? routes.size() : 1)
                        .filter(route -> !route.path().contains("" + client.asn))
                        .forEach(route -> paths.computeIfAbsent(
                                        prefix + " to " + client.getLinkName(0), key -> new TreeSet<>())
                                .add(route.path()));
            }
        }
        return paths;
    }

    private void waitForExpectedPaths() throws IOException {
        clients.setAnnouncements(announcements.values());
        Map<String, Set<String>> expected = computeExpectedPaths();
        try {
            Polling.waitUntil("the expected paths", Namespace.TIMEOUT, () -> clients.readReceivedPaths().equals(expected));
        } catch (IOException timeout) {
            assertThat(clients.readReceivedPaths())
                    .as(lab.namespace.runScript("tail -n 20 *.log") + lab.readDiagnostics(List.of()))
                    .containsExactlyInAnyOrderEntriesOf(expected);
            throw timeout;
        }
    }

    @ParameterizedTest
    @MethodSource("listBirdKinds")
    void clientsGetEveryValidRouteAndNoLeak(RouterKind kind, @TempDir Path directory) throws Exception {
        startRouteServer(kind, directory);
        for (int step = 0; step < 4; step++) {
            for (int change = 0; change < 150; change++) {
                changeRoute();
            }
            if (step > 0) {
                clients.controlSession("restart", 0, Neighbor.SHIPPED.get(step - 1));
            }
            waitForExpectedPaths();
        }

        // The exemption is for one neighbor's route, so another's leak of that prefix stays denied.
        for (String prefix : List.of("10.1.0.0/24", "2001:db8:f::/48")) {
            exemptRoutes.add(createLeak(CUSTOMER, prefix));
            announceRoute(createLeak(CUSTOMER, prefix));
            announceRoute(createLeak(PEER, prefix));
            lab.runHopproof("enforcement exempt --as 64510 --neighbor 64502 --comment test --prefix " + prefix);
        }
        waitForExpectedPaths();
    }
}
