package org.hopproof.cli.routers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.hopproof.lab.cluster.Polling;

/** One router with a shipped configuration, its {@link Neighbor#SHIPPED} neighbors, and a session with the route server. */
final class EdgeRouter implements AutoCloseable {
    /** Each open-source router, with each way to enforce that it has. */
    enum Variant {
        BIRD_FILTER(RouterKind.BIRD),
        CURRENT_BIRD_FILTER(RouterKind.CURRENT_BIRD),
        FRR_FILTER(RouterKind.FRR),
        CURRENT_FRR_FILTER(RouterKind.CURRENT_FRR),

        /** It is installed beside the earlier BIRD. */
        OPENBGPD_FILTER(RouterKind.BIRD),
        BIRD_REJECTIONS(RouterKind.BIRD),
        CURRENT_BIRD_REJECTIONS(RouterKind.CURRENT_BIRD),
        FRR_REJECTIONS(RouterKind.FRR),
        CURRENT_FRR_REJECTIONS(RouterKind.CURRENT_FRR);

        final RouterKind kind;

        Variant(RouterKind kind) {
            this.kind = kind;
        }

        static List<Variant> listAvailableVariants() throws IOException, InterruptedException {
            boolean hasOpenBgpd = Namespace.isSupported("bgpctl");
            return Arrays.stream(values())
                    .filter(variant -> RouterKind.listAvailableKinds().contains(variant.kind))
                    .filter(variant -> variant != OPENBGPD_FILTER || hasOpenBgpd)
                    .toList();
        }

        boolean isFiltering() {
            return name().endsWith("_FILTER");
        }
    }

    private static final String ROUTE_SERVER_ADDRESS = Neighbor.ROUTE_SERVER.getAddress(0);

    final Variant variant;
    final Namespace namespace;
    final Neighbors neighbors;
    private final RouterLab lab;
    private String managementAddress = "";

    EdgeRouter(RouterLab lab, Variant variant, Path parentDirectory) throws IOException {
        this.lab = lab;
        this.variant = variant;
        Path directory = Files.createDirectory(parentDirectory.resolve(variant.name()));
        namespace = new Namespace(Files.createDirectory(directory.resolve("router")));
        neighbors = new Neighbors(directory);
    }

    /** The lab must have exported the tokens in this router's format. */
    void start() throws IOException {
        managementAddress = lab.connectRouter(namespace, 0);
        neighbors.connectRouter(namespace);
        neighbors.start();
        if (variant == Variant.OPENBGPD_FILTER) {
            startOpenBgpd();
        } else if (variant.kind.isBird()) {
            startBird();
        } else {
            startFrr();
        }
    }

    private String readShippedFile(String name) throws IOException {
        return RouterLab.readShippedFile((variant.isFiltering() ? "filtering/" : "") + name);
    }

    private void startBird() throws IOException {
        namespace.writeFile("bird-hopproof.conf", readShippedFile("bird-hopproof.conf"));
        namespace.writeFile("hopproof-tokens.conf", Files.readString(lab.getTokenFile("bird")));
        namespace.writeFile(
                "bird.conf",
                readShippedFile("bird.conf")
                                .replace("ROUTER = 127.0.0.1", "ROUTER = " + managementAddress)
                                .replace("NODE = 127.0.0.1", "NODE = " + RouterLab.NODE_ADDRESS)
                                .replaceAll("template bgp \\w+ \\{", "$0 error wait time 1, 1;")
                        + BirdRouter.formatRouteServerSession(ROUTE_SERVER_ADDRESS, true));
        BirdRouter.Starter starter =
                () -> namespace.startProgram("bird", variant.kind.formatCommand("bird -f -s router.ctl -c bird.conf"));
        if (variant.isFiltering()) {
            BirdRouter.startFiltering(lab, namespace, variant.kind, managementAddress, starter);
        } else {
            starter.startDaemon();
        }
    }

    private void startFrr() throws IOException {
        FrrRouter.startDaemons(
                namespace,
                variant.kind,
                Files.readString(lab.getTokenFile("frr"))
                        + readShippedFile("frr.conf")
                        + "router bgp 64510\n neighbor %1$s remote-as %2$d\n neighbor %1$s peer-group ROUTE-SERVERS\nexit\n"
                                .formatted(ROUTE_SERVER_ADDRESS, Neighbor.ROUTE_SERVER.asn)
                        + FrrRouter.formatRouteServerMap(ROUTE_SERVER_ADDRESS));
        if (variant.isFiltering()) {
            lab.startFilterWatcher(
                    namespace, managementAddress, "frr", variant.kind.formatCommand("vtysh -f /dev/stdin"));
        }
    }

    /** The route server's session and rules are those of the peer, with another role. */
    private void startOpenBgpd() throws IOException {
        namespace.writeFile(
                "bgpd.conf",
                readShippedFile("openbgpd.conf")
                        .replace("/etc/bgpd/", "")
                        .replace(
                                "  neighbor 198.51.100.1 {",
                                "  neighbor %s {\n remote-as 64506\n enforce neighbor-as no\n }\n  neighbor 198.51.100.1 {"
                                        .formatted(ROUTE_SERVER_ADDRESS))
                        .replaceAll(
                                "(?m)^(match .*from AS )64501 .*\\n",
                                "$0$164506 set { large-community 64510:9234:1, localpref 150 }\n"));
        namespace.writeFile("hopproof-tokens.conf", Files.readString(lab.getTokenFile("openbgpd")));
        namespace.writeFile("hopproof-filter.conf", lab.runHopproof("enforcement filters --format openbgpd --empty"));
        namespace.runScript(
                "mount -t tmpfs none /run; mkdir /run/openbgpd; chmod 600 *.conf; /usr/sbin/bgpd -n -f bgpd.conf");
        namespace.startProgram("bgpd", "/usr/sbin/bgpd -d -f bgpd.conf");
        namespace.waitForOutput("bgpctl show", "hopproof");
        lab.startFilterWatcher(namespace, managementAddress, "openbgpd", "cat >hopproof-filter.conf; bgpctl reload");
    }

    /** Waits until the node lists a leak of {@code prefix} at this router as rejected. */
    void waitForRejection(String prefix) throws IOException {
        try {
            Polling.waitUntil(
                    variant + ": the rejection of " + prefix,
                    Namespace.TIMEOUT,
                    () -> lab.readJsonLines("enforcement routes").stream()
                            .anyMatch(route -> route.path("router").asText().equals(managementAddress)
                                    && route.path("prefix").asText().equals(prefix)
                                    && route.path("action").asText().equals("rejected")));
        } catch (IOException e) {
            throw new AssertionError(namespace.runScript("tail -n 20 *.log") + lab.readDiagnostics(List.of(prefix)), e);
        }
    }

    /** Waits until {@code receiver} has a route for each of {@code present} and none of {@code absent}, and returns all routes. */
    Map<String, String> waitForRoutes(Neighbor receiver, List<String> present, List<String> absent) throws IOException {
        String suffix = " to " + receiver.getLinkName(0);
        try {
            Polling.waitUntil(variant + ": " + present + " and none of " + absent + suffix, Namespace.TIMEOUT, () -> {
                Map<String, String> routes = neighbors.readReceivedRoutes();
                return present.stream().allMatch(prefix -> routes.containsKey(prefix + suffix))
                        && absent.stream().noneMatch(prefix -> routes.containsKey(prefix + suffix));
            });
        } catch (IOException e) {
            throw new AssertionError(neighbors.readReceivedPaths() + "\n" + namespace.runScript("tail -n 20 *.log"), e);
        }
        return neighbors.readReceivedRoutes();
    }

    @Override
    public void close() throws IOException {
        neighbors.close();
        namespace.close();
    }
}
