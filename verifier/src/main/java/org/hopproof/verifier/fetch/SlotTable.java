package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records of a fixed number of ints in one array, each with a reference to its owner. A subclass is a flyweight over the
 * selected record. Slots are numbered from 1, and the one that was freed last is used first. Not thread-safe.
 */
public abstract class SlotTable<T> {
    /** A reset that had to grow the arrays would pause for their collection too. */
    private static final int INITIAL_CAPACITY = 4_096;

    /** The run of a free slot. It has no owner. */
    private static final int NO_RUN = 0;

    private final int strideShift;
    private final IntArrayList freeSlots = new IntArrayList(INITIAL_CAPACITY);
    private int[] runsBySlot = new int[INITIAL_CAPACITY];

    /**
     * A run is the records that one owner has allocated in sequence. They share its reference, because under G1 each store of
     * one costs a memory fence.
     */
    private @Nullable Object[] ownersByRun = new Object[INITIAL_CAPACITY];

    private int[] recordCountsByRun = new int[INITIAL_CAPACITY];
    private final IntArrayList freeRuns = new IntArrayList(INITIAL_CAPACITY);
    private int endRun = NO_RUN + 1;
    private int lastRun;
    private int[] fields;
    private int endSlot = 1;
    private int slot;
    private int offset;

    /** A record has {@code 1 << strideShift} ints. */
    protected SlotTable(int strideShift) {
        this.strideShift = strideShift;
        fields = new int[INITIAL_CAPACITY << strideShift];
    }

    public final void selectSlot(int newSlot) {
        slot = newSlot;
        offset = newSlot << strideShift;
    }

    /** Loads the selected record into the core's cache. The caller must keep the result. */
    public final int prefetchSlot() {
        return fields[offset] + fields[offset + (1 << strideShift) - 1] + runsBySlot[slot];
    }

    public final int getSlot() {
        return slot;
    }

    public final int getUsedCount() {
        return endSlot - 1 - freeSlots.size();
    }

    /** Selects a new record, whose fields are undefined. */
    @SuppressWarnings("ReferenceEquality")
    protected final void allocateSlot(T owner) {
        if (freeSlots.isEmpty() && endSlot == runsBySlot.length) {
            fields = Arrays.copyOf(fields, (2 * endSlot) << strideShift);
            runsBySlot = Arrays.copyOf(runsBySlot, 2 * endSlot);
            ownersByRun = Arrays.copyOf(ownersByRun, 2 * endSlot);
            recordCountsByRun = Arrays.copyOf(recordCountsByRun, 2 * endSlot);
        }
        selectSlot(freeSlots.isEmpty() ? endSlot++ : freeSlots.popInt());
        if (ownersByRun[lastRun] != owner) {
            lastRun = freeRuns.isEmpty() ? endRun++ : freeRuns.popInt();
            ownersByRun[lastRun] = owner;
        }
        runsBySlot[slot] = lastRun;
        recordCountsByRun[lastRun]++;
    }

    public final void freeSlot() {
        int run = runsBySlot[slot];
        if (--recordCountsByRun[run] == 0) {
            ownersByRun[run] = null;
            freeRuns.add(run);
        }
        runsBySlot[slot] = NO_RUN;
        freeSlots.add(slot);
    }

    @SuppressWarnings("unchecked")
    public final T getOwner() {
        return (T) Objects.requireNonNull(ownersByRun[runsBySlot[slot]]);
    }

    public final int getInt(int field) {
        return fields[offset + field];
    }

    public final void setInt(int field, int value) {
        fields[offset + field] = value;
    }

    public final long getLong(int field) {
        return (long) getInt(field) << 32 | Integer.toUnsignedLong(getInt(field + 1));
    }

    public final void setLong(int field, long value) {
        setInt(field, (int) (value >> 32));
        setInt(field + 1, (int) value);
    }
}
