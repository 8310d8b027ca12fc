package org.hopproof.leaks;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An event of an incident, for the webhook.
 *
 * @param updateTime when the state changed, for {@link Event#INCIDENT_UPDATED} only
 */
record Notification(
        Incident incident, Event event, @Nullable Instant updateTime) {
    enum Event {
        INCIDENT_STARTED,

        /** The incident has changed to another state than {@link IncidentState#ENDED}. */
        INCIDENT_UPDATED,
        INCIDENT_ENDED
    }

    Notification(Incident incident, Event event) {
        this(incident, event, null);
    }

    /** Estimates when a start or an end became due, which the history does not store. An end is due at most a hold-down late. */
    Instant computeTime(Duration holdDown) {
        Instant start = incident.getStart();
        Instant end = incident.getEnd();
        return event == Event.INCIDENT_STARTED || end == null || end.isBefore(start) ? start : end.plus(holdDown);
    }
}
