package org.hopproof.verifier.cache;

import org.jspecify.annotations.Nullable;

/**
 * Holds the lock of at most one {@link AnswerCache}, so that consecutive items of one network share one acquisition.
 * Confined to one thread.
 */
public final class CacheLock implements AutoCloseable {
    private @Nullable AnswerCache lockedCache;
    private long stamp;

    @SuppressWarnings("ReferenceEquality")
    public void lockCache(AnswerCache cache) {
        if (cache != lockedCache) {
            close();
            stamp = cache.lock.writeLock();
            lockedCache = cache;
        }
    }

    /** Releases the lock, if one is held. {@link #lockCache} may follow. */
    @Override
    public void close() {
        if (lockedCache != null) {
            lockedCache.lock.unlockWrite(stamp);
            lockedCache = null;
        }
    }
}
