package org.hopproof.relay.link;

/** The timeouts and intervals that the mechanisms of hosts and relays share, in milliseconds. */
public final class Timing {
    /** The resolution of the timeouts of questions and lookups. The timer runs only while one is outstanding. */
    public static final int TIMER_MILLIS = 5;

    /** Relays and hosts whose round trips differ by less count as equally near. */
    public static final int NEAR_MILLIS = 10;

    /**
     * A reply that is overdue by this much is requested elsewhere. It is longer than a garbage collection at the other
     * end, and short enough for two rounds within a verifier's deadline.
     */
    public static final int RETRY_MILLIS = 30;

    /** The least time between two attempts to reach a failing host or relay, or to find a missing bundle. */
    public static final int PROBE_INTERVAL_MILLIS = 100;

    /** The interval of all background work: connects, pings, probes and the publication of the route. */
    public static final int TICK_MILLIS = 200;

    /** A host is down after this much silence, beyond its round trips. */
    public static final int SILENCE_TIMEOUT_MILLIS = 250;

    /** The longest round trip of a working route, its queues included. */
    public static final int MAX_ROUND_TRIP_MILLIS = 500;

    /** Ends a question or a lookup, and any other wait for one reply. A link is pinged at this interval. */
    public static final int REPLY_TIMEOUT_MILLIS = 1_000;

    /** A silent link is closed after this, and a starting host stops waiting for silent relays and hosts. */
    public static final int LINK_TIMEOUT_MILLIS = 3_000;

    /** Ends a wait for work that another thread or process may have queued: a handshake, a new bundle, or writes to disk. */
    public static final int TASK_TIMEOUT_MILLIS = 10_000;

    /** How long a relay that failed comes second. */
    public static final int AVOID_MILLIS = 30_000;

    private Timing() {}
}
