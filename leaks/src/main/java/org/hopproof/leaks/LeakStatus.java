package org.hopproof.leaks;

import org.jspecify.annotations.Nullable;

/**
 * The leak tracking of a whole host. The counts of events run from its start.
 *
 * @param failedNotificationCount the webhook notifications that were given up
 * @param webhookError why the last attempt to notify failed; null after a success
 * @param historyError why the history of incidents cannot be read or saved
 */
public record LeakStatus(
        LeakCounts current,
        long startedIncidentCount,
        long failedNotificationCount,
        @Nullable String webhookError,
        @Nullable String historyError) {}
