package org.hopproof.verifier.path;

import java.util.Arrays;
import org.hopproof.core.HashSlots;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.verifier.cache.MemoryLimit;

/**
 * The link tokens of the hops of one network's watched paths, on one event loop, stored once for all paths and sessions.
 * An entry has the four token halves of a hop and a reference count, and is found by its content. Confined to that loop.
 */
public final class SharedTokens {
    /** The id of a hop without a token. */
    static final int NO_TOKENS = 0;

    /** The ints of a hop's tokens, laid out as those of a path with one hop. */
    static final int HOP_SIZE = 8;

    /**
     * With fewer paths, each keeps its own tokens. That is faster, and costs this many paths about 3 MB. See
     * journal/verifier-tables.md.
     */
    private static final int MIN_SHARING_PATH_COUNT = 1 << 15;

    /** Of a free entry, the next free one. */
    private static final int REFERENCE_COUNT = HOP_SIZE;

    private static final int STRIDE = HOP_SIZE + 1;
    private static final int PAGE_SHIFT = 8;
    private static final int BYTES_PER_ENTRY = STRIDE * Integer.BYTES + 26;

    private final MemoryLimit memory;
    private final int[] hashes = new int[NormalizedPath.MAX_LENGTH];
    private HashSlots slots = new HashSlots();
    private int[][] pages = {};
    private int endId = NO_TOKENS + 1;
    private int firstFreeId = NO_TOKENS;
    private int entryCount;
    private long pathCount;

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    public SharedTokens(MemoryLimit memory) {
        this.memory = memory;
    }

    /** Counts the watched paths of all sessions, whether they share their tokens or not. */
    public void addPathCount(long difference) {
        pathCount += difference;
    }

    /** Returns whether a new path with {@code hopCount} hops should share its tokens. */
    public boolean acceptsPath(int hopCount, boolean isMemoryExhausted) {
        return pathCount >= MIN_SHARING_PATH_COUNT && (!isMemoryExhausted || endId - 1 - entryCount >= hopCount);
    }

    /** Replaces the tokens of {@code hopCount} hops in {@code record}, from {@code offset} on, by as many ids. */
    void acquireHops(int[] record, int offset, int hopCount) {
        slots.ensureCapacity(entryCount + hopCount);
        for (int hop = 0; hop < hopCount; hop++) {
            hashes[hop] = hashHop(record, offset + HOP_SIZE * hop);
        }
        int sum = 0;
        for (int hop = 0; hop < hopCount; hop++) {
            sum += slots.prefetchSlot(hashes[hop]);
        }
        for (int hop = 0; hop < hopCount; hop++) {
            int id = slots.getIndex(slots.findPosition(hashes[hop], hashes[hop]));
            sum += id == HashSlots.ABSENT
                    ? 0
                    : getPage(id)[getOffset(id)] + getPage(id)[getOffset(id) + REFERENCE_COUNT];
        }
        prefetchSum += sum;
        for (int hop = 0; hop < hopCount; hop++) {
            record[offset + hop] = acquireHop(hashes[hop], record, offset + HOP_SIZE * hop);
        }
    }

    void releaseHop(int id) {
        if (id == NO_TOKENS || --getPage(id)[getOffset(id) + REFERENCE_COUNT] > 0) {
            return;
        }
        int[] page = getPage(id);
        slots.clearSlot(findPosition(hashHop(page, getOffset(id)), page, getOffset(id)));
        page[getOffset(id) + REFERENCE_COUNT] = firstFreeId;
        firstFreeId = id;
        if (--entryCount == 0) {
            memory.addUsage(-(long) BYTES_PER_ENTRY * (endId - 1));
            slots = new HashSlots();
            pages = new int[0][];
            endId = NO_TOKENS + 1;
            firstFreeId = NO_TOKENS;
        }
    }

    /** Returns the half at {@code offset} among the tokens of the hop {@code id}. */
    long getHalf(int id, int offset) {
        return id == NO_TOKENS ? 0 : PathStore.readLong(getPage(id), getOffset(id) + offset);
    }

    private int acquireHop(int hash, int[] tokens, int offset) {
        int bits = 0;
        for (int index = 0; index < HOP_SIZE; index++) {
            bits |= tokens[offset + index];
        }
        if (bits == 0) {
            return NO_TOKENS;
        }
        int position = findPosition(hash, tokens, offset);
        int id = slots.getIndex(position);
        if (id == HashSlots.ABSENT) {
            id = allocateEntry();
            System.arraycopy(tokens, offset, getPage(id), getOffset(id), HOP_SIZE);
            slots.setSlot(position, hash, id);
        }
        getPage(id)[getOffset(id) + REFERENCE_COUNT]++;
        return id;
    }

    private int findPosition(int hash, int[] tokens, int offset) {
        for (int position = slots.findPosition(hash, hash); ; position = slots.findPosition(hash, position + 1)) {
            int id = slots.getIndex(position);
            if (id == HashSlots.ABSENT
                    || Arrays.equals(
                            getPage(id), getOffset(id), getOffset(id) + HOP_SIZE, tokens, offset, offset + HOP_SIZE)) {
                return position;
            }
        }
    }

    private int allocateEntry() {
        entryCount++;
        int id = firstFreeId;
        if (id != NO_TOKENS) {
            firstFreeId = getPage(id)[getOffset(id) + REFERENCE_COUNT];
            getPage(id)[getOffset(id) + REFERENCE_COUNT] = 0;
            return id;
        }
        int pageIndex = endId >> PAGE_SHIFT;
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
        }
        if (pages[pageIndex] == null) {
            pages[pageIndex] = new int[STRIDE << PAGE_SHIFT];
        }
        memory.addUsage(BYTES_PER_ENTRY);
        return endId++;
    }

    private static int hashHop(int[] tokens, int offset) {
        return (int) SecretHash.hashInts(tokens, offset, offset + HOP_SIZE);
    }

    private int[] getPage(int id) {
        return pages[id >> PAGE_SHIFT];
    }

    private static int getOffset(int id) {
        return (id & (1 << PAGE_SHIFT) - 1) * STRIDE;
    }
}
