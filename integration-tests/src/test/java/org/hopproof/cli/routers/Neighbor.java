package org.hopproof.cli.routers;

import java.util.List;

/** The external neighbors of AS64510. Each has a link and a session to each of its routers. */
enum Neighbor {
    PEER(64501, 1, "PEER", 150),
    CUSTOMER(64502, 5, "CUSTOMER", 200),
    PROVIDER(64503, 9, "PROVIDER", 100),

    /** Transparent, with the two peers as its other clients. */
    ROUTE_SERVER(64506, 13, "ROUTE_SERVER", 150),

    /** Knows the network as AS64511. */
    LOCAL_AS_CUSTOMER(64507, 17, "CUSTOMER", 200),
    LINK_LOCAL_PEER(64504, 21, "PEER", 150),
    LINK_LOCAL_CUSTOMER(64505, 25, "CUSTOMER", 200);

    /** Those that the shipped configurations have, one for each local preference. */
    static final List<Neighbor> SHIPPED = List.of(PEER, CUSTOMER, PROVIDER);

    final int asn;

    /** The last byte of the neighbor's addresses and router id. The router has the next one. */
    final int hostNumber;

    final String role;
    final int localPreference;

    Neighbor(int asn, int hostNumber, String role, int localPreference) {
        this.asn = asn;
        this.hostNumber = hostNumber;
        this.role = role;
        this.localPreference = localPreference;
    }

    /** Returns whether the link has no other address. */
    boolean isLinkLocal() {
        return this == LINK_LOCAL_PEER || this == LINK_LOCAL_CUSTOMER;
    }

    boolean isCustomer() {
        return role.equals("CUSTOMER");
    }

    /** Returns the router's RFC 9234 role toward a peer or a customer. */
    String getRouterRole() {
        return isCustomer() ? "provider" : "peer";
    }

    /** Returns the ASN that the router has in this neighbor's session. */
    int getRouterAsn() {
        return this == LOCAL_AS_CUSTOMER ? 64511 : 64510;
    }

    /** Returns the name of the link at both ends, and of the neighbor's session. */
    String getLinkName(int routerIndex) {
        return "as" + asn + "r" + routerIndex;
    }

    /** Returns the neighbor's address in its session with a router. */
    String getAddress(int routerIndex) {
        return (isLinkLocal() ? "fe80::" : "198.51.10" + routerIndex + ".") + hostNumber;
    }
}
