package org.hopproof.cli.routers;

import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It has networks of its own, because FRR 10 resets every session when the option changes. */
class SuppressFibPendingTest extends BorderNetworkTestBase {
    @BeforeAll
    void startNetworks(@TempDir Path directory) throws Exception {
        startNetworks(
                directory,
                "--hosts 1",
                NetworkSpec.DEFAULT,
                RouterKind.listAvailableKinds().stream()
                        .filter(kind -> !kind.isBird())
                        .toList());
    }

    private void configureRouters(String commands) throws IOException {
        for (BorderNetwork network : networks) {
            ((FrrRouter) network.routers.get(0)).applyCommands("router bgp 64510", commands);
        }
    }

    @Test
    void aRejectionDoesNotOutlastItsLeakAndReturnsWithoutTheOption() throws IOException {
        configureRouters("bgp suppress-fib-pending");
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, CUSTOMER, LEAK);
        sendAnnouncements();
        waitForActions(prefixes, 0, "would_reject");
        waitForWarning("suppress-fib-pending", true);
        announcements.clear();
        announce(prefixes, 0, PEER, "64501 64500");
        expectRoute(prefixes, PEER, "64501 64500");
        checkRoutes();

        configureRouters("no bgp suppress-fib-pending\ndo clear bgp peer-group HOPPROOF");
        waitForWarning("suppress-fib-pending", false);
        checkRejection(CUSTOMER, LEAK);
    }
}
