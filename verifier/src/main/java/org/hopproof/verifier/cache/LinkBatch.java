package org.hopproof.verifier.cache;

import java.util.Arrays;
import org.hopproof.log.directory.Directory;

/*
 * A load that misses the core's caches takes about 200 ns. A core overlaps about 16 of them, but only if none depends on
 * another and all fit its window of about 200 instructions. So each level of dependent loads is one loop over all hops of
 * the batch, with as few instructions as possible; a loop that also hashes is three times slower. Java has no prefetch
 * instruction, so a prefetch is a load whose value is added to a field. See journal/verifier-tables.md.
 */
/** The {@link LinkEnd} words of a batch of paths, read without a lock. Paths are numbered from 0. Not thread-safe. */
public final class LinkBatch {
    public static final int CAPACITY = 64;

    /**
     * Under G1, storing a reference in an old array costs a memory fence, which waits for earlier cache misses. An array that
     * is replaced after this many batches stays young under load.
     */
    public static final int BATCHES_PER_ARRAY = 256;

    /** By path, its first hop in the arrays below. The last element ends the last path. */
    private final int[] firstHops = new int[CAPACITY + 1];

    /** By run of paths with one cache: {@link AnswerCache#getOutcomeCount} before its words were read. */
    private final int[] outcomeCounts = new int[CAPACITY];

    private AnswerCache[] caches = new AnswerCache[CAPACITY];
    private long[][] tables = new long[CAPACITY][];
    private int batchCount;
    private int runCount;
    private int size;

    /** The sender and the receiver of each hop. */
    private int[] endAsns = {};

    private int[] runs = {};

    /** Of each hop, the entry at which its probe starts, and after the probe the result. */
    private int[] entries = {};

    private long[] words = {};
    private int[] provers = {};

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    /** Ends the batch, and its references to the caches. */
    public void clear() {
        Arrays.fill(caches, 0, runCount, null);
        Arrays.fill(tables, 0, runCount, null);
        runCount = 0;
        size = 0;
        if (++batchCount % BATCHES_PER_ARRAY == 0) {
            caches = new AnswerCache[CAPACITY];
            tables = new long[CAPACITY][];
        }
    }

    /** Adds the path whose ASNs start at {@code offset}. */
    @SuppressWarnings("ReferenceEquality")
    public void addPath(AnswerCache cache, int[] asns, int offset, int hopCount) {
        if (runCount == 0 || caches[runCount - 1] != cache) {
            outcomeCounts[runCount] = cache.getOutcomeCount();
            tables[runCount] = cache.getEntries();
            caches[runCount++] = cache;
        }
        int firstHop = firstHops[size];
        if (firstHop + hopCount > runs.length) {
            growArrays(2 * (firstHop + hopCount));
        }
        for (int hop = 0; hop < hopCount; hop++) {
            runs[firstHop + hop] = runCount - 1;
            endAsns[2 * (firstHop + hop)] = asns[offset + hop];
            endAsns[2 * (firstHop + hop) + 1] = asns[offset + hop + 1];
        }
        firstHops[++size] = firstHop + hopCount;
    }

    /** Reads the words of all paths, and keeps only the answers that {@code directory} shows as current. */
    public void loadWords(Directory directory) {
        prefetchEntries();
        findEntries(0, firstHops[size]);
        clearOutdatedAnswers(0, firstHops[size], directory);
    }

    /**
     * Makes one path that of index 0, and reads it as {@link #loadWords} would. The batch must be empty, and stays so. For a
     * cache that the core's caches hold, this takes two thirds of the time of a batch.
     */
    public void loadSinglePath(AnswerCache cache, int[] asns, int hopCount, Directory directory) {
        if (hopCount > runs.length) {
            growArrays(2 * hopCount);
        }
        long[] table = cache.getEntries();
        for (int hop = 0; hop < hopCount; hop++) {
            int homeEntry = AnswerCache.getHomeEntry(table, AnswerCache.getKey(asns[hop], asns[hop + 1]));
            AnswerCache.loadLink(table, homeEntry, asns[hop], asns[hop + 1], words, 2 * hop);
        }
        clearOutdatedAnswers(0, hopCount, directory);
    }

    /** Reads a path again if {@code cache}, which the caller has locked, may have newer words. Returns whether it did. */
    public boolean reloadIfOutdated(int index, AnswerCache cache, Directory directory) {
        int firstHop = firstHops[index];
        int endHop = firstHops[index + 1];
        if (firstHop == endHop || cache.getOutcomeCount() == outcomeCounts[runs[firstHop]]) {
            return false;
        }
        tables[runs[firstHop]] = cache.getEntries();
        hashLinks(firstHop, endHop);
        findEntries(firstHop, endHop);
        clearOutdatedAnswers(firstHop, endHop, directory);
        return true;
    }

    /** Prefetches what the outcome of a question to the sender of each hop reads and writes. */
    public void prefetchSenders() {
        prefetchEntries();
        findEntries(0, firstHops[size]);
        int sum = 0;
        for (int hop = 0, endHop = firstHops[size]; hop < endHop; hop++) {
            sum += entries[hop] < 0 ? 0 : caches[runs[hop]].prefetchDetails(tables[runs[hop]], entries[hop]);
        }
        prefetchSum += sum;
    }

    /** Prefetches what the questions for hops without an answer read in {@code directory}. It follows {@link #loadWords}. */
    public void prefetchProvers(Directory directory) {
        int[] found = provers;
        int count = 0;
        for (int endIndex = 0, end = 2 * firstHops[size]; endIndex < end; endIndex += 2) {
            found[count] = endAsns[endIndex];
            found[count + 1] = endAsns[endIndex + 1];
            count += (LinkEnd.getAnswerCode(words[endIndex] | words[endIndex + 1]) - 1) >> 31 & 2;
        }
        for (int index = 0; index < count; index++) {
            found[index] = directory.findIndex(found[index]);
        }
        int sum = 0;
        for (int index = 0; index < count; index++) {
            if (found[index] >= 0) {
                sum += directory.getEpoch(found[index]) + directory.getLeafCount(found[index]);
            }
        }
        prefetchSum += sum;
    }

    /** Returns the words of all paths: each hop's sender and then its receiver. Both are 0 for a link that is not cached. */
    public long[] getWords() {
        return words;
    }

    /** Returns the position of a path's first word in {@link #getWords}. */
    public int getOffset(int index) {
        return 2 * firstHops[index];
    }

    private void prefetchEntries() {
        int endHop = firstHops[size];
        hashLinks(0, endHop);
        int sum = 0;
        for (int hop = 0; hop < endHop; hop++) {
            sum += AnswerCache.prefetchEntry(tables[runs[hop]], entries[hop]);
        }
        prefetchSum += sum;
    }

    private void hashLinks(int firstHop, int endHop) {
        for (int hop = firstHop; hop < endHop; hop++) {
            long key = AnswerCache.getKey(endAsns[2 * hop], endAsns[2 * hop + 1]);
            entries[hop] = AnswerCache.getHomeEntry(tables[runs[hop]], key);
        }
    }

    private void findEntries(int firstHop, int endHop) {
        for (int hop = firstHop; hop < endHop; hop++) {
            entries[hop] = AnswerCache.loadLink(
                    tables[runs[hop]], entries[hop], endAsns[2 * hop], endAsns[2 * hop + 1], words, 2 * hop);
        }
    }

    private void clearOutdatedAnswers(int firstHop, int endHop, Directory directory) {
        long[] loaded = words;
        for (int endIndex = 2 * firstHop; endIndex < 2 * endHop; endIndex++) {
            loaded[endIndex] = LinkEnd.clearOutdatedAnswer(loaded[endIndex], directory);
        }
    }

    private void growArrays(int hopCount) {
        endAsns = Arrays.copyOf(endAsns, 2 * hopCount);
        runs = Arrays.copyOf(runs, hopCount);
        entries = new int[hopCount];
        words = new long[2 * hopCount];
        provers = new int[2 * hopCount];
    }
}
