package org.hopproof.cli.routers;

import java.util.stream.Stream;

/**
 * A route that a neighbor sends to one router.
 *
 * @param path the whole AS path, separated by spaces
 * @param statements BIRD filter statements that add further attributes
 */
record Announcement(int routerIndex, Neighbor neighbor, String prefix, String path, String statements) {
    static final String NO_ADVERTISE = "bgp_community.add((65535, 65282));";
    static final String BLACKHOLE = "bgp_community.add((64510, 666));";

    /** The import policy prepends the network's own ASN, and does not state the neighbor. */
    static final String PREPEND = "bgp_community.add((64510, 667));";

    /** BIRD's import policy deletes the network's large communities after the hopproof calls. */
    static final String DELETE_OWN_COMMUNITIES = "bgp_community.add((64510, 668));";

    Announcement(int routerIndex, Neighbor neighbor, String prefix, String path) {
        this(routerIndex, neighbor, prefix, path, "");
    }

    int getIpVersion() {
        return prefix.contains(":") ? 6 : 4;
    }

    String formatStaticRoute() {
        StringBuilder prepends = new StringBuilder();
        Stream.of(path.split(" "))
                .filter(asn -> !asn.isEmpty())
                .forEach(asn -> prepends.insert(0, "bgp_path.prepend(" + asn + "); "));
        return "route %s blackhole { bgp_path = +empty+; bgp_origin = ORIGIN_IGP; %s%s };\n"
                .formatted(prefix, prepends, statements);
    }
}
