package org.hopproof.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;

/**
 * Times the log alone: replicas with real disks and TLS, and one client for each host, all in this process. Key
 * generation and signing are not timed. Not thread-safe.
 */
public final class LogBench implements AutoCloseable {
    private static final int SAMPLE_COUNT = 100;

    /** Durations in milliseconds. Each phase runs on all hosts at once, except the single commits. */
    public record Report(
            int networkCount,
            int hostCount,
            int replicaCount,
            double admitMillis,
            double bindMillis,
            double commitMillis,
            double initialSyncMillis,
            double syncsPerSecond,
            double singleCommitMillis,
            double failoverMillis,
            double restartMillis) {}

    private final List<RemoteLogClient> clients = new ArrayList<>();
    private final List<NetworkKeys> keys;
    private final List<Identity> identities;

    /** Network {@code index} has ASN {@code index + 1} and runs on host {@code index % hostCount}. */
    public LogBench(int networkCount, int hostCount) {
        keys = IntStream.range(0, networkCount)
                .mapToObj(index -> NetworkKeys.generate())
                .toList();
        identities = IntStream.range(0, hostCount)
                .parallel()
                .mapToObj(index -> Identity.generate())
                .toList();
    }

    public Report runPhases(Path directory, int replicaCount) throws IOException {
        try (LocalReplicas replicas = new LocalReplicas(directory, replicaCount)) {
            return runPhases(replicas);
        }
    }

    private Report runPhases(LocalReplicas replicas) throws IOException {
        Federation federation = replicas.federation;
        SigningKey federationKey = replicas.federationKey;
        for (int host = 0; host < identities.size(); host++) {
            Map<Integer, NetworkKeys> hosted = new HashMap<>();
            getNetworks(host).forEach(index -> hosted.put(index + 1, keys.get(index)));
            clients.add(RemoteLogClient.createForHost(federation, identities.get(host), hosted, Environment.SYSTEM));
        }
        try (RemoteLogClient operator =
                RemoteLogClient.createForOperator(federation, federationKey, Environment.SYSTEM)) {
            List<Admission> admissions = IntStream.range(0, keys.size())
                    .parallel()
                    .mapToObj(index -> keys.get(index).createAdmission(index + 1))
                    .toList();
            List<Command> admit = Commands.admit(operator.sync().join(), federationKey, admissions);
            double admitMillis = measureMillis(() -> operator.appendAll(admit).join());
            Directory admitted = operator.sync().join();
            double bindMillis = appendFromAllHosts(index ->
                    Commands.bindHost(admitted, index + 1, keys.get(index), getHost(index % identities.size())));
            double commitMillis = appendFromAllHosts(index -> createCommit(admitted, index, 1));
            double initialSyncMillis =
                    runOnAllHosts(host -> clients.get(host).sync().thenApply(Directory::getSize));
            Directory current = operator.sync().join();
            double syncMillis = runOnAllHosts(host -> syncRepeatedly(clients.get(host), current, SAMPLE_COUNT));
            double singleCommitMillis = measureMillis(
                    () -> IntStream.range(0, SAMPLE_COUNT).forEach(sample -> commitOnce(current, 2 + sample)));

            int leader = replicas.findLeader();
            replicas.getReplica(leader).close();
            double failoverMillis = measureMillis(() -> commitOnce(current, 2 + SAMPLE_COUNT));
            return new Report(
                    keys.size(),
                    clients.size(),
                    federation.replicas().size(),
                    admitMillis,
                    bindMillis,
                    commitMillis,
                    initialSyncMillis,
                    1000.0 * SAMPLE_COUNT * clients.size() / syncMillis,
                    singleCommitMillis / SAMPLE_COUNT,
                    failoverMillis,
                    restartReplica(replicas, leader, current));
        }
    }

    /** Returns the time from the start until the replica serves a read. */
    private static double restartReplica(LocalReplicas replicas, int index, Directory known) throws IOException {
        try (RemoteLogClient client = RemoteLogClient.createForOperator(
                replicas.getFederationWith(index), replicas.federationKey, Environment.SYSTEM)) {
            long startNanos = System.nanoTime();
            replicas.restartReplica(index);
            client.sync(known).join();
            return (System.nanoTime() - startNanos) / 1e6;
        }
    }

    private IntStream getNetworks(int host) {
        return IntStream.iterate(host, index -> index < keys.size(), index -> index + identities.size());
    }

    private HostRecord getHost(int host) {
        return new HostRecord(
                new Address("127.0.0.1", 1 + host), identities.get(host).getFingerprint());
    }

    private Command createCommit(Directory directory, int index, int epoch) {
        return Commands.commit(directory, index + 1, keys.get(index), epoch, keys.size(), new byte[32]);
    }

    private void commitOnce(Directory directory, int epoch) {
        clients.get(0).appendAll(List.of(createCommit(directory, 0, epoch))).join();
    }

    private static CompletableFuture<?> syncRepeatedly(RemoteLogClient client, Directory known, int count) {
        return count == 0
                ? CompletableFuture.completedFuture(null)
                : client.sync(known).thenCompose(synced -> syncRepeatedly(client, synced, count - 1));
    }

    private double appendFromAllHosts(IntFunction<Command> createCommand) {
        List<Command> commands = IntStream.range(0, keys.size())
                .parallel()
                .mapToObj(createCommand)
                .toList();
        return runOnAllHosts(host -> clients.get(host)
                .appendAll(getNetworks(host).mapToObj(commands::get).toList()));
    }

    private double runOnAllHosts(IntFunction<CompletableFuture<?>> start) {
        return measureMillis(() -> CompletableFuture.allOf(
                        IntStream.range(0, clients.size()).mapToObj(start).toArray(CompletableFuture<?>[]::new))
                .join());
    }

    private static double measureMillis(Runnable phase) {
        long startNanos = System.nanoTime();
        phase.run();
        return (System.nanoTime() - startNanos) / 1e6;
    }

    @Override
    public void close() {
        clients.forEach(RemoteLogClient::close);
    }
}
