package org.hopproof.formats.bgp;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.Collectors;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;

/** Builds BGP messages as hexadecimal text, with no use of {@link UpdateWriter}. Spaces are ignored. */
public final class TestMessages {
    public static final String ORIGIN = "40 01 01 00";
    public static final String NEXT_HOP = "40 03 04 c6336401";
    public static final String IPV6_NEXT_HOP = "10 20010db8000000000000000000000001";

    /** 192.0.2.0/24. */
    public static final String PREFIX = "18 c00002";

    /** 203.0.113.0/24. */
    public static final String OTHER_PREFIX = "18 cb0071";

    /** 2001:db8::/32. */
    public static final String IPV6_PREFIX = "20 20010db8";

    private TestMessages() {}

    public static byte[] decodeHex(String hex) {
        return HexFormat.of().parseHex(hex.replace(" ", ""));
    }

    /** Returns {@code hex} after its length in a field of {@code byteCount} bytes. */
    public static String prependLength(int byteCount, String hex) {
        return HexFormat.of().toHexDigits(decodeHex(hex).length, 2 * byteCount) + hex;
    }

    public static String encodeInts(int... values) {
        return Arrays.stream(values).mapToObj(HexFormat.of()::toHexDigits).collect(Collectors.joining());
    }

    public static String encodeAttribute(int flags, int code, String value) {
        return "%02x%02x".formatted(flags | 0x10, code) + prependLength(2, value);
    }

    public static String encodeSegment(int type, int... asns) {
        return "%02x%02x".formatted(type, asns.length) + encodeInts(asns);
    }

    /** Returns ORIGIN, an AS_PATH of 4-byte ASNs and NEXT_HOP. */
    public static String encodePath(int... asns) {
        return ORIGIN + encodeAttribute(0x40, 2, asns.length == 0 ? "" : encodeSegment(2, asns)) + NEXT_HOP;
    }

    public static String encodeCommunities(int... fields) {
        return encodeAttribute(0xC0, 32, encodeInts(fields));
    }

    public static String encodeIpv6Announcement(String prefixes) {
        return encodeAttribute(0x80, 14, "0002 01" + IPV6_NEXT_HOP + "00" + prefixes);
    }

    public static String encodeMessage(int type, String body) {
        return "ff".repeat(16) + "%04x%02x".formatted(19 + decodeHex(body).length, type) + body;
    }

    public static String encodeUpdate(String withdrawn, String attributes, String announced) {
        return encodeMessage(2, prependLength(2, withdrawn) + prependLength(2, attributes) + announced);
    }

    public static OpenMessage createOpen(int asn, int addPathSendFamilies, int addPathReceiveFamilies) {
        OpenMessage open = new OpenMessage();
        open.asn = asn;
        open.holdSeconds = 90;
        open.routerId = 0x0A000001;
        open.hasFourByteAsns = true;
        open.families = Family.ALL_MASK;
        open.addPathSendFamilies = addPathSendFamilies;
        open.addPathReceiveFamilies = addPathReceiveFamilies;
        return open;
    }

    public static String encodeOpen(OpenMessage open) {
        ByteWriter output = new ByteWriter();
        open.write(output);
        return HexFormat.of().formatHex(output.copyBytes());
    }

    /** Returns the prefix and the path, such as {@code 192.0.2.0/24 64501 64500}. */
    public static String describeRoute(Update route) {
        StringBuilder text = new StringBuilder(route.ipVersion == 0 ? "" : PrefixText.format(route));
        for (int index = 0; index < route.pathLength; index++) {
            text.append(' ').append(Integer.toUnsignedString(route.path[index]));
        }
        return text.append(route.hasAsSet ? " AS_SET" : "").toString().strip();
    }

    /** Returns a copy of {@code original} with a few bytes changed, and sometimes truncated. */
    public static byte[] mutateBytes(byte[] original, Random random) {
        byte[] mutant =
                Arrays.copyOf(original, random.nextInt(8) == 0 ? 1 + random.nextInt(original.length) : original.length);
        for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
            int index = random.nextInt(mutant.length);
            mutant[index] = (byte) (random.nextBoolean() ? random.nextInt() : mutant[index] + random.nextInt(5) - 2);
        }
        return mutant;
    }
}
