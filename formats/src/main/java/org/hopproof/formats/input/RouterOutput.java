package org.hopproof.formats.input;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.PathText;
import org.hopproof.formats.text.PrefixText;
import org.jspecify.annotations.Nullable;

/**
 * Typed paths, and what the show commands of Junos, IOS, IOS XR, NX-OS, EOS, BIRD, FRR, OpenBGPD and GoBGP print, whole
 * or in part. Once a prompt, a banner or a header has marked the text as such output, lines that hold no path are
 * counted as skipped; before that they are errors. Not thread-safe.
 */
final class RouterOutput {
    private static final String OTHER_LINES = "lines of router output without a path";
    private static final String PREFIX = RouteTableText.PREFIX;

    private static final Pattern PLAIN_PATH = Pattern.compile("[1-9][\\d ]*");
    private static final Pattern PATH_START =
            Pattern.compile("(?i)[\\s\"'\u2018\u201C{(\\[]*(?:(?:AS ?)?\\d(?!\\d*(?:\\.\\d+\\.\\d|\\p{XDigit}*:))|"
                    + PREFIX + "|local\\s*(?:,|$)|[ie?]])");
    private static final Pattern PATH_LABEL = Pattern.compile(
            "(?i)(?:BGP\\.as_path|bgp_path|AS[ _-]?path)(?:\\s*[:=]|\\s(?=\\s*(?:\\d|nil\\b)))\\s*(?:Merged\\[\\d+]:)?(.*)");

    /** Junos uses the label of the path for its parts and for a remark as well. */
    private static final Pattern NOT_A_PATH = Pattern.compile("Recorded|AS[24] PA\\[.*");

    private static final Pattern BANNER = Pattern.compile(
            "(?:\\S*[#>$%] ?|(?:sudo )?)(?:sh|sho|show|display|birdc6?|bgpctl|gobgp|vtysh)\\s.*"
                    + "|(?:BGP (?:table version|router identifier|routing table information)|Status codes|BIRD \\S+ ready|flags: \\*|Paths: "
                    + "|Table \\S+:|\\S+: \\d+ destinations|Displayed |Total number|Processed \\d|[A-Z][a-z]{2} [A-Z][a-z]{2} +\\d+ \\d\\d:).*");
    private static final Pattern ATTRIBUTE = Pattern.compile(
            "BGP\\.\\w+:|bgp_\\w+:|Type: |Origin (?:IGP|EGP|incomplete)"
                    + "|Last update|Refresh Epoch|Path #\\d|Not advertised|Advertised |(?:> )?to \\S+ via |via \\S+ on |\\S+ .{0,40}from \\S+ \\(\\d+\\.");
    private static final Pattern ENTRY_HEADER =
            Pattern.compile("BGP routing table entry (?:for|information of) (?:(" + PREFIX + ")\\b)?");
    private static final Pattern ROUTE_HEADER =
            Pattern.compile("(?:\\* )?(" + PREFIX + ")\\s+(?:[*+@#-]?\\[[A-Za-z]{3}|\\(\\d+ entr"
                    + "|(?:unicast|unreachable|blackhole|prohibit|multipath|via|dev)\\s)");
    private static final Pattern BIRD_ROUTE =
            Pattern.compile("\\[[A-Za-z_][\\w.:-]* [^\\]]*].{0,24}\\(\\d+[/\\d?-]*\\)(?: (\\[(?:AS\\d+)?[ie?]]))?");
    private static final Pattern LONE_PREFIX = Pattern.compile(PREFIX);
    private static final Pattern LARGE_COMMUNITIES =
            Pattern.compile("(?i)(?:BGP\\.|bgp_)?large[ _-]?communit\\w+:(.*)");
    private static final Pattern JUNOS_LARGE_COMMUNITY = Pattern.compile("large:(\\S+)");
    private static final Pattern BIRD_COMMUNITY_ROW = Pattern.compile("\\(\\w+, ?\\w");
    private static final Pattern BGPDUMP_BLOCK = Pattern.compile("TIME: \\d\\d/\\d\\d/\\d\\d ");

    private final RouteQueue routes;
    private final RouteTableText table;
    private boolean isRouterOutput;
    private @Nullable String prefix;

    /** The last route of a detailed listing. Its large communities, and with them its link tokens, follow its path. */
    private @Nullable InputRecord openRoute;

    /** The error of a BIRD route whose path has not followed yet. */
    private @Nullable InputRecord routeWithoutPath;

    private boolean isInCommunities;

    /** The indentation of a line that announces a list of peers or update groups, which look like paths; else -1. */
    private int listIndentation = -1;

    private boolean isFirstListLine;

    RouterOutput(RouteQueue routes) {
        this.routes = routes;
        table = new RouteTableText(routes);
    }

    /** Returns whether later lines may still change {@code record}. */
    boolean isIncomplete(InputRecord record) {
        return record == openRoute || record == routeWithoutPath;
    }

    /** Ends the current output, at the end of the text or before a line of another format. */
    void finishOutput() {
        table.finishTable();
        startEntry(null);
        isRouterOutput = false;
    }

    private void startEntry(@Nullable String entryPrefix) {
        prefix = entryPrefix;
        openRoute = null;
        routeWithoutPath = null;
    }

    /** @throws BadInputException if the whole text is in a form that cannot be read */
    void parseLine(String line) {
        String content = line.strip();
        int indentation = line.length() - line.stripLeading().length();
        if (BGPDUMP_BLOCK.matcher(content).lookingAt()) {
            throw new BadInputException("this is bgpdump's multi-line form; give the MRT file, or run bgpdump with -m");
        }
        try {
            if (!isRouterOutput && PLAIN_PATH.matcher(content).matches()) {
                addPath(content, false);
            } else if (!TextLines.isEmptyRow(content)
                    && !parseListLine(content, indentation)
                    && !parseCommunities(content)) {
                parseContent(content, indentation > 0);
            }
        } catch (BadInputException e) {
            routes.addError(String.valueOf(e.getMessage()));
        }
    }

    private boolean parseListLine(String content, int indentation) {
        boolean isListLine = listIndentation >= 0 && (isFirstListLine || indentation > listIndentation);
        isFirstListLine = content.startsWith("Advertised ") && content.endsWith(":");
        listIndentation = isFirstListLine ? indentation : isListLine ? listIndentation : -1;
        if (isListLine) {
            routes.skipped.countItem(OTHER_LINES);
        }
        return isListLine;
    }

    private boolean parseCommunities(String content) {
        Matcher large = LARGE_COMMUNITIES.matcher(content);
        String communities;
        if (large.matches()) {
            communities = large.group(1).replace(", ", ":");
        } else if (isInCommunities && BIRD_COMMUNITY_ROW.matcher(content).lookingAt()) {
            communities = content.replace(", ", ":");
        } else if (content.startsWith("Communities:")) {
            communities = String.join(
                    " ",
                    JUNOS_LARGE_COMMUNITY
                            .matcher(content)
                            .results()
                            .map(match -> match.group(1))
                            .toList());
        } else {
            isInCommunities = content.contains("community:");
            return false;
        }
        isInCommunities = true;
        if (openRoute != null) {
            CollectorText.addLargeCommunities(communities, openRoute.update);
        }
        return true;
    }

    private void parseContent(String content, boolean isIndented) {
        Matcher label = PATH_LABEL.matcher(content);
        if (label.matches() && !NOT_A_PATH.matcher(label.group(1).strip()).matches()) {
            if (routeWithoutPath != null) {
                routes.cancelRecord(routeWithoutPath);
            }
            openRoute = addPath(label.group(1), isIndented);
        } else if (table.parseHeader(content) || parseEntryHeader(content)) {
            isRouterOutput = true;
        } else if (BANNER.matcher(content).matches()) {
            isRouterOutput = true;
            table.finishTable();
        } else if (label.matches() || ATTRIBUTE.matcher(content).lookingAt()) {
            isRouterOutput |= !label.matches();
            routes.skipped.countItem(OTHER_LINES);
        } else if (table.parseRow(content)) {
            startEntry(null);
        } else if (isRouterOutput && LONE_PREFIX.matcher(content).matches()) {
            startEntry(content);
        } else if (isRouterOutput && !PATH_START.matcher(content).lookingAt()) {
            routes.skipped.countItem(OTHER_LINES);
        } else {
            InputRecord route = addPath(content, isIndented);
            openRoute = isRouterOutput || isIndented ? route : null;
        }
    }

    /** Returns whether {@code content} starts the description of a prefix, or of one of its routes in BIRD. */
    private boolean parseEntryHeader(String content) {
        Matcher entry = ENTRY_HEADER.matcher(content);
        Matcher route = ROUTE_HEADER.matcher(content);
        Matcher birdRoute = BIRD_ROUTE.matcher(content);
        boolean isBirdRoute = birdRoute.find();
        if (entry.lookingAt()) {
            startEntry(entry.group(1));
        } else if (route.lookingAt()) {
            startEntry(route.group(1));
        } else if (isBirdRoute) {
            startEntry(prefix);
        } else {
            return false;
        }
        table.finishTable();
        if (isBirdRoute && birdRoute.group(1) != null) {
            routeWithoutPath = routes.addRoute(record -> {
                throw PathText.createOriginOnlyError(birdRoute.group(1));
            });
        }
        return true;
    }

    /** Only an indented path belongs to the prefix above it. */
    private InputRecord addPath(String text, boolean isIndented) {
        startEntry(isIndented ? prefix : null);
        return routes.addRoute(record -> {
            if (prefix != null) {
                PrefixText.parse(prefix, record.update);
            }
            PathText.parse(TextLines.removeComment(text), record.update);
        });
    }
}
