package org.hopproof.verifier.watch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.cache.MemoryLimit;
import org.hopproof.verifier.evaluation.OwnPolicy;
import org.hopproof.verifier.evaluation.Pipeline;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.path.PathEncoder;

/**
 * Keeps the route tables of one event loop current: notifies them of changes, and runs their scans in slices.
 * Without a table it schedules no task. Confined to that event loop.
 */
public final class WatchScheduler {
    private static final int TICK_MILLIS = 50;
    private static final int TICKS_PER_FULL_VISIT = 20;

    /** A refresh leaves most of the event loop to new updates, also while its code is not compiled. */
    private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    /** The 30 s in which a verdict must reflect a change come before the latency of new updates. */
    private static final long OVERDUE_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final int SLICE_PAUSE_MICROS = 500;
    private static final int WORK_UNITS_PER_STEP = 256;

    /** The usability window, less the time for one more attempt and its push. */
    static final int OLD_VERDICT_LIFETIME_MILLIS = 23_000;

    /** A longer time between two ticks is a pause or a suspend, which says nothing about the size of a table. */
    private static final int MAX_TICK_GAP_MILLIS = 2_000;

    final ScheduledExecutorService eventLoop;
    final LogReader log;
    final Pipeline pipeline;
    final MemoryLimit routeMemory;

    /** Reused for each leak that a table reports. */
    final Update leakedRoute = new Update();

    final NormalizedPath leakedPath = new NormalizedPath();

    /** Reused for the results that paths have stored. */
    final Result storedValid = createResult(Verdict.VALID, Reason.NONE);

    final Result storedLeak = createResult(Verdict.INVALID, Reason.ROUTE_LEAK);

    final PathEncoder encoder = new PathEncoder();
    long watchedRouteCount;

    /** By verdict, the watched routes that have a result. May be read from any thread. */
    public final long[] routeVerdictCounts = new long[Verdict.values().length];

    /** Counts the paths and routes that updates have found in their tables. The {@link UpdateQueue} resets it. */
    int knownKeyCount;

    private final Supplier<AspaRecords> aspaSupplier;
    private final Set<RouteTable> tables = new ObjectLinkedOpenHashSet<>();
    private final ObjectLinkedOpenHashSet<RouteTable> scanningTables = new ObjectLinkedOpenHashSet<>();
    private final List<RouteTable> dueTables = new ArrayList<>();
    private final ScanEstimator estimator = new ScanEstimator();
    private AspaRecords aspaRecords = AspaRecords.EMPTY;
    private boolean isTickScheduled;
    private boolean isSliceScheduled;

    /** Whether the last slice was cut off at {@link #OVERDUE_SLICE_NANOS}. */
    private boolean isOverdue;

    private long stepEndNanos;

    /** At the last tick, the estimated time for the remaining work of all scans. */
    private long backlogMillis;

    private long tickMillis;
    private long tickWallMillis;
    private int tickCount;

    /** The sync that the last tick saw. */
    private int lastSyncMillis;

    /** When the last pause ended. */
    private long resumeMillis;

    public WatchScheduler(
            ScheduledExecutorService eventLoop,
            LogReader log,
            Pipeline pipeline,
            Supplier<AspaRecords> aspaSupplier,
            MemoryLimit routeMemory) {
        this.eventLoop = eventLoop;
        this.log = log;
        this.pipeline = pipeline;
        this.aspaSupplier = aspaSupplier;
        this.routeMemory = routeMemory;
        log.setChangeListener(this::handleDirectoryChange);
    }

    private static Result createResult(Verdict verdict, Reason reason) {
        Result result = new Result();
        result.verdict = verdict;
        result.rampCheck = verdict;
        result.reason = reason;
        return result;
    }

    /** May be read from any thread. */
    public long getWatchedRouteCount() {
        return watchedRouteCount;
    }

    /** Returns the tables of the network with {@code ownPolicy}. */
    @SuppressWarnings("ReferenceEquality")
    public List<RouteTable> findTables(OwnPolicy ownPolicy) {
        return tables.stream()
                .filter(table -> table.getOwnPolicy() == ownPolicy)
                .toList();
    }

    void addTable(RouteTable table) {
        if (tables.isEmpty()) {
            aspaRecords = aspaSupplier.get();
            lastSyncMillis = readSyncMillis();
        }
        tables.add(table);
        scheduleTick();
    }

    void removeTable(RouteTable table) {
        tables.remove(table);
        scanningTables.remove(table);
    }

    private void handleDirectoryChange(IntCollection changedAsns, long changeMillis) {
        addChanges(changedAsns, changeMillis, OLD_VERDICT_LIFETIME_MILLIS);
    }

    /** {@code changeMillis} is the earliest time at which the networks may have changed. */
    private void addChanges(IntCollection asns, long changeMillis, int lifetimeMillis) {
        int expiryMillis = (int) changeMillis + lifetimeMillis;
        int deadlineMillis = (int) changeMillis + RouteRefresher.DEADLINE_MILLIS;
        if (!asns.isEmpty()) {
            tables.forEach(table -> table.refresher.addChanges(asns, expiryMillis, deadlineMillis));
        }
    }

    /** Returns whether the host's watched routes are at their memory limit, so that no table may be created. */
    public boolean isMemoryExhausted() {
        return routeMemory.isExhausted();
    }

    private void scheduleTick() {
        if (!isTickScheduled && !tables.isEmpty()) {
            isTickScheduled = true;
            eventLoop.schedule(this::runTick, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void runTick() {
        isTickScheduled = false;
        scheduleTick();
        log.refresh();
        AspaRecords newest = aspaSupplier.get();
        if (newest != aspaRecords) {
            addChanges(IntArrayList.wrap(newest.findChangedCustomers(aspaRecords)), log.getNowMillis(), 0);
            aspaRecords = newest;
        }
        abortLateTables();
        if (routeMemory.isReserveExhausted()) {
            List.copyOf(tables).forEach(RouteTable::abortIfPastReserve);
        }
        long expiryWorkUnits = selectDueTables();
        long remainingWorkUnits = expiryWorkUnits;
        for (RouteTable table : dueTables) {
            table.compactIfNeeded();
            table.endHoldsIfDue();
            table.refresher.startScanIfDue(estimator.estimateMillis(expiryWorkUnits), lastSyncMillis);
            table.updateStaleMark();
            remainingWorkUnits += table.refresher.getRemainingWorkUnits(table.routes.getSize());
            if (table.refresher.isScanning()) {
                scanningTables.add(table);
            }
        }
        dueTables.clear();
        lastSyncMillis = readSyncMillis();
        backlogMillis = estimator.estimateMillis(remainingWorkUnits);
        scheduleSlice();
    }

    /**
     * Fills {@link #dueTables}, and returns the expiry work of all tables. A large router has thousands, nearly all idle.
     * Those are visited only for a compaction.
     */
    @SuppressWarnings("ReferenceEquality")
    private long selectDueTables() {
        dueTables.clear();
        boolean selectsAll = !log.isUsable() || ++tickCount % TICKS_PER_FULL_VISIT == 0;
        long expiryWorkUnits = 0;
        OwnPolicy policy = null;
        OwnPolicy.Snapshot snapshot = null;
        for (RouteTable table : tables) {
            if (table.getOwnPolicy() != policy) {
                policy = table.getOwnPolicy();
                snapshot = policy.findSnapshot(log.getDirectory());
            }
            if (selectsAll || table.hasChanged || !table.refresher.isIdle(snapshot)) {
                table.hasChanged = false;
                table.expiryWorkUnits = table.refresher.getExpiryWorkUnits();
                dueTables.add(table);
            }
            expiryWorkUnits += table.expiryWorkUnits;
        }
        return expiryWorkUnits;
    }

    private int readSyncMillis() {
        return (int) log.getRecentSyncMillis();
    }

    /** Ending a session ends all its verdicts at once, whatever their number and the speed of the event loop. */
    private void abortLateTables() {
        long nowMillis = log.getNowMillis();
        if (Math.max(nowMillis - tickMillis, log.getWallMillis() - tickWallMillis) > MAX_TICK_GAP_MILLIS) {
            resumeMillis = nowMillis;
        }
        tickMillis = nowMillis;
        tickWallMillis = log.getWallMillis();
        if (nowMillis - resumeMillis >= RouteRefresher.EXPIRY_SCAN_MILLIS && !scanningTables.isEmpty()) {
            scanningTables.stream()
                    .filter(RouteTable::hasMissedDeadline)
                    .toList()
                    .forEach(RouteTable::abortLateTable);
        }
    }

    private void scheduleSlice() {
        if (!isSliceScheduled && !scanningTables.isEmpty()) {
            isSliceScheduled = true;
            eventLoop.schedule(this::runSlice, SLICE_PAUSE_MICROS, TimeUnit.MICROSECONDS);
        }
    }

    /** After a failure, the next tick continues the scans. */
    private void runSlice() {
        isSliceScheduled = false;
        long startNanos = log.readNanos();
        // The other work of the event loop slows an overdue scan, so the estimate includes it.
        stepEndNanos = isOverdue ? stepEndNanos : startNanos;
        long elapsedNanos = 0;
        int waitingCount = 0;
        while (waitingCount < scanningTables.size() && elapsedNanos < OVERDUE_SLICE_NANOS) {
            log.refresh();
            RouteTable table = scanningTables.removeFirst();
            boolean mayRun = elapsedNanos < SLICE_NANOS || table.refresher.hasOverdueScan();
            waitingCount = mayRun && table.continueScan(WORK_UNITS_PER_STEP, backlogMillis) ? 0 : waitingCount + 1;
            pipeline.runStages();
            if (table.refresher.isScanning()) {
                scanningTables.add(table);
            }
            recordStep(table.refresher.pollEvaluationUnits());
            elapsedNanos = stepEndNanos - startNanos;
        }
        isOverdue = waitingCount < scanningTables.size();
        scheduleSlice();
    }

    /** Only a step that consists mostly of evaluations shows their cost. */
    private void recordStep(int evaluationUnits) {
        long nowNanos = log.readNanos();
        if (2 * evaluationUnits >= WORK_UNITS_PER_STEP) {
            estimator.recordStep(evaluationUnits, nowNanos - stepEndNanos);
        }
        stepEndNanos = nowNanos;
    }
}
