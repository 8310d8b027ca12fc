package org.hopproof.log.replica;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.MetricSet;

/** A replica's Prometheus metrics. They show nothing that the log does not show to every member. */
final class ReplicaMetrics {
    private ReplicaMetrics() {}

    static void collectMetrics(LogReplica replica, MetricSet metrics) {
        ReplicaStatus status = replica.getStatus();
        Directory directory = replica.getDirectory();
        metrics.addGauge(
                "replica_state",
                "1 for the replica's present state.",
                "state",
                Arrays.stream(ReplicaStatus.State.values())
                        .collect(Collectors.toMap(
                                state -> state.name().toLowerCase(Locale.ROOT),
                                state -> state == status.state() ? 1 : 0)));
        metrics.addGauge("replica_term", "Raft term.", status.term());
        metrics.addGauge(
                "replica_voters",
                "Voting replicas, as this one knows them.",
                status.voters().size());
        metrics.addGauge(
                "replica_unreachable_followers",
                "On the leader, voters that have not responded to its heartbeats.",
                replica.consensus.countUnreachableFollowers());
        metrics.addGauge("replica_height", "Blocks applied.", status.height());
        metrics.addGauge("replica_history_height", "Blocks in the history file.", status.historyHeight());
        metrics.addGauge("replica_members", "Member networks in the directory.", directory.getMemberCount());
        metrics.addGauge("replica_hosts", "Hosts in the directory.", directory.getHostCount());
        metrics.addGauge(
                "replica_lacks_ciphertexts",
                "1 if a register's ciphertext is lost and not yet fetched again.",
                replica.ciphertextFetcher.listMissing().isEmpty() ? 0 : 1);
        replica.clients.collectMetrics(metrics);
        replica.writes.collectMetrics(metrics);
    }
}
