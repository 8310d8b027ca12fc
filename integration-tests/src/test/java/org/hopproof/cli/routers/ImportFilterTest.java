package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.hopproof.lab.cluster.Polling;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs shipped configurations, unchanged, through {@link SeededRoutes}. The neighbors must get what a router that never had
 * the leaks would send. A route server has AS64501 with second-best routes, AS64502 with ADD-PATH, and AS64503.
 */
@Execution(ExecutionMode.CONCURRENT)
class ImportFilterTest {
    enum Router {
        BIRD_ROUTE_SERVER,
        CURRENT_BIRD_ROUTE_SERVER,
        AROUTESERVER_HOOKS,
        OPENBGPD_ROUTE_SERVER,
        OPENBGPD_EDGE,
        CURRENT_BIRD_EDGE,
        CURRENT_FRR_EDGE;

        boolean isEdge() {
            return name().endsWith("_EDGE");
        }
    }

    private final SeededRoutes routes = new SeededRoutes();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private Router router;
    private RouterLab lab;
    private Namespace machine;
    private Neighbors neighbors;
    private String watcherPid = "";

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    private void startRouter(Path directory) throws Exception {
        boolean isOpenBgpd = router == Router.OPENBGPD_ROUTE_SERVER || router == Router.OPENBGPD_EDGE;
        RouterKind kind = router == Router.BIRD_ROUTE_SERVER ? RouterKind.BIRD : RouterKind.CURRENT_BIRD;
        assumeTrue(
                isOpenBgpd
                        ? Namespace.isSupported("bgpctl")
                        : RouterKind.listAvailableKinds().contains(kind),
                "the router is not installed");
        lab = new RouterLab(directory, "--hosts 1" + RouterLab.FILTERING_OPTIONS);
        resources.push(lab);
        machine = lab.namespace;
        if (isOpenBgpd || router == Router.CURRENT_FRR_EDGE) {
            machine = new Namespace(Files.createDirectory(directory.resolve("router")));
            resources.push(machine);
        }
        neighbors = new Neighbors(Files.createDirectory(directory.resolve("neighbors")));
        resources.push(neighbors);
        neighbors.areRouteServerClients = true;
        neighbors.connectRouter(machine);
        neighbors.start();
        if (isOpenBgpd) {
            startOpenBgpd(router == Router.OPENBGPD_EDGE ? "openbgpd.conf" : "openbgpd-route-server.conf");
        } else if (router == Router.CURRENT_FRR_EDGE) {
            startFrr();
        } else {
            startBird(kind);
        }
    }

    private void startBird(RouterKind kind) throws IOException {
        machine.writeFile("bird-hopproof.conf", RouterLab.readShippedFile("filtering/bird-hopproof.conf"));
        machine.writeFile("header.local", RouterLab.readShippedFile("filtering/arouteserver/header.local"));
        machine.writeFile(
                "bird.conf",
                router == Router.AROUTESERVER_HOOKS
                        ? RouterLab.readResource("hook-caller.conf")
                        : RouterLab.readShippedFile(
                                router.isEdge() ? "filtering/bird.conf" : "filtering/bird-route-server.conf"));
        machine.writeFile("hopproof-tokens.conf", Files.readString(lab.getTokenFile("bird")));
        BirdRouter.startFiltering(
                lab,
                machine,
                kind,
                "127.0.0.1",
                () -> machine.startProgram("bird", kind.formatCommand("bird -f -s router.ctl -c bird.conf")));
    }

    private void startFrr() throws IOException {
        String address = lab.connectRouter(machine, 0);
        RouterKind kind = RouterKind.CURRENT_FRR;
        FrrRouter.startDaemons(
                machine,
                kind,
                Files.readString(lab.getTokenFile("frr")) + RouterLab.readShippedFile("filtering/frr.conf"));
        watcherPid = lab.startFilterWatcher(machine, address, "frr", kind.formatCommand("vtysh -f /dev/stdin"));
    }

    /** The included files are in the test's directory instead of /etc/bgpd. */
    private void startOpenBgpd(String name) throws IOException {
        String address = lab.connectRouter(machine, 0);
        machine.writeFile(
                "bgpd.conf", RouterLab.readShippedFile("filtering/" + name).replace("/etc/bgpd/", ""));
        machine.writeFile("hopproof-tokens.conf", lab.runHopproof("tokens export --as 64510 --format openbgpd"));
        machine.writeFile("hopproof-filter.conf", lab.runHopproof("enforcement filters --format openbgpd --empty"));
        machine.runScript(
                "mount -t tmpfs none /run; mkdir /run/openbgpd; chmod 600 *.conf; /usr/sbin/bgpd -n -f bgpd.conf");
        machine.startProgram("bgpd", "/usr/sbin/bgpd -d -f bgpd.conf");
        machine.waitForOutput("bgpctl show", "hopproof");
        lab.startFilterWatcher(machine, address, "openbgpd", "cat >hopproof-filter.conf; bgpctl reload");
    }

    /** Among equal routes the lowest router id wins, which is the first neighbor's. Each drops a path with its own ASN. */
    private Map<String, Set<String>> computeExpectedPaths() {
        Map<String, Set<String>> paths = new TreeMap<>();
        for (List<Announcement> usableRoutes : routes.listUsableRoutes()) {
            for (Neighbor receiver : Neighbor.SHIPPED) {
                selectRoutes(usableRoutes, receiver).stream()
                        .filter(route -> !route.path().contains("" + receiver.asn))
                        .forEach(route -> paths.computeIfAbsent(
                                        route.prefix() + " to " + receiver.getLinkName(0), key -> new TreeSet<>())
                                .add((router.isEdge() ? "64510 " : "") + route.path()));
            }
        }
        return paths;
    }

    private List<Announcement> selectRoutes(List<Announcement> usableRoutes, Neighbor receiver) {
        if (router.isEdge()) {
            return usableRoutes.stream()
                    .max(Comparator.comparingInt(route -> route.neighbor().localPreference))
                    .filter(route -> receiver == CUSTOMER || route.neighbor() == CUSTOMER)
                    .stream()
                    .toList();
        }
        // BIRD's "secondary" also skips the receiver's own route.
        return usableRoutes.stream()
                .filter(route -> router == Router.OPENBGPD_ROUTE_SERVER || receiver != PEER || route.neighbor() != PEER)
                .limit(receiver == CUSTOMER ? usableRoutes.size() : 1)
                .toList();
    }

    private void waitForExpectedPaths() throws IOException {
        neighbors.setAnnouncements(routes.getAnnouncements());
        Map<String, Set<String>> expected = computeExpectedPaths();
        try {
            Polling.waitUntil(
                    "the expected paths",
                    Namespace.TIMEOUT,
                    () -> neighbors.readReceivedPaths().equals(expected));
        } catch (IOException timeout) {
            assertThat(neighbors.readReceivedPaths())
                    .as(machine.runScript("tail -n 20 *.log") + lab.readDiagnostics(List.of()))
                    .containsExactlyInAnyOrderEntriesOf(expected);
            throw timeout;
        }
    }

    @ParameterizedTest
    @EnumSource
    void neighborsGetEveryValidRouteAndNoLeak(Router selectedRouter, @TempDir Path directory) throws Exception {
        router = selectedRouter;
        startRouter(directory);
        for (int step = 0; step < 4; step++) {
            routes.changeRoutes();
            if (step > 0) {
                neighbors.controlSession("restart", 0, Neighbor.SHIPPED.get(step - 1));
            }
            waitForExpectedPaths();
        }
        checkLimit();
        lab.runHopproof(routes.addExemptLeak("10.1.0.0/24"));
        lab.runHopproof(routes.addExemptLeak("2001:db8:f::/48"));
        waitForExpectedPaths();
        lab.waitForActions(Map.of("rejected", routes.countDeniedLeaks(), "exempt", 2L));
        if (router.isEdge()) {
            assertThat(neighbors.readReceivedRoutes().values())
                    .allMatch(attributes ->
                            BorderNetwork.TOKEN.matcher(attributes).results().count() == 4)
                    .noneMatch(attributes -> attributes.matches(".*\\(64510, (79|92)\\d\\d,.*"));
        }
        if (router == Router.CURRENT_FRR_EDGE) {
            machine.stopProgram(watcherPid, "TERM");
            lab.waitForActions(Map.of("still_in_use", routes.countDeniedLeaks(), "exempt", 2L));
            assertThat(lab.runHopproof("status --as 64510"))
                    .contains("still accepts " + routes.countDeniedLeaks() + " leaks");
        }
    }

    /** Past the limit, an edge router keeps exactly the leaks of the prefixes that have no other route. */
    private void checkLimit() throws IOException {
        lab.runHopproof("enforcement limit 0 --as 64510");
        if (router.isEdge()) {
            long unroutedCount = routes.countUnroutedLeaks();
            lab.waitForActions(
                    Map.of("over_limit", unroutedCount, "rejected", routes.countDeniedLeaks() - unroutedCount));
            Set<String> prefixes =
                    routes.getAnnouncements().stream().map(Announcement::prefix).collect(Collectors.toSet());
            Polling.waitUntil(
                    "every prefix at a neighbor",
                    Namespace.TIMEOUT,
                    () -> neighbors.readReceivedPaths().keySet().stream()
                            .map(key -> key.split(" ", 2)[0])
                            .collect(Collectors.toSet())
                            .equals(prefixes));
            lab.runHopproof("enforcement limit --as 64510");
        }
    }
}
