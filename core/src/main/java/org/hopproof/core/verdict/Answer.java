package org.hopproof.core.verdict;

/** What one network's commitment says about another. Ordinals are wire values. */
public enum Answer {
    /** No verified answer. */
    NONE,
    PROVIDER,
    NOT_PROVIDER,
    /** {@link #NOT_PROVIDER} with an opened peer claim. */
    PEER
}
