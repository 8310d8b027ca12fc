package org.hopproof.leaks.aspa;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;
import org.jspecify.annotations.Nullable;

/**
 * The state of a host's source of public ASPA records.
 *
 * @param recordCount the customers whose records are in use
 * @param ageSeconds the age of the last document that was read
 * @param error why the last refresh failed
 */
public record AspaStatus(
        State state,
        int recordCount,
        @Nullable Long ageSeconds,
        @Nullable String error) {
    public static final AspaStatus OFF = new AspaStatus(State.OFF, 0, null, null);

    /** Records are in use only while the state is {@link #CURRENT}. */
    public enum State {
        OFF,
        CURRENT,
        STALE,
        MISSING;

        @JsonValue
        public String getLabel() {
            return Labels.format(this);
        }
    }
}
