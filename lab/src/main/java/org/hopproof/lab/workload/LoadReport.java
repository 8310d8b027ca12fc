package org.hopproof.lab.workload;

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

    private final Histogram latencyMicros = new Histogram(MAX_LATENCY_MICROS, 3);
    private final long[] verdictCounts = new long[Verdict.values().length];
    private final long[] reasonCounts = new long[Reason.values().length];
    private long decidedInTimeCount;
    private long elapsedNanos;

    void recordResult(Result result, long latencyNanos, long receivedNanos) {
        latencyMicros.recordValue(Math.min(latencyNanos / 1000, MAX_LATENCY_MICROS));
        verdictCounts[result.verdict.ordinal()]++;
        reasonCounts[result.reason.ordinal()]++;
        if (latencyNanos <= DEADLINE_NANOS && result.verdict.isDecided()) {
            decidedInTimeCount++;
        }
        elapsedNanos = receivedNanos;
    }

    void addReport(LoadReport other) {
        latencyMicros.add(other.latencyMicros);
        Arrays.setAll(verdictCounts, index -> verdictCounts[index] + other.verdictCounts[index]);
        Arrays.setAll(reasonCounts, index -> reasonCounts[index] + other.reasonCounts[index]);
        decidedInTimeCount += other.decidedInTimeCount;
        elapsedNanos = Math.max(elapsedNanos, other.elapsedNanos);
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
