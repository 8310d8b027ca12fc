package org.hopproof.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.hopproof.formats.bgp.TestMessages.describeRoute;
import static org.hopproof.formats.bgp.TestMessages.mutateBytes;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
    /**
     * Each file is a text, a line {@code --- expected}, and one line for each of its routes. Those of BIRD, FRR and GoBGP
     * are real output; the others are model-written in the router's layout.
     */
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
        assertThat(describeRoute(PastedText.parseRecord(text).update)).isEqualTo("7 8 9");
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
        assertThat(describeRoute(PastedText.parseRecord(text).update)).isEqualTo("192.0.2.0/24 7 8 9");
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
                "BGP.as_path: 7 8 ... ~ the path is truncated",
                "*> 192.0.2.0/24     198.51.100.1             0           200 7 8 9 i ~ paste the table with its header",
                "BGP4MP_LOCAL|1|A|198.51.100.1|7|192.0.2.0/24|1 8 9|IGP ~ the recording router sent",
                "<route-information> ~ XML is not supported",
                "AS path: 7 8 ~ it has no origin code",
                "TIME: 01/08/27 13:43:37 ~ run bgpdump with -m",
                "{\"prefix\": \"192.0.2.0/24\"} ~ as_path is missing",
                "[[7, 8], [9]] ~ holds 2 routes",
                "[{\"as_path\": [7]} ~ invalid JSON",
                "`  ` ~ no AS path"
            })
    void refusesWhatItCannotReadWhole(String text, String expectedMessage) {
        assertThatThrownBy(() -> PastedText.parseRecord(text))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    /** The listing is from BIRD 2.0. */
    @Test
    void ignoresANodesRejectionBesideTheOneRoute() {
        String listing = """
                BIRD 2.0.12 ready.
                Table master4:
                192.0.2.0/24         unreachable [hopproof 16:56:42.270 from 127.0.0.2] * (101/-) [i]
                \tType: BGP univ
                \tBGP.origin: IGP
                \tBGP.as_path:
                \tBGP.next_hop: 198.51.100.2
                \tBGP.local_pref: 0
                \tBGP.community: (65535,65282)
                \tBGP.large_community: (64510, 7908, 2) (64510, 7910, 12345)
                \thopproof_code: 2
                                     unicast [provider 16:56:45.273 from 127.0.0.4] (100/?) [AS64500i]
                \tdev lo
                \tType: BGP univ
                \tBGP.origin: IGP
                \tBGP.as_path: 64502 64505 64501 64500
                \tBGP.next_hop: 198.51.100.2
                \tBGP.local_pref: 100
                """;
        String expected = "192.0.2.0/24 64502 64505 64501 64500";
        assertThat(describeRoute(PastedText.parseRecord(listing).update)).isEqualTo(expected);
        assertThat(describeRoute(PastedText.parseRecord(listing + "\tBGP.large_community: (64510, 7910, 1)").update))
                .isEqualTo(expected);
        assertThatThrownBy(() -> PastedText.parseRecord(listing.substring(0, listing.indexOf("unicast"))))
                .hasMessageContaining("only a node's rejection");
    }

    @Test
    void readsARowWithThousandsOfPrepends() {
        String row = "*> 192.0.2.0/24     198.51.100.1             0             0 " + "7 ".repeat(4000) + "9 i";
        assertThat(PastedText.parseRecord(row).update.pathLength).isEqualTo(4001);
    }

    static List<Path> listTextOutputs() throws IOException {
        return listOutputs().stream()
                .filter(file -> !file.getFileName().toString().matches(".*(json|ris-live|unknown).*"))
                .toList();
    }

    private static List<String> parsePaths(String text) {
        try {
            return PastedText.parseRoutes(text).stream()
                    .map(record -> record.error == null ? describeRoute(record.update) : "refused")
                    .toList();
        } catch (BadInputException e) {
            return List.of("refused");
        }
    }

    @ParameterizedTest
    @MethodSource("listTextOutputs")
    void neitherInventsNorSilentlyLosesARouteWhenATerminalWrapsLines(Path file) throws IOException {
        String text = Files.readString(file).split("--- expected", 2)[0];
        List<String> expected = parsePaths(text);
        for (int width = 60; width <= 100; width++) {
            List<String> actual = parsePaths(text.replaceAll("(.{" + width + "})(?=.)", "$1\n"));
            if (actual.contains("refused")) {
                assertThat(actual)
                        .filteredOn(route -> !route.equals("refused"))
                        .as("%s, width %d", file, width)
                        .isSubsetOf(expected);
            } else {
                assertThat(actual).as("%s, width %d", file, width).isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ios.txt", "ios-xr.txt", "nx-os.txt", "eos.txt", "frr-detail.txt", "junos.txt"})
    void readsTheSameRoutesWithAPagerPromptOnAnyLine(String fileName) throws IOException {
        List<String> lines = Files.readString(OUTPUTS.resolve(fileName))
                .split("--- expected", 2)[0]
                .lines()
                .toList();
        List<String> expected = parsePaths(String.join("\n", lines)).stream()
                .filter(route -> !route.equals("refused"))
                .toList();
        for (int index = 0; index < lines.size(); index++) {
            List<String> paged = new ArrayList<>(lines);
            paged.set(index, " --More--         " + lines.get(index));
            assertThat(parsePaths(String.join("\n", paged)))
                    .filteredOn(route -> !route.equals("refused"))
                    .as("line %d", index + 1)
                    .isEqualTo(expected);
        }
    }

    /** In the expected routes, LEAK and VALID stand for two paths, and P for their usual prefix. */
    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            junos-terse.txt ~ P VALID; P LEAK
            ios-pager-detail.txt ~ P VALID; P LEAK
            ios-pager-table.txt ~ 192.0.2.0/24 64503 64504; P LEAK; P VALID
            junos-wrapped-path.txt ~ refused
            ios-wrapped-row.txt ~ refused; 192.0.2.0/24 64503 64504
            pmacct-log.jsonl ~ P LEAK
            ios-attribute-bytes.txt ~ P 64503 64504
            ios-classful-ipv6-next-hop.txt ~ 192.0.2.128/25 64503 64504; 198.18.0.0/24 LEAK
            xr-validity-suffix.txt ~ 192.0.2.0/24 LEAK; 192.0.2.0/24 VALID; P LEAK
            ios-vrf-detail.txt ~ P LEAK; P LEAK
            eos.json ~ P LEAK
            junos.json ~ P LEAK
            sros-table.txt ~ refused
            leading-lines.txt ~ 203.0.113.0/25 LEAK
            junos-extensive.txt ~ P LEAK
            xr-hyphenated-header.txt ~ P LEAK
            eos-local-route.txt ~ 192.0.2.0/24
            bird-truncated-path.txt ~ refused
            """)
    void readsTheExternalSamples(String fileName, String expected) throws IOException {
        Path file = Path.of(System.getProperty("hopproof.shared"), "cases", "inputs", fileName);
        assumeTrue(Files.exists(file), "the samples are absent");
        assertThat(String.join("; ", parsePaths(Files.readString(file))))
                .isEqualTo(expected.replace("P ", "203.0.113.0/24 ")
                        .replace("LEAK", "64502 64501 64500")
                        .replace("VALID", "64503 64501 64500"));
    }
}
