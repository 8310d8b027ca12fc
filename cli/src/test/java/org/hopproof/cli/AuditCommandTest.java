package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.CommandOutput.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.formats.evidence.EvidenceAudit;
import org.hopproof.log.audit.LogHistory;
import org.hopproof.net.Environment;
import org.hopproof.net.Json;
import org.hopproof.net.Polling;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * AS1 is a customer of AS2, AS4 of AS2 and AS3, AS3 of AS6, and the verifier AS5 of AS3. AS5 also has the provider AS98
 * and the peer AS99, which are outside the directory.
 */
@Timeout(180)
class AuditCommandTest {
    private static PrivateFederation federation;
    private static Path profile;
    private static Path logExport;
    private static ObjectNode validResult;
    private static ObjectNode leakedResult;

    @TempDir
    static Path directory;

    @BeforeAll
    static void startFederation() throws Exception {
        int[] none = {};
        federation = new PrivateFederation(
                List.of(
                        new Policy(1, new int[] {2}, none, none),
                        new Policy(2, none, none, new int[] {1, 4}),
                        new Policy(3, new int[] {6}, none, new int[] {4, 5}),
                        new Policy(4, new int[] {2, 3}, none, none),
                        new Policy(5, new int[] {3, 98}, new int[] {99}, none),
                        new Policy(6, none, none, new int[] {3})),
                3,
                Environment.SYSTEM);
        federation.getDaemon().whenReady().join();
        profile = directory.resolve("profile.toml");
        federation.getProfiles().get(4).save(profile);
        logExport = LogExports.writeExport(federation, directory);
        validResult = fetchEvidence("3 6");
        leakedResult = fetchEvidence("--role", "observer", "6 3 4 2 1");
    }

    @AfterAll
    static void stopFederation() throws IOException {
        federation.close();
    }

    /** On a starved machine a cold request can miss the deadline. */
    private static ObjectNode fetchEvidence(String... arguments) throws Exception {
        String text = Polling.waitUntil(
                () -> {
                    Path file = Files.createTempFile(directory, "evidence", ".jsonl");
                    List<Object> command = new ArrayList<>(List.of("verify", "--profile", profile, "--evidence", file));
                    command.addAll(List.of(arguments));
                    runCommand(command.toArray());
                    return Files.readString(file);
                },
                evidence -> !evidence.matches("(?s).*\"(timeout|overloaded|unreachable|stale_log)\".*"));
        return (ObjectNode) Json.MAPPER.readTree(text);
    }

    private static Path writeEvidence(JsonNode result) throws IOException {
        return Files.writeString(directory.resolve("audited.jsonl"), result.toString());
    }

    private static CommandOutput runAudit(JsonNode result) throws IOException {
        return runCommand("audit", "--log", logExport, "--evidence", writeEvidence(result));
    }

    private static ObjectNode removeCitations(ObjectNode result, int hop) {
        ObjectNode object = result.withObject("/hops/" + hop).put("type", "unproven");
        object.putArray("citations");
        return object;
    }

    private static ObjectNode stateLeak(ObjectNode result) {
        result.remove("leaker");
        return result.put("verdict", "unknown")
                .put("reason", "no_commitment")
                .put("ramp_check", "invalid")
                .put("leak_proven", true);
    }

    @Test
    void provesNoLeakWithoutTheVerifiersOwnCitation() throws Exception {
        ObjectNode result = stateLeak(fetchEvidence("--role", "peer", "3 6"));
        removeCitations(result, 1);
        assertThat(runAudit(result).out())
                .contains("0 results confirmed", "no leak is proven", "Not checked: the verifier's relationship")
                .doesNotContain("leaker AS");
    }

    @Test
    void doesNotConfirmALeakThatRestsOnTheStatedRoleAlone() throws Exception {
        ObjectNode result = fetchEvidence("--role", "peer", "3 6");
        assertThat(result.path("leak_proven").asBoolean()).isTrue();
        assertThat(result.path("explanation").asText()).contains("to AS5 on a session with the role peer");

        assertThat(runAudit(result).out())
                .contains("0 results confirmed", "0 failed", "Not checked: the stated neighbor_role")
                .doesNotContain("leaker AS");
    }

    /** Until 0.4.0, {@code leak_proven} also required the procedure that the verifier's commitment selects. */
    @Test
    void confirmsARoleConflictThatStatesNoLeak() throws Exception {
        ObjectNode result = fetchEvidence("--role", "peer", "3 6").put("leak_proven", false);
        result.remove("leaker");

        assertThat(runAudit(result).out()).contains("1 results confirmed", "0 failed");
    }

    @Test
    void checksLeakProvenInVersion1() throws IOException {
        CommandOutput output = runAudit(validResult.deepCopy().put("version", 1).put("leak_proven", true));
        assertThat(output.out()).contains("1 failed", "leak_proven false");
        assertThat(output.status()).isEqualTo(1);
    }

    @Test
    void doesNotCountAnAnswerOfVersion1WithoutAProof() throws IOException {
        JsonNode result = stateLeak((ObjectNode) Json.MAPPER.readTree("""
                {"version": 1, "neighbor_role": "observer", "as_path": [1, 98, 5], "hops": [
                  {"from": 5, "to": 98, "type": "unproven", "citations": [{"asn": 5, "epoch": 1, "answer": "not_provider"}]},
                  {"from": 98, "to": 1, "type": "unproven", "citations": [{"asn": 1, "epoch": 1, "answer": "not_provider"}]}]}
                """));
        assertThat(runAudit(result).out())
                .contains("0 results confirmed", "0 failed", "no leak is proven", "its answers without a proof");
    }

    @Test
    void namesNoLeakerFromAspaRecords() throws IOException {
        ObjectNode result = stateLeak(leakedResult.deepCopy());
        for (int hop = 0; hop < result.get("hops").size(); hop++) {
            ObjectNode object = removeCitations(result, hop);
            for (String end : List.of("from", "to")) {
                object.withArray("aspa_citations")
                        .addObject()
                        .put("answer", "not_provider")
                        .set("asn", object.get(end));
            }
        }
        assertThat(runAudit(result).out())
                .contains("1 with public ASPA records", "no leak is proven")
                .doesNotContain("leaker AS");
    }

    @Test
    void doesNotBlameTheNextNetworkForADeletedCitation() throws IOException {
        assertThat(runAudit(leakedResult).out()).contains("1 results confirmed", "leaker AS4");
        ObjectNode result = stateLeak(leakedResult.deepCopy());
        removeCitations(result, 2);
        assertThat(runAudit(result).out()).contains("unknown, a leak is proven").doesNotContain("leaker AS");
    }

    @Test
    void failsAnEditedLeakerOrReason() throws IOException {
        assertThat(runAudit(leakedResult.deepCopy().put("leaker", 4)).status()).isZero();
        assertThat(runAudit(leakedResult.deepCopy().put("leaker", 3)).status()).isEqualTo(1);
        ObjectNode result = stateLeak(leakedResult.deepCopy()).put("reason", "route_leak");
        removeCitations(result, 2);
        assertThat(runAudit(result).status()).isEqualTo(1);
    }

    @Test
    void acceptsTrueEvidenceOfNeighborsOutsideTheDirectory() throws Exception {
        for (String path : List.of("98 2 1", "98 2", "99 2 1", "98 1 2", "99 1 2", "98 3 4 2 1", "99 3 4 2 1")) {
            for (String role : List.of("unspecified", "provider", "peer")) {
                CommandOutput output = runAudit(fetchEvidence("--role", role, path));
                assertThat(output.status())
                        .as("%s as %s: %s", path, role, output.out())
                        .isZero();
            }
        }
    }

    @Test
    void confirmsAnObservedPathOfOneAs() throws Exception {
        for (String path : List.of("3", "3 3 3", "98")) {
            ObjectNode result = fetchEvidence("--role", "observer", path);
            assertThat(runAudit(result).out()).as(path).contains("1 results confirmed", "0 failed");
            assertThat(runAudit(result.deepCopy().put("neighbor_role", "customer"))
                            .out())
                    .contains("the hop to the verifier is missing");
            result.withArray("as_path").add(6);
            assertThat(runAudit(result).out()).contains("the hops are not those of as_path");
        }
    }

    /** Edits and deletes fields, except those of the path, which no proof covers. Only AS4 leaks, on one path. */
    @Test
    void noEditMakesAFalseFinding() throws Exception {
        LogHistory history = LogHistory.load(logExport, null);
        List<ObjectNode> originals =
                List.of(validResult, leakedResult, fetchEvidence("3 4 2 1"), fetchEvidence("98 1 2"));
        Random random = new Random(1);
        int findingCount = 0;
        for (int iteration = 0; iteration < 10_000; iteration++) {
            int index = iteration % originals.size();
            boolean isLeak = index == 1 || index == 2;
            ObjectNode result = originals.get(index).deepCopy();
            result.remove("leaker");
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                editResult(result, random);
            }
            List<EvidenceAudit.Finding> findings;
            try {
                findings =
                        EvidenceAudit.checkFile(writeEvidence(result), history).findings();
            } catch (BadInputException e) {
                continue;
            }
            for (EvidenceAudit.Finding finding : findings) {
                findingCount++;
                assertThat(finding.leaker()).as("%s", result).isIn(null, isLeak ? 4L : null);
                assertThat(finding.verdict()).as("%s", result).isIn("unknown", isLeak ? "invalid" : "valid");
            }
        }
        assertThat(findingCount).isGreaterThan(100);
    }

    private static final Map<String, List<Object>> FIELD_VALUES = Map.of(
            "version", List.of(1, 2),
            "verdict", List.of("valid", "invalid", "unknown"),
            "reason", List.of("route_leak", "no_commitment", "neighbor_unlisted", "role_conflict"),
            "ramp_check", List.of("valid", "invalid", "unknown"),
            "leak_proven", List.of(true, false),
            "neighbor_role", List.of("peer", "provider", "customer", "observer"),
            "type", List.of("up", "down", "peer", "unlisted", "unproven"),
            "answer", List.of("provider", "not_provider", "peer"));

    private static void editResult(ObjectNode result, Random random) {
        List<ObjectNode> objects = new ArrayList<>(List.of(result));
        List.of("type", "epoch")
                .forEach(field -> result.findParents(field).forEach(parent -> objects.add((ObjectNode) parent)));
        ObjectNode object = random.nextBoolean() ? result : objects.get(random.nextInt(objects.size()));
        List<String> fields = object.propertyStream().map(Map.Entry::getKey).toList();
        String field = fields.get(random.nextInt(fields.size()));
        int kind = random.nextInt(5);
        if (kind == 0) {
            stateLeak(result);
        } else if (kind == 1 && !result.path("hops").isEmpty()) {
            removeCitations(result, random.nextInt(result.path("hops").size()));
        } else if (kind == 2
                && object.get(field) instanceof ArrayNode array
                && !array.isEmpty()
                && !field.equals("as_path")) {
            array.remove(random.nextInt(array.size()));
        } else if (kind == 3) {
            object.remove(field);
        } else {
            List<Object> values = FIELD_VALUES.getOrDefault(field, List.of(0, 1, 2, 3, 4, 5));
            object.set(field, Json.MAPPER.valueToTree(values.get(random.nextInt(values.size()))));
        }
    }
}
