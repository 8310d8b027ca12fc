package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A pool of records, each with an index and an owner. The one that was freed last is used first. Not thread-safe.
 *
 * <p>A record is an object because a field costs one instruction, and an element of a shared array seven. It has its
 * owner's id because under G1 each store of a reference costs a memory fence. An owner has an id while it has records, and
 * from {@link #retainOwner} to {@link #releaseOwner}.
 */
public final class SlotTable<S extends Slot<O>, O extends SlotOwner> {
    @FunctionalInterface
    public interface Factory<S extends Slot<O>, O extends SlotOwner> {
        S createSlot(SlotTable<S, O> table, int index);
    }

    private static final int INITIAL_CAPACITY = 64;

    /** That of a free record. */
    private static final int NO_OWNER = 0;

    private final Factory<S, O> factory;
    private final IntArrayList freeOwnerIds = new IntArrayList();
    private @Nullable SlotOwner[] owners = new SlotOwner[INITIAL_CAPACITY];
    private int endOwnerId = NO_OWNER + 1;
    private Slot<?>[] slots = new Slot<?>[INITIAL_CAPACITY];
    private int[] freeIndexes = new int[INITIAL_CAPACITY];
    private int freeCount;
    private int endIndex = 1;

    public SlotTable(Factory<S, O> factory) {
        this.factory = factory;
    }

    @SuppressWarnings("unchecked")
    public S getSlot(int index) {
        return (S) slots[index];
    }

    /** Returns how many of the next {@code count} allocations will reuse a record. */
    public int countFreeSlots(int count) {
        return Math.min(count, freeCount);
    }

    /** Returns the free record that follows {@code skippedCount} others in the order of allocation. */
    public S peekFreeSlot(int skippedCount) {
        return getSlot(freeIndexes[freeCount - 1 - skippedCount]);
    }

    public int getUsedCount() {
        return endIndex - 1 - freeCount;
    }

    public void retainOwner(O owner) {
        if (owner.referenceCount++ == 0) {
            addOwner(owner);
        }
    }

    public void releaseOwner(O owner) {
        if (--owner.referenceCount == 0) {
            owners[owner.ownerId] = null;
            freeOwnerIds.add(owner.ownerId);
        }
    }

    /** Returns a record with the fields of its last use. */
    public S allocateSlot(O owner) {
        S slot = freeCount > 0 ? getSlot(freeIndexes[--freeCount]) : addSlot();
        retainOwner(owner);
        slot.ownerId = owner.ownerId;
        return slot;
    }

    public void freeSlot(S slot, O owner) {
        releaseOwner(owner);
        slot.ownerId = NO_OWNER;
        freeIndexes[freeCount++] = slot.index;
    }

    @SuppressWarnings("unchecked")
    O getOwner(int ownerId) {
        return (O) Objects.requireNonNull(owners[ownerId]);
    }

    private void addOwner(O owner) {
        owner.ownerId = freeOwnerIds.isEmpty() ? endOwnerId++ : freeOwnerIds.popInt();
        if (owner.ownerId == owners.length) {
            owners = Arrays.copyOf(owners, 2 * owners.length);
        }
        owners[owner.ownerId] = owner;
    }

    private S addSlot() {
        if (endIndex == slots.length) {
            freeIndexes = Arrays.copyOf(freeIndexes, 2 * endIndex);
            slots = Arrays.copyOf(slots, 2 * endIndex);
        }
        S slot = factory.createSlot(this, endIndex);
        slots[endIndex++] = slot;
        return slot;
    }
}
