package org.hopproof.verifier.cache;

import org.hopproof.log.directory.Directory;

/**
 * Loads what the evaluation of several paths will read. One path at a time waits for memory about ten times in turn;
 * here each pass takes one step for all hops, in a loop short enough for the processor to overlap the cache misses.
 * It changes nothing, so a wrong or missing path costs only time. Confined to one event loop.
 */
public final class LinkPrefetcher {
    private static final int MAX_HOP_COUNT = 256;

    /** A store of a reference into an array of the young generation costs no fence, so the array is renewed. */
    private static final int LOADS_PER_ARRAY = 64;

    private final long[] keys = new long[MAX_HOP_COUNT];
    private final long[] homeKeys = new long[MAX_HOP_COUNT];
    private final int[] hashes = new int[MAX_HOP_COUNT];

    /** The ends of the links that are not cached: first their ASNs, then their directory indices. */
    private final int[] networks = new int[2 * MAX_HOP_COUNT];

    private CacheSegment[] segments = new CacheSegment[MAX_HOP_COUNT];
    private int hopCount;
    private int loadCount;

    @SuppressWarnings("unused") // Written so that the compiler keeps the loads.
    private long sink;

    public boolean isEmpty() {
        return hopCount == 0;
    }

    /** Adds the first {@code length} of {@code asns}, in either order and with or without prepends. */
    public void addPath(AnswerCache cache, int[] asns, int length) {
        int count = hopCount;
        for (int index = 1; index < length && count < MAX_HOP_COUNT; index++) {
            long key = LinkState.getKey(asns[index - 1], asns[index]);
            int hash = AnswerCache.hashKey(key);
            keys[count] = key;
            hashes[count] = hash;
            segments[count] = cache.getSegment(hash);
            count += asns[index - 1] == asns[index] ? 0 : 1;
        }
        hopCount = count;
    }

    /** Loads the entries of the added paths, and forgets the paths. */
    public void loadEntries() {
        loadHomeEntries();
        clearPaths();
    }

    /** Like {@link #loadEntries}, and loads what a question about each link that is not cached will read. */
    public void loadEntriesAndEnds(Directory directory) {
        loadHomeEntries();
        int count = 0;
        long sum = 0;
        for (int hop = 0; hop < hopCount; hop++) {
            long key = keys[hop];
            if (homeKeys[hop] != key && CacheSegment.findEntry(segments[hop].table, key, hashes[hop]) < 0) {
                networks[count++] = (int) (key >> 32);
                networks[count++] = (int) key;
                sum += segments[hop].prefetchNextDetails();
            }
        }
        for (int end = 0; end < count; end++) {
            networks[end] = directory.findIndex(networks[end]);
        }
        for (int end = 0; end < count; end++) {
            int index = networks[end];
            if (index >= 0) {
                sum += loadCommitment(directory, index);
            }
        }
        sink += sum;
        clearPaths();
    }

    /** Loads the epoch, the leaf count and the root of the network at {@code index}; returns a value that depends on them. */
    public static long loadCommitment(Directory directory, int index) {
        byte[] root = directory.getRoot(index);
        return (long) directory.getEpoch(index)
                + directory.getLeafCount(index)
                + (root.length == 0 ? 0 : root[root.length - 1]);
    }

    private void loadHomeEntries() {
        CacheSegment[] hopSegments = segments;
        long sum = 0;
        for (int hop = 0, count = hopCount; hop < count; hop++) {
            long[] entries = hopSegments[hop].table;
            int entry = CacheSegment.getHomeEntry(entries, hashes[hop]);
            homeKeys[hop] = entries[entry];
            sum += entries[entry + CacheSegment.STRIDE - 1];
        }
        sink += sum;
    }

    private void clearPaths() {
        hopCount = 0;
        if (++loadCount % LOADS_PER_ARRAY == 0) {
            segments = new CacheSegment[MAX_HOP_COUNT];
        }
    }
}
