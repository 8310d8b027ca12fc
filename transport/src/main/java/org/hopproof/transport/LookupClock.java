package org.hopproof.transport;

/** The time of one event loop's lookups. Confined to that event loop. */
final class LookupClock {
    /** Runs only while lookups or questions are outstanding and the event loop is not stalled. It may wrap. */
    int nowMillis;
}
