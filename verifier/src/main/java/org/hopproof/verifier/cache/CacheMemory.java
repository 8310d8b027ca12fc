package org.hopproof.verifier.cache;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one host's answer caches. A cache that must grow at the limit empties those of idle networks first, least
 * recently used first. Thread-safe: it may be called under a cache's lock, and never waits for one.
 */
public final class CacheMemory {
    /** A cache records its use at most this often. */
    static final int USE_RESOLUTION_MILLIS = 250;

    /** A cache that was used this recently is busy, so busy caches do not empty each other in turn. */
    private static final int MIN_IDLE_MILLIS = 4 * USE_RESOLUTION_MILLIS;

    final MemoryLimit limit;

    /** Least recently used first. A cache that was emptied is absent until its next use. */
    private final Map<AnswerCache, Long> useMillisByCache = new LinkedHashMap<>();

    public CacheMemory(MemoryLimit limit) {
        this.limit = limit;
    }

    public long getUsedBytes() {
        return limit.getUsedBytes();
    }

    synchronized void recordUse(AnswerCache cache, long nowMillis) {
        useMillisByCache.remove(cache);
        useMillisByCache.put(cache, nowMillis);
    }

    /** Empties idle caches until {@code byteCount} is free, and returns whether it is. */
    boolean reclaimBytes(long byteCount, long nowMillis) {
        while (limit.getFreeBytes() < byteCount) {
            AnswerCache idleCache = pollIdleCache(nowMillis);
            if (idleCache == null) {
                return false;
            }
            // A cache that is locked is in use, and will record that.
            long stamp = idleCache.lock.tryWriteLock();
            if (stamp != 0) {
                try {
                    idleCache.removeLinks();
                } finally {
                    idleCache.lock.unlockWrite(stamp);
                }
            }
        }
        return true;
    }

    private synchronized @Nullable AnswerCache pollIdleCache(long nowMillis) {
        if (useMillisByCache.isEmpty()) {
            return null;
        }
        AnswerCache oldest = useMillisByCache.keySet().iterator().next();
        if (nowMillis - useMillisByCache.getOrDefault(oldest, nowMillis) < MIN_IDLE_MILLIS) {
            return null;
        }
        useMillisByCache.remove(oldest);
        return oldest;
    }
}
