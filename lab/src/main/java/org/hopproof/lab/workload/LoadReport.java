package org.hopproof.lab.workload;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;

/** The counts and latencies of a run. It says nothing about whether the verdicts are correct. Not thread-safe. */
public final class LoadReport {
    public static final long DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MAX_LATENCY_MICROS = TimeUnit.HOURS.toMicros(1);

    /** Well above the interval at which updates are sent. */
    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The results of one router. */
    public static final class RouterTotals {
        public long resultCount;
        public long missCount;

        /** From the start of the run. */
        public long lastResultNanos;

        private void add(RouterTotals other) {
            resultCount += other.resultCount;
            missCount += other.missCount;
            lastResultNanos = Math.max(lastResultNanos, other.lastResultNanos);
        }
    }

    private final Histogram latencyMicros = createHistogram();
    private final long[] verdictCounts = new long[Verdict.values().length];
    private final long[] reasonCounts = new long[Reason.values().length];
    private final MissTimeline timeline = new MissTimeline();
    private final Int2ObjectMap<RouterTotals> totalsByVerifier = new Int2ObjectOpenHashMap<>();
    private long decidedInTimeCount;
    private long answeredInTimeCount;
    private long elapsedNanos;
    private long startDelayNanos;
    private long maxSendLagNanos;

    /** Returns an empty histogram for up to an hour in microseconds, accurate to 1%. */
    public static Histogram createHistogram() {
        return new Histogram(MAX_LATENCY_MICROS, 2);
    }

    void recordResult(RouterTotals router, Result result, long dueNanos, long latencyNanos) {
        latencyMicros.recordValue(Math.min(latencyNanos / 1000, MAX_LATENCY_MICROS));
        verdictCounts[result.verdict.ordinal()]++;
        reasonCounts[result.reason.ordinal()]++;
        boolean isInTime = latencyNanos <= DEADLINE_NANOS;
        boolean isDecidedInTime = isInTime && result.verdict.isDecided();
        answeredInTimeCount += isInTime ? 1 : 0;
        decidedInTimeCount += isDecidedInTime ? 1 : 0;
        timeline.recordResult(dueNanos, !isDecidedInTime, result);
        elapsedNanos = dueNanos + latencyNanos;
        router.resultCount++;
        router.missCount += isDecidedInTime ? 0 : 1;
        router.lastResultNanos = elapsedNanos;
    }

    RouterTotals addRouter(int verifierAsn) {
        return totalsByVerifier.computeIfAbsent(verifierAsn, asn -> new RouterTotals());
    }

    /** Returns the totals by the ASN of each verifier that has a node. */
    public Int2ObjectMap<RouterTotals> getRouterTotals() {
        return totalsByVerifier;
    }

    void recordSendLag(long dueNanos, long lagNanos, boolean isFirstUpdate) {
        if (lagNanos >= MIN_STALL_NANOS) {
            timeline.recordStall(dueNanos, dueNanos + lagNanos);
        }
        maxSendLagNanos = Math.max(maxSendLagNanos, lagNanos);
        if (isFirstUpdate) {
            startDelayNanos = Math.max(0, lagNanos);
        }
    }

    void addReport(LoadReport other) {
        latencyMicros.add(other.latencyMicros);
        Arrays.setAll(verdictCounts, index -> verdictCounts[index] + other.verdictCounts[index]);
        Arrays.setAll(reasonCounts, index -> reasonCounts[index] + other.reasonCounts[index]);
        other.totalsByVerifier
                .int2ObjectEntrySet()
                .forEach(entry -> addRouter(entry.getIntKey()).add(entry.getValue()));
        timeline.addTimeline(other.timeline);
        decidedInTimeCount += other.decidedInTimeCount;
        answeredInTimeCount += other.answeredInTimeCount;
        elapsedNanos = Math.max(elapsedNanos, other.elapsedNanos);
        startDelayNanos = Math.max(startDelayNanos, other.startDelayNanos);
        maxSendLagNanos = Math.max(maxSendLagNanos, other.maxSendLagNanos);
    }

    /** Returns the number of results, Unknown and refused included, within 200 ms of their scheduled time. */
    public long getAnsweredInTimeCount() {
        return answeredInTimeCount;
    }

    /** Returns how late the latest driver thread sent its first update. */
    public long getStartDelayNanos() {
        return startDelayNanos;
    }

    /** Returns the longest time by which an update was sent after its scheduled time. */
    public long getMaxSendLagNanos() {
        return maxSendLagNanos;
    }

    public MissTimeline getTimeline() {
        return timeline;
    }

    public long getResultCount() {
        return latencyMicros.getTotalCount();
    }

    public long getCount(Verdict verdict) {
        return verdictCounts[verdict.ordinal()];
    }

    public long getCount(Reason reason) {
        return reasonCounts[reason.ordinal()];
    }

    /** Returns the number of Valid and Invalid results that arrived within 200 ms of their scheduled time. */
    public long getDecidedInTimeCount() {
        return decidedInTimeCount;
    }

    /** Returns the latencies of all results, refusals included, from the scheduled time. */
    public Histogram getLatencyMicros() {
        return latencyMicros;
    }

    /** Returns the time from the start of the run to its last result. */
    public long getElapsedNanos() {
        return elapsedNanos;
    }
}
