package org.hopproof.verifier.watch;

import java.util.Arrays;
import org.hopproof.core.path.Update;
import org.hopproof.verifier.evaluation.Pipeline;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the announcements and withdrawals of all sessions on one event loop, so that their tables are read for many at
 * once and the cache misses overlap; see {@link Pipeline}. They are applied in their order, and no route gets its result
 * before the last one, which may replace it. The queue is empty between the tasks of the event loop, to which it is confined.
 */
public final class UpdateQueue {
    static final int CAPACITY = Pipeline.BATCH_SIZE;

    /**
     * Under G1, storing a reference in an old array costs a memory fence, which waits for earlier cache misses. An array that
     * is replaced after this many batches stays young under load.
     */
    private static final int BATCHES_PER_ARRAY = 256;

    /** A cache miss costs about as much as the prefetches of this many updates. */
    private static final int PREFETCHES_PER_MISS = 8;

    private static final Logger LOG = LoggerFactory.getLogger(UpdateQueue.class);

    private final WatchScheduler watcher;
    private final QueuedUpdate[] updates = new QueuedUpdate[CAPACITY];

    /** A run is a sequence of updates of one table. The last element ends the last run. */
    private final int[] runStarts = new int[CAPACITY + 1];

    /** By update, the hash of its key. One without a key has 0, whose slot stays in the core's cache. */
    private final int[] keyHashes = new int[CAPACITY];

    private RouteTable[] tables = new RouteTable[CAPACITY];
    private int batchCount;
    private int runCount;
    private int size;

    /** The entry with the communities of the last update, or -1 if that is no announcement. */
    private int lastAnnouncement = -1;

    /** As of the first update in the queue. */
    private boolean isMemoryExhausted;

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    public UpdateQueue(WatchScheduler watcher) {
        this.watcher = watcher;
        Arrays.setAll(updates, index -> new QueuedUpdate());
    }

    /** Returns why {@code update} is malformed, or null. A malformed update withdraws its route before the call returns. */
    public @Nullable String addAnnouncement(RouteTable table, long routeId, Update update, long arrivalMillis) {
        QueuedUpdate entry = updates[size];
        String error = entry.path.loadUpdate(update, table.getQuerier().getAsn());
        if (error != null) {
            addWithdrawal(table, routeId);
            runUpdates();
            return error;
        }
        entry.routeId = routeId;
        entry.isWithdrawal = false;
        entry.hasTemplate = false;
        entry.arrivalMillis = arrivalMillis;
        entry.attributes.copyPrefix(update);
        entry.repeatsPath = lastAnnouncement >= 0
                && isLastTable(table)
                && updates[lastAnnouncement].hasAttributes(entry.path, update);
        if (!entry.repeatsPath) {
            entry.loadCommunities(update);
            keyHashes[size] = HashIndex.hashKey(entry.key);
            lastAnnouncement = size;
        }
        addEntry(table);
        // A refusal at a limit is reported during the call.
        if (size == CAPACITY || isMemoryExhausted || table.isNearlyFull()) {
            runUpdates();
        }
        return null;
    }

    /** See {@link org.hopproof.verifier.VerifierSession#announceAlike}. */
    public void addAlikeAnnouncement(RouteTable table, long routeId, long templateRouteId, long arrivalMillis) {
        QueuedUpdate entry = updates[size];
        entry.routeId = routeId;
        entry.isWithdrawal = false;
        entry.arrivalMillis = arrivalMillis;
        entry.repeatsPath = isLastTable(table)
                && updates[size - 1].hasTemplate
                && updates[size - 1].templateRouteId == templateRouteId;
        entry.hasTemplate = true;
        entry.templateRouteId = templateRouteId;
        lastAnnouncement = -1;
        addEntry(table);
        if (size == CAPACITY) {
            runUpdates();
        }
    }

    public void addWithdrawal(RouteTable table, long routeId) {
        updates[size].routeId = routeId;
        updates[size].isWithdrawal = true;
        updates[size].hasTemplate = false;
        lastAnnouncement = -1;
        addEntry(table);
        if (size == CAPACITY) {
            runUpdates();
        }
    }

    /** Applies the updates, and delivers the results that the cache decides. */
    public void runUpdates() {
        if (size > 0) {
            try {
                prefetchRoutes();
                applyUpdates();
                for (int run = 0; run < runCount; run++) {
                    tables[run].deliverStoredResults(updates, runStarts[run], runStarts[run + 1]);
                }
            } finally {
                clear();
            }
        }
        watcher.pipeline.runStages();
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isLastTable(RouteTable table) {
        return runCount > 0 && tables[runCount - 1] == table;
    }

    private void addEntry(RouteTable table) {
        if (size == 0) {
            isMemoryExhausted = watcher.routeMemory.isExhausted();
        }
        if (!isLastTable(table)) {
            tables[runCount++] = table;
        }
        runStarts[runCount] = ++size;
    }

    /** Each loop is one level of dependent loads: the indexes, the records, and the newest route of each path. */
    private void prefetchRoutes() {
        int sum = watcher.pipeline.prefetchFreeEvaluations(Math.max(0, size - watcher.knownKeyCount));
        for (int run = 0; run < runCount; run++) {
            sum += tables[run].paths.prefetchHashes(keyHashes, runStarts[run], runStarts[run + 1]);
        }
        boolean hasTemplate = false;
        for (int run = 0, index = 0; run < runCount; run++) {
            for (RouteTable table = tables[run]; index < runStarts[run + 1]; index++) {
                QueuedUpdate update = updates[index];
                hasTemplate |= update.hasTemplate;
                sum += table.routes.prefetchId(update.routeId);
                if (update.hasTemplate && !update.repeatsPath) {
                    sum += table.routes.prefetchId(update.templateRouteId);
                }
            }
        }
        prefetchSum += sum;
        // New routes on new paths have no record to load, and the last batch predicts this one.
        if (hasTemplate || watcher.knownKeyCount > size / PREFETCHES_PER_MISS) {
            prefetchRecords();
        }
        watcher.knownKeyCount = 0;
    }

    private void prefetchRecords() {
        int sum = 0;
        for (int run = 0, index = 0; run < runCount; run++) {
            for (RouteTable table = tables[run]; index < runStarts[run + 1]; index++) {
                QueuedUpdate update = updates[index];
                update.pathId = update.hasKey()
                        ? table.paths.findLikelyPath(update.key)
                        : update.hasTemplate && !update.repeatsPath
                                ? table.routes.findPath(update.templateRouteId)
                                : WatchedPaths.NO_PATH;
                sum += update.pathId == WatchedPaths.NO_PATH ? 0 : table.paths.prefetchPath(update.pathId);
            }
        }
        for (int run = 0, index = 0; run < runCount; run++) {
            for (RouteTable table = tables[run]; index < runStarts[run + 1]; index++) {
                QueuedUpdate update = updates[index];
                sum += update.pathId == WatchedPaths.NO_PATH ? 0 : table.prefetchResultTarget(update.pathId);
                sum += table.routes.prefetchNeighbors(update.routeId);
            }
        }
        prefetchSum += sum;
    }

    /** A failure ends its own session, and no other of the queue. */
    private void applyUpdates() {
        for (int run = 0; run < runCount; run++) {
            try {
                tables[run].applyUpdates(updates, runStarts[run], runStarts[run + 1], isMemoryExhausted);
            } catch (RuntimeException e) {
                LOG.error("the update of a watched route failed", e);
                tables[run].abort("the node failed to process an update; see its log");
            }
        }
    }

    private void clear() {
        Arrays.fill(tables, 0, runCount, null);
        Arrays.fill(keyHashes, 0, size, 0);
        if (++batchCount % BATCHES_PER_ARRAY == 0) {
            tables = new RouteTable[CAPACITY];
        }
        runCount = 0;
        size = 0;
        lastAnnouncement = -1;
    }
}
