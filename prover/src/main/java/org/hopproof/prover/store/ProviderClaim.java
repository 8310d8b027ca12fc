package org.hopproof.prover.store;

/** Whether a tree claims, by a 1 in the network's own leaf, that every provider has a leaf. Ordinals are stored. */
public enum ProviderClaim {
    /** The tree was committed while a host of the network ran version 0.2.0, which cannot rebuild the claim. */
    UNSUPPORTED,
    ACTIVE,
    /** A policy has listed a provider without a leaf. A claim that returned with that leaf would name the provider. */
    SUSPENDED
}
