package org.hopproof.core.path;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;

/** Autonomous system numbers, held everywhere as the 32 bits of an {@code int} and read as unsigned. */
public final class Asn {
    private static final long MAX_VALUE = 0xFFFF_FFFFL;
    private static final Pattern SYNTAX = Pattern.compile("(?i)(?:AS)?(\\d{1,18})(?:\\.(\\d{1,5}))?");

    private Asn() {}

    /** Parses asplain or asdot (RFC 5396), with an optional {@code AS} prefix. */
    public static int parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new BadInputException("'" + text + "' is not an ASN; expected a form such as 64500, AS64500 or 1.10");
        }
        long first = Long.parseLong(matcher.group(1));
        if (matcher.group(2) == null) {
            return fromLong(first);
        }
        long second = Long.parseLong(matcher.group(2));
        if (first > 0xFFFF || second > 0xFFFF) {
            throw new BadInputException("'" + text + "' is not an ASN; each asdot part must be at most 65535");
        }
        return (int) (first << 16 | second);
    }

    public static int fromLong(long value) {
        if (value < 0 || value > MAX_VALUE) {
            throw new BadInputException("ASN " + value + " is outside the range 0 to " + MAX_VALUE);
        }
        return (int) value;
    }

    public static long toLong(int asn) {
        return Integer.toUnsignedLong(asn);
    }

    /** Returns the form used in messages, such as {@code AS64500}. */
    public static String format(int asn) {
        return "AS" + Integer.toUnsignedString(asn);
    }
}
