package org.hopproof.router.session;

import java.util.function.LongConsumer;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Update;

/**
 * Assigns a dense index to each distinct (prefix, path identifier), so that a route's other state can be held in
 * flat arrays, and links the routes of each prefix. An index is stable until it is freed, and is then reused.
 *
 * <p>One thread changes it. Another may call {@link #readPrefix} for an index that was handed to it and is not yet freed.
 */
public final class PrefixIndex {
    public static final int ABSENT = SegmentedSlots.ABSENT;
    public static final int MAX_CAPACITY = 1 << SegmentedSlots.INDEX_BIT_COUNT;

    private static final int MAX_KEY_PREFIX_LENGTH = 56;

    /** The code of an IPv6 prefix is its length plus this, and that of an IPv4 prefix is its length. */
    private static final int FIRST_IPV6_CODE = 64;

    /** The first 56 bits of the address above a code for the family and the length. A free index has the next free one. */
    private final PagedLongArray keys;

    /** The two words of each address that the key cannot hold. Few pages exist, since such prefixes are not routed globally. */
    private final PagedLongArray longAddresses;

    /** The routes of one prefix form a circular list. An element is the next index XOR its own, so 0 for a single route. */
    private final PagedIntArray links;

    private final PagedIntArray pathIds;

    /** A prefix's slot has the index of one of its routes. */
    private final SegmentedSlots slots;

    /** By code, whether a prefix has ever had it. */
    private final boolean[] isCodeUsed = new boolean[FIRST_IPV6_CODE + 129];

    private int indexLimit;
    private int firstFreeIndex = ABSENT;
    private int size;

    PrefixIndex(LongConsumer memoryCounter) {
        keys = new PagedLongArray(memoryCounter);
        longAddresses = new PagedLongArray(memoryCounter);
        links = new PagedIntArray(memoryCounter);
        pathIds = new PagedIntArray(memoryCounter);
        slots = new SegmentedSlots(this::hashEntry, memoryCounter);
    }

    int getSize() {
        return size;
    }

    /** Returns a bound that all indices are below. */
    public int getIndexLimit() {
        return indexLimit;
    }

    /** Returns the index of {@code route}'s prefix with that path identifier, or {@link #ABSENT}. */
    public int findRoute(Update route, int pathId) {
        int sibling = findPrefix(route);
        return sibling == ABSENT ? ABSENT : findPathId(sibling, pathId);
    }

    /** Returns the index of any route of {@code route}'s prefix, or {@link #ABSENT}. */
    public int findPrefix(Update route) {
        return isCodeUsed[getCode(route)] ? findPrefix(route, hashPrefix(route)) : ABSENT;
    }

    private int findPrefix(Update route, long hash) {
        int index = slots.findFirst(hash);
        while (index != ABSENT && !hasPrefix(index, route)) {
            index = slots.findNext();
        }
        return index;
    }

    /** As {@link SegmentedSlots#prefetchSlot}. {@code hash} is from {@link #hashPrefix}. */
    int prefetchSlot(long hash) {
        return slots.prefetchSlot(hash);
    }

    /** Returns the index of the route, which is added if it is new. */
    int addRoute(Update route, int pathId) {
        long hash = hashPrefix(route);
        int sibling = findPrefix(route, hash);
        int index = sibling == ABSENT ? ABSENT : findPathId(sibling, pathId);
        if (index != ABSENT) {
            return index;
        }
        index = allocateIndex();
        keys.set(index, packKey(route));
        isCodeUsed[getCode(route)] = true;
        if (route.prefixLength > MAX_KEY_PREFIX_LENGTH) {
            longAddresses.set(2 * index, route.prefixHigh);
            longAddresses.set(2 * index + 1, route.prefixLow);
        }
        pathIds.set(index, pathId);
        if (sibling == ABSENT) {
            slots.addSlot(hash, index);
        } else {
            setNextIndex(index, getNextIndex(sibling));
            setNextIndex(sibling, index);
        }
        size++;
        return index;
    }

    private int allocateIndex() {
        int index = firstFreeIndex;
        if (index != ABSENT) {
            firstFreeIndex = (int) keys.get(index);
            return index;
        }
        if (indexLimit == MAX_CAPACITY) {
            throw new IllegalStateException("a session cannot hold more than " + MAX_CAPACITY + " routes");
        }
        return indexLimit++;
    }

    /** Lookups no longer find the route, but its prefix stays readable until {@link #freeIndex}. */
    void removeRoute(int index) {
        int slotIndex = slots.findFirst(hashEntry(index));
        int previous = index;
        while (getNextIndex(previous) != index) {
            previous = getNextIndex(previous);
        }
        while (slotIndex != ABSENT && !hasSamePrefix(slotIndex, index)) {
            slotIndex = slots.findNext();
        }
        if (previous == index) {
            slots.removeSlot();
        } else {
            setNextIndex(previous, getNextIndex(index));
            setNextIndex(index, index);
            slots.replaceIndex(previous);
        }
        size--;
    }

    /** Allows the reuse of a removed route's index. */
    void freeIndex(int index) {
        keys.set(index, firstFreeIndex);
        firstFreeIndex = index;
    }

    /** Returns the next route of the same prefix. The list is circular. */
    public int getNextIndex(int index) {
        return links.get(index) ^ index;
    }

    public int getPathId(int index) {
        return pathIds.get(index);
    }

    /** Sets the prefix of {@code target} to that of the route at {@code index}. */
    public void readPrefix(int index, Update target) {
        long key = keys.getShared(index);
        int code = (int) key & 0xFF;
        target.ipVersion = code < FIRST_IPV6_CODE ? 4 : 6;
        target.prefixLength = code < FIRST_IPV6_CODE ? code : code - FIRST_IPV6_CODE;
        target.prefixHigh = isLong(key) ? longAddresses.getShared(2 * index) : key & ~0xFFL;
        target.prefixLow = isLong(key) ? longAddresses.getShared(2 * index + 1) : 0;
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

    private boolean hasPrefix(int index, Update route) {
        return hasPrefix(index, packKey(route), route.prefixHigh, route.prefixLow);
    }

    private boolean hasSamePrefix(int index, int otherIndex) {
        return hasPrefix(
                index, keys.get(otherIndex), longAddresses.get(2 * otherIndex), longAddresses.get(2 * otherIndex + 1));
    }

    private boolean hasPrefix(int index, long key, long high, long low) {
        return keys.get(index) == key
                && (!isLong(key) || (longAddresses.get(2 * index) == high && longAddresses.get(2 * index + 1) == low));
    }

    private void setNextIndex(int index, int nextIndex) {
        links.set(index, nextIndex ^ index);
    }

    private static int getCode(Update route) {
        return route.prefixLength + (route.ipVersion == 4 ? 0 : FIRST_IPV6_CODE);
    }

    private static long packKey(Update route) {
        return (route.prefixHigh & ~0xFFL) | getCode(route);
    }

    private static boolean isLong(long key) {
        return (key & 0xFF) > FIRST_IPV6_CODE + MAX_KEY_PREFIX_LENGTH;
    }

    private long hashEntry(int index) {
        long key = keys.get(index);
        return isLong(key)
                ? hashLongPrefix(key, longAddresses.get(2 * index), longAddresses.get(2 * index + 1))
                : SecretHash.hashLong(key);
    }

    public static long hashPrefix(Update route) {
        long key = packKey(route);
        return isLong(key) ? hashLongPrefix(key, route.prefixHigh, route.prefixLow) : SecretHash.hashLong(key);
    }

    private static long hashLongPrefix(long key, long high, long low) {
        return SecretHash.finishHash(SecretHash.addWord(SecretHash.addWord(SecretHash.addWord(0, key), high), low));
    }
}
