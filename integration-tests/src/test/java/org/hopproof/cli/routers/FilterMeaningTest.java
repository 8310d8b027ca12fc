package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.router.facts.Fact;
import org.hopproof.router.facts.LeakPattern;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.filters.FilterFormat;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loads seeded filters into the shipped configurations, with no node, and compares the installed routes with the definition
 * of a pattern. Paths have loops and prepends, and some ASNs begin or end with another.
 */
@Execution(ExecutionMode.CONCURRENT)
class FilterMeaningTest {
    private static final int[] ASNS = {1, 11, 12, 21, 112, 65_536, -94_967_296};
    private static final int ROUTE_COUNT = 1000;

    /** @param usesFacts whether BIRD's table has the facts, as if from RTR */
    record Mechanism(RouterKind kind, boolean usesFacts) {}

    private final Random random = new Random(Long.getLong("hopproof.seed", 1));

    private static List<Mechanism> listMechanisms() {
        List<Mechanism> mechanisms = new ArrayList<>();
        for (RouterKind kind : RouterKind.listAvailableKinds()) {
            mechanisms.add(new Mechanism(kind, false));
            if (kind == RouterKind.CURRENT_BIRD) {
                mechanisms.add(new Mechanism(kind, true));
            }
        }
        return mechanisms;
    }

    private Fact createFact() {
        int[] indices = random.ints(0, ASNS.length).distinct().limit(2).toArray();
        return new Fact(ASNS[indices[0]], ASNS[indices[1]]);
    }

    /** A table of facts also denies the pairs of them that no pattern has. */
    private static boolean isDenied(int[] path, boolean isFromProvider, RouteFilter filter, boolean usesFacts) {
        Set<Fact> facts = filter.collectFacts();
        for (int far = 1; far < path.length; far++) {
            Fact notUp = new Fact(path[far], path[far - 1]);
            if (!isFromProvider
                    && (usesFacts
                            ? facts.contains(notUp)
                            : filter.patterns().stream()
                                    .anyMatch(pattern -> pattern.notUp().equals(notUp)))) {
                return true;
            }
            for (int near = 1; near < far && isFromProvider; near++) {
                Fact notDown = new Fact(path[near - 1], path[near]);
                if (usesFacts
                        ? facts.contains(notUp) && facts.contains(notDown)
                        : filter.patterns().contains(new LeakPattern(notUp, notDown))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Every pattern of this test has two facts, so each record has the marker for providers' routes. */
    private static String formatFactTable(RouteFilter filter) {
        return filter.collectFacts().stream()
                .collect(Collectors.groupingBy(
                        fact -> Integer.toUnsignedString(fact.subject()),
                        Collectors.mapping(
                                fact -> Integer.toUnsignedString(fact.candidate()), Collectors.joining(", "))))
                .entrySet()
                .stream()
                .map(entry -> "route aspa " + entry.getKey() + " providers " + entry.getValue() + ", 4294967295;\n")
                .collect(Collectors.joining("", "protocol static facts { aspa { table hopproof_facts; };\n", "}\n"));
    }

    private static void loadFilter(Namespace router, Mechanism mechanism, RouteFilter filter) throws IOException {
        RouterKind kind = mechanism.kind;
        if (!kind.isBird()) {
            router.writeFile("filter.frr", FilterFormat.FRR.formatFilter(filter));
            router.runScript(kind.formatCommand("vtysh -f filter.frr"));
            return;
        }
        router.writeFile(
                "bird-rtr.conf",
                mechanism.usesFacts
                        ? RouterLab.readShippedFile("filtering/bird-rtr.conf") + formatFactTable(filter)
                        : FilterFormat.BIRD.formatFilter(filter));
        router.waitForOutput("birdc -s router.ctl configure", "Reconfigur");
    }

    private static void startRouter(Namespace router, RouterKind kind) throws IOException {
        if (!kind.isBird()) {
            FrrRouter.startDaemons(router, kind, RouterLab.readShippedFile("filtering/frr.conf"));
            return;
        }
        for (String name : List.of("filtering/bird.conf", "filtering/bird-hopproof.conf", "hopproof-tokens.conf")) {
            router.writeFile(name.replace("filtering/", ""), RouterLab.readShippedFile(name));
        }
        router.writeFile("bird-rtr.conf", FilterFormat.BIRD.formatFilter(RouteFilter.EMPTY));
        router.startProgram("bird", kind.formatCommand("bird -f -s router.ctl -c bird.conf"));
    }

    private static Set<String> readInstalledPrefixes(Namespace router) throws IOException {
        return router.runScript("ip route show root 10.0.0.0/8 | cut -d' ' -f1")
                .lines()
                .collect(Collectors.toSet());
    }

    @ParameterizedTest
    @MethodSource("listMechanisms")
    void deniesExactlyThePathsThatThePatternsProveToLeak(Mechanism mechanism, @TempDir Path directory)
            throws Exception {
        assumeTrue(Namespace.isSupported("ip", "bird", "/usr/lib/frr/bgpd"), "needs root, iproute2, bird2 and frr");
        try (Namespace router = new Namespace(directory);
                Neighbors neighbors = new Neighbors(Files.createDirectory(directory.resolve("neighbors")))) {
            neighbors.connectRouter(router);
            startRouter(router, mechanism.kind);
            neighbors.start();
            List<int[]> paths = new ArrayList<>();
            List<Announcement> routes = new ArrayList<>();
            for (int number = 0; number < ROUTE_COUNT; number++) {
                Neighbor neighbor = number % 4 == 0 ? Neighbor.PEER : Neighbor.PROVIDER;
                IntStream rest =
                        random.ints(1 + random.nextInt(8), 0, ASNS.length).map(index -> ASNS[index]);
                int[] path = IntStream.concat(IntStream.of(neighbor.asn), rest).toArray();
                paths.add(path);
                routes.add(new Announcement(
                        0,
                        neighbor,
                        "10.%d.%d.0/24".formatted(number >> 8, number & 0xFF),
                        IntStream.of(path).mapToObj(Integer::toUnsignedString).collect(Collectors.joining(" "))));
            }
            neighbors.setAnnouncements(routes);
            // The empty filters show that every route has arrived, and that a filter leaves nothing behind.
            for (int patternCount : new int[] {0, 60, 12, 0}) {
                Set<LeakPattern> patterns = new TreeSet<>();
                IntStream.range(0, patternCount)
                        .forEach(unused -> patterns.add(new LeakPattern(createFact(), createFact())));
                RouteFilter filter = new RouteFilter(true, List.copyOf(patterns), List.of());
                Set<String> expected = IntStream.range(0, ROUTE_COUNT)
                        .filter(number -> !isDenied(
                                paths.get(number),
                                routes.get(number).neighbor() == Neighbor.PROVIDER,
                                filter,
                                mechanism.usesFacts))
                        .mapToObj(number -> routes.get(number).prefix())
                        .collect(Collectors.toSet());
                assertThat(expected.size() < ROUTE_COUNT - 50).isEqualTo(patternCount > 0);
                loadFilter(router, mechanism, filter);
                try {
                    Polling.waitUntil(
                            "the expected routes",
                            Namespace.TIMEOUT,
                            () -> readInstalledPrefixes(router).equals(expected));
                } catch (IOException timeout) {
                    assertThat(readInstalledPrefixes(router))
                            .as(router.runScript("tail -n 20 *.log"))
                            .isEqualTo(expected);
                    throw timeout;
                }
            }
        }
    }

    /** Each host has one fact that the other lacks, and 10.0.N.0/24 leaks by that of host N. */
    @ParameterizedTest
    @CsvSource({
        "true, true, '', PEER",
        "false, false, '', PEER",
        "true, false, 10.0.2.0/24, PEER",
        "false, true, 10.0.1.0/24, PEER",
        "true, false, 10.0.2.0/24, PROVIDER",
        "false, true, 10.0.1.0/24, PROVIDER"
    })
    void birdIgnoresTheFactsOfAStaleHostWhileTheOtherIsFresh(
            boolean isFirstFresh,
            boolean isStandbyFresh,
            String installedLeak,
            Neighbor neighbor,
            @TempDir Path directory)
            throws Exception {
        RouterKind kind = RouterKind.CURRENT_BIRD;
        assumeTrue(
                Namespace.isSupported("ip", "bird")
                        && RouterKind.listAvailableKinds().contains(kind),
                "needs BIRD 3");
        String table = "protocol static { aspa { table hopproof_%s; }; route aspa %d providers 9, 4294967295;"
                + " route aspa 64503 providers 9, 4294967295; %s }\n";
        String marker = "route aspa 4294967295 providers 0, 4294967295;";
        try (Namespace router = new Namespace(directory);
                Neighbors neighbors = new Neighbors(Files.createDirectory(directory.resolve("neighbors")))) {
            neighbors.connectRouter(router);
            startRouter(router, kind);
            neighbors.start();
            neighbors.setAnnouncements(IntStream.range(0, 3)
                    .mapToObj(number ->
                            new Announcement(0, neighbor, "10.0." + number + ".0/24", neighbor.asn + " 9 1" + number))
                    .toList());
            Polling.waitUntil(
                    "all routes",
                    Namespace.TIMEOUT,
                    () -> readInstalledPrefixes(router).size() == 3);
            router.writeFile(
                    "bird-rtr.conf",
                    RouterLab.readShippedFile("filtering/bird-rtr.conf")
                            + table.formatted("facts", 11, isFirstFresh ? marker : "")
                            + table.formatted("standby_facts", 12, isStandbyFresh ? marker : ""));
            router.waitForOutput("birdc -s router.ctl configure", "Reconfigur");
            Set<String> expected =
                    installedLeak.isEmpty() ? Set.of("10.0.0.0/24") : Set.of("10.0.0.0/24", installedLeak);
            Polling.waitUntil(
                    "the routes " + expected,
                    Namespace.TIMEOUT,
                    () -> readInstalledPrefixes(router).equals(expected));
        }
    }

    /** Both hosts have the fact of the leaks, and only the standby keeps 10.0.1.0/24. */
    @ParameterizedTest
    @CsvSource({"true, 2", "false, 1"})
    void birdIgnoresTheKeptRoutesOfAStaleHostWhileTheOtherIsFresh(
            boolean isStandbyFresh, int expectedRouteCount, @TempDir Path directory) throws Exception {
        RouterKind kind = RouterKind.CURRENT_BIRD;
        assumeTrue(
                Namespace.isSupported("ip", "bird")
                        && RouterKind.listAvailableKinds().contains(kind),
                "needs BIRD 3");
        String table = "protocol static { aspa { table hopproof_%s; }; route aspa 11 providers 64501; %s }\n";
        String marker = "route aspa 4294967295 providers 0, 4294967295;";
        try (Namespace router = new Namespace(directory);
                Neighbors neighbors = new Neighbors(Files.createDirectory(directory.resolve("neighbors")))) {
            neighbors.connectRouter(router);
            startRouter(router, kind);
            neighbors.start();
            neighbors.setAnnouncements(List.of(
                    new Announcement(0, Neighbor.PEER, "10.0.0.0/24", "64501 10"),
                    new Announcement(0, Neighbor.PEER, "10.0.1.0/24", "64501 11"),
                    new Announcement(0, Neighbor.PEER, "10.0.2.0/24", "64501 11")));
            Polling.waitUntil(
                    "all routes",
                    Namespace.TIMEOUT,
                    () -> readInstalledPrefixes(router).size() == 3);
            router.writeFile(
                    "bird-rtr.conf",
                    RouterLab.readShippedFile("filtering/bird-rtr.conf")
                            + "protocol static { roa4 { table hopproof_kept4; }; route 10.0.1.0/24 max 24 as 64501; }\n"
                            + table.formatted("facts", marker)
                            + table.formatted("standby_facts", isStandbyFresh ? marker : ""));
            router.waitForOutput("birdc -s router.ctl configure", "Reconfigur");
            Polling.waitUntil(
                    expectedRouteCount + " routes",
                    Namespace.TIMEOUT,
                    () -> readInstalledPrefixes(router).size() == expectedRouteCount);
        }
    }
}
