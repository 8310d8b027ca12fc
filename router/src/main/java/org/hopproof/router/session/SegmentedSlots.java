package org.hopproof.router.session;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;

/**
 * A hash table from 64-bit hashes to the indices of entries that its owner stores, at 4 bytes a slot. It uses extendible
 * hashing: the first bits of a hash select a segment with linear probing, and a full segment splits by itself. So an
 * insertion never moves more than 3,072 slots, however large the table is.
 *
 * <p>{@link #findFirst} and {@link #findNext} move a cursor over the candidates for a hash, which the owner compares with
 * its key. Not thread-safe.
 */
final class SegmentedSlots {
    static final int ABSENT = -1;

    /** A slot has a tag from the hash, which is never 0, above the index. */
    static final int INDEX_BIT_COUNT = 27;

    private static final int INDEX_MASK = (1 << INDEX_BIT_COUNT) - 1;
    private static final int MIN_SLOT_COUNT = 8;
    private static final int MAX_SLOT_COUNT = 4096;

    /** A segment starts with the number of its entries, and the number of first bits that their hashes share. */
    private static final int ENTRY_COUNT = 0;

    private static final int DEPTH = 1;
    private static final int HEADER_LENGTH = 2;

    private final IntToLongFunction hashFunction;
    private final LongConsumer memoryCounter;

    /** By the first {@link #depth} bits of a hash. */
    private int[][] segments = {new int[HEADER_LENGTH + MIN_SLOT_COUNT]};

    /** All segments have the same size. Reading it from one would put a cache miss before that on the slot. */
    private int mask = MIN_SLOT_COUNT - 1;

    private int depth;
    private long cursorHash;
    private int cursorPosition;

    /** {@code hashFunction} returns the hash of the entry at an index. */
    SegmentedSlots(IntToLongFunction hashFunction, LongConsumer memoryCounter) {
        this.hashFunction = hashFunction;
        this.memoryCounter = memoryCounter;
    }

    /** Reads the first slot of {@code hash}. The caller must keep the result, or the compiler drops the load. */
    int prefetchSlot(long hash) {
        int[] segment = getSegment(hash);
        return segment[HEADER_LENGTH + ((int) hash & mask)];
    }

    /** Returns the index of the first entry that may have {@code hash}, or {@link #ABSENT}. */
    int findFirst(long hash) {
        cursorHash = hash;
        cursorPosition = (int) hash - 1;
        return findNext();
    }

    int findNext() {
        int[] segment = getSegment(cursorHash);
        int tag = getTag(cursorHash);
        int position = cursorPosition;
        int slot;
        do {
            position = (position + 1) & mask;
            slot = segment[HEADER_LENGTH + position];
        } while (slot != 0 && (slot & ~INDEX_MASK) != tag);
        cursorPosition = position;
        return slot == 0 ? ABSENT : slot & INDEX_MASK;
    }

    /** Makes the slot at the cursor refer to another entry with the same hash. */
    void replaceIndex(int index) {
        getSegment(cursorHash)[HEADER_LENGTH + cursorPosition] = getTag(cursorHash) | index;
    }

    /** Empties the slot at the cursor, and moves back each later slot whose probe sequence crosses the gap. */
    void removeSlot() {
        int[] segment = getSegment(cursorHash);
        int gap = cursorPosition;
        for (int position = (gap + 1) & mask;
                segment[HEADER_LENGTH + position] != 0;
                position = (position + 1) & mask) {
            int home = (int) hashFunction.applyAsLong(segment[HEADER_LENGTH + position] & INDEX_MASK);
            if (((position - home) & mask) >= ((position - gap) & mask)) {
                segment[HEADER_LENGTH + gap] = segment[HEADER_LENGTH + position];
                gap = position;
            }
        }
        segment[HEADER_LENGTH + gap] = 0;
        segment[ENTRY_COUNT]--;
    }

    /** Adds an entry that the table lacks. */
    void addSlot(long hash, int index) {
        int[] segment = getSegment(hash);
        while (segment[ENTRY_COUNT] >= (segment.length - HEADER_LENGTH) / 4 * 3) {
            growSegment(segment, hash);
            segment = getSegment(hash);
        }
        writeSlot(segment, hash, index);
    }

    private void writeSlot(int[] segment, long hash, int index) {
        int position = (int) hash & mask;
        while (segment[HEADER_LENGTH + position] != 0) {
            position = (position + 1) & mask;
        }
        segment[HEADER_LENGTH + position] = getTag(hash) | index;
        segment[ENTRY_COUNT]++;
    }

    /** Doubles the only segment up to its final size, and splits any other. */
    private void growSegment(int[] segment, long hash) {
        int slotCount = segment.length - HEADER_LENGTH;
        memoryCounter.accept((long) Integer.BYTES * segment.length);
        int[] indices = new int[segment[ENTRY_COUNT] + 1];
        int count = 0;
        for (int position = HEADER_LENGTH; position < segment.length; position++) {
            indices[count] = segment[position] & INDEX_MASK;
            count += segment[position] == 0 ? 0 : 1;
        }
        if (slotCount < MAX_SLOT_COUNT) {
            segments[0] = new int[HEADER_LENGTH + 2 * slotCount];
            mask = 2 * slotCount - 1;
        } else {
            splitSegment(segment, hash);
        }
        // A loop of its own, so that the cache misses on the entries overlap.
        long[] hashes = new long[count];
        for (int position = 0; position < count; position++) {
            hashes[position] = hashFunction.applyAsLong(indices[position]);
        }
        for (int position = 0; position < count; position++) {
            writeSlot(getSegment(hashes[position]), hashes[position], indices[position]);
        }
    }

    /** Empties {@code segment}, and gives the upper half of its hashes to a new one. */
    private void splitSegment(int[] segment, long hash) {
        int newDepth = segment[DEPTH] + 1;
        if (newDepth > depth) {
            int[][] oldSegments = segments;
            segments = new int[1 << ++depth][];
            Arrays.setAll(segments, position -> oldSegments[position / 2]);
        }
        Arrays.fill(segment, 0);
        segment[DEPTH] = newDepth;
        int halfLength = 1 << (depth - newDepth);
        int upperStart = (getDirectoryIndex(hash) & -2 * halfLength) + halfLength;
        Arrays.fill(segments, upperStart, upperStart + halfLength, segment.clone());
    }

    private int[] getSegment(long hash) {
        return segments[getDirectoryIndex(hash)];
    }

    private int getDirectoryIndex(long hash) {
        // Two shifts, because one by 64 would shift by 0.
        return (int) (hash >>> 1 >>> (Long.SIZE - 1 - depth));
    }

    private static int getTag(long hash) {
        return Math.max(1, (int) hash >>> INDEX_BIT_COUNT) << INDEX_BIT_COUNT;
    }
}
