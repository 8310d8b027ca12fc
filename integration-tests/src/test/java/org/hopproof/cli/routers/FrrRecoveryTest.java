package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.hopproof.lab.cluster.Polling;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Forces the orders of events in which FRR's defaults leave wrong routes, which otherwise need an overloaded router. */
@ResourceLock("FrrRecoveryTest")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FrrRecoveryTest extends BorderNetworkTestBase {
    @BeforeAll
    void startNetworks(@TempDir Path directory) throws Exception {
        startNetworks(
                directory,
                "--hosts 1",
                new NetworkSpec(NetworkSpec.Source.SHIPPED, Topology.FULL_MESH, false, true),
                RouterKind.listAvailableKinds().stream()
                        .filter(kind -> !kind.isBird())
                        .toList());
    }

    /** Router 0 selects a leak of router 1, which withdraws it before router 0 has sent anything or got a copy. */
    @Test
    void announcesARouteThatIsSelectedAgainWhileItsWithdrawalIsQueued() throws IOException {
        lab.runHopproof("enforcement mode report-only --as 64510");
        // FRR otherwise sends all routes again 5 s after it has loaded the route maps.
        configureRouter(0, "bgp route-map delay-timer 0");
        List<String> prefixes = announceValidRoutes();
        checkRoutes();
        configureRouter(0, "router bgp 64510", "neighbor INTERNAL advertisement-interval 15");

        // These routes start the interval's timer, and are sent after the queued withdrawals.
        expected.clear();
        List<String> markers = createPrefixes();
        announce(markers, 0, PEER, "64501 64500");
        checkForwardingLink(markers, PEER.getLinkName(0));
        announce(prefixes, 1, CUSTOMER, LEAK);
        checkForwardingLink(prefixes, "internal");
        Parallel.runForEach(
                networks,
                network -> lab.runHopproof(
                        "enforcement mode enforce --as 64510 --router " + network.routers.get(1).managementAddress));
        checkForwardingLink(prefixes, PEER.getLinkName(0));

        lab.runHopproof("enforcement mode enforce --as 64510");
        expectRoute(markers, PEER, "64501 64500");
        waitForExpectedState();
        // The node's copy at router 1 would hide a lost original for 2 s.
        announcements.removeIf(route -> route.path().equals(LEAK));
        sendAnnouncements();
        for (BorderNetwork network : networks) {
            BorderRouter router = network.routers.get(1);
            router.namespace.waitForOutput(
                    router.getNodeRouteQuery(false) + BorderRouter.formatLineFilter(prefixes) + " --count", "^0");
        }
        expectRoute(prefixes, PEER, "64501 64500");
        waitForExpectedState();
    }

    @Test
    void announcesAnAsSetAggregateThatCoversARejectedPrefix() throws IOException {
        checkAggregatesWithRejection("10.200", "2001:db8:f0", "HOPPROOF-AGGREGATE");
    }

    @Test
    void announcesAnAsSetAggregateWhoseOwnMapReplacesItsLargeCommunities() throws IOException {
        configureRouter(0, "route-map OWN-AGGREGATE permit 10", "set large-community 64510:9234:3", "on-match next");
        configureRouter(0, "route-map OWN-AGGREGATE permit 20", "call HOPPROOF-AGGREGATE");
        checkAggregatesWithRejection("10.203", "2001:db8:c0", "OWN-AGGREGATE");
    }

    /** {@code ipv4Start} and {@code ipv6Start} are the first 16 and 40 bits of the aggregates. */
    private void checkAggregatesWithRejection(String ipv4Start, String ipv6Start, String mapName) throws IOException {
        List<String> aggregates = List.of(ipv4Start + ".0.0/16", ipv6Start + "00::/40");
        configureAggregates(aggregates, "as-set route-map " + mapName);
        List<String> validPrefixes = List.of(ipv4Start + ".1.0/24", ipv6Start + "01::/48");
        List<String> leakedPrefixes = List.of(ipv4Start + ".2.0/24", ipv6Start + "02::/48");
        announce(validPrefixes, 0, PEER, "64501 64500");
        expectRoute(validPrefixes, PEER, "64501 64500");
        checkRoutes();
        announce(leakedPrefixes, 0, CUSTOMER, LEAK);
        sendAnnouncements();
        waitForNodeRoutes(leakedPrefixes);
        expectNoRoute(leakedPrefixes);
        waitForExpectedState();

        // Router 1 sends the node this leak after the aggregates, so a rejection of those would already have arrived.
        List<String> markers = createPrefixes();
        announce(markers, 1, CUSTOMER, LEAK);
        sendAnnouncements();
        for (BorderNetwork network : networks) {
            network.waitForNodeRoutes(1, false, markers);
        }
        expectAggregates(aggregates);
        waitForExpectedState();
    }

    @Test
    void announcesAnAsSetAggregateWithoutItsRouteMapAndKeepsTheLeaksInside() throws IOException {
        List<String> aggregates = List.of("10.201.0.0/16", "2001:db8:e000::/40");
        configureRouter(0, "ip prefix-list AGGREGATED permit " + aggregates.get(0) + " le 32");
        configureRouter(
                0,
                "route-map TO-CUSTOMER permit 5",
                "match ip address prefix-list AGGREGATED",
                "set tag 5",
                "on-match next");
        configureAggregates(aggregates, "as-set");
        List<String> validPrefixes = List.of("10.201.1.0/24", "2001:db8:e001::/48");
        List<String> leakedPrefixes = List.of("10.201.2.0/24", "2001:db8:e002::/48");
        announce(validPrefixes, 0, PEER, "64501 64500");
        announce(leakedPrefixes, 0, CUSTOMER, LEAK);
        sendAnnouncements();
        waitForActions(leakedPrefixes, 0, "would_reject");
        waitForWarning("HOPPROOF-AGGREGATE", true);
        waitForWarning("before setting local-AS", true);
        // Router 1 sends the node these leaks after the aggregates, so a rejection of those would already have arrived.
        waitForActions(leakedPrefixes, 1, "rejected");
        expectAggregates(aggregates);
        for (String prefix : leakedPrefixes) {
            expected.put(prefix + " at 0", CUSTOMER.getLinkName(0));
        }
        waitForExpectedState();

        configureAggregates(aggregates, "as-set route-map HOPPROOF-AGGREGATE");
        expectNoRoute(leakedPrefixes);
        waitForExpectedState();
        waitForWarning("HOPPROOF-AGGREGATE", false);
    }

    /** The session that receives the aggregates adds no export token. */
    @Test
    void announcesAnAsSetAggregateWithoutTheLinkTokensOfItsRoutes() throws IOException {
        List<String> aggregates = List.of("10.204.0.0/16", "2001:db8:b000::/40");
        configureAggregates(aggregates, "as-set");
        try {
            announce(
                    List.of("10.204.1.0/24", "2001:db8:b001::/48"),
                    0,
                    PEER,
                    "64501 64500",
                    "bgp_large_community.add((64501, 0xE9000000, 1));");
            announce(List.of("10.204.2.0/24", "2001:db8:b002::/48"), 0, CUSTOMER, "64502");
            expectAggregates(aggregates);
            checkRoutes();
            for (BorderNetwork network : networks) {
                Polling.waitUntil("aggregates without a link token", Namespace.TIMEOUT, () -> {
                    Map<String, String> routes = network.neighbors.readReceivedRoutes();
                    return expected.keySet().stream()
                            .filter(key -> key.contains(" to "))
                            .allMatch(key -> expected.get(key).equals(routes.get(key)));
                });
            }
        } finally {
            configureAggregates(aggregates, "as-set route-map HOPPROOF-AGGREGATE");
        }
        // With the map, its communities do not grow with the number of neighbors.
        for (BorderNetwork network : networks) {
            FrrRouter router = (FrrRouter) network.routers.get(0);
            router.namespace.waitForOutput(
                    router.formatShellScript("show bgp ipv4 unicast " + aggregates.get(0)),
                    "Large Community: 64510:7909:7 64510:9234:3 64510:9234:4\n");
        }
    }

    /** The sessions to router 1 and to the node call the same map, which deletes the tokens of an originated route. */
    @Test
    void sendsAnAggregateWithoutAnAsSetOverIbgpWithoutLinkTokens() throws IOException {
        checkAggregateLacksTokens("10.205", "as-set");
    }

    @Test
    void sendsAnAggregateWithAnEmptyPathOverIbgpWithoutLinkTokens() throws IOException {
        configureRouter(0, "route-map EMPTY-PATH permit 10", "set as-path exclude 64501 64500");
        checkAggregateLacksTokens("10.206", "as-set route-map EMPTY-PATH");
    }

    /** {@code ipv4Start} is the first 16 bits of the aggregate. */
    private void checkAggregateLacksTokens(String ipv4Start, String options) throws IOException {
        String aggregate = ipv4Start + ".0.0/16";
        announce(
                List.of(ipv4Start + ".1.0/24"),
                0,
                PEER,
                "64501 64500",
                "bgp_large_community.add((64501, 0xE9000000, 1));");
        configureAggregates(List.of(aggregate), options);
        try {
            expected.put(aggregate + " at 1", "internal");
            checkRoutes();
            for (BorderNetwork network : networks) {
                FrrRouter router = (FrrRouter) network.routers.get(1);
                assertThat(router.namespace.runScript(router.formatShellScript("show bgp ipv4 unicast " + aggregate)))
                        .contains("64510:9234:4")
                        .doesNotContain("64501:3909091328:1");
            }
        } finally {
            configureRouter(0, "router bgp 64510", "address-family ipv4 unicast", "no aggregate-address " + aggregate);
        }
    }

    /** The route inside it has a forged mark of a rejection. */
    @Test
    void keepsTheLocalAsCommunityOfAnAggregateWithoutARejection() throws IOException {
        String aggregate = "10.207.0.0/16";
        configureRouter(0, "route-map LOCAL-FIRST permit 10", "set community local-AS additive", "on-match next");
        configureRouter(0, "route-map LOCAL-FIRST permit 20", "call HOPPROOF-AGGREGATE");
        configureAggregates(List.of(aggregate), "as-set route-map LOCAL-FIRST");
        announce(List.of("10.207.1.0/24"), 0, PEER, "64501 64500", "bgp_community.add((65535, 7908));");
        expected.put(aggregate + " at 1", "internal");
        checkRoutes();
        checkLocalAsCommunity(aggregate);
    }

    @Test
    void keepsALocalAsCommunityThatIsSetAfterTheCallDuringARejection() throws IOException {
        String aggregate = "10.208.0.0/16";
        configureRouter(0, "route-map LOCAL-LAST permit 10", "call HOPPROOF-AGGREGATE", "on-match next");
        configureRouter(0, "route-map LOCAL-LAST permit 20", "set community local-AS additive");
        configureAggregates(List.of(aggregate), "as-set route-map LOCAL-LAST");
        List<String> leakedPrefixes = List.of("10.208.2.0/24");
        announce(List.of("10.208.1.0/24"), 0, PEER, "64501 64500");
        announce(leakedPrefixes, 0, CUSTOMER, LEAK);
        sendAnnouncements();
        waitForNodeRoutes(leakedPrefixes);
        expectNoRoute(leakedPrefixes);
        expected.put(aggregate + " at 1", "internal");
        waitForExpectedState();
        checkLocalAsCommunity(aggregate);
    }

    private void checkLocalAsCommunity(String aggregate) throws IOException {
        for (BorderNetwork network : networks) {
            FrrRouter router = (FrrRouter) network.routers.get(0);
            router.namespace.waitForOutput(
                    router.formatShellScript("show bgp ipv4 unicast " + aggregate), "Community: local-?AS\n");
        }
    }

    @Test
    void recognizesAnAsSetAggregateWithoutItsRouteMapThatCoversAnotherRoutersAggregate() throws IOException {
        String innerAggregate = "10.202.0.0/20";
        List<String> aggregates = List.of("10.202.0.0/16");
        configureRouter(
                1,
                "router bgp 64510",
                "address-family ipv4 unicast",
                "aggregate-address " + innerAggregate + " as-set route-map HOPPROOF-AGGREGATE");
        announce(List.of("10.202.1.0/24"), 1, PEER, "64501 64500");
        expected.put(innerAggregate + " at 0", "internal");
        checkRoutes();
        configureAggregates(aggregates, "as-set");
        try {
            List<String> leakedPrefixes = List.of("10.202.200.0/24");
            announce(leakedPrefixes, 0, CUSTOMER, LEAK);
            sendAnnouncements();
            waitForActions(leakedPrefixes, 0, "would_reject");
            expected.put(aggregates.get(0) + " at 1", "internal");
            waitForExpectedState();
        } finally {
            configureAggregates(aggregates, "as-set route-map HOPPROOF-AGGREGATE");
        }
    }

    /** The aggregate inherits the mark of a route with the next hop "::", so only its AS_SET shows its origin. */
    @Test
    void recognizesAnAsSetAggregateWithoutItsRouteMapThatCoversALinkLocalRoute() throws IOException {
        List<String> aggregates = List.of("2001:db8:d000::/40");
        List<String> validPrefixes = List.of("2001:db8:d001::/48");
        announce(validPrefixes, 0, Neighbor.LINK_LOCAL_PEER, "64504 64500");
        expectRoute(validPrefixes, Neighbor.LINK_LOCAL_PEER, "64504 64500");
        checkRoutes();
        configureAggregates(aggregates, "as-set");
        try {
            List<String> leakedPrefixes = List.of("2001:db8:d002::/48");
            announce(leakedPrefixes, 0, CUSTOMER, LEAK);
            sendAnnouncements();
            waitForActions(leakedPrefixes, 0, "would_reject");
            // These leaks follow the aggregate and its leak, so a rejection of those would already have arrived.
            List<String> markers = createPrefixes();
            announce(markers, 0, CUSTOMER, LEAK);
            sendAnnouncements();
            waitForNodeRoutes(markers);
            expected.put(aggregates.get(0) + " at 1", "internal");
            expected.put(leakedPrefixes.get(0) + " at 0", CUSTOMER.getLinkName(0));
            waitForExpectedState();
        } finally {
            configureRouter(
                    0, "router bgp 64510", "address-family ipv6 unicast", "no aggregate-address " + aggregates.get(0));
        }
    }

    /** With that mark and a forged AGGREGATOR, a leak would get no verdict. */
    @Test
    void marksNoRouteOfALinkLocalNeighborAsOriginated() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, Neighbor.LINK_LOCAL_PEER, "64504 64500");
        expectRoute(prefixes, Neighbor.LINK_LOCAL_PEER, "64504 64500");
        checkRoutes();
        for (BorderNetwork network : networks) {
            FrrRouter router = (FrrRouter) network.routers.get(1);
            String script = router.formatShellScript(
                    "show bgp ipv4 unicast " + prefixes.get(0), "show bgp ipv6 unicast " + prefixes.get(1));
            assertThat(router.namespace.runScript(script))
                    .contains("64510:9234:4")
                    .doesNotContain("64510:7909:");
        }
    }

    private void configureAggregates(List<String> aggregates, String options) throws IOException {
        for (String aggregate : aggregates) {
            configureRouter(
                    0,
                    "router bgp 64510",
                    "address-family " + (aggregate.contains(":") ? "ipv6" : "ipv4") + " unicast",
                    "aggregate-address " + aggregate + " " + options);
        }
    }

    private void expectAggregates(List<String> aggregates) {
        for (String aggregate : aggregates) {
            expected.put(aggregate + " at 1", "internal");
            for (int routerIndex = 0; routerIndex < 2; routerIndex++) {
                expected.put(
                        aggregate + " to " + Neighbor.LINK_LOCAL_CUSTOMER.getLinkName(routerIndex),
                        "64510 {64500 64501 64502}");
            }
        }
    }

    /** Runs last, because it leaves sessions disabled. */
    @Test
    @Order(Integer.MAX_VALUE)
    void keepsKernelRoutesInAGracefulRestartWhileTheNodeConnectsAndReconnects() throws Exception {
        List<String> prefixes = announceValidRoutes();
        checkRoutes();
        Parallel.runForEach(networks, network -> {
            FrrRouter router = (FrrRouter) network.routers.get(0);
            // The restart loads the saved configuration, which has another order of neighbors.
            router.namespace.runScript(router.formatShellScript("show running-config") + " | sed '1,/^!/d' >frr.conf");
            router.killBgpDaemon();
        });
        configureRouter(1, "router bgp 64510", "neighbor INTERNAL shutdown");
        Parallel.runForEach(networks, network -> {
            for (Neighbor neighbor : Neighbor.values()) {
                network.neighbors.controlSession("disable", 0, neighbor);
            }
            network.routers.get(0).recoverBgpDaemon();
            network.waitForNodeSessions(false);
        });
        checkRetainedRoutes(prefixes, "the node's session was the first");

        Parallel.runForEach(networks, network -> {
            FrrRouter router = (FrrRouter) network.routers.get(0);
            network.neighbors.startIdleSession(PEER);
            waitForSession(router, PEER);
            router.namespace.runScript(router.formatShellScript("clear bgp " + router.getNodeAddress(false)));
            network.waitForNodeSessions(false);
            network.neighbors.controlSession("enable", 0, CUSTOMER);
            waitForSession(router, CUSTOMER);
        });
        checkRetainedRoutes(prefixes, "the node's session was reset before a neighbor's End-of-RIB");
    }

    private static void waitForSession(FrrRouter router, Neighbor neighbor) throws IOException {
        router.namespace.waitForOutput(
                router.formatShellScript("show bgp neighbors " + neighbor.getAddress(router.index)),
                "BGP state = Established");
    }

    /** No event shows that the routes stay, so this gives zebra 3 s to delete them. */
    private void checkRetainedRoutes(List<String> prefixes, String description) throws Exception {
        Thread.sleep(3000);
        for (BorderNetwork network : networks) {
            for (String prefix : prefixes) {
                assertThat(network.readState().get(prefix + " at 0"))
                        .as("%s: the link of %s after %s", network.kind, prefix, description)
                        .isEqualTo(PEER.getLinkName(0));
            }
        }
    }

    /** Runs configuration commands on one router of each network. */
    private void configureRouter(int routerIndex, String... commands) throws IOException {
        for (BorderNetwork network : networks) {
            ((FrrRouter) network.routers.get(routerIndex)).applyCommands(commands);
        }
    }

    private List<String> announceValidRoutes() {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, PEER, "64501 64500");
        expectRoute(prefixes, PEER, "64501 64500");
        return prefixes;
    }

    /** Sends the announcements, and waits until router 0 forwards {@code prefixes} over {@code linkName}. */
    private void checkForwardingLink(List<String> prefixes, String linkName) throws IOException {
        prefixes.forEach(prefix -> expected.put(prefix + " at 0", linkName));
        checkRoutes();
    }
}
