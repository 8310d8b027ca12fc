package org.hopproof.cli.routers;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/**
 * Starts one of two border routers: the shipped configuration with other addresses, or the same policy without hopproof.
 * Both get the iBGP session and the link-local neighbors as docs/routers.md describes them, a blackhole community (BIRD) and a local route (FRR).
 */
enum RouterKind {
    BIRD {
        @Override
        void startRouter(Namespace router, int routerIndex, String managementAddress, RouterLab lab, boolean isPlain)
                throws IOException {
            String text = isPlain ? RouterLab.readResource("plain-bird.conf") : RouterLab.readShippedFile("bird.conf");
            StringBuilder config = new StringBuilder(
                    text.replace("198.51.100.", "198.51.10" + routerIndex + ".")
                            .replace("ROUTER = 127.0.0.1", "ROUTER = " + managementAddress)
                            .replace("NODE = 127.0.0.1", "NODE = " + RouterLab.getNodeAddress(routerIndex))
                            .replace(
                                    "bgp_local_pref = local_preference;",
                                    "bgp_local_pref = local_preference; if (64510, 666) ~ bgp_community then dest = RTD_BLACKHOLE;"));
            config.append("""
                    protocol bgp other_router from internal_neighbor {
                      neighbor 198.51.102.%d as 64510; connect delay time 1; ipv6 { next hop address 2001:db8:2::%d; };
                    }
                    """.formatted(2 - routerIndex, 1 + routerIndex));
            for (Neighbor neighbor : LINK_LOCAL_NEIGHBORS) {
                String filters =
                        "import filter { import_route(%1$d, HOPPROOF_%2$s, %3$d); %4$s accept; }; export filter { export_route(%1$d, %5$b); };"
                                .formatted(
                                        neighbor.asn,
                                        neighbor.role,
                                        neighbor.localPreference,
                                        isPlain ? "" : "hopproof_set_alias(" + neighbor.hostNumber + ");",
                                        neighbor.isCustomer());
                String address = neighbor.getLinkLocalAddress() + "%" + neighbor.getLinkName(routerIndex);
                config.append(
                        "protocol bgp from external_neighbor { neighbor %1$s as %2$d; ipv4 { extended next hop; %3$s }; ipv6 { %3$s }; }\n"
                                .formatted(address, neighbor.asn, filters));
                if (!isPlain) {
                    config.append("protocol static { ipv6 { table hopproof_igp6; }; route fd00:7908::%x/128 via %s; }\n"
                            .formatted(neighbor.hostNumber, address));
                }
            }
            router.writeFile("bird.conf", config.toString());
            router.writeFile("bird-hopproof.conf", RouterLab.readShippedFile("bird-hopproof.conf"));
            router.writeFile("hopproof-tokens.conf", Files.readString(lab.getTokenFile("bird")));
            router.startProgram("bird", "bird -f -s router.ctl -c bird.conf");
        }

        @Override
        String getNodeRouteQuery(int routerIndex) {
            return "birdc -s router.ctl show route protocol hopproof";
        }

        @Override
        String getNodeSessionQuery(int routerIndex) {
            return "birdc -s router.ctl show protocols hopproof";
        }

        @Override
        void connectStandby(Namespace router) throws IOException {
            router.runScript(
                    "echo 'protocol bgp hopproof_standby from hopproof_node { neighbor " + RouterLab.STANDBY_ADDRESS
                            + " port 1792 as HOPPROOF_ASN; }' >>bird.conf; birdc -s router.ctl configure");
            router.waitForOutput("birdc -s router.ctl show route protocol hopproof_standby", "unreachable");
        }
    },

    FRR {
        @Override
        void startRouter(Namespace router, int routerIndex, String managementAddress, RouterLab lab, boolean isPlain)
                throws IOException {
            String text = isPlain
                    ? RouterLab.readResource("plain-frr.conf")
                    : Files.readString(lab.getTokenFile("frr"))
                            + RouterLab.readShippedFile("frr.conf")
                                    .replace(RouterLab.NODE_ADDRESS, RouterLab.getNodeAddress(routerIndex));
            StringBuilder config = new StringBuilder(text.replace("198.51.100.", "198.51.10" + routerIndex + "."));
            StringBuilder staticRoutes = new StringBuilder();
            for (Neighbor neighbor : LINK_LOCAL_NEIGHBORS) {
                String linkName = neighbor.getLinkName(routerIndex);
                String policy =
                        " neighbor %1$s activate\n neighbor %1$s route-map FROM-%2$d in\n neighbor %1$s route-map TO-%3$s out"
                                .formatted(
                                        neighbor.getLinkLocalAddress(),
                                        neighbor.asn,
                                        neighbor.isCustomer() ? "CUSTOMER" : "OTHERS");
                config.append("""
                        route-map FROM-%2$d permit 10
                         call FROM-%3$s
                         on-match next
                        route-map FROM-%2$d permit 20
                         %4$s
                        router bgp 64510
                         neighbor %1$s remote-as %2$d
                         neighbor %1$s interface %5$s
                         neighbor %1$s capability extended-nexthop
                         address-family ipv4 unicast
                        %6$s
                         address-family ipv6 unicast
                        %6$s
                        exit
                        """.formatted(
                                neighbor.getLinkLocalAddress(),
                                neighbor.asn,
                                neighbor.role,
                                isPlain ? "" : "set large-community 64510:9236:" + neighbor.hostNumber + " additive",
                                linkName,
                                policy));
                staticRoutes.append("ipv6 route fd00:7908::%x/128 %s %s\n"
                        .formatted(neighbor.hostNumber, neighbor.getLinkLocalAddress(), linkName));
            }
            // By default the last tie-break is the order of arrival, which two networks do not share.
            config.append("""
                    router bgp 64510
                     bgp bestpath compare-routerid
                     no bgp network import-check
                     neighbor INTERNAL timers connect 1
                     neighbor 198.51.102.%d peer-group INTERNAL
                     address-family ipv6 unicast
                      network 2001:db8:ffff::/48
                    """.formatted(2 - routerIndex));
            startFrr(router, config.toString(), isPlain ? "" : staticRoutes.toString());
        }

        @Override
        String getNodeRouteQuery(int routerIndex) {
            return "vtysh -c 'show bgp ipv4 neighbors %1$s routes' -c 'show bgp ipv6 neighbors %1$s routes'"
                    .formatted(RouterLab.getNodeAddress(routerIndex));
        }

        @Override
        String getNodeSessionQuery(int routerIndex) {
            return "vtysh -c 'show bgp neighbors " + RouterLab.getNodeAddress(routerIndex) + "' | grep 'BGP state'";
        }

        @Override
        void connectStandby(Namespace router) throws IOException {
            router.runScript(
                    "vtysh -c configure -c 'router bgp' -c 'neighbor %1$s peer-group HOPPROOF' -c 'neighbor %1$s port 1792'"
                            .formatted(RouterLab.STANDBY_ADDRESS));
            router.waitForOutput(
                    getNodeRouteQuery(0).replace(RouterLab.NODE_ADDRESS, RouterLab.STANDBY_ADDRESS), "32766");
        }
    };

    private static final List<Neighbor> LINK_LOCAL_NEIGHBORS =
            List.of(Neighbor.LINK_LOCAL_PEER, Neighbor.LINK_LOCAL_CUSTOMER);

    abstract void startRouter(
            Namespace router, int routerIndex, String managementAddress, RouterLab lab, boolean isPlain)
            throws IOException;

    /** Returns a script that lists the routes that the router holds from the node. */
    abstract String getNodeRouteQuery(int routerIndex);

    /** Returns a script whose output has "Established" while the session with the node is. */
    abstract String getNodeSessionQuery(int routerIndex);

    /** Adds a session with the standby, and returns once it has delivered a rejection. */
    abstract void connectStandby(Namespace router) throws IOException;

    /** Returns the process ids. FRR's daemons switch to the user frr, so they get a directory that this user can reach. */
    static List<String> startFrr(Namespace router, String bgpConfig, String staticConfig) throws IOException {
        router.writeFile("bgpd.conf", bgpConfig);
        router.writeFile("staticd.conf", staticConfig);
        router.runScript("mount -t tmpfs none /run; mount -t tmpfs none /var/tmp; install -d -o frr /run/frr;"
                + " install -o frr bgpd.conf staticd.conf /run/frr");
        String zebraPid = router.startProgram("zebra", "/usr/lib/frr/zebra -f /dev/null -P 0 --log stdout");
        router.waitForOutput("ls /run/frr", "zserv.api");
        return List.of(
                zebraPid,
                router.startProgram("staticd", "/usr/lib/frr/staticd -f /run/frr/staticd.conf -P 0 --log stdout"),
                router.startProgram("bgpd", "/usr/lib/frr/bgpd -f /run/frr/bgpd.conf -P 0 -M bmp --log stdout"));
    }
}
