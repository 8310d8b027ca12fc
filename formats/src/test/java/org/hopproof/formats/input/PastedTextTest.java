package org.hopproof.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.hopproof.formats.bgp.TestMessages.describeRoute;
import static org.hopproof.formats.bgp.TestMessages.mutateBytes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PastedTextTest {
    /** Each file is a text, a line {@code --- expected}, and one line for each of its routes. */
    private static final Path OUTPUTS = Path.of("src/test/resources/outputs");

    private static List<String> parseRoutes(String text) {
        return PastedText.parseRoutes(text).stream()
                .map(PastedTextTest::describeRecord)
                .toList();
    }

    private static String describeRecord(InputRecord record) {
        if (record.error != null) {
            return "line " + record.number + ": " + record.error;
        }
        return (describeRoute(record.update)
                + IntStream.range(0, record.update.communityCount)
                        .mapToObj(index -> " +" + record.update.communities[3 * index + 2])
                        .collect(Collectors.joining()));
    }

    static List<Path> listOutputs() throws IOException {
        try (Stream<Path> files = Files.list(OUTPUTS)) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listOutputs")
    void readsAWholeOutput(Path file) throws IOException {
        String[] parts = Files.readString(file).split("--- expected\n", 2);
        List<String> expected = parts[1].lines().toList();
        assertThat(parseRoutes(parts[0])).isEqualTo(expected);
        assertThat(parseRoutes(parts[0].replace("\n", "  \r\n").replace("  ", " \u00A0")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("listOutputs")
    void failsOnAMutatedOutputOnlyWithBadInput(Path file) throws IOException {
        byte[] original = Files.readString(file).split("--- expected", 2)[0].getBytes(UTF_8);
        Random random = new Random(1);
        for (int iteration = 0; iteration < 500; iteration++) {
            String mutant = new String(mutateBytes(original, random), UTF_8);
            Throwable failure = catchThrowable(() -> PastedText.parseRoutes(mutant));
            assertThat(failure == null || failure instanceof BadInputException)
                    .as("%s on %s", failure, mutant)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "AS path: 7 8 9 I, validation-state: valid",
                "AS path: [64510] 7 8 9 ?",
                "AS path: 7 8 9 E (Atomic)  Aggregator: 9 10.0.0.1",
                "7 8 9 I (Originator)",
                "([65001 65002]) (65003) 7 8 9 I",
                "\tBGP.as_path: 7 8 9",
                "bgp_path: 7 8 9",
                "AS-Path: 7 8 9 , path sourced external to AS",
                "AS-path 7 8 9, origin igp, pref-val 0",
                "ASPATH: 7 8 9",
                "  7 8 9, (aggregated by 9 10.0.0.1), (received & used)",
                "7 8 9, (Received from a RR-client)",
                "0 7 8 9 i",
                "0    100      0 7 8 9 ?",
                "AS7 -> AS8 \u2192 AS9",
                "7>8>9",
                "```text\n\u001B[1;32m7 8\u001B[0m 9\n```",
                "7 8 9 # from upstream (checked)",
                "\u201C7 8 9\u201D",
                "7,8,9 # checked",
                "*                   198.51.100.1                           0 7 8 9 i",
                "{\"as_path\": \"7 8 9\"}",
                "{\"as_path\": [7.0, 8.0, 9.0]}",
                "[\n 7,\n 8,\n 9\n]",
                "{\"as_path\": [\n  7,\n  8, 9]}"
            })
    void readsAPathWithWhatSurroundsIt(String text) {
        assertThat(describeRoute(PastedText.parseRoute(text))).isEqualTo("7 8 9");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "*> 192.0.2.0/24     198.51.100.1             0             0 7 8 9 i",
                "V*>i192.0.2.0       198.51.100.1            50    100      0 7 8 9 ?",
                "*>e192.0.2.0/24 198.51.100.1 0 100 0 7 8 9 i",
                "* 192.0.2.0/24      198.51.100.1         50      100        7 8 9 I",
                "*>    N-? 192.0.2.0/24       198.51.100.1      100 12345 7 8 9 i",
                "*>\t192.0.2.0/24\t198.51.100.1\t0\t100\t0\t7 8 9 i",
                "*> 192.0.2.0/24   198.51.100.1   7 8 9   2d 00:00:10   [{Origin: i} {Med: 5}]",
                "\"192.0.2.0/24\",\"7 8 9\"",
                "BGP4MP|12|1700000000|A|198.51.100.1|7|192.0.2.0/24|7 8 9|IGP|198.51.100.1|0|0||NAG||",
                "TABLE_DUMP2|01/08/27 13:43:37|B|198.51.100.1|7|192.0.2.0/24|7 8 9|IGP",
                "A|1700000000.5|198.51.100.1|7|192.0.2.0/24|7 8 9|IGP|198.51.100.1|0|0||false||",
                "R|R|1700000000.0|ris|rrc01|||7|198.51.100.1|192.0.2.0/24|198.51.100.1|7 8 9|9|||",
                "U|A|1700000000|ris|rrc01|7|198.51.100.1|192.0.2.0/24|198.51.100.1|7 8 9|9|||"
            })
    void readsOneRowWithoutItsHeader(String text) {
        assertThat(describeRoute(PastedText.parseRoute(text))).isEqualTo("192.0.2.0/24 7 8 9");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '`',
            value = {
                "7 8 [9, 10] ~ can only lead a path",
                "7 (8) 9 ~ can only lead a path",
                "7 #N/A 9 ~ '#N/A' is a spreadsheet error",
                "`#REF! 8 9` ~ '#REF!' is a spreadsheet error",
                "7 ##### 9 ~ spreadsheet error",
                "64,502 64,501 ~ thousands separators",
                "64502.0 64501.0 ~ decimal numbers",
                "7, x, 9 ~ 'x' is not an ASN",
                "[AS9i] ~ BIRD shows only the origin",
                "BGP.as_path: 7 8 ... ~ '...' is not an ASN",
                "*> 192.0.2.0/24     198.51.100.1             0           200 7 8 9 i ~ paste the table with its header",
                "BGP4MP_LOCAL|1|A|198.51.100.1|7|192.0.2.0/24|1 8 9|IGP ~ the recording router sent",
                "TIME: 01/08/27 13:43:37 ~ run bgpdump with -m",
                "{\"prefix\": \"192.0.2.0/24\"} ~ as_path is missing",
                "[[7, 8], [9]] ~ holds 2 routes",
                "[{\"as_path\": [7]} ~ invalid JSON",
                "`  ` ~ no AS path"
            })
    void refusesWhatItCannotReadWhole(String text, String expectedMessage) {
        assertThatThrownBy(() -> PastedText.parseRoute(text))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void readsARowWithThousandsOfPrepends() {
        String row = "*> 192.0.2.0/24     198.51.100.1             0             0 " + "7 ".repeat(4000) + "9 i";
        assertThat(PastedText.parseRoute(row).pathLength).isEqualTo(4001);
    }
}
