package org.hopproof.verifier.evaluation;

import org.hopproof.log.directory.Directory;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.fetch.SlotTable;
import org.hopproof.verifier.path.PathStore;

/**
 * Loads what the steps of a batch of paths will read into the core's cache: their links, the epochs of the cached answers,
 * and the directory's entries for the missing ones. Each loop is one level of dependent loads, and does little else; see
 * {@link Pipeline}. It changes no state. Confined to one event loop.
 */
final class PathPrefetcher {
    private static final int MAX_HOP_COUNT = 8;
    private static final int MAX_LINK_COUNT = MAX_HOP_COUNT * Pipeline.BATCH_SIZE;

    private final SlotTable<Evaluation, PathSource> evaluations;

    /** The likely prover of each link, and then its subject. Later their directory indexes, of the missing links only. */
    private final int[] networks = new int[2 * MAX_LINK_COUNT];

    private final int[] linkHashes = new int[MAX_LINK_COUNT];

    /** A run is a sequence of paths of one source. This is the slot of one of them. */
    private final int[] runSlots = new int[Pipeline.BATCH_SIZE];

    /** The first link of each run. The last element ends the last run. */
    private final int[] runStarts = new int[Pipeline.BATCH_SIZE + 1];

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    PathPrefetcher(SlotTable<Evaluation, PathSource> evaluations) {
        this.evaluations = evaluations;
    }

    /** {@code slots} starts with those of {@code count} evaluations. Returns the number of links without an answer. */
    int prefetchPaths(int[] slots, int count, Directory directory) {
        int runCount = listLinks(slots, count);
        int sum = 0;
        for (int run = 0; run < runCount; run++) {
            sum += getCache(run).prefetchLinks(linkHashes, runStarts[run], runStarts[run + 1]);
        }
        prefetchSum += sum;
        int endIndex = selectMissingLinks(runCount, directory.getEpochs());
        prefetchNetworks(endIndex, directory);
        return endIndex / 2;
    }

    /** Returns the number of runs. */
    @SuppressWarnings("ReferenceEquality")
    private int listLinks(int[] slots, int count) {
        PathSource runSource = null;
        int runCount = 0;
        int linkCount = 0;
        for (int index = 0; index < count; index++) {
            Evaluation evaluation = evaluations.getSlot(slots[index]);
            PathSource source = evaluation.getOwner();
            if (source != runSource) {
                runSource = source;
                runSlots[runCount++] = evaluation.index;
            }
            int pathId = evaluation.pathId;
            int[] page = source.store.getPage(pathId);
            int offset = PathStore.getAsnsOffset(pathId);
            int hopCount = Math.min(MAX_HOP_COUNT, source.store.getLength(pathId) - 1);
            for (int hop = 0; hop < hopCount; hop++, linkCount++) {
                int sender = page[offset + hop];
                int receiver = page[offset + hop + 1];
                int side = (hopCount - 2 * hop) >>> 31;
                networks[2 * linkCount + side] = sender;
                networks[2 * linkCount + 1 - side] = receiver;
                linkHashes[linkCount] = AnswerCache.hashKey(AnswerCache.getKey(sender, receiver));
            }
            runStarts[runCount] = linkCount;
            if (evaluation.isBackground()) {
                prefetchSum += source.prefetchResultTarget(pathId);
            }
        }
        return runCount;
    }

    /** Moves the links without an answer to the start of {@link #networks}, and returns the end of their elements. */
    private int selectMissingLinks(int runCount, int[] epochs) {
        int sum = 0;
        int endIndex = 0;
        for (int run = 0, link = 0; run < runCount; run++) {
            for (AnswerCache cache = getCache(run); link < runStarts[run + 1]; link++) {
                int prover = networks[2 * link];
                int subject = networks[2 * link + 1];
                int answeredIndex = cache.findAnsweredIndex(AnswerCache.getKey(prover, subject), linkHashes[link]);
                if (answeredIndex < 0) {
                    networks[endIndex++] = prover;
                    networks[endIndex++] = subject;
                } else if (answeredIndex < epochs.length) {
                    sum += epochs[answeredIndex];
                }
            }
        }
        prefetchSum += sum;
        return endIndex;
    }

    private void prefetchNetworks(int endIndex, Directory directory) {
        int sum = 0;
        for (int index = 0; index < endIndex; index++) {
            sum += directory.prefetchIndex(networks[index]);
        }
        for (int index = 0; index < endIndex; index++) {
            networks[index] = directory.findIndex(networks[index]);
        }
        for (int index = 0; index < endIndex; index += 2) {
            if ((networks[index] | networks[index + 1]) >= 0) {
                sum += directory.prefetchLeaf(networks[index], networks[index + 1]);
            }
        }
        prefetchSum += sum;
    }

    private AnswerCache getCache(int run) {
        return evaluations.getSlot(runSlots[run]).getOwner().querier.getCache();
    }
}
