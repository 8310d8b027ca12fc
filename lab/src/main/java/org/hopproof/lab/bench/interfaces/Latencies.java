package org.hopproof.lab.bench.interfaces;

import java.util.Arrays;

/** Percentiles of a set of latencies, in milliseconds. All are 0 for an empty set. */
public record Latencies(int sampleCount, double medianMs, double p99Ms, double p999Ms, double maxMs) {
    public static Latencies summarize(long[] latencyNanos) {
        long[] sorted = latencyNanos.clone();
        Arrays.sort(sorted);
        return new Latencies(
                sorted.length,
                findPercentile(sorted, 0.5),
                findPercentile(sorted, 0.99),
                findPercentile(sorted, 0.999),
                findPercentile(sorted, 1));
    }

    private static double findPercentile(long[] sorted, double share) {
        return sorted.length == 0 ? 0 : Math.round(sorted[(int) Math.ceil(share * sorted.length) - 1] / 1e5) / 10.0;
    }
}
