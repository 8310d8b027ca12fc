package org.hopproof.gateway.input;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.format.PrefixText;

/**
 * One line of {@code bgpdump -m}: {@code type|time|kind|peer|peer ASN|prefix|path|origin|next hop|local preference|
 * MED|communities|...}. A type that ends in {@code _AP} has a path identifier after the prefix.
 */
final class BgpdumpText {
    private static final int KIND_INDEX = 2;
    private static final int PREFIX_INDEX = 5;
    private static final int COMMUNITIES_AFTER_PATH = 5;
    private static final Pattern LARGE_COMMUNITY = Pattern.compile("\\b(\\d+):(\\d+):(\\d+)\\b");

    private BgpdumpText() {}

    static boolean matchesLine(String line) {
        return line.startsWith("BGP4MP") || line.startsWith("TABLE_DUMP");
    }

    /** Fills the empty {@code update}, or returns false for a withdrawal or a state change. */
    static boolean parseLine(String line, Update update) {
        String[] fields = line.split("\\|", -1);
        String kind = fields.length > KIND_INDEX ? fields[KIND_INDEX] : "";
        if (kind.equals("W") || kind.equals("STATE")) {
            return false;
        }
        if (!kind.equals("A") && !kind.equals("B")) {
            throw new BadInputException("bgpdump record kind '" + kind + "' is not one of A, B, W, STATE");
        }
        int pathIndex = PREFIX_INDEX + (fields[0].endsWith("_AP") ? 2 : 1);
        if (fields.length <= pathIndex + 1) {
            throw new BadInputException(
                    "the bgpdump line is truncated: it has " + fields.length + " fields and no origin");
        }
        PrefixText.parse(fields[PREFIX_INDEX], update);
        PathText.parseSegments(fields[pathIndex], update);
        // Large communities share the communities field, or follow it with bgpdump's -l option.
        int communitiesIndex = pathIndex + COMMUNITIES_AFTER_PATH;
        for (int index = communitiesIndex; index < Math.min(fields.length, communitiesIndex + 2); index++) {
            Matcher matcher = LARGE_COMMUNITY.matcher(fields[index]);
            while (matcher.find()) {
                update.addCommunity(
                        Asn.parse(matcher.group(1)), Asn.parse(matcher.group(2)), Asn.parse(matcher.group(3)));
            }
        }
        return true;
    }
}
