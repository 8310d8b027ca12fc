package org.hopproof.verifier.watch;

import java.util.function.LongSupplier;
import org.hopproof.log.client.LogView;
import org.hopproof.verifier.fetch.LogReader;

/**
 * The time in which one session's leaks stay rejected without a proof. It opens when the log becomes stale, and closes with
 * a usable log, after its duration, or on release. Each outage has its own. Confined to the session's event loop.
 */
final class HoldWindow {
    private final LogReader log;
    private final LongSupplier durationMillis;

    /** The last sync before the outage whose window was released. */
    private long releasedSyncMillis = Long.MIN_VALUE;

    private boolean wasOpen;

    HoldWindow(LogReader log, LongSupplier durationMillis) {
        this.log = log;
        this.durationMillis = durationMillis;
    }

    boolean isOpen() {
        long staleMillis = Math.max(0, log.getNowMillis() - log.getSyncMillis() - LogView.USABLE_MILLIS);
        return !log.isUsable() && log.getSyncMillis() != releasedSyncMillis && staleMillis < durationMillis.getAsLong();
    }

    /** Has no effect on a later outage, even if the log is about to become stale. */
    void releaseHolds() {
        if (!log.isUsable()) {
            releasedSyncMillis = log.getSyncMillis();
        }
    }

    /** Returns whether the window has closed since the last call, and the log is still stale. */
    boolean pollExpiry() {
        boolean hasExpired = wasOpen && !isOpen() && !log.isUsable();
        wasOpen = isOpen();
        return hasExpired;
    }
}
