package org.hopproof.transport;

/** Every timeout and interval of the transport, in milliseconds. */
final class Timing {
    /** The resolution of the timeouts of questions and lookups. The timer runs only while one is outstanding. */
    static final int TIMER_MILLIS = 5;

    /** Relays and hosts whose round trips differ by less count as equally near. */
    static final int NEAR_MILLIS = 10;

    /**
     * A reply that is overdue by this much is requested elsewhere. It is longer than a garbage collection at the other
     * end, and short enough for two rounds within a verifier's deadline.
     */
    static final int RETRY_MILLIS = 30;

    /** A lookup ends as a miss when its relay makes no progress for this long, beyond its round trip. That leaves time for a live question. */
    static final int LOOKUP_TIMEOUT_MILLIS = 80;

    /** The interval of the probes of a failing host that has questions waiting. */
    static final int PROBE_INTERVAL_MILLIS = 100;

    /** The interval of all background work: connects, pings, probes and the publication of the route. */
    static final int TICK_MILLIS = 200;

    /** A host is down after this much silence, beyond its round trips. */
    static final int SILENCE_TIMEOUT_MILLIS = 250;

    /** Ends a question, and any other wait for one reply. */
    static final int REPLY_TIMEOUT_MILLIS = 1_000;

    /** A starting host waits this long for relays and hosts that do not reply. */
    static final int SETTLE_MILLIS = 3_000;

    /** How long a relay that failed comes second. */
    static final int AVOID_MILLIS = 30_000;

    private Timing() {}
}
