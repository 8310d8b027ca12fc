package org.hopproof.cli.routers;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.hopproof.net.Json;

/** AS64510 as border routers of one kind, joined by iBGP, with its {@link Neighbors}. */
final class BorderNetwork implements AutoCloseable {
    /** A link token of AS64510 as BIRD prints it. */
    static final Pattern TOKEN = Pattern.compile(" ?\\(64510, 3[89]\\d{8}, \\d+\\)");

    private static final int MAX_DIAGNOSED_PREFIX_COUNT = 3;

    final RouterKind kind;
    final NetworkSpec spec;
    final Neighbors neighbors;
    final List<BorderRouter> routers = new ArrayList<>();
    private final Path directory;

    BorderNetwork(Path parentDirectory, RouterKind kind, NetworkSpec spec) throws IOException {
        this.kind = kind;
        this.spec = spec;
        directory = Files.createDirectory(parentDirectory.resolve(kind + "-" + spec.source()));
        neighbors = new Neighbors(directory);
    }

    void start(RouterLab lab) throws IOException {
        for (int index = 0; index < spec.topology().routerCount; index++) {
            Namespace namespace = new Namespace(Files.createDirectory(directory.resolve("router" + index)));
            BorderRouter router = kind.isBird()
                    ? new BirdRouter(namespace, kind, spec, index)
                    : new FrrRouter(namespace, kind, spec, index);
            namespace.runScript(
                    "echo 1 >/proc/sys/net/ipv4/ip_forward; ip address add %s dev lo; ip address add %s dev lo"
                            .formatted(Topology.getLoopbackAddress(4, index), Topology.getLoopbackAddress(6, index)));
            for (BorderRouter other : routers) {
                if (spec.topology().hasLink(index, other.index)) {
                    namespace.connectTo(other.namespace, Topology.getLinkName(index, other.index));
                    addLinkAddresses(router, other);
                    addLinkAddresses(other, router);
                }
            }
            routers.add(router);
            neighbors.connectRouter(namespace);
            router.managementAddress = spec.isPlain() ? "" : lab.connectRouter(namespace, index);
        }
        Parallel.runForEach(routers, router -> router.start(lab));
        neighbors.start();
    }

    private static void addLinkAddresses(BorderRouter router, BorderRouter other) throws IOException {
        router.namespace.runScript("for address in %s/28 %s/64 fe80::%d/64; do ip address add $address dev %s; done"
                .formatted(
                        Topology.getLinkAddress(4, router.index, other.index),
                        Topology.getLinkAddress(6, router.index, other.index),
                        router.index + 1,
                        Topology.getLinkName(router.index, other.index)));
    }

    /**
     * Returns the kernels' BGP routes as "prefix at routerIndex" with their links or their type, and the neighbors'
     * routes as "prefix to session" with their attributes other than link tokens.
     */
    Map<String, String> readState() throws IOException {
        Map<String, String> state = new TreeMap<>(neighbors.readReceivedRoutes());
        state.replaceAll((key, attributes) -> TOKEN.matcher(attributes).replaceAll(""));
        for (BorderRouter router : routers) {
            String tables = router.namespace.runScript("ip -j -4 route; ip -j -6 route");
            for (String table : tables.lines().toList()) {
                for (JsonNode route : Json.MAPPER.readTree(table)) {
                    if (isBgpRoute(route)) {
                        String links = String.join(" ", new TreeSet<>(route.findValuesAsText("dev")));
                        state.put(
                                route.path("dst").asText() + " at " + router.index,
                                route.path("type").asText(links));
                    }
                }
            }
        }
        return state;
    }

    /** Returns the routers' and the node's state for the first prefixes among {@code keys}, which are keys of {@link #readState}. */
    String readDiagnostics(RouterLab lab, List<String> keys) throws IOException {
        List<String> prefixes = keys.stream()
                .map(key -> key.split(" ", 2)[0])
                .distinct()
                .limit(MAX_DIAGNOSED_PREFIX_COUNT)
                .toList();
        StringBuilder output = new StringBuilder("\n\nState of " + directory.getFileName() + " for " + prefixes);
        for (BorderRouter router : routers) {
            output.append(router.readDiagnostics(prefixes));
        }
        return output + neighbors.readDiagnostics(prefixes) + (spec.isPlain() ? "" : lab.readDiagnostics(prefixes));
    }

    /** BIRD also installs its routes to the attached networks, which have no gateway. */
    private static boolean isBgpRoute(JsonNode route) {
        String protocol = route.path("protocol").asText();
        return protocol.equals("bgp")
                || (protocol.equals("bird")
                        && (route.has("type") || route.findValue("gateway") != null || route.findValue("via") != null));
    }

    void waitForNodeSessions(boolean isStandby) throws IOException {
        for (BorderRouter router : routers) {
            router.namespace.waitForOutput(router.getNodeSessionQuery(isStandby), "Established");
        }
    }

    /** Waits until the router holds a route from the node, or from its standby, for each of {@code prefixes}. */
    void waitForNodeRoutes(int routerIndex, boolean isStandby, List<String> prefixes) throws IOException {
        BorderRouter router = routers.get(routerIndex);
        for (String prefix : prefixes) {
            router.namespace.waitForOutput(router.getNodeRouteQuery(isStandby), prefix);
        }
    }

    @Override
    public void close() throws IOException {
        neighbors.close();
        for (BorderRouter router : routers) {
            router.namespace.close();
        }
    }
}
