package org.hopproof.verifier.fetch;

/** An object that owns records of one {@link SlotTable}, which knows it by an id. Confined to that table's thread. */
public abstract class SlotOwner {
    /** Has a meaning only while {@link #referenceCount} is positive. */
    int ownerId;

    int referenceCount;
}
