package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.net.Clock;

/** One event loop's view of the log and the time, constant between calls to {@link #refresh}. Confined to that loop. */
public final class LogReader {
    /** Gets the networks that differ between two views, and the older view's {@link #getRecentSyncMillis}. */
    @FunctionalInterface
    public interface ChangeListener {
        void onChange(IntSet changedAsns, long changeMillis);
    }

    /** Spreads the reactions of all verifiers to one restart, as for the peerings of a new epoch. */
    private static final int RESTART_WINDOW_MILLIS = 14_000;

    /** No deadline that counts from a sync is longer. */
    private static final int MAX_SYNC_AGE_MILLIS = 30_000;

    /** By ASN, when this loop last saw a new security sequence number. */
    private final Int2LongOpenHashMap settingsChangeMillis = new Int2LongOpenHashMap(0);

    /** By host index, a random time soon after this loop last saw a new message key, which every start publishes. */
    private final Int2LongOpenHashMap restartMillis = new Int2LongOpenHashMap(0);

    private final Supplier<LogView> viewSupplier;
    private final Clock clock;
    private ChangeListener changeListener = (changedAsns, changeMillis) -> {};
    private LogView view;
    private Directory directory;
    private long wallMillis = Long.MIN_VALUE;
    private long nowMillis;
    private boolean isUsable;
    private long refreshCount;
    private int version;

    public LogReader(Supplier<LogView> viewSupplier, Clock clock) {
        this.viewSupplier = viewSupplier;
        this.clock = clock;
        view = viewSupplier.get();
        directory = view.directory();
    }

    public static long toMillis(long monotonicNanos) {
        return Math.floorDiv(monotonicNanos, 1_000_000);
    }

    public void setChangeListener(ChangeListener listener) {
        changeListener = listener;
    }

    /**
     * Takes the newest view and applies the usability rule. It must run between the arrival of an update and its
     * verdict. It reads one clock only, and repeats the full check when that clock has changed.
     */
    @SuppressWarnings("ReferenceEquality")
    public void refresh() {
        refreshCount++;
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
        boolean wasUsable = isUsable;
        isUsable = newest.isUsable(clock);
        version += directory != previous.directory() || isUsable != wasUsable ? 1 : 0;
        if (directory != previous.directory()) {
            IntSet changedAsns = directory.findChangedAsns(previous.directory());
            changedAsns.forEach(asn -> recordSettingsChange(asn, previous.directory()));
            if (!directory.sharesHosts(previous.directory())) {
                recordRestarts(previous.directory());
            }
            changeListener.onChange(changedAsns, getRecentSyncMillis(previous));
        }
    }

    private void recordSettingsChange(int asn, Directory older) {
        int index = directory.findIndex(asn);
        if (index < older.getSize() && directory.getSecuritySequence(index) != older.getSecuritySequence(index)) {
            settingsChangeMillis.put(asn, nowMillis);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void recordRestarts(Directory older) {
        for (int hostIndex = 0; hostIndex < older.getHostCount(); hostIndex++) {
            HostRoute route = directory.findHostRoute(hostIndex);
            HostRoute olderRoute = older.findHostRoute(hostIndex);
            if (route != olderRoute
                    && route != null
                    && (olderRoute == null || !Arrays.equals(route.messageKey(), olderRoute.messageKey()))) {
                // A window that is still open is kept, or a host that keeps restarting could postpone it for ever.
                long dueMillis = nowMillis + ThreadLocalRandom.current().nextInt(RESTART_WINDOW_MILLIS);
                restartMillis.mergeLong(
                        hostIndex, dueMillis, (earlier, later) -> earlier > nowMillis ? earlier : later);
            }
        }
    }

    /** Returns whether a host of the network at {@code index} has restarted in the last {@code millis}. It holds up to 14 s late. */
    public boolean hasRestartedWithin(int index, long millis) {
        for (int slot = 0; slot < Directory.SLOT_COUNT && index < directory.getSize(); slot++) {
            long ageMillis = nowMillis - restartMillis.getOrDefault(directory.getHostIndex(index, slot), nowMillis + 1);
            if (ageMillis >= 0 && ageMillis < millis) {
                return true;
            }
        }
        return false;
    }

    /** Returns the time since the log recorded a change of the settings or secrets of {@code asn}, or -1 if none was seen. */
    public long getSettingsAgeMillis(int asn) {
        return nowMillis - settingsChangeMillis.getOrDefault(asn, nowMillis + 1);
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

    public long getRefreshCount() {
        return refreshCount;
    }

    /** Returns a number that changes with the directory and with {@link #isUsable}. */
    public int getVersion() {
        return version;
    }

    public boolean isUsable() {
        return isUsable;
    }

    /** Returns the monotonic time at which the view's sync was sent. */
    public long getSyncMillis() {
        return toMillis(view.syncSendMonotonicNanos());
    }

    /**
     * Returns the monotonic time from which a deadline counts the age of the view's sync. That age includes a suspend, and
     * is at most {@link #MAX_SYNC_AGE_MILLIS}, also before the first sync, so the time can be compared in 32 bits.
     */
    public long getRecentSyncMillis() {
        return getRecentSyncMillis(view);
    }

    private long getRecentSyncMillis(LogView syncedView) {
        long ageMillis = syncedView.getAgeMillis(TimeUnit.MILLISECONDS.toNanos(nowMillis), wallMillis);
        return nowMillis - Math.max(0, Math.min(ageMillis, MAX_SYNC_AGE_MILLIS));
    }

    /** Returns the wall time of the last {@link #refresh}. */
    public long getWallMillis() {
        return wallMillis;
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
