package org.hopproof.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.register.LogState;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Identity;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class NodeSupervisorTest {
    private static final int[] NONE = {};

    private final InMemoryLog log = new InMemoryLog();

    private static Verdict verifyRoute(NodeDaemon daemon, ProvisionedNetwork verifier) {
        try (VerifyClient client = new VerifyClient()) {
            ClientProfile profile = daemon.createProfile(verifier.asn(), verifier.routerCredential());
            return client.verify(profile, Update.of(Role.CUSTOMER, 2, 3), false).join().verdict;
        }
    }

    private static NodeConfig createConfig(Path directory) {
        NodeConfig config = NodeConfig.createInDirectory(directory);
        config.peerListen = new Address("127.0.0.1", 0);
        config.streamListen = config.peerListen;
        config.http = HttpSettings.of(config.peerListen);
        config.threads = 1;
        config.warmUpSeconds = 0;
        return config;
    }

    @Test
    void nodeRestartsAfterAForkAndRestoresTheLostChange(@TempDir Path directory) throws IOException {
        List<ProvisionedNetwork> networks = Provisioning.provisionHost(
                directory,
                List.of(
                        new Policy(1, NONE, NONE, new int[] {2}),
                        new Policy(2, new int[] {1}, NONE, new int[] {3}),
                        new Policy(3, NONE, NONE, NONE)));
        log.admit(networks.stream().map(ProvisionedNetwork::admission).toList());
        Identity identity = Identity.generate();
        try (NodeSupervisor supervisor = NodeSupervisor.start(
                () -> NodeDaemon.start(createConfig(directory), identity, log, Environment.SYSTEM))) {
            NodeDaemon first = supervisor.getDaemon();
            first.whenReady().join();
            LogState earlier = log.getState();
            first.getHost()
                    .findNode(3)
                    .getProver()
                    .setPolicy(new Policy(3, new int[] {2}, NONE, NONE))
                    .join();
            log.rollBack(earlier);

            waitUntil(() -> supervisor.getDaemon() != first);
            supervisor.getDaemon().whenReady().join();
            waitUntil(() -> verifyRoute(supervisor.getDaemon(), networks.get(0)) == Verdict.VALID);
            assertThat(log.getDirectory().getEpoch(log.getDirectory().findIndex(3)))
                    .isEqualTo(2);
        }
    }

    @Test
    void nodeOnAnEmptyDiskDoesNotDenyAValidCredentialBeforeItsFirstSync(@TempDir Path directory) throws IOException {
        ProvisionedNetwork network = Provisioning.provisionHost(directory, List.of(new Policy(1, NONE, NONE, NONE)))
                .get(0);
        log.admit(List.of(network.admission()));
        Identity identity = Identity.generate();
        NodeConfig config = createConfig(directory);
        config.dataDirectory = "data";
        try (NodeDaemon daemon = NodeDaemon.start(config, identity, log, Environment.SYSTEM)) {
            daemon.whenReady().join();
        }
        FileTrees.delete(directory.resolve("data"));
        log.setAvailable(false);
        try (NodeDaemon daemon = NodeDaemon.start(config, identity, log, Environment.SYSTEM);
                VerifyClient client = new VerifyClient()) {
            ClientProfile profile = daemon.createProfile(1, network.routerCredential());
            assertThatThrownBy(client.openSession(profile)::join).hasMessageContaining("is starting");

            log.setAvailable(true);
            daemon.whenReady().join();
            client.openSession(profile).join();
        }
    }
}
