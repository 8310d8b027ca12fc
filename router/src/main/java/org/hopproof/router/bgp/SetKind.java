package org.hopproof.router.bgp;

/** The flags in the kind of a BGP session's attribute set. A set without any is that of an internal route. */
final class SetKind {
    /** The routes have a path to verify. */
    static final int EXTERNAL = 1;

    /** The routes would inherit this router's rejections if it has originated them, as it has unless they are external. */
    static final int INHERITING_AGGREGATE = 2;

    /** The routes came from a neighbor of this router, and lack the link token of its import policy. */
    static final int LACKS_IMPORT_TOKEN = 4;

    /** The entries are no routes, but a node's rejections that the router has relayed. The set's detail is the path's hash. */
    static final int RELAYED_REJECTION = 8;

    /** The node that the rejections are from only holds them. */
    static final int HELD = 16;

    /** The routes have the tag of the router's import filter. */
    static final int TAGGED = 32;

    private SetKind() {}
}
