package org.hopproof.router.session;

import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Update;

/**
 * Assigns a dense index to each distinct (prefix, path identifier), so that a route's other state can be held in
 * flat arrays, and links the routes of each prefix. An index is stable until it is freed, and is then reused.
 *
 * <p>One thread changes it. Another may call {@link #readPrefix} for an index that was handed to it and is not yet freed.
 */
public final class PrefixIndex {
    public static final int ABSENT = HashSlots.ABSENT;
    public static final int MAX_CAPACITY = 1 << 27;

    /*
     * An entry has four words: the address, the IP version with the prefix length, and the path identifier above the
     * next index. The routes of one prefix form a circular list, and the free entries a linear one.
     * A prefix's slot has the index of one of its routes.
     */
    private static final int ENTRY_LENGTH = 4;
    private static final int PREFIX_LOW = 1;
    private static final int QUALIFIER = 2;
    private static final int LINK = 3;
    private static final int INITIAL_CAPACITY = 16;

    /** The memory of one unit of capacity: an entry, and two slots on average. */
    static final int BYTES_PER_ROUTE = (ENTRY_LENGTH + 2) * Long.BYTES;

    private final PagedLongArray entries = new PagedLongArray();
    private final HashSlots slots = new HashSlots();

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSlotSum;

    private int capacity;
    private int indexLimit;
    private int firstFreeIndex = ABSENT;
    private int size;

    PrefixIndex() {}

    int getSize() {
        return size;
    }

    /** Returns the length that an array needs for every index. */
    public int getCapacity() {
        return capacity;
    }

    /** Returns the index of {@code route}'s prefix with that path identifier, or {@link #ABSENT}. */
    public int findRoute(Update route, int pathId) {
        int sibling = findPrefix(route);
        return sibling == ABSENT ? ABSENT : findPathId(sibling, pathId);
    }

    /** Returns the index of any route of {@code route}'s prefix, or {@link #ABSENT}. */
    public int findPrefix(Update route) {
        return slots.getIndex(findPosition(route, hashPrefix(route)));
    }

    /** Brings the slots of the rows from {@code startRow} to {@code endRow}, exclusive, into the CPU cache. */
    public void prefetchSlots(DecodedRoutes routes, int startRow, int endRow) {
        long sum = 0;
        for (int row = startRow; row < endRow; row++) {
            sum += slots.prefetchSlot(routes.getPrefixHash(row));
        }
        loadedSlotSum = sum;
    }

    /** Returns the index of the route, which is added if it is new. */
    int addRoute(Update route, int pathId) {
        if (firstFreeIndex == ABSENT && indexLimit == getCapacity()) {
            growCapacity();
        }
        int hash = hashPrefix(route);
        int position = findPosition(route, hash);
        int sibling = slots.getIndex(position);
        int index = sibling == ABSENT ? ABSENT : findPathId(sibling, pathId);
        if (index != ABSENT) {
            return index;
        }
        index = firstFreeIndex;
        if (index == ABSENT) {
            index = indexLimit++;
        } else {
            firstFreeIndex = getNextIndex(index);
        }
        entries.set(ENTRY_LENGTH * index, route.prefixHigh);
        entries.set(ENTRY_LENGTH * index + PREFIX_LOW, route.prefixLow);
        entries.set(ENTRY_LENGTH * index + QUALIFIER, packQualifier(route));
        entries.set(ENTRY_LENGTH * index + LINK, (long) pathId << 32 | index);
        if (sibling == ABSENT) {
            slots.setSlot(position, hash, index);
        } else {
            setNextIndex(index, getNextIndex(sibling));
            setNextIndex(sibling, index);
        }
        size++;
        return index;
    }

    /** Lookups no longer find the route, but its prefix stays readable until {@link #freeIndex}. */
    void removeRoute(int index) {
        int offset = ENTRY_LENGTH * index;
        int hash = hashKey(entries.get(offset), entries.get(offset + PREFIX_LOW), entries.get(offset + QUALIFIER));
        int position = findPosition(
                entries.get(offset), entries.get(offset + PREFIX_LOW), entries.get(offset + QUALIFIER), hash);
        int previous = index;
        while (getNextIndex(previous) != index) {
            previous = getNextIndex(previous);
        }
        if (previous == index) {
            slots.clearSlot(position);
        } else {
            setNextIndex(previous, getNextIndex(index));
            slots.setSlot(position, hash, previous);
        }
        size--;
    }

    /** Allows the reuse of a removed route's index. */
    void freeIndex(int index) {
        setNextIndex(index, firstFreeIndex);
        firstFreeIndex = index;
    }

    /** Returns the next route of the same prefix. The list is circular. */
    public int getNextIndex(int index) {
        return (int) entries.get(ENTRY_LENGTH * index + LINK);
    }

    public int getPathId(int index) {
        return (int) (entries.get(ENTRY_LENGTH * index + LINK) >> 32);
    }

    /** Sets the prefix of {@code target} to that of the route at {@code index}. */
    public void readPrefix(int index, Update target) {
        int offset = ENTRY_LENGTH * index;
        target.prefixHigh = entries.get(offset);
        target.prefixLow = entries.get(offset + PREFIX_LOW);
        target.prefixLength = (int) entries.get(offset + QUALIFIER) & 0xFF;
        target.ipVersion = (int) entries.get(offset + QUALIFIER) >>> 8;
    }

    /** Returns a keyed hash of everything that a verdict on {@code route} depends on. It is never 0. */
    long hashContent(Update route) {
        long hash = SecretHash.addWord(
                0, (long) route.neighborAsn << 32 | route.role.ordinal() << 1 | (route.hasAsSet ? 1 : 0));
        hash = SecretHash.addInts(hash, route.path, 0, route.pathLength);
        // A chain of its own, so that the multiplications of the two overlap.
        long communityHash = SecretHash.addInts(0, route.communities, 0, 3 * route.communityCount);
        return SecretHash.finishHash(SecretHash.addWord(hash, communityHash)) | 1;
    }

    private int findPathId(int firstIndex, int pathId) {
        int index = firstIndex;
        while (getPathId(index) != pathId) {
            index = getNextIndex(index);
            if (index == firstIndex) {
                return ABSENT;
            }
        }
        return index;
    }

    private int findPosition(Update route, int hash) {
        return findPosition(route.prefixHigh, route.prefixLow, packQualifier(route), hash);
    }

    /** Returns the position of the prefix's slot, or of the empty slot that ends its probe sequence. */
    private int findPosition(long prefixHigh, long prefixLow, long qualifier, int hash) {
        for (int position = slots.findPosition(hash, hash); ; position = slots.findPosition(hash, position + 1)) {
            int offset = ENTRY_LENGTH * slots.getIndex(position);
            if (offset < 0
                    || (entries.get(offset) == prefixHigh
                            && entries.get(offset + PREFIX_LOW) == prefixLow
                            && entries.get(offset + QUALIFIER) == qualifier)) {
                return position;
            }
        }
    }

    private void setNextIndex(int index, int nextIndex) {
        entries.set(ENTRY_LENGTH * index + LINK, (long) getPathId(index) << 32 | Integer.toUnsignedLong(nextIndex));
    }

    private static long packQualifier(Update route) {
        return (long) route.ipVersion << 8 | route.prefixLength;
    }

    static int hashPrefix(Update route) {
        return hashKey(route.prefixHigh, route.prefixLow, packQualifier(route));
    }

    private static int hashKey(long prefixHigh, long prefixLow, long qualifier) {
        long hash = SecretHash.addWord(SecretHash.addWord(0, prefixHigh), prefixLow);
        return (int) SecretHash.finishHash(SecretHash.addWord(hash, qualifier));
    }

    private void growCapacity() {
        capacity += Math.max(INITIAL_CAPACITY, capacity / 4);
        entries.growTo(ENTRY_LENGTH * capacity);
        slots.ensureCapacity(capacity);
    }
}
