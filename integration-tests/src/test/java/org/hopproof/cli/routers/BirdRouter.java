package org.hopproof.cli.routers;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.filters.FilterFormat;

/** A {@link BorderRouter} that runs BIRD. */
final class BirdRouter extends BorderRouter {
    private static final String CLIENT = "birdc -s router.ctl ";

    @FunctionalInterface
    interface Starter {
        void startDaemon() throws IOException;
    }

    private String pid = "";

    BirdRouter(Namespace namespace, RouterKind kind, NetworkSpec spec, int index) {
        super(namespace, kind, spec, index);
    }

    @Override
    void start(RouterLab lab) throws IOException {
        String options = "connect delay time 1; connect retry time 1; error wait time 1, 1;"
                + (spec.hasGracefulRestart() ? " graceful restart on;" : "");
        String kernelOptions = spec.hasGracefulRestart() ? "graceful restart;" : "";
        StringBuilder config = new StringBuilder(setMemberAsn(readConfiguration("bird.conf"))
                .replace("PORT = 1790", "PORT = " + spec.topology().getNodePort(index))
                .replace("ROUTER = 127.0.0.1", "ROUTER = " + managementAddress)
                .replace("NODE = 127.0.0.1", "NODE = " + getNodeAddress(false))
                .replaceAll("template bgp \\w+ \\{", "$0 " + options)
                .replace("protocol kernel {", "protocol kernel {" + kernelOptions)
                .replace("bgp_local_pref = local_preference;", """
                        bgp_local_pref = local_preference;
                        if (64510, 666) ~ bgp_community then dest = RTD_BLACKHOLE;
                        if (64510, 667) ~ bgp_community then {
                          bgp_path.prepend(64510); bgp_large_community.delete([(64510, 9235, *)]);
                        }
                        if (64510, 668) ~ bgp_community then bgp_large_community.delete([(64510, *, *)]);
                        """));
        listOtherRouters().forEach(other -> appendInternalNeighbor(config, other));
        spec.listAddedNeighbors().forEach(neighbor -> appendNeighbor(config, neighbor));
        if (!spec.isPlain()) {
            config.append(spec.hasStandbySession() ? formatStandbySession() : "");
            namespace.writeFile("bird-hopproof.conf", setMemberAsn(spec.readConfiguration("bird-hopproof.conf")));
            namespace.writeFile("hopproof-tokens.conf", Files.readString(lab.getTokenFile("bird")));
        }
        namespace.writeFile("bird.conf", config.toString());
        if (spec.isFiltering()) {
            startFiltering(lab, namespace, kind, managementAddress, () -> startDaemon(""));
        } else {
            startDaemon("");
        }
    }

    /** Gives the daemon that {@code starter} starts its facts: over RTR in BIRD 3, and by a watcher in BIRD 2. */
    static void startFiltering(RouterLab lab, Namespace router, RouterKind kind, String address, Starter starter)
            throws IOException {
        router.writeFile(
                "bird-rtr.conf",
                kind.isCurrent()
                        ? RouterLab.readShippedFile("filtering/bird-rtr.conf")
                        : FilterFormat.BIRD.formatFilter(RouteFilter.EMPTY));
        starter.startDaemon();
        if (!kind.isCurrent()) {
            router.waitForOutput(CLIENT + "show status", "up and running");
            lab.startFilterWatcher(router, address, "bird", "cat >bird-rtr.conf; " + CLIENT + "configure");
        }
    }

    /** In a confederation, puts the sessions with the node and the other routers into the router's member AS. */
    private String setMemberAsn(String config) {
        if (spec.topology() != Topology.CONFEDERATION) {
            return config;
        }
        int memberAsn = spec.topology().getSessionAsn(index);
        return config.replaceAll(
                        "(internal_neighbor \\{\\s+local|HOPPROOF_ROUTER_PORT) as \\w+;",
                        "$1 as " + memberAsn + "; confederation 64510;")
                .replace("HOPPROOF_PORT as HOPPROOF_ASN", "HOPPROOF_PORT as " + memberAsn);
    }

    private void startDaemon(String options) throws IOException {
        namespace.runScript(kind.formatCommand("bird -p -c bird.conf"));
        pid = namespace.startProgram("bird", kind.formatCommand("bird -f -s router.ctl -c bird.conf " + options));
    }

    private void appendInternalNeighbor(StringBuilder config, int other) {
        Topology topology = spec.topology();
        for (int version : List.of(4, 6)) {
            config.append("protocol static { ipv%d; route %s/%d via %s { igp_metric = %d; }; }\n"
                    .formatted(
                            version,
                            Topology.getLoopbackAddress(version, other),
                            version == 4 ? 32 : 128,
                            Topology.getLinkAddress(version, topology.findNextRouter(index, other), index),
                            // Unlike the node, BIRD ranks another member's route and an iBGP one by their IGP costs.
                            index < 2 && topology.isOtherMember(index, other) ? 5 : Topology.getIgpCost(other)));
        }
        if (topology.isOtherMember(index, other)) {
            config.append("""
                    protocol bgp router%1$d from internal_neighbor {
                      neighbor %2$s as %3$d; source address %4$s; multihop; confederation member;
                      ipv4 { %6$s }; ipv6 { next hop address %5$s; %6$s };
                    }
                    """.formatted(
                            other,
                            Topology.getLoopbackAddress(4, other),
                            topology.getSessionAsn(other),
                            Topology.getLoopbackAddress(4, index),
                            Topology.getLoopbackAddress(6, index),
                            spec.isPlain() ? "" : "export filter { export_internal_route(true); };"));
        } else if (topology.hasSession(index, other)) {
            boolean isClient = topology.isClient(index, other);
            config.append(
                    "protocol bgp router%d from %s { neighbor %s as %d; source address %s; %s ipv6 { next hop address %s; }; }\n"
                            .formatted(
                                    other,
                                    isClient ? "reflector_client" : "internal_neighbor",
                                    Topology.getLoopbackAddress(4, other),
                                    topology.getSessionAsn(other),
                                    Topology.getLoopbackAddress(4, index),
                                    isClient && topology.hasSharedClusterId(index)
                                            ? "rr cluster id " + Topology.CLUSTER_ID + ";"
                                            : "",
                                    Topology.getLoopbackAddress(6, index)));
        }
    }

    private void appendNeighbor(StringBuilder config, Neighbor neighbor) {
        String address = neighbor.getAddress(index) + (neighbor.isLinkLocal() ? "%" + neighbor.getLinkName(index) : "");
        if (neighbor == Neighbor.ROUTE_SERVER) {
            config.append(formatRouteServerSession(address, !spec.isPlain()));
            return;
        }
        boolean hasAlias = neighbor.isLinkLocal() && spec.takesRejections();
        String filters =
                "import filter { import_route(%1$d, HOPPROOF_%2$s, %3$d); %4$s accept; }; export filter { export_route(%1$d, %5$b); };"
                        .formatted(
                                neighbor.asn,
                                neighbor.role,
                                neighbor.localPreference,
                                hasAlias ? "hopproof_set_alias(" + neighbor.hostNumber + ");" : "",
                                neighbor.isCustomer());
        config.append(
                "protocol bgp from external_neighbor { local as %d; neighbor %s as %d; ipv4 { %s %s }; ipv6 { %5$s }; local role %6$s; }\n"
                        .formatted(
                                neighbor.getRouterAsn(),
                                address,
                                neighbor.asn,
                                neighbor.isLinkLocal() ? "extended next hop;" : "",
                                filters,
                                neighbor.getRouterRole()));
        if (hasAlias) {
            config.append("protocol static { ipv6 { table hopproof_igp6; }; route fd00:7908::%x/128 via %s; }\n"
                    .formatted(neighbor.hostNumber, address));
        }
    }

    static String formatRouteServerSession(String address, boolean attachesTokens) {
        int asn = Neighbor.ROUTE_SERVER.asn;
        String filter = attachesTokens ? "import filter { import_route_server_route(" + asn + ", 150); accept; };" : "";
        return "protocol bgp from route_server { neighbor %1$s as %2$d; ipv4 { %3$s }; ipv6 { %3$s }; }\n"
                .formatted(address, asn, filter);
    }

    private String formatStandbySession() {
        return "protocol bgp hopproof_standby from hopproof_node { source address "
                + RouterLab.getIpv4Address(managementAddress) + "; neighbor "
                + RouterLab.STANDBY_ADDRESS + " port 1792 as HOPPROOF_ASN; }\n";
    }

    @Override
    void killBgpDaemon() throws IOException {
        namespace.stopProgram(pid, "KILL");
    }

    @Override
    void recoverBgpDaemon() throws IOException {
        startDaemon("-R");
    }

    /** Deletes the route to another router's IPv6 loopback address. Their session, which is over IPv4, stays. */
    void deleteIpv6LoopbackRoute(int other) throws IOException {
        namespace.runScript("sed -i '\\|route %s/128|d' bird.conf".formatted(Topology.getLoopbackAddress(6, other)));
        namespace.waitForOutput(CLIENT + "configure", "Reconfigur");
    }

    /** Replaces the host route to another router's IPv6 loopback address by one to the /48 that contains it. */
    void shortenIpv6LoopbackRoute(int other) throws IOException {
        namespace.runScript("sed -i 's|route %s/128|route 2001:db8:b::/48|' bird.conf"
                .formatted(Topology.getLoopbackAddress(6, other)));
        namespace.waitForOutput(CLIENT + "configure", "Reconfigur");
    }

    /** Suspends the daemon, as a scan of a full kernel table does in BIRD 2. */
    void suspendDaemon(int seconds) throws IOException {
        namespace.runScript("kill -STOP %1$s; sleep %2$d; kill -CONT %1$s".formatted(pid, seconds));
    }

    @Override
    String getNodeRouteQuery(boolean isStandby) {
        return CLIENT + "show route protocol hopproof" + (isStandby ? "_standby" : "");
    }

    @Override
    String getHeldRouteQuery() {
        return CLIENT + "'show route where (64510, 7908, 7) ~ bgp_large_community'";
    }

    @Override
    String getNodeSessionQuery(boolean isStandby) {
        return CLIENT + "show protocols hopproof" + (isStandby ? "_standby" : "");
    }

    @Override
    List<String> listDiagnosticScripts(List<String> prefixes) {
        List<String> scripts = new ArrayList<>(List.of(CLIENT + "show status", CLIENT + "show protocols"));
        List<String> sessions = new ArrayList<>(List.of("hopproof", "hopproof_standby"));
        listOtherRouters().forEach(other -> sessions.add("router" + other));
        for (String prefix : prefixes) {
            scripts.add(CLIENT + "show route " + prefix + " all");
            sessions.forEach(session -> scripts.add(CLIENT + "show route " + prefix + " export " + session));
        }
        return scripts;
    }

    @Override
    void connectStandby() throws IOException {
        namespace.runScript("echo '" + formatStandbySession() + "' >>bird.conf; " + CLIENT + "configure");
    }
}
