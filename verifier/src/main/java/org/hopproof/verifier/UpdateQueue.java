package org.hopproof.verifier;

import java.util.Arrays;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.verifier.cache.LinkBatch;
import org.hopproof.verifier.cache.MemoryLimit;
import org.hopproof.verifier.evaluation.Pipeline;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.path.QueuedUpdate;
import org.hopproof.verifier.watch.RouteTable;

/**
 * Collects the updates of all sessions on one event loop, so that their tables are read for many updates at once and the
 * cache misses overlap; see {@link LinkBatch}. Updates are applied in their order. The queue is empty between the tasks of
 * the event loop, to which it is confined.
 */
final class UpdateQueue {
    static final int VERIFY = 0;
    static final int ANNOUNCE = 1;
    static final int WITHDRAW = 2;

    private static final int CAPACITY = LinkBatch.CAPACITY;

    private final LogReader log;
    private final Pipeline pipeline;
    private final MemoryLimit routeMemory;
    private final QueuedUpdate[] updates = new QueuedUpdate[CAPACITY];
    private final int[] kinds = new int[CAPACITY];

    /** A run is a sequence of updates of one kind and session. The last element ends the last run. */
    private final int[] runStarts = new int[CAPACITY + 1];

    private Session[] sessions = new Session[CAPACITY];
    private int batchCount;
    private int runCount;
    private int size;
    private boolean isMemoryExhausted;

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    UpdateQueue(LogReader log, Pipeline pipeline, MemoryLimit routeMemory) {
        this.log = log;
        this.pipeline = pipeline;
        this.routeMemory = routeMemory;
        for (int index = 0; index < CAPACITY; index++) {
            updates[index] = new QueuedUpdate();
        }
    }

    /** Returns the entry that the caller fills before {@link #addUpdate}. */
    QueuedUpdate getNextEntry() {
        return updates[size];
    }

    /** Returns whether the memory for routes was used up at the first update in the queue. */
    boolean isMemoryExhausted() {
        if (size == 0) {
            isMemoryExhausted = routeMemory.isExhausted();
        }
        return isMemoryExhausted;
    }

    @SuppressWarnings("ReferenceEquality")
    void addUpdate(Session session, int kind) {
        if (runCount == 0 || sessions[runCount - 1] != session || kinds[runCount - 1] != kind) {
            sessions[runCount] = session;
            kinds[runCount++] = kind;
        }
        runStarts[runCount] = ++size;
        if (size == CAPACITY) {
            runUpdates();
        }
    }

    /** Applies the updates, and delivers the results that the cache decides. */
    void runUpdates() {
        applyUpdates();
        pipeline.runStages();
    }

    /** No route gets its result before the last update, which may replace it, has been applied. */
    private void applyUpdates() {
        if (size == 0) {
            return;
        }
        LinkBatch links = pipeline.getLinks();
        try {
            loadLinks(links);
            prefetchRoutes();
            int linkIndex = 0;
            for (int run = 0; run < runCount; run++) {
                sessions[run].applyUpdates(kinds[run], updates, runStarts[run], runStarts[run + 1], linkIndex);
                linkIndex += kinds[run] == VERIFY ? runStarts[run + 1] - runStarts[run] : 0;
            }
            for (int run = 0; run < runCount; run++) {
                if (kinds[run] == ANNOUNCE) {
                    sessions[run].deliverStoredResults(updates, runStarts[run], runStarts[run + 1]);
                }
            }
        } finally {
            links.clear();
            Arrays.fill(sessions, 0, runCount, null);
            if (++batchCount % LinkBatch.BATCHES_PER_ARRAY == 0) {
                sessions = new Session[CAPACITY];
            }
            runCount = 0;
            size = 0;
        }
    }

    private void loadLinks(LinkBatch links) {
        for (int run = 0; run < runCount; run++) {
            for (int index = runStarts[run]; kinds[run] == VERIFY && index < runStarts[run + 1]; index++) {
                NormalizedPath path = updates[index].path;
                links.addPath(sessions[run].getCache(), path.asns, 0, path.getHopCount());
            }
        }
        links.loadWords(log.getDirectory());
    }

    private void prefetchRoutes() {
        int sum = 0;
        for (int level = 0; level < RouteTable.PREFETCH_LEVEL_COUNT; level++) {
            for (int run = 0; run < runCount; run++) {
                if (kinds[run] != VERIFY) {
                    sum += sessions[run].prefetchRoutes(
                            level, kinds[run] == ANNOUNCE, updates, runStarts[run], runStarts[run + 1]);
                }
            }
        }
        prefetchSum += sum;
    }
}
