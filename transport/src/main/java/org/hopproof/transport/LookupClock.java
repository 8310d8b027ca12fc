package org.hopproof.transport;

import org.hopproof.relay.link.Timing;

/** The time of one event loop's lookups. Confined to that event loop. */
final class LookupClock {
    /** Runs only while lookups or questions are outstanding and the event loop is not stalled. It may wrap. */
    int nowMillis;

    /** How long a relay may make no progress, beyond its round trip. */
    int timeoutMillis = Timing.LOOKUP_TIMEOUT_MILLIS;

    /** Live replies share the link with results, so their {@code queueDelayMillis} is no reason for more live questions. */
    void advanceTime(int elapsedMillis, int queueDelayMillis) {
        nowMillis += elapsedMillis;
        timeoutMillis = Math.max(Timing.LOOKUP_TIMEOUT_MILLIS, Timing.RETRY_MILLIS + queueDelayMillis);
    }
}
