package org.hopproof.cli.routers;

import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;
import static org.hopproof.cli.routers.Neighbor.PROVIDER;
import static org.hopproof.cli.routers.Neighbor.ROUTE_SERVER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.cli.routers.EdgeRouter.Variant;
import org.hopproof.formats.bgp.MessageHeader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Gives every kind of {@link EdgeRouter} the same routes. Each test has prefixes of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.CONCURRENT)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@ResourceLock("UnusualRoutesTest")
class UnusualRoutesTest {
    private final List<EdgeRouter> routers = new ArrayList<>();
    private RouterLab lab;

    @BeforeAll
    void startRouters(@TempDir Path directory) throws Exception {
        lab = new RouterLab(directory, "--hosts 1" + RouterLab.FILTERING_OPTIONS);
        lab.exportTokens("openbgpd");
        for (Variant variant : Variant.listAvailableVariants()) {
            routers.add(new EdgeRouter(lab, variant, directory));
        }
        Parallel.runForEach(routers, EdgeRouter::start);
    }

    @AfterAll
    void stopRouters() throws IOException {
        for (EdgeRouter router : routers) {
            router.close();
        }
        if (lab != null) {
            lab.close();
        }
    }

    /** Only FRR offers extended messages by default. No other test needs the peer's session. */
    @Test
    void frrStillRemovesLeaksAfterTheLongestUpdate() throws IOException {
        Parallel.runForEach(listFrrRouters(), router -> {
            router.neighbors.setAnnouncements(
                    List.of(new Announcement(0, CUSTOMER, "10.10.0.0/16", "64502 64501 64500")));
            router.waitForRejection("10.10.0.0/16");
            new RawUpdates(PEER, true)
                    .addPaddedRoute(11, MessageHeader.MAX_EXTENDED_MESSAGE_LENGTH, PEER.asn, 64520)
                    .addRoute(12, PEER.asn, 64520)
                    .send(router.neighbors);
            router.waitForRoutes(CUSTOMER, List.of("10.12.0.0/16"), List.of());
            router.neighbors.setAnnouncements(
                    List.of(new Announcement(0, CUSTOMER, "10.13.0.0/16", "64502 64501 64500")));
            router.waitForRejection("10.13.0.0/16");
            router.waitForRoutes(CUSTOMER, List.of("10.12.0.0/16"), List.of());
        });
    }

    /** It replaces the route server's session, and so runs last. That session ignores a route refresh. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aLeakThatIsTheFirstRouteWithItsNextHopIsRemoved() throws IOException {
        Parallel.runForEach(listFrrRouters(), router -> {
            // This leak gives the fact, and shows that the node has the router's table.
            router.neighbors.setAnnouncements(
                    List.of(new Announcement(0, CUSTOMER, "10.20.0.0/16", "64502 64501 64500")));
            router.waitForRejection("10.20.0.0/16");
            router.namespace.runScript("ip address add 203.0.113.2/24 dev " + ROUTE_SERVER.getLinkName(0));
            new RawUpdates(ROUTE_SERVER, true)
                    .setNextHop("203.0.113.11")
                    .addRoute(21, 64502, 64501, 64500)
                    .send(router.neighbors);
            router.waitForRejection("10.21.0.0/16");
        });
    }

    private List<EdgeRouter> listFrrRouters() {
        return routers.stream().filter(router -> !router.variant.kind.isBird()).toList();
    }

    @Test
    void aPathThatIsValidFromAProviderStaysWhileARouteServerLeaksIt() throws IOException {
        Parallel.runForEach(routers, router -> {
            Announcement valid = new Announcement(0, PROVIDER, "10.40.0.0/16", "64503 64501 64500");
            Announcement leak = new Announcement(0, ROUTE_SERVER, valid.prefix(), valid.path());
            router.neighbors.setAnnouncements(List.of(valid, leak));
            router.waitForRejection(leak.prefix());
            // The customer gets this route after the effects of the rejection.
            Announcement marker = new Announcement(0, PROVIDER, "10.41.0.0/16", "64503 64520");
            router.neighbors.setAnnouncements(List.of(valid, leak, marker));
            router.waitForRoutes(CUSTOMER, List.of(valid.prefix(), marker.prefix()), List.of());
        });
    }

    /** Only the hop from AS64501 to AS4294967295 proves the leak. */
    @Test
    void aLeakThroughTheLastAsnIsRemoved() throws IOException {
        Parallel.runForEach(routers, router -> {
            router.neighbors.setAnnouncements(List.of(
                    new Announcement(0, CUSTOMER, "10.30.0.0/16", "64502 4294967295 64501 64500"),
                    new Announcement(0, CUSTOMER, "10.31.0.0/16", "64502 4294967294 64501 64500"),
                    new Announcement(0, CUSTOMER, "10.32.0.0/16", "64502 64520")));
            router.waitForRejection("10.31.0.0/16");
            router.waitForRoutes(PROVIDER, List.of("10.32.0.0/16"), List.of("10.30.0.0/16", "10.31.0.0/16"));
        });
    }
}
