package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Json;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds 0.2.0 from the repository's history, starts a federation with it, and upgrades one process at a time. */
@Timeout(900)
@Execution(ExecutionMode.CONCURRENT)
class MixedVersionTest {
    private static final String RELEASED_COMMIT = "d5cba5a";
    private static final int HOST_COUNT = 3;
    private static final int STEP_COUNT = 9;
    private static final int[] NONE = {};

    /** One network of each host. Each verifies, and is a provider of every origin. */
    private static final int[] TRANSITS = {1, 2, 3};

    /** Each step uses one new origin of each host, so that no verifier has its answers cached. */
    private static final int[] ORIGINS =
            IntStream.range(100, 100 + STEP_COUNT * HOST_COUNT).toArray();

    private static Path releaseDirectory;

    @BeforeAll
    @Timeout(900)
    static void buildRelease(@TempDir Path directory) throws Exception {
        releaseDirectory = directory;
        Path archive = directory.resolve("source.tar");
        runProcess("git", "-C", "..", "archive", "--output", archive, RELEASED_COMMIT);
        runProcess("tar", "-xf", archive, "-C", directory);
        runProcess(directory.resolve("hopproof"), "--help");
    }

    private static void runProcess(Object... command) throws IOException, InterruptedException {
        Path outputFile = releaseDirectory.resolve("output.txt");
        int status = new ProcessBuilder(Stream.of(command).map(String::valueOf).toList())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start()
                .waitFor();
        assertThat(status)
                .as("%s: %s", List.of(command), Files.readString(outputFile))
                .isZero();
    }

    /** Between them, the orders pair every kind of process of each version with every kind of the other version. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "host-0 host-1 host-2 relay-0 relay-1 log-0 log-1 log-2",
                "log-2 log-1 log-0 relay-1 host-2 relay-0 host-1 host-0"
            })
    void verdictsStayDecidedAfterEachUpgrade(String order, @TempDir Path directory) throws Exception {
        Path policyFile = directory.resolve("policies.jsonl");
        Path labDirectory = directory.resolve("lab");
        List<Policy> policies = new ArrayList<>();
        IntStream.of(TRANSITS).forEach(asn -> policies.add(new Policy(asn, NONE, NONE, ORIGINS)));
        IntStream.of(ORIGINS).forEach(asn -> policies.add(new Policy(asn, TRANSITS, NONE, NONE)));
        TopologyFiles.writePolicies(new Topology(policies), policyFile);
        List<Object> command =
                new ArrayList<>(List.of(releaseDirectory.resolve("hopproof"), "lab", "up", "--lab", labDirectory));
        command.addAll(List.of("--policies", policyFile, "--hosts", HOST_COUNT, "--standbys", 1));
        command.addAll(List.of("--host-setting", "warm_up_seconds=0", "--host-setting", "threads=2"));
        LabOptions.createLightweight().jvmOptions.forEach(option -> command.add("--jvm-option=" + option));
        runProcess(command.toArray());
        Lab lab = Lab.open(labDirectory);
        try {
            int step = 0;
            String firstHost = order.substring(order.indexOf("host-")).split(" ", -1)[0];
            String releaseClassPath = "";
            checkVerdicts(lab, step++);
            for (String name : order.split(" ", -1)) {
                releaseClassPath = upgradeProcess(lab, name);
                if (name.equals(firstHost)) {
                    checkCustomerChangeIsRefused(lab, name);
                    checkSealingIsRefused(lab, name);
                    changeEnforcement(createClient(lab, findOrigin(lab, name, 0), 0));
                }
                checkVerdicts(lab, step++);
            }
            int asn = findOrigin(lab, firstHost, 0);
            awaitEnforcementChange(createClient(lab, asn, 1));
            checkSealingSurvivesOldStandby(lab, asn, releaseClassPath);
        } finally {
            lab.stop();
        }
    }

    /** Returns the class path of the release. */
    private static String upgradeProcess(Lab lab, String name) throws IOException {
        String oldClassPath = restartWithClassPath(lab, name, new LabOptions().classPath);
        assertThat(oldClassPath).contains(releaseDirectory.getFileName().toString());
        try (Lab upgraded = Lab.open(lab.getDirectory())) {
            upgraded.awaitAllReady(line -> {});
        }
        return oldClassPath;
    }

    /** Returns the previous class path, without waiting for the process to be ready. */
    private static String restartWithClassPath(Lab lab, String name, String classPath) throws IOException {
        Path manifestFile = lab.getDirectory().resolve("control/lab.json");
        JsonNode manifest = Json.MAPPER.readTree(manifestFile.toFile());
        String oldClassPath = "";
        for (JsonNode launch : manifest.required("launches")) {
            if (launch.required("name").asText().equals(name)) {
                // The command ends with the class path and the main class.
                ArrayNode command = (ArrayNode) launch.required("java_command");
                oldClassPath = command.get(command.size() - 2).asText();
                command.set(command.size() - 2, classPath);
            }
        }
        Json.MAPPER.writeValue(manifestFile.toFile(), manifest);
        try (Lab reopened = Lab.open(lab.getDirectory())) {
            reopened.startProcess(name);
        }
        return oldClassPath;
    }

    private static int findOrigin(Lab lab, String hostName, int hostIndex) {
        return IntStream.of(ORIGINS)
                .filter(origin -> lab.getHostNames(origin).indexOf(hostName) == hostIndex)
                .findFirst()
                .orElseThrow();
    }

    private static ApiClient createClient(Lab lab, int asn, int hostIndex) {
        return new ApiClient(lab.getHost(asn).createOperatorProfiles(asn).get(hostIndex));
    }

    private static boolean isSealingEnabled(ApiClient client) throws IOException {
        return client.get("status", JsonNode.class)
                .requiredAt("/sealing/enabled")
                .asBoolean();
    }

    /** The next commit of the 0.2.0 host would drop the setting, whether that host is the standby or the committer. */
    private static void checkSealingIsRefused(Lab lab, String onlyUpgradedHost) throws IOException {
        for (int hostIndex = 0; hostIndex < 2; hostIndex++) {
            ApiClient client = createClient(lab, findOrigin(lab, onlyUpgradedHost, hostIndex), hostIndex);
            int epoch = client.getNetworkStatus().epoch();
            assertThatThrownBy(() -> client.post("sealing/enable", Map.of(), JsonNode.class))
                    .hasMessageContaining("version 0.2.0, which would drop the sealing setting. Nothing has changed");
            assertThat(client.getNetworkStatus().epoch()).isEqualTo(epoch);
            assertThat(isSealingEnabled(client)).isFalse();
        }
    }

    /** A standby of 0.2.0 with an empty disk fetches its networks as a new standby does. */
    private static void checkSealingSurvivesOldStandby(Lab lab, int asn, String releaseClassPath) throws IOException {
        ApiClient committer = createClient(lab, asn, 0);
        committer.post("sealing/enable", Map.of(), JsonNode.class);
        String standbyName = lab.getHostNames(asn).get(1);
        lab.kill(standbyName);
        FileTrees.delete(lab.getDataDirectory(standbyName));
        restartWithClassPath(lab, standbyName, releaseClassPath);
        Polling.waitUntil(
                standbyName + " to log the refusal",
                Duration.ofSeconds(60),
                () -> Files.readString(lab.getOutputFile(standbyName))
                        .contains("AS" + asn + " has sealing enabled, which version 0.2.0 would drop"));
        upgradeProcess(lab, standbyName);
        ApiClient standby = createClient(lab, asn, 1);
        int epoch = standby.changePolicy(new PolicyChange().add(PolicyList.PROVIDERS, 3));
        for (ApiClient client : List.of(committer, standby)) {
            Polling.waitUntil(
                    "epoch " + epoch + " of AS" + asn,
                    Duration.ofSeconds(30),
                    () -> client.getNetworkStatus().epoch() >= epoch);
            assertThat(isSealingEnabled(client)).isTrue();
        }
    }

    private static void changeEnforcement(ApiClient client) throws IOException {
        client.post("enforcement/exemptions", Map.of("origin", 64500, "comment", "upgrade"), JsonNode.class);
        JsonNode report =
                client.send(HttpMethod.PUT, "enforcement/limit", Map.of("max_unrouted_prefixes", 7), JsonNode.class);
        assertThat(report.required("replicated").asBoolean()).isFalse();
    }

    private static void awaitEnforcementChange(ApiClient client) throws IOException {
        Polling.waitUntil("the enforcement settings on the upgraded standby", Duration.ofSeconds(30), () -> {
            JsonNode report = client.get("enforcement", JsonNode.class);
            return report.required("max_unrouted_prefixes").asInt() == 7
                    && report.at("/exemptions/0/comment").asText().equals("upgrade");
        });
    }

    /** A committer of 0.2.0 cannot order a standby's change of customers, and a takeover would show it in the log. */
    private static void checkCustomerChangeIsRefused(Lab lab, String onlyUpgradedHost) throws IOException {
        ApiClient standby = createClient(lab, findOrigin(lab, onlyUpgradedHost, 1), 1);
        assertThatThrownBy(() -> standby.changePolicy(new PolicyChange().add(PolicyList.CUSTOMERS, 9999)))
                .hasMessageContaining("runs version 0.2.0");
        assertThat(standby.getPolicy().customers()).isEmpty();
    }

    /** Has each host verify a route and a leak of each host's origin, and then a policy change of that origin. */
    private static void checkVerdicts(Lab lab, int step) throws IOException {
        Path policyFile = Files.writeString(
                lab.getDirectory().resolveSibling("policy.toml"), "providers = [1, 2]\npeers = []\ncustomers = []\n");
        int[] origins = IntStream.of(ORIGINS)
                .skip((long) step * HOST_COUNT)
                .limit(HOST_COUNT)
                .toArray();
        for (int origin : origins) {
            for (int verifier : TRANSITS) {
                awaitVerdict(lab, verifier, String.valueOf(origin), "valid");
                awaitVerdict(lab, verifier, origin + " " + (verifier % HOST_COUNT + 1), "invalid");
            }
            CommandOutput change = runCommand(lab, origin, "policy set " + policyFile);
            assertThat(change.status()).as(change.err()).isZero();
        }
        for (int origin : origins) {
            for (int verifier : TRANSITS) {
                Polling.waitUntil(
                        "AS" + verifier + " to cite epoch 2 of AS" + origin,
                        Duration.ofSeconds(30),
                        () -> runCommand(lab, verifier, "verify --json " + origin + " " + (verifier % 2 + 1))
                                .out()
                                .contains("\"epoch\":2"));
            }
        }
    }

    /** A JVM without warm-up may miss a deadline, which this test does not measure. Any wrong verdict fails at once. */
    private static void awaitVerdict(Lab lab, int verifier, String path, String expected) throws IOException {
        Polling.waitUntil(expected + " for " + path + " at AS" + verifier, Duration.ofSeconds(15), () -> {
            CommandOutput output = runCommand(lab, verifier, "verify --json " + path);
            String verdict = Json.MAPPER.readTree(output.out()).path("verdict").asText();
            assertThat(verdict).as("%s", output).isIn(expected, "unknown");
            return verdict.equals(expected);
        });
    }

    private static CommandOutput runCommand(Lab lab, int asn, String command) {
        return CommandOutput.runCommand(
                (Object[]) (command + " --as " + asn + " --lab " + lab.getDirectory()).split(" "));
    }
}
