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

/** AS64510 as two border routers of one kind, joined by iBGP over the link "internal", with its {@link Neighbors}. */
final class BorderNetwork implements AutoCloseable {
    /** A link token of AS64510 as BIRD prints it. */
    static final Pattern TOKEN = Pattern.compile(" ?\\(64510, 3[89]\\d{8}, \\d+\\)");

    final RouterKind kind;
    final Neighbors neighbors;
    final List<Namespace> routers = new ArrayList<>();

    /** With {@code isPlain} the routers have no trace of hopproof. */
    BorderNetwork(Path directory, RouterKind kind, RouterLab lab, boolean isPlain) throws IOException {
        this.kind = kind;
        Path root = Files.createDirectory(directory.resolve(kind + (isPlain ? "-plain" : "")));
        neighbors = new Neighbors(root);
        for (int routerIndex = 0; routerIndex < 2; routerIndex++) {
            routers.add(new Namespace(Files.createDirectory(root.resolve("router" + routerIndex))));
            neighbors.connectRouter(routers.get(routerIndex));
        }
        routers.get(0).connectTo(routers.get(1), "internal");
        for (int routerIndex = 0; routerIndex < 2; routerIndex++) {
            Namespace router = routers.get(routerIndex);
            router.runScript(("for address in 198.51.102.%1$d/30 2001:db8:2::%1$d/126 fe80::%1$d/64;"
                            + " do ip address add $address dev internal; done")
                    .formatted(routerIndex + 1));
            kind.startRouter(router, routerIndex, isPlain ? "" : lab.connectRouter(router, routerIndex), lab, isPlain);
        }
        neighbors.start();
    }

    /**
     * Returns both kernels' BGP routes as "prefix at routerIndex" with their links or their type, and the neighbors'
     * routes as "prefix to session" with their attributes other than link tokens.
     */
    Map<String, String> readState() throws IOException {
        Map<String, String> state = new TreeMap<>(neighbors.readReceivedRoutes());
        state.replaceAll((key, attributes) -> TOKEN.matcher(attributes).replaceAll(""));
        for (int routerIndex = 0; routerIndex < routers.size(); routerIndex++) {
            for (String option : List.of("-4", "-6")) {
                for (JsonNode route :
                        Json.MAPPER.readTree(routers.get(routerIndex).runScript("ip -j " + option + " route"))) {
                    if (isBgpRoute(route)) {
                        String links = String.join(" ", new TreeSet<>(route.findValuesAsText("dev")));
                        state.put(
                                route.path("dst").asText() + " at " + routerIndex,
                                route.path("type").asText(links));
                    }
                }
            }
        }
        return state;
    }

    /** BIRD also installs its routes to the attached networks, which have no gateway. */
    private static boolean isBgpRoute(JsonNode route) {
        String protocol = route.path("protocol").asText();
        return protocol.equals("bgp")
                || (protocol.equals("bird")
                        && (route.has("type") || route.findValue("gateway") != null || route.findValue("via") != null));
    }

    void waitForNodeSessions() throws IOException {
        for (int routerIndex = 0; routerIndex < routers.size(); routerIndex++) {
            routers.get(routerIndex).waitForOutput(kind.getNodeSessionQuery(routerIndex), "Established");
        }
    }

    /** Waits until the router holds a route from the node for each of {@code prefixes}. */
    void waitForNodeRoutes(int routerIndex, List<String> prefixes) throws IOException {
        for (String prefix : prefixes) {
            routers.get(routerIndex).waitForOutput(kind.getNodeRouteQuery(routerIndex), prefix);
        }
    }

    @Override
    public void close() throws IOException {
        neighbors.close();
        for (Namespace router : routers) {
            router.close();
        }
    }
}
