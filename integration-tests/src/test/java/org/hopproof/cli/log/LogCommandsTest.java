package org.hopproof.cli.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.cli.audit.AuditCommand;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class LogCommandsTest {
    private final List<LogReplica> replicas = new ArrayList<>();

    @TempDir
    private Path root;

    @AfterEach
    void stopReplicas() {
        replicas.forEach(LogReplica::close);
    }

    private static JsonNode runCommand(Object command, Object... arguments) throws Exception {
        StringWriter output = new StringWriter();
        List<Exception> failures = new ArrayList<>();
        int status = new CommandLine(command)
                .setOut(new PrintWriter(output))
                .setExecutionExceptionHandler((failure, commandLine, parsed) -> failures.add(failure) ? 1 : 0)
                .execute(Stream.concat(Stream.of(arguments), Stream.of("--json"))
                        .map(Object::toString)
                        .toArray(String[]::new));
        if (!failures.isEmpty()) {
            throw failures.get(0);
        }
        assertThat(status).isZero();
        return Json.MAPPER.readTree(output.toString());
    }

    private Path getFile(int replica, String name) {
        return root.resolve("replica " + replica).resolve(name);
    }

    private void startReplica(int index) throws IOException {
        replicas.add(LogReplica.start(
                ReplicaConfig.load(getFile(index, "log.toml")), Environment.SYSTEM, root.resolve("run")));
    }

    /** A command waits only for a majority, but a client may ask any replica for the voters. */
    private static void waitUntilVoting(List<HostRecord> voters, List<LogReplica> running) {
        waitUntil(
                () -> running.stream().map(LogReplica::getStatus).toList(),
                statuses -> statuses.stream()
                        .allMatch(status ->
                                status.isReady() && Set.copyOf(status.voters()).equals(Set.copyOf(voters))));
    }

    /** Returns false if the log was unavailable, as during an election. Any other failure fails the test. */
    private static boolean trySync(RemoteLogClient client) {
        try {
            client.sync().join();
            return true;
        } catch (CompletionException e) {
            assertThat(e).hasMessageContaining("the log is unavailable");
            return false;
        }
    }

    /** Starts replicas 0 to 2, creates replica 3, and returns the addresses of all four. */
    private List<String> createFederation() throws Exception {
        List<String> addresses = new ArrayList<>();
        try (PortBlock ports = PortBlock.reserve(4)) {
            for (int index = 0; index < 4; index++) {
                addresses.add("127.0.0.1:" + ports.takePort());
                runCommand(
                        new LogCommand(), "init", "--directory", getFile(index, ""), "--address", addresses.get(index));
            }
        }
        runCommand(
                new FederationCommand(),
                "create",
                "--directory",
                root,
                getFile(0, "replica.json"),
                getFile(1, "replica.json"),
                getFile(2, "replica.json"));
        Path federation = root.resolve("federation.toml");
        assertThat(Files.getPosixFilePermissions(root.resolve("federation.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() ->
                        runCommand(new FederationCommand(), "create", "--directory", root, getFile(0, "replica.json")))
                .hasMessageContaining("already exists");
        for (int index = 0; index < 4; index++) {
            Files.copy(federation, getFile(index, "federation.toml"));
            if (index < 3) {
                runCommand(new LogCommand(), "bootstrap", "--config", getFile(index, "log.toml"));
                startReplica(index);
            }
        }

        waitUntilVoting(Federation.load(federation).replicas(), replicas);
        return addresses;
    }

    @Test
    void operatorCreatesChangesAndAuditsAFederation() throws Exception {
        List<String> addresses = createFederation();
        Path federation = root.resolve("federation.toml");

        NetworkKeys keys = NetworkKeys.generate();
        keys.createAdmission(64500).save(root.resolve("admission.json"));
        runCommand(new FederationCommand(), "list-asns", "--federation", federation, "64496-64511", "AS4200000000");
        assertThat(runCommand(
                                new FederationCommand(),
                                "admit",
                                "--federation",
                                federation,
                                root.resolve("admission.json"))
                        .get("listed_count")
                        .asInt())
                .isEqualTo(17);
        assertThat(runCommand(new LogCommand(), "status", "--config", getFile(0, "log.toml"))
                        .findValuesAsText("state"))
                .containsOnlyOnce("leader");

        Path relayFile = root.resolve("relay.json");
        SetupFiles.saveRelay(
                relayFile,
                new HostRecord(new Address("127.0.0.1", 1), Identity.generate().getFingerprint()));
        runCommand(new FederationCommand(), "add-relay", "--federation", federation, relayFile);
        assertThat(runCommand(new FederationCommand(), "show", "--federation", federation)
                        .get("relays")
                        .findValuesAsText("address"))
                .containsExactly("127.0.0.1:1");
        assertThatThrownBy(() ->
                        runCommand(new FederationCommand(), "remove-relay", "--federation", federation, "127.0.0.1:2"))
                .hasMessageContaining("0 relays have");
        assertThat(runCommand(new FederationCommand(), "remove-relay", "--federation", federation, "127.0.0.1:1")
                        .get("relays"))
                .isEmpty();

        Object[] replace = {
            "replace", "--federation", federation, "--remove", addresses.get(0), "--add", getFile(3, "replica.json")
        };
        assertThatThrownBy(() -> runCommand(new LogCommand(), replace)).hasMessageContaining("start it");
        Path hostCopy = Files.copy(federation, root.resolve("host-federation.toml"));
        startReplica(3);
        runCommand(new LogCommand(), replace);
        // An interrupted command leaves both lists in the file, and completes when it is repeated.
        Federation replaced = Federation.load(federation);
        replaced.addReplicas(Federation.load(hostCopy).replicas()).save(federation);
        runCommand(new LogCommand(), replace);
        assertThat(Federation.load(federation).replicas()).isEqualTo(replaced.replicas());
        try (RemoteLogClient host = RemoteLogClient.createForHost(
                        Federation.load(hostCopy), Identity.generate(), Map.of(64500, keys), Environment.SYSTEM)
                .updateFederationFile(hostCopy)) {
            waitUntilVoting(replaced.replicas(), replicas.subList(1, 4));
            waitUntil(() -> trySync(host));
        }
        assertThat(Federation.load(hostCopy).replicas())
                .map(replica -> replica.address().toString())
                .isEqualTo(addresses.subList(1, 4));

        runCommand(new FederationCommand(), "revoke", "--federation", federation, "AS64500");
        assertThat(runCommand(new FederationCommand(), "show", "--federation", federation, "64500")
                        .get("member")
                        .asBoolean())
                .isFalse();
        JsonNode export = runCommand(
                new LogCommand(), "export", "--federation", federation, "--output", root.resolve("log.export"));
        assertThat(runCommand(new AuditCommand(), "--log", root.resolve("log.export"), "--federation", federation)
                        .get("head"))
                .isEqualTo(export.get("head"));
    }

    @Test
    void operatorDerivesAShapeFromLinksOrRoutes() throws Exception {
        createFederation();
        Path federation = root.resolve("federation.toml");
        Path links = root.resolve("as-rel.txt");
        Path routes = root.resolve("routes.txt");
        // AS1 to AS200 each have two customers.
        Files.write(
                links,
                IntStream.range(0, 400)
                        .mapToObj(index -> (1 + index / 2) + "|" + (1000 + index) + "|-1")
                        .toList());
        Files.write(
                routes,
                IntStream.range(0, 400)
                        .mapToObj(index -> (1 + index / 2) + " " + (1000 + index))
                        .toList());
        Object[] fromLinks = {"shape", "--federation", federation, "--as-rel", links};

        assertThatThrownBy(() -> runCommand(new FederationCommand(), fromLinks))
                .hasMessageContaining("shows 0 among 0");
        runCommand(new FederationCommand(), "list-asns", "--federation", federation, "1-1399");
        assertThatThrownBy(() -> runCommand(new FederationCommand(), "shape", "--federation", federation, links))
                .hasMessageContainingAll("line 1", "needs --as-rel");
        JsonNode report = runCommand(new FederationCommand(), fromLinks);

        assertThat(report.get("ranked_count").asInt()).isEqualTo(128);
        assertThat(runCommand(new FederationCommand(), "shape", "--federation", federation, routes))
                .isEqualTo(report);
        assertThat(runCommand(new FederationCommand(), "show", "--federation", federation)
                        .get("shape"))
                .isEqualTo(report.get("shape"));
    }

    @Test
    void operatorResumesTwoOfThreeAfterARebootAndIsToldTheRisk() throws Exception {
        createFederation();
        Object[] resume = {"resume", "--federation", root.resolve("federation.toml")};
        runCommand(new FederationCommand(), "list-asns", "--federation", root.resolve("federation.toml"), "64500");
        assertThat(runCommand(new LogCommand(), resume).get("resumed").asBoolean())
                .isFalse();
        stopReplicas();
        replicas.clear();
        FileTrees.delete(root.resolve("run"));

        startReplica(0);
        assertThatThrownBy(() -> runCommand(new LogCommand(), resume)).hasMessageContaining("only 1 of 3 replicas");
        startReplica(1);
        waitUntil(() -> replicas.stream()
                .allMatch(replica -> replica.getStatus().detail().contains("'log resume'")));
        JsonNode report = runCommand(new LogCommand(), resume);

        assertThat(report.get("height").asInt()).isEqualTo(1);
        assertThat(report.get("risk").asText()).contains("restored from a backup");
    }

    @Test
    void asnListReadsNumbersRangesAndLinks() throws IOException {
        AsnList list = new AsnList();
        list.addFile(Files.writeString(
                root.resolve("asns"), "\uFEFF# comment\r\nAS7 # name\r\n\r\n3 - AS4\r\n9|7|-1|bgp\r\n1.0\r\n"));

        assertThat(list.toArray()).containsExactly(7, 3, 4, 9, 65536);
    }

    @Test
    void asnListRefusesAmbiguousOrExcessiveLines() {
        for (String line : List.of("64,500", "64500 64501", "-5", "9-3", "0", "1-4294967295", "1|2")) {
            assertThatThrownBy(() -> new AsnList().addLine(line)).isInstanceOf(BadInputException.class);
        }
    }
}
