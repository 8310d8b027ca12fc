package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades running FRR routers from the configuration of version 0.3.0, as the manual describes it. */
class FrrUpgradeTest extends BorderNetworkTestBase {
    /** The commands of the upgrade. Routes must work after each, since any time may pass before the next. */
    private static final List<String> UPGRADE_COMMANDS = List.of("vtysh -f upgraded.conf");

    /** For each of {@link #networks}, one that started with the shipped configuration. */
    private final List<BorderNetwork> referenceNetworks = new ArrayList<>();

    @BeforeAll
    void startNetworks(@TempDir Path directory) throws Exception {
        startNetworks(
                directory,
                "--hosts 1",
                NetworkSpec.DEFAULT.withSource(NetworkSpec.Source.RELEASE_0_3_0),
                RouterKind.listAvailableKinds().stream()
                        .filter(kind -> !kind.isBird())
                        .toList());

        for (BorderNetwork network : networks) {
            referenceNetworks.add(new BorderNetwork(directory, network.kind, NetworkSpec.DEFAULT));
        }
        Parallel.runForEach(referenceNetworks, network -> network.start(lab));
    }

    @AfterAll
    void stopReferenceNetworks() throws IOException {
        for (BorderNetwork network : referenceNetworks) {
            network.close();
        }
    }

    @Test
    void loadingOverThePreviousConfigurationKeepsRoutesAndEqualsAFreshLoad() throws IOException {
        // A new role resets its session, so the manual has that as a step of its own.
        for (BorderNetwork network : networks) {
            for (BorderRouter router : network.routers) {
                String roles = getReferenceRouter(network, router).namespace.runScript("grep ' local-role ' frr.conf");
                router.namespace.writeFile("roles.conf", "router bgp 64510\n" + roles + "exit\n");
                router.namespace.runScript(router.kind.formatCommand("vtysh -f roles.conf"));
            }
        }
        List<String> prefixes = createPrefixes();
        List<String> forgedPrefixes = createPrefixes();
        announce(prefixes, 0, PEER, "64501 64500");
        announce(forgedPrefixes, 0, PEER, "64501 64500", "bgp_community.add((65535, 7908));");
        expectRoute(prefixes, PEER, "64501 64500");
        checkRejection(CUSTOMER, LEAK);
        waitForForgedCommunity(forgedPrefixes.get(0), true);
        for (BorderNetwork network : networks) {
            for (BorderRouter router : network.routers) {
                router.namespace.writeFile(
                        "upgraded.conf",
                        getReferenceRouter(network, router).namespace.runScript("cat frr.conf"));
            }
            // FRR replaces an IPv6 route by deleting and adding it, so only IPv4 deletions show a loss.
            network.routers.get(0).namespace.startProgram("monitor", "ip -4 monitor route");
        }

        for (String command : UPGRADE_COMMANDS) {
            for (BorderNetwork network : networks) {
                for (BorderRouter router : network.routers) {
                    router.namespace.runScript(router.kind.formatCommand(command));
                }
            }
            List<String> newPrefixes = createPrefixes();
            announce(newPrefixes, 0, PEER, "64501 64500");
            expectRoute(newPrefixes, PEER, "64501 64500");
            checkRoutes();
        }

        // Only the new import map deletes the community, when FRR applies the changed maps to its routes.
        waitForForgedCommunity(forgedPrefixes.get(0), false);
        checkRejection(CUSTOMER, LEAK);
        for (BorderNetwork network : networks) {
            assertThat(network.routers.get(0).namespace.runScript("cat monitor.log"))
                    .as("%s: the changes of the kernel's routes", network.kind)
                    .doesNotContain("Deleted " + prefixes.get(0));
            for (BorderRouter router : network.routers) {
                assertThat(readRunningConfiguration(router))
                        .as("%s: the configuration of router %d", network.kind, router.index)
                        .containsExactlyInAnyOrderElementsOf(
                                readRunningConfiguration(getReferenceRouter(network, router)));
            }
        }
    }

    private void waitForForgedCommunity(String prefix, boolean isPresent) throws IOException {
        for (BorderNetwork network : networks) {
            FrrRouter router = (FrrRouter) network.routers.get(0);
            router.namespace.waitForOutput(
                    router.formatShellScript("show bgp ipv4 unicast " + prefix) + " | grep --count 65535:7908",
                    isPresent ? "^[1-9]" : "^0");
        }
    }

    private BorderRouter getReferenceRouter(BorderNetwork network, BorderRouter router) {
        return referenceNetworks.get(networks.indexOf(network)).routers.get(router.index);
    }

    /** Returns each line with the unindented line that starts its section. FRR prints some sections in load order. */
    private static List<String> readRunningConfiguration(BorderRouter router) throws IOException {
        String text = router.namespace.runScript(((FrrRouter) router).formatShellScript("show running-config"));
        List<String> lines = new ArrayList<>();
        String section = "";
        for (String line : text.lines().toList()) {
            section = line.startsWith(" ") ? section : line;
            lines.add(section + ": " + line);
        }
        return lines;
    }
}
