package org.hopproof.formats.text;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.input.PolicyReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyFormatTest {
    private static final int OWNER = 64500;
    private static final Policy CURRENT = new Policy(OWNER, new int[] {1, -2}, new int[] {3}, new int[] {4});
    private static final String ASPA = """
            {"roas": [{"asn": 64500, "prefix": "192.0.2.0/24"}], "aspas": [
              {"customer_asid": 64499, "providers": [9]},
              {"customer": "AS64500", "providers": ["AS7"]},
              {"customer_asid": 64500, "provider_set": [{"asid": 8, "afi_limit": "ipv6"}]}]}
            """;

    @TempDir
    private Path directory;

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("policy"), text);
    }

    private static Policy replaceProviders(int... providers) {
        return new Policy(OWNER, providers, CURRENT.peers(), CURRENT.customers());
    }

    @Test
    void readsBackBothPrintedForms() throws IOException {
        Policy policy = new Policy(OWNER, IntStream.range(-20, 0).toArray(), new int[0], new int[] {5, 6});
        assertThat(PolicyFile.parse(PolicyFile.format(policy), OWNER).apply(CURRENT))
                .isEqualTo(policy);
        assertThat(PolicyFile.parse(PolicyJson.toJson(policy).toString(), OWNER).apply(CURRENT))
                .isEqualTo(policy);
        assertThat(PolicyJson.read(PolicyJson.toJson(policy))).isEqualTo(policy);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "providers\u00A0= [7, 65546]",
                "\uFEFF# transit\r\nasn = \"AS64500\"\r\n\r\nproviders = [\r\n  \"AS7\", # primary\r\n  \"1.10\",\r\n]\r\n",
                "\uFEFF {\"providers\": [7, 65546], \"peers\": null}",
                "{\"asn\": 1, \"providers\": []}\n{\"asn\": 64500, \"providers\": [65546, 7, 7]}\n"
            })
    void keepsTheListsThatAFileOmits(String text) throws IOException {
        assertThat(PolicyReader.readPolicyFile(writeFile(text), OWNER).apply(CURRENT))
                .isEqualTo(replaceProviders(7, 65546));
    }

    @Test
    void readsAFileSavedAsUtf16() throws IOException {
        Path file = Files.writeString(directory.resolve("policy"), "providers = [7]", UTF_16);
        assertThat(PolicyReader.readPolicyFile(file, OWNER).apply(CURRENT)).isEqualTo(replaceProviders(7));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            provider = [7]                   | unknown field 'provider'
            providers = [AS7]                | line 1
            providers = [1.10]               | is not an ASN
            providers = 7                    | providers: 7 is not a list
            asn = 64501                      | is for AS64501, not for AS64500
            version = 2                      | version 2
            `# nothing`                      | none of providers
            {"peers": [1], "peers": []}      | Duplicate field 'peers'
            {"asn": 1} {"asn": 2}            | found 0
            """)
    void namesTheFileAndTheCause(String text, String expectedMessage) throws IOException {
        Path file = writeFile(text);
        assertThatThrownBy(() -> PolicyReader.readPolicyFile(file, OWNER))
                .isInstanceOf(BadInputException.class)
                .hasMessageStartingWith(file.toString())
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void movesANeighborBetweenListsInOneIdempotentChange() {
        PolicyChange change = new PolicyChange().remove(PolicyList.PEERS, 3).add(PolicyList.PROVIDERS, 3);
        Policy changed = PolicyChange.read(change.toJson(), OWNER).apply(CURRENT);
        assertThat(changed).isEqualTo(new Policy(OWNER, new int[] {1, -2, 3}, new int[0], new int[] {4}));
        assertThat(change.apply(changed)).isEqualTo(changed);
        assertThat(PolicyChange.compare(CURRENT, changed).toJson())
                .hasToString("{\"add_providers\":[3],\"remove_peers\":[3]}");
    }

    @Test
    void importsAllThreeListsFromAsRel() throws IOException {
        Path file = writeFile("# source\n7|64500|-1|bgp\n64500|8|0\n64500|9|-1\n7|8|0\n");
        assertThat(PolicyReader.importPolicy(file, OWNER, Instant.EPOCH).apply(CURRENT))
                .isEqualTo(new Policy(OWNER, new int[] {7}, new int[] {8}, new int[] {9}));
        assertThatThrownBy(() -> PolicyReader.importPolicy(file, 5, Instant.EPOCH))
                .hasMessageContaining("no link involves AS5");
    }

    @Test
    void importsOnlyTheProvidersFromAspaRecords() throws IOException {
        Path file = writeFile(ASPA);
        assertThat(PolicyReader.importPolicy(file, OWNER, Instant.EPOCH).apply(CURRENT))
                .isEqualTo(replaceProviders(7, 8));
        assertThatThrownBy(() -> PolicyReader.importPolicy(file, 5, Instant.EPOCH))
                .hasMessageContaining("no ASPA record has AS5");
    }

    @Test
    void readsAnAs0RecordAsNoProvider() throws IOException {
        Path file = writeFile("{\"aspas\": [{\"customer\": \"AS64500\", \"providers\": [\"AS0\"]}]}");
        assertThat(PolicyReader.importPolicy(file, OWNER, Instant.EPOCH).apply(CURRENT))
                .isEqualTo(replaceProviders());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            routinator-111.json    | 1234  | {"providers":[1,2,3,4]}
            stayrtr-test.rpki.json | 15562 | {"providers":[2914,8283,51088,206238]}
            """)
    void importsRealValidatorOutput(String fileName, int asn, String expected) throws IOException {
        Path file = Path.of(System.getProperty("hopproof.shared"), "samples", fileName);
        assumeTrue(Files.exists(file), "the sample files are absent");
        assertThat(PolicyReader.importPolicy(file, asn, Instant.EPOCH).toJson()).hasToString(expected);
    }

    @Test
    void failsOnMutatedInputOnlyWithBadInput() throws IOException {
        TextFuzzer.fuzzParser(
                PolicyFile.format(CURRENT),
                text -> PolicyFile.parse(text, OWNER).apply(CURRENT));
        TextFuzzer.fuzzParser(PolicyJson.toJson(CURRENT).toString(), text -> PolicyFile.parse(text, OWNER));
        TextFuzzer.fuzzParser(ASPA, text -> AspaJson.readProviders(new StringReader(text), OWNER, Instant.EPOCH));
    }
}
