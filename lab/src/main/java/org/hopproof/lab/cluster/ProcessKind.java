package org.hopproof.lab.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;

/** The three daemons. */
public enum ProcessKind {
    HOST,
    LOG,
    RELAY;

    /** Returns the name of the process of this kind at {@code index}, such as {@code host-0}. */
    public String formatName(int index) {
        return this + "-" + index;
    }

    static boolean isProcessName(String name) {
        return name.matches("(host|log|relay)-\\d+");
    }

    static ProcessKind ofName(String name) {
        return Labels.parse(ProcessKind.class, "process kind", name.substring(0, name.indexOf('-')));
    }

    @JsonValue
    @Override
    public String toString() {
        return Labels.format(this);
    }
}
