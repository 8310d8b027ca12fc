package org.hopproof.cli.routers;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A {@link BorderRouter} that runs FRR. It also originates a route. */
final class FrrRouter extends BorderRouter {
    private String bgpPid = "";

    FrrRouter(Namespace namespace, RouterKind kind, NetworkSpec spec, int index) {
        super(namespace, kind, spec, index);
    }

    @Override
    void start(RouterLab lab) throws IOException {
        StringBuilder config = new StringBuilder();
        if (spec.topology().hasSharedClusterId(index)) {
            config.append("router bgp 64510\n bgp cluster-id " + Topology.CLUSTER_ID + "\nexit\n");
        }
        if (spec.hasGracefulRestart()) {
            config.append("router bgp 64510\n bgp graceful-restart\n bgp graceful-restart preserve-fw-state\nexit\n");
        }
        config.append(spec.isPlain() ? "" : Files.readString(lab.getTokenFile("frr")));
        config.append(readConfiguration("frr.conf").replace(RouterLab.NODE_ADDRESS, getNodeAddress(false)));
        for (int other : listOtherRouters()) {
            addInternalNeighbor(config, other);
        }
        spec.listAddedNeighbors().forEach(neighbor -> appendNeighbor(config, neighbor));
        for (Neighbor neighbor : Neighbor.SHIPPED) {
            config.append(
                    "router bgp 64510\n neighbor %s timers connect 1\nexit\n".formatted(neighbor.getAddress(index)));
        }
        config.append(spec.hasStandbySession() && !spec.isPlain() ? formatStandbySession() : "");
        // By default the last tie-break is the order of arrival, which two networks do not share.
        config.append("""
                router bgp 64510
                 bgp bestpath compare-routerid
                 no bgp network import-check
                 address-family ipv6 unicast
                  network 2001:db8:ffff::/48
                 exit-address-family
                exit
                """);
        List<String> pids = startDaemons(namespace, kind, setMemberAsn(config.toString()));
        bgpPid = pids.get(pids.size() - 1);
        if (spec.isFiltering()) {
            lab.startFilterWatcher(namespace, managementAddress, "frr", kind.formatCommand("vtysh -f /dev/stdin"));
        }
    }

    /** In a confederation, puts the router and its sessions with the node and over iBGP into its member AS. */
    private String setMemberAsn(String config) {
        Topology topology = spec.topology();
        if (topology != Topology.CONFEDERATION) {
            return config;
        }
        // FRR 8 finds no policy on a session between members, even if it has one.
        String options = """
                router bgp 64510
                 bgp confederation identifier 64510
                 bgp confederation peers %d
                 no bgp ebgp-requires-policy
                exit
                """.formatted(topology.getSessionAsn(index == 2 ? 0 : 2));
        // FRR applies the identifier only to those interface neighbors that already exist.
        return (options + config + options)
                .replaceAll("(router bgp|remote-as) 64510", "$1 " + topology.getSessionAsn(index))
                .replace("port 1790", "port " + topology.getNodePort(index));
    }

    private void appendMemberSession(StringBuilder config, int other) {
        String address = Topology.getLoopbackAddress(4, other);
        config.append(
                """
                route-map FROM-MEMBER permit 10
                router bgp 64510
                 neighbor %1$s remote-as %2$d
                 neighbor %1$s ebgp-multihop
                 neighbor %1$s update-source %3$s
                 neighbor %1$s timers connect 1
                """.formatted(address, spec.topology().getSessionAsn(other), Topology.getLoopbackAddress(4, index)));
        for (int version : List.of(4, 6)) {
            config.append("""
                     address-family ipv%1$d unicast
                      neighbor %2$s activate
                      neighbor %2$s next-hop-self
                      neighbor %2$s route-map FROM-MEMBER in
                      neighbor %2$s route-map %3$s out
                     exit-address-family
                    """.formatted(version, address, spec.isPlain() ? "FROM-MEMBER" : "HOPPROOF-TO-CLIENT"));
        }
        config.append("exit\n");
    }

    /** Moves the iBGP session with router {@code other} to IPv6, so that its IPv4 routes need a next hop alias. */
    void useIpv6Session(int other) throws IOException {
        String address = Topology.getLoopbackAddress(6, other);
        List<String> commands = new ArrayList<>(List.of("route-map FROM-ROUTER permit 10"));
        if (!spec.isPlain()) {
            commands.add("set large-community 64510:7909:1007 additive");
            applyCommands("ipv6 route fd00:7908::7/128 " + Topology.getLinkAddress(6, other, index));
        }
        commands.addAll(List.of("exit", "router bgp", "no neighbor " + Topology.getLoopbackAddress(4, other)));
        Stream.of(
                        "peer-group INTERNAL",
                        "update-source " + Topology.getLoopbackAddress(6, index),
                        "capability extended-nexthop",
                        "timers connect 1")
                .forEach(option -> commands.add("neighbor " + address + " " + option));
        commands.addAll(List.of("address-family ipv4 unicast", "neighbor " + address + " route-map FROM-ROUTER in"));
        applyCommands(commands.toArray(String[]::new));
    }

    private void addInternalNeighbor(StringBuilder config, int other) throws IOException {
        Topology topology = spec.topology();
        for (int version : List.of(4, 6)) {
            namespace.runScript("ip route add %s via %s metric %d"
                    .formatted(
                            Topology.getLoopbackAddress(version, other),
                            Topology.getLinkAddress(version, topology.findNextRouter(index, other), index),
                            Topology.getIgpCost(other)));
        }
        if (topology.isOtherMember(index, other)) {
            appendMemberSession(config, other);
        } else if (topology.hasSession(index, other)) {
            config.append("""
                    router bgp 64510
                     neighbor %1$s peer-group %2$s
                     neighbor %1$s update-source %3$s
                     neighbor %1$s timers connect 1
                    exit
                    """.formatted(
                            Topology.getLoopbackAddress(4, other),
                            topology.isClient(index, other) ? "CLIENTS" : "INTERNAL",
                            Topology.getLoopbackAddress(4, index)));
            if (spec.hasGracefulRestart() && index < other) {
                // After a connection collision of two starting routers, FRR miscounts End-of-RIB and defers selection
                // for 360 s.
                config.append("router bgp 64510\n neighbor %s passive\nexit\n"
                        .formatted(Topology.getLoopbackAddress(4, other)));
            }
        }
    }

    private void appendNeighbor(StringBuilder config, Neighbor neighbor) {
        String peerName = neighbor.isLinkLocal() ? neighbor.getLinkName(index) : neighbor.getAddress(index);
        List<String> options = new ArrayList<>(List.of("remote-as " + neighbor.asn, "timers connect 1"));
        if (neighbor.isLinkLocal()) {
            options.set(0, "interface remote-as " + neighbor.asn);
        } else if (neighbor == Neighbor.ROUTE_SERVER) {
            options.add(1, "peer-group ROUTE-SERVERS");
        } else {
            options.add("local-as " + neighbor.getRouterAsn());
        }
        if (neighbor != Neighbor.ROUTE_SERVER) {
            appendImportMap(config, neighbor);
            options.add("local-role " + neighbor.getRouterRole());
        }
        config.append("router bgp 64510\n");
        options.forEach(option -> config.append(" neighbor " + peerName + " " + option + "\n"));
        for (int version : neighbor == Neighbor.ROUTE_SERVER ? List.<Integer>of() : List.of(4, 6)) {
            config.append(
                    """
                     address-family ipv%1$d unicast
                      neighbor %2$s activate
                      neighbor %2$s route-map FROM-%3$d in
                      neighbor %2$s route-map TO-%4$s out
                     exit-address-family
                    """.formatted(version, peerName, neighbor.asn, neighbor.isCustomer() ? "CUSTOMER" : "OTHERS"));
        }
        config.append("exit\n");
        if (neighbor == Neighbor.ROUTE_SERVER && (spec.isFiltering() || spec.source() == NetworkSpec.Source.SHIPPED)) {
            config.append(formatRouteServerMap(peerName));
        }
        if (neighbor.isLinkLocal() && spec.takesRejections()) {
            config.append("ipv6 route fd00:7908::%x/128 %s %s\n"
                    .formatted(neighbor.hostNumber, neighbor.getAddress(index), peerName));
        }
    }

    /** Attaches the tokens of the route server's clients. */
    static String formatRouteServerMap(String address) {
        return """
                route-map FROM-%1$d permit 10
                 call FROM-ROUTE-SERVER
                 on-match next
                route-map FROM-%1$d permit 20
                 call HOPPROOF-IMPORT-VIA-%1$d
                router bgp 64510
                 address-family ipv4 unicast
                  neighbor %2$s route-map FROM-%1$d in
                 exit-address-family
                 address-family ipv6 unicast
                  neighbor %2$s route-map FROM-%1$d in
                 exit-address-family
                exit
                """.formatted(Neighbor.ROUTE_SERVER.asn, address);
    }

    /** For rejections a link-local neighbor gets an alias, and its ASN is not stated. */
    private void appendImportMap(StringBuilder config, Neighbor neighbor) {
        config.append("""
                bgp community-list standard PREPEND seq 5 permit 64510:667
                route-map FROM-%1$d permit 10
                 call FROM-%2$s
                 on-match next
                route-map FROM-%1$d permit 15
                 match community PREPEND
                 set as-path prepend 64510
                 on-match next
                route-map FROM-%1$d permit 20
                """.formatted(neighbor.asn, neighbor.role));
        if (!spec.isPlain()) {
            config.append(" set large-community 64510:%s additive\n call HOPPROOF-IMPORT-%d\n"
                    .formatted(
                            neighbor.isLinkLocal() && spec.takesRejections()
                                    ? "9236:" + neighbor.hostNumber
                                    : "9235:" + neighbor.asn,
                            neighbor.asn));
        }
        config.append("exit\n");
    }

    private static String formatStandbySession() {
        return """
                router bgp 64510
                 neighbor %1$s peer-group HOPPROOF
                 neighbor %1$s port 1792
                 neighbor %1$s graceful-restart-disable
                exit
                """.formatted(RouterLab.STANDBY_ADDRESS);
    }

    /**
     * Returns the process ids, that of bgpd last. FRR's daemons switch to the user frr, so they get directories that this
     * user can reach. FRR 9 and later configure the other daemons through mgmtd.
     */
    static List<String> startDaemons(Namespace namespace, RouterKind kind, String config) throws IOException {
        namespace.writeFile("frr.conf", config);
        namespace.runScript("for directory in /run /var/tmp /var/lib /etc/frr; do mount -t tmpfs none $directory; done;"
                + " install -d -o frr /run/frr /var/lib/frr; touch /etc/frr/vtysh.conf");
        List<String> pids = new ArrayList<>();
        for (String daemon : kind.isCurrent() ? List.of("mgmtd", "zebra", "staticd") : List.of("zebra", "staticd")) {
            pids.add(startDaemon(namespace, kind, daemon, ""));
        }
        pids.add(startBgpDaemon(namespace, kind, ""));
        return pids;
    }

    private static String startDaemon(Namespace namespace, RouterKind kind, String daemon, String options)
            throws IOException {
        String pid = namespace.startProgram(
                daemon, kind.formatCommand("/usr/lib/frr/" + daemon + " -P 0 --log stdout " + options));
        namespace.waitForOutput(kind.formatCommand("vtysh -c 'show daemons'"), " " + daemon);
        return pid;
    }

    /** Loads the file as FRR's service does, so that no session starts before its policy. */
    private static String startBgpDaemon(Namespace namespace, RouterKind kind, String options) throws IOException {
        String pid = startDaemon(namespace, kind, "bgpd", "-M bmp " + options);
        namespace.runScript("cp frr.conf /etc/frr; " + kind.formatCommand("vtysh --boot"));
        return pid;
    }

    @Override
    void killBgpDaemon() throws IOException {
        // Zebra compares whole seconds, and never removes a stale route that bgpd sent in the second of its exit.
        namespace.runScript("kill -STOP " + bgpPid + "; sleep 2");
        namespace.stopProgram(bgpPid, "KILL");
    }

    /** Kills bgpd as soon as the kernel has a route for the IPv4 {@code prefix}, and so almost always in that second. */
    void killBgpDaemonAfterInstallation(String prefix) throws IOException {
        namespace.runScript("timeout %d sh -c 'until ip route show %s | grep -q .; do sleep 0.01; done'; kill -KILL %s"
                .formatted(Namespace.TIMEOUT.toSeconds(), prefix, bgpPid));
        namespace.runScript("while grep -qs '^State:.[^Z]' /proc/%s/status; do sleep 0.1; done".formatted(bgpPid));
    }

    /** Runs configuration commands. */
    void applyCommands(String... commands) throws IOException {
        namespace.runScript(formatShellScript("configure", String.join("\n", commands)));
    }

    @Override
    void recoverBgpDaemon() throws IOException {
        // The other routers do not connect to one that is restarting.
        namespace.runScript("sed -i '/ passive$/d' frr.conf");
        bgpPid = startBgpDaemon(namespace, kind, kind.isCurrent() ? "--graceful_restart" : "");
    }

    /** Returns a script that runs {@code commands} in FRR's shell. */
    String formatShellScript(String... commands) {
        return kind.formatCommand("vtysh -c '" + String.join("' -c '", commands) + "'");
    }

    @Override
    String getNodeRouteQuery(boolean isStandby) {
        String address = getNodeAddress(isStandby);
        return formatShellScript(
                "show bgp ipv4 neighbors " + address + " routes", "show bgp ipv6 neighbors " + address + " routes");
    }

    @Override
    String getHeldRouteQuery() {
        return formatShellScript(
                "show bgp ipv4 large-community 64510:7908:7", "show bgp ipv6 large-community 64510:7908:7");
    }

    @Override
    String getNodeSessionQuery(boolean isStandby) {
        return formatShellScript("show bgp neighbors " + getNodeAddress(isStandby)) + " | grep 'BGP state'";
    }

    @Override
    List<String> listDiagnosticScripts(List<String> prefixes) {
        List<String> scripts = new ArrayList<>(List.of(
                formatShellScript("show bgp summary"),
                formatShellScript("show bgp neighbors") + " | grep -E '^BGP neighbor|End-of-RIB re|Last reset'",
                formatShellScript("show bgp nexthop", "show ip nht", "show ipv6 nht")));
        for (String prefix : prefixes) {
            boolean isIpv6 = prefix.contains(":");
            scripts.add(formatShellScript(
                    "show bgp %s unicast %s".formatted(isIpv6 ? "ipv6" : "ipv4", prefix),
                    "show %s route %s".formatted(isIpv6 ? "ipv6" : "ip", prefix)));
        }
        List<String> addresses = new ArrayList<>(List.of(getNodeAddress(false), getNodeAddress(true)));
        listOtherRouters().forEach(other -> addresses.add(Topology.getLoopbackAddress(4, other)));
        for (String address : addresses) {
            String query = " neighbors " + address + " advertised-routes wide";
            scripts.add(
                    formatShellScript("show bgp ipv4" + query, "show bgp ipv6" + query) + formatLineFilter(prefixes));
        }
        return scripts;
    }

    @Override
    void connectStandby() throws IOException {
        namespace.writeFile("standby.conf", formatStandbySession());
        namespace.runScript(kind.formatCommand("vtysh -f standby.conf"));
    }
}
