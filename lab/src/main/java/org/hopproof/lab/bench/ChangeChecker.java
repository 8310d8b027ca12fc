package org.hopproof.lab.bench;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.ChangeInspector;
import org.hopproof.lab.workload.ResultInspector;
import org.jspecify.annotations.Nullable;

/**
 * Checks results while one network changes its policy: each against the epochs that it cites and for staleness, and at
 * the end the last verdict of every watched route.
 *
 * <p>Inspectors run on the load driver's threads; all results of one route arrive on the same thread.
 */
final class ChangeChecker {
    private static final Verdict[] VERDICTS = Verdict.values();

    /** The state of a route without a result, or whose last result says that a proof was unavailable. */
    private static final byte UNPROVEN = -1;

    /** The state of a route whose announcement was refused, so that it is not watched. */
    private static final byte REFUSED = -2;

    private final ChangeSchedule schedule;
    private final UpdatePlan watched;
    private final byte[] initialVerdicts;
    private final byte[] finalVerdicts;
    private final byte[] states;
    private final long[] stateNanos;
    private final LongAdder pushCount = new LongAdder();
    private final LongAdder unprovenPushCount = new LongAdder();
    private volatile VerdictChecker checker;

    ChangeChecker(VerdictChecker checker, ChangeSchedule schedule, UpdatePlan watched) {
        this.checker = checker;
        this.schedule = schedule;
        this.watched = watched;
        initialVerdicts = watched.computeVerdicts(checker.getOracle());
        finalVerdicts = watched.computeVerdicts(checker.getOracle().withPolicy(schedule.changed));
        states = new byte[watched.getSize()];
        Arrays.fill(states, UNPROVEN);
        stateNanos = new long[watched.getSize()];
    }

    /** Makes {@code phase} use these checks and receive their errors. */
    void attachTo(Phase phase) {
        checker = phase.checker;
        phase.inspectorFactory = this::createInspectors;
        pushCount.reset();
        unprovenPushCount.reset();
    }

    private Supplier<ResultInspector> createInspectors(Traffic traffic) {
        return () -> {
            Update update = new Update();
            return (index, result, latencyNanos) -> checkResult(traffic.plan(), index, result, update);
        };
    }

    ResultInspector createWatchInspector() {
        Update update = new Update();
        return (index, result, latencyNanos) -> recordRouteResult(index, result, update);
    }

    ChangeInspector createChangeInspector() {
        Update update = new Update();
        return (verifier, routeId, result) -> {
            if (routeId >= LoadSession.FIRST_WARM_UP_ROUTE_ID) {
                return;
            }
            pushCount.increment();
            recordRouteResult((int) routeId, result, update);
            if (states[(int) routeId] == UNPROVEN) {
                unprovenPushCount.increment();
            }
        };
    }

    private void recordRouteResult(int index, Result result, Update update) {
        checkResult(watched, index, result, update);
        boolean isProven = result.verdict.isDecided()
                || result.reason == Reason.PEERING_UNCONFIRMED
                || result.reason == Reason.ROLE_CONFLICT;
        byte unprovenState = result.verdict == Verdict.REFUSED ? REFUSED : UNPROVEN;
        byte state = isProven ? (byte) result.verdict.ordinal() : unprovenState;
        if (state != states[index]) {
            stateNanos[index] = System.nanoTime();
            states[index] = state;
        }
    }

    private void checkResult(UpdatePlan plan, int index, Result result, Update update) {
        plan.readUpdate(index, update);
        String error = checker.getOracle().findError(plan.getVerifier(index), update, result, this::findPolicy);
        if (error == null && result.verdict.isDecided()) {
            int epoch = findCitedEpoch(result, schedule.initial.asn());
            if (epoch > 0 && schedule.isStale(epoch, System.nanoTime())) {
                error = "stale: it cites epoch " + epoch + " of " + Asn.format(schedule.initial.asn());
            }
        }
        if (error != null) {
            checker.recordError(plan, index, error);
        }
    }

    private @Nullable Policy findPolicy(int asn, int epoch) {
        return asn == schedule.initial.asn() ? schedule.findPolicy(epoch) : checker.findInitialPolicy(asn, epoch);
    }

    /** Returns the epoch in which {@code result} cites {@code asn}, or 0. */
    static int findCitedEpoch(Result result, int asn) {
        for (int hop = 0; hop < result.hopCount; hop++) {
            if (result.asns[hop] == asn && result.getSenderAnswer(hop) != Answer.NONE) {
                return result.getSenderEpoch(hop);
            }
            if (result.asns[hop + 1] == asn && result.getReceiverAnswer(hop) != Answer.NONE) {
                return result.getReceiverEpoch(hop);
            }
        }
        return 0;
    }

    /** Returns the number of watched routes that have no proven result at present. */
    long countUnprovenRoutes() {
        return countRoutes(UNPROVEN);
    }

    private long countRoutes(byte countedState) {
        long count = 0;
        for (byte state : states) {
            count += state == countedState ? 1 : 0;
        }
        return count;
    }

    /** Compares each route's last verdict with the changed policy. An outdated one is wrong once it is stale. */
    void checkFinalStates(Map<String, Long> sums, Map<String, Long> maxima) {
        long lastChangeNanos = schedule.getChangeNanos(schedule.changeCount - 1);
        boolean isOverdue = schedule.isStale(schedule.getEpoch(schedule.changeCount - 1) - 1, System.nanoTime());
        long affectedCount = 0;
        long updatedCount = 0;
        long maxDelayNanos = 0;
        for (int index = 0; index < states.length; index++) {
            byte state = states[index];
            if (state != REFUSED && initialVerdicts[index] != finalVerdicts[index]) {
                affectedCount++;
                if (state == finalVerdicts[index]) {
                    updatedCount++;
                    maxDelayNanos = Math.max(maxDelayNanos, stateNanos[index] - lastChangeNanos);
                }
            }
            if (isOverdue && state != UNPROVEN && state != REFUSED && state != finalVerdicts[index]) {
                checker.recordError(
                        watched,
                        index,
                        "stale: the watched route is still " + Labels.format(VERDICTS[state]) + ", expected "
                                + Labels.format(VERDICTS[finalVerdicts[index]]));
            }
        }
        sums.put("affected_routes", affectedCount);
        sums.put("outdated_routes", affectedCount - updatedCount);
        sums.put("refused_routes", countRoutes(REFUSED));
        sums.put("unproven_routes_at_end", countUnprovenRoutes());
        sums.put("pushed_verdicts", pushCount.sum());
        sums.put("pushed_unproven_verdicts", unprovenPushCount.sum());
        maxima.put("last_route_update_ms", TimeUnit.NANOSECONDS.toMillis(maxDelayNanos));
    }
}
