package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Announcement.NO_ADVERTISE;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.LINK_LOCAL_CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;
import static org.hopproof.cli.routers.Neighbor.PROVIDER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.leaks.aspa.AspaSettings;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Runs the shipped configurations on each kind of router while the node or its session fails. */
@ResourceLock("NodeFaultTest")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NodeFaultTest extends BorderNetworkTestBase {
    @BeforeAll
    void startNetworks(@TempDir Path directory) throws Exception {
        startNetworks(directory, "--hosts 2 --standbys 1", NetworkSpec.DEFAULT, RouterKind.listAvailableKinds());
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
        for (BorderNetwork network : networks) {
            assertThat(network.routers
                            .get(0)
                            .namespace
                            .runScript(network.routers.get(0).getNodeRouteQuery(false)))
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

    @Test
    void aRouterThatIsSilentForLongerThanItsHoldTimeKeepsItsSession() throws IOException {
        BorderNetwork network = listNetworks(true).get(0);
        BirdRouter router = (BirdRouter) network.routers.get(0);
        String countLostSessions = "grep -c 'hopproof: .*\\(Error\\|Received\\)' bird.log || true";
        String lostSessionCount = router.namespace.runScript(countLostSessions);
        router.suspendDaemon(5);
        checkRejection(CUSTOMER, LEAK);
        assertThat(router.namespace.runScript(countLostSessions)).isEqualTo(lostSessionCount);
    }

    private void controlSessions(String command, Neighbor neighbor) throws IOException {
        for (BorderNetwork network : networks) {
            network.neighbors.controlSession(command, 0, neighbor);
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
        lab.namespace.writeFile("rpki.json", "{\"aspas\": [{\"customer_asid\": 64540, \"providers\": [64501]}]}");
        lab.addStandbyListener(standbyName, config -> config.aspa = AspaSettings.of("../../rpki.json"));
        for (BorderNetwork network : networks) {
            network.routers.get(0).connectStandby();
        }
        for (BorderNetwork network : networks) {
            network.waitForNodeRoutes(0, true, prefixes);
        }
        waitForExpectedState();
        checkLeakThatOnlyTheStandbyProves();
        checkHoldsInALogOutage(standbyName);

        lab.runHopproof("lab kill " + hostName);
        for (BorderNetwork network : networks) {
            network.routers
                    .get(0)
                    .namespace
                    .waitForOutput(network.routers.get(0).getNodeSessionQuery(false), "Idle|Active|Connect");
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

    /** The first host has no proof of this leak, so its fresh result overrides the standby's hold. */
    private void checkHoldsInALogOutage(String standbyName) throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, CUSTOMER, "64502 64540");
        sendAnnouncements();
        for (BorderNetwork network : networks) {
            network.waitForNodeRoutes(0, true, prefixes);
        }
        lab.isolateFromLog(hostName);
        lab.isolateFromLog(standbyName);
        for (BorderNetwork network : networks) {
            BorderRouter router = network.routers.get(0);
            for (String prefix : prefixes) {
                router.namespace.waitForOutput(router.getHeldRouteQuery(), prefix);
            }
        }
        expectNoRoute(prefixes);
        waitForExpectedState();

        Map<String, String> heldState = new TreeMap<>(expected);
        lab.healHost(hostName);
        expected.clear();
        expectRoute(prefixes, CUSTOMER, "64502 64540");
        waitForExpectedState();

        lab.healHost(standbyName);
        expected.putAll(heldState);
        waitForExpectedState();
    }

    /** Only the standby has the public record of AS64540, and both nodes prove the second leak. */
    private void checkLeakThatOnlyTheStandbyProves() throws IOException {
        List<String> unrouted = createPrefixes();
        List<String> routed = createPrefixes();
        List<String> prefixes = List.of(unrouted.get(0), unrouted.get(1), routed.get(0), routed.get(1));
        announce(prefixes, 0, CUSTOMER, "64502 64540");
        announce(routed, 0, PEER, "64501 64540");
        expectNoRoute(unrouted);
        expectRoute(routed, PEER, "64501 64540");
        sendAnnouncements();
        for (BorderNetwork network : networks) {
            network.waitForNodeRoutes(0, true, prefixes);
        }
        waitForExpectedState();
        for (BorderNetwork network : networks) {
            BorderRouter router = network.routers.get(0);
            assertThat(router.namespace.runScript(router.getNodeRouteQuery(false)))
                    .doesNotContain(prefixes);
        }

        announce(prefixes, 0, LINK_LOCAL_CUSTOMER, "64505 64501 64540");
        sendAnnouncements();
        waitForNodeRoutes(prefixes);
        waitForExpectedState();
    }
}
