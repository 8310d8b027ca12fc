package org.hopproof.log.client;

import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;

/** A directory with the send time of the linearizable sync that showed it as current. Immutable. */
public record LogView(Directory directory, long syncSendMonotonicNanos, long syncSendWallMillis) {
    /** How long after a sync was sent its epochs may be cited. */
    public static final long USABLE_MILLIS = 25_000;

    private static final long NEVER_SYNCED = Long.MIN_VALUE;

    /** Returns the view of a mirror before its first sync, which is never usable. */
    public static LogView createUnsynced(Directory directory) {
        return new LogView(directory, 0, NEVER_SYNCED);
    }

    public boolean isSynced() {
        return syncSendWallMillis != NEVER_SYNCED;
    }

    /**
     * Returns the time since the sync was sent, as the larger of the two clocks' readings so that a suspend counts, or
     * {@code Long.MAX_VALUE} before the first sync.
     */
    public long getAgeMillis(Clock clock) {
        return getAgeMillis(clock.getMonotonicNanos(), clock.getWallMillis());
    }

    /** Like {@link #getAgeMillis(Clock)}, for earlier readings of the clocks. */
    public long getAgeMillis(long monotonicNanos, long wallMillis) {
        if (!isSynced()) {
            return Long.MAX_VALUE;
        }
        return Math.max(
                TimeUnit.NANOSECONDS.toMillis(monotonicNanos - syncSendMonotonicNanos),
                wallMillis - syncSendWallMillis);
    }

    public boolean isUsable(Clock clock) {
        return getAgeMillis(clock) < USABLE_MILLIS;
    }
}
