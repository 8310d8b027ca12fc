package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.net.Json;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Builds a release from the repository's history, and starts federations with it whose processes can be upgraded. */
@Timeout(900)
@Execution(ExecutionMode.CONCURRENT)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class UpgradeTestBase {
    /** Between them, the two orders pair every kind of process of each version with every kind of the other version. */
    static final String HOSTS_FIRST = "host-0 host-1 host-2 relay-0 relay-1 log-0 log-1 log-2";

    static final String REPLICAS_FIRST = "log-2 log-1 log-0 relay-1 host-2 relay-0 host-1 host-0";

    private static final int HOST_COUNT = 3;
    private static final int STEP_COUNT = 9;
    static final int[] NONE = {};

    /** One network of each host. Each verifies, and is a provider of every origin. */
    static final int[] TRANSITS = {1, 2, 3};

    /** Each step uses one new origin of each host, so that no verifier has its answers cached. */
    private static final int[] ORIGINS =
            IntStream.range(100, 100 + STEP_COUNT * HOST_COUNT).toArray();

    private final String releasedCommit;
    private Path releaseDirectory;

    UpgradeTestBase(String releasedCommit) {
        this.releasedCommit = releasedCommit;
    }

    @BeforeAll
    @Timeout(900)
    void buildRelease(@TempDir Path directory) throws Exception {
        releaseDirectory = directory;
        assertThat(new ProcessBuilder("git", "cat-file", "-e", releasedCommit)
                        .start()
                        .waitFor())
                .as(
                        "the repository lacks the released commit %s; in a shallow clone, run 'git fetch --unshallow'",
                        releasedCommit)
                .isZero();
        Path archive = directory.resolve("source.tar");
        runProcess("git", "-C", "..", "archive", "--output", archive, releasedCommit);
        runProcess("tar", "-xf", archive, "-C", directory);
        runProcess(directory.resolve("hopproof"), "--help");
    }

    private void runProcess(Object... command) throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile(releaseDirectory, "output", ".txt");
        int status = new ProcessBuilder(Stream.of(command).map(String::valueOf).toList())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start()
                .waitFor();
        assertThat(status)
                .as("%s: %s", List.of(command), Files.readString(outputFile))
                .isZero();
    }

    /** The caller stops the lab. */
    Lab startReleasedLab(Path directory) throws IOException, InterruptedException {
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
        return Lab.open(labDirectory);
    }

    /** Returns the class path of the release. */
    String upgradeProcess(Lab lab, String name) throws IOException {
        String oldClassPath = restartWithClassPath(lab, name, new LabOptions().classPath);
        assertThat(oldClassPath).contains(releaseDirectory.getFileName().toString());
        try (Lab upgraded = Lab.open(lab.getDirectory())) {
            upgraded.awaitAllReady(line -> {});
        }
        return oldClassPath;
    }

    /** Returns the previous class path, without waiting for the process to be ready. */
    static String restartWithClassPath(Lab lab, String name, String classPath) throws IOException {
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

    static int findOrigin(Lab lab, String hostName, int hostIndex) {
        return IntStream.of(ORIGINS)
                .filter(origin -> lab.getHostNames(origin).indexOf(hostName) == hostIndex)
                .findFirst()
                .orElseThrow();
    }

    static ApiClient createClient(Lab lab, int asn, int hostIndex) {
        return new ApiClient(lab.getHost(asn).createOperatorProfiles(asn).get(hostIndex));
    }

    /** Has each host verify a route and a leak of each host's origin, and then a policy change of that origin. */
    static void checkVerdicts(Lab lab, int step) throws IOException {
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
