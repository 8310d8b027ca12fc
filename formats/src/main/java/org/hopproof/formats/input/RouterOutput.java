package org.hopproof.formats.input;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.SkippedInput;

/**
 * Typed paths, and the output of routers' show commands, whole or in part: a {@link RouteTableText} or a {@link
 * RouteListingText}. A line that may hold a route is read or refused, never skipped. After a refusal, the rest of the
 * unknown layout is counted and not read, so that its numbers do not become paths. Not thread-safe.
 */
final class RouterOutput {
    static final String OTHER_LINES = "lines of router output without a path";
    static final String REFUSED_LINES = "lines that continue a refused line";

    private enum State {
        /** Each line is a path. */
        TYPED,
        /** A typed line was no path. Lines that are indented below it belong to it. */
        UNKNOWN_BLOCK,
        /** A prompt, a banner or a header has marked the text as a router's output. */
        OUTPUT,
        /** A line of the output was refused. Reading resumes at a prompt, a banner, a header or a prefix's row. */
        UNKNOWN_LAYOUT,
        /** A Junos table of another address family, which ends as an unknown layout does. */
        OTHER_FAMILY
    }

    private static final String PREFIX = RouteTableText.PREFIX;
    private static final Pattern PLAIN_PATH = Pattern.compile("[1-9][\\d ]*");
    private static final Pattern PREFIX_ONLY_LINE = Pattern.compile(RouteListingText.DESTINATION);
    private static final Pattern TYPED_PREFIX = Pattern.compile("[\"']?" + PREFIX);

    /** The prompt of a pager, and the backspaces and spaces that erase it. */
    private static final Pattern PAGER_PROMPT =
            Pattern.compile("(?i)\\s*<?-{2,4} ?\\(?more(?: \\d+%)?\\)? ?-{2,4}>?[\\x08\\s]*");

    private static final Pattern COMMAND =
            Pattern.compile("(?:\\S*[#>$%] ?|(?:sudo )?)(?:sh|sho|show|display|birdc6?|bgpctl|gobgp|vtysh)\\s.*");
    private static final Pattern OUTPUT_END = Pattern.compile(
            "(?!(?i:as)\\d)[A-Za-z<\\[][^\\s#>]*[#>$%]|\\{\\w+(?::\\w+)?}|(?:Displayed |Total number|Processed \\d).*");
    private static final Pattern BANNER = Pattern.compile(
            "BGP (?:table version|router identifier|routing table information|instance|VRF)|[\\w -]{0,30} codes:|Status: "
                    + "|BIRD \\S+ ready|flags: \\*|Table \\S+:|For address family|Peer \\S+ routes|VRF:? |Instance \\S+:"
                    + "|Load for five secs|Time source is|[A-Z][a-z]{2} [A-Z][a-z]{2} +\\d+ \\d\\d:");
    private static final Pattern JUNOS_TABLE = Pattern.compile("(\\S+): \\d+ destinations");
    private static final Pattern JUNOS_IP_TABLE = Pattern.compile("(?:\\S+\\.)?(?:inet6?\\.[03]|l3vpn\\.0)");

    /** A prefix, the status of a row, two numbers in sequence, or a number and an origin code. */
    private static final Pattern ROUTE_PART =
            Pattern.compile(PREFIX + "|^[*>].*\\d|(?<!\\S)\\d++\\s+(?:\\d++|[ieIE?])(?!\\S)|(?i:as.?path)\\W*\\d");

    private static final Pattern BGPDUMP_BLOCK = Pattern.compile("TIME: \\d\\d/\\d\\d/\\d\\d ");
    private static final Pattern XML_START = Pattern.compile("<(?:\\?xml|rpc-reply|route-information)\\b");

    private final RouteQueue routes;
    private final RouteTableText table;
    private final RouteListingText listing;
    private State state = State.TYPED;

    /** Whether the last line cannot be the start of a wrapped one, so that a typed path may follow. */
    private boolean isAtBoundary;

    RouterOutput(RouteQueue routes) {
        this.routes = routes;
        table = new RouteTableText(routes);
        listing = new RouteListingText(routes);
    }

    /** Returns whether later lines may still change {@code record}. */
    boolean isIncomplete(InputRecord record) {
        return listing.isIncomplete(record);
    }

    /** Ends the current output, at the end of the text or before a line of another format. */
    void finishOutput() {
        startSection(State.TYPED);
    }

    private void startSection(State newState) {
        table.finishTable();
        listing.finishListing();
        state = newState;
    }

    /** @throws BadInputException if the whole text is in a form that cannot be read */
    void parseLine(String line) {
        if (state == State.TYPED && PLAIN_PATH.matcher(line).matches() && !listing.isAfterRefusedPath()) {
            listing.addTypedPath(line, false);
            return;
        }
        // A pager destroys the indentation.
        Matcher pager = PAGER_PROMPT.matcher(line);
        String plainLine = pager.lookingAt() ? " " + line.substring(pager.end()) : line;
        String content = plainLine.strip();
        if (BGPDUMP_BLOCK.matcher(content).lookingAt()) {
            throw new BadInputException("this is bgpdump's multi-line form; give the MRT file, or run bgpdump with -m");
        }
        if (XML_START.matcher(content).lookingAt()) {
            throw new BadInputException("XML is not supported; give the output of 'show route detail | display json'");
        }
        int indentation = plainLine.length() - plainLine.stripLeading().length();
        boolean wasAtBoundary = isAtBoundary;
        isAtBoundary = false;
        try {
            // In a table of EOS, an indented '#' is a status code.
            if (TextLines.isEmptyRow(content) && !(indentation > 0 && table.startsPrefixRow(content))) {
                isAtBoundary = true;
            } else if (!parseSectionStart(content, indentation)) {
                parseContent(content, indentation, wasAtBoundary);
            }
        } catch (BadInputException e) {
            routes.addError(String.valueOf(e.getMessage()));
        }
    }

    private boolean parseSectionStart(String content, int indentation) {
        Matcher junosTable = JUNOS_TABLE.matcher(content);
        if (junosTable.lookingAt()) {
            startSection(JUNOS_IP_TABLE.matcher(junosTable.group(1)).matches() ? State.OUTPUT : State.OTHER_FAMILY);
        } else if (OUTPUT_END.matcher(content).matches()) {
            startSection(State.OUTPUT);
            isAtBoundary = true;
        } else if (COMMAND.matcher(content).matches() || BANNER.matcher(content).lookingAt()) {
            startSection(State.OUTPUT);
        } else if (state == State.OTHER_FAMILY) {
            return false;
        } else if (table.parseHeader(content)) {
            listing.finishListing();
            state = State.OUTPUT;
        } else if (content.startsWith("Route Distinguisher")) {
            table.finishPrefix();
            listing.finishListing();
            state = State.OUTPUT;
        } else if (listing.parseEntryHeader(content, indentation)) {
            table.finishTable();
            state = State.OUTPUT;
        } else {
            return false;
        }
        return true;
    }

    private void parseContent(String content, int indentation, boolean wasAtBoundary) {
        if (state == State.OTHER_FAMILY) {
            routes.skipped.countItem("lines of " + SkippedInput.OTHER_FAMILIES);
            return;
        }
        if (state == State.UNKNOWN_LAYOUT && !table.startsPrefixRow(content)) {
            routes.skipped.countItem(REFUSED_LINES);
            return;
        }
        boolean isPath = RouteListingText.startsWithPath(content);
        if (table.parseRow(content)) {
            listing.finishListing();
            state = State.OUTPUT;
            isAtBoundary = table.isRowComplete() && "ieIE?NVD".indexOf(content.charAt(content.length() - 1)) >= 0;
        } else if (state == State.OUTPUT && indentation == 0 && isPath && wasAtBoundary && !listing.isAfterPath()) {
            finishOutput();
            listing.addTypedPath(content, false);
        } else if (listing.parseLabeledPath(content, indentation > 0 || state == State.OUTPUT)) {
            table.finishPrefix();
        } else if (listing.parseAttribute(content, indentation)) {
            table.finishPrefix();
            state = State.OUTPUT;
        } else if (isPath && listing.isAfterRefusedPath()) {
            routes.skipped.countItem(REFUSED_LINES);
        } else if (state == State.OUTPUT || state == State.UNKNOWN_LAYOUT) {
            parseOutputLine(content, indentation, isPath);
        } else if (state == State.UNKNOWN_BLOCK && indentation > 0) {
            routes.skipped.countItem(REFUSED_LINES);
        } else {
            boolean isRefused = listing.addTypedPath(content, indentation > 0).error != null;
            state = isRefused && !isPath && !TYPED_PREFIX.matcher(content).lookingAt()
                    ? State.UNKNOWN_BLOCK
                    : State.TYPED;
        }
    }

    private void parseOutputLine(String content, int indentation, boolean isPath) {
        table.finishPrefix();
        Matcher prefixOnlyLine = PREFIX_ONLY_LINE.matcher(content);
        if (prefixOnlyLine.matches() && (indentation <= 1 || listing.hasRouteSummaries())) {
            listing.startPrefix(prefixOnlyLine.group(1), indentation);
        } else if (isPath && !table.hasHeader() && !listing.isAttributeIndentation(indentation)) {
            listing.addUnlabeledPath(content);
        } else if ((listing.hasEntry() && indentation > 0)
                || (!isPath && !ROUTE_PART.matcher(content).find())) {
            listing.skipUnknownLine(content, indentation);
        } else {
            listing.finishListing();
            routes.addError(describeUnknownLine(content));
            state = State.UNKNOWN_LAYOUT;
        }
    }

    private static String describeUnknownLine(String content) {
        return "'" + JsonValues.abbreviate(content.replaceAll("\\s+", " ")) + "' is not in a supported layout, so the"
                + " rest of its block is not read; give JSON, MRT, the output of 'show bgp', 'show route' or 'show route"
                + " all', or one path a line";
    }
}
