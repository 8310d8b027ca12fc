package org.hopproof.formats.input;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.path.Update;

/** The lines of a listing that hold large communities, or an attribute's bytes. Not thread-safe. */
final class CommunityLines {
    private static final int LARGE_COMMUNITY_TYPE = 32;
    private static final int DIGITS_PER_COMMUNITY = 24;

    private static final Pattern LARGE_COMMUNITIES =
            Pattern.compile("(?i)(?:BGP\\.|bgp_)?large[ _-]?communit\\w+:(.*)");
    private static final Pattern JUNOS_LARGE_COMMUNITY = Pattern.compile("large:(\\S+)");

    /** The further lines of a long list: BIRD's tuples, or NX-OS's and Junos's values. */
    private static final Pattern CONTINUATION = Pattern.compile("\\(\\w+, ?\\w|(?:large:)?\\d+:\\d+:\\d+(?:\\s|$)");

    /** IOS prints an attribute that it does not know in hexadecimal. */
    private static final Pattern UNKNOWN_ATTRIBUTE = Pattern.compile(
            "unknown [\\w-]+ attribute: flag 0x\\p{XDigit}+ type 0x(\\p{XDigit}{1,2}) length 0x(\\p{XDigit}{1,4})\\b");

    private static final Pattern HEX_ROW = Pattern.compile("(?:value\\s+)?(\\p{XDigit}{2}[\\p{XDigit} ]*)");

    private final StringBuilder digits = new StringBuilder();
    private int missingDigitCount;
    private int attributeType;
    private boolean isInList;

    /** Returns whether the stripped {@code line} is such a line, and adds its large communities to {@code route}. */
    boolean parseLine(String line, Update route) {
        if (parseBytes(line, route)) {
            return true;
        }
        Matcher large = LARGE_COMMUNITIES.matcher(line);
        if (large.matches()) {
            CollectorText.addLargeCommunities(large.group(1).replace(", ", ":"), route);
        } else if (isInList && CONTINUATION.matcher(line).lookingAt()) {
            CollectorText.addLargeCommunities(line.replace(", ", ":").replace("large:", ""), route);
        } else if (line.startsWith("Communities:")) {
            JUNOS_LARGE_COMMUNITY
                    .matcher(line)
                    .results()
                    .forEach(match -> CollectorText.addLargeCommunities(match.group(1), route));
        } else {
            isInList = false;
            return false;
        }
        isInList = true;
        return true;
    }

    private boolean parseBytes(String line, Update route) {
        Matcher header = UNKNOWN_ATTRIBUTE.matcher(line);
        if (header.lookingAt()) {
            attributeType = Integer.parseInt(header.group(1), 16);
            missingDigitCount = 2 * Integer.parseInt(header.group(2), 16);
            digits.setLength(0);
            return true;
        }
        Matcher row = HEX_ROW.matcher(line);
        if (missingDigitCount <= 0 || !row.matches()) {
            missingDigitCount = 0;
            return false;
        }
        String rowDigits = row.group(1).replace(" ", "");
        missingDigitCount -= rowDigits.length();
        digits.append(rowDigits);
        while (attributeType == LARGE_COMMUNITY_TYPE && digits.length() >= DIGITS_PER_COMMUNITY) {
            route.addCommunity(
                    HexFormat.fromHexDigits(digits, 0, 8),
                    HexFormat.fromHexDigits(digits, 8, 16),
                    HexFormat.fromHexDigits(digits, 16, 24));
            digits.delete(0, DIGITS_PER_COMMUNITY);
        }
        return true;
    }
}
