package org.hopproof.core;

/**
 * A linear-probing table from hashes to the indices of entries that its owner stores. A slot has the hash above the index
 * plus 1, so a lookup of a new key reads one cache line, and growth reads no entry.
 *
 * <p>One thread changes it. A lookup by another thread may miss an entry or return any index.
 */
public final class HashSlots {
    public static final int ABSENT = -1;

    private volatile long[] slots = new long[32];

    /** Returns the first position from {@code start} on that has {@code hash} or is empty. A lookup starts at {@code hash}. */
    public int findPosition(int hash, int start) {
        long[] table = slots;
        int position = start & (table.length - 1);
        while (table[position] != 0 && getHash(table[position]) != hash) {
            position = (position + 1) & (table.length - 1);
        }
        return position;
    }

    /** Returns {@link #ABSENT} for an empty position. */
    public int getIndex(int position) {
        return (int) slots[position] - 1;
    }

    /** Reads the first slots of {@code hash}. The caller must keep the result, or the compiler drops the load. */
    public int prefetchSlot(int hash) {
        long[] table = slots;
        return (int) (table[hash & (table.length - 1)] + table[(hash + 3) & (table.length - 1)]);
    }

    /** Like {@link #prefetchSlot}, for a range of {@code hashes}. */
    public int prefetchSlots(int[] hashes, int start, int end) {
        long[] table = slots;
        int mask = table.length - 1;
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += table[hashes[index] & mask] + table[(hashes[index] + 3) & mask];
        }
        return (int) sum;
    }

    public int getCapacity() {
        return slots.length;
    }

    public void setSlot(int position, int hash, int index) {
        slots[position] = (long) hash << 32 | (index + 1);
    }

    /** Closes the gap by moving back each later slot whose probe sequence crosses it. */
    public void clearSlot(int clearedPosition) {
        long[] table = slots;
        int mask = table.length - 1;
        int gap = clearedPosition;
        for (int position = (gap + 1) & mask; table[position] != 0; position = (position + 1) & mask) {
            if (((position - getHash(table[position])) & mask) >= ((position - gap) & mask)) {
                table[gap] = table[position];
                gap = position;
            }
        }
        table[gap] = 0;
    }

    /** Grows until {@code entryCount} entries fill at most five eighths of the slots, which changes their positions. */
    public void ensureCapacity(int entryCount) {
        while (entryCount > slots.length / 8 * 5) {
            long[] table = new long[2 * slots.length];
            for (long slot : slots) {
                if (slot != 0) {
                    int position = getHash(slot) & (table.length - 1);
                    while (table[position] != 0) {
                        position = (position + 1) & (table.length - 1);
                    }
                    table[position] = slot;
                }
            }
            slots = table;
        }
    }

    private static int getHash(long slot) {
        return (int) (slot >>> 32);
    }
}
