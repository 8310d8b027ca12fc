package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Announcement.BLACKHOLE;
import static org.hopproof.cli.routers.Announcement.NO_ADVERTISE;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.LINK_LOCAL_CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.LINK_LOCAL_PEER;
import static org.hopproof.cli.routers.Neighbor.LOCAL_AS_CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;
import static org.hopproof.cli.routers.Neighbor.PROVIDER;
import static org.hopproof.cli.routers.Neighbor.ROUTE_SERVER;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hopproof.lab.cluster.Polling;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Runs the shipped configurations on each kind of router. */
@ResourceLock("EnforcementTest")
class EnforcementTest extends BorderNetworkTestBase {
    @BeforeAll
    void startNetworks(@TempDir Path directory) throws Exception {
        startNetworks(directory, "--hosts 2 --standbys 1", NetworkSpec.DEFAULT, RouterKind.listAvailableKinds());
    }

    @Test
    void aLeakDoesNotHideTheOtherRoutersRoute() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 1, CUSTOMER, LEAK);
        announce(prefixes, 0, PROVIDER, "64503 64500");
        expectRoute(prefixes, PROVIDER, "64503 64500");
        prefixes.forEach(prefix -> expected.remove(prefix + " to " + PROVIDER.getLinkName(0)));
        sendAnnouncements();
        for (BorderNetwork network : networks) {
            network.waitForNodeRoutes(1, false, prefixes);
        }
        waitForExpectedState();
    }

    @Test
    void validLinkLocalRoutesAreUsedWithAndWithoutALeak() throws IOException {
        List<String> prefixes = createPrefixes();
        List<String> leaked = createPrefixes();
        for (List<String> announced : List.of(prefixes, leaked)) {
            announce(announced, 0, LINK_LOCAL_PEER, "64504 64500");
            expectRoute(announced, LINK_LOCAL_PEER, "64504 64500");
        }
        announce(leaked, 0, CUSTOMER, LEAK);
        sendAnnouncements();
        waitForNodeRoutes(leaked);
        waitForExpectedState();
    }

    @Test
    void aLeakThatCoversANextHopDoesNotAffectItsRoutes() throws IOException {
        List<String> prefixes = createPrefixes();
        List<String> leaked = createPrefixes();
        List<String> nextHops = List.of("198.51.100.0/31", "2001:db8::/127");
        for (List<String> announced : List.of(prefixes, leaked)) {
            announce(announced, 0, PEER, "64501 64500");
            expectRoute(announced, PEER, "64501 64500");
        }
        announce(leaked, 0, CUSTOMER, LEAK);
        announce(nextHops, 0, CUSTOMER, LEAK);
        expectNoRoute(nextHops);
        sendAnnouncements();
        waitForNodeRoutes(nextHops);
        waitForExpectedState();
    }

    @Test
    void aRouteThatViolatesOnlyToCustomerIsNotUsed() throws IOException {
        List<String> violations = createPrefixes();
        List<String> prefixes = createPrefixes();
        announce(violations, 0, CUSTOMER, "64502 64520", "bgp_otc = 64520;");
        announce(violations, 0, PEER, "64501 64520", "bgp_otc = 64520;");
        announce(violations, 0, PROVIDER, "64503 64520", "bgp_otc = 64520;");
        announce(prefixes, 0, PEER, "64501 64520", "bgp_otc = 64501;");
        expectRoute(violations, PROVIDER, "64503 64520");
        violations.forEach(prefix -> expected.remove(prefix + " to " + PROVIDER.getLinkName(0)));
        expectRoute(prefixes, PEER, "64501 64520");
        checkRoutes();
    }

    @Test
    void anEmptyPathFromARouteServerIsNotUsed() throws IOException {
        List<String> prefixes = createPrefixes();
        List<String> markers = createPrefixes();
        announce(prefixes, 0, Neighbor.ROUTE_SERVER, "");
        announce(prefixes, 0, PROVIDER, "64503 64520");
        announce(markers, 0, Neighbor.ROUTE_SERVER, "64501 64520");
        expectRoute(prefixes, PROVIDER, "64503 64520");
        prefixes.forEach(prefix -> expected.remove(prefix + " to " + PROVIDER.getLinkName(0)));
        expectRoute(markers, Neighbor.ROUTE_SERVER, "64501 64520");
        checkRoutes();
    }

    @Test
    void installsNoRouteInsideTheNodesSubnet() throws IOException {
        String nodePrefix = "192.0.2.0/30";
        announce(List.of(nodePrefix), 0, PEER, "64501 64500");
        expected.put(nodePrefix + " to " + CUSTOMER.getLinkName(0), "64510 64501 64500");
        checkRoutes();
        // These routes are installed after that one would have been.
        List<String> markers = createPrefixes();
        announce(markers, 0, PEER, "64501 64500");
        expectRoute(markers, PEER, "64501 64500");
        expected.put(nodePrefix + " at 0", ABSENT);
        checkRoutes();
    }

    @Test
    void localPolicyAppliesWithAndWithoutALeak() throws IOException {
        List<String> prefixes = createPrefixes();
        List<String> leaked = createPrefixes();
        for (List<String> announced : List.of(prefixes, leaked)) {
            announce(announced, 0, PEER, "64501 64500", BLACKHOLE);
            expectRoute(announced, PEER, "64501 64500 (64510,666)");
        }
        announce(leaked, 0, CUSTOMER, LEAK);
        sendAnnouncements();
        waitForNodeRoutes(leaked);

        for (BorderNetwork frr : listNetworks(false)) {
            waitForExpectedState(frr);
            for (String prefix : List.of(prefixes.get(0), leaked.get(0))) {
                FrrRouter router = (FrrRouter) frr.routers.get(0);
                router.namespace.waitForOutput(
                        router.formatShellScript("show ip route " + prefix), "\"bgp\", distance 20,");
                frr.routers
                        .get(1)
                        .namespace
                        .waitForOutput("ip route show " + prefix, "via " + Topology.getLinkAddress(4, 0, 1) + " ");
            }
        }
        expected.replaceAll((key, value) -> key.contains(" at ") ? "blackhole" : value);
        expected.keySet().removeIf(key -> key.endsWith(" at 1"));
        for (BorderNetwork bird : listNetworks(true)) {
            waitForExpectedState(bird);
        }
    }

    @Test
    void aValidRouteWithNoAdvertiseIsInstalledAndNotAnnounced() throws IOException {
        List<String> prefixes = createPrefixes();
        List<String> leaked = createPrefixes();
        for (List<String> announced : List.of(prefixes, leaked)) {
            announce(announced, 0, PEER, "64501 64500", NO_ADVERTISE);
            expectNoRoute(announced);
            announced.forEach(prefix -> expected.put(prefix + " at 0", PEER.getLinkName(0)));
        }
        announce(leaked, 0, CUSTOMER, LEAK);
        sendAnnouncements();
        waitForNodeRoutes(leaked);
        waitForExpectedState();
    }

    @Test
    void aStaleRouteIsAnAlternativeOfLastResortAndAStaleLeakIsRejected() throws IOException {
        String stale = "bgp_community.add((65535, 6));";
        List<String> prefixes = createPrefixes();
        List<String> withFreshRoute = createPrefixes();
        for (List<String> announced : List.of(prefixes, withFreshRoute)) {
            announce(announced, 0, PEER, "64501 64500", stale);
            announce(announced, 0, CUSTOMER, LEAK);
        }
        announce(withFreshRoute, 0, PROVIDER, "64503 64500");
        expectRoute(withFreshRoute, PROVIDER, "64503 64500");
        prefixes.forEach(prefix -> expected.put(prefix + " at 0", PEER.getLinkName(0)));
        sendAnnouncements();
        waitForNodeRoutes(prefixes);
        checkRejection(CUSTOMER, LEAK, stale);
    }

    @Test
    void aLeakInsideASummaryOnlyAggregateIsRejected() throws IOException {
        List<String> leaked = List.of("10.200.1.0/24");
        configureAggregate("");
        try {
            announce(List.of("10.200.0.0/22"), 0, CUSTOMER, "64502 64520");
            announce(leaked, 0, CUSTOMER, LEAK);
            sendAnnouncements();
            waitForNodeRoutes(leaked);
            expectNoRoute(leaked);
            waitForExpectedState();
        } finally {
            configureAggregate("no");
        }
    }

    private void configureAggregate(String negation) throws IOException {
        for (BorderNetwork frr : listNetworks(false)) {
            FrrRouter router = (FrrRouter) frr.routers.get(0);
            router.namespace.runScript(router.formatShellScript(
                    "configure",
                    "router bgp",
                    "address-family ipv4 unicast",
                    negation + " aggregate-address 10.200.0.0/16 summary-only"));
        }
    }

    @Test
    void aNeighborThatOmitsItsAsnIsRejected() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, CUSTOMER, "64501 64500");
        announce(prefixes, 0, PROVIDER, "64503 64500");
        expectRoute(prefixes, PROVIDER, "64503 64500");
        checkRejection(CUSTOMER, LEAK);
    }

    @Test
    void aLeakWithNoAdvertiseIsRejected() throws IOException {
        checkRejection(CUSTOMER, LEAK, NO_ADVERTISE);
    }

    @Test
    void aLeakWithALinkLocalNextHopIsRejected() throws IOException {
        checkRejection(LINK_LOCAL_CUSTOMER, "64505 64501 64500");
    }

    @Test
    void leaksWithEitherNextHopAreRejectedOverIpv6WithExtendedNextHops() throws IOException {
        setExtendedNextHops("");
        try {
            for (BorderNetwork frr : listNetworks(false)) {
                FrrRouter router = (FrrRouter) frr.routers.get(1);
                router.namespace.waitForOutput(
                        router.formatShellScript("show bgp neighbors " + RouterLab.NODE_IPV6_ADDRESS),
                        "Extended nexthop: advertised and received");
            }
            for (Neighbor neighbor : List.of(CUSTOMER, LINK_LOCAL_CUSTOMER)) {
                List<String> prefixes = createPrefixes();
                announce(prefixes, 1, neighbor, neighbor.asn + " 64501 64500");
                expectNoRoute(prefixes);
                sendAnnouncements();
                for (BorderNetwork network : networks) {
                    network.waitForNodeRoutes(1, false, prefixes);
                }
            }
            waitForExpectedState();
        } finally {
            setExtendedNextHops("no");
        }
    }

    private void setExtendedNextHops(String negation) throws IOException {
        for (BorderNetwork frr : listNetworks(false)) {
            FrrRouter router = (FrrRouter) frr.routers.get(1);
            router.namespace.runScript(router.formatShellScript(
                    "configure",
                    "router bgp",
                    negation + " neighbor " + RouterLab.NODE_IPV6_ADDRESS + " capability extended-nexthop"));
        }
    }

    @Test
    void forgedCommunitiesAreDeletedAndLinkTokensAttached() throws IOException {
        String forgeries = "bgp_large_community.add((64510, 7908, 2)); bgp_large_community.add((64510, 7909, 1));"
                + " bgp_large_community.add((64510, 9234, 0)); bgp_large_community.add((64510, 9236, 9));"
                + " bgp_large_community.add((64510, 0xE8000000, 1)); bgp_large_community.add((64510, 0xE9FFFFFF, 1));"
                + " bgp_large_community.add((64510, 0xEA000000, 1)); bgp_large_community.add((64510, 0xEBFFFFFF, 1));"
                + " bgp_large_community.add((64510, 7910, 1)); bgp_community.add((65535, 7908));"
                + " bgp_large_community.add((64500, 1, 2));";
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, PEER, "64501 64500", forgeries);
        expectRoute(prefixes, PEER, "64501 64500 (64500, 1, 2)");
        checkRejection(CUSTOMER, LEAK, forgeries.replace("7908, 2", "7908, 5"));

        Map<Integer, List<String>> tokens = lab.readTokens();
        for (BorderNetwork network : networks) {
            assertThat(readCustomerTokens(network, prefixes.get(0)))
                    .containsExactlyInAnyOrder(
                            tokens.get(PEER.asn).get(0),
                            tokens.get(PEER.asn).get(1),
                            tokens.get(CUSTOMER.asn).get(2),
                            tokens.get(CUSTOMER.asn).get(3));
        }
    }

    private static List<String> readCustomerTokens(BorderNetwork network, String prefix) throws IOException {
        return BorderNetwork.TOKEN
                .matcher(network.neighbors.readReceivedRoutes().get(prefix + " to " + CUSTOMER.getLinkName(0)))
                .results()
                .map(token -> token.group().strip())
                .toList();
    }

    @Test
    void aLeakThatWasInstalledLeavesTheKernelWhenItIsProven() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, CUSTOMER, "64502 64520");
        expectRoute(prefixes, CUSTOMER, "64502 64520");
        checkRoutes();

        announcements.clear();
        announce(prefixes, 0, CUSTOMER, LEAK);
        expectNoRoute(prefixes);
        checkRoutes();
    }

    @Test
    void aRouteServersRoutesAreUsedWithTheTokenOfTheirFirstAs() throws IOException {
        List<String> prefixes = createPrefixes();
        List<String> leaked = createPrefixes();
        List<String> unlisted = createPrefixes();
        for (List<String> announced : List.of(prefixes, leaked)) {
            announce(announced, 0, ROUTE_SERVER, "64504 64500");
            expectRoute(announced, ROUTE_SERVER, "64504 64500");
        }
        announce(leaked, 0, CUSTOMER, LEAK);
        announce(unlisted, 0, ROUTE_SERVER, "65004");
        expectRoute(unlisted, ROUTE_SERVER, "65004");
        checkRejection(ROUTE_SERVER, "64504 64503 64500");
        waitForNodeRoutes(leaked);
        waitForExpectedState();

        Map<Integer, List<String>> tokens = lab.readTokens();
        for (BorderNetwork network : networks) {
            assertThat(readCustomerTokens(network, prefixes.get(0)))
                    .hasSize(4)
                    .containsAll(tokens.get(64504).subList(0, 2));
            assertThat(readCustomerTokens(network, unlisted.get(0))).hasSize(2);
        }
    }

    @Test
    void aLocalAsSessionIsRoutedAsUsualAndItsLeakIsRejected() throws IOException {
        checkRejection(LOCAL_AS_CUSTOMER, "64507 64501 64500");
        List<String> prefixes = createPrefixes();
        List<String> leaked = createPrefixes();
        announce(leaked, 0, CUSTOMER, LEAK);
        announce(prefixes, 0, LOCAL_AS_CUSTOMER, "64507");
        announce(leaked, 0, LOCAL_AS_CUSTOMER, "64507");
        sendAnnouncements();
        waitForNodeRoutes(leaked);
        for (BorderNetwork network : networks) {
            for (List<String> announced : List.of(prefixes, leaked)) {
                expectRoute(announced, LOCAL_AS_CUSTOMER, network.kind.isBird() ? "64507" : "64511 64507");
            }
            waitForExpectedState(network);
        }
    }

    /** As without hopproof, the other router takes the network's own ASN for a loop. */
    @Test
    void aRouteWithTheOwnAsnPrependedIsRoutedAsUsualAndItsLeakIsRejected() throws IOException {
        List<String> prefixes = createPrefixes();
        List<String> leaked = createPrefixes();
        announce(leaked, 0, CUSTOMER, LEAK);
        for (List<String> announced : List.of(prefixes, leaked)) {
            announce(announced, 0, LINK_LOCAL_CUSTOMER, "64505", Announcement.PREPEND);
            for (String prefix : announced) {
                expected.put(prefix + " at 0", LINK_LOCAL_CUSTOMER.getLinkName(0));
                expected.put(prefix + " to " + CUSTOMER.getLinkName(0), "64510 64510 64505 (64510,667)");
            }
        }
        sendAnnouncements();
        waitForNodeRoutes(leaked);
        checkRejection(LINK_LOCAL_CUSTOMER, "64505 64501 64500", Announcement.PREPEND);
        assertThat(lab.readJsonLines("enforcement routes"))
                .map(route -> route.path("cause").asText())
                .containsOnly("leak");
    }

    @Test
    void anAggregateWithAnAsSetIsRejectedListedAndWarnedOf() throws Exception {
        String prefix = createPrefixes().get(0);
        List<AutoCloseable> sessions = new CopyOnWriteArrayList<>();
        try {
            Parallel.runForEach(
                    networks,
                    network -> sessions.add(network.neighbors.announceAggregate(PEER, prefix, "{64500,64520}")));
            waitForNodeRoutes(List.of(prefix));
            expectNoRoute(List.of(prefix));
            waitForExpectedState();
            List<JsonNode> listed = lab.readJsonLines("enforcement routes");
            for (BorderNetwork network : networks) {
                String address = network.routers.get(0).managementAddress;
                assertThat(listed)
                        .filteredOn(route -> route.path("router").asText().equals(address)
                                && route.path("prefix").asText().equals(prefix))
                        .map(route -> route.path("cause").asText() + " "
                                + route.path("action").asText())
                        .containsExactly("as_set rejected");
                waitForWarning("1 routes of the router at " + address + " have a malformed path", true);
            }
        } finally {
            for (AutoCloseable session : sessions) {
                session.close();
            }
        }
    }

    @Test
    void statusWarnsWhileRoutesLackTheOwnToken() throws IOException {
        String address = listNetworks(true).get(0).routers.get(0).managementAddress;
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, PEER, "64501 64500", Announcement.DELETE_OWN_COMMUNITIES);
        sendAnnouncements();
        waitForWarning("2 routes of the router at " + address + " lack this network's link token", true);

        announcements.clear();
        announce(prefixes, 0, PEER, "64501 64500");
        expectRoute(prefixes, PEER, "64501 64500");
        checkRoutes();
        waitForWarning("lack this network's link token", false);
    }

    @Test
    void theRoutersOwnSubnetsAreNotAnnounced() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 1, PEER, "64501 64500");
        prefixes.forEach(prefix -> expected.put(prefix + " to " + CUSTOMER.getLinkName(0), "64510 64501 64500"));
        checkRoutes();
        for (BorderNetwork network : networks) {
            assertThat(network.readState().keySet())
                    .noneMatch(key -> key.matches("(198|192|203)[.].* to .*|2001:db8:([01ab]:|:).* to .*"));
        }
    }

    /** Router 0 withdraws its route from iBGP when it selects the leak, so for a moment router 1 has only the leak. */
    @Test
    void aNewLeakMakesNoCustomerLoseItsRoute() throws IOException {
        sendAnnouncements();
        List<List<String>> prefixPairs = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            prefixPairs.add(createPrefixes());
            announce(prefixPairs.get(index), 0, PEER, "64501 64500");
            expectRoute(prefixPairs.get(index), PEER, "64501 64500");
        }
        checkRoutes();
        List<Long> withdrawalCounts = new ArrayList<>();
        for (BorderNetwork network : networks) {
            Polling.waitUntil(
                    "the withdrawal of the previous test's routes",
                    Namespace.TIMEOUT,
                    () -> network.neighbors.readReceivedRoutes().entrySet().stream()
                            .allMatch(route -> !route.getKey().contains(" to as" + LINK_LOCAL_CUSTOMER.asn)
                                    || route.getValue().equals("64510")
                                    || prefixPairs.stream()
                                            .anyMatch(pair ->
                                                    pair.contains(route.getKey().split(" ", 2)[0]))));
            withdrawalCounts.add(network.neighbors.countReceivedWithdrawals(LINK_LOCAL_CUSTOMER));
        }

        for (int index = 0; index < prefixPairs.size(); index++) {
            int routerIndex = index % 4 == 0 ? 0 : 1;
            announce(prefixPairs.get(index), routerIndex, CUSTOMER, LEAK);
            sendAnnouncements();
        }
        for (BorderNetwork network : networks) {
            for (int index = 0; index < prefixPairs.size(); index++) {
                network.waitForNodeRoutes(index % 4 == 0 ? 0 : 1, false, prefixPairs.get(index));
            }
        }
        waitForExpectedState();
        for (BorderNetwork network : networks) {
            assertThat(network.neighbors.countReceivedWithdrawals(LINK_LOCAL_CUSTOMER))
                    .as("%s: the withdrawals that a customer has received", network.kind)
                    .isEqualTo(withdrawalCounts.get(networks.indexOf(network)));
        }
    }

    @Test
    void routesFollowAPolicyChange() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, CUSTOMER, "64502 64520");
        announce(prefixes, 0, PEER, "64501 64520");
        expectRoute(prefixes, CUSTOMER, "64502 64520");
        checkRoutes();

        lab.runHopproof("policy remove --as 64520 --providers 64502");
        expected.clear();
        expectRoute(prefixes, PEER, "64501 64520");
        waitForExpectedState();

        lab.runHopproof("policy add --as 64520 --providers 64502");
        expected.clear();
        expectRoute(prefixes, CUSTOMER, "64502 64520");
        waitForExpectedState();
    }
}
