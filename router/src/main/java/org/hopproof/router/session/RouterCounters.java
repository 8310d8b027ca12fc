package org.hopproof.router.session;

import java.util.concurrent.atomic.AtomicLong;

/** The events of all routers since a host's start. A reload that removes a router must not lower a counter. Thread-safe. */
public record RouterCounters(AtomicLong lostSessions, AtomicLong firstAsMismatches, AtomicLong memoryResets) {
    public RouterCounters() {
        this(new AtomicLong(), new AtomicLong(), new AtomicLong());
    }
}
