package org.hopproof.verifier.watch;

import static org.hopproof.verifier.watch.WatchedPaths.DECIDED;
import static org.hopproof.verifier.watch.WatchedPaths.DEFERRED;
import static org.hopproof.verifier.watch.WatchedPaths.EVALUATING;
import static org.hopproof.verifier.watch.WatchedPaths.FREE;
import static org.hopproof.verifier.watch.WatchedPaths.LACKS_TOKEN;
import static org.hopproof.verifier.watch.WatchedPaths.POSTPONED;
import static org.hopproof.verifier.watch.WatchedPaths.RETRY;

import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenCustomHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.client.LogView;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.evaluation.Evaluation;
import org.hopproof.verifier.evaluation.OwnPolicy;
import org.hopproof.verifier.evaluation.StepScheduler;
import org.hopproof.verifier.fetch.LogReader;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one session's watched paths are evaluated again. Confined to the session's event loop.
 *
 * <p>A new epoch invalidates a network's answers at every verifier at once, so the refreshes are spread out. A path
 * that goes up or down through the network needs one of its few provider answers, and is refreshed at a random time
 * in a short window. A path that rests on one of its peerings may need any of thousands of answers. It is deferred to
 * a window sized so that the network would get {@link #TARGET_QUESTIONS_PER_SECOND} if every member needed as many
 * answers as this session. Both windows use public data only. The work is a scan of the paths in small slices.
 *
 * <p>Retries have queues of their own. The scan for changes never waits for a prover: when too many requests are
 * open, it evaluates a path from the cache and leaves the questions to a retry.
 *
 * <p>Scans share one cursor that wraps around, so a change does not wait for the scan of an earlier one. The expiry scan
 * has its own cursor and asks nothing, so neither a change nor another member can stall it. It starts at the expiry.
 *
 * <p>Every scan on which an outdated verdict depends has a deadline. See {@link #hasMissedDeadline}.
 */
final class RouteRefresher {
    @FunctionalInterface
    interface PathRefresher {
        /** {@code mode} is one of the public flags of {@link Evaluation}. */
        void refreshPath(int pathId, int mode);
    }

    private static final int TARGET_QUESTIONS_PER_SECOND = 200_000;

    /** The provider answers of one network that a verifier is assumed to need. */
    private static final int ASSUMED_PROVIDER_COUNT = 5;

    private static final int MAX_SHORT_WINDOW_MILLIS = 1_000;
    private static final int MAX_DEFERRED_WINDOW_MILLIS = 14_000;
    private static final int RETRY_INTERVAL_MILLIS = 1_000;
    private static final int TOKEN_RETRY_INTERVAL_MILLIS = 3_000;

    /** How long a round of retries may wait for a congested listener. */
    private static final int MAX_RETRY_PAUSE_MILLIS = 18_000;

    /** What a pause leaves before an expiry, for the questions and for one round of retries. */
    private static final int PAUSE_MARGIN_MILLIS = 3_000;

    /** The time that a refresh gets before the old verdict expires. */
    private static final int REFRESH_MARGIN_MILLIS = 2_000;

    /** Expiries within this time share one scan. */
    private static final int EXPIRY_RESOLUTION_MILLIS = 500;

    /** The 30 s in which a verdict reflects a change, less the time to end a session. */
    static final int DEADLINE_MILLIS = 28_000;

    /** The time from an expiry to its deadline. Any scan that is this close to its deadline is overdue. */
    static final int EXPIRY_SCAN_MILLIS = DEADLINE_MILLIS - WatchScheduler.OLD_VERDICT_LIFETIME_MILLIS;

    private static final int STALE_LOG_SCAN_MILLIS = DEADLINE_MILLIS - (int) LogView.USABLE_MILLIS;

    /** A scan joins a running one at most this often, which bounds their number. */
    private static final int SCAN_INTERVAL_MILLIS = 2_000;

    /** A scan that has run this long gets most of its event loop. */
    private static final int OVERDUE_SCAN_MILLIS = 3_000;

    private static final int MAX_TRACKED_CHANGES = 4_096;
    /** The refused paths that are retried in each tick even without spare capacity, so that no load starves them. */
    private static final int MIN_POSTPONED_COUNT = 8;

    private static final int SCAN_COST = 1;
    private static final int EVALUATION_COST = 16;
    private static final int PUSH_COST = 8;

    /** A time at which a scan is due. */
    private static final class Timer {
        boolean isSet;
        int dueMillis;

        void set(int millis) {
            isSet = true;
            dueMillis = millis;
        }

        void setIfEarlier(int millis) {
            if (!isSet || millis - dueMillis < 0) {
                set(millis);
            }
        }

        boolean isDue(int nowMillis) {
            return isSet && nowMillis - dueMillis >= 0;
        }

        boolean resetIfDue(int nowMillis) {
            boolean wasDue = isDue(nowMillis);
            isSet &= !wasDue;
            return wasDue;
        }
    }

    /** The networks with a new epoch, and when verdicts that rest on the old epochs expire. */
    private static final class Changes {
        final IntSet asns = new IntOpenHashSet(4);
        final Timer deadline = new Timer();
        int expiryMillis;
        boolean affectsAllPaths;
        boolean affectsHeldPaths;
        boolean includesStaleLog;

        /** The verifier's own policy before these changes, or null if they do not include it. */
        @Nullable
        Policy previousPolicy;

        /** The expiry of the verdicts whose own hop differs from {@link #previousPolicy}. */
        int ownExpiryMillis;

        Changes(int expiryMillis) {
            this.expiryMillis = expiryMillis;
        }
    }

    /** One pass over all paths, for new changes or for the deferred paths. */
    private static final class Scan {
        final @Nullable Changes changes;
        final boolean refreshesDeferred;
        final int startMillis;
        long endPosition;

        @Nullable
        LongSet deferredLinks;

        Scan(@Nullable Changes changes, boolean refreshesDeferred, int startMillis, long endPosition) {
            this.changes = changes;
            this.refreshesDeferred = refreshesDeferred;
            this.startMillis = startMillis;
            this.endPosition = endPosition;
        }
    }

    private final WatchedPaths paths;
    private final OwnPolicy ownPolicy;
    private final AnswerCache cache;
    private final LogReader log;
    private final StepScheduler scheduler;
    private final PathRefresher pathRefresher;
    private final RetryQueue failedPaths;
    private final RetryQueue tokenlessPaths;
    private final RetryQueue postponedPaths;
    private final Timer changeTimer = new Timer();
    private final Timer deferredTimer = new Timer();
    private final Timer expiryTimer = new Timer();
    private final Timer retryTimer = new Timer();
    private final Timer tokenTimer = new Timer();
    private @Nullable Changes waitingChanges;

    /** The running scans, oldest first. */
    private final List<Scan> scans = new ArrayList<>();

    private OwnPolicy.@Nullable Snapshot lastSnapshot;

    /** Whether nothing was due or scheduled at the last {@link #startScanIfDue}, or has been since. */
    private boolean isIdle;

    private int lastOutcomeCount;
    private boolean wasLogUsable;

    /** The estimated time of a scan that evaluates every path whose verdict awaits a refresh. It falls as they end. */
    private int scanEstimateMillis;

    /** The evaluations that scans have submitted since {@link #pollEvaluationUnits}. */
    private int evaluationCount;

    private int retryStartMillis;
    private boolean prefersTokenless;

    /** The next path of the running scans, and how often it has wrapped. */
    private int cursor = WatchedPaths.FIRST_ID;

    private long lapCount;

    private boolean isExpiryScanRunning;
    private int expiryCursor;
    private int expiryDeadlineMillis;

    RouteRefresher(
            WatchedPaths paths,
            OwnPolicy ownPolicy,
            AnswerCache cache,
            WatchScheduler watcher,
            PathRefresher pathRefresher) {
        this.paths = paths;
        this.ownPolicy = ownPolicy;
        this.cache = cache;
        log = watcher.log;
        scheduler = watcher.pipeline.getScheduler();
        this.pathRefresher = pathRefresher;
        failedPaths = new RetryQueue(paths, RETRY);
        tokenlessPaths = new RetryQueue(paths, LACKS_TOKEN);
        postponedPaths = new RetryQueue(paths, POSTPONED);
        lastSnapshot = ownPolicy.findSnapshot(log.getDirectory());
        wasLogUsable = log.isUsable();
    }

    /** Notes new epochs. Verdicts that rest on the old ones may stand until {@code expiryMillis}, and not past {@code deadlineMillis}. */
    void addChanges(IntCollection asns, int expiryMillis, int deadlineMillis) {
        Changes changes = openChanges(expiryMillis, getDelayMillis(ASSUMED_PROVIDER_COUNT, MAX_SHORT_WINDOW_MILLIS));
        // The scan for a stale log has its own deadline, and leaves no verdict of the old epochs.
        changes.deadline.setIfEarlier(wasLogUsable ? deadlineMillis : getNowMillis() + DEADLINE_MILLIS);
        // A waiting ASPA or own change has an early expiry, which must not apply to the epochs that join it.
        int latestExpiryMillis = changes.deadline.dueMillis - EXPIRY_SCAN_MILLIS;
        changes.expiryMillis +=
                Math.max(0, Math.min(expiryMillis - changes.expiryMillis, latestExpiryMillis - changes.expiryMillis));
        changes.affectsAllPaths |= changes.asns.size() + asns.size() > MAX_TRACKED_CHANGES;
        if (!changes.affectsAllPaths) {
            changes.asns.addAll(asns);
        }
    }

    /** Evaluates every path again, from now on and within {@code scanMillis}. */
    private void refreshAllPaths(int scanMillis) {
        Changes changes = openChanges(getNowMillis() + REFRESH_MARGIN_MILLIS, 0);
        changes.affectsAllPaths = true;
        changes.deadline.setIfEarlier(getNowMillis() + scanMillis);
    }

    /** Evaluates the paths with a held leak again. */
    void refreshHeldPaths() {
        openChanges(getNowMillis() + REFRESH_MARGIN_MILLIS, 0).affectsHeldPaths = true;
    }

    /** Returns whether some path has not been evaluated since the log last became stale. */
    boolean hasStaleLogScan() {
        boolean hasScan = waitingChanges != null && waitingChanges.includesStaleLog;
        for (int index = 0; index < scans.size(); index++) {
            Changes changes = scans.get(index).changes;
            hasScan |= changes != null && changes.includesStaleLog;
        }
        return hasScan;
    }

    /** Returns whether only retries are due, on which no decided verdict depends. */
    boolean hasOnlyUndecidedRetries() {
        return scans.isEmpty() && waitingChanges == null && paths.getExpiringPathCount() == 0;
    }

    /**
     * Follows {@link #refreshAllPaths}. A host learns an own change with a sync, which may come 25 s late. So the deadline
     * counts from {@code lastSyncMillis}, and no epoch's expiry may prolong it.
     */
    private void recordOwnChange(Policy previousPolicy, int lastSyncMillis) {
        Changes changes = Objects.requireNonNull(waitingChanges);
        int remainingMillis = DEADLINE_MILLIS - (wasLogUsable ? getNowMillis() - lastSyncMillis : 0);
        changes.deadline.setIfEarlier(getNowMillis() + remainingMillis);
        if (changes.previousPolicy == null) {
            changes.previousPolicy = previousPolicy;
            changes.ownExpiryMillis =
                    getNowMillis() + Math.min(REFRESH_MARGIN_MILLIS, remainingMillis - EXPIRY_SCAN_MILLIS);
        }
    }

    /** Retries a path that lacks a link token or a peer claim. It waits twice as long while the cache gets no new answer. */
    void scheduleTokenRetry(int pathId) {
        isIdle = false;
        tokenlessPaths.addPath(pathId);
        tokenTimer.setIfEarlier(getNowMillis() + TOKEN_RETRY_INTERVAL_MILLIS);
    }

    void scheduleRetry(int pathId) {
        isIdle = false;
        failedPaths.addPath(pathId);
        retryTimer.setIfEarlier(getNowMillis() + RETRY_INTERVAL_MILLIS);
    }

    /** Makes sure that a scan ends the path's old verdict at its expiry. */
    void scheduleExpiry(int pathId) {
        isIdle = false;
        if (paths.hasFlag(pathId, DECIDED)) {
            expiryTimer.setIfEarlier(paths.getExpiryMillis(pathId) + EXPIRY_RESOLUTION_MILLIS);
        }
    }

    /** Retries a refused path as soon as the event loop has spare capacity, so that it does not prolong an overload. */
    void postponeRetry(int pathId) {
        isIdle = false;
        postponedPaths.addPath(pathId);
    }

    /** Returns the expiry for a verdict whose renewal failed before a scan reached its path. */
    int getExpiryMillis() {
        for (Scan scan : scans) {
            if (scan.changes != null) {
                return scan.changes.expiryMillis;
            }
        }
        return waitingChanges != null ? waitingChanges.expiryMillis : getNowMillis() + REFRESH_MARGIN_MILLIS;
    }

    boolean hasExpired(int pathId) {
        return paths.getExpiryMillis(pathId) - getNowMillis() <= 0;
    }

    /** Returns whether a scan has not ended in time, so that a verdict that it has not reached could outlast the 30 s. */
    boolean hasMissedDeadline() {
        return hasDeadlineBefore(getNowMillis());
    }

    private boolean hasDeadlineBefore(int millis) {
        for (int index = 0; index < scans.size(); index++) {
            Changes changes = scans.get(index).changes;
            if (changes != null && changes.deadline.isDue(millis)) {
                return true;
            }
        }
        return isExpiryScanRunning && millis - expiryDeadlineMillis >= 0;
    }

    boolean hasOverdueScan() {
        return isExpiryScanRunning
                || (!scans.isEmpty() && getNowMillis() - scans.get(0).startMillis >= OVERDUE_SCAN_MILLIS)
                || hasDeadlineBefore(getNowMillis() + EXPIRY_SCAN_MILLIS);
    }

    /** Returns the work units of an expiry scan if every outstanding refresh fails, including the pushes. */
    long getExpiryWorkUnits() {
        return SCAN_COST * paths.getPathCount()
                + EVALUATION_COST * paths.getExpiringPathCount()
                + PUSH_COST * paths.getExpiringRouteCount();
    }

    /** Returns the work units that the scans for changes still need, if they change the results of all {@code routeCount} routes. */
    long getRemainingWorkUnits(int routeCount) {
        if (scans.isEmpty()) {
            return 0;
        }
        long endPosition = scans.get(scans.size() - 1).endPosition;
        long remainingIds = ((endPosition >>> 32) - lapCount) * paths.getEndId() + (int) endPosition - cursor;
        long tableUnits = (SCAN_COST + EVALUATION_COST) * paths.getPathCount() + (long) PUSH_COST * routeCount;
        return (long) ((double) tableUnits * remainingIds / paths.getEndId());
    }

    /** Returns whether the running scans, or else the due retries, would still end in time after {@code backlogMillis}. */
    boolean mayPause(long backlogMillis) {
        // A change of all paths is due at once, so it must not wait behind a paused scan.
        if (isExpiryScanRunning || !log.isUsable() || (waitingChanges != null && waitingChanges.affectsAllPaths)) {
            return false;
        }
        int endMillis = getNowMillis() + (int) Math.min(backlogMillis, DEADLINE_MILLIS) + PAUSE_MARGIN_MILLIS;
        if (expiryTimer.isDue(endMillis)) {
            return false;
        }
        for (int index = 0; index < scans.size(); index++) {
            Changes changes = scans.get(index).changes;
            if (changes == null || endMillis - changes.expiryMillis >= 0) {
                return false;
            }
        }
        return failedPaths.getDueCount() > 0
                ? getNowMillis() - retryStartMillis + backlogMillis < MAX_RETRY_PAUSE_MILLIS
                : !scans.isEmpty();
    }

    /** Returns the work units of the evaluations that scans have submitted since the last call. */
    int pollEvaluationUnits() {
        int workUnits = EVALUATION_COST * evaluationCount;
        evaluationCount = 0;
        return workUnits;
    }

    /**
     * Starts the scans and retries that are due.
     *
     * @param expiryScanMillis the estimate for all tables of the event loop
     * @param lastSyncMillis the sync that the last tick saw. The own policy then had every earlier change
     */
    @SuppressWarnings("ReferenceEquality")
    void startScanIfDue(long expiryScanMillis, int lastSyncMillis) {
        int nowMillis = getNowMillis();
        OwnPolicy.Snapshot snapshot = ownPolicy.findSnapshot(log.getDirectory());
        if (wasLogUsable && !log.isUsable()) {
            refreshAllPaths(STALE_LOG_SCAN_MILLIS);
            Objects.requireNonNull(waitingChanges).includesStaleLog = true;
        } else if (snapshot != lastSnapshot) {
            refreshAllPaths(DEADLINE_MILLIS);
        }
        if (snapshot != lastSnapshot && lastSnapshot != null) {
            recordOwnChange(lastSnapshot.getPolicy(), lastSyncMillis);
        }
        lastSnapshot = snapshot;
        wasLogUsable = log.isUsable();
        scanEstimateMillis = (int) Math.min(expiryScanMillis, DEADLINE_MILLIS);
        if (paths.getExpiringPathCount() == 0) {
            expiryTimer.isSet = false;
            isExpiryScanRunning = false;
        } else if (!isExpiryScanRunning && expiryTimer.resetIfDue(nowMillis)) {
            isExpiryScanRunning = true;
            expiryCursor = WatchedPaths.FIRST_ID;
            expiryDeadlineMillis = expiryTimer.dueMillis - EXPIRY_RESOLUTION_MILLIS + EXPIRY_SCAN_MILLIS;
        }
        boolean isUrgent = waitingChanges != null && waitingChanges.deadline.isDue(nowMillis + EXPIRY_SCAN_MILLIS);
        if (isUrgent
                || scans.isEmpty()
                || nowMillis - scans.get(scans.size() - 1).startMillis >= SCAN_INTERVAL_MILLIS) {
            Changes changes = null;
            if (changeTimer.resetIfDue(isUrgent ? changeTimer.dueMillis : nowMillis)) {
                changes = waitingChanges;
                waitingChanges = null;
            }
            boolean refreshesDeferred = deferredTimer.resetIfDue(nowMillis);
            if (changes != null || refreshesDeferred) {
                scans.add(new Scan(changes, refreshesDeferred, nowMillis, getPosition(lapCount + 1)));
            }
        }
        if (wasLogUsable && failedPaths.getDueCount() == 0 && retryTimer.resetIfDue(nowMillis)) {
            failedPaths.setDueCount(Integer.MAX_VALUE);
            retryStartMillis = nowMillis;
        }
        if (tokenTimer.isDue(
                nowMillis - (cache.getOutcomeCount() != lastOutcomeCount ? 0 : TOKEN_RETRY_INTERVAL_MILLIS))) {
            tokenTimer.resetIfDue(nowMillis);
            lastOutcomeCount = cache.getOutcomeCount();
            tokenlessPaths.setDueCount(Integer.MAX_VALUE);
        }
        postponedPaths.setDueCount(scheduler.hasSpareCapacity() ? Integer.MAX_VALUE : MIN_POSTPONED_COUNT);
        isIdle = wasLogUsable
                && waitingChanges == null
                && !isScanning()
                && paths.getExpiringPathCount() == 0
                && !(deferredTimer.isSet || retryTimer.isSet || tokenTimer.isSet);
    }

    /** Returns whether {@link #startScanIfDue} would do nothing, given a usable log and the own policy's {@code snapshot}. */
    @SuppressWarnings("ReferenceEquality")
    boolean isIdle(OwnPolicy.@Nullable Snapshot snapshot) {
        return isIdle && snapshot == lastSnapshot;
    }

    /** Follows a change of the path ids. The running scans start again. */
    void handleCompaction() {
        List.of(failedPaths, tokenlessPaths, postponedPaths).forEach(RetryQueue::rebuildQueue);
        cursor = WatchedPaths.FIRST_ID;
        expiryCursor = WatchedPaths.FIRST_ID;
        scans.forEach(scan -> scan.endPosition = getPosition(lapCount + 1));
    }

    boolean isScanning() {
        return isExpiryScanRunning || !scans.isEmpty() || findDueQueue() != null;
    }

    /** The failed paths and those that lack a token take turns, so that neither can starve the other. */
    private @Nullable RetryQueue findDueQueue() {
        if (postponedPaths.getDueCount() > 0) {
            return postponedPaths;
        }
        if (tokenlessPaths.getDueCount() > 0 && (prefersTokenless || failedPaths.getDueCount() == 0)) {
            return tokenlessPaths;
        }
        return failedPaths.getDueCount() > 0 ? failedPaths : null;
    }

    /** Continues a scan for about {@code workUnits} paths. Returns false if it must wait for open requests to end. */
    boolean continueScan(int workUnits) {
        if (isExpiryScanRunning) {
            scanExpiries(workUnits);
            return true;
        }
        if (!scans.isEmpty()) {
            scanChanges(workUnits);
            return true;
        }
        if (postponedPaths.getDueCount() > MIN_POSTPONED_COUNT && !scheduler.hasSpareCapacity()) {
            postponedPaths.setDueCount(0);
        }
        RetryQueue queue = findDueQueue();
        prefersTokenless = !prefersTokenless;
        if (queue == null || !scheduler.acceptsRetry()) {
            return false;
        }
        for (int units = 0; units < workUnits && queue.getDueCount() > 0; units += EVALUATION_COST) {
            int pathId = queue.pollPath();
            if (pathId != WatchedPaths.NO_PATH) {
                pathRefresher.refreshPath(pathId, Evaluation.RETRY);
            }
        }
        return true;
    }

    private long getPosition(long lap) {
        return lap << 32 | cursor;
    }

    private void scanChanges(int workUnits) {
        int remainingUnits = workUnits;
        while (remainingUnits > 0 && !scans.isEmpty()) {
            if (cursor < paths.getEndId()) {
                int pathId = cursor;
                cursor = paths.getNextId(pathId);
                remainingUnits -= scanPath(pathId) ? SCAN_COST + EVALUATION_COST : SCAN_COST;
            } else {
                cursor = WatchedPaths.FIRST_ID;
                lapCount++;
            }
            while (!scans.isEmpty() && getPosition(lapCount) >= scans.get(0).endPosition) {
                finishScan(scans.remove(0));
            }
        }
    }

    private void scanExpiries(int workUnits) {
        int remainingUnits = workUnits;
        while (remainingUnits > 0 && isExpiryScanRunning) {
            if (expiryCursor < paths.getEndId()) {
                int pathId = expiryCursor;
                expiryCursor = paths.getNextId(pathId);
                remainingUnits -= expirePathIfDue(pathId) ? SCAN_COST + EVALUATION_COST : SCAN_COST;
            } else {
                isExpiryScanRunning = false;
            }
        }
    }

    /** Returns whether the path was submitted for an evaluation. */
    private boolean scanPath(int pathId) {
        if (paths.hasFlag(pathId, FREE)) {
            return false;
        }
        for (int index = 0; index < scans.size(); index++) {
            limitExpiryIfOwnHopChanged(pathId, scans.get(index).changes);
        }
        // An evaluation ends on the newest view, so its path needs no further one.
        if (paths.hasFlag(pathId, EVALUATING)) {
            return false;
        }
        boolean isDue = false;
        boolean refreshesDeferred = false;
        for (int index = 0; index < scans.size(); index++) {
            isDue |= markIfChanged(pathId, scans.get(index));
            refreshesDeferred |= scans.get(index).refreshesDeferred;
        }
        if (isDue || (refreshesDeferred && paths.hasFlag(pathId, DEFERRED))) {
            // Paths that wait for a silent prover must not occupy the requests of the others.
            boolean isRetry = paths.hasFlag(pathId, RETRY);
            boolean mayAsk = isRetry ? scheduler.acceptsRetry() : scheduler.acceptsBackgroundPath();
            pathRefresher.refreshPath(
                    pathId, !mayAsk ? Evaluation.CACHE_ONLY : isRetry ? Evaluation.RETRY : Evaluation.BACKGROUND);
            evaluationCount++;
            return true;
        }
        return false;
    }

    private void limitExpiryIfOwnHopChanged(int pathId, @Nullable Changes changes) {
        if (changes == null || changes.previousPolicy == null || paths.getRole(pathId) == Role.OBSERVER) {
            return;
        }
        int neighbor = paths.getAsn(pathId, paths.getLength(pathId) - 1);
        if (lastSnapshot == null
                || lastSnapshot.getPolicy().getRelation(neighbor) != changes.previousPolicy.getRelation(neighbor)) {
            paths.limitExpiry(pathId, changes.ownExpiryMillis);
        }
    }

    /** Returns whether the path was submitted for an evaluation. A running evaluation checks the expiry when it ends. */
    private boolean expirePathIfDue(int pathId) {
        if (!paths.hasExpiringVerdict(pathId) || paths.hasFlag(pathId, EVALUATING)) {
            return false;
        }
        if (!hasExpired(pathId)) {
            scheduleExpiry(pathId);
            return false;
        }
        pathRefresher.refreshPath(pathId, Evaluation.CACHE_ONLY);
        evaluationCount++;
        return true;
    }

    /** Returns whether the path must be refreshed now. A path that only rests on a changed peering is deferred. */
    private boolean markIfChanged(int pathId, Scan scan) {
        Changes changes = scan.changes;
        if (changes == null) {
            return false;
        }
        int peeringHop = paths.getPeeringHop(pathId);
        boolean isDue = changes.affectsAllPaths
                || (changes.affectsHeldPaths && ResultCodes.isLeakHeld(paths.getResultCode(pathId)));
        boolean isDeferred = false;
        for (int position = paths.getLength(pathId) - 1; position >= 0 && !isDue; position--) {
            if (changes.asns.contains(paths.getAsn(pathId, position))) {
                isDeferred = peeringHop >= 0
                        && (position == peeringHop || position == peeringHop + 1)
                        && getNowMillis() - changes.expiryMillis < 0;
                isDue = !isDeferred;
            }
        }
        if (isDue || isDeferred) {
            paths.startExpiry(pathId, changes.expiryMillis);
        }
        if (isDeferred) {
            paths.setFlags(pathId, DEFERRED, true);
            scheduleExpiry(pathId);
            if (scan.deferredLinks == null) {
                scan.deferredLinks = new LongOpenCustomHashSet(SecretHash.LONG_STRATEGY);
            }
            scan.deferredLinks.add(
                    AnswerCache.getKey(paths.getAsn(pathId, peeringHop), paths.getAsn(pathId, peeringHop + 1)));
        }
        return isDue;
    }

    private void finishScan(Scan scan) {
        if (scan.changes != null && scan.deferredLinks != null) {
            // A running window is kept, so that a network that changes every second is refreshed once per window.
            if (!deferredTimer.isSet) {
                deferredTimer.setIfEarlier(
                        getNowMillis() + getDelayMillis(scan.deferredLinks.size(), MAX_DEFERRED_WINDOW_MILLIS));
            }
            // Until it is overdue, the scan has only a third of the event loop.
            deferredTimer.setIfEarlier(scan.changes.expiryMillis
                    - REFRESH_MARGIN_MILLIS
                    - scanEstimateMillis
                    - Math.min(2 * scanEstimateMillis, OVERDUE_SCAN_MILLIS));
        }
    }

    private Changes openChanges(int expiryMillis, int delayMillis) {
        isIdle = false;
        if (waitingChanges == null || delayMillis == 0) {
            changeTimer.setIfEarlier(getNowMillis() + delayMillis);
        }
        if (waitingChanges == null) {
            waitingChanges = new Changes(expiryMillis);
        }
        return waitingChanges;
    }

    private int getDelayMillis(int questionCount, int maxWindowMillis) {
        long windowMillis = 1_000L * questionCount * log.getDirectory().getMemberCount() / TARGET_QUESTIONS_PER_SECOND;
        return ThreadLocalRandom.current().nextInt(1 + (int) Math.min(windowMillis, maxWindowMillis));
    }

    /** Wraps, so only differences have a meaning. */
    private int getNowMillis() {
        return (int) log.getNowMillis();
    }
}
