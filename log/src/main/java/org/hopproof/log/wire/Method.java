package org.hopproof.log.wire;

/** The requests of the log protocol. The ordinal is the code on the wire. */
public enum Method {
    /** Opens a client's session with a {@link SessionGrant}. */
    HELLO,
    /** A {@link SyncRequest}; the response is a {@link SyncResponse}. */
    SYNC,
    /** A list of commands; the response is a list of outcomes. */
    APPEND,
    /** A height; the response is a list of the stored blocks from that height on, which may stop early. */
    READ_BLOCKS,
    /** The response is a {@link ReplicaStatus}. */
    STATUS,
    // These methods are for replicas only.
    /** A Raft message; the response is the receiver's vote token. */
    RAFT,
    /** A proposal for the leader to replicate; the response is a list of results. */
    PROPOSE,
    /** The response is the leader's applied index, read linearizably. */
    READ_INDEX,
    /** A recovering replica's incarnation and a lowest term; the response is the receiver's term, log position and incarnation. */
    PROBE,
    /** The response is the receiver's whole Raft state. */
    READ_IMAGE,
    /** For clients. A height; the response is the replica's state digest at that height, which must be recent. */
    READ_DIGEST,
    /** For clients. A list of transactions; the response is a list of results. */
    TRANSACT,
    /** For replicas. A list of hashes; the response has the first of their ciphertexts. */
    READ_CIPHERTEXTS,
    /** For the federation operator. Makes a recovering replica continue with a bare majority; the response is empty. */
    RESUME,
    /** For shared relays. A {@code HeadBatch}; the response is a {@code HeadBatchReply}. */
    READ_HEADS,
    /** For shared relays. A host's public key; the response is a {@code SealedKey}. */
    FETCH_KEY,
    /** For clients. The response is a {@code HostRelays}. */
    LIST_RELAYS,

    /** For shared relays. A {@code HeadBatch.Read} with a host's sealed append; the response is the sealed list of outcomes. */
    APPEND_SEALED
}
