package org.hopproof.verifier.fetch;

/** A reused record of a {@link SlotTable}. Confined to that table's thread. */
public abstract class Slot<O extends SlotOwner> {
    /** From 1 on. */
    public final int index;

    private final SlotTable<?, O> table;
    int ownerId;

    protected Slot(SlotTable<?, O> table, int index) {
        this.table = table;
        this.index = index;
    }

    /** The record must be in use. */
    public final O getOwner() {
        return table.getOwner(ownerId);
    }
}
