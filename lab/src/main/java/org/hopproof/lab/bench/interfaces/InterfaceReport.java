package org.hopproof.lab.bench.interfaces;

import java.util.List;

/** The outcome of {@link InterfaceBench}. {@code order} is {@code shuffled} or {@code grouped}. */
public record InterfaceReport(
        int formatVersion,
        int networkCount,
        long seed,
        int hostCount,
        int coreCount,
        String order,
        List<Row> interfaces) {
    public static final int FORMAT_VERSION = 1;

    /**
     * One interface.
     *
     * @param startupSeconds for MRT, from the start of the process to its first result; not part of the rate
     * @param seconds from the connection, or for MRT from the first result, to the last verdict
     * @param missedCount routes that were unknown or refused although the oracle decides them
     * @param wrongCount routes that were valid or invalid although the oracle says otherwise
     */
    public record Row(
            String name,
            int routeCount,
            double startupSeconds,
            double seconds,
            long routesPerSecond,
            long questionCount,
            double hostCpuSeconds,
            long leakCount,
            long missedCount,
            long wrongCount) {}

    public long sumWrongCounts() {
        return interfaces.stream().mapToLong(Row::wrongCount).sum();
    }
}
