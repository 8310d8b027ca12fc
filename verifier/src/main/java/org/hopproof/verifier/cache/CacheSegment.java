package org.hopproof.verifier.cache;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenCustomHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.core.crypto.SecretHash;
import org.jspecify.annotations.Nullable;

/**
 * A part of an {@link AnswerCache}: a hash table with linear probing. Writers hold the monitor, and readers of {@link
 * #table} hold nothing. A key is published after its words and is never removed from an array; growth and eviction
 * fill a new array, and a reader of the old one sees older facts.
 *
 * <p>The table holds what a verdict needs. What only a question needs is in {@code details}, in order of insertion,
 * so that a new link costs one cache miss.
 */
final class CacheSegment {
    static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    /** An entry is the key, the two {@link LinkEnd} words, and the owner (upper half) with the offset of the details. */
    static final int STRIDE = 4;

    static final int ENDS = 1;
    private static final int REFERENCES = 3;

    /** Two tokens, their hashes, and the link token bits (upper half) with the time of the last failure. */
    private static final int DETAIL_STRIDE = 4;

    /** With 16 segments and tables that are half full, 524,288 links: several full routing tables. */
    private static final int MAX_CAPACITY = 1 << 16;

    /** A table this small may grow even when the host's memory limit is reached. */
    private static final int GUARANTEED_CAPACITY = 1 << 5;

    private static final int INITIAL_CAPACITY = 8;
    private static final long[] EMPTY_TABLE = new long[STRIDE];
    private static final long[] NO_DETAILS = {};

    volatile long[] table = EMPTY_TABLE;

    /** Read without the monitor, as a hint. */
    int writeCount;

    private final @Nullable MemoryLimit memoryLimit;
    private long[] details = NO_DETAILS;
    private int detailsEnd;
    private @Nullable Long2ObjectOpenCustomHashMap<LongArrayList> waitersByKey;

    CacheSegment(@Nullable MemoryLimit memoryLimit) {
        this.memoryLimit = memoryLimit;
    }

    static int getHomeEntry(long[] entries, int hash) {
        return hash & (entries.length - STRIDE);
    }

    /** Returns the entry of {@code key}, or the complement of the empty entry at which it belongs. */
    static int findEntry(long[] entries, long key, int hash) {
        for (int entry = getHomeEntry(entries, hash); ; entry = getHomeEntry(entries, entry + STRIDE)) {
            long found = (long) WORDS.getAcquire(entries, entry);
            if (found == key) {
                return entry;
            }
            if (found == 0) {
                return ~entry;
            }
        }
    }

    synchronized boolean loadLink(long key, int hash, LinkState link) {
        long[] entries = table;
        int entry = findEntry(entries, key, hash);
        if (entry < 0) {
            return false;
        }
        int offset = (int) entries[entry + REFERENCES];
        link.key = key;
        link.word0 = entries[entry + ENDS];
        link.word1 = entries[entry + ENDS + 1];
        link.owner = getOwner(entries, entry);
        link.token0 = details[offset];
        link.token1 = details[offset + 1];
        link.tokenHashes = details[offset + 2];
        link.linkTokenBits = (int) (details[offset + 3] >>> 32);
        link.failureMillis = (int) details[offset + 3];
        return true;
    }

    synchronized boolean claimLink(LinkState link, int hash) {
        int entry = findEntry(table, link.key, hash);
        if (entry < 0 && detailsEnd == details.length) {
            growOrEvict();
            entry = findEntry(table, link.key, hash);
        }
        long[] entries = table;
        if (entry < 0) {
            entries[~entry + REFERENCES] = detailsEnd;
            detailsEnd += DETAIL_STRIDE;
            writeEntry(entries, ~entry, link);
            WORDS.setRelease(entries, ~entry, link.key);
            return true;
        }
        boolean isUnchanged = getOwner(entries, entry) == LinkState.NO_OWNER
                && entries[entry + ENDS] == link.word0
                && entries[entry + ENDS + 1] == link.word1;
        if (isUnchanged) {
            entries[entry + REFERENCES] |= (long) link.owner << 32;
        }
        return isUnchanged;
    }

    synchronized @Nullable LongArrayList storeLink(LinkState link, int hash) {
        long[] entries = table;
        writeEntry(entries, findEntry(entries, link.key, hash), link);
        writeCount++;
        return waitersByKey == null || waitersByKey.isEmpty() ? null : waitersByKey.remove(link.key);
    }

    synchronized boolean addWaiter(LinkState link, int hash, long handle) {
        long[] entries = table;
        int entry = findEntry(entries, link.key, hash);
        if (entry < 0
                || getOwner(entries, entry) != link.owner
                || entries[entry + ENDS] != link.word0
                || entries[entry + ENDS + 1] != link.word1) {
            return false;
        }
        if (waitersByKey == null) {
            waitersByKey = new Long2ObjectOpenCustomHashMap<>(SecretHash.LONG_STRATEGY);
        }
        waitersByKey.computeIfAbsent(link.key, unused -> new LongArrayList(2)).add(handle);
        return true;
    }

    private static int getOwner(long[] entries, int entry) {
        return (int) (entries[entry + REFERENCES] >>> 32);
    }

    private void writeEntry(long[] entries, int entry, LinkState link) {
        int offset = (int) entries[entry + REFERENCES];
        WORDS.setOpaque(entries, entry + ENDS, link.word0);
        WORDS.setOpaque(entries, entry + ENDS + 1, link.word1);
        entries[entry + REFERENCES] = (long) link.owner << 32 | offset;
        details[offset] = link.token0;
        details[offset + 1] = link.token1;
        details[offset + 2] = link.tokenHashes;
        details[offset + 3] = (long) link.linkTokenBits << 32 | Integer.toUnsignedLong(link.failureMillis);
    }

    /** Doubles the table or, at a limit, evicts every second link that has no owner. */
    private void growOrEvict() {
        int capacity = table.length / STRIDE;
        if (capacity >= MAX_CAPACITY
                || (capacity >= GUARANTEED_CAPACITY && memoryLimit != null && memoryLimit.isExhausted())) {
            evictLinks();
            if (detailsEnd < details.length - details.length / 8) {
                return;
            }
        }
        long[] old = table;
        long[] entries = new long[Math.max(INITIAL_CAPACITY, 2 * capacity) * STRIDE];
        for (int entry = 0; entry < old.length; entry += STRIDE) {
            if (old[entry] != 0) {
                copyEntry(old, entry, entries);
            }
        }
        int detailsLength = entries.length / STRIDE / 2 * DETAIL_STRIDE;
        if (memoryLimit != null) {
            memoryLimit.addUsage((long) Long.BYTES * (entries.length - old.length + detailsLength - details.length));
        }
        details = Arrays.copyOf(details, detailsLength);
        table = entries;
    }

    synchronized void evictLinks() {
        long[] old = table;
        long[] entries = new long[old.length];
        long[] oldDetails = details;
        details = new long[oldDetails.length];
        detailsEnd = 0;
        int parity = ThreadLocalRandom.current().nextInt(2);
        for (int entry = 0; entry < old.length; entry += STRIDE) {
            int owner = getOwner(old, entry);
            if (old[entry] != 0 && (owner != LinkState.NO_OWNER || (parity++ & 1) == 0)) {
                System.arraycopy(oldDetails, (int) old[entry + REFERENCES], details, detailsEnd, DETAIL_STRIDE);
                entries[copyEntry(old, entry, entries) + REFERENCES] = (long) owner << 32 | detailsEnd;
                detailsEnd += DETAIL_STRIDE;
            }
        }
        table = entries;
    }

    private static int copyEntry(long[] source, int entry, long[] target) {
        int targetEntry = ~findEntry(target, source[entry], AnswerCache.hashKey(source[entry]));
        for (int field = 0; field < STRIDE; field++) {
            target[targetEntry + field] = source[entry + field];
        }
        return targetEntry;
    }
}
