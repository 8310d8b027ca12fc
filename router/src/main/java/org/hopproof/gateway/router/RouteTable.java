package org.hopproof.gateway.router;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.core.path.Update;

/**
 * Assigns a dense index to each distinct (prefix, path identifier), so that a route's other state can be held in
 * flat arrays. An index is stable until its route is removed, and is then reused. Not thread-safe.
 */
public final class RouteTable {
    public static final int ABSENT = -1;
    public static final int MAX_CAPACITY = 1 << 27;

    /*
     * Keys are stored by index, three words each. A free entry has the next free index in its first word.
     * The slots are a linear-probing table, at most half full, of the key's hash above its index plus 1.
     * A lookup of a new route thus reads one cache line, and growth reads no key.
     */
    private static final int ENTRY_LENGTH = 3;
    private static final int QUALIFIER = 2;
    private static final int INITIAL_CAPACITY = 16;

    /** Secret, because outside networks choose the prefixes. */
    private final long seed = ThreadLocalRandom.current().nextLong();

    private long[] entries = new long[ENTRY_LENGTH * INITIAL_CAPACITY];
    private long[] slots = new long[2 * INITIAL_CAPACITY];
    private int indexLimit;
    private int firstFreeIndex = ABSENT;
    private int size;

    public int getSize() {
        return size;
    }

    /** Returns an upper bound on the indices in use. */
    public int getIndexLimit() {
        return indexLimit;
    }

    /** Returns the index of {@code route}'s prefix with that path identifier, or {@link #ABSENT}. */
    public int find(Update route, int pathId) {
        long qualifier = packQualifier(route, pathId);
        int hash = hashKey(route.prefixHigh, route.prefixLow, qualifier);
        for (int position = wrapPosition(hash); slots[position] != 0; position = wrapPosition(position + 1)) {
            int index = (int) slots[position] - 1;
            if (getHash(slots[position]) == hash
                    && entries[ENTRY_LENGTH * index] == route.prefixHigh
                    && entries[ENTRY_LENGTH * index + 1] == route.prefixLow
                    && entries[ENTRY_LENGTH * index + QUALIFIER] == qualifier) {
                return index;
            }
        }
        return ABSENT;
    }

    /** Adds a key that is absent and returns its index. */
    public int add(Update route, int pathId) {
        int index = firstFreeIndex;
        if (index != ABSENT) {
            firstFreeIndex = (int) entries[ENTRY_LENGTH * index];
        } else {
            if (indexLimit == slots.length / 2) {
                growCapacity();
            }
            index = indexLimit++;
        }
        entries[ENTRY_LENGTH * index] = route.prefixHigh;
        entries[ENTRY_LENGTH * index + 1] = route.prefixLow;
        entries[ENTRY_LENGTH * index + QUALIFIER] = packQualifier(route, pathId);
        insertSlot(computeSlot(index));
        size++;
        return index;
    }

    /** Closes the gap by moving back each later slot whose probe sequence crosses it. */
    public void remove(int index) {
        long slot = computeSlot(index);
        int gap = wrapPosition(getHash(slot));
        while (slots[gap] != slot) {
            gap = wrapPosition(gap + 1);
        }
        for (int position = wrapPosition(gap + 1); slots[position] != 0; position = wrapPosition(position + 1)) {
            if (wrapPosition(position - getHash(slots[position])) >= wrapPosition(position - gap)) {
                slots[gap] = slots[position];
                gap = position;
            }
        }
        slots[gap] = 0;
        entries[ENTRY_LENGTH * index] = firstFreeIndex;
        firstFreeIndex = index;
        size--;
    }

    public int getPathId(int index) {
        return (int) entries[ENTRY_LENGTH * index + QUALIFIER];
    }

    /** Sets the prefix of {@code target} to that of the route at {@code index}. */
    public void readPrefix(int index, Update target) {
        int offset = ENTRY_LENGTH * index;
        target.prefixHigh = entries[offset];
        target.prefixLow = entries[offset + 1];
        target.prefixLength = (int) (entries[offset + QUALIFIER] >>> 32) & 0xFF;
        target.ipVersion = (int) (entries[offset + QUALIFIER] >>> 40);
    }

    /** Returns a keyed hash of everything that a verdict on {@code route} depends on. */
    public long hashContent(Update route) {
        long hash =
                mixBits(seed ^ ((long) route.pathLength << 32 | route.role.ordinal() << 1 | (route.hasAsSet ? 1 : 0)));
        for (int position = 0; position < route.pathLength; position++) {
            hash = mixBits(hash + route.path[position]);
        }
        for (int offset = 0; offset < 3 * route.communityCount; offset++) {
            hash = mixBits(hash + route.communities[offset]);
        }
        return hash;
    }

    private static long packQualifier(Update route, int pathId) {
        return (long) (route.ipVersion << 8 | route.prefixLength) << 32 | Integer.toUnsignedLong(pathId);
    }

    private int hashKey(long prefixHigh, long prefixLow, long qualifier) {
        return (int) mixBits(mixBits(mixBits(seed ^ prefixHigh) ^ prefixLow) ^ qualifier);
    }

    private static long mixBits(long bits) {
        long product = (bits ^ bits >>> 32) * 0x9E3779B97F4A7C15L;
        return product ^ product >>> 32;
    }

    private long computeSlot(int index) {
        int offset = ENTRY_LENGTH * index;
        return (long) hashKey(entries[offset], entries[offset + 1], entries[offset + QUALIFIER]) << 32 | (index + 1);
    }

    private static int getHash(long slot) {
        return (int) (slot >>> 32);
    }

    private int wrapPosition(int position) {
        return position & (slots.length - 1);
    }

    private void insertSlot(long slot) {
        int position = wrapPosition(getHash(slot));
        while (slots[position] != 0) {
            position = wrapPosition(position + 1);
        }
        slots[position] = slot;
    }

    private void growCapacity() {
        entries = Arrays.copyOf(entries, 2 * entries.length);
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        for (long slot : oldSlots) {
            if (slot != 0) {
                insertSlot(slot);
            }
        }
    }
}
