package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;
import static org.hopproof.cli.routers.Neighbor.PROVIDER;
import static org.hopproof.cli.routers.Neighbor.ROUTE_SERVER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.MatchResult;
import org.hopproof.cli.routers.EdgeRouter.Variant;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Two federations differ only in the peering of AS64510 and AS64531. In both, every kind of router gets the same crafted
 * routes from a route server, a peer and a customer. What the routers export and the members report must be equal.
 */
@Execution(ExecutionMode.CONCURRENT)
class PrivateLinkTest {
    private static final int PRIVATE_PEER = 64531;

    private static final List<Announcement> CRAFTED_ROUTES = List.of(
            new Announcement(0, ROUTE_SERVER, "10.1.0.0/16", "64504 64520"),
            new Announcement(0, ROUTE_SERVER, "10.2.0.0/16", "64531"),
            new Announcement(0, ROUTE_SERVER, "10.3.0.0/16", "64503 64520"),
            new Announcement(0, ROUTE_SERVER, "10.4.0.0/16", "64531 64501 64540"),
            new Announcement(
                    0,
                    PEER,
                    "10.5.0.0/16",
                    "64501 64531",
                    "bgp_large_community = add(add(add(add(---empty---, (64510, 9235, 64531)), (64510, 9234, 3)),"
                            + " (64510, 7909, 13)), (64510, 3892314113, 12345));"));

    /** The only route that is reported. AS64502 forwards the report to the origin. */
    private static final Announcement REAL_LEAK = new Announcement(0, CUSTOMER, "10.6.0.0/16", "64502 64501 64500");

    private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void craftedRoutesShowNoPrivateLink(@TempDir Path directory) throws Exception {
        List<Federation> federations = List.of(new Federation(directory, false), new Federation(directory, true));
        Parallel.runForEach(federations, Federation::collectObservations);
        Map<String, String> observations = federations.get(1).observations;
        assertThat(observations).containsExactlyInAnyOrderEntriesOf(federations.get(0).observations);

        for (EdgeRouter router : federations.get(1).routers) {
            String key = router.variant + ": 10.%d.0.0/16 to " + CUSTOMER.getLinkName(0);
            assertThat(observations)
                    .containsEntry(key.formatted(1), "64510 64504 64520 [64502, 64502, 64504, 64504]")
                    .containsEntry(key.formatted(2), "64510 64531 [64502, 64502]")
                    .containsEntry(key.formatted(3), "64510 64503 64520 [64502, 64502]")
                    .containsEntry(key.formatted(5), "64510 64501 64531 [64501, 64501, 64502, 64502]");
        }
        assertThat(observations.keySet()).noneMatch(key -> key.contains("10.7.0.0/16"));
    }

    private final class Federation {
        final RouterLab lab;
        final List<EdgeRouter> routers = new ArrayList<>();
        final Map<String, String> observations = new TreeMap<>();

        /** The tokens of the two federations differ, so each is compared as the ASN of its link. */
        private final Map<String, String> neighborByToken = new HashMap<>();

        Federation(Path parentDirectory, boolean hasPrivateLink) throws Exception {
            Path directory = Files.createDirectory(parentDirectory.resolve(hasPrivateLink ? "linked" : "unlinked"));
            lab = new RouterLab(directory, "--hosts 1" + RouterLab.FILTERING_OPTIONS);
            resources.add(lab);
            if (hasPrivateLink) {
                lab.runHopproof("policy add --as 64510 --peers " + PRIVATE_PEER);
                lab.runHopproof("policy add --as " + PRIVATE_PEER + " --peers 64510");
            }
            for (Variant variant : Variant.listAvailableVariants()) {
                EdgeRouter router = new EdgeRouter(lab, variant, directory);
                resources.add(router);
                routers.add(router);
            }
        }

        void collectObservations() throws IOException {
            for (String format : List.of("bird", "frr", "openbgpd")) {
                lab.exportTokens(format);
            }
            lab.readTokens().forEach((asn, tokens) -> tokens.forEach(token -> neighborByToken.put(token, "" + asn)));
            Parallel.runForEach(routers, router -> {
                router.start();
                router.neighbors.setAnnouncements(CRAFTED_ROUTES);
                router.waitForRejection("10.4.0.0/16");
                recordRoutes(
                        router,
                        router.waitForRoutes(
                                CUSTOMER,
                                List.of("10.1.0.0/16", "10.2.0.0/16", "10.3.0.0/16", "10.5.0.0/16"),
                                List.of("10.4.0.0/16")));
            });
            collectReports();
            Parallel.runForEach(routers, this::sendAs4Path);
        }

        /** A report of the real leak shows that the rounds for the crafted routes have passed. */
        private void collectReports() throws IOException {
            List<Announcement> announcements = new ArrayList<>(CRAFTED_ROUTES);
            announcements.add(REAL_LEAK);
            routers.get(0).neighbors.setAnnouncements(announcements);
            Polling.waitUntil(
                    "the forwarded report",
                    Namespace.TIMEOUT,
                    () -> !readReports(64500).isEmpty());
            for (int asn : List.of(64500, PRIVATE_PEER)) {
                observations.put("reports at " + asn, readReports(asn).toString());
            }
        }

        private List<String> readReports(int asn) throws IOException {
            List<String> reports = new ArrayList<>();
            for (String line : lab.runHopproof("incidents --reports --json --as " + asn)
                    .lines()
                    .toList()) {
                reports.add(Json.MAPPER.readTree(line).path("sender").asText());
            }
            return reports;
        }

        /** The second route shows that the router has read the first. OpenBGPD ends the session instead. */
        private void sendAs4Path(EdgeRouter router) throws IOException {
            new RawUpdates(CUSTOMER, false)
                    .addRouteWithAs4Path(7, PRIVATE_PEER, CUSTOMER.asn)
                    .addRoute(8, CUSTOMER.asn)
                    .send(router.neighbors);
            if (router.variant == Variant.OPENBGPD_FILTER) {
                router.namespace.waitForOutput("cat bgpd.log", "bad path, starting with " + PRIVATE_PEER);
            } else {
                router.waitForRoutes(PROVIDER, List.of("10.8.0.0/16"), List.of("10.7.0.0/16"));
            }
            Map<String, String> routes = router.neighbors.readReceivedRoutes();
            routes.keySet().removeIf(key -> !key.startsWith("10.7."));
            recordRoutes(router, routes);
        }

        private synchronized void recordRoutes(EdgeRouter router, Map<String, String> routes) {
            routes.forEach((key, attributes) -> observations.put(
                    router.variant + ": " + key,
                    BorderNetwork.TOKEN.matcher(attributes).replaceAll("") + " "
                            + BorderNetwork.TOKEN
                                    .matcher(attributes)
                                    .results()
                                    .map(MatchResult::group)
                                    .map(token -> neighborByToken.getOrDefault(token.strip(), token))
                                    .sorted()
                                    .toList()));
        }
    }
}
