package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A log of one replica and the host {@code first} of AS64500, with the provider AS64501. Tests use only an operator's
 * commands, the daemons' directories and the network. A daemon is named like its directory.
 */
@Timeout(300)
abstract class OperatorTestBase {
    static final Duration TIMEOUT = Duration.ofMinutes(1);
    static final String LOG = "log";

    private final Map<String, AutoCloseable> daemons = new HashMap<>();
    private PortBlock ports;

    @TempDir
    Path root;

    DelayingProxy proxy;

    @BeforeEach
    void startFirstHost() throws Exception {
        ports = PortBlock.reserve(30);
        int proxyPort = ports.takePort();
        int replicaPort = ports.takePort();
        proxy = new DelayingProxy(proxyPort, replicaPort);
        run("log init --directory @log --address 127.0.0.1:" + proxyPort + " --listen 127.0.0.1:" + replicaPort);
        run("federation create --directory @log @log/replica.json");
        run("log bootstrap --config @log/log.toml");
        startDaemon(LOG);
        run("federation list-asns --federation @log/federation.toml 64496-64511 100000-100255");
        addMember("first", 64500, "64501");
    }

    @AfterEach
    void stopAll() throws Exception {
        stopDaemons(daemons.keySet().toArray(String[]::new));
        proxy.close();
        ports.close();
    }

    String takeAddress() {
        return "127.0.0.1:" + ports.takePort();
    }

    String takeListenOptions() {
        return " --peer-listen " + takeAddress() + " --stream-listen " + takeAddress() + " --http-listen "
                + takeAddress();
    }

    /** An argument that begins with {@code @} is a path under the test's directory. */
    CommandOutput tryRun(String command) {
        return CommandOutput.runCommand(Stream.of(command.split(" "))
                .map(word -> word.startsWith("@") ? root.resolve(word.substring(1)) : word)
                .toArray());
    }

    String run(String command) {
        CommandOutput output = tryRun(command);
        assertThat(output.status())
                .as(command + ": " + output.out() + output.err())
                .isZero();
        return output.out() + output.err();
    }

    CommandOutput tryRunAt(String host, String command) {
        return tryRun(command + " --profile @" + host + "/operator.toml");
    }

    String runAt(String host, String command) {
        return run(command + " --profile @" + host + "/operator.toml");
    }

    /** Runs {@code command} on a thread of its own. */
    CompletableFuture<CommandOutput> submitAt(String host, String command) {
        return CompletableFuture.supplyAsync(() -> tryRunAt(host, command), task -> new Thread(task).start());
    }

    JsonNode readJson(String host, String command) throws IOException {
        CommandOutput output = tryRunAt(host, command + " --json");
        assertThat(output.out()).as(output.err()).isNotBlank();
        return Json.MAPPER.readTree(output.out());
    }

    String readTokens(String host) {
        return runAt(host, "tokens export --format json");
    }

    void addMember(String host, int asn, String providers) throws IOException {
        run("init --as " + asn + " --federation @log/federation.toml --directory @" + host + takeListenOptions());
        run("federation admit --federation @log/federation.toml @" + host + "/admission.json");
        startDaemon(host);
        waitForState(host, "no_policy");
        runAt(host, "policy set --providers " + providers + " --peers none --customers none");
    }

    /** Returns the address that names the standby. */
    String addStandby(String existingHost, String standby) throws IOException {
        String address = takeAddress();
        run("standby add --config @" + existingHost + "/node.toml --output @" + standby + ".invitation --address "
                + address);
        run("standby join --input @" + standby + ".invitation --directory @" + standby + takeListenOptions());
        startHosts(standby);
        return address;
    }

    void startDaemon(String name) throws IOException {
        if (name.equals(LOG)) {
            ReplicaConfig config = ReplicaConfig.load(root.resolve("log/log.toml"));
            daemons.put(name, LogReplica.start(config, Environment.SYSTEM, root.resolve("run")));
            return;
        }
        NodeConfig config = NodeConfig.load(root.resolve(name + "/node.toml"));
        config.threads = 1;
        config.warmUpSeconds = 0;
        daemons.put(name, NodeDaemon.start(config, Environment.SYSTEM));
    }

    /** Starts each host once the one before it is ready. */
    void startHosts(String... hosts) throws IOException {
        for (String host : hosts) {
            startDaemon(host);
            waitForState(host, "ready");
            Polling.waitUntil(
                    host + " to be healthy",
                    TIMEOUT,
                    () -> tryRunAt(host, "status").status() == 0);
        }
    }

    void stopDaemons(String... names) throws Exception {
        for (String name : names) {
            daemons.remove(name).close();
        }
    }

    void waitForState(String host, String state) throws IOException {
        List<String> outputs = new ArrayList<>(List.of(""));
        try {
            Polling.waitUntil("the state " + state + " at " + host, TIMEOUT, () -> {
                CommandOutput output = tryRunAt(host, "status --json");
                outputs.set(0, output.out() + output.err());
                return Json.MAPPER.readTree(output.out()).path("state").asText().equals(state);
            });
        } catch (IOException e) {
            throw new AssertionError(outputs.get(0), e);
        }
    }

    /** Copies the data directory of the running daemon {@code name}, which it restarts. */
    void saveDisk(String name) throws Exception {
        stopDaemons(name);
        FileTrees.copySecret(root.resolve(name + "/data"), root.resolve(name + ".disk"));
        if (name.equals(LOG)) {
            startDaemon(name);
        } else {
            startHosts(name);
        }
    }

    void restoreDisk(String name) throws IOException {
        FileTrees.delete(root.resolve(name + "/data"));
        FileTrees.copySecret(root.resolve(name + ".disk"), root.resolve(name + "/data"));
    }

    /** Stops all daemons, and starts the log by a forced recovery from its saved disk. */
    void rollBackLog() throws Exception {
        stopDaemons(daemons.keySet().toArray(String[]::new));
        restoreDisk(LOG);
        run("log force-recovery --config @log/log.toml --key @log/federation.key --accept-data-loss");
        startDaemon(LOG);
    }

    /** Stops {@code host} while the write of {@code command} is delayed on its way to the log, so the command fails. */
    void interruptChange(String host, String command) throws Exception {
        CompletableFuture<Void> delayedWrite = proxy.delayWrites();
        CompletableFuture<CommandOutput> change = submitAt(host, command);
        delayedWrite.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        stopDaemons(host);
        proxy.forwardNewWrites();
        assertThat(change.join().status()).isOne();
    }

    void saveBackup(String host) throws IOException {
        Files.writeString(root.resolve("passphrase"), "a passphrase of the operator's choice");
        run("backup --config @" + host + "/node.toml --output @backup --passphrase-file @passphrase");
    }

    /** Replaces the whole directory of the stopped {@code host} by the backup, as on a new machine with its address. */
    void restoreBackup(String host) throws IOException {
        FileTrees.delete(root.resolve(host));
        run("restore --config @" + host + "/node.toml --input @backup --passphrase-file @passphrase");
    }

    /** {@code providers} and {@code customers} are JSON lists without spaces. */
    void assertPolicy(String host, String providers, String customers) throws IOException {
        JsonNode policy = readJson(host, "policy show");
        assertThat(policy.get("providers") + " " + policy.get("customers"))
                .as("providers and customers at " + host)
                .isEqualTo(providers + " " + customers);
    }
}
