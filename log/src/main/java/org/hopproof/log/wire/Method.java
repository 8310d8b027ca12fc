package org.hopproof.log.wire;

/** The requests of the log protocol. The ordinal is the code on the wire. */
public enum Method {
    /** Opens a client's session with a {@link SessionGrant}. */
    HELLO,
    /** A chain head; the response is a {@link SyncResponse}. */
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
    /** Verified commands for the leader to replicate; the response is a list of outcomes. */
    PROPOSE,
    /** The response is the leader's height, read linearizably. */
    READ_HEIGHT,
    /** The incarnation of a recovering replica; the response is the receiver's term, log position and incarnation. */
    PROBE,
    /** The response is the receiver's whole Raft state. */
    READ_IMAGE,
    // The next two methods are between the hosts of one network.
    /** Copies of networks and of the sender's budget ledger. */
    REPLICATE,
    /** The response is every network that the two hosts share. */
    READ_NETWORKS,
    /** For clients. A height; the response is the replica's state digest at that height, which must be recent. */
    READ_DIGEST,
    /** From a standby to its network's committer. A change of customers; the response is whether it was saved. */
    CHANGE_CUSTOMERS,
    /** Between the hosts of one network. Their shared settings; the response is empty. */
    MERGE_SETTINGS,
    /** From a standby that is about to take over. An ASN and its fence; the empty response follows the committer's earlier changes. */
    REQUEST_HANDOVER
}
