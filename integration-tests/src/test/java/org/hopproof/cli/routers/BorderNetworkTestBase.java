package org.hopproof.cli.routers;

import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.LINK_LOCAL_CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PROVIDER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.lab.cluster.Polling;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Runs several kinds of {@link BorderNetwork} with one lab, and checks the kernels' routes and what the neighbors receive.
 * The routes of AS64500 are valid from peers and the provider, and leaks from customers. Those of AS64520 are all valid.
 * A subclass takes a resource lock of its own, which runs its tests one at a time.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.CONCURRENT)
abstract class BorderNetworkTestBase {
    static final String LEAK = "64502 64501 64500";
    static final String ABSENT = "absent";

    final List<BorderNetwork> networks = new ArrayList<>();
    final List<Announcement> announcements = new ArrayList<>();
    final Map<String, String> expected = new TreeMap<>();
    RouterLab lab;
    String hostName;
    private int lastPrefixNumber;

    void startNetworks(Path directory, String labOptions, NetworkSpec spec, List<RouterKind> kinds) throws Exception {
        lab = new RouterLab(directory, labOptions);
        hostName = lab.findHostNames(64510).get(0);
        for (RouterKind kind : kinds) {
            networks.add(new BorderNetwork(directory, kind, spec));
        }
        Parallel.runForEach(networks, network -> network.start(lab));
    }

    @AfterAll
    void stopNetworks() throws IOException {
        for (BorderNetwork network : networks) {
            network.close();
        }
        if (lab != null) {
            lab.close();
        }
    }

    @BeforeEach
    void waitForNodeSessions() throws IOException {
        announcements.clear();
        expected.clear();
        for (BorderNetwork network : networks) {
            network.waitForNodeSessions(false);
        }
    }

    List<BorderNetwork> listNetworks(boolean isBird) {
        return networks.stream()
                .filter(network -> network.kind.isBird() == isBird)
                .toList();
    }

    /** Returns an IPv4 and an IPv6 prefix that no test has used. */
    List<String> createPrefixes() {
        int number = ++lastPrefixNumber;
        return List.of(
                "10.%d.%d.0/24".formatted(number >> 8, number & 0xFF), "2001:db8:%x::/48".formatted(0x100 + number));
    }

    void announce(List<String> prefixes, int routerIndex, Neighbor neighbor, String path, String... statements) {
        for (String prefix : prefixes) {
            announcements.add(new Announcement(routerIndex, neighbor, prefix, path, String.join("", statements)));
        }
    }

    /** Expects router 0 to use its link to {@code neighbor}, router 1 to follow it, and a customer to receive the path. */
    void expectRoute(List<String> prefixes, Neighbor neighbor, String path) {
        Neighbor receiver = neighbor == CUSTOMER ? LINK_LOCAL_CUSTOMER : CUSTOMER;
        for (String prefix : prefixes) {
            expected.keySet().removeIf(key -> key.startsWith(prefix + " "));
            expected.put(prefix + " at 0", neighbor.getLinkName(0));
            expected.put(prefix + " at 1", "internal");
            expected.put(prefix + " to " + receiver.getLinkName(0), "64510 " + path);
            expected.put(prefix + " to " + receiver.getLinkName(1), "64510 " + path);
            boolean isCustomerRoute = neighbor.isCustomer();
            expected.put(prefix + " to " + PROVIDER.getLinkName(0), isCustomerRoute ? "64510 " + path : ABSENT);
        }
    }

    void expectNoRoute(List<String> prefixes) {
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
    void checkRejection(Neighbor neighbor, String path, String... statements) throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, neighbor, path, statements);
        sendAnnouncements();
        waitForNodeRoutes(prefixes);
        expectNoRoute(prefixes);
        waitForExpectedState();
    }

    void waitForNodeRoutes(List<String> prefixes) throws IOException {
        for (BorderNetwork network : networks) {
            network.waitForNodeRoutes(0, false, prefixes);
        }
    }

    void sendAnnouncements() throws IOException {
        for (BorderNetwork network : networks) {
            network.neighbors.setAnnouncements(announcements);
        }
    }

    void checkRoutes() throws IOException {
        sendAnnouncements();
        waitForExpectedState();
    }

    void waitForExpectedState() throws IOException {
        for (BorderNetwork network : networks) {
            waitForExpectedState(network);
        }
    }

    void waitForExpectedState(BorderNetwork network) throws IOException {
        Map<String, String> actual = new TreeMap<>();
        try {
            Polling.waitUntil("the expected routes", Namespace.TIMEOUT, () -> {
                Map<String, String> state = network.readState();
                expected.keySet().forEach(key -> actual.put(key, state.getOrDefault(key, ABSENT)));
                return actual.equals(expected);
            });
        } catch (IOException e) {
            StateDifference difference = new StateDifference(actual, expected);
            throw new AssertionError(
                    network.kind + ": " + difference + network.readDiagnostics(lab, difference.listKeys()), e);
        }
    }

    /** Waits until the node lists one route of each prefix with {@code action}, for that router of each network. */
    void waitForActions(List<String> prefixes, int routerIndex, String action) throws IOException {
        List<String> addresses = networks.stream()
                .map(network -> network.routers.get(routerIndex).managementAddress)
                .toList();
        Polling.waitUntil(
                "the action " + action + " for " + prefixes,
                Namespace.TIMEOUT,
                () -> lab.readJsonLines("enforcement routes").stream()
                                .filter(route ->
                                        addresses.contains(route.path("router").asText())
                                                && prefixes.contains(
                                                        route.path("prefix").asText())
                                                && route.path("action").asText().equals(action))
                                .count()
                        == (long) prefixes.size() * networks.size());
    }

    /** Waits until {@code status} has a warning with {@code text}, or has none. */
    void waitForWarning(String text, boolean isPresent) throws IOException {
        Polling.waitUntil(
                (isPresent ? "the warning: " : "the end of the warning: ") + text,
                Namespace.TIMEOUT,
                () -> lab.runHopproof("status --as 64510").contains(text) == isPresent);
    }

    List<Long> countReceivedUpdates() throws IOException {
        List<Long> counts = new ArrayList<>();
        for (BorderNetwork network : networks) {
            counts.add(network.neighbors.countReceivedUpdates());
        }
        return counts;
    }
}
