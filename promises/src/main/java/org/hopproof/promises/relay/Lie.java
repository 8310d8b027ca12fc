package org.hopproof.promises.relay;

/** What a relay does with its responses to hosts' reads of the log. */
enum Lie {
    NONE,
    DROP,
    /** By a random time, which can exceed the host's timeout. */
    DELAY,
    /** Repeats one true response to each host, and says that the other replicas gave none. */
    REPLAY,
    /** Keeps the replica's reply, and replaces the blocks by earlier or altered ones. */
    FORK,
    /** Keeps the replica's reply, and omits the blocks. */
    WITHHOLD,
    /** Flips one bit of a key, a head, a block or a snapshot. */
    ALTER
}
