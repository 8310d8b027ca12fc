package org.hopproof.core.sealed;

/**
 * The token that a sealed answer is stored under. A peer's plaintext depends on it, so the keystream does too. Ordinals
 * are part of the format.
 */
public enum TokenKind {
    /** Both halves of a link token, from a route. A peer's entry has its peer key. */
    LINK,
    /** A {@link LookupToken}, from a live {@code provider} answer. Its entry never has a peer key. */
    LOOKUP
}
