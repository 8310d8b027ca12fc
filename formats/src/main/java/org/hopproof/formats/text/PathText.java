package org.hopproof.formats.text;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;

/**
 * The syntax of an AS path, neighbor first: {@code 192.0.2.0/24 AS64502, 1.10 64500 i}. The prefix, the origin code and
 * a router's annotations after the path are optional. Braces hold an AS_SET. Parentheses and brackets before the first ASN
 * hold confederation segments, which are dropped, except that brackets around the whole path are a list.
 */
public final class PathText {
    private static final Pattern LEADING_PREFIX = Pattern.compile("[\"']?([\\p{XDigit}.:]+/\\d+)");
    private static final Pattern ANNOTATION = Pattern.compile(
            "(?i)(?<![a-z])(?:received|aggregat|atomic|originator|looped"
                    + "|validation-state|history|suppressed|stale|removed|imported|or-id|c-lst|cluster list|path (?:sourced|locally)|origin )");
    private static final Pattern ORIGIN_CODE = Pattern.compile("(?i)(?<![^\\d\\s,})\\]])(?:[ie?]|igp|egp|incomplete)$");
    private static final Pattern EMPTY_PATH = Pattern.compile("(?i)local|none|nil");

    /** The last columns before the path in a router's table. A weight of 0 cannot be taken for an ASN. */
    private static final Pattern ZERO_WEIGHT = Pattern.compile("^(?:\\d+(?:\\s{2,}+|\\t)){0,2}0(?:\\s+|$)");

    private static final Pattern ORIGIN_ONLY = Pattern.compile("\\[(?:AS\\d+)?[ie?]]");
    private static final Pattern LIST = Pattern.compile("\\[([^\\[\\]]*)]");
    private static final Pattern ARROW = Pattern.compile("[-=]{0,2}>|<-{1,2}|[\u2190\u2192]");
    private static final Pattern GROUPED_DIGITS = Pattern.compile("(?<![\\d,])\\d{1,3},\\d{3}(?:[\\s;]+\\d|,\\s)");
    private static final Pattern TOKEN =
            Pattern.compile("(?iU)[{}()\\[\\]]|(?:AS\\s(?=\\d))?([^\\s,;\"'\u2018\u2019\u201C\u201D{}()\\[\\]]+)");

    private PathText() {}

    /**
     * Appends the path in {@code text} to {@code update} and sets its prefix, if {@code text} has one.
     *
     * @throws BadInputException naming the invalid value
     */
    public static void parse(String text, Update update) {
        parse(text, update, false);
    }

    /** As {@link #parse}, for a line of its own, which may be the end of a table's row from its metric or weight on. */
    public static void parseTyped(String text, Update update) {
        parse(text, update, true);
    }

    private static void parse(String text, Update update, boolean mayHaveWeight) {
        String path = text.strip();
        Matcher prefix = LEADING_PREFIX.matcher(path);
        if (prefix.lookingAt()) {
            PrefixText.parse(prefix.group(1), update);
            path = path.substring(prefix.end()).strip();
        }
        if (ORIGIN_ONLY.matcher(path).matches()) {
            throw new BadInputException(describeOriginOnly(path));
        }
        path = removeAnnotation(path);
        Matcher originCode = ORIGIN_CODE.matcher(path);
        if (originCode.find()) {
            path = path.substring(0, originCode.start()).strip();
            path = mayHaveWeight && path.startsWith("0")
                    ? ZERO_WEIGHT.matcher(path).replaceFirst("")
                    : path;
        }
        if (path.indexOf('{') < 0 && GROUPED_DIGITS.matcher(path).find()) {
            throw new BadInputException("'" + JsonValues.abbreviate(path) + "' may have thousands separators; write"
                    + " each ASN without a comma, and use one separator throughout");
        }
        Matcher list = LIST.matcher(path);
        if (!EMPTY_PATH.matcher(path).matches()) {
            parseSegments(ARROW.matcher(list.matches() ? list.group(1) : path).replaceAll(" "), update);
        }
    }

    /** Returns the error for the summary of a path that BIRD prints, such as {@code [AS64500i]}. */
    public static String describeOriginOnly(String summary) {
        return "BIRD shows only the origin in '" + summary + "'; paste the output of"
                + " 'show route all', which has the line BGP.as_path";
    }

    private static String removeAnnotation(String path) {
        Matcher annotation = ANNOTATION.matcher(path);
        int end = annotation.find() ? annotation.start() : 0;
        if (end == 0) {
            return path;
        }
        while (end > 0 && " \t,(".indexOf(path.charAt(end - 1)) >= 0) {
            end--;
        }
        return path.substring(0, end);
    }

    /** Appends a path that consists only of ASNs and segment delimiters. */
    public static void parseSegments(String path, Update update) {
        StringBuilder closingDelimiters = new StringBuilder();
        boolean isEveryAsnDecimal = true;
        Matcher tokens = TOKEN.matcher(path);
        while (tokens.find()) {
            String asnText = tokens.group(1);
            int depth = closingDelimiters.length();
            if (asnText != null) {
                if (asnText.endsWith("...") || asnText.endsWith("\u2026")) {
                    throw new BadInputException("the path is truncated at '" + JsonValues.abbreviate(asnText)
                            + "'; give the whole path, or the route as MRT");
                }
                int asn = Asn.parse(JsonValues.abbreviate(asnText));
                isEveryAsnDecimal &= asnText.endsWith(".0");
                if (depth == 0 || closingDelimiters.charAt(0) == '}') {
                    update.addAsn(asn);
                }
            } else if (depth > 0 && tokens.group().charAt(0) == closingDelimiters.charAt(depth - 1)) {
                closingDelimiters.setLength(depth - 1);
            } else {
                closingDelimiters.append(openSegment(tokens.group(), closingDelimiters.toString(), update));
            }
        }
        if (!closingDelimiters.isEmpty()) {
            throw new BadInputException("the path lacks a closing '" + closingDelimiters.charAt(0) + "'");
        }
        if (isEveryAsnDecimal && update.pathLength > 0) {
            throw new BadInputException("'" + JsonValues.abbreviate(path) + "' may be decimal numbers or asdot; write"
                    + " the ASNs as integers");
        }
    }

    /** Returns the delimiter that closes the segment. Only Junos nests them, as {@code ([65001 65002])}. */
    private static char openSegment(String delimiter, String closingDelimiters, Update update) {
        int index = "{([".indexOf(delimiter);
        if (index < 0 || !(closingDelimiters.isEmpty() || (closingDelimiters.equals(")") && delimiter.equals("[")))) {
            throw new BadInputException("the path has an unexpected '" + delimiter + "'");
        }
        if (index > 0 && update.pathLength > 0) {
            throw new BadInputException("'" + delimiter + "' follows " + Asn.format(update.path[update.pathLength - 1])
                    + ", but a confederation segment can only lead a path; write an AS_SET as {...}");
        }
        update.hasAsSet |= index == 0;
        return "})]".charAt(index);
    }
}
