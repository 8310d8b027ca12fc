package org.hopproof.formats.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.formats.bgp.TestMessages.*;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpdateParserTest {
    private static final UpdateEncoding AS4 = new UpdateEncoding(true, 0, true);
    private static final UpdateEncoding AS2 = new UpdateEncoding(false, 0, false);
    private static final UpdateEncoding ADD_PATH = new UpdateEncoding(true, Family.ALL_MASK, true);
    private static final String FULL_UPDATE = encodeUpdate(
            "00000007" + OTHER_PREFIX,
            encodePath(64501, -1)
                    + encodeCommunities(1, 2, 3)
                    + encodeIpv6Announcement("00000009" + IPV6_PREFIX)
                    + encodeAttribute(0x80, 15, "0002 01 0000000a 80 20010db8000000000000000000000001"),
            "00000008" + PREFIX);

    private final UpdateParser parser = new UpdateParser();
    private final ByteReader input = new ByteReader();
    private final ByteReader body = new ByteReader();

    private void parseBytes(byte[] message, UpdateEncoding encoding) {
        MessageHeader.readMessage(input.wrap("message", message, message.length), body);
        parser.parseUpdate(body, encoding);
    }

    private List<String> readRoutes() {
        List<String> routes = new ArrayList<>();
        while (parser.nextWithdrawal()) {
            routes.add("-" + parser.getPathId() + " " + PrefixText.format(parser.getRoute()));
        }
        while (parser.nextAnnouncement()) {
            routes.add("+" + parser.getPathId() + " " + describeRoute(parser.getRoute()));
        }
        return routes;
    }

    private String parsePath(String attributes, UpdateEncoding encoding) {
        parseBytes(decodeHex(encodeUpdate("", attributes + ORIGIN + NEXT_HOP, PREFIX)), encoding);
        assertThat(parser.getAttributeError()).isNull();
        return describeRoute(parser.getRoute());
    }

    @Test
    void readsBothFamiliesWithPathIdentifiersAndCommunities() {
        parseBytes(decodeHex(FULL_UPDATE), ADD_PATH);
        assertThat(readRoutes())
                .containsExactly(
                        "-7 203.0.113.0/24",
                        "-10 2001:db8::1/128",
                        "+8 192.0.2.0/24 64501 4294967295",
                        "+9 2001:db8::/32 64501 4294967295");
        assertThat(parser.getRoute().communityCount).isEqualTo(1);
        assertThat(parser.getRoute().communities).startsWith(1, 2, 3);
    }

    @Test
    void clearsAddressBitsAfterThePrefixLength() {
        parseBytes(decodeHex(encodeUpdate("", encodePath(1), "00 09 0aff")), AS4);
        assertThat(readRoutes()).containsExactly("+0 0.0.0.0/0 1", "+0 10.128.0.0/9 1");
    }

    @Test
    void skipsFamiliesOtherThanUnicast() {
        parseBytes(decodeHex(encodeUpdate("", encodePath(1) + encodeAttribute(0x80, 14, "0001 80 ffff"), "")), AS4);
        assertThat(readRoutes()).isEmpty();
    }

    @Test
    void dropsConfederationSegmentsAndMarksSets() {
        String segments = encodeSegment(3, 65001) + encodeSegment(2, 7);
        assertThat(parsePath(encodeAttribute(0x40, 2, encodeSegment(4, 65002) + segments), AS4))
                .isEqualTo("7 AS_SET");
        assertThat(parsePath(encodeAttribute(0x40, 2, segments), AS4)).isEqualTo("7");
        assertThat(parser.hasConfederationSegment()).isTrue();
        assertThat(parsePath(encodeAttribute(0x40, 2, encodeSegment(2, 7) + encodeSegment(1, 8, 9)), AS4))
                .isEqualTo("7 8 9 AS_SET");
        assertThat(parser.hasConfederationSegment()).isFalse();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "replaces the tail, 0202 00030d40 00000009, '', 7 200000 9",
        "is ignored when longer, 0204 00000001 00000002 00000003 00000004, '', 7 23456 9",
        "is ignored when malformed, 0205 00030d40, '', 7 23456 9",
        "is ignored after 2-byte aggregation, 0201 00030d40, c00706 0007 0a000001 c01208 00030d40 0a000001, 7 23456 9",
        "is used after 4-byte aggregation, 0201 00030d40, c00706 5ba0 0a000001 c01208 00030d40 0a000001, 7 23456 200000"
    })
    void mergesAs4Path(String name, String as4Path, String otherAttributes, String expected) {
        String attributes =
                encodeAttribute(0x40, 2, "0203 0007 5ba0 0009") + encodeAttribute(0xC0, 17, as4Path) + otherAttributes;
        assertThat(parsePath(attributes, AS2)).as(name).isEqualTo(expected);
    }

    @Test
    void ignoresAs4PathOnFourByteSessions() {
        assertThat(parsePath(encodePath(7, 8) + encodeAttribute(0xC0, 17, encodeSegment(2, 9)), AS4))
                .isEqualTo("7 8");
    }

    @Test
    void keepsTheFirstOfRepeatedAttributesAndDiscardsMalformedOptionalOnes() {
        assertThat(parsePath(encodePath(7) + encodePath(8) + "c00701 00" + "400601 00", AS4))
                .isEqualTo("7");
        assertThat(parsePath(encodeAttribute(0x40, 2, "0201 0007") + "400501 00", AS2))
                .isEqualTo("7");
    }

    @ParameterizedTest
    @CsvSource({
        "400101 03, ORIGIN has the undefined value 3",
        "c00101 00, ORIGIN is malformed",
        "400202 0200, AS_PATH has a segment of type 2 with 0 ASNs",
        "400206 0901 00000001, AS_PATH has a segment of type 9",
        "400206 0202 00000001, AS_PATH is truncated",
        "400303 010203, NEXT_HOP is malformed",
        "400501 00, LOCAL_PREF is malformed",
        "c00800, COMMUNITIES is malformed",
        "c02008 0000000100000002, LARGE_COMMUNITY is malformed",
        "c02302 0001, ONLY_TO_CUSTOMER is malformed",
        "c063ff, path attribute 99 has length 255"
    })
    void treatsRoutesWithMalformedAttributesAsWithdrawn(String attribute, String expectedError) {
        parseBytes(decodeHex(encodeUpdate("", attribute + encodePath(7), PREFIX)), AS4);
        assertThat(parser.getAttributeError()).contains(expectedError);
        assertThat(parser.nextAnnouncement()).isTrue();
        assertThat(PrefixText.format(parser.getRoute())).isEqualTo("192.0.2.0/24");
    }

    @Test
    void requiresMandatoryAttributesOnlyForAnnouncements() {
        parseBytes(decodeHex(encodeUpdate("", ORIGIN + NEXT_HOP, PREFIX)), AS4);
        assertThat(parser.getAttributeError()).contains("AS_PATH is missing");
        parseBytes(decodeHex(encodeUpdate(PREFIX, "", "")), AS4);
        assertThat(parser.getAttributeError()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "'', 21 c000020000, prefix length 33 exceeds 32",
        "'', 18 c000, prefix list is truncated",
        "800f03 000201 800f03 000201, '', MP_UNREACH_NLRI occurs twice",
        "800e08 000201 03 010203 00, '', next hop of 3 bytes",
        "800e40 000201, '', truncated"
    })
    void rejectsMessagesWhosePrefixesCannotBeDetermined(String attributes, String prefixes, String expectedError) {
        assertThatThrownBy(() -> parseBytes(decodeHex(encodeUpdate("", encodePath(7) + attributes, prefixes)), AS4))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining(expectedError);
    }

    @Test
    void reportsEveryMutationAsMalformedOrReadsItToTheEnd() {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int iteration = 0; iteration < 100_000; iteration++) {
            try {
                parseBytes(mutateBytes(decodeHex(FULL_UPDATE), random), iteration % 4 == 0 ? AS2 : ADD_PATH);
            } catch (MalformedMessageException expected) {
                continue;
            }
            readRoutes();
            acceptedCount++;
        }
        assertThat(acceptedCount).isBetween(10_000, 90_000);
    }

    @Test
    void allocatesNothingPerRoute() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        byte[] message = decodeHex(FULL_UPDATE);
        parseBytes(message, ADD_PATH);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        int routeCount = 0;
        while (routeCount < 200_000) {
            parseBytes(message, ADD_PATH);
            while (parser.nextWithdrawal() || parser.nextAnnouncement()) {
                routeCount++;
            }
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(routeCount);
    }

    @Test
    void readsWhatTheWriterPacksIntoMessagesOfLimitedLength() {
        List<String> expected = new ArrayList<>();
        List<String> actual = new ArrayList<>();
        List<Integer> lengths = new ArrayList<>();
        UpdateWriter writer = new UpdateWriter(4096, true, message -> {
            lengths.add(message.getLength());
            parseBytes(message.copyBytes(), ADD_PATH);
            assertThat(parser.getAttributeError()).isNull();
            actual.addAll(readRoutes());
        });
        Update route = Update.of(Role.UNSPECIFIED, 7);
        for (int group = 0; group < 6; group++) {
            Family family = group % 3 == 0 ? Family.IPV6 : Family.IPV4;
            if (group < 3) {
                writer.startAnnouncements(family, new byte[group == 1 ? 4 : 16])
                        .writeBytes(decodeHex(ORIGIN + "400206 0201 00000007"));
            } else {
                writer.startWithdrawals(family);
            }
            for (int index = 0; index < 1000; index++) {
                PrefixText.parse(
                        family == Family.IPV4 ? "10.1.2.3/" + index % 33 : "2001:db8:1:2:3:4:5:7/" + index % 129,
                        route);
                writer.addPrefix(route, index);
                expected.add(
                        group < 3
                                ? "+" + index + " " + describeRoute(route)
                                : "-" + index + " " + PrefixText.format(route));
            }
        }
        writer.finishMessage();
        assertThat(actual).isEqualTo(expected);
        assertThat(lengths).hasSizeLessThan(20).allMatch(length -> length <= 4096);
    }
}
