package org.hopproof.lab.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;

/** What an event loop spends time on. The rest of its time it sleeps until new work arrives. */
public enum LoopTime {
    /** Running in user mode. */
    COMPUTING,
    /** Running in the kernel, which is nearly all sending, receiving and polling. */
    SENDING,
    /** In an uninterruptible wait. */
    DISK,
    /** Runnable, and waiting for a core. */
    CORE_WAIT,
    /** Asleep with lookups or questions in flight. */
    ANSWER_WAIT,
    /** Parked between polls, so that a batch can grow. */
    BATCH_WAIT;

    @JsonValue
    @Override
    public String toString() {
        return Labels.format(this);
    }
}
