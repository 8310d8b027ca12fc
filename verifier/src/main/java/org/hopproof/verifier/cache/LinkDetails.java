package org.hopproof.verifier.cache;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The tokens and the waiters of each end in an {@link AnswerCache}. They are in pages, in order of insertion, so that a
 * new link costs no further cache miss and growth copies nothing. The ends of a link have consecutive ids. Not thread-safe.
 */
final class LinkDetails {
    private static final int TOKEN = 0;

    /** The hash of the shared lookup (upper half) and that of the last live question's tokens; or a {@link #getSecondHalf}. */
    private static final int HASHES = 1;

    /** The time of the last live outcome (upper half), and the index of the first node of the waiters. */
    private static final int WAITERS = 2;

    private static final int STRIDE = 3;
    static final int BYTES_PER_LINK = 2 * STRIDE * Long.BYTES;

    private static final int PAGE_SHIFT = 6;
    private static final int NEXT_BITS = 25;
    private static final int NEXT_MASK = (1 << NEXT_BITS) - 1;

    /** Read without the lock. It is here to keep writes off the cache line of the table's reference. */
    private final AtomicInteger outcomeCount = new AtomicInteger();

    private long[][] pages = new long[1][];
    private int endCount;

    SealingTokens sealingTokens = new SealingTokens();

    /** A node is a waiter and, below it, the index of the next node. Index 0 ends a list. */
    private long[] nodes = new long[2];

    private int nodeCount = 1;
    private int firstFreeNode;

    int getOutcomeCount() {
        return outcomeCount.getAcquire();
    }

    void countOutcome() {
        outcomeCount.setRelease(outcomeCount.getPlain() + 1);
    }

    int getLinkCount() {
        return endCount >> 1;
    }

    /** Returns the id of the new link's first end. The end on {@code side} (0 or 1) gets {@code token} and {@code secondHalf}. */
    int addLink(int side, long token, long otherToken, long secondHalf) {
        int id = endCount;
        if (getOffset(id) == 0) {
            addPage();
        }
        long[] page = getPage(id);
        page[getOffset(id + side) + TOKEN] = token;
        page[getOffset(id + side) + HASHES] = secondHalf;
        page[getOffset(id + 1 - side) + TOKEN] = otherToken;
        endCount = id + 2;
        return id;
    }

    private void addPage() {
        int pageIndex = endCount >> PAGE_SHIFT;
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex);
        }
        pages[pageIndex] = new long[STRIDE << PAGE_SHIFT];
    }

    /** Keeps only the links whose first ends are {@code ids}, and numbers their ends from 0 in that order. */
    void retainLinks(IntArrayList ids) {
        long[][] oldPages = pages;
        SealingTokens oldTokens = sealingTokens;
        sealingTokens = new SealingTokens();
        pages = new long[1][];
        endCount = 0;
        for (int index = 0; index < ids.size(); index++) {
            int oldId = ids.getInt(index);
            int id = addLink(0, 0, 0, 0);
            System.arraycopy(oldPages[oldId >> PAGE_SHIFT], getOffset(oldId), getPage(id), getOffset(id), 2 * STRIDE);
            for (int side = 0; side < 2; side++) {
                sealingTokens.setToken(
                        id + side, oldTokens.getHalf(oldId + side, 0), oldTokens.getHalf(oldId + side, 1));
            }
        }
    }

    long getToken(int id) {
        return getPage(id)[getOffset(id) + TOKEN];
    }

    void setToken(int id, long token) {
        getPage(id)[getOffset(id) + TOKEN] = token;
    }

    /** An end that has only been looked up, and with one link token, has that token's second half in place of both hashes. */
    long getSecondHalf(int id) {
        return getPage(id)[getOffset(id) + HASHES];
    }

    void setSecondHalf(int id, long half) {
        getPage(id)[getOffset(id) + HASHES] = half;
    }

    int getTokenHash(int id) {
        return (int) getPage(id)[getOffset(id) + HASHES];
    }

    int getLookupHash(int id) {
        return (int) (getPage(id)[getOffset(id) + HASHES] >> 32);
    }

    void setTokenHash(int id, int hash) {
        setHashes(id, hash, getLookupHash(id));
    }

    void setLookupHash(int id, int hash) {
        setHashes(id, getTokenHash(id), hash);
    }

    void setHashes(int id, int tokenHash, int lookupHash) {
        getPage(id)[getOffset(id) + HASHES] = (long) lookupHash << 32 | Integer.toUnsignedLong(tokenHash);
    }

    int getOutcomeMillis(int id) {
        return (int) (getPage(id)[getOffset(id) + WAITERS] >> 32);
    }

    void setOutcomeMillis(int id, int millis) {
        long[] page = getPage(id);
        page[getOffset(id) + WAITERS] = (long) millis << 32 | (page[getOffset(id) + WAITERS] & NEXT_MASK);
    }

    void addWaiter(int id, long waiter) {
        long[] page = getPage(id);
        long word = page[getOffset(id) + WAITERS];
        page[getOffset(id) + WAITERS] = (word & ~NEXT_MASK) | storeNode(waiter << NEXT_BITS | (word & NEXT_MASK));
    }

    void removeWaiters(int id, LongArrayList target) {
        long[] page = getPage(id);
        int index = (int) page[getOffset(id) + WAITERS];
        page[getOffset(id) + WAITERS] &= ~NEXT_MASK;
        while (index != 0) {
            long node = removeNode(index);
            target.add(node >>> NEXT_BITS);
            index = (int) node & NEXT_MASK;
        }
    }

    private long[] getPage(int id) {
        return pages[id >> PAGE_SHIFT];
    }

    private static int getOffset(int id) {
        return (id & (1 << PAGE_SHIFT) - 1) * STRIDE;
    }

    private int storeNode(long node) {
        int index = firstFreeNode;
        if (index != 0) {
            firstFreeNode = (int) nodes[index];
        } else {
            if (Objects.checkIndex(nodeCount, NEXT_MASK) == nodes.length) {
                nodes = Arrays.copyOf(nodes, 2 * nodeCount);
            }
            index = nodeCount++;
        }
        nodes[index] = node;
        return index;
    }

    private long removeNode(int index) {
        long node = nodes[index];
        nodes[index] = firstFreeNode;
        firstFreeNode = index;
        return node;
    }
}
