package org.hopproof.log.head;

/** The requests of a host's log client to a relay. The ordinal is the code on the wire. */
public enum RelayMethod {
    /** A {@code KeyRequest}; the response is a {@code SealedKey}. */
    FETCH_KEY,
    /** A {@code RelayedRead}; the response is a {@code RelayedReply}. */
    READ_HEAD,
    /** A {@code BlockRequest}; the response is a {@code BlockPage}. */
    READ_BLOCKS,
    /** A {@code SnapshotRequest}; the response is a {@code SnapshotChunk}. */
    READ_SNAPSHOT,

    /** A {@code SessionGrant}, which admits a member's host that the relay's directory does not yet bind. The response is empty. */
    HELLO,

    /** A {@code RelayedRead} with a {@link SealedAppend}; the response is the sealed list of outcomes. */
    APPEND;

    /** The TLS server name by which a relay tells these connections from links. */
    public static final String SERVER_NAME = "log.hopproof.invalid";

    /** A page of blocks ends with the first block that reaches this length. No chunk of a snapshot is longer. */
    public static final int PAGE_LENGTH = 256 << 10;

    /** Room for a page and the longest block. */
    public static final int MAX_RESPONSE_LENGTH = 8 << 20;

    /** A host may ask for this many blocks that it already has. */
    public static final int MAX_REPEATED_BLOCK_COUNT = 1024;
}
