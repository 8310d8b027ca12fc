package org.hopproof.cli.routers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.cli.Main;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.JvmOptions;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Address;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.router.bgp.BgpSettings;

/** A lab in a namespace of its own, whose AS64510 accepts routers on loopback and over management links. */
final class RouterLab implements AutoCloseable {
    static final String NODE_ADDRESS = "192.0.2.2";
    static final String NODE_IPV6_ADDRESS = "2001:db8:a::2";

    /** The lab options for routers that deny leaks on import. */
    static final String FILTERING_OPTIONS = Stream.of(NODE_ADDRESS, "[" + NODE_IPV6_ADDRESS + "]", "127.0.0.1")
            .map(address -> " --rtr-listen '%1$s:7908' --bmp-listen '%1$s:11019'".formatted(address))
            .collect(Collectors.joining());

    static final String STANDBY_ADDRESS = "192.0.2.3";
    private static final int FIRST_ROUTER = 10;
    private static final int MAX_ROUTER_COUNT = 12;

    final Namespace namespace;
    private final Path directory;
    private int routerCount;

    RouterLab(Path directory, String options) throws IOException, InterruptedException {
        assumeTrue(
                Namespace.isSupported("ip", "bird", "gobgpd", "/usr/lib/frr/bgpd"),
                "needs root, iproute2, bird2, gobgpd and frr");
        this.directory = directory;
        namespace = new Namespace(directory);
        namespace.writeFile("policies.jsonl", readResource("policies.jsonl"));
        namespace.runScript(
                "ip address add " + NODE_ADDRESS + "/32 dev lo; ip address add " + NODE_IPV6_ADDRESS + " dev lo");
        runHopproof("lab up --policies policies.jsonl --log-replicas 1 --host-setting warm_up_seconds=0 " + options
                + " --router-as 64510 --bgp-listen 192.0.2.2:1790 --bgp-listen '[2001:db8:a::2]:1790' --bgp-listen 127.0.0.1:1790 --bgp-listen 127.0.0.1:1791 --router 127.0.0.1"
                + " --router " + String.join(" --router ", listRouterAddresses())
                + " --jvm-option=" + String.join(" --jvm-option=", JvmOptions.QUICK_START));
        for (String format : new String[] {"bird", "frr"}) {
            exportTokens(format);
        }
    }

    /** Writes {@link #getTokenFile}, with the two peers as the clients of {@link Neighbor#ROUTE_SERVER}. */
    void exportTokens(String format) throws IOException {
        runHopproof("tokens export --as 64510 --route-server 64506=64501,64504 --format " + format + " --output "
                + getTokenFile(format));
    }

    static String readResource(String name) throws IOException {
        try (InputStream resource = RouterLab.class.getResourceAsStream("/routers/" + name)) {
            return new String(requireNonNull(resource).readAllBytes(), UTF_8);
        }
    }

    static String readShippedFile(String name) throws IOException {
        return Files.readString(Path.of(System.getProperty("hopproof.root"), "routers", name));
    }

    Path getTokenFile(String format) {
        return directory.resolve("tokens." + format);
    }

    String runHopproof(String arguments) throws IOException {
        return runCommand(namespace, arguments + " --lab lab");
    }

    JsonNode readJson(String arguments) throws IOException {
        return Json.MAPPER.readTree(runHopproof(arguments + " --as 64510 --json"));
    }

    List<JsonNode> readJsonLines(String arguments) throws IOException {
        return Json.MAPPER
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(runHopproof(arguments + " --as 64510 --json"))
                .readAll();
    }

    /** Waits until the routers' listed routes have these actions, each so many times. */
    void waitForActions(Map<String, Long> expectedCounts) throws IOException {
        Map<String, Long> counts = new HashMap<>();
        try {
            Polling.waitUntil("the actions " + expectedCounts, Namespace.TIMEOUT, () -> {
                counts.clear();
                readJsonLines("enforcement routes")
                        .forEach(route -> counts.merge(route.path("action").asText(), 1L, Long::sum));
                return counts.equals(expectedCounts);
            });
        } catch (IOException e) {
            throw new AssertionError("the node lists " + counts + readDiagnostics(List.of()), e);
        }
    }

    /** Returns the status of the node of AS64510, its rejected routes for {@code prefixes}, and the end of each host's log. */
    String readDiagnostics(List<String> prefixes) throws IOException {
        StringBuilder output = new StringBuilder("\n[node] status and rejected routes\n");
        try {
            output.append(runHopproof("lab status")).append(runHopproof("status --as 64510"));
            readJsonLines("enforcement routes").stream()
                    .filter(route -> prefixes.contains(route.path("prefix").asText()))
                    .forEach(route -> output.append(route).append('\n'));
        } catch (IOException e) {
            // Some tests stop the node.
            output.append(e.getMessage());
        }
        // If the node has no log sync, these and the process list tell a replica that has exited from a starved one.
        return output
                + namespace.runDiagnosticScripts(
                        "node",
                        List.of("tail -n 40 lab/control/host-*.log lab/control/log-*.log", "cat /proc/loadavg"));
    }

    /** Advances the wall clock of each host of AS64510, which reads the change within moments. */
    void advanceHostClocks(Duration step) throws IOException {
        for (String name : findHostNames(64510)) {
            Lab.open(directory.resolve("lab")).stepClock(name, step.toMillis());
        }
    }

    void isolateFromLog(String hostName) throws IOException {
        Lab.open(directory.resolve("lab")).isolateFromLog(hostName);
    }

    void healHost(String hostName) throws IOException {
        Lab.open(directory.resolve("lab")).heal(hostName);
    }

    /** Sets the network's mode to enforce, and returns the wall time just before the request. A command would start a JVM in between. */
    long startEnforcement() throws IOException {
        ClientProfile profile = Lab.open(directory.resolve("lab")).getProfile(64510);
        namespace.writeFile("enforce.py", """
                import time, urllib.request
                request = urllib.request.Request("http://%s/v1/networks/64510/enforcement/mode", b'{"mode": "enforce"}',
                    {"Authorization": "Bearer %s", "Content-Type": "application/json"}, method="PUT")
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                print(int(time.time() * 1000))
                opener.open(request)
                """.formatted(profile.httpAddress(), profile.credential()));
        return Long.parseLong(namespace.runScript("python3 enforce.py").strip());
    }

    /** Returns how many BGP sessions a host has established, including those that have ended. */
    long countEstablishedSessions(String hostName) throws IOException {
        return Files.readAllLines(directory.resolve("lab/control").resolve(hostName + ".log")).stream()
                .filter(line -> line.contains(": established;"))
                .count();
    }

    void revokeMember(int asn) throws IOException {
        runCommand(namespace, "federation revoke --federation lab/log-0/federation.toml " + asn);
    }

    /** Namespaces repeat process ids, so their JVMs would share a statistics file and warn of it in their output.
     * Returns standard output alone; standard error, where the JVM prints its other warnings, is part of a failure. */
    static String runCommand(Namespace namespace, String arguments) throws IOException {
        return namespace.runScript(
                "{ errors=$(%s 2>&1 >&3) || { echo \"$errors\"; exit 1; }; } 3>&1".formatted(formatCommand(arguments)));
    }

    private static String formatCommand(String arguments) {
        return "'%s/bin/java' -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData -cp '%s' %s %s"
                .formatted(
                        System.getProperty("java.home"),
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        arguments);
    }

    /**
     * Runs {@code script} on {@code router} for each filter, which is its standard input. The watcher has the router's
     * files and processes, and the lab's network.
     */
    String startFilterWatcher(Namespace router, String routerAddress, String format, String script) throws IOException {
        router.writeFile("load-filter.sh", script);
        String arguments =
                "enforcement filters --lab '%s' --as 64510 --format %s --router %s --watch --hold-time 1h --exec 'sh -e load-filter.sh'"
                        .formatted(directory.resolve("lab"), format, routerAddress);
        return router.startProgram("watcher", formatCommand(arguments), namespace);
    }

    /** Returns the halves of the import token and then of the export token of AS64510 for each neighbor, as BIRD prints them. */
    Map<Integer, List<String>> readTokens() throws IOException {
        LinkTokenList tokens =
                Json.MAPPER.readValue(runHopproof("tokens export --as 64510 --format json"), LinkTokenList.class);
        return tokens.links().stream()
                .collect(Collectors.toMap(
                        link -> (int) link.neighbor(),
                        link -> Stream.of(
                                        link.importCommunity(),
                                        link.importSecondCommunity(),
                                        link.exportCommunity(),
                                        link.exportSecondCommunity())
                                .map(community -> "(" + community.replace(":", ", ") + ")")
                                .toList()));
    }

    /** Returns the network's first host and then its standbys. */
    List<String> findHostNames(int asn) throws IOException {
        return Json.MAPPER
                .readTree(runHopproof("lab status --json --as " + asn))
                .findValuesAsText("name");
    }

    /** Restarts a standby of AS64510 with a BGP listener on {@link #STANDBY_ADDRESS}, port 1792. */
    void addStandbyListener(String hostName, Consumer<NodeConfig> furtherChange) throws IOException {
        namespace.runScript("ip address add " + STANDBY_ADDRESS + "/32 dev lo");
        reconfigureHost(hostName, config -> {
            config.bgp =
                    List.of(BgpSettings.of(64510, List.of(new Address(STANDBY_ADDRESS, 1792)), listRouterAddresses()));
            furtherChange.accept(config);
        });
    }

    /** Restarts a host with one BGP listener for each member AS of {@code networks}, which have started. */
    void setMemberListeners(String hostName, Collection<BorderNetwork> networks) throws IOException {
        Map<Integer, List<BorderRouter>> routersByAsn = networks.stream()
                .flatMap(network -> network.routers.stream())
                .collect(Collectors.groupingBy(router -> router.spec.topology().getSessionAsn(router.index)));
        List<BgpSettings> tables = new ArrayList<>();
        routersByAsn.forEach((memberAsn, routers) -> {
            int port = routers.get(0).spec.topology().getNodePort(routers.get(0).index);
            tables.add(new BgpSettings(
                    64510,
                    List.of(new Address(NODE_ADDRESS, port), new Address(NODE_IPV6_ADDRESS, port)),
                    routers.stream().map(router -> router.managementAddress).toList(),
                    null,
                    (long) memberAsn));
        });
        reconfigureHost(hostName, config -> config.bgp = tables);
    }

    private void reconfigureHost(String hostName, Consumer<NodeConfig> change) throws IOException {
        Path file = directory.resolve("lab").resolve(hostName).resolve("node.toml");
        NodeConfig config = NodeConfig.load(file);
        change.accept(config);
        Files.delete(file);
        config.save(file);
        runHopproof("lab restart " + hostName);
    }

    private static List<String> listRouterAddresses() {
        return IntStream.range(FIRST_ROUTER, FIRST_ROUTER + MAX_ROUTER_COUNT)
                .boxed()
                .flatMap(number -> Stream.of("192.0.2." + number, "2001:db8:a::" + number))
                .toList();
    }

    /** Router 1 of a network reaches the node over IPv6, and the others over IPv4. */
    static String getNodeAddress(int routerIndex) {
        return routerIndex == 1 ? NODE_IPV6_ADDRESS : NODE_ADDRESS;
    }

    /** Returns the IPv4 address of the link that has {@code managementAddress}. */
    static String getIpv4Address(String managementAddress) {
        return managementAddress.replace("2001:db8:a::", "192.0.2.");
    }

    /** Gives {@code router} a link to the node, and returns its address there. */
    synchronized String connectRouter(Namespace router, int routerIndex) throws IOException {
        String linkName = "node" + routerCount;
        List<String> addresses = listRouterAddresses().subList(2 * routerCount, 2 * routerCount + 2);
        routerCount++;
        router.connectTo(namespace, linkName);
        router.runScript("for address in %s/24 %s/64 fe80::1/64; do ip address add $address dev %s; done"
                .formatted(addresses.get(0), addresses.get(1), linkName));
        namespace.runScript("ip address add %1$s dev %2$s; ip route add %3$s dev %2$s; ip route add %4$s dev %2$s"
                .formatted(getNodeAddress(routerIndex), linkName, addresses.get(0), addresses.get(1)));
        return addresses.get(routerIndex == 1 ? 1 : 0);
    }

    @Override
    public void close() throws IOException {
        namespace.close();
    }
}
