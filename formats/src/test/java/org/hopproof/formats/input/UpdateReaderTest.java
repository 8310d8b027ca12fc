package org.hopproof.formats.input;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.formats.bgp.TestMessages.*;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateReaderTest {
    private static final String AS2_PATH = ORIGIN + NEXT_HOP + "400206 0202 0007 5ba0" + "c01106 0201 00030d40";
    private static final String AS4_PEER = "0000fbf5 0000fbfe 0000 0001 0a000001 0a000002";
    private static final String PEER_INDEX = encodeRecord(13, 1, "0a000001 0000 0001 02 0a000002 0a000002 0000fbf5");
    private static final String UPDATE_RECORD =
            encodeRecord(16, 4, AS4_PEER + encodeUpdate(IPV6_PREFIX, encodePath(1, -1), PREFIX + OTHER_PREFIX));

    /** One record of each supported kind, and a state change. */
    private static final byte[] MRT = decodeHex(UPDATE_RECORD
            + encodeRecord(16, 5, AS4_PEER + "0001 0002")
            + encodeRecord(16, 1, "fbf5 fbfe 0000 0001 0a000001 0a000002" + encodeUpdate("", AS2_PATH, PREFIX))
            + encodeRecord(
                    17,
                    9,
                    "00000000" + AS4_PEER
                            + encodeUpdate("", encodePath(2) + encodeCommunities(1, 2, -1), "00000009" + PREFIX))
            + encodeRecord(12, 1, "0000 0001 c0000200 18 01 00000000 0a000002 fbf5" + prependLength(2, AS2_PATH))
            + PEER_INDEX
            + encodeRecord(13, 2, "00000000" + PREFIX + "0002" + encodeEntry("", 3) + encodeEntry("", 4))
            + encodeRecord(13, 10, "00000001" + IPV6_PREFIX + "0001" + encodeEntry("00000009", 5)));

    private static String encodeRecord(int type, int subtype, String body) {
        return "5f000000%04x%04x".formatted(type, subtype) + prependLength(4, body);
    }

    private static String encodeEntry(String pathId, int asn) {
        return "0000 00000000" + pathId + prependLength(2, encodePath(asn));
    }

    private static List<String> readRoutes(byte[] bytes) throws IOException {
        List<String> routes = new ArrayList<>();
        try (UpdateReader reader = UpdateReader.open(new ByteArrayInputStream(bytes), "input")) {
            InputRecord record = new InputRecord();
            while (reader.readRecord(record)) {
                Update route = record.update;
                String communities = route.communityCount == 0
                        ? ""
                        : " " + Arrays.toString(Arrays.copyOf(route.communities, 3 * route.communityCount));
                String verifier = record.verifier == 0 ? "" : " at " + record.verifier;
                routes.add(record.error != null ? record.error : describeRoute(route) + communities + verifier);
            }
        }
        return routes;
    }

    private static byte[] compressBytes(String format, byte[] bytes) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (OutputStream compressor = new CompressorStreamFactory().createCompressorOutputStream(format, output)) {
            compressor.write(bytes);
        }
        return output.toByteArray();
    }

    private static byte[] runBgpdump(Path file) throws IOException {
        return new ProcessBuilder("bgpdump", "-q", "-m", "-l", file.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .getInputStream()
                .readAllBytes();
    }

    private static boolean isBgpdumpInstalled() {
        return Arrays.stream(System.getenv("PATH").split(":"))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, "bgpdump")));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "64502 64501 64500|64502 64501 64500",
                "AS64502, as64501,AS 64500|64502 64501 64500",
                "1.10\t4294967295 i|65546 4294967295",
                "64501\u00a064500?|64501 64500",
                "64501 64500 IGP # comment|64501 64500",
                "[64501, \"64500\"]|64501 64500",
                "2001:db8::/32 64501 64500 e|2001:db8::/32 64501 64500",
                "(65001 65002) [65003] 64501|64501",
                "{1,2}|1 2 AS_SET"
            })
    void readsPastedPaths(String line, String expected) throws IOException {
        assertThat(readRoutes(line.getBytes(UTF_8))).containsExactly(expected);
    }

    @Test
    void reportsEachBadLineAloneWithItsNumberAndValue() throws IOException {
        String text = """
                1 2
                1 4294967296

                1 x
                1 {2
                BGP4MP|1|A|10.0.0.1|1|192.0.2.0/24|1 2
                BGP4MP|1|W|10.0.0.1|1|192.0.2.0/24
                1 - 2
                {"verifier": 9, "as_path": [3, 4]}
                {"as_path": [3,
                {"as_path": [5]}
                """;
        assertThat(readRoutes(text.getBytes(UTF_8)))
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("1 2"),
                        line -> assertThat(line).startsWith("input, line 2: ").contains("4294967296"),
                        line -> assertThat(line).startsWith("input, line 4: ").contains("'x'"),
                        line -> assertThat(line).startsWith("input, line 5: ").contains("closing '}'"),
                        line -> assertThat(line).startsWith("input, line 6: ").contains("truncated"),
                        line -> assertThat(line).startsWith("input, line 8: ").contains("'-'"),
                        line -> assertThat(line).isEqualTo("3 4 at 9"),
                        line -> assertThat(line).startsWith("input, line 10: ").contains("JSON"),
                        line -> assertThat(line).isEqualTo("5"));
    }

    @Test
    void acceptsByteOrderMarksAndAnyLineEnding() throws IOException {
        String text = "\uFEFF1 2\r\n\r\n# comment\r  3 4  ";
        assertThat(readRoutes(text.getBytes(UTF_8))).containsExactly("1 2", "3 4");
        assertThat(readRoutes(text.getBytes(UTF_16LE))).containsExactly("1 2", "3 4");
        assertThat(readRoutes(new byte[0])).isEmpty();
    }

    @Test
    void rejectsOtherBinaryData() {
        assertThatThrownBy(() -> readRoutes(decodeHex("d4c3b2a1 02000400")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("expected MRT");
    }

    @Test
    void readsEveryKindOfMrtRecord() throws IOException {
        assertThat(readRoutes(MRT))
                .containsExactly(
                        "192.0.2.0/24 1 4294967295",
                        "203.0.113.0/24 1 4294967295",
                        "192.0.2.0/24 7 200000",
                        "192.0.2.0/24 2 [1, 2, -1]",
                        "192.0.2.0/24 7 200000",
                        "192.0.2.0/24 3",
                        "192.0.2.0/24 4",
                        "2001:db8::/32 5");
    }

    private static String readSkipped(String hex) throws IOException {
        try (UpdateReader reader = UpdateReader.open(new ByteArrayInputStream(decodeHex(hex)), "input")) {
            assertThat(reader.readRecord(new InputRecord())).isFalse();
            return reader.getSkipped().formatCounts();
        }
    }

    @Test
    void readsDeprecatedAndGenericRecordTypes() throws IOException {
        String body = "0000" + prependLength(2, AS2_PATH) + PREFIX;
        String session = "fbf5 fbfe 0000 0001 0a000001 0a000002";
        String records = encodeRecord(5, 1, "0007 0a000001 fbfe 0a000002" + body)
                + encodeRecord(
                        16, 2, session + "0000 0001 00000000 0001 01 04 0a000001" + PREFIX + prependLength(2, AS2_PATH))
                + encodeRecord(13, 12, "00000000 0002 01 00000009" + IPV6_PREFIX + "0001" + encodeEntry("", 5));
        assertThat(readRoutes(decodeHex(records)))
                .containsExactly("192.0.2.0/24 7 200000", "192.0.2.0/24 7 200000", "2001:db8::/32 5");
    }

    @Test
    void countsEveryRecordThatYieldsNoRoute() throws IOException {
        String announcement = AS4_PEER + encodeUpdate("", encodePath(64510, 1), PREFIX);
        String vpnRoute = encodePath(1) + encodeAttribute(0x80, 14, "0001 80 00 00");
        assertThat(readSkipped(encodeRecord(11, 0, "00")
                        + encodeRecord(16, 7, announcement)
                        + encodeRecord(17, 11, "00000000" + announcement)
                        + encodeRecord(16, 5, AS4_PEER + "0001 0002")
                        + encodeRecord(16, 4, AS4_PEER + encodeUpdate(PREFIX + OTHER_PREFIX, vpnRoute, ""))
                        + encodeRecord(13, 3, "00000000")))
                .isEqualTo("MRT records of type 11: 1, messages that the recording router sent: 2, records of families"
                        + " other than IPv4 and IPv6 unicast: 2, state changes and messages other than updates: 1,"
                        + " withdrawals: 2");
    }

    @ParameterizedTest
    @CsvSource({
        "4, 00000001 180a0100, 10.1.0.0/24",
        "4, 00000000 00, 0.0.0.0/0",
        "4, 00000102 100a01 00000103 100a01, 10.1.0.0/16 10.1.0.0/16",
        "4, 9abcdef0 180a0100, 10.1.0.0/24",
        "4, 00 180a0100, 0.0.0.0/0 10.1.0.0/24",
        "4, 180a0100 180a0200, 10.1.0.0/24 10.2.0.0/24",
        "9, 180a0100, 10.1.0.0/24",
        "9, 190a010000, 10.1.0.0/25",
        "9, 180a0100 180a0200, 10.2.0.0/24"
    })
    void detectsPathIdentifiersWhateverTheSubtypeDeclares(int subtype, String prefixes, String expected)
            throws IOException {
        String record = encodeRecord(16, subtype, AS4_PEER + encodeUpdate("", encodePath(1), prefixes));
        assertThat(readRoutes(decodeHex(record)))
                .map(route -> route.replace(" 1", ""))
                .containsExactly(expected.split(" "));
    }

    @Test
    void refusesPrefixesThatFitBothReadingsOfAnUnknownSession() throws IOException {
        String record = encodeRecord(16, 4, AS4_PEER + encodeUpdate("", encodePath(1), "170a0101 180a0200"));
        assertThat(readRoutes(decodeHex(record))).singleElement().asString().contains("ADD-PATH");
    }

    @Test
    void readsTableEntriesWithUnsetFlagsAndUndeclaredPathIdentifiers() throws IOException {
        String attributes = "000101 00" + encodeAttribute(0, 2, encodeSegment(2, 3, 4)) + "000504 00000064";
        String entry = "0000 00000000 00000009" + prependLength(2, attributes);
        assertThat(readRoutes(decodeHex(encodeRecord(13, 2, "00000000" + PREFIX + "0001" + entry))))
                .containsExactly("192.0.2.0/24 3 4");
    }

    @Test
    void refusesAConfederationSegmentThatDoesNotLeadThePath() throws IOException {
        String path = encodeAttribute(0x40, 2, encodeSegment(2, 1) + encodeSegment(3, 2) + encodeSegment(2, 3));
        assertThat(readRoutes(decodeHex(encodeRecord(16, 4, AS4_PEER + encodeUpdate("", ORIGIN + path, PREFIX)))))
                .singleElement()
                .asString()
                .contains("192.0.2.0/24", "confederation segment after");
    }

    @Test
    void takesTheNeighborFromAnExternalSessionOnly() throws IOException {
        String update = encodeUpdate("", encodePath(1), PREFIX);
        String records = encodeRecord(16, 4, AS4_PEER + update)
                + encodeRecord(16, 4, AS4_PEER.replace("fbf5", "fbfe") + update)
                + PEER_INDEX
                + encodeRecord(13, 2, "00000000" + PREFIX + "0002" + encodeEntry("", 3) + encodeEntry("", 4));
        List<Integer> neighbors = new ArrayList<>();
        try (UpdateReader reader = UpdateReader.open(new ByteArrayInputStream(decodeHex(records)), "input")) {
            InputRecord record = new InputRecord();
            for (int verifier : new int[] {64510, 64510, 64510, 64501}) {
                assertThat(reader.readRecord(record)).isTrue();
                record.resolveSession(verifier, Role.UNSPECIFIED);
                neighbors.add(record.update.neighborAsn);
            }
        }
        assertThat(neighbors).containsExactly(64501, 0, 64501, 0);
    }

    private static Role resolveRole(byte[] input, int verifier, Role requestedRole) throws IOException {
        try (UpdateReader reader = UpdateReader.open(new ByteArrayInputStream(input), "input")) {
            InputRecord record = new InputRecord();
            assertThat(reader.readRecord(record)).isTrue();
            assertThat(record.error).isNull();
            record.resolveSession(verifier, requestedRole);
            return record.update.role;
        }
    }

    @Test
    void mrtIsAnObserversUnlessItNamesTheVerifierAsItsRecorder() throws IOException {
        byte[] update = decodeHex(encodeRecord(16, 4, AS4_PEER + encodeUpdate("", encodePath(1), PREFIX)));
        byte[] table =
                decodeHex(PEER_INDEX + encodeRecord(13, 2, "00000000" + PREFIX + "0001" + encodeEntry("", 64501)));

        assertThat(resolveRole(update, 64510, null)).isEqualTo(Role.UNSPECIFIED);
        assertThat(resolveRole(update, 64511, null)).isEqualTo(Role.OBSERVER);
        assertThat(resolveRole(update, 64511, Role.PEER)).isEqualTo(Role.PEER);
        assertThat(resolveRole(table, 64510, null)).isEqualTo(Role.OBSERVER);
        assertThat(resolveRole(table, 64510, InputRecord.parseRoleOption("role", "policy")))
                .isEqualTo(Role.UNSPECIFIED);
    }

    /** The verifier is AS9. */
    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            OBSERVER ~ {"type": "ris_message", "data": {"peer_asn": "1", "path": [1, 2], "announcements": [{"prefixes": ["192.0.2.0/24"]}]}}
            OBSERVER ~ {"path": [1, 2], "announcements": [{"prefixes": ["192.0.2.0/24"]}]}
            OBSERVER ~ {"type": "ANNOUNCE", "peer_asn": 1, "prefix": "192.0.2.0/24", "as_path": [1, 2]}
            OBSERVER ~ BGP4MP|1|A|192.0.2.1|1|192.0.2.0/24|1 2|IGP
            OBSERVER ~ TABLE_DUMP2|1|B|192.0.2.1|9|192.0.2.0/24|9 2|IGP
            OBSERVER ~ A|1|192.0.2.1|1|192.0.2.0/24|1 2|IGP
            OBSERVER ~ U|A|1|ris|rrc00|||1|192.0.2.1|192.0.2.0/24|192.0.2.1|1 2|2||
            UNSPECIFIED ~ TABLE_DUMP2|1|B|192.0.2.1|9|192.0.2.0/24|1 2|IGP
            UNSPECIFIED ~ {"verifier": 9, "peer_asn": 1, "as_path": [1, 2]}
            UNSPECIFIED ~ {"ip_prefix": "192.0.2.0/24", "peer_asn": 1, "as_path": "1 2"}
            UNSPECIFIED ~ {"as_path": [1, 2]}
            PEER ~ {"neighbor_role": "peer", "peer_asn": 1, "as_path": [1, 2]}
            """)
    void collectorsTextIsAnObservers(Role expected, String line) throws IOException {
        assertThat(resolveRole(line.getBytes(UTF_8), 9, null)).isEqualTo(expected);
    }

    @Test
    void readsAnMrtFileWhoseTimestampIsTheBzip2Signature() throws IOException {
        assertThat(readRoutes(decodeHex(UPDATE_RECORD.replaceFirst("5f000000", "425a6839"))))
                .hasSize(2);
    }

    @Test
    void continuesAfterAMalformedMrtRecord() throws IOException {
        String malformed = encodeRecord(16, 4, AS4_PEER + encodeUpdate("", encodePath(1), "ff"));
        assertThat(readRoutes(decodeHex(malformed + UPDATE_RECORD)))
                .hasSize(3)
                .startsWith("input, MRT record 1: IPv4 prefix length 255 exceeds 32");
    }

    @Test
    void namesTheRecordInWhichAnMrtFileEnds() {
        assertThatThrownBy(() -> readRoutes(Arrays.copyOf(MRT, MRT.length - 1)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("MRT record 8: the input is truncated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gz", "bzip2", "xz"})
    void readsConcatenatedCompressedStreamsAndReportsEveryTruncation(String format) throws IOException {
        byte[] compressed = compressBytes(format, MRT);
        byte[] concatenated = Arrays.copyOf(compressed, 2 * compressed.length);
        System.arraycopy(compressed, 0, concatenated, compressed.length, compressed.length);
        assertThat(readRoutes(concatenated)).hasSize(16);
        for (int length = 6; length < compressed.length; length++) {
            byte[] truncated = Arrays.copyOf(compressed, length);
            assertThatThrownBy(() -> readRoutes(truncated))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("truncated");
        }
    }

    @Test
    void reportsMutatedFilesOnlyAsBadInput() throws IOException {
        byte[] text = "BGP4MP|1|A|::1|1|::/0|1 {2,3}|IGP|::1|0|0|1:2:3|\n10.0.0.0/8 (1) 1.2 i\n{\"as_path\":[1]}\n"
                .getBytes(UTF_8);
        List<byte[]> originals = List.of(MRT, MRT, text, compressBytes("gz", MRT), compressBytes("bzip2", text));
        Random random = new Random(1);
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 5000; iteration++) {
            try {
                readRoutes(mutateBytes(originals.get(iteration % originals.size()), random));
            } catch (BadInputException expected) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(500, 4500);
    }

    @Test
    void readsBgpdumpOutputAsItReadsTheMrtFile(@TempDir Path directory) throws IOException {
        assumeTrue(isBgpdumpInstalled(), "bgpdump is not installed");
        assertThat(readRoutes(runBgpdump(Files.write(directory.resolve("all.mrt"), MRT))))
                .isEqualTo(readRoutes(MRT));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"routeviews.jinx.updates.20150401.bz2", "openbgpd_rib_table-v2.mrt", "bird-mrtdump_rib.mrt"})
    void findsTheSameAnnouncementsAsBgpdump(String sampleName) throws IOException {
        Path file = Path.of(System.getProperty("hopproof.shared"), "samples", sampleName);
        assumeTrue(Files.exists(file) && isBgpdumpInstalled(), "the samples or bgpdump are absent");
        byte[] output = runBgpdump(file);
        List<String> expected = new String(output, UTF_8)
                .lines()
                .map(line -> line.split("\\|", -1))
                .filter(fields -> fields[2].equals("A") || fields[2].equals("B"))
                .map(fields -> {
                    String path = fields[fields[0].endsWith("_AP") ? 7 : 6];
                    return (fields[5] + " "
                                    + path.replace("{", "").replace(',', ' ').replace("}", " AS_SET"))
                            .strip();
                })
                .toList();
        assertThat(readRoutes(Files.readAllBytes(file))).isNotEmpty().isEqualTo(expected);
        assertThat(readRoutes(output)).isEqualTo(expected);
    }
}
