package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands against a real log and real nodes of AS64500. */
@Timeout(300)
class StandbyCommandsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    @TempDir
    private Path root;

    private PortBlock ports;
    private NodeDaemon first;

    @BeforeEach
    void startFirstHost() throws IOException {
        ports = PortBlock.reserve(20);
        resources.push(ports);
        run("log init --directory @log --address " + takeAddress());
        run("federation create --directory @log @log/replica.json");
        run("log bootstrap --config @log/log.toml");
        resources.push(LogReplica.start(
                ReplicaConfig.load(root.resolve("log/log.toml")), Environment.SYSTEM, root.resolve("run")));
        run("federation list-asns --federation @log/federation.toml 64496-64511");
        run("init --as 64500 --federation @log/federation.toml --directory @first" + takeListenOptions());
        run("federation admit --federation @log/federation.toml @first/admission.json");
        NodeConfig config = NodeConfig.load(root.resolve("first/node.toml"));
        config.threads = 1;
        config.warmUpSeconds = 0;
        config.save(root.resolve("first/node.toml"));
        first = startNode("first");
        run("policy set --profile @first/operator.toml --providers 64501 --peers none --customers none");
    }

    @AfterEach
    void stopAll() throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }

    private String takeAddress() {
        return "127.0.0.1:" + ports.takePort();
    }

    private String takeListenOptions() {
        return " --peer-listen " + takeAddress() + " --stream-listen " + takeAddress() + " --http-listen "
                + takeAddress();
    }

    /** An argument that begins with {@code @} is a path under the test's directory. */
    private CommandOutput tryRun(String command) {
        return CommandOutput.runCommand(Stream.of(command.split(" "))
                .map(word -> word.startsWith("@") ? root.resolve(word.substring(1)) : word)
                .toArray());
    }

    private String run(String command) {
        CommandOutput output = tryRun(command);
        assertThat(output.status()).as(output.out() + output.err()).isZero();
        return output.out() + output.err();
    }

    private NodeDaemon startNode(String name) throws IOException {
        NodeDaemon node = NodeDaemon.start(NodeConfig.load(root.resolve(name + "/node.toml")), Environment.SYSTEM);
        resources.push(node);
        node.whenReady().join();
        return node;
    }

    private JsonNode readStatus(String name) throws IOException {
        return Json.MAPPER.readTree(
                tryRun("status --json --profile @" + name + "/operator.toml").out());
    }

    @Test
    void addsUsesAndRemovesAStandby() throws IOException {
        String firstAddress = takeAddress();
        String secondAddress = takeAddress();
        String add = "standby add --config @first/node.toml --output @invitation --address " + secondAddress;
        assertThat(tryRun(add).err()).contains("give --local-address");
        run(add + " --local-address " + firstAddress);
        run("standby join --input @invitation --directory @second" + takeListenOptions());
        startNode("second");
        for (String name : new String[] {"first", "second"}) {
            Polling.waitUntil("both hosts to be current", TIMEOUT, () -> {
                String status =
                        tryRun("status --profile @" + name + "/operator.toml").out();
                return status.contains(firstAddress)
                        && status.contains(secondAddress)
                        && !status.contains("unreachable")
                        && !status.contains("behind");
            });
        }
        assertThat(run("policy add --profile @second/operator.toml --provider 64502"))
                .contains("epoch 2")
                .doesNotContain("not replicated");
        assertThat(run("policy show --profile @first/operator.toml")).contains("64502");

        first.close();
        assertThat(run("policy add --profile @second/operator.toml --provider 64503"))
                .contains("epoch 3", "not replicated");
        assertThat(run("budget block --profile @second/operator.toml 64510")).contains("not replicated");
        FileTrees.delete(root.resolve("first/data"));
        startNode("first");
        assertThat(run("policy show --profile @first/operator.toml")).contains("64503");
        assertThat(run("budget show --profile @first/operator.toml")).contains("AS64510");

        run("standby remove --config @second/node.toml --address " + firstAddress);
        Polling.waitUntil("the removed host to say so", TIMEOUT, () -> {
            CommandOutput status = tryRun("status --profile @first/operator.toml");
            return status.status() == 1 && (status.out() + status.err()).contains("runs on another host");
        });
        assertThat(run("status --profile @second/operator.toml")).doesNotContain(firstAddress);
    }

    @Test
    void originalSaysMovedOnceARestoredCopyHasStartedElsewhere() throws IOException {
        run("backup --config @first/node.toml --output @backup");
        run("restore --config @copy/node.toml --input @backup --passphrase-file @first/backup.passphrase");
        NodeConfig config = NodeConfig.load(root.resolve("copy/node.toml"));
        config.peerListen = Address.parse(takeAddress());
        config.streamListen = Address.parse(takeAddress());
        config.http = HttpSettings.of(Address.parse(takeAddress()));
        config.save(root.resolve("copy/node.toml"));
        startNode("copy").close();
        Polling.waitUntil(
                "the original to say moved",
                TIMEOUT,
                () -> readStatus("first").path("state").asText().equals("moved"));

        first.close();
        startNode("first");
        run("status --wait 60 --profile @first/operator.toml");
    }

    @Test
    void restoresOntoAnEmptyDiskAndSaysWhatIsLeft() throws IOException {
        run("backup --config @first/node.toml --output @backup");
        Files.move(root.resolve("first/backup.passphrase"), root.resolve("passphrase"));
        run("policy add --profile @first/operator.toml --provider 64502");
        first.close();
        FileTrees.delete(root.resolve("first"));

        run("restore --config @first/node.toml --input @backup --passphrase-file @passphrase");
        startNode("first");
        CommandOutput status = tryRun("status --profile @first/operator.toml");
        assertThat(status.status()).isOne();
        assertThat(status.out()).contains("hopproof policy set");
        run("policy set --profile @first/operator.toml --providers 64501,64502 --peers none --customers none");
        run("status --wait 60 --profile @first/operator.toml");
    }
}
