package org.hopproof.router.session;

import java.util.Objects;
import org.hopproof.core.HashSlots;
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
     * An entry has two words. The key has the first 56 bits of the address above a code for the family and the length. The
     * link has the path identifier above the next index. The routes of one prefix form a circular list, and the free entries
     * a linear one. A prefix's slot has the index of one of its routes.
     */
    private static final int ENTRY_LENGTH = 2;
    private static final int LINK = 1;
    private static final int MAX_KEY_PREFIX_LENGTH = 56;

    /** The code of an IPv6 prefix is its length plus this, and that of an IPv4 prefix is its length. */
    private static final int FIRST_IPV6_CODE = 64;

    private static final int LONG_ADDRESSES_PER_PAGE = 64;
    private static final int INITIAL_CAPACITY = 16;

    /** The memory of one unit of capacity: an entry, a long address at most, and three slots at most. */
    static final int BYTES_PER_ROUTE = (ENTRY_LENGTH + 2 + 3) * Long.BYTES;

    private final PagedLongArray entries = new PagedLongArray();
    private final HashSlots slots = new HashSlots();
    private final Update removedPrefix = new Update();

    /** The two words of each address that the key cannot hold. Few pages exist, since such prefixes are not routed globally. */
    private final PagedArray<long[]> longAddresses = new PagedArray<>();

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

    /** Returns the slots, for {@link HashSlots#prefetchSlot} only. */
    public HashSlots getSlots() {
        return slots;
    }

    /** Returns the index of the route, which is added if it is new. {@code hash} is from {@link #hashPrefix}. */
    int addRoute(Update route, int hash, int pathId) {
        if (firstFreeIndex == ABSENT && indexLimit == getCapacity()) {
            growCapacity();
        }
        slots.ensureCapacity(size + 1);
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
        entries.set(ENTRY_LENGTH * index, packKey(route));
        if (route.prefixLength > MAX_KEY_PREFIX_LENGTH) {
            storeLongAddress(index, route);
        }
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
        readPrefix(index, removedPrefix);
        int hash = hashPrefix(removedPrefix);
        int position = findPosition(removedPrefix, hash);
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
        long key = entries.get(ENTRY_LENGTH * index);
        int code = (int) key & 0xFF;
        target.ipVersion = code < FIRST_IPV6_CODE ? 4 : 6;
        target.prefixLength = code < FIRST_IPV6_CODE ? code : code - FIRST_IPV6_CODE;
        boolean isLong = target.prefixLength > MAX_KEY_PREFIX_LENGTH;
        target.prefixHigh = isLong ? getLongAddressWord(index, 0) : key & ~0xFFL;
        target.prefixLow = isLong ? getLongAddressWord(index, 1) : 0;
    }

    private void storeLongAddress(int index, Update route) {
        long[] page = longAddresses.get(index / LONG_ADDRESSES_PER_PAGE);
        if (page == null) {
            page = new long[2 * LONG_ADDRESSES_PER_PAGE];
            longAddresses.set(index / LONG_ADDRESSES_PER_PAGE, page);
        }
        page[2 * (index % LONG_ADDRESSES_PER_PAGE)] = route.prefixHigh;
        page[2 * (index % LONG_ADDRESSES_PER_PAGE) + 1] = route.prefixLow;
    }

    private long getLongAddressWord(int index, int wordIndex) {
        long[] page = Objects.requireNonNull(longAddresses.get(index / LONG_ADDRESSES_PER_PAGE));
        return page[2 * (index % LONG_ADDRESSES_PER_PAGE) + wordIndex];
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

    /** Returns the position of the prefix's slot, or of the empty slot that ends its probe sequence. */
    private int findPosition(Update route, int hash) {
        for (int position = slots.findPosition(hash, hash); ; position = slots.findPosition(hash, position + 1)) {
            int index = slots.getIndex(position);
            if (index == ABSENT || hasPrefix(index, route)) {
                return position;
            }
        }
    }

    private boolean hasPrefix(int index, Update route) {
        return entries.get(ENTRY_LENGTH * index) == packKey(route)
                && (route.prefixLength <= MAX_KEY_PREFIX_LENGTH
                        || (getLongAddressWord(index, 0) == route.prefixHigh
                                && getLongAddressWord(index, 1) == route.prefixLow));
    }

    private void setNextIndex(int index, int nextIndex) {
        entries.set(ENTRY_LENGTH * index + LINK, (long) getPathId(index) << 32 | Integer.toUnsignedLong(nextIndex));
    }

    private static long packKey(Update route) {
        return (route.prefixHigh & ~0xFFL) | (route.prefixLength + (route.ipVersion == 4 ? 0 : FIRST_IPV6_CODE));
    }

    static int hashPrefix(Update route) {
        long hash = SecretHash.addWord(0, packKey(route));
        if (route.prefixLength > MAX_KEY_PREFIX_LENGTH) {
            hash = SecretHash.addWord(SecretHash.addWord(hash, route.prefixHigh), route.prefixLow);
        }
        return (int) SecretHash.finishHash(hash);
    }

    private void growCapacity() {
        capacity += Math.max(INITIAL_CAPACITY, capacity / 4);
        entries.growTo(ENTRY_LENGTH * capacity);
    }
}
