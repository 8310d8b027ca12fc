package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.CommandOutput.parseLines;
import static org.hopproof.cli.CommandOutput.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Environment;
import org.hopproof.net.KnownIssue;
import org.hopproof.net.Polling;
import org.hopproof.prover.budget.BudgetState;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** AS2 and AS3 are peers. AS1 is a customer of AS2, AS4 of both, and the verifier AS5 of AS3. */
@Timeout(180)
class VerifyCommandTest {
    private static final String VALID_PATH = "3 4";
    private static final String LEAKED_PATH = "3 4 2 1";
    private static PrivateFederation federation;
    private static Path profile;
    private static Path logExport;
    private static String savedEvidence;

    @TempDir
    static Path directory;

    private static Policy createPolicy(int asn, int[] providers, int[] peers, int... customers) {
        return new Policy(asn, providers, peers, customers);
    }

    @BeforeAll
    static void startFederation() throws Exception {
        int[] none = {};
        List<Policy> policies = List.of(
                createPolicy(1, new int[] {2}, none),
                createPolicy(2, none, new int[] {3}, 1, 4),
                createPolicy(3, none, new int[] {2}, 4, 5),
                createPolicy(4, new int[] {2, 3}, none),
                createPolicy(5, new int[] {3}, none));
        federation = new PrivateFederation(policies, 3, Environment.SYSTEM);
        federation.getDaemon().whenReady().join();
        profile = directory.resolve("profile.toml");
        federation.getProfiles().get(4).save(profile);
        logExport = LogExports.writeExport(federation, directory);
        // On a starved machine a cold request can miss the deadline. Afterwards its answers are cached.
        Path input = writeFile(formatPeeringUpdate() + "\n" + LEAKED_PATH + "\n1 0\n");
        savedEvidence = Polling.waitUntil(
                () -> {
                    Path evidence = writeFile("");
                    runVerify("--input", input, "--evidence", evidence);
                    return Files.readString(evidence);
                },
                text -> !text.contains("\"unknown\"") && !text.contains("\"overloaded\""));
    }

    /** Returns the path over the peering, with the link tokens that its two ends attach. */
    private static String formatPeeringUpdate() {
        Update update = Update.of(Role.UNSPECIFIED, 3, 2, 1);
        LinkTokens.attachToken(update, 2, LinkTokens.EXPORT_MARKER, createLinkToken(2, 3));
        LinkTokens.attachToken(update, 3, LinkTokens.IMPORT_MARKER, createLinkToken(3, 2));
        return JsonValues.buildObject(generator -> UpdateJson.writeFields(generator, update))
                .toString();
    }

    private static long createLinkToken(int asn, int neighborAsn) {
        return BudgetState.derive(federation.getNetworks().get(asn - 1).keys().toBytes())
                .createLinkTokens(asn, new int[] {neighborAsn})[0];
    }

    @AfterAll
    static void stopFederation() throws IOException {
        federation.close();
    }

    private static Path writeFile(String content) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "input", ".txt"), content);
    }

    private static CommandOutput runVerify(Object... arguments) {
        return runCommand(Stream.concat(Stream.of("verify", "--profile", profile), Stream.of(arguments))
                .toArray());
    }

    @Test
    void explainsALeakHopByHop() {
        CommandOutput output = runVerify("AS3", "4", "2", "1");
        assertThat(output.status()).isZero();
        assertThat(output.out())
                .startsWith("invalid (route_leak): AS4 ")
                .containsPattern("AS4 -> AS3 .*epoch 1.* leak");
    }

    @Test
    void namesTheRoleThatItUsed() throws IOException {
        assertThat(runVerify(VALID_PATH).out()).contains("[role: provider]");
        assertThat(runVerify("--role", "observer", VALID_PATH).out()).contains("[role: observer]");
        JsonNode unlisted = parseLines(runVerify("--json", "1", "2").out()).get(0);
        assertThat(unlisted.path("role").asText()).isEqualTo("unlisted");
    }

    @Test
    void exitsWithTwoForAMalformedPathAndWithOneForAWrongCredential() throws IOException {
        assertThat(runVerify("3", "0", "1").status()).isEqualTo(2);
        ClientProfile own = ClientProfile.load(profile);
        Path mismatchedProfile = directory.resolve("mismatched.toml");
        new ClientProfile(4, own.streamAddress(), own.httpAddress(), own.hostFingerprint(), own.credential())
                .save(mismatchedProfile);
        CommandOutput output = runCommand("verify", "--profile", mismatchedProfile, "3");
        assertThat(output.status()).isEqualTo(1);
        assertThat(output.out()).contains("credential is not valid for AS4");
    }

    @Test
    void refusesOnlyTheMalformedLinesOfAFile() throws IOException {
        Path input = writeFile("""
                {"as_path": [3, 4], "neighbor_role": "provider", "prefix": "192.0.2.0/24"}

                {"as_path": [3, "x"]}
                {"as_path": [3, 2, 1], "verifier": 9}
                3 0 1
                AS3, AS4, AS2, AS1 i
                """);
        CommandOutput output = runVerify("--input", input, "--json");
        List<JsonNode> results = parseLines(output.out());
        assertThat(output.status()).isZero();
        assertThat(results)
                .extracting(result -> result.path("verdict").asText())
                .containsExactly("valid", "refused", "refused", "refused", "invalid");
        assertThat(results.get(1).path("detail").asText()).contains("line 3", "'x'");
        assertThat(results.get(2).path("detail").asText()).contains("line 4", "AS9");
        assertThat(results.get(3).path("detail").asText()).contains("line 5", "AS0");
    }

    @Test
    void requiresTheFirstAsToBeThePeerUnlessThatIsARouteServer() throws IOException {
        Path input =
                writeFile("BGP4MP|1|A|198.51.100.1|9|192.0.2.0/24|3 4|IGP\nBGP4MP|1|W|198.51.100.1|9|10.0.0.0/8\n");
        CommandOutput refused = runVerify("--input", input);
        assertThat(refused.out()).contains("192.0.2.0/24 3 4: refused", "the neighbor is AS9");
        assertThat(refused.err()).contains("skipped withdrawals: 1");
        assertThat(runVerify("--input", input, "--role", "policy", "--route-server", "9")
                        .out())
                .contains("[role: route_server]");
        assertThat(runVerify("--input", input, "--route-server", "9").out()).contains("valid", "[role: observer]");
        assertThat(runVerify("--input", input, "--role", "observer").out()).contains("[role: observer]");
    }

    /** Returns an MRT table dump with one route from the first of {@code peers}, whose path is that AS alone. */
    private static Path writeTableDump(int... peers) throws IOException {
        StringBuilder index = new StringBuilder("000000000000%04x".formatted(peers.length));
        for (int peer : peers) {
            index.append("0200000000c0000201%08x".formatted(peer));
        }
        String route = "00000000 18c00002 0001 0000 00000000 000d 40010100 4002060201%08x"
                .formatted(peers[0])
                .replace(" ", "");
        String records = "5f000000000d0001%08x%s5f000000000d0002%08x%s"
                .formatted(index.length() / 2, index, route.length() / 2, route);
        return Files.write(writeFile(""), HexFormat.of().parseHex(records));
    }

    @Test
    void tableDumpIsACollectorsIfThePolicyLacksOneOfItsPeers() throws IOException {
        CommandOutput own = runVerify("--input", writeTableDump(3, 0, 5));
        assertThat(own.out()).contains("[role: provider]");
        assertThat(own.err()).doesNotContain("collector");

        Path dump = writeTableDump(3, 2);
        CommandOutput collected = runVerify("--input", dump);
        assertThat(collected.out()).contains("[role: observer]");
        assertThat(collected.err()).contains("1 routes were read as a collector's", "--role policy");
        assertThat(runVerify("--input", dump, "--role", "policy").out()).contains("[role: provider]");
        assertThat(runVerify("--input", dump, "--route-server", "2").out()).contains("[role: provider]");
    }

    @Test
    void tableDumpThatNamesNoExternalPeerIsACollectors() throws IOException {
        CommandOutput output = runVerify("--input", writeTableDump(5, 0));
        assertThat(output.err()).contains("1 routes were read as a collector's");
    }

    @Test
    void auditDoesNotConfirmALeakThatOnlyPublicRecordsProve() throws IOException {
        String evidence = """
                {"version": 2, "verdict": "unknown", "reason": "no_commitment", "ramp_check": "invalid", \
                "leak_proven": true, "neighbor_role": "observer", "as_path": [9, 8, 7], "hops": [\
                {"from": 7, "to": 8, "type": "unproven", "aspa_citations": [{"asn": 7, "answer": "not_provider"}]}, \
                {"from": 8, "to": 9, "type": "unproven", "aspa_citations": [{"asn": 9, "answer": "not_provider"}]}]}
                """;
        assertThat(runAudit(evidence).out()).contains("0 results confirmed", "1 with public ASPA records", "0 failed");
        assertThat(runAudit(evidence.replaceFirst("not_provider", "provider")).out())
                .contains("1 failed");
    }

    @Test
    void keepsTheOrderOfALargeFile() throws IOException {
        Path input = writeFile((VALID_PATH + "\n" + LEAKED_PATH + "\n").repeat(20_000));
        List<String> lines = runVerify("--input", input)
                .out()
                .lines()
                .filter(line -> !line.startsWith(" "))
                .toList();
        assertThat(lines).hasSize(40_000);
        for (int index = 0; index < lines.size(); index++) {
            String expected = index % 2 == 0 ? VALID_PATH + ": valid" : LEAKED_PATH + ": invalid";
            assertThat(lines.get(index)).startsWith((index + 1) + ": " + expected);
        }
    }

    @Test
    void neverOverwritesSavedEvidence() throws IOException {
        Path evidence = writeFile(savedEvidence);
        assertThat(runVerify("--evidence", evidence, "3").status()).isEqualTo(2);
        assertThat(evidence).hasContent(savedEvidence);
    }

    private static CommandOutput runAudit(String evidence) throws IOException {
        return runCommand("audit", "--log", logExport, "--evidence", writeFile(evidence));
    }

    @Test
    void auditConfirmsSavedEvidence() throws IOException {
        CommandOutput output = runAudit(savedEvidence);
        assertThat(runAudit("[" + savedEvidence.strip().replace("\n", ",\n") + "]"))
                .isEqualTo(output);
        assertThat(output.out())
                .contains("2 results confirmed", "1 refused", "0 failed")
                .contains("result 1: valid, no leak is proven", "result 2: invalid, leaker AS4: AS4 received");
        assertThat(output.status()).isZero();
        assertThat(runAudit(savedEvidence.replace("\"evidence\":", "\"detail\":\"AS7 leaks\",\"evidence\":"))
                        .out())
                .isEqualTo(output.out());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "\"invalid\",\"reason\":\"route_leak\" | \"valid\",\"reason\":null | its citations give invalid",
                "\"epoch\":1 | \"epoch\":2 | no commitment in the log",
                "\"answer\":\"provider\" | \"answer\":\"not_provider\" | not what its proof shows",
                "\"opening\":\".... | \"opening\":\"AAAA | does not match the root",
                "\"peer_key\":\"........ | \"peer_key\":\"AAAAAAAA | opens its peer claim",
                "\"evidence\": | \"ignored\": | has no proof",
                "\"type\":\"up\" | \"type\":\"down\" | contradicts its citations",
                "\"as_path\":.3,2,1 | \"as_path\":[3,2,4 | not those of as_path",
                "\"leak_proven\":false | \"leak_proven\":true | and leak_proven false",
                "\"verifier\":5 | \"verifier\":4 | verifier's commitment"
            })
    void auditRejectsAlteredEvidence(String pattern, String replacement, String expectedMessage) throws IOException {
        CommandOutput output = runAudit(savedEvidence.replaceFirst(pattern, replacement));
        assertThat(output.out()).contains("1 failed", expectedMessage);
        assertThat(output.status()).isEqualTo(1);
    }

    /** The row is also that of the path "3 4" with the metric 0 and the preference 2. */
    @Test
    @KnownIssue
    void refusesAs0InARowThatHasLostItsSpacing() throws IOException {
        Path input = writeFile("*> 192.0.2.0/24 198.51.100.1 0 2 0 3 4 i\n");
        assertThat(runVerify("--input", input).out()).contains("refused (malformed_path)");
    }
}
