package org.hopproof.cli.routers;

/** The external neighbors of AS64510. Each has a link and a session to each of its two routers. */
enum Neighbor {
    PEER(64501, 1, "PEER", 150),
    CUSTOMER(64502, 5, "CUSTOMER", 200),
    PROVIDER(64503, 9, "PROVIDER", 100),
    LINK_LOCAL_PEER(64504, 13, "PEER", 150),
    LINK_LOCAL_CUSTOMER(64505, 17, "CUSTOMER", 200);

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

    /** Returns whether the link has no other address. The shipped configurations have only the other neighbors. */
    boolean isLinkLocal() {
        return ordinal() >= LINK_LOCAL_PEER.ordinal();
    }

    boolean isCustomer() {
        return role.equals("CUSTOMER");
    }

    /** Returns the name of the link at both ends, and of the neighbor's session. */
    String getLinkName(int routerIndex) {
        return "as" + asn + "r" + routerIndex;
    }

    String getLinkLocalAddress() {
        return "fe80::" + hostNumber;
    }
}
