package org.hopproof.leaks;

import java.time.Duration;
import java.time.Instant;

/** The start or the end of an incident, for the webhook. */
record Notification(Incident incident, boolean isStart) {
    /** Returns when it became due. The history does not store that: an end is due after the hold-down. */
    Instant computeTime(Duration holdDown) {
        Instant start = incident.getStart();
        Instant end = incident.getEnd();
        return isStart || end == null || end.isBefore(start) ? start : end.plus(holdDown);
    }
}
