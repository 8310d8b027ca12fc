package org.hopproof.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateJsonTest {
    private static final String LINE = "{\"time_ms\":12.5,\"verifier\":4294967295,\"neighbor_role\":\"route_server\","
            + "\"neighbor_asn\":64502,\"prefix\":\"2001:db8::/32\",\"as_path\":[64502,2147483648,64500],"
            + "\"large_communities\":[\"4200000000:3909091328:7\"]}";

    @Test
    void writesBackEveryFieldWithUnsignedNumbers() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator generator = JsonLines.createGenerator(output)) {
            for (int copy = 0; copy < 2; copy++) {
                UpdateJson.write(generator, UpdateJson.parseLine(LINE));
                JsonLines.endLine(generator);
            }
        }
        assertThat(output.toString(UTF_8)).isEqualTo(LINE + "\n" + LINE + "\n");
    }

    @Test
    void acceptsOtherSpellingsAndIgnoresUnknownFields() {
        Update update = UpdateJson.parseLine(
                        "\uFEFF{\"note\": {\"as_path\": [9]}, \"neighbor_role\": \"Route-Server\","
                                + " \"prefix\": null, \"as_path\": [\"AS1\", \"1.10\"], \"large_communities\": [[1, 2, 3]]}\r\n")
                .update;
        assertThat(update.role).isEqualTo(Role.ROUTE_SERVER);
        assertThat(Arrays.copyOf(update.path, update.pathLength)).containsExactly(1, 65546);
        assertThat(update.communities).startsWith(1, 2, 3);
    }

    @Test
    void readsANestedListAsAnAsSet() {
        assertThat(UpdateJson.parseLine("{\"as_path\": [1, [2, 3]]}").update.hasAsSet)
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"as_path": [4294967296]}                   | 4294967296
            {"as_path": [-1]}                           | '-1' is not an ASN
            {"as_path": [1.10]}                         | '1.10' is not an ASN
            {"as_path": [null]}                         | 'null' is not an ASN
            {"as_path": 12}                             | '12' is not a list
            {"as_path": [1], "as_path": [2]}            | twice
            {"path": [1]}                               | as_path is missing
            {"as_path": [1], "neighbor_role": "friend"} | 'friend'
            {"as_path": [1], "time_ms": "soon"}         | time_ms: 'soon'
            {"as_path": [1], "large_communities": [1]}  | large_communities[0]
            {"as_path": [1]} {"as_path": [2]}           | more than one
            {"as_path": [1                              | invalid JSON: the text is truncated in or after the field
            [1, 2]                                      | expected a JSON object
            """)
    void namesTheInvalidValue(String line, String expectedMessage) {
        assertThatThrownBy(() -> UpdateJson.parseLine(line))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "0.0.0.0/0, 0.0.0.0/0",
        "192.0.2.77/24, 192.0.2.0/24",
        "255.255.255.255/32, 255.255.255.255/32",
        "2001:DB8:0:0:ffff::1/65, 2001:db8:0:0:8000::/65",
        "::1/128, ::1/128",
        "ffff::1/0, ::/0"
    })
    void normalizesPrefixes(String text, String expected) {
        Update update = new Update();
        PrefixText.parse(text, update);
        assertThat(PrefixText.format(update)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "192.0.2.0", "192.0.2.0/", "192.0.2.0/33", "256.0.0.0/8", "::/129", "localhost/8", "/8"})
    void rejectsMalformedPrefixes(String text) {
        assertThatThrownBy(() -> PrefixText.parse(text, new Update())).isInstanceOf(BadInputException.class);
    }

    @Test
    void failsOnMutatedInputOnlyWithBadInput() throws IOException {
        UpdateLine line = new UpdateLine();
        TextFuzzer.fuzzParser(LINE, text -> {
            byte[] bytes = text.getBytes(UTF_8);
            UpdateJson.parseLine(bytes, 0, bytes.length, line);
        });
    }
}
