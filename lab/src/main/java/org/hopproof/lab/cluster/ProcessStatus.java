package org.hopproof.lab.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;
import org.hopproof.net.Address;
import org.jspecify.annotations.Nullable;

/**
 * One process of a lab at one moment.
 *
 * @param pid null when the process is stopped
 * @param leader whether it is the log replica that leads in the highest term
 * @param cpuMillis user and system time since the process last started
 * @param httpAddress null for a log replica or a relay
 */
public record ProcessStatus(
        String name,
        ProcessKind kind,
        @Nullable Long pid,
        String dataDirectory,
        State state,
        boolean leader,
        long cpuMillis,
        long residentBytes,
        int networkCount,
        @Nullable Address httpAddress) {

    /** Where several apply, the first in this order. */
    public enum State {
        STOPPED,
        PAUSED,
        ISOLATED,
        STARTING,
        RUNNING;

        @JsonValue
        @Override
        public String toString() {
            return Labels.format(this);
        }
    }
}
