package org.hopproof.formats.input;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.RouteDecoder;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.PathText;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.formats.text.SkippedInput;

/**
 * One line that a tool for route collector data prints.
 *
 * <pre>
 * bgpdump -m     type|[index|]time|kind|peer|peer ASN|prefix|[path identifier|]path|origin|...
 * bgpkit-parser  kind|time|peer|peer ASN|prefix|path|origin|...
 * bgpreader      type|kind|time|project|collector|router|router address|peer ASN|peer|prefix|next hop|path|origin ASN|...
 * </pre>
 */
final class CollectorText {
    private static final Pattern LINE_START =
            Pattern.compile("(?:BGP4MP|TABLE_DUMP)\\w*\\||BGP\\||[AW]\\|\\d|[UR]\\|[A-Z]\\|");
    private static final Pattern LARGE_COMMUNITY = Pattern.compile("(?<![\\d:])(\\d+):(\\d+):(\\d+)(?![\\d:])");
    private static final int COMMUNITIES_AFTER_PATH = 5;

    private CollectorText() {}

    static boolean matchesLine(String line) {
        return LINE_START.matcher(line).lookingAt();
    }

    static void parseLine(String line, RouteQueue routes) {
        String[] fields = line.split("\\|", -1);
        String type = fields[0];
        if (type.contains("_LOCAL")) {
            routes.skipped.countItem(SkippedInput.SENT_MESSAGES);
        } else if (type.equals("A") || type.equals("W")) {
            parseFields(fields, type, 3, 4, 5, routes);
        } else if (type.equals("U") || type.equals("R")) {
            // The first version of bgpreader has no fields for the router.
            int prefixIndex = fields.length > 7 && fields[7].contains("/") ? 7 : 9;
            boolean isMarker = type.equals("R") && (fields[1].equals("B") || fields[1].equals("E"));
            parseFields(fields, isMarker ? "STATE" : fields[1], prefixIndex - 2, prefixIndex, prefixIndex + 2, routes);
        } else {
            int kindIndex = fields.length > 3 && !fields[2].isEmpty() && Character.isDigit(fields[2].charAt(0)) ? 3 : 2;
            String kind = fields.length > kindIndex ? fields[kindIndex] : "";
            parseFields(fields, kind, kindIndex + 2, kindIndex + 3, kindIndex + (type.endsWith("_AP") ? 5 : 4), routes);
        }
    }

    private static void parseFields(
            String[] fields, String kind, int peerIndex, int prefixIndex, int pathIndex, RouteQueue routes) {
        switch (kind) {
            case "W" -> routes.skipped.countItem(SkippedInput.WITHDRAWALS);
            case "S", "STATE" -> routes.skipped.countItem(SkippedInput.SESSION_EVENTS);
            case "A", "B", "R" ->
                routes.addRoute(record -> {
                    if (fields.length <= pathIndex + 1) {
                        throw new BadInputException(
                                "the line is truncated: it has " + fields.length + " fields and no origin");
                    }
                    PrefixText.parse(fields[prefixIndex], record.update);
                    String path = fields[pathIndex];
                    PathText.parseSegments(path, record.update);
                    boolean isBgpreader = fields[0].equals("U") || fields[0].equals("R");
                    record.recorder = isBgpreader ? InputRecord.Recorder.COLLECTOR : InputRecord.Recorder.ANY;
                    int peerAsn = Asn.parse(fields[peerIndex]);
                    record.peerAsn = peerAsn == RouteDecoder.AS_TRANS || path.startsWith("(") || path.startsWith("[")
                            ? 0
                            : peerAsn;
                    // Large communities share the communities field, or follow it with bgpdump's -l option.
                    int communitiesIndex = pathIndex
                            + (pathIndex == prefixIndex + 2 && fields[0].length() == 1 ? 2 : COMMUNITIES_AFTER_PATH);
                    for (int index = communitiesIndex; index < Math.min(fields.length, communitiesIndex + 2); index++) {
                        addLargeCommunities(fields[index].replace("lg:", ""), record.update);
                    }
                });
            default ->
                routes.addError("record kind '" + JsonValues.abbreviate(kind) + "' is not one of A, B, R, W, S, STATE");
        }
    }

    /** Adds each {@code a:b:c} of {@code text} to {@code update}. */
    static void addLargeCommunities(String text, Update update) {
        Matcher matcher = LARGE_COMMUNITY.matcher(text);
        while (matcher.find()) {
            update.addCommunity(Asn.parse(matcher.group(1)), Asn.parse(matcher.group(2)), Asn.parse(matcher.group(3)));
        }
    }
}
