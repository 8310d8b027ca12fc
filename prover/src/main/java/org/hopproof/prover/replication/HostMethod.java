package org.hopproof.prover.replication;

/** The requests between the hosts of one network. The ordinal is the code on the wire. */
public enum HostMethod {
    /** Copies of networks and of the sender's budget ledger. */
    REPLICATE,
    /** The response is every network that the two hosts share. */
    READ_NETWORKS,
    /** From a standby to its network's committer. A change of customers; the response is whether it was saved. */
    CHANGE_CUSTOMERS,
    /** The hosts' shared settings; the response is empty. */
    MERGE_SETTINGS,
    /** From a standby that is about to take over. An ASN and its fence; the empty response follows the committer's earlier changes. */
    REQUEST_HANDOVER
}
