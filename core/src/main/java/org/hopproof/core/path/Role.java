package org.hopproof.core.path;

/** What the neighbor that sent a route is to the verifier. Ordinals are wire values. */
public enum Role {
    /** No role was stated; the verifier's own policy decides. */
    UNSPECIFIED,
    CUSTOMER,
    PEER,
    PROVIDER,
    ROUTE_SERVER,
    ROUTE_SERVER_CLIENT,
    /** The path was seen elsewhere and has no hop to the verifier. */
    OBSERVER
}
