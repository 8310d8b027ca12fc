package org.hopproof.lab.bench.interfaces;

import java.util.List;

/**
 * The outcome of {@link LargeRouterBench}. The latencies are those of leak events, from a route's scheduled time.
 *
 * @param firstSecond of the large sessions' routes that were due in the first second
 * @param smallRouter of the one session that sends 50 routes a second meanwhile
 * @param residentBytesPerRoute the growth of the node's resident memory in the first phase
 */
public record LargeRouterReport(
        int formatVersion,
        int networkCount,
        long seed,
        String protocol,
        int sessionCount,
        int offeredRoutesPerSecond,
        List<Phase> phases,
        Latencies firstSecond,
        Latencies allSessions,
        Latencies smallRouter,
        long residentBytesPerRoute) {
    public static final int FORMAT_VERSION = 1;

    /**
     * @param seconds until the last verdict, and over BGP the last returned route
     * @param missedCount Valid verdicts and leaks that the oracle has and the node lacks
     * @param wrongCount those that the node has and the oracle lacks
     */
    public record Phase(
            String name,
            long routeCount,
            double seconds,
            double cpuMicrosPerRoute,
            long residentMib,
            long leakCount,
            long missedCount,
            long wrongCount) {}
}
