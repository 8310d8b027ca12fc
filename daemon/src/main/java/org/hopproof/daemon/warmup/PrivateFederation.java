package org.hopproof.daemon.warmup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Identity;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;

/**
 * A complete federation inside this process: one daemon with new keys on free loopback ports, an {@link InMemoryLog}
 * and a temporary data directory. It shares nothing with any other daemon. Thread-safe.
 */
public final class PrivateFederation implements Closeable {
    static final int MIN_THREAD_COUNT = 2;

    private static final Address ANY_PORT = new Address("127.0.0.1", 0);
    private static final int FIRST_NON_MEMBER_ASN = 2_000_000_000;

    private final InMemoryLog log = new InMemoryLog();
    private final Path directory;
    private final List<ProvisionedNetwork> networks;
    private final NodeDaemon daemon;

    /** Starts a member for each policy; see {@link NodeDaemon#whenReady}. Non-members only make the trees deeper. */
    public PrivateFederation(List<Policy> policies, int nonMemberCount, Environment environment) throws IOException {
        this(policies, nonMemberCount, MIN_THREAD_COUNT, environment);
    }

    PrivateFederation(List<Policy> policies, int nonMemberCount, int threadCount, Environment environment)
            throws IOException {
        directory = Files.createTempDirectory("hopproof-private-");
        try {
            networks = Provisioning.provisionHost(directory, policies, true);
            log.listAsns(IntStream.range(FIRST_NON_MEMBER_ASN, FIRST_NON_MEMBER_ASN + nonMemberCount)
                    .toArray());
            log.admit(networks.stream().map(ProvisionedNetwork::admission).toList());
            NodeConfig config = NodeConfig.createInDirectory(directory);
            config.peerListen = ANY_PORT;
            config.streamListen = ANY_PORT;
            config.http = HttpSettings.of(ANY_PORT);
            config.threads = threadCount;
            config.warmUpSeconds = 0;
            daemon = NodeDaemon.start(config, Identity.generate(), log, environment);
        } catch (IOException | RuntimeException e) {
            FileTrees.delete(directory);
            throw e;
        }
    }

    public NodeDaemon getDaemon() {
        return daemon;
    }

    public Path getDataDirectory() {
        return directory;
    }

    public InMemoryLog getLog() {
        return log;
    }

    /** Returns the members in the order of the policies. */
    public List<ProvisionedNetwork> getNetworks() {
        return networks;
    }

    /** Returns the members' profiles, with operator credentials, in the order of the policies. */
    public List<ClientProfile> getProfiles() {
        return networks.stream()
                .map(network -> daemon.createProfile(network.asn(), network.operatorCredential()))
                .toList();
    }

    @Override
    public void close() throws IOException {
        daemon.close();
        FileTrees.delete(directory);
    }
}
