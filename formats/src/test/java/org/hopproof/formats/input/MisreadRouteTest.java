package org.hopproof.formats.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.formats.bgp.TestMessages.describeRoute;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A route of a router's output gets its own prefix and its whole path, or is refused. */
class MisreadRouteTest {
    private static final String JUNOS_ROUTE = """
            inet6.0: 2 destinations, 2 routes (2 active, 0 holddown, 0 hidden)
            fd00:1000::/32     *[BGP/170] 1d 02:03:04, localpref 100
                                  AS path: 7 I, validation-state: unverified
                                >  to 2001:db8::1 via ae0.0
            """;
    private static final String JUNOS_ATTRIBUTES = """
            *[BGP/170] 1d 02:03:04, localpref 100
                                  AS path: 8 9 I, validation-state: unverified
                                [BGP/170] 1d 02:03:04, localpref 90
                                  AS path: 6 9 I, validation-state: unverified
            """;
    private static final String TABLE_HEADER = "   Network          Next Hop            Metric LocPrf Weight Path\n";

    private static List<String> parseRoutes(String text) {
        return PastedText.parseRoutes(text).stream()
                .map(record -> record.error == null ? describeRoute(record.update) : "refused")
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n                   "})
    void readsAJunosPrefixThatFillsOrExceedsItsColumn(String separator) {
        String text = JUNOS_ROUTE + "fd00:2000:3000::/48" + separator + JUNOS_ATTRIBUTES;
        List<String> expected = List.of("fd00:1000::/32 7", "fd00:2000:3000::/48 8 9", "fd00:2000:3000::/48 6 9");
        assertThat(parseRoutes(text)).isEqualTo(expected);
        assertThat(parseRoutes(text.indent(4))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fd00:2000::/48,*   ", "default            ", "customer-prefix\n                   "})
    void refusesTheRoutesOfAnUnknownJunosDestination(String destination) {
        assertThat(parseRoutes(JUNOS_ROUTE + destination + JUNOS_ATTRIBUTES))
                .containsExactly("fd00:1000::/32 7", "refused", "refused");
    }

    @Test
    void refusesARouteOfBirdAfterAReplyCode() {
        assertThat(parseRoutes("""
                192.0.2.0/24         unicast [cust 13:43:56.991] * (100) [AS7i]
                 \tBGP.as_path: 7
                1007-203.0.113.0/24       unicast [cust 13:43:56.991] * (100) [AS8i]
                 \tBGP.as_path: 8
                """)).containsExactly("192.0.2.0/24 7", "refused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"unicast", "unreachable", "blackhole", "prohibited", "recursive", "???", "", "unlisted"})
    void readsARouteOfBirdWithAnyType(String type) {
        String text = """
                192.0.2.0/24         TYPE [r1 13:43:56.991] * (100) [AS7i]
                \tBGP.as_path: 7
                                     TYPE [r2 13:43:56.991] (100) [AS8i]
                \tBGP.as_path: 8
                203.0.113.0/24       TYPE [static1 13:43:56.991] * (200)
                                     unicast [r1 13:43:56.991] (100) [AS9i]
                \tBGP.as_path: 9
                64510:1 10.0.0.0/8   TYPE [r1 13:43:56.991] * (100) [AS6i]
                \tBGP.as_path: 6
                """.replace("TYPE", type);
        assertThat(parseRoutes(text))
                .containsExactly("192.0.2.0/24 7", "192.0.2.0/24 8", "203.0.113.0/24 9", "10.0.0.0/8 6");
    }

    private static String replaceIndentation(String text, String indentation) {
        return text.replaceAll("(?m)^[ \t]*", indentation);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " "})
    void readsFurtherRoutesWithoutIndentation(String indentation) {
        for (String text : List.of("""
                192.0.2.0/24         unicast [r1 13:43:56.991] * (100) [AS7i]
                    dev lo
                    preference: 100
                    bgp_path: 7
                    bgp_community: (64501,7)
                    Internal route handling values: 0L 3G 0S id 1
                                     unicast [r2 13:43:56.991] (100) [AS8i]
                    bgp_path: 8
                """, """
                192.0.2.0/24       *[Static/5] 1d 02:03:04
                                      Discard
                                    [BGP/170] 1d 02:03:04, localpref 100
                                      AS path: 7 I, validation-state: unverified
                                    >  via gr-0/0/0.0
                                    [BGP/170] 1d 02:03:04, localpref 90
                                      AS path: 8 I, validation-state: unverified
                """, """
                192.0.2.0/24 (2 entries, 1 announced)
                        *BGP    Preference: 170/-101
                                AS path: 7 I
                                Accepted
                                Router ID: 10.0.0.1
                         BGP    Preference: 170/-91
                                AS path: 8 I
                """)) {
            assertThat(parseRoutes(replaceIndentation(text, indentation)))
                    .as(text)
                    .containsExactly("192.0.2.0/24 7", "192.0.2.0/24 8");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"customer-prefix\n", "fd00:2000::/48,*\n", "default (2 entries, 1 announced)\nTSI:\n"})
    void refusesAnUnknownDestinationWithoutIndentation(String destination) {
        assertThat(parseRoutes(replaceIndentation(JUNOS_ROUTE + destination + JUNOS_ATTRIBUTES, " ")))
                .containsExactly("fd00:1000::/32 7", "refused", "refused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\t", "\t0\t", "\t0\t100\t", "\t\t\t100\t", "\t\t 0\t\t", "\t0\t0\t"})
    void separatesTheWeightAfterATabFromThePath(String columns) {
        String header = TABLE_HEADER.replaceAll(" {2,}", "\t");
        String rowStart = "*> 192.0.2.0/24\t198.51.100.1" + columns;
        assertThat(parseRoutes(header + rowStart + "0 7 8 i")).containsExactly("192.0.2.0/24 7 8");
        // A number before the last tab may also be the weight, of the path 200 7 8.
        boolean isAmbiguous = !columns.isBlank();
        assertThat(parseRoutes(header + rowStart + "200 7 8 i"))
                .containsExactly(isAmbiguous ? "refused" : "192.0.2.0/24 7 8");
        assertThat(parseRoutes(header + rowStart + "0 0 8 i")).containsExactly("192.0.2.0/24 0 8");
        assertThat(parseRoutes(rowStart + "0 7 8 i")).containsExactly("192.0.2.0/24 7 8");
        assertThat(parseRoutes(rowStart + "200 7 8 i")).containsExactly("refused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"7 8", "0 8"})
    void readsThePathCellOfATabSeparatedTable(String path) {
        String header = "Network\tNext Hop\tMetric\tLocPrf\tWeight\tPath\n";
        String row = "*> 192.0.2.0/24\t198.51.100.1%s" + path + " i";
        for (String text : List.of(
                header + row.formatted("\t\t\t200\t"),
                header + row.formatted("\t0\t"),
                TABLE_HEADER + row.formatted("\t0\t100\t200\t"),
                row.formatted("\t0\t100\t200\t"),
                row.formatted("\t5\t\t0\t"))) {
            assertThat(parseRoutes(text)).as(text).containsExactly("192.0.2.0/24 " + path);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\t", " \t", "\t ", " \t "})
    void keepsTheFirstAsOfARowWithAnEmptyCell(String separator) {
        String cellHeader = "Network|Next Hop|Metric|LocPrf|Weight|Path\n";
        for (String header : List.of(TABLE_HEADER, cellHeader, "")) {
            for (String cells : List.of("|0||0|", "||100|0|", "|||0|")) {
                for (String path : List.of("7 8", "7", "0 8", "7 0 8")) {
                    String text =
                            (header + "*> 192.0.2.0/24|198.51.100.1" + cells + path + " i").replace("|", separator);
                    assertThat(parseRoutes(text)).as(text).containsExactly("192.0.2.0/24 " + path);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\t0\t7 8", "\t0\t0\t7 8", "\t0 \t 0 \t 7 8", "\t0\t\t200\t7 8", "\t0\t\t200\t0 8"})
    void refusesARowWhoseLastCellMayStartWithTheWeight(String cells) {
        assertThat(parseRoutes(TABLE_HEADER + "*> 192.0.2.0/24\t198.51.100.1" + cells + " i"))
                .containsExactly("refused");
    }

    @Test
    void takesNoLabelForARow() {
        assertThat(parseRoutes("""
                BGP routing table entry for 192.0.2.0/24, version 9
                Paths: (1 available, best #1)
                  Path type: internal, path is valid, is best path
                             Imported from 645:1:192.0.2.0/24
                  AS-Path: 9 8 , path sourced external to AS
                    198.51.100.2 (metric 0) from 198.51.100.2 (10.0.0.9)
                """)).containsExactly("192.0.2.0/24 9 8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"7 0 9", "7 8 0 9", "0 9", "0 0 9"})
    void keepsAs0InAPath(String path) {
        String row = "*>i192.0.2.0/24     198.51.100.1             0    100      0 " + path + " i\n";
        String junosRow = "* 192.0.2.0/24            198.51.100.1         0                  " + path + " I\n";
        for (String text : List.of(
                TABLE_HEADER + row,
                row,
                "  Prefix                  Nexthop              MED     Lclpref    AS path\n" + junosRow,
                "*>\t192.0.2.0/24\t198.51.100.1\t0\t100\t0\t" + path + " i")) {
            assertThat(parseRoutes(text)).as(text).containsExactly("192.0.2.0/24 " + path);
        }
        for (String text :
                List.of("0 " + path + " i", "AS path: " + path + " I", "{\"as_path\": \"" + path + " i\"}")) {
            assertThat(parseRoutes(text)).as(text).containsExactly(path);
        }
    }

    @Test
    void readsIndentedJsonWhoseCrEndsTheReadersBuffer() {
        String object = "{\r\n  \"as_path\": [7]\r\n}\r\n";
        for (int length = 8186; length < 8194; length++) {
            assertThat(parseRoutes(" ".repeat(length) + object)).containsExactly("7");
        }
    }

    /** Each line has a million characters, on which a pattern with quadratic time runs for hours. */
    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            ` ` ~ 9 ~ ``
            `x ` ~ `[a ` ~ ``
            `[a b] (` ~ 9 ~ ``
            AS path: ~ ` ` ~ `\u2028z`
            `Network Next Hop ` ~ `path ` ~ `\u2028z`
            `flags ` ~ `destination gateway ` ~ `\u2028z`
            `*> 192.0.2.0/24 ` ~ 9 ~ ` : [{Origin: i}]`
            `*> 192.0.2.0/24 x` ~ ` ` ~ `: [{Origin: i}]`
            `*> 192.0.2.0/24 x ` ~ `[{Origin:` ~ `\u2028z`
            """)
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void readsALongLineInLinearTime(String start, String unit, String end) {
        String text = "7\n" + start + unit.repeat(1_000_000 / unit.length()) + end;
        assertThat(parseRoutes(text)).startsWith("7");
    }

    @Test
    void stopsEarlyIfOneRouteIsExpectedAndAMessageHasMany() {
        String message =
                "{\"path\": [7], \"announcements\": [{\"prefixes\": [" + "\"::/0\",".repeat(1000) + "\"::/0\"]}]}";
        assertThatThrownBy(() -> PastedText.parseRecord(message)).hasMessageContaining("over 32 routes");
    }

    @Test
    void refusesTheRoutesOfAJunosHostNameThatLooksLikeAnAttribute() {
        assertThat(parseRoutes(JUNOS_ROUTE + "Customer\n                   " + JUNOS_ATTRIBUTES))
                .containsExactly("fd00:1000::/32 7", "refused", "refused");
    }

    @Test
    void keepsTheFirstAsOfARowThatOmitsCellsUnderAHeaderWithTabsAndSpaces() {
        assertThat(parseRoutes("Network\tNext Hop\tMetric LocPrf Weight Path\n*> 192.0.2.0/24\t198.51.100.1\t0\t7 8 i"))
                .singleElement()
                .isIn("192.0.2.0/24 7 8", "refused");
    }
}
