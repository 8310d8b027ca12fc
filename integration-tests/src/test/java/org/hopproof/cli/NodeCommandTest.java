package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.hopproof.cli.log.SetupFiles;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.http.api.ApiClient;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.lab.topology.Topology;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.relay.RelayConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class NodeCommandTest {
    private static final String RELAY_NAME = "relay-0";
    private static final Address FREE_PORT = new Address("127.0.0.1", 0);

    @TempDir
    private Path directory;

    private Path createNodeFiles(int replicaPort) throws IOException {
        NodeConfig config = new NodeConfig();
        config.peerListen = FREE_PORT;
        config.streamListen = FREE_PORT;
        config.http = HttpSettings.of(FREE_PORT);
        config.threads = 1;
        config.warmUpSeconds = 0;
        Provisioning.provisionHost(directory, List.of(new Policy(64500, new int[0], new int[0], new int[0])));
        Identity.generate().save(HostFiles.of(directory).getIdentityFile());
        HostRecord replica = new HostRecord(
                new Address("127.0.0.1", replicaPort), Identity.generate().getFingerprint());
        Federation.of(new InMemoryLog().getFederation().publicKey(), List.of(replica))
                .save(directory.resolve(config.federationFile));
        Path configFile = directory.resolve("node.toml");
        config.save(configFile);
        return configFile;
    }

    @Test
    void exitsWithZeroOnSigtermAndLeavesNoTemporaryFile() throws Exception {
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
        Path outputFile = directory.resolve("node.log");
        try (ServerSocket silentReplica = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Process node = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djava.io.tmpdir=" + temporaryDirectory,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "node",
                            "--config=" + createNodeFiles(silentReplica.getLocalPort()))
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile())
                    .start();
            try {
                Polling.waitUntil(
                        "the node's listeners",
                        Duration.ofMinutes(2),
                        () -> !node.isAlive() || Files.readString(outputFile).contains("listening"));
                node.destroy();
                assertThat(node.waitFor()).as(Files.readString(outputFile)).isZero();
            } finally {
                node.destroyForcibly();
            }
        }
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    @Test
    void isUnhealthyAfterItsOnlyConfiguredRelayMovesUntilTheAddressIsUpdated() throws Exception {
        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        options.hostCount = 1;
        try (PortBlock ports = PortBlock.reserve(1);
                Lab lab = Lab.createTemporary(
                        new Topology(List.of(new Policy(1, new int[0], new int[0], new int[0]))), options)) {
            Path relayFile = lab.getDataDirectory(RELAY_NAME).resolveSibling("relay.toml");
            RelayConfig relay = RelayConfig.load(relayFile);
            Address oldAddress = relay.listen;
            restartNode(lab, oldAddress, "hopproof_connected_relays 1", 200);

            relay.listen = new Address("127.0.0.1", ports.takePort());
            relay.save(relayFile);
            lab.startProcess(RELAY_NAME);
            listRelay(lab, relay.listen, Identity.load(relayFile.resolveSibling(relay.identityFile)));
            restartNode(lab, oldAddress, "no relay is connected", 503);
            assertThat(readStatus(lab)).contains("hopproof_connected_relays 0");

            restartNode(lab, relay.listen, "hopproof_connected_relays 1", 200);
        }
    }

    private void listRelay(Lab lab, Address address, Identity identity) throws IOException {
        Path recordFile = directory.resolve("relay.json");
        SetupFiles.saveRelay(recordFile, new HostRecord(address, identity.getFingerprint()));
        CommandOutput output = CommandOutput.runCommand(
                "federation",
                "add-relay",
                "--federation",
                lab.getFederationFile(),
                "--key",
                lab.getFederationKeyFile(),
                recordFile);
        assertThat(output.status()).as(output.err()).isZero();
    }

    /** Pins {@code relay}, and waits for {@code expectedText} in the problems or metrics and for the status of /health. */
    private static void restartNode(Lab lab, Address relay, String expectedText, int expectedHealthStatus)
            throws IOException {
        String hostName = lab.getHostName(1);
        Path configFile = lab.getDataDirectory(hostName).resolveSibling("node.toml");
        NodeConfig config = NodeConfig.load(configFile);
        config.relays = List.of(relay);
        config.save(configFile);
        lab.startProcess(hostName);
        URL healthUrl = URI.create("http://" + config.http.listen() + "/health").toURL();
        Polling.waitUntil(
                expectedText + " and the health status " + expectedHealthStatus, Duration.ofMinutes(1), () -> {
                    try {
                        return readStatus(lab).contains(expectedText)
                                && ((HttpURLConnection) healthUrl.openConnection()).getResponseCode()
                                        == expectedHealthStatus;
                    } catch (IOException starting) {
                        return false;
                    }
                });
    }

    private static String readStatus(Lab lab) throws IOException {
        ApiClient client = new ApiClient(lab.getProfile(1));
        try (BufferedReader metrics = client.openLines("/metrics")) {
            return client.getHostStatus().problems() + metrics.lines().collect(Collectors.joining("\n"));
        }
    }
}
