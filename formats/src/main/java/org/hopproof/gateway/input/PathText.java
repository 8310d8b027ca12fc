package org.hopproof.gateway.input;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.format.PrefixText;

/**
 * An AS path as routers and looking glasses print it, neighbor first: {@code 192.0.2.0/24 AS64502, 1.10 64500 i}. The
 * prefix and the origin code are optional. Braces hold an AS_SET; parentheses and brackets hold confederation
 * segments, which are dropped, except that brackets around the whole path are a list.
 */
public final class PathText {
    private static final int MAX_TOKEN_LENGTH = 60;
    private static final Pattern ORIGIN_CODE = Pattern.compile("(?iU)(?<=[\\d\\s,})\\]])(?:[ie?]|igp|egp|incomplete)$");
    private static final Pattern LEADING_PREFIX = Pattern.compile("[\\p{XDigit}.:]+/\\d+");
    private static final Pattern LIST = Pattern.compile("\\[([^\\[\\]]*)]");
    private static final Pattern TOKEN = Pattern.compile("(?iU)[{}()\\[\\]]|(?:AS\\s(?=\\d))?([^\\s,;\"'{}()\\[\\]]+)");

    private PathText() {}

    /**
     * Appends the path in {@code text} to {@code update} and sets its prefix, if {@code text} has one.
     *
     * @throws BadInputException naming the offending value
     */
    public static void parse(String text, Update update) {
        int commentIndex = text.indexOf('#');
        String path = (commentIndex < 0 ? text : text.substring(0, commentIndex)).strip();
        Matcher prefix = LEADING_PREFIX.matcher(path);
        if (prefix.lookingAt()) {
            PrefixText.parse(prefix.group(), update);
            path = path.substring(prefix.end());
        }
        path = ORIGIN_CODE.matcher(path).replaceFirst("").strip();
        Matcher list = LIST.matcher(path);
        parseSegments(list.matches() ? list.group(1) : path, update);
    }

    static void parseSegments(String path, Update update) {
        String expectedCloser = "";
        Matcher tokens = TOKEN.matcher(path);
        while (tokens.find()) {
            String asnText = tokens.group(1);
            if (asnText != null) {
                int asn = Asn.parse(
                        asnText.length() > MAX_TOKEN_LENGTH ? asnText.substring(0, MAX_TOKEN_LENGTH) + "..." : asnText);
                if (expectedCloser.isEmpty() || expectedCloser.equals("}")) {
                    update.addAsn(asn);
                }
            } else if (tokens.group().equals(expectedCloser)) {
                expectedCloser = "";
            } else {
                expectedCloser = openSegment(tokens.group(), expectedCloser);
                update.hasAsSet |= expectedCloser.equals("}");
            }
        }
        if (!expectedCloser.isEmpty()) {
            throw new BadInputException("the path lacks a closing '" + expectedCloser + "'");
        }
    }

    /** Returns the delimiter that closes the segment. Segments do not nest. */
    private static String openSegment(String delimiter, String expectedCloser) {
        int index = "{([".indexOf(delimiter);
        if (index < 0 || !expectedCloser.isEmpty()) {
            throw new BadInputException("the path has an unexpected '" + delimiter + "'");
        }
        return "})]".substring(index, index + 1);
    }
}
