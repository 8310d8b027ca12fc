package org.hopproof.lab.history;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;

/** The faults of a history. docs/developer/fault-testing.md describes each. */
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
    WITHHOLDING_PROVER,
    FLOOD,
    LOG_OUTAGE,
    MAJORITY_RESTART,
    RELAY_KILL,
    RELAY_PAUSE,
    RELAY_PARTITION;

    /** Returns whether a step of this kind fails several log replicas. */
    public boolean isLogFault() {
        return this == LOG_OUTAGE || this == MAJORITY_RESTART;
    }

    public boolean isRelayFault() {
        return this == RELAY_KILL || this == RELAY_PAUSE || this == RELAY_PARTITION;
    }

    /** Returns whether a host with this fault is silent, so that the standbys of its networks must take its load. */
    public boolean causesFailover() {
        return switch (this) {
            case KILL, PAUSE, LONG_PAUSE, PARTITION, OLD_DISK, EMPTY_DISK -> true;
            default -> false;
        };
    }

    /** Returns whether standbys must hide this fault of a host from other networks, while its routers may stay on it. */
    boolean affectsOnlyOwnRouters() {
        return this == ONE_WAY_PARTITION || this == LOG_PARTITION || this == CLOCK_STEP;
    }

    @JsonValue
    @Override
    public String toString() {
        return Labels.format(this);
    }
}
