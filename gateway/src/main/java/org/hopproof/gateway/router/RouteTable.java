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
     * A chained hash table in one long[]. Each entry has three key words and a link word, so that a lookup reads one
     * bucket and one cache line per entry. The link word holds the key's hash above the next index. Free entries have
     * the qualifier word 0 and are chained by the same link.
     */
    private static final int ENTRY_LENGTH = 4;
    private static final int QUALIFIER = 2;
    private static final int LINK = 3;
    private static final int INITIAL_CAPACITY = 16;

    /** Secret, because outside networks choose the prefixes. */
    private final long seed = ThreadLocalRandom.current().nextLong();

    private long[] entries = new long[ENTRY_LENGTH * INITIAL_CAPACITY];
    private int[] buckets = createBuckets(INITIAL_CAPACITY);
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
        int index = buckets[hashKey(route, qualifier) & (buckets.length - 1)];
        while (index != ABSENT) {
            int offset = ENTRY_LENGTH * index;
            if (entries[offset] == route.prefixHigh
                    && entries[offset + 1] == route.prefixLow
                    && entries[offset + QUALIFIER] == qualifier) {
                break;
            }
            index = getNext(index);
        }
        return index;
    }

    /** Adds a key that is absent and returns its index. */
    public int add(Update route, int pathId) {
        int index = firstFreeIndex;
        if (index != ABSENT) {
            firstFreeIndex = getNext(index);
        } else {
            if (indexLimit == buckets.length) {
                growCapacity();
            }
            index = indexLimit++;
        }
        long qualifier = packQualifier(route, pathId);
        int offset = ENTRY_LENGTH * index;
        entries[offset] = route.prefixHigh;
        entries[offset + 1] = route.prefixLow;
        entries[offset + QUALIFIER] = qualifier;
        entries[offset + LINK] = (long) hashKey(route, qualifier) << 32;
        linkEntry(index);
        size++;
        return index;
    }

    public void remove(int index) {
        int bucket = getBucket(index);
        if (buckets[bucket] == index) {
            buckets[bucket] = getNext(index);
        } else {
            int previous = buckets[bucket];
            while (getNext(previous) != index) {
                previous = getNext(previous);
            }
            setNext(previous, getNext(index));
        }
        entries[ENTRY_LENGTH * index + QUALIFIER] = 0;
        setNext(index, firstFreeIndex);
        firstFreeIndex = index;
        size--;
    }

    public boolean isInUse(int index) {
        return entries[ENTRY_LENGTH * index + QUALIFIER] != 0;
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

    private int hashKey(Update route, long qualifier) {
        return (int) mixBits(mixBits(mixBits(seed ^ route.prefixHigh) ^ route.prefixLow) ^ qualifier);
    }

    private static long mixBits(long bits) {
        long product = (bits ^ bits >>> 32) * 0x9E3779B97F4A7C15L;
        return product ^ product >>> 32;
    }

    private int getBucket(int index) {
        return (int) (entries[ENTRY_LENGTH * index + LINK] >>> 32) & (buckets.length - 1);
    }

    private int getNext(int index) {
        return (int) entries[ENTRY_LENGTH * index + LINK];
    }

    private void setNext(int index, int next) {
        int offset = ENTRY_LENGTH * index + LINK;
        entries[offset] = (entries[offset] & -1L << 32) | Integer.toUnsignedLong(next);
    }

    private void linkEntry(int index) {
        int bucket = getBucket(index);
        setNext(index, buckets[bucket]);
        buckets[bucket] = index;
    }

    /** Called only when no entry is free. */
    private void growCapacity() {
        entries = Arrays.copyOf(entries, 2 * entries.length);
        buckets = createBuckets(2 * buckets.length);
        for (int index = 0; index < indexLimit; index++) {
            linkEntry(index);
        }
    }

    private static int[] createBuckets(int count) {
        int[] emptyBuckets = new int[count];
        Arrays.fill(emptyBuckets, ABSENT);
        return emptyBuckets;
    }
}
