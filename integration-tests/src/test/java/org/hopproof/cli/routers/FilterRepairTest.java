package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.core.Labels;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.router.facts.Fact;
import org.hopproof.router.facts.LeakPattern;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.filters.FilterFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A router with the shipped files must return to the filter for its mode, and the node must report it until it has. */
@Execution(ExecutionMode.CONCURRENT)
class FilterRepairTest {
    private static final String LEAKED_PREFIX = "10.1.0.0/24";
    private static final String VALID_PREFIX = "10.2.0.0/24";

    /** It denies the valid route, and not the leak. */
    private static final RouteFilter OUTDATED_FILTER =
            new RouteFilter(true, List.of(new LeakPattern(new Fact(64520, 64502), null)), List.of());

    private static final String RELOAD_BIRD = "birdc -s router.ctl configure";

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private RouterLab lab;
    private Neighbors neighbors;

    @TempDir
    private Path directory;

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    private void startLab() throws Exception {
        lab = new RouterLab(directory, "--hosts 1" + RouterLab.FILTERING_OPTIONS);
        resources.push(lab);
    }

    private void startNeighbors(Namespace router) throws IOException {
        neighbors = new Neighbors(Files.createDirectory(directory.resolve("neighbors")));
        resources.push(neighbors);
        neighbors.connectRouter(router);
        neighbors.start();
        neighbors.setAnnouncements(List.of(
                new Announcement(0, CUSTOMER, LEAKED_PREFIX, "64502 64501 64520"),
                new Announcement(0, CUSTOMER, VALID_PREFIX, "64502 64520")));
    }

    /** BIRD shares the lab's namespace, whose kernel selects 127.0.0.1 as the source toward the node. */
    private void startBird(RouterKind kind, String address, String filter) throws IOException {
        Namespace router = lab.namespace;
        startNeighbors(router);
        router.writeFile("bird-hopproof.conf", RouterLab.readShippedFile("filtering/bird-hopproof.conf"));
        router.writeFile("bird-rtr.conf", filter);
        router.writeFile("hopproof-tokens.conf", Files.readString(lab.getTokenFile("bird")));
        router.writeFile(
                "bird.conf",
                RouterLab.readShippedFile("filtering/bird.conf").replace("ROUTER = 127.0.0.1", "ROUTER = " + address));
        router.startProgram("bird", kind.formatCommand("bird -f -s router.ctl -c bird.conf"));
        router.waitForOutput("birdc -s router.ctl show status", "up and running");
    }

    private void waitForPrefixes(String... expectedPrefixes) throws IOException {
        Polling.waitUntil(
                "the prefixes " + List.of(expectedPrefixes) + " at the neighbors",
                Namespace.TIMEOUT,
                () -> neighbors.readReceivedPaths().keySet().stream()
                        .map(key -> key.split(" ", 2)[0])
                        .collect(Collectors.toSet())
                        .equals(Set.of(expectedPrefixes)));
    }

    private void waitForWarning(String text) throws IOException {
        Polling.waitUntil(
                "the warning '" + text + "'",
                Namespace.TIMEOUT,
                () -> lab.runHopproof("status --as 64510").contains(text));
    }

    /** The loader reports success for every load, and ignores it while the file "ignore" exists. */
    private void checkRepair(Namespace router, String address, FilterFormat format, String loadCommand)
            throws IOException {
        lab.startFilterWatcher(
                router, address, Labels.format(format), "if [ -e ignore ]; then exit; fi; " + loadCommand);
        lab.waitForActions(Map.of("rejected", 1L));
        waitForPrefixes(VALID_PREFIX);

        router.writeFile("outdated.conf", format.formatFilter(OUTDATED_FILTER));
        router.runScript("touch ignore; { " + loadCommand + "; } <outdated.conf");
        waitForPrefixes(LEAKED_PREFIX);
        waitForWarning("denies 1 routes that its import filter should accept");
        router.waitForOutput("cat watcher.log", "routes of the router differ from its filter");
        router.runScript("rm ignore");
        waitForPrefixes(VALID_PREFIX);
    }

    @Test
    void frrLosesAnOutdatedFilter() throws Exception {
        startLab();
        Namespace router = new Namespace(Files.createDirectory(directory.resolve("router")));
        resources.push(router);
        startNeighbors(router);
        String address = lab.connectRouter(router, 0);
        RouterKind kind = RouterKind.CURRENT_FRR;
        assumeTrue(RouterKind.listAvailableKinds().contains(kind), "the router is not installed");
        FrrRouter.startDaemons(
                router,
                kind,
                Files.readString(lab.getTokenFile("frr")) + RouterLab.readShippedFile("filtering/frr.conf"));
        checkRepair(router, address, FilterFormat.FRR, kind.formatCommand("vtysh -f /dev/stdin"));
    }

    @Test
    void birdLosesAnOutdatedFilter() throws Exception {
        startLab();
        startBird(RouterKind.BIRD, "127.0.0.1", FilterFormat.BIRD.formatFilter(RouteFilter.EMPTY));
        checkRepair(lab.namespace, "127.0.0.1", FilterFormat.BIRD, "cat >bird-rtr.conf; " + RELOAD_BIRD);
    }

    @Test
    void theModeOfTheRoutersAddressAppliesOverRtr() throws Exception {
        assumeTrue(RouterKind.listAvailableKinds().contains(RouterKind.CURRENT_BIRD), "the router is not installed");
        startLab();
        lab.namespace.runScript("ip address add 192.0.2.10/32 dev lo");
        startBird(RouterKind.CURRENT_BIRD, "192.0.2.10", RouterLab.readShippedFile("filtering/bird-rtr.conf"));
        lab.waitForActions(Map.of("rejected", 1L));
        lab.runHopproof("enforcement mode report-only --router 192.0.2.10 --as 64510");
        waitForPrefixes(LEAKED_PREFIX, VALID_PREFIX);
        lab.waitForActions(Map.of("would_reject", 1L));
    }

    /** Returns the arguments of a command of the shipped unit, with {@code options} as its variable. */
    private static String readUnitCommand(String key, String options) throws IOException {
        String start = key + "=/opt/hopproof/bin/hopproof ";
        Path unit = Path.of(System.getProperty("hopproof.root"), "packaging/systemd/hopproof-filter@.service");
        List<String> lines = Files.readAllLines(unit).stream()
                .filter(line -> line.startsWith(start))
                .toList();
        assertThat(lines).hasSize(1);
        return lines.get(0).substring(start.length()).replace("$OPTIONS", options);
    }

    @Test
    void theUnitFollowsANewCredentialAndEmptiesTheFilterOfAKilledWatcher() throws Exception {
        startLab();
        startBird(RouterKind.BIRD, "127.0.0.1", FilterFormat.BIRD.formatFilter(RouteFilter.EMPTY));
        ClientProfile profile = Lab.open(directory.resolve("lab")).getProfile(64510);
        new ClientProfile(
                        profile.asn(),
                        profile.streamAddress(),
                        profile.httpAddress(),
                        profile.hostFingerprint(),
                        "revoked")
                .save(directory.resolve("router.toml"));
        String options = "--format bird --profile router.toml --output '%s' --exec '%s'"
                .formatted(directory.resolve("bird-rtr.conf"), RELOAD_BIRD);
        String watcherPid = RouterLab.runCommand(
                        lab.namespace,
                        readUnitCommand("ExecStart", options) + " >watcher.log 2>&1 </dev/null 3>&- & echo $!")
                .strip();
        lab.namespace.waitForOutput("cat watcher.log", "refuses its credential");
        profile.save(directory.resolve("router.toml"));
        lab.namespace.waitForOutput("cat watcher.log", "Reconfigur");
        lab.waitForActions(Map.of("rejected", 1L));

        lab.namespace.stopProgram(watcherPid, "KILL");
        RouterLab.runCommand(lab.namespace, readUnitCommand("ExecStopPost", options));
        waitForPrefixes(LEAKED_PREFIX, VALID_PREFIX);
    }

    @Test
    void aRestartedNodeReportsAMissingWatcherAndExpiredTokens() throws Exception {
        // An RTR listener would follow the filter too.
        lab = new RouterLab(directory, "--hosts 1");
        resources.push(lab);
        startBird(RouterKind.BIRD, "127.0.0.1", FilterFormat.BIRD.formatFilter(RouteFilter.EMPTY));
        String watcherPid =
                lab.startFilterWatcher(lab.namespace, "127.0.0.1", "bird", "cat >bird-rtr.conf; " + RELOAD_BIRD);
        lab.waitForActions(Map.of("rejected", 1L));
        lab.namespace.waitForOutput("find lab -name 'filter-watcher-*'", "64510");
        lab.namespace.stopProgram(watcherPid, "TERM");
        lab.runHopproof("lab restart " + lab.findHostNames(64510).get(0));
        waitForWarning("still accepts 1 leaks");

        assertThat(lab.runHopproof("status --as 64510")).doesNotContain("link token");
        lab.runHopproof("tokens rotate --overlap 1s --as 64510");
        waitForWarning("2 routes of the router at 127.0.0.1 lack this network's link token");
    }
}
