package org.hopproof.leaks;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;

/** What the node knows of an incident's routes. */
public enum IncidentState {
    /** A route has a proven leak. */
    LEAKING,

    /** The log is stale, and the routes stay rejected without a proof. */
    HELD,

    /** No route is listed, but a router may still use one: its session was lost, or the proof has lapsed. */
    UNKNOWN,

    /** Each route was seen to be withdrawn, replaced or refuted. */
    ENDED;

    @JsonValue
    public String getLabel() {
        return Labels.format(this);
    }
}
