package org.hopproof.lab.bench.interfaces;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of {@link InterfaceBench}. {@code order} is {@code shuffled} or {@code grouped}, and an
 * {@code offeredRoutesPerSecond} of 0 means as fast as the node reads. */
public record InterfaceReport(
        int formatVersion,
        int networkCount,
        long seed,
        int hostCount,
        int coreCount,
        String order,
        int offeredRoutesPerSecond,
        List<Row> interfaces,
        @Nullable Enforcement enforcement) {
    public static final int FORMAT_VERSION = 2;

    /**
     * One interface.
     *
     * @param startupSeconds for MRT, from the start of the process to its first result; not part of the rate
     * @param seconds from the connection, or for MRT from the first result, to the last verdict
     * @param readySeconds from the restart of a dedicated node until it was ready, or 0
     * @param residentMib the memory of the verifier's host after the last verdict
     * @param latency for BGP and the stream of every route, for BMP of the leak events
     * @param missedCount routes that were unknown or refused although the oracle finds them valid or leaked
     * @param wrongCount routes that were valid or proven leaks although the oracle says otherwise
     */
    public record Row(
            String name,
            int routeCount,
            double startupSeconds,
            double seconds,
            long routesPerSecond,
            long questionCount,
            double hostCpuSeconds,
            double readySeconds,
            long residentMib,
            @Nullable Latencies latency,
            long leakCount,
            long missedCount,
            long wrongCount) {}

    /**
     * Enforcement on a real router. The latencies run from a leak's arrival until the router has selected its rejection.
     *
     * @param tableSeconds from the table's first route until the router's last update to its customer
     * @param restartLeakUpdateCount the customer's updates for prefixes with a leak while the node stops and starts
     * @param restartOtherUpdateCount those for all other prefixes, of which there must be none
     */
    public record Enforcement(
            int routeCount,
            double tableSeconds,
            Latencies duringTable,
            Latencies steady,
            long restartLeakUpdateCount,
            long restartOtherUpdateCount) {}

    /** Returns the wrong verdicts, and the updates that the node caused for prefixes without a leak. */
    public long countErrors() {
        return interfaces.stream().mapToLong(Row::wrongCount).sum()
                + (enforcement == null ? 0 : enforcement.restartOtherUpdateCount());
    }
}
