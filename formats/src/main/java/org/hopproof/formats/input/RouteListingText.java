package org.hopproof.formats.input;

import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.PathText;
import org.hopproof.formats.text.PrefixText;
import org.jspecify.annotations.Nullable;

/**
 * Listings that give each route several lines. Their attributes are too many to know, so each route has two witnesses,
 * and one without the other is refused. Not thread-safe.
 *
 * <pre>
 * Layout                          Witness of the route     End marker of its path
 * Junos                           [BGP/170], Preference:   the origin code
 * BIRD                            [AS64500i]               that ASN
 * Cisco, EOS, FRR and OpenBGPD    the next hop's line      that line, or an annotation after the path
 * </pre>
 */
final class RouteListingText {
    /** A prefix, as group 1, after an optional route distinguisher. */
    static final String DESTINATION = "(?:\\[[\\d.]+:\\d+]|[\\d.]+:\\d+:(?=\\d+\\.)|(?:\\d{5,}|\\d+\\.[\\d.]+):\\d+:)?("
            + RouteTableText.PREFIX + ")";

    /** Identifies a line of BIRD whose summary is wrapped or truncated. Before a whole summary, any type is accepted. */
    private static final String BIRD_ROUTE_TYPE =
            "(?:unicast|unreachable|blackhole|prohibit(?:ed)?|recursive|multipath|via|dev)\\s";

    private static final String UNWRAP_ADVICE =
            "; turn off the terminal's line wrapping, or give JSON or only the ASNs";

    private static final Pattern PATH_START = Pattern.compile(
            "(?i)[\\s\"'\u2018\u201C{(\\[]*(?:(?:AS ?)?\\d(?!\\d*+(?:\\.\\d+\\.\\d|\\p{XDigit}*:))|local\\s*(?:[,(]|$)|[ie?]])");
    private static final Pattern PATH_LABEL = Pattern.compile(
            "(?is)(BGP\\.as_path|bgp_path|AS[ _-]?path)(?:\\s*[:=]|\\s(?=\\s*(?:\\d|nil\\b)))\\s*(?:Merged\\[\\d+]:)?(.*)");

    /** Junos uses the label of the path for its parts and for an annotation as well. */
    private static final Pattern NOT_A_PATH = Pattern.compile("\\s*(?:Recorded|AS[24] PA\\[.*)");

    private static final Pattern JUNOS_ORIGIN_CODE = Pattern.compile("(?<![A-Za-z])[IE?](?![A-Za-z])");
    private static final Pattern ANNOTATION = Pattern.compile("[, ] ?\\(?[A-Za-z]{4}");

    private static final Pattern ENTRY_HEADER =
            Pattern.compile("BGP routing table entry (?:for|information of) (?:" + DESTINATION + "\\b)?");
    private static final Pattern ROUTE_HEADER = Pattern.compile(
            "(?:\\* )?" + DESTINATION + "(?:\\s*[*+@#-]?\\[[A-Za-z]{3}|\\s+(?:\\(\\d+ entr|" + BIRD_ROUTE_TYPE + "))");

    /** BIRD prints a space after a route distinguisher. */
    private static final Pattern BIRD_HEADER = Pattern.compile("(?:\\* |[\\d.]++:\\d++ )?" + DESTINATION + "\\s");

    /** The start of a further route of the same prefix. Any other text there is a destination that is not understood. */
    private static final Pattern FURTHER_JUNOS_ROUTE = Pattern.compile("[*+@#-]?(?:\\[[A-Za-z_]|\\w+ +Preference: )");

    /** As {@link #FURTHER_JUNOS_ROUTE}. No destination of BIRD consists of letters only, so such a word is a route type. */
    private static final Pattern FURTHER_BIRD_ROUTE = Pattern.compile("[a-z?]*+\\s*+\\[|" + BIRD_ROUTE_TYPE);

    /** The next hop types and route states that Junos prints as a single word. Any other word may be a host name. */
    private static final String JUNOS_KEYWORD =
            "Accepted|Discard|Indirect|Local|Multipath|MultipathContrib|MultiRecv|Receive|Reject|Stale|Unusable";

    /**
     * A line that starts with an address and a length, or a single word. The attributes that are a single word, such as
     * {@code Discard}, {@code Flags:} and {@code (64500,1)}, are excluded.
     */
    private static final Pattern DESTINATION_LINE =
            Pattern.compile("[^\\s/]*+(?<=[\\d:])/\\d|(?!(?:" + JUNOS_KEYWORD + ")$|\\()\\S++(?<!:)$");

    private static final Pattern JUNOS_ENTRY_COUNT = Pattern.compile("\\s\\(\\d++ entr");

    private static final Pattern BIRD_ROUTE = Pattern.compile(
            "\\[[A-Za-z_][\\w.:-]* [^\\[\\]]*].{0,24}\\(\\d[/\\d?-]*\\)(?: (\\[(?:AS(\\d{1,10}))?[ie?]]))?");
    private static final Pattern JUNOS_ROUTE = Pattern.compile("\\[(\\w+)/\\d|^[*+@#-]?(\\w+) +Preference: ");
    private static final Pattern NEXT_HOP_LINE =
            Pattern.compile("\\S+ .{0,60}from \\S+ \\(\\d+\\.|Nexthop \\S+ \\(via ");
    private static final Pattern ATTRIBUTE = Pattern.compile(
            "BGP\\.\\w+:|bgp_\\w+:|Type: |Origin (?:IGP|EGP|(?i:incomplete))|Paths: |Last update|Refresh Epoch|Path #\\d"
                    + "|Not advertised|Advertised |TSI:|(?:> +)?to \\S+ via |> +via |via \\S+ on ");

    private final RouteQueue routes;
    private final CommunityLines communities = new CommunityLines();
    private @Nullable String prefix;
    private boolean hasEntry;

    /** The line that stands where the entry's prefix should, if it has none that can be read. Its routes are refused. */
    private @Nullable String unreadDestination;

    /** An unknown line since the last path or known attribute, which may have named another destination. */
    private @Nullable String possibleDestination;

    private int prefixIndentation;

    /** Lines that are indented further are attributes, even if they start with a number. */
    private int attributeIndentation = Integer.MAX_VALUE;

    /** The last route. Its large communities, and with them its link tokens, follow its path. */
    private @Nullable InputRecord openRoute;

    /** The error of a route whose path has not followed yet. */
    private @Nullable InputRecord routeWithoutPath;

    /** The origin that BIRD's summary of the route names. */
    private @Nullable String summaryOrigin;

    /** Whether a path has been read, or refused, since the last next hop. */
    private boolean hasPath;

    private boolean needsNextHop;
    private boolean isAfterRefusedPath;

    /** Junos lists the paths that it has advertised before the routes. */
    private boolean isInAdvertisements;

    /** The indentation of a line that announces a list of peers or update groups, which look like paths; else -1. */
    private int listIndentation = -1;

    private boolean isFirstListLine;

    RouteListingText(RouteQueue routes) {
        this.routes = routes;
    }

    static boolean startsWithPath(String content) {
        return PATH_START.matcher(content).lookingAt();
    }

    boolean isIncomplete(InputRecord record) {
        return record == openRoute || record == routeWithoutPath;
    }

    boolean hasEntry() {
        return hasEntry;
    }

    boolean isAttributeIndentation(int indentation) {
        return indentation > attributeIndentation;
    }

    boolean isAfterPath() {
        return needsNextHop || isAfterRefusedPath;
    }

    /** Returns whether a line that starts with a number is the rest of a wrapped path. */
    boolean isAfterRefusedPath() {
        return isAfterRefusedPath;
    }

    void finishListing() {
        startEntry(null, Integer.MAX_VALUE);
        hasEntry = false;
    }

    /** Starts an entry of BIRD or Junos, whose further routes omit {@code entryPrefix}. */
    void startPrefix(String entryPrefix, int indentation) {
        startEntry(entryPrefix, 0);
        prefixIndentation = indentation;
    }

    /** Returns whether the entry is in the layout of BIRD or Junos, in which no attribute is a prefix alone. */
    boolean hasRouteSummaries() {
        return attributeIndentation == 0;
    }

    private void startEntry(@Nullable String entryPrefix, int entryAttributeIndentation) {
        finishRoute();
        prefix = entryPrefix;
        unreadDestination = null;
        possibleDestination = null;
        hasEntry = true;
        attributeIndentation = entryAttributeIndentation;
        listIndentation = -1;
        isFirstListLine = false;
    }

    private void finishRoute() {
        refuseUnconfirmedPath();
        openRoute = null;
        routeWithoutPath = null;
        summaryOrigin = null;
        hasPath = false;
        isAfterRefusedPath = false;
        isInAdvertisements = false;
    }

    private void refuseUnconfirmedPath() {
        if (needsNextHop && openRoute != null && openRoute.error == null) {
            openRoute.error = "the path is incomplete: the line of its next hop does not follow" + UNWRAP_ADVICE;
        }
        needsNextHop = false;
    }

    /** Returns whether {@code content} starts the description of a prefix, or of one of its routes in BIRD or Junos. */
    boolean parseEntryHeader(String content, int indentation) {
        Matcher entry = ENTRY_HEADER.matcher(content);
        if (entry.find()) {
            startEntry(entry.group(1), Integer.MAX_VALUE);
            return true;
        }
        Matcher bird = BIRD_ROUTE.matcher(content);
        Matcher junos = JUNOS_ROUTE.matcher(content);
        boolean isBirdRoute = bird.find();
        Matcher header = (isBirdRoute ? BIRD_HEADER : ROUTE_HEADER).matcher(content);
        boolean hasPrefix = header.lookingAt();
        boolean isJunosRoute = !isBirdRoute && junos.find();
        if (!hasPrefix && !isBirdRoute && !isJunosRoute) {
            return false;
        }
        if (hasPrefix) {
            startPrefix(header.group(1), indentation);
        } else {
            Pattern furtherRoute = isBirdRoute ? FURTHER_BIRD_ROUTE : FURTHER_JUNOS_ROUTE;
            String destination = !furtherRoute.matcher(content).lookingAt()
                    ? content
                    : possibleDestination != null ? possibleDestination : unreadDestination;
            startEntry(prefix, 0);
            unreadDestination = destination;
        }
        if (isBirdRoute && bird.group(1) != null) {
            summaryOrigin = bird.group(2);
            routeWithoutPath = routes.addError(PathText.describeOriginOnly(bird.group(1)));
        } else if (isJunosRoute && ("BGP".equals(junos.group(1)) || "BGP".equals(junos.group(2)))) {
            routeWithoutPath = routes.addError("the route has no line 'AS path:'; paste all of its lines");
        }
        return true;
    }

    /** Returns whether {@code content} is a path with a label. Only with {@code isInEntry} does it get the entry's prefix. */
    boolean parseLabeledPath(String content, boolean isInEntry) {
        Matcher label = PATH_LABEL.matcher(content);
        if (!label.matches()) {
            return false;
        }
        String text = label.group(2);
        if (isInAdvertisements || NOT_A_PATH.matcher(text).matches()) {
            skipLine();
            return true;
        }
        if (routeWithoutPath != null) {
            routes.cancelRecord(routeWithoutPath);
        }
        String origin = summaryOrigin;
        InputRecord route = addEntryPath(text, isInEntry);
        openRoute = route;
        if (label.group(1).equals("AS path") && !JUNOS_ORIGIN_CODE.matcher(text).find()) {
            refuseIncompletePath(route, "it has no origin code");
        } else if (origin != null && !endsWithOrigin(route.update, origin)) {
            refuseIncompletePath(route, "it does not end with its origin AS" + origin);
        } else {
            needsNextHop = hasEntry
                    && attributeIndentation > 0
                    && !ANNOTATION.matcher(text).find();
        }
        return true;
    }

    private static boolean endsWithOrigin(Update route, String origin) {
        return route.hasAsSet
                || route.pathLength == 0
                || Asn.toLong(route.path[route.pathLength - 1]) == Long.parseLong(origin);
    }

    private void refuseIncompletePath(InputRecord route, String cause) {
        if (route.error == null) {
            route.error = "the path is incomplete: " + cause + UNWRAP_ADVICE;
        }
        isAfterRefusedPath = true;
    }

    /** Adds a line of router output that looks like a path, and is one only if its end marker follows. */
    void addUnlabeledPath(String content) {
        if (needsNextHop) {
            refuseUnconfirmedPath();
            isAfterRefusedPath = true;
            routes.skipped.countItem(RouterOutput.REFUSED_LINES);
        } else {
            openRoute = addEntryPath(content, true);
            needsNextHop = !ANNOTATION.matcher(content).find();
        }
    }

    /** An indented path may be the start of a partial listing, so its communities may follow. */
    InputRecord addTypedPath(String content, boolean isIndented) {
        InputRecord route = addPath(update -> PathText.parseTyped(TextLines.removeComment(content), update));
        openRoute = isIndented ? route : null;
        return route;
    }

    private InputRecord addEntryPath(String text, boolean isInEntry) {
        return addPath(update -> {
            if (isInEntry && unreadDestination != null) {
                throw new BadInputException("the route follows '" + JsonValues.abbreviate(unreadDestination)
                        + "', which does not start with an IPv4 or IPv6 prefix, so its prefix is unknown");
            }
            if (isInEntry && prefix != null) {
                PrefixText.parse(prefix, update);
            }
            PathText.parse(TextLines.removeComment(text), update);
        });
    }

    private InputRecord addPath(Consumer<Update> parser) {
        finishRoute();
        hasPath = true;
        possibleDestination = null;
        return routes.addRoute(record -> parser.accept(record.update));
    }

    /** Returns whether {@code content} is an attribute that only a router's listing has. */
    boolean parseAttribute(String content, int indentation) {
        boolean isListLine = listIndentation >= 0 && (isFirstListLine || indentation > listIndentation);
        isFirstListLine = content.startsWith("Advertised ") && content.endsWith(":") && !isInAdvertisements;
        listIndentation = isFirstListLine ? Math.max(2, indentation) : isListLine ? listIndentation : -1;
        if (NEXT_HOP_LINE.matcher(content).lookingAt()) {
            if (!hasPath && hasEntry) {
                finishRoute();
                routes.addError(
                        "no path precedes the next hop '" + JsonValues.abbreviate(content) + "'" + UNWRAP_ADVICE);
            }
            attributeIndentation = indentation > 1 ? indentation : Integer.MAX_VALUE;
            hasPath = false;
            needsNextHop = false;
        } else if (!isListLine
                && !isInAdvertisements
                && !parseCommunities(content)
                && !ATTRIBUTE.matcher(content).lookingAt()) {
            return false;
        }
        isInAdvertisements |= content.equals("TSI:");
        possibleDestination = null;
        skipLine();
        return true;
    }

    private boolean parseCommunities(String content) {
        try {
            return communities.parseLine(content, openRoute == null ? new Update() : openRoute.update);
        } catch (BadInputException e) {
            if (openRoute == null) {
                throw e;
            }
            openRoute.error = "a large community of the route is malformed: " + e.getMessage();
            return true;
        }
    }

    /** Skips a line that is no known attribute. A listing may have lost its indentation, so the line's form counts too. */
    void skipUnknownLine(String content, int indentation) {
        if (indentation <= prefixIndentation && hasRouteSummaries()) {
            if (JUNOS_ENTRY_COUNT.matcher(content).find()) {
                unreadDestination = content;
            } else if (DESTINATION_LINE.matcher(content).lookingAt()) {
                possibleDestination = content;
            }
        }
        skipLine();
    }

    private void skipLine() {
        refuseUnconfirmedPath();
        isAfterRefusedPath = false;
        routes.skipped.countItem(RouterOutput.OTHER_LINES);
    }
}
