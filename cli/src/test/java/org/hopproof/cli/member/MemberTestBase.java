package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.hopproof.cli.CommandOutput;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.TestAddresses;
import org.hopproof.node.Host;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.States;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a log of one replica and the stopped node {@code first} of an admitted member with a policy. */
@Timeout(300)
abstract class MemberTestBase {
    static final int ASN = (int) 4_200_000_000L;
    static final Policy POLICY = new Policy(ASN, new int[] {64501}, new int[] {64502}, new int[0]);

    private final Map<String, NodeDaemon> nodes = new HashMap<>();
    private LogReplica replica;
    private Path root;

    @BeforeEach
    void initializeMember(@TempDir Path directory) throws IOException {
        root = Files.createDirectory(directory.resolve("member ?#%41"));
        run("log init --directory @log --address " + TestAddresses.reserveAddress());
        run("federation create --directory @log @log/replica.json");
        run("log bootstrap --config @log/log.toml");
        startLog();
        run("federation list-asns --federation @log/federation.toml 64500-64510");
        Files.writeString(getPath("policy.toml"), PolicyFile.format(POLICY));
        runInit("first", "AS4200000000 --policy @policy.toml");
        admitMember("first");
    }

    @AfterEach
    void stopDaemons() throws IOException {
        stopNodes();
        stopLog();
    }

    Path getPath(String name) {
        return root.resolve(name);
    }

    /** An argument that begins with {@code @} is a path under the test's directory. */
    Object[] resolveArguments(String command) {
        return Stream.of(command.split(" "))
                .map(word -> word.startsWith("@") ? root.resolve(word.substring(1)) : word)
                .toArray();
    }

    CommandOutput tryRun(String command) {
        return CommandOutput.runCommand(resolveArguments(command));
    }

    /** Returns the standard output and error. */
    String run(String command) {
        return runWithStatus(0, command);
    }

    String runWithStatus(int expectedStatus, String command) {
        CommandOutput output = tryRun(command);
        assertThat(output.status()).as(command + ": " + output).isEqualTo(expectedStatus);
        return output.out() + output.err();
    }

    static String createListenOptions() throws IOException {
        return " --peer-listen " + TestAddresses.reserveAddress() + " --stream-listen " + TestAddresses.reserveAddress()
                + " --http-listen " + TestAddresses.reserveAddress();
    }

    void runInit(String host, String asn) throws IOException {
        run("init --federation @log/federation.toml --directory @" + host + createListenOptions() + " --as " + asn);
    }

    void admitMember(String host) {
        run("federation admit --federation @log/federation.toml @" + host + "/admission.json");
    }

    void startLog() throws IOException {
        replica = LogReplica.start(ReplicaConfig.load(getPath("log/log.toml")), Environment.SYSTEM, getPath("run"));
    }

    void stopLog() throws IOException {
        if (replica != null) {
            replica.close();
            replica = null;
        }
    }

    /** Returns the prover of {@link #ASN} once it is in {@code state}. */
    Prover startNode(String host, State state) throws IOException {
        Prover prover = launchNode(host).getProvers().findProver(ASN);
        waitForState(prover, state);
        return prover;
    }

    Prover startNode(String host) throws IOException {
        return startNode(host, State.READY);
    }

    Host launchNode(String host) throws IOException {
        NodeConfig config = loadFiles(host).config();
        config.threads = 1;
        config.warmUpSeconds = 0;
        nodes.put(host, NodeDaemon.start(config, Environment.SYSTEM));
        return nodes.get(host).getHost();
    }

    static void waitForState(Prover prover, State state) {
        waitUntil(prover::getStatus, status -> status.state() == state);
    }

    void stopNodes() {
        nodes.values().forEach(NodeDaemon::close);
        nodes.clear();
    }

    NodeFiles loadFiles(String host) throws IOException {
        return NodeFiles.load(getPath(host + "/node.toml"));
    }

    Fingerprint loadFingerprint(String host) throws IOException {
        return loadFiles(host).loadIdentity().getFingerprint();
    }

    String readCredential(String host, Access access) throws IOException {
        return ClientProfile.load(loadFiles(host).getProfileFile(access)).credential();
    }

    void assertProfilesWork(String host, Prover prover) throws IOException {
        for (Access access : Access.values()) {
            ClientProfile profile = ClientProfile.load(loadFiles(host).getProfileFile(access));
            assertThat(prover.authenticate(profile.credential())).isEqualTo(access);
            assertThat(profile.hostFingerprint()).isEqualTo(loadFingerprint(host));
        }
    }

    static List<Fingerprint> listHosts(Prover prover) {
        return States.listHosts(prover.syncNow().join().cached());
    }

    /** Returns the path and the content of each file of {@code host} outside its data directory. */
    Map<Path, String> readFiles(String host) throws IOException {
        Map<Path, String> contents = new TreeMap<>();
        try (Stream<Path> files = Files.list(getPath(host))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(file.getFileName(), Files.readString(file, StandardCharsets.ISO_8859_1));
            }
        }
        return contents;
    }

    void configureLimits(String host, BudgetSettings limits) throws IOException {
        NodeConfig config = loadFiles(host).config();
        config.budget = limits;
        config.save(getPath(host + "/node.toml"));
    }

    /** Gives {@code host} its own ports, so that it can run beside the host that it is a copy of. */
    void changeAddresses(String host) throws IOException {
        NodeConfig config = loadFiles(host).config();
        config.peerListen = TestAddresses.reserveAddress();
        config.streamListen = TestAddresses.reserveAddress();
        config.http = HttpSettings.of(TestAddresses.reserveAddress());
        config.save(getPath(host + "/node.toml"));
    }

    void addStandby(String host) throws IOException {
        run("standby add --config @first/node.toml --address " + host + ".example.net:8475 --output @" + host
                + ".json");
        run("standby join --input @" + host + ".json --directory @" + host + createListenOptions());
    }

    void saveBackup(String options) {
        run("backup --config @first/node.toml --output @backup --replace" + options);
    }

    static String formatRestore(String host) {
        return "restore --config @" + host + "/node.toml --input @backup --passphrase-file @first/backup.passphrase";
    }
}
