package org.hopproof.formats.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.decodeHex;
import static org.hopproof.formats.bgp.TestMessages.encodeAttribute;
import static org.hopproof.formats.bgp.TestMessages.encodeCommunities;
import static org.hopproof.formats.bgp.TestMessages.encodePath;
import static org.hopproof.formats.bgp.TestMessages.encodeUpdate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.junit.jupiter.api.Test;

class UpdateScannerTest {
    private static final UpdateEncoding ENCODING = new UpdateEncoding(true, 0, true);
    private static final String ATTRIBUTES = encodePath(64501, 64500) + encodeCommunities(1, 2, 3);
    private static final String REACH_HEADER = "0002 01 10 20010db8000000000000000000000001 00";

    private final UpdateScanner scanner = new UpdateScanner();

    private static ByteReader readBody(byte[] message) {
        ByteReader body = new ByteReader().wrap("message", message, message.length);
        body.skip(MessageHeader.LENGTH);
        return body;
    }

    private static String encodeIpv6Update(String attributes, String prefixes) {
        return encodeUpdate("", encodeAttribute(0x80, 14, REACH_HEADER + prefixes) + attributes, "");
    }

    private List<Object> getDigest() {
        return List.of(scanner.getDigestHigh(), scanner.getDigestLow());
    }

    private List<Object> computeDigest(String message) {
        assertThat(scanner.scanUpdate(readBody(decodeHex(message)))).isTrue();
        return getDigest();
    }

    @Test
    void theDigestIgnoresThePrefixesAndTheLengthThatTheyCause() {
        assertThat(computeDigest(encodeUpdate("", ATTRIBUTES, "18c00002")))
                .isEqualTo(computeDigest(encodeUpdate("", ATTRIBUTES, "080a 080b")));
        assertThat(computeDigest(encodeIpv6Update(ATTRIBUTES, "2020010db8")))
                .isEqualTo(computeDigest(encodeIpv6Update(ATTRIBUTES, "3020010db80001".repeat(100))));
    }

    @Test
    void everyByteOfAnyLengthChangesTheDigest() {
        Set<List<Object>> digests = new HashSet<>();
        for (int length : new int[] {0, 1, 4, 5, 6, 12, 13, 14, 29, 30, 1019, 1020, 1021, 1035, 2100}) {
            for (int position = -1; position < length; position++) {
                String value = position < 0
                        ? "00".repeat(length)
                        : "00".repeat(position) + "80" + "00".repeat(length - position - 1);
                assertThat(digests.add(computeDigest(encodeUpdate("", encodeAttribute(0xC0, 99, value), "080a"))))
                        .as("byte %d of %d", position, length)
                        .isTrue();
            }
        }
    }

    /** Whatever a receiver would take from an earlier message with the same digest is what the parser finds. */
    @Test
    void agreesWithTheParserOnDamagedMessages() {
        String unreach = encodeAttribute(0x80, 15, "0002 01 2020010db9");
        List<byte[]> originals = List.of(
                decodeHex(encodeUpdate("", ATTRIBUTES, "18c00002 080a")),
                decodeHex(encodeUpdate("080b", ATTRIBUTES, "18c00002")),
                decodeHex(encodeIpv6Update(ATTRIBUTES, "2020010db8")),
                decodeHex(encodeIpv6Update(ATTRIBUTES + unreach, "2020010db8")),
                decodeHex(encodeUpdate("", ATTRIBUTES + encodeAttribute(0x80, 14, REACH_HEADER + "102001"), "080a")));
        Map<List<Object>, String> attributesByDigest = new HashMap<>();
        Random random = new Random(1);
        int recognizedCount = 0;
        for (int round = 0; round < 100_000; round++) {
            byte[] message = originals.get(round % originals.size()).clone();
            for (int count = random.nextInt(3); count > 0; count--) {
                message[MessageHeader.LENGTH + random.nextInt(message.length - MessageHeader.LENGTH)] ^=
                        (byte) (1 << random.nextInt(8));
            }
            if (scanner.scanUpdate(readBody(message))) {
                List<String> parsed = parseMessage(message);
                String known = attributesByDigest.get(getDigest());
                if (known != null) {
                    recognizedCount++;
                    assertThat(listScannedRoutes(known)).isEqualTo(parsed);
                } else if (!parsed.isEmpty()) {
                    attributesByDigest.put(getDigest(), parsed.get(0).split("\\|", -1)[0]);
                }
            }
        }
        assertThat(recognizedCount).isGreaterThan(10_000);
    }

    private List<String> listScannedRoutes(String attributes) {
        List<String> routes = new ArrayList<>();
        Update prefix = new Update();
        try {
            for (PrefixList prefixes = scanner.openPrefixes(ENCODING, null); prefixes.readPrefix(prefix); ) {
                routes.add(attributes + "|" + PrefixText.format(prefix));
            }
        } catch (MalformedMessageException e) {
            assertThat(routes).isEmpty();
        }
        return routes;
    }

    /** Returns no route for a malformed message. */
    private static List<String> parseMessage(byte[] message) {
        UpdateParser parser = new UpdateParser();
        List<String> routes = new ArrayList<>();
        try {
            parser.parseUpdate(readBody(message), ENCODING);
        } catch (MalformedMessageException e) {
            return routes;
        }
        assertThat(parser.nextWithdrawal()).isFalse();
        while (parser.getAttributeError() == null && parser.nextAnnouncement()) {
            ByteWriter attributes = new ByteWriter();
            parser.getAttributes().copyAttributes(attributes, 1L << AttributeType.MP_REACH_NLRI.code);
            parser.getNextHop(new ByteReader()).readRemaining(attributes);
            routes.add(Arrays.toString(attributes.copyBytes()) + "|" + PrefixText.format(parser.getRoute()));
        }
        return routes;
    }
}
