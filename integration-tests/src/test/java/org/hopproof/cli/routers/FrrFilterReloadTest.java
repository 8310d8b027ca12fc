package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PROVIDER;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.KnownIssue;
import org.hopproof.router.facts.Fact;
import org.hopproof.router.facts.LeakPattern;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.filters.FilterFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A customer announces and withdraws a better route while FRR checks a provider's table against a new filter. */
@Execution(ExecutionMode.CONCURRENT)
class FrrFilterReloadTest {
    /** A soft reconfiguration reads updates after each 25,000 routes. */
    private static final int ROUTE_COUNT = 55_000;

    private static final int PATTERN_COUNT = 2_000;

    /** The last prefix of the table, so it is checked last. */
    private static final String PREFIX = "100.0.0.0/24";

    @ParameterizedTest
    @EnumSource(names = {"FRR", "CURRENT_FRR"})
    void selectsRoutesThatChangeDuringAReload(RouterKind kind, @TempDir Path directory) throws Exception {
        checkSelection(kind, directory, "", Namespace.TIMEOUT);
    }

    @Test
    @KnownIssue
    void selectsRoutesThatChangeDuringASoftReconfiguration(@TempDir Path directory) throws Exception {
        checkSelection(RouterKind.CURRENT_FRR, directory, """
                router bgp 64510
                 address-family ipv4 unicast
                  neighbor 198.51.100.9 soft-reconfiguration inbound
                 exit-address-family
                exit
                """, Duration.ofSeconds(15));
    }

    private static void checkSelection(RouterKind kind, Path directory, String furtherConfig, Duration timeout)
            throws Exception {
        assumeTrue(
                Namespace.isSupported("ip", "bird", "/usr/lib/frr/bgpd")
                        && RouterKind.listAvailableKinds().contains(kind),
                "needs root, iproute2, bird2 and frr");
        try (Namespace router = new Namespace(Files.createDirectory(directory.resolve("router")));
                Neighbors neighbors = new Neighbors(Files.createDirectory(directory.resolve("neighbors")))) {
            neighbors.connectRouter(router);
            FrrRouter.startDaemons(router, kind, RouterLab.readShippedFile("filtering/frr.conf") + furtherConfig);
            neighbors.start();
            neighbors.setAnnouncements(createAnnouncements());
            router.waitForOutput("ip route | grep -c 'proto bgp'", "^" + (ROUTE_COUNT + 1) + "\n");
            router.waitForOutput("ip route show " + PREFIX, CUSTOMER.getLinkName(0));
            router.writeFile("filter.frr", formatFilter());
            for (Neighbor expectedNeighbor : List.of(PROVIDER, CUSTOMER)) {
                // FRR begins the check 1 s after the load. A change at another time must be selected too.
                router.runScript(kind.formatCommand("vtysh -f filter.frr") + "; sleep 1.1");
                neighbors.controlRoutes(expectedNeighbor == CUSTOMER ? "enable" : "disable", 0, CUSTOMER);
                waitForKernelRoute(router, kind, expectedNeighbor, timeout);
            }
        }
    }

    private static List<Announcement> createAnnouncements() {
        List<Announcement> announcements = new ArrayList<>();
        for (int number = 0; number < ROUTE_COUNT; number++) {
            String prefix = "10.%d.%d.0/24".formatted(number >> 8, number & 0xFF);
            announcements.add(new Announcement(0, PROVIDER, prefix, "64503 100001 100002"));
        }
        announcements.add(new Announcement(0, PROVIDER, PREFIX, "64503 64520"));
        announcements.add(new Announcement(0, CUSTOMER, PREFIX, "64502 64520"));
        return announcements;
    }

    /** It denies none of the routes. */
    private static String formatFilter() {
        List<LeakPattern> patterns = IntStream.range(200_000, 200_000 + PATTERN_COUNT)
                .mapToObj(asn -> new LeakPattern(new Fact(asn, 2 * asn), new Fact(3 * asn, 4 * asn)))
                .toList();
        return FilterFormat.FRR.formatFilter(new RouteFilter(true, patterns, List.of()));
    }

    private static void waitForKernelRoute(Namespace router, RouterKind kind, Neighbor neighbor, Duration timeout)
            throws IOException {
        String query = "ip route show " + PREFIX;
        String linkName = neighbor.getLinkName(0);
        try {
            Polling.waitUntil(
                    "the route over " + linkName,
                    timeout,
                    () -> router.runScript(query).contains(linkName));
        } catch (IOException e) {
            assertThat(router.runScript(query))
                    .as(router.runScript(kind.formatCommand("vtysh -c 'show bgp ipv4 unicast " + PREFIX + "'")))
                    .contains(linkName);
            throw e;
        }
    }
}
