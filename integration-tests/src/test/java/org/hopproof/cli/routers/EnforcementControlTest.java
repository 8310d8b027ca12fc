package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.LINK_LOCAL_CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.hopproof.lab.cluster.Polling;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Runs the {@code enforcement} commands against BIRD and FRR. */
@ResourceLock("EnforcementControlTest")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EnforcementControlTest extends BorderNetworkTestBase {
    @BeforeAll
    void startNetworks(@TempDir Path directory) throws Exception {
        startNetworks(directory, "--hosts 2 --standbys 1", NetworkSpec.DEFAULT, RouterKind.listAvailableKinds());
    }

    /** Waits until the first router of each network lists each of {@code prefixes} with {@code action}. */
    private void waitForListing(List<String> prefixes, String action) throws IOException {
        Polling.waitUntil("the action " + action + " for " + prefixes, Namespace.TIMEOUT, () -> {
            String listing = lab.runHopproof("enforcement routes --as 64510");
            return networks.stream()
                    .allMatch(network -> prefixes.stream()
                            .allMatch(prefix -> listing.contains(String.join(
                                    "  ",
                                    network.routers.get(0).managementAddress,
                                    prefix,
                                    LEAK,
                                    "leak by AS64502",
                                    action))));
        });
    }

    @Test
    void reportOnlyListsALeakAndChangesNoRoute() throws IOException {
        lab.readJson("enforcement mode report-only");
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, CUSTOMER, LEAK);
        announce(prefixes, 0, PEER, "64501 64500");
        sendAnnouncements();
        waitForListing(prefixes, "would-reject");
        waitForWarning("is in report-only mode and keeps", true);
        expectRoute(prefixes, CUSTOMER, LEAK);
        waitForExpectedState();

        lab.readJson(
                "enforcement mode enforce --router " + networks.get(0).routers.get(0).managementAddress);
        expectRoute(prefixes, PEER, "64501 64500");
        waitForExpectedState(networks.get(0));
        expectRoute(prefixes, CUSTOMER, LEAK);
        waitForExpectedState(networks.get(1));

        lab.readJson("enforcement mode enforce");
        expectRoute(prefixes, PEER, "64501 64500");
        waitForExpectedState();
        waitForListing(prefixes, "rejected");
        waitForWarning("report-only", false);
    }

    @Test
    void eachKindOfExemptionKeepsItsLeakInUseAndListed() throws IOException {
        List<String> prefixes = createPrefixes().subList(1, 2);
        announce(prefixes, 0, CUSTOMER, LEAK);
        checkRejection(LINK_LOCAL_CUSTOMER, "64505 64501");
        for (String condition :
                List.of("prefix " + prefixes.get(0), "origin AS64500", "neighbor 64502", "leaker 64502")) {
            JsonNode report = lab.readJson("enforcement exempt --comment test --" + condition);
            expectRoute(prefixes, CUSTOMER, LEAK);
            waitForExpectedState();
            waitForListing(prefixes, "exempt");
            assertThat(lab.runHopproof("routes --leaks --as 64510")).contains(prefixes);

            lab.readJson("enforcement unexempt " + report.at("/exemptions/0/id").asText());
            expectNoRoute(prefixes);
            waitForExpectedState();
        }
    }

    @Test
    void aLeakIsRejectedAgainWhenItsExemptionExpires() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, CUSTOMER, LEAK);
        sendAnnouncements();
        waitForNodeRoutes(prefixes);
        lab.readJson("enforcement exempt --origin 64500 --comment test --expires 2h");
        expectRoute(prefixes, CUSTOMER, LEAK);
        waitForExpectedState();
        lab.advanceHostClocks(Duration.ofMinutes(90));
        waitForListing(prefixes, "exempt");
        waitForExpectedState();
        lab.advanceHostClocks(Duration.ofMinutes(30));
        expectNoRoute(prefixes);
        waitForExpectedState();
        assertThat(lab.readJson("enforcement show").path("exemptions")).isEmpty();
    }

    @Test
    void pastTheLimitOnlyPrefixesWithAnotherRouteLoseTheirLeak() throws IOException {
        lab.readJson("enforcement limit 3");
        List<String> routed = createPrefixes();
        List<String> first = createPrefixes();
        List<String> second = createPrefixes();
        announce(routed, 0, CUSTOMER, LEAK);
        announce(routed, 0, PEER, "64501 64500");
        announce(first, 0, CUSTOMER, LEAK);
        expectRoute(routed, PEER, "64501 64500");
        expectNoRoute(first);
        sendAnnouncements();
        waitForListing(first, "rejected");
        waitForExpectedState();

        announce(second, 0, CUSTOMER, LEAK);
        expected.clear();
        expectRoute(routed, PEER, "64501 64500");
        expectRoute(first, CUSTOMER, LEAK);
        expectRoute(second, CUSTOMER, LEAK);
        checkRoutes();
        waitForListing(first, "over-limit");
        waitForWarning("over the limit", true);

        List<String> covers = List.of("10.0.0.0/8", "2001:db8::/32");
        announce(covers, 0, Neighbor.PROVIDER, "64503 64500");
        expectNoRoute(first);
        expectNoRoute(second);
        checkRoutes();
        announcements.removeIf(route -> covers.contains(route.prefix()));
        expectRoute(first, CUSTOMER, LEAK);
        expectRoute(second, CUSTOMER, LEAK);
        checkRoutes();

        lab.readJson("enforcement limit");
        expectNoRoute(first);
        expectNoRoute(second);
        waitForExpectedState();
        waitForWarning("over the limit", false);
    }

    @Test
    void statusWarnsOfASharedClusterIdBeforeAnyLeakArrives() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, PEER, "64501 64500");
        expectRoute(prefixes, PEER, "64501 64500");
        checkRoutes();
        waitForWarning("cluster id", false);
        configureFrrRouters("bgp cluster-id " + Topology.CLUSTER_ID);
        try {
            for (BorderNetwork frr : listNetworks(false)) {
                waitForWarning(
                        frr.routers.get(1).managementAddress + " has the cluster id " + Topology.CLUSTER_ID, true);
            }
        } finally {
            configureFrrRouters("no bgp cluster-id");
        }
        waitForWarning("cluster id", false);
        waitForExpectedState();
    }

    private void configureFrrRouters(String command) throws IOException {
        for (BorderNetwork frr : listNetworks(false)) {
            for (BorderRouter router : frr.routers) {
                router.namespace.runScript(((FrrRouter) router).formatShellScript("configure", "router bgp", command));
            }
        }
    }

    /** Runs last, because the first host stays down. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aStandbyThatRestartsAloneAppliesAnExemption() throws IOException {
        List<String> prefixes = createPrefixes();
        List<String> rejected = createPrefixes();
        lab.readJson("enforcement exempt --origin 64500 --comment test");
        waitForWarning("has not confirmed the enforcement settings", false);
        String standbyName = lab.findHostNames(64510).get(1);
        lab.runHopproof("lab kill " + hostName);
        lab.addStandbyListener(standbyName, config -> {});
        announce(prefixes, 0, CUSTOMER, LEAK);
        announce(rejected, 0, CUSTOMER, "64502 64501");
        sendAnnouncements();
        for (BorderNetwork network : networks) {
            network.routers.get(0).connectStandby();
            network.waitForNodeRoutes(0, true, rejected);
        }
        waitForListing(prefixes, "exempt");
        expectRoute(prefixes, CUSTOMER, LEAK);
        expectNoRoute(rejected);
        waitForExpectedState();
    }
}
