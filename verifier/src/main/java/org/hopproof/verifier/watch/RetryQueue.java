package org.hopproof.verifier.watch;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

/**
 * The paths that got one of the retry flags of {@link WatchedPaths}, oldest first. An id is queued at most once, and
 * stays queued when its path is decided or freed, so the flag is checked again on removal. Not thread-safe.
 */
final class RetryQueue {
    private final WatchedPaths paths;
    private final int flag;
    private final int queuedFlag;
    private IntArrayFIFOQueue pathIds = new IntArrayFIFOQueue();
    private int dueCount;

    RetryQueue(WatchedPaths paths, int flag) {
        this.paths = paths;
        this.flag = flag;
        queuedFlag = flag << WatchedPaths.QUEUED_SHIFT;
    }

    void addPath(int pathId) {
        if (!paths.hasFlag(pathId, queuedFlag)) {
            pathIds.enqueue(pathId);
        }
        paths.setFlags(pathId, flag | queuedFlag, true);
    }

    /** Follows a change of the ids. */
    void rebuildQueue() {
        pathIds = new IntArrayFIFOQueue();
        for (int pathId = WatchedPaths.FIRST_ID; pathId < paths.getEndId(); pathId = paths.getNextId(pathId)) {
            if (paths.hasFlag(pathId, queuedFlag)) {
                pathIds.enqueue(pathId);
            }
        }
        setDueCount(dueCount > 0 ? Integer.MAX_VALUE : 0);
    }

    int getDueCount() {
        return dueCount;
    }

    /** Makes the oldest {@code maxCount} paths due, and no others. */
    void setDueCount(int maxCount) {
        dueCount = Math.min(maxCount, pathIds.size());
    }

    /** Removes a due path. Returns {@link WatchedPaths#NO_PATH} if it no longer needs a retry, or is being evaluated. */
    int pollPath() {
        dueCount--;
        int pathId = pathIds.dequeueInt();
        paths.setFlags(pathId, queuedFlag, false);
        return paths.hasFlag(pathId, flag) && !paths.hasFlag(pathId, WatchedPaths.EVALUATING)
                ? pathId
                : WatchedPaths.NO_PATH;
    }
}
