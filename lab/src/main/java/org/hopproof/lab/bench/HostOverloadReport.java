package org.hopproof.lab.bench;

import java.util.List;

/** The result of {@link HostOverloadBench}. */
public record HostOverloadReport(
        int formatVersion,
        int networkCount,
        long seed,
        String flood,
        int hostCoreCount,
        List<Row> rates,
        long wrongCount,
        List<String> wrongExamples) {
    static final int FORMAT_VERSION = 1;

    /**
     * One flood. An update is in time if it is decided within 200 ms of its scheduled time.
     *
     * @param hostMicros the pinned host's CPU time during the flood, for each offered update
     * @param smallShare the share in time of the small routers, during the flood and the recovery
     * @param recoveryShare the share in time of the normal load, from a second after the flood
     * @param undecidedCount the routes whose first result was no verdict
     * @param catchUpSeconds the time from the end of the flood until the last of those had its verdict
     * @param lostCount those of them that got none
     * @param sendLagMillis the most that the load generator was behind its schedule
     */
    public record Row(
            long offeredRate,
            long inTimeRate,
            double medianMillis,
            double p999Millis,
            double hostMicros,
            double smallShare,
            double smallP999Millis,
            double recoveryShare,
            long undecidedCount,
            double catchUpSeconds,
            long lostCount,
            double sendLagMillis) {}

    public boolean hasErrors() {
        return wrongCount > 0 || rates.stream().anyMatch(row -> row.lostCount > 0);
    }
}
