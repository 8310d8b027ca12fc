package org.hopproof.lab.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;

/** The two daemons. */
public enum ProcessKind {
    HOST,
    LOG;

    /** Returns the name of the process of this kind at {@code index}, such as {@code host-0}. */
    public String formatName(int index) {
        return this + "-" + index;
    }

    @JsonValue
    @Override
    public String toString() {
        return Labels.format(this);
    }
}
