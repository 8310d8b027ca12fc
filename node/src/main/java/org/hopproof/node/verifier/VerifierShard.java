package org.hopproof.node.verifier;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hopproof.log.client.LogView;
import org.hopproof.net.Clock;
import org.hopproof.node.transport.AnswerListener;
import org.hopproof.node.transport.QuestionSender;

/** What the verifiers of one event loop share: connections, timers and scratch space, and no answer. Confined to that loop. */
final class VerifierShard {
    private static final int TICK_MILLIS = 50;

    /** A refresh leaves most of the event loop to new updates, also while its code is not compiled. */
    private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    private static final int WORK_UNITS_PER_STEP = 128;

    private static final int SLICE_PAUSE_MICROS = 500;
    private static final int MAX_BACKGROUND_REQUESTS = 4_096;

    /** The usability window, less the time for one more attempt and its push. */
    private static final int OLD_VERDICT_LIFETIME_MILLIS = 23_000;

    final EventLoop eventLoop;
    final LogReader log;
    final RequestScheduler scheduler;
    final MemoryLimit routeMemory;
    final boolean refreshesAtOnce;
    final VerifierCounters counters = new VerifierCounters();
    final Set<RouteTable> routeTables = new ObjectLinkedOpenHashSet<>();
    private final ObjectLinkedOpenHashSet<RouteTable> scanningTables = new ObjectLinkedOpenHashSet<>();
    private final List<Session> unflushedSessions = new ArrayList<>();
    private final Runnable flushTask = this::flushSessions;
    private boolean isSliceScheduled;

    VerifierShard(
            EventLoop eventLoop,
            Supplier<LogView> viewSupplier,
            Clock clock,
            Function<AnswerListener, QuestionSender> linksFactory,
            VerifierSettings settings,
            MemoryLimit routeMemory) {
        this.eventLoop = eventLoop;
        this.routeMemory = routeMemory;
        refreshesAtOnce = settings.refreshAtOnce();
        log = new LogReader(viewSupplier, clock, this::handleDirectoryChange);
        scheduler = new RequestScheduler(eventLoop, log, linksFactory, settings.questioning(), counters);
    }

    void start() {
        eventLoop.scheduleWithFixedDelay(this::runTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    void removeRouteTable(RouteTable table) {
        routeTables.remove(table);
        scanningTables.remove(table);
    }

    void scheduleFlush(Session session) {
        if (unflushedSessions.isEmpty()) {
            eventLoop.execute(flushTask);
        }
        unflushedSessions.add(session);
    }

    private void flushSessions() {
        // By index: a listener's flush may submit more work, which appends to the list.
        for (int i = 0; i < unflushedSessions.size(); i++) {
            unflushedSessions.get(i).flushResults();
        }
        unflushedSessions.clear();
    }

    private void handleDirectoryChange(LogView previous, LogView current) {
        if (routeTables.isEmpty()) {
            return;
        }
        IntSet changedAsns = current.directory().findChangedAsns(previous.directory());
        if (!changedAsns.isEmpty()) {
            int expiryMillis = LogReader.toMillis(previous.syncSendMonotonicNanos()) + OLD_VERDICT_LIFETIME_MILLIS;
            routeTables.forEach(table -> table.refresher.addChanges(changedAsns, expiryMillis));
        }
    }

    private void runTick() {
        log.refresh();
        for (RouteTable table : routeTables) {
            if (table.refresher.startScanIfDue()) {
                scanningTables.add(table);
            }
        }
        scheduleSlice();
    }

    private void scheduleSlice() {
        if (!isSliceScheduled && !scanningTables.isEmpty()) {
            isSliceScheduled = true;
            eventLoop.schedule(this::runSlice, SLICE_PAUSE_MICROS, TimeUnit.MICROSECONDS);
        }
    }

    private void runSlice() {
        isSliceScheduled = false;
        long endNanos = System.nanoTime() + SLICE_NANOS;
        while (!scanningTables.isEmpty()
                && scheduler.getBackgroundCount() < MAX_BACKGROUND_REQUESTS
                && endNanos - System.nanoTime() > 0) {
            RouteTable table = scanningTables.removeFirst();
            table.refresher.continueScan(WORK_UNITS_PER_STEP);
            if (table.refresher.isScanning()) {
                scanningTables.add(table);
            }
        }
        scheduleSlice();
    }
}
