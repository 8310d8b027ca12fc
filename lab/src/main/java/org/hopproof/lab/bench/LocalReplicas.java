package org.hopproof.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;

/** The replicas of a new federation in this process, with real disks and TLS. Not thread-safe. */
final class LocalReplicas implements AutoCloseable {
    final SigningKey federationKey = SigningKey.generate();
    final Federation federation;

    private final List<ReplicaConfig> configs = new ArrayList<>();
    private final List<LogReplica> replicas = new ArrayList<>();

    LocalReplicas(Path directory, int replicaCount) throws IOException {
        List<HostRecord> records = new ArrayList<>();
        Path federationFile = directory.resolve("federation.toml");
        try (PortBlock ports = PortBlock.reserve(replicaCount)) {
            for (int index = 0; index < replicaCount; index++) {
                ReplicaConfig config = new ReplicaConfig(
                        new Address("127.0.0.1", ports.takePort()),
                        federationFile,
                        directory.resolve(index + ".pem"),
                        directory.resolve("data-" + index));
                Identity identity = Identity.generate();
                identity.save(config.identityFile());
                configs.add(config);
                records.add(new HostRecord(config.listen(), identity.getFingerprint()));
            }
        }
        federation = Federation.of(federationKey.getPublicKey(), records);
        federation.save(federationFile);
        for (ReplicaConfig config : configs) {
            LogReplica.bootstrap(config);
            replicas.add(startReplica(config));
        }
    }

    private static LogReplica startReplica(ReplicaConfig config) throws IOException {
        return LogReplica.start(
                config, Environment.SYSTEM, config.dataDirectory().resolveSibling("run"));
    }

    /** Returns the federation file of a client that knows only one replica. */
    Federation getFederationWith(int index) {
        return Federation.of(
                federation.publicKey(), List.of(federation.replicas().get(index)));
    }

    Path getDataDirectory(int index) {
        return configs.get(index).dataDirectory();
    }

    LogReplica getReplica(int index) {
        return replicas.get(index);
    }

    /** Returns the leader's index, or 0 during an election. */
    int findLeader() {
        return IntStream.range(0, replicas.size())
                .filter(index -> replicas.get(index).isLeader())
                .findFirst()
                .orElse(0);
    }

    /** The replica must be closed. */
    void restartReplica(int index) throws IOException {
        replicas.set(index, startReplica(configs.get(index)));
    }

    @Override
    public void close() {
        replicas.forEach(LogReplica::close);
    }
}
