package org.hopproof.lab.bench.interfaces;

import java.io.IOException;
import java.time.Duration;
import org.hopproof.router.session.RouteVerdict;
import org.jspecify.annotations.Nullable;

/** One table on its way through one interface. Creating it encodes the table; only {@link #sendTable} is timed. */
interface Transfer {
    /** The longest wait for the node. */
    Duration TIMEOUT = Duration.ofMinutes(5);

    /** Precedes {@link #sendTable}. The node may have restarted since this object was created. */
    default void connect() throws IOException {}

    /** Returns when every route has its verdict. */
    void sendTable() throws IOException;

    /** Returns when the last verdict arrived. Called as soon as {@link #sendTable} has returned. */
    default long getEndNanos() {
        return System.nanoTime();
    }

    /** Returns the part of the transfer that a new process took to start and to produce its first result. */
    default long getStartupNanos() {
        return 0;
    }

    /** Returns null for an interface that takes a table as one request. */
    default @Nullable Latencies getLatencies() throws IOException {
        return null;
    }

    /** Compares the verdicts with the oracle's, given as {@link RouteVerdict} codes by route index. */
    VerdictCounts checkVerdicts(byte[] expectedVerdicts) throws IOException;
}
