package org.hopproof.relay.datagram;

import java.util.concurrent.atomic.LongAdder;

/** The totals of all {@link DatagramPath}s of a relay. Thread-safe. */
public final class DatagramCounters {
    public final LongAdder sentCount = new LongAdder();
    public final LongAdder repairedCount = new LongAdder();

    /** Datagrams that were forged, repeated or too late. */
    public final LongAdder rejectedCount = new LongAdder();

    /** Messages for a distant relay that were left to the TLS connection. */
    public final LongAdder fallbackCount = new LongAdder();
}
