package org.hopproof.core.verdict;

/** The outcome for one update. Ordinals are wire values. */
public enum Verdict {
    VALID,
    INVALID,
    UNKNOWN,
    REFUSED;

    public boolean isDecided() {
        return this == VALID || this == INVALID;
    }
}
