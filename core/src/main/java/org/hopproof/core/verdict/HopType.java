package org.hopproof.core.verdict;

/** The direction of a hop, read from the origin towards the verifier. Ordinals are wire values. */
public enum HopType {
    /** The answers obtained do not prove the hop. */
    UNPROVEN,
    /** Customer to provider. */
    UP,
    /** Provider to customer. */
    DOWN,
    PEER,
    /** Neither end lists the other as a provider, and no peering is confirmed. */
    UNLISTED
}
