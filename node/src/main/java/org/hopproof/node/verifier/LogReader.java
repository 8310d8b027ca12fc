package org.hopproof.node.verifier;

import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;

/** One event loop's view of the log and the time, constant between calls to {@link #refresh}. Confined to that loop. */
final class LogReader {
    private final Supplier<LogView> viewSupplier;
    private final Clock clock;
    private final BiConsumer<LogView, LogView> changeListener;
    private LogView view;
    private Directory directory;
    private long wallMillis = Long.MIN_VALUE;
    private int nowMillis;
    private boolean isUsable;

    /** {@code changeListener} gets the old and the new view whenever the directory differs. */
    LogReader(Supplier<LogView> viewSupplier, Clock clock, BiConsumer<LogView, LogView> changeListener) {
        this.viewSupplier = viewSupplier;
        this.clock = clock;
        this.changeListener = changeListener;
        view = viewSupplier.get();
        directory = view.directory();
    }

    static int toMillis(long monotonicNanos) {
        return (int) (monotonicNanos / 1_000_000);
    }

    /**
     * Takes the newest view and applies the usability rule. It runs before every verdict, so it reads one clock
     * only, and repeats the full check when that clock has changed.
     */
    @SuppressWarnings("ReferenceEquality")
    void refresh() {
        LogView newest = viewSupplier.get();
        long newWallMillis = clock.getWallMillis();
        if (newest == view && newWallMillis == wallMillis) {
            return;
        }
        LogView previous = view;
        view = newest;
        directory = newest.directory();
        wallMillis = newWallMillis;
        nowMillis = toMillis(clock.getMonotonicNanos());
        isUsable = newest.isUsable(clock);
        if (directory != previous.directory()) {
            changeListener.accept(previous, newest);
        }
    }

    Directory getDirectory() {
        return directory;
    }

    boolean isUsable() {
        return isUsable;
    }

    /** Returns the monotonic time in milliseconds. It wraps, so only differences have a meaning. */
    int getNowMillis() {
        return nowMillis;
    }
}
