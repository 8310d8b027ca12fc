package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Announcement.BLACKHOLE;
import static org.hopproof.cli.routers.Announcement.NO_ADVERTISE;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.LINK_LOCAL_CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.LINK_LOCAL_PEER;
import static org.hopproof.cli.routers.Neighbor.PEER;
import static org.hopproof.cli.routers.Neighbor.PROVIDER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.lab.cluster.Polling;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the shipped configurations on BIRD and FRR at once, and checks the kernels' routes and what the neighbors receive.
 * The routes of AS64500 are valid from peers and the provider, and leaks from customers. Those of AS64520 are all valid.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EnforcementTest {
    private static final String LEAK = "64502 64501 64500";
    private static final String ABSENT = "absent";

    @TempDir
    private static Path directory;

    private static RouterLab lab;
    private static String hostName;
    private static final List<BorderNetwork> NETWORKS = new ArrayList<>();
    private static int lastPrefixNumber;

    private final List<Announcement> announcements = new ArrayList<>();
    private final Map<String, String> expected = new TreeMap<>();

    @BeforeAll
    static void startNetworks() throws Exception {
        lab = new RouterLab(directory, "--hosts 2 --standbys 1");
        hostName = lab.findHostNames(64510).get(0);
        for (RouterKind kind : RouterKind.values()) {
            NETWORKS.add(new BorderNetwork(directory, kind, lab, false));
        }
        NETWORKS.get(RouterKind.FRR.ordinal()).waitForNodeSessions();
    }

    @AfterAll
    static void stopNetworks() throws IOException {
        for (BorderNetwork network : NETWORKS) {
            network.close();
        }
        if (lab != null) {
            lab.close();
        }
    }

    @BeforeEach
    void waitForNodeSessions() throws IOException {
        for (BorderNetwork network : NETWORKS) {
            network.waitForNodeSessions();
        }
    }

    /** Returns an IPv4 and an IPv6 prefix that no test has used. */
    private static List<String> createPrefixes() {
        int number = ++lastPrefixNumber;
        return List.of(
                "10.%d.%d.0/24".formatted(number >> 8, number & 0xFF), "2001:db8:%x::/48".formatted(0x100 + number));
    }

    private void announce(
            List<String> prefixes, int routerIndex, Neighbor neighbor, String path, String... statements) {
        for (String prefix : prefixes) {
            announcements.add(new Announcement(routerIndex, neighbor, prefix, path, String.join("", statements)));
        }
    }

    /** Expects router 0 to use its link to {@code neighbor}, router 1 to follow it, and a customer to receive the path. */
    private void expectRoute(List<String> prefixes, Neighbor neighbor, String path) {
        Neighbor receiver = neighbor == CUSTOMER ? LINK_LOCAL_CUSTOMER : CUSTOMER;
        for (String prefix : prefixes) {
            expected.put(prefix + " at 0", neighbor.getLinkName(0));
            expected.put(prefix + " at 1", "internal");
            expected.put(prefix + " to " + receiver.getLinkName(0), "64510 " + path);
            expected.put(prefix + " to " + receiver.getLinkName(1), "64510 " + path);
            boolean isCustomerRoute = neighbor.isCustomer();
            expected.put(prefix + " to " + PROVIDER.getLinkName(0), isCustomerRoute ? "64510 " + path : ABSENT);
        }
    }

    private void expectNoRoute(List<String> prefixes) {
        for (String prefix : prefixes) {
            for (int routerIndex = 0; routerIndex < 2; routerIndex++) {
                expected.put(prefix + " at " + routerIndex, ABSENT);
                for (Neighbor neighbor : Neighbor.values()) {
                    expected.put(prefix + " to " + neighbor.getLinkName(routerIndex), ABSENT);
                }
            }
        }
    }

    /** Announces {@code path} as the only route of new prefixes, and waits until each router 0 holds a rejection. */
    private void checkRejection(Neighbor neighbor, String path, String... statements) throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, neighbor, path, statements);
        sendAnnouncements();
        waitForNodeRoutes(prefixes);
        expectNoRoute(prefixes);
        waitForExpectedState();
    }

    private static void waitForNodeRoutes(List<String> prefixes) throws IOException {
        for (BorderNetwork network : NETWORKS) {
            network.waitForNodeRoutes(0, prefixes);
        }
    }

    private void sendAnnouncements() throws IOException {
        for (BorderNetwork network : NETWORKS) {
            network.neighbors.setAnnouncements(announcements);
        }
    }

    private void checkRoutes() throws IOException {
        sendAnnouncements();
        waitForExpectedState();
    }

    private void waitForExpectedState() throws IOException {
        for (BorderNetwork network : NETWORKS) {
            waitForExpectedState(network);
        }
    }

    private void waitForExpectedState(BorderNetwork network) throws IOException {
        Map<String, String> actual = new TreeMap<>();
        try {
            Polling.waitUntil("the expected routes", Namespace.TIMEOUT, () -> {
                Map<String, String> state = network.readState();
                expected.keySet().forEach(key -> actual.put(key, state.getOrDefault(key, ABSENT)));
                return actual.equals(expected);
            });
        } catch (IOException timeout) {
            assertThat(actual.entrySet())
                    .as("%s: the routes that are not as expected", network.kind)
                    .filteredOn(entry -> !entry.getValue().equals(expected.get(entry.getKey())))
                    .isEmpty();
            throw timeout;
        }
    }

    private static List<Long> countReceivedUpdates() throws IOException {
        List<Long> counts = new ArrayList<>();
        for (BorderNetwork network : NETWORKS) {
            counts.add(network.neighbors.countReceivedUpdates());
        }
        return counts;
    }

    @Test
    void stoppingAndStartingTheNodeSendsNoUpdateForPrefixesWithoutALeak() throws IOException {
        for (int index = 0; index < 500; index++) {
            List<String> prefixes = createPrefixes();
            announce(prefixes, 0, PEER, "64501 64500");
            announce(prefixes, 1, PEER, "64501 64500");
            expectRoute(prefixes, PEER, "64501 64500");
            prefixes.forEach(prefix -> expected.put(prefix + " at 1", PEER.getLinkName(1)));
        }
        // This leak shows when the node is gone and when it is back. No neighbor is told of it.
        List<String> leaked = createPrefixes();
        announce(leaked, 0, CUSTOMER, LEAK, NO_ADVERTISE);
        sendAnnouncements();
        waitForNodeRoutes(leaked);
        expectNoRoute(leaked);
        waitForExpectedState();
        List<Long> updateCounts = countReceivedUpdates();
        assertThat(updateCounts).allMatch(count -> count >= 4000);

        lab.runHopproof("lab kill " + hostName);
        leaked.forEach(prefix -> expected.put(prefix + " at 0", CUSTOMER.getLinkName(0)));
        waitForExpectedState();
        lab.runHopproof("lab restart " + hostName);
        expectNoRoute(leaked);
        waitForExpectedState();
        assertThat(countReceivedUpdates()).isEqualTo(updateCounts);
    }

    @Test
    void withAHungNodeRoutesFollowLocalPreferenceAndSessionsAsUsual() throws IOException {
        List<String> prefixes = createPrefixes();
        List<String> leaked = createPrefixes();
        announce(prefixes, 0, LINK_LOCAL_CUSTOMER, "64505 64520");
        announce(prefixes, 0, PEER, "64501 64520");
        announce(prefixes, 1, PROVIDER, "64503 64520");
        announce(leaked, 0, CUSTOMER, LEAK);
        announce(leaked, 0, PEER, "64501 64500");
        expectRoute(prefixes, LINK_LOCAL_CUSTOMER, "64505 64520");
        expectRoute(leaked, PEER, "64501 64500");
        checkRoutes();
        waitForNodeRoutes(leaked);
        for (BorderNetwork network : NETWORKS) {
            assertThat(network.routers.get(0).runScript(network.kind.getNodeRouteQuery(0)))
                    .doesNotContain(prefixes);
        }

        lab.runHopproof("lab pause " + hostName);
        try {
            controlSessions("disable", LINK_LOCAL_CUSTOMER);
            expected.clear();
            expectRoute(prefixes, PEER, "64501 64520");
            waitForExpectedState();
            controlSessions("enable", LINK_LOCAL_CUSTOMER);
            expectRoute(prefixes, LINK_LOCAL_CUSTOMER, "64505 64520");
            expectRoute(leaked, CUSTOMER, LEAK);
            waitForExpectedState();
        } finally {
            lab.runHopproof("lab resume " + hostName);
        }
        expected.clear();
        expectRoute(leaked, PEER, "64501 64500");
        waitForExpectedState();
    }

    private static void controlSessions(String command, Neighbor neighbor) throws IOException {
        for (BorderNetwork network : NETWORKS) {
            network.neighbors.controlSession(command, 0, neighbor);
        }
    }

    @Test
    void aLeakDoesNotHideTheOtherRoutersRoute() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 1, CUSTOMER, LEAK);
        announce(prefixes, 0, PROVIDER, "64503 64500");
        expectRoute(prefixes, PROVIDER, "64503 64500");
        prefixes.forEach(prefix -> expected.remove(prefix + " to " + PROVIDER.getLinkName(0)));
        sendAnnouncements();
        for (BorderNetwork network : NETWORKS) {
            network.waitForNodeRoutes(1, prefixes);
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

        BorderNetwork frr = NETWORKS.get(RouterKind.FRR.ordinal());
        waitForExpectedState(frr);
        for (String prefix : List.of(prefixes.get(0), leaked.get(0))) {
            frr.routers.get(0).waitForOutput("vtysh -c 'show ip route " + prefix + "'", "\"bgp\", distance 20,");
            frr.routers.get(1).waitForOutput("ip route show " + prefix, "via 198.51.102.1 ");
        }
        expected.replaceAll((key, value) -> key.contains(" at ") ? "blackhole" : value);
        expected.keySet().removeIf(key -> key.endsWith(" at 1"));
        waitForExpectedState(NETWORKS.get(RouterKind.BIRD.ordinal()));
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
        Namespace frr = NETWORKS.get(RouterKind.FRR.ordinal()).routers.get(1);
        String command = "vtysh -c configure -c 'router bgp' -c '%s neighbor " + RouterLab.NODE_IPV6_ADDRESS
                + " capability extended-nexthop'";
        frr.runScript(command.formatted(""));
        try {
            frr.waitForOutput(
                    "vtysh -c 'show bgp neighbors " + RouterLab.NODE_IPV6_ADDRESS + "'",
                    "Extended nexthop: advertised and received");
            for (Neighbor neighbor : List.of(CUSTOMER, LINK_LOCAL_CUSTOMER)) {
                List<String> prefixes = createPrefixes();
                announce(prefixes, 1, neighbor, neighbor.asn + " 64501 64500");
                expectNoRoute(prefixes);
                sendAnnouncements();
                for (BorderNetwork network : NETWORKS) {
                    network.waitForNodeRoutes(1, prefixes);
                }
            }
            waitForExpectedState();
        } finally {
            frr.runScript(command.formatted("no"));
        }
    }

    @Test
    void forgedCommunitiesAreDeletedAndLinkTokensAttached() throws IOException {
        String forgeries = "bgp_large_community.add((64510, 7908, 2)); bgp_large_community.add((64510, 7909, 1));"
                + " bgp_large_community.add((64510, 9234, 0)); bgp_large_community.add((64510, 9236, 9));"
                + " bgp_large_community.add((64510, 0xE8000000, 1)); bgp_large_community.add((64510, 0xE9FFFFFF, 1));"
                + " bgp_large_community.add((64500, 1, 2));";
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, PEER, "64501 64500", forgeries);
        expectRoute(prefixes, PEER, "64501 64500 (64500, 1, 2)");
        checkRejection(CUSTOMER, LEAK, forgeries.replace("7908, 2", "7908, 5"));

        Map<Integer, List<String>> tokens = lab.readTokens();
        for (BorderNetwork network : NETWORKS) {
            String received =
                    network.neighbors.readReceivedRoutes().get(prefixes.get(0) + " to " + CUSTOMER.getLinkName(0));
            assertThat(BorderNetwork.TOKEN
                            .matcher(received)
                            .results()
                            .map(token -> token.group().strip()))
                    .containsExactlyInAnyOrder(
                            tokens.get(PEER.asn).get(0),
                            tokens.get(CUSTOMER.asn).get(1));
        }
    }

    /** Runs last, because the routers keep their second session. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aStandbyKeepsALeakRejectedWhenTheHostFails() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, CUSTOMER, LEAK);
        announce(prefixes, 0, PEER, "64501 64500");
        expectRoute(prefixes, PEER, "64501 64500");
        sendAnnouncements();
        waitForNodeRoutes(prefixes);
        String standbyName = lab.findHostNames(64510).get(1);
        lab.addStandbyListener(standbyName);
        for (BorderNetwork network : NETWORKS) {
            network.kind.connectStandby(network.routers.get(0));
        }
        waitForExpectedState();

        lab.runHopproof("lab kill " + hostName);
        for (BorderNetwork network : NETWORKS) {
            network.routers.get(0).waitForOutput(network.kind.getNodeSessionQuery(0), "Idle|Active|Connect");
        }
        List<String> laterPrefixes = createPrefixes();
        announce(laterPrefixes, 0, CUSTOMER, LEAK);
        announce(laterPrefixes, 0, PEER, "64501 64500");
        expectRoute(laterPrefixes, PEER, "64501 64500");
        checkRoutes();

        lab.runHopproof("lab kill " + standbyName);
        expected.clear();
        expectRoute(laterPrefixes, CUSTOMER, LEAK);
        waitForExpectedState();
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
