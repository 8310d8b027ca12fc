package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PROVIDER;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.Fact;
import org.hopproof.router.facts.LeakPattern;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.facts.RouteFilter.KeptRoute;
import org.hopproof.router.filters.FilterFormat;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** FRR must keep exactly the listed leaks while their number rises past that of one prefix list, and falls again. */
@Execution(ExecutionMode.CONCURRENT)
class FrrKeptRoutesTest {
    private static final int ROUTE_COUNT = 500;

    /** Each number has an IPv4 leak from the customer, and an IPv6 leak from the provider. */
    private static List<KeptRoute> createKeptRoutes(int number) {
        return List.of(
                new KeptRoute(new PrefixKey(4, 24, (0x0A0000L + number) << 40, 0), CUSTOMER.asn),
                new KeptRoute(new PrefixKey(6, 48, (0x20010DB81000L + number) << 16, 0), PROVIDER.asn));
    }

    @ParameterizedTest
    @EnumSource(names = {"FRR", "CURRENT_FRR"})
    void keepsExactlyTheListedRoutes(RouterKind kind, @TempDir Path directory) throws Exception {
        assumeTrue(
                Namespace.isSupported("ip", "bird", "/usr/lib/frr/bgpd")
                        && RouterKind.listAvailableKinds().contains(kind),
                "needs root, iproute2, bird2 and frr");
        try (Namespace router = new Namespace(Files.createDirectory(directory.resolve("router")));
                Neighbors neighbors = new Neighbors(Files.createDirectory(directory.resolve("neighbors")))) {
            neighbors.connectRouter(router);
            FrrRouter.startDaemons(router, kind, RouterLab.readShippedFile("filtering/frr.conf"));
            neighbors.start();
            List<Announcement> leaks = new ArrayList<>();
            for (int number = 0; number < ROUTE_COUNT; number++) {
                List<KeptRoute> routes = createKeptRoutes(number);
                leaks.add(new Announcement(0, CUSTOMER, routes.get(0).prefix().format(), "64502 1 2"));
                leaks.add(new Announcement(0, PROVIDER, routes.get(1).prefix().format(), "64503 3 1 2"));
            }
            neighbors.setAnnouncements(leaks);
            List<LeakPattern> patterns =
                    List.of(new LeakPattern(new Fact(2, 1), null), new LeakPattern(new Fact(2, 1), new Fact(3, 1)));
            String loaded = "";
            for (int[] range : new int[][] {{0, 10}, {5, 450}, {200, 500}, {0, 20}}) {
                List<KeptRoute> kept = IntStream.range(range[0], range[1])
                        .boxed()
                        .flatMap(number -> createKeptRoutes(number).stream())
                        .toList();
                String filter = FilterFormat.FRR.formatFilter(new RouteFilter(true, patterns, kept));
                assertThat(filter)
                        .as("FRR 8 needs quadratic time for a prefix list")
                        .doesNotContain("seq 257 ");
                router.writeFile(
                        "filter.frr", loaded.isEmpty() ? filter : FilterFormat.FRR.formatChange(loaded, filter));
                router.runScript(kind.formatCommand("vtysh -f filter.frr"));
                // The watcher loads the whole filter again after a mismatch.
                router.writeFile("filter.frr", filter);
                router.runScript(kind.formatCommand("vtysh -f filter.frr"));
                loaded = filter;
                Polling.waitUntil(
                        "the kept routes from " + range[0] + " to " + range[1],
                        Namespace.TIMEOUT,
                        () -> router.runScript(
                                        "{ ip route show proto bgp; ip -6 route show proto bgp; } | cut -d' ' -f1")
                                .lines()
                                .collect(Collectors.toSet())
                                .equals(kept.stream()
                                        .map(route -> route.prefix().format())
                                        .collect(Collectors.toSet())));
            }
            assertThat(router.runScript(kind.formatCommand("vtysh -c 'show running-config'")))
                    .doesNotContain("KEPT-");
        }
    }
}
