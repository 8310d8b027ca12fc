package org.hopproof.verifier.fetch;

import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;

/** One event loop's view of the log and the time, constant between calls to {@link #refresh}. Confined to that loop. */
public final class LogReader {
    private final Supplier<LogView> viewSupplier;
    private final Clock clock;
    private BiConsumer<LogView, LogView> changeListener = (previous, current) -> {};
    private LogView view;
    private Directory directory;
    private long wallMillis = Long.MIN_VALUE;
    private long nowMillis;
    private boolean isUsable;

    public LogReader(Supplier<LogView> viewSupplier, Clock clock) {
        this.viewSupplier = viewSupplier;
        this.clock = clock;
        view = viewSupplier.get();
        directory = view.directory();
    }

    public static long toMillis(long monotonicNanos) {
        return Math.floorDiv(monotonicNanos, 1_000_000);
    }

    /** {@code listener} gets the old and the new view whenever the directory differs. */
    public void setChangeListener(BiConsumer<LogView, LogView> listener) {
        changeListener = listener;
    }

    /**
     * Takes the newest view and applies the usability rule. It must run between the arrival of an update and its
     * verdict. It reads one clock only, and repeats the full check when that clock has changed.
     */
    @SuppressWarnings("ReferenceEquality")
    public void refresh() {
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

    /** Calls {@link #refresh} only if there is a newer view, and so usually reads no clock. */
    @SuppressWarnings("ReferenceEquality")
    public void refreshIfOutdated() {
        if (viewSupplier.get() != view) {
            refresh();
        }
    }

    public Directory getDirectory() {
        return directory;
    }

    public boolean isUsable() {
        return isUsable;
    }

    /** Returns the monotonic time of the last {@link #refresh}. */
    public long getNowMillis() {
        return nowMillis;
    }

    /** Reads the monotonic clock. */
    public long readNanos() {
        return clock.getMonotonicNanos();
    }
}
