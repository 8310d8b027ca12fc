package org.hopproof.cli.routers;

import java.util.List;

/**
 * A route that a neighbor sends to one router.
 *
 * @param path the whole AS path, separated by spaces
 * @param statements BIRD filter statements that add further attributes
 */
record Announcement(int routerIndex, Neighbor neighbor, String prefix, String path, String statements) {
    static final String NO_ADVERTISE = "bgp_community.add((65535, 65282));";
    static final String BLACKHOLE = "bgp_community.add((64510, 666));";

    Announcement(int routerIndex, Neighbor neighbor, String prefix, String path) {
        this(routerIndex, neighbor, prefix, path, "");
    }

    int getIpVersion() {
        return prefix.contains(":") ? 6 : 4;
    }

    String formatStaticRoute() {
        StringBuilder prepends = new StringBuilder();
        List.of(path.split(" ")).forEach(asn -> prepends.insert(0, "bgp_path.prepend(" + asn + "); "));
        return "route %s blackhole { bgp_path = +empty+; bgp_origin = ORIGIN_IGP; %s%s };\n"
                .formatted(prefix, prepends, statements);
    }
}
