package org.hopproof.lab.history;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;

/** The faults of a history. docs/fault-testing.md describes each. */
public enum FaultKind {
    KILL,
    PAUSE,
    LONG_PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    DELAY,
    CLOCK_STEP,
    OLD_DISK,
    EMPTY_DISK,
    LOG_PARTITION,
    LYING_PROVER,
    FLOOD,
    LOG_OUTAGE;

    @JsonValue
    @Override
    public String toString() {
        return Labels.format(this);
    }
}
