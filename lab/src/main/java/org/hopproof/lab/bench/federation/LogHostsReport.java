package org.hopproof.lab.bench.federation;

import java.util.List;
import java.util.Locale;

/** The result of a {@link LogHostsBench}. {@code laggingHostCount} hosts lacked the log's head 30 s after the last commit. */
public record LogHostsReport(
        int hostCount, int coldHostCount, int relayCount, List<Phase> phases, long laggingHostCount) {
    /** The cores are means over the phase: of the busiest replica, of all replicas, and of all relays. */
    public record Phase(
            String name,
            double seconds,
            double maxReplicaCores,
            double replicaCores,
            double relayCores,
            SyncCounts counts) {}

    public boolean hasFailed() {
        return laggingHostCount > 0
                || phases.stream().anyMatch(phase -> phase.counts.wrongCount() + phase.counts.staleHostCount() > 0);
    }

    public String toText() {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "%d hosts (%d without a saved directory), %d relays, 3 replicas%n"
                        + "                       busiest  CPU us/host/s   bytes/host/s from  direct   failed  oldest  stale%n"
                        + "phase          seconds replica replicas relays    relays replicas  conns. writes   sync s  hosts wrong%n",
                hostCount,
                coldHostCount,
                relayCount));
        for (Phase phase : phases) {
            SyncCounts counts = phase.counts;
            text.append(String.format(
                    Locale.ROOT,
                    "%-15s %6.1f %7.2f %8.1f %6.1f %9.0f %8.1f %7d %6s %8.1f %6d %5d%n",
                    phase.name,
                    phase.seconds,
                    phase.maxReplicaCores,
                    1e6 * phase.replicaCores / hostCount,
                    1e6 * phase.relayCores / hostCount,
                    counts.bytesFromRelays() / phase.seconds / hostCount,
                    counts.bytesFromReplicas() / phase.seconds / hostCount,
                    counts.directConnectionCount(),
                    counts.failedWriteCount() + "/" + (counts.writeCount() + counts.failedWriteCount()),
                    counts.maxAgeMillis() / 1e3,
                    counts.staleHostCount(),
                    counts.wrongCount()));
        }
        return text.append("hosts without the last commit: ")
                .append(laggingHostCount)
                .toString();
    }
}
