package org.hopproof.verifier.evaluation;

import org.hopproof.core.verdict.Result;
import org.hopproof.log.directory.Directory;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.fetch.SlotTable;
import org.hopproof.verifier.path.PathStore;

/**
 * Reads the links of a batch of paths from their caches, with one probe for each, and prefetches what their steps will need
 * of the directory. Each loop is one level of dependent loads, and does little else; see {@link Pipeline}. Confined to one
 * event loop.
 */
final class LinkBatch {
    /** In place of the first link of a path that is not in the batch. */
    static final int NO_LINK = -1;

    /** A longer path reads its links by itself. */
    private static final int MAX_HOP_COUNT = 12;

    private static final int MAX_LINK_COUNT = MAX_HOP_COUNT * Pipeline.BATCH_SIZE;

    private final SlotTable<Evaluation, PathSource> evaluations;

    /** By link, its sender (upper half) and its receiver. */
    private final long[] links = new long[MAX_LINK_COUNT];

    private final int[] hashes = new int[MAX_LINK_COUNT];

    /** By end, its {@link LinkEnd} word, or 0 for a link that is not cached. The ends of a link are at twice its index. */
    private final long[] words = new long[2 * MAX_LINK_COUNT];

    /** By end of a link that is not cached, its directory index, or -1. */
    private final int[] indexes = new int[2 * MAX_LINK_COUNT];

    private final int[] missingLinks = new int[MAX_LINK_COUNT + 1];

    /** By link, the directory index of an end that has an answer. */
    private final int[] answeredIndexes = new int[MAX_LINK_COUNT];

    // By path.
    private final int[] firstLinks = new int[Pipeline.BATCH_SIZE];
    private final int[] outcomeCounts = new int[Pipeline.BATCH_SIZE];

    /** A run is a sequence of paths of one source. This is the slot of one of them. */
    private final int[] runSlots = new int[Pipeline.BATCH_SIZE];

    /** The first link of each run. The last element ends the last run. */
    private final int[] runStarts = new int[Pipeline.BATCH_SIZE + 1];

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    LinkBatch(SlotTable<Evaluation, PathSource> evaluations) {
        this.evaluations = evaluations;
    }

    /** {@code slots} starts with those of {@code count} evaluations. Returns the number of links that are not cached. */
    int readLinks(int[] slots, int count, Directory directory) {
        int runCount = listLinks(slots, count);
        int sum = 0;
        for (int run = 0; run < runCount; run++) {
            sum += getCache(run).prefetchLinks(hashes, runStarts[run], runStarts[run + 1]);
        }
        prefetchSum += sum;
        for (int run = 0; run < runCount; run++) {
            getCache(run).readWords(links, hashes, runStarts[run], runStarts[run + 1], words);
        }
        int missingCount = classifyLinks(runStarts[runCount]);
        prefetchEpochs(runStarts[runCount], directory.getEpochs());
        findNetworks(missingCount, directory);
        return missingCount;
    }

    /**
     * Returns the first link of the path at {@code pathIndex}. It is {@link #NO_LINK} unless the path's cache had {@code
     * outcomeCount} before its links were read.
     */
    int findFirstLink(int pathIndex, int outcomeCount) {
        return outcomeCounts[pathIndex] == outcomeCount ? firstLinks[pathIndex] : NO_LINK;
    }

    /** Like {@link AnswerCache#readHops}, for the {@code hopCount} links from {@code firstLink} on. */
    void readHops(int firstLink, int hopCount, Directory directory, Result result) {
        int[] currentEpochs = directory.getEpochs();
        int[] asns = result.asns;
        asns[0] = (int) (links[firstLink] >> 32);
        for (int hop = 0; hop < hopCount; hop++) {
            int link = firstLink + hop;
            asns[hop + 1] = (int) links[link];
            LinkEnd.setHop(result, hop, words[2 * link], words[2 * link + 1], currentEpochs);
        }
    }

    boolean isCached(int link) {
        return (words[2 * link] | words[2 * link + 1]) != 0;
    }

    /** Returns the directory index of {@code end}, or -1 if its network was not listed. */
    int getIndex(int end) {
        return isCached(end >> 1) ? LinkEnd.getIndex(words[end]) : indexes[end];
    }

    /** Returns the number of runs. */
    @SuppressWarnings("ReferenceEquality")
    private int listLinks(int[] slots, int count) {
        PathSource runSource = null;
        int outcomeCount = 0;
        int runCount = 0;
        int linkCount = 0;
        for (int index = 0; index < count; index++) {
            Evaluation evaluation = evaluations.getSlot(slots[index]);
            PathSource source = evaluation.getOwner();
            if (source != runSource) {
                runSource = source;
                runSlots[runCount++] = evaluation.index;
                outcomeCount = source.querier.getCache().getOutcomeCount();
            }
            int pathId = evaluation.pathId;
            int hopCount = source.store.getLength(pathId) - 1;
            outcomeCounts[index] = outcomeCount;
            if (hopCount > 0 && hopCount <= MAX_HOP_COUNT) {
                firstLinks[index] = linkCount;
                addLinks(source.store.getPage(pathId), PathStore.getAsnsOffset(pathId), hopCount, linkCount);
                linkCount += hopCount;
            } else {
                firstLinks[index] = NO_LINK;
            }
            runStarts[runCount] = linkCount;
            if (evaluation.isBackground()) {
                prefetchSum += source.prefetchResultTarget(pathId);
            }
        }
        return runCount;
    }

    private void addLinks(int[] asns, int offset, int hopCount, int firstLink) {
        long link = asns[offset];
        for (int hop = 0; hop < hopCount; hop++) {
            link = link << 32 | Integer.toUnsignedLong(asns[offset + hop + 1]);
            links[firstLink + hop] = link;

            hashes[firstLink + hop] = AnswerCache.hashKey(AnswerCache.getKey(link));
        }
    }

    /** Fills {@link #answeredIndexes} and {@link #missingLinks}, and returns the size of the latter. It has no branch to mispredict. */
    private int classifyLinks(int linkCount) {
        int missingCount = 0;
        for (int link = 0; link < linkCount; link++) {
            long senderWord = words[2 * link];
            long receiverWord = words[2 * link + 1];
            long difference = (senderWord ^ receiverWord) & (LinkEnd.getAnswerCode(senderWord) - 1) >> 31;
            answeredIndexes[link] = LinkEnd.getIndex(senderWord ^ difference);
            missingLinks[missingCount] = link;
            missingCount += Long.numberOfTrailingZeros(senderWord | receiverWord) >> 6;
        }
        return missingCount;
    }

    private void prefetchEpochs(int linkCount, int[] epochs) {
        int sum = 0;
        for (int link = 0; link < linkCount; link++) {
            int index = answeredIndexes[link];
            sum += index < epochs.length ? epochs[index] : 0;
        }
        prefetchSum += sum;
    }

    /** Most new links are asked at their sender, so only its commitment is prefetched. */
    private void findNetworks(int missingCount, Directory directory) {
        int sum = 0;
        for (int index = 0; index < missingCount; index++) {
            long link = links[missingLinks[index]];
            sum += directory.prefetchIndex((int) (link >> 32)) + directory.prefetchIndex((int) link);
        }
        for (int index = 0; index < missingCount; index++) {
            int link = missingLinks[index];
            indexes[2 * link] = directory.findIndex((int) (links[link] >> 32));
            indexes[2 * link + 1] = directory.findIndex((int) links[link]);
        }
        for (int index = 0; index < missingCount; index++) {
            int link = missingLinks[index];
            if ((indexes[2 * link] | indexes[2 * link + 1]) >= 0) {
                sum += directory.prefetchLeaf(indexes[2 * link], indexes[2 * link + 1]);
            }
        }
        prefetchSum += sum;
    }

    private AnswerCache getCache(int run) {
        return evaluations.getSlot(runSlots[run]).getOwner().querier.getCache();
    }
}
