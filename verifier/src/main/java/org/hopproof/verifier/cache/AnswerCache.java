package org.hopproof.verifier.cache;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.hopproof.core.crypto.SecretHash;
import org.jspecify.annotations.Nullable;

/**
 * One network's verified answers, shared by its event loops. Thread-safe; {@link #loadWords} takes no lock.
 *
 * <p>An entry holds both ends of one link, so a hop costs one lookup. Only the query that has claimed a link writes
 * its entry, which keeps one question in flight for each prover and subject. A link with an owner is never evicted.
 */
public final class AnswerCache {
    private static final int SEGMENT_BITS = 4;

    private final CacheSegment[] segments = new CacheSegment[1 << SEGMENT_BITS];

    /** Without {@code memoryLimit} the cache is a temporary one, and its memory is not counted. */
    public AnswerCache(@Nullable MemoryLimit memoryLimit) {
        Arrays.setAll(segments, unused -> new CacheSegment(memoryLimit));
    }

    /**
     * Starts loading the entries of a path. With no branch on the data, the cache misses overlap. The caller must
     * store the result somewhere, or the compiler drops the loads.
     */
    public long prefetchLinks(int[] asns, int hopCount) {
        long sum = 0;
        for (int hop = 0; hop < hopCount; hop++) {
            int hash = hashKey(LinkState.getKey(asns[hop], asns[hop + 1]));
            long[] entries = getSegment(hash).table;
            int entry = CacheSegment.getHomeEntry(entries, hash);
            sum += entries[entry] + entries[entry + CacheSegment.STRIDE - 1];
        }
        return sum;
    }

    /**
     * Writes the {@link LinkEnd} word of each hop's sender to {@code words[2 * hop]}, and its receiver's after it. Both
     * are 0 for a link that is not cached.
     */
    public void loadWords(int[] asns, int hopCount, long[] words) {
        for (int hop = 0; hop < hopCount; hop++) {
            long key = LinkState.getKey(asns[hop], asns[hop + 1]);
            int hash = hashKey(key);
            long[] entries = getSegment(hash).table;
            int entry = CacheSegment.findEntry(entries, key, hash);
            if (entry < 0) {
                words[2 * hop] = 0;
                words[2 * hop + 1] = 0;
            } else {
                int senderEnd = (int) (((long) asns[hop + 1] - asns[hop]) >>> 63);
                words[2 * hop] = (long) CacheSegment.WORDS.getOpaque(entries, entry + CacheSegment.ENDS + senderEnd);
                words[2 * hop + 1] =
                        (long) CacheSegment.WORDS.getOpaque(entries, entry + CacheSegment.ENDS + 1 - senderEnd);
            }
        }
    }

    /** Copies the entry of {@code key} to {@code link}, and returns false if there is none. */
    public boolean loadLink(long key, LinkState link) {
        int hash = hashKey(key);
        CacheSegment segment = getSegment(hash);
        return CacheSegment.findEntry(segment.table, key, hash) >= 0 && segment.loadLink(key, hash, link);
    }

    /**
     * Gives the entry to {@code link.owner}, adding it if it is absent. Returns false if the entry has an owner, or has
     * changed since {@code link} was loaded.
     */
    public boolean claimLink(LinkState link) {
        int hash = hashKey(link.key);
        return getSegment(hash).claimLink(link, hash);
    }

    /** Writes a claimed entry, and releases it if {@code link} has no owner. Returns and removes its waiters. */
    public @Nullable LongArrayList storeLink(LinkState link) {
        int hash = hashKey(link.key);
        return getSegment(hash).storeLink(link, hash);
    }

    /** Adds a waiter for the next {@link #storeLink}. Returns false if the entry has changed since it was loaded. */
    public boolean addWaiter(LinkState link, long handle) {
        int hash = hashKey(link.key);
        return getSegment(hash).addWaiter(link, hash, handle);
    }

    /** Returns a number that changes, perhaps after a delay, whenever a question has ended. It starts at 0. */
    public int getWriteCount() {
        int count = 0;
        for (CacheSegment segment : segments) {
            count += segment.writeCount;
        }
        return count;
    }

    /** Evicts every second link that has no question in flight. */
    public void evictLinks() {
        for (CacheSegment segment : segments) {
            segment.evictLinks();
        }
    }

    static int hashKey(long key) {
        return (int) SecretHash.hashLong(key);
    }

    private CacheSegment getSegment(int hash) {
        return segments[hash >>> (Integer.SIZE - SEGMENT_BITS)];
    }
}
