package org.hopproof.formats.input;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.PathText;
import org.hopproof.formats.text.PrefixText;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a router's table, such as {@code *> 192.0.2.0/24  198.51.100.1   0   0 64502 64500 i}. The metric, the
 * preference and the weight look like ASNs and may be blank, so the spacing and the header determine where the path starts.
 * A row in which they do not is refused. Not thread-safe.
 */
final class RouteTableText {
    private enum Layout {
        UNKNOWN,
        /** IOS, IOS XR, NX-OS and FRR: a right-aligned weight and one space precede the path. */
        WEIGHT_FIRST,
        /** Junos, EOS and VRP: the path has a left-aligned column. */
        OWN_COLUMN,
        /** OpenBGPD: the preference and the metric are always printed. */
        TWO_NUMBERS,
        /** Junos's terse form: as {@link #OWN_COLUMN}, with the protocol in place of the next hop, which has its own line. */
        TERSE
    }

    static final String PREFIX = "(?:\\d{1,3}(?:\\.\\d{1,3}){3}|\\p{XDigit}{0,4}:[\\p{XDigit}:.]{1,44})/\\d{1,3}";

    private static final String GOBGP_ATTRIBUTES = "[{Origin:";
    private static final String STATUS = "[\\s*>=a-zA-Z?!#%&+|-]{0,20}";

    private static final Pattern HEADER = Pattern.compile(
            "(?is)(?:ID\\s+)?(?:Network|Prefix)\\s+Next[ -]?hop\\b.*path.*|flags\\s.*destination\\s+gateway\\s.*"
                    + "|A (?:V )?Destination\\s.*AS path");
    private static final Pattern ROW_START = Pattern.compile("(?<status>" + STATUS + "?)(?:(?<prefix>" + PREFIX
            + ")|(?<classful>\\d{1,3}(?:\\.\\d{1,3}){3})(?=\\s+(?:\\d+\\.\\d+\\.\\d+\\.\\d|\\p{XDigit}*:)))(?=\\s|$)");

    /** A word, which status codes never form. */
    private static final Pattern LABEL = Pattern.compile("[A-Za-z][a-z]{3}");

    /** The columns of GoBGP before the attributes. The age is the only one with a colon after the next hop. */
    private static final Pattern GOBGP_COLUMNS =
            Pattern.compile("\\S{0,10}\\s*+(" + PREFIX + ")\\s++\\S++([^:]*?)(?:\\s(?:\\d++d )?\\d\\d:\\d\\d:\\d\\d)?");

    private static final Pattern VALIDATION_STATE = Pattern.compile(".*(?:[NV!]-[?V!]|[*>]\\s+[NV!])\\s+");

    /** IOS XR prints the origin validation state after it, and EOS the attributes of a reflected route. */
    private static final Pattern ORIGIN_CODE =
            Pattern.compile("(?<=[\\d\\s})\\]])[ieIE?](?=$|\\s+(?:Or-ID|C-LST|[NVID]$))");

    /** What may precede the numbers in a row: at most a next hop after the prefix, or after the status. */
    private static final Pattern NEXT_HOP_COLUMN = Pattern.compile("\\s*[^\\s/\\[]*");

    private static final Pattern STATUS_AND_NEXT_HOP = Pattern.compile(STATUS + "\\s*+[^\\s/\\[]*");
    private static final Pattern TERSE_PROTOCOL = Pattern.compile("[*+@#?VIN\\s-]*?(?<!\\S)([A-Za-z]) +\\d+\\b");
    private static final Pattern TERSE_NEXT_HOP = Pattern.compile("(?:[a-z]+\\s+)?>?[^\\s/]+(?:/[\\d/]+\\.\\d+)?");
    private static final Pattern ROW_FRAGMENT =
            Pattern.compile("(?!\\d+\\.\\d+\\.\\d+\\.)[\\d\\s.,{}()\\[\\]-]*([ieIE?](?: [NVID]| O.*)?)?");
    private static final Pattern NEXT_HOP = Pattern.compile("\\d\\.\\d+\\.\\d+\\.\\d|:\\p{XDigit}*:|\\bSelf\\b");
    private static final Pattern FIELD = Pattern.compile("\\S+");
    private static final Pattern NUMERIC_FIELD = Pattern.compile("(?!\\d+\\.\\d+\\.\\d+\\.)[\\d.,{}()\\[\\]]+|-");
    private static final Pattern COLUMN_GAP = Pattern.compile("\\s{2,}|\\t");
    private static final Pattern DEFAULT_WEIGHT = Pattern.compile("^(?:0(?: |$)|32768$)");

    /** The metric, the preference and a default weight, in a row that has lost its spacing. */
    private static final Pattern COLLAPSED_COLUMNS = Pattern.compile("^(?:\\d+ ){0,2}(?:0(?: |$)|32768$)");

    /** The cells of the metric and the preference, which may be empty, of the weight and of the path. */
    private static final Pattern TAB_SEPARATED_CELLS =
            Pattern.compile("(?: *+\\t *+\\d*+){2} *+\\t *+(?<weight>\\d++) *+\\t[^\\t]*+");

    private static final Pattern TAB_AFTER_WEIGHT = Pattern.compile("Weight *+\\t");

    private final RouteQueue routes;
    private Layout layout = Layout.UNKNOWN;
    private boolean hasHeader;

    /** Whether the header has a tab between the weight and the path, where a router prints one space. */
    private boolean hasTabAfterWeight;

    /** Whether the header has any tab. Without one, nothing shows that tabs replaced the gaps between columns. */
    private boolean hasTabInHeader;

    /** The prefix of the last row that had one. Further paths and wrapped rows omit it. */
    private @Nullable String prefix;

    /** Whether the last line was a row without its path, which a long prefix or next hop pushes to the next line. */
    private boolean isRowOpen;

    /** Whether the last line was a refused row, or a part of one, whose path has not ended. */
    private boolean isRowTruncated;

    RouteTableText(RouteQueue routes) {
        this.routes = routes;
    }

    /** Returns whether the stripped {@code line} is a table's header, which then applies to the following rows. */
    boolean parseHeader(String line) {
        if (!HEADER.matcher(line).matches()) {
            return false;
        }
        finishTable();
        hasHeader = true;
        hasTabAfterWeight = TAB_AFTER_WEIGHT.matcher(line).find();
        hasTabInHeader = line.contains("\t");
        layout = line.startsWith("flags")
                ? Layout.TWO_NUMBERS
                : line.startsWith("A ")
                        ? Layout.TERSE
                        : line.contains("LocPrf") && line.contains("Weight") ? Layout.WEIGHT_FIRST : Layout.OWN_COLUMN;
        return true;
    }

    boolean hasHeader() {
        return hasHeader;
    }

    boolean isRowComplete() {
        return !isRowOpen && !isRowTruncated;
    }

    /** Returns whether the stripped {@code line} has a prefix where a row of the current header has one. */
    boolean startsPrefixRow(String line) {
        return hasHeader && ROW_START.matcher(line).lookingAt();
    }

    void finishTable() {
        finishPrefix();
        hasHeader = false;
        hasTabAfterWeight = false;
        hasTabInHeader = false;
        layout = Layout.UNKNOWN;
    }

    /** Any line between two rows may have hidden a prefix, so the second does not inherit the first one's. */
    void finishPrefix() {
        if (isRowOpen) {
            routes.addError("the row of " + prefix + " before this line has no path and origin code");
        }
        isRowOpen = false;
        isRowTruncated = false;
        prefix = null;
    }

    /** Returns whether the stripped {@code line} is a row, or a part of one. */
    boolean parseRow(String line) {
        Matcher fragment = ROW_FRAGMENT.matcher(line);
        if (isRowTruncated && fragment.matches()) {
            isRowTruncated = fragment.group(1) == null;
            routes.skipped.countItem(RouterOutput.REFUSED_LINES);
            return true;
        }
        if (hasHeader && line.length() == 1 && "NVID".contains(line) && !isRowOpen) {
            // The wrapped validation state of the row above.
            return true;
        }
        if (line.contains(GOBGP_ATTRIBUTES)) {
            routes.addRoute(record -> parseGobgpRow(line, record.update));
            return true;
        }
        Matcher start = ROW_START.matcher(line);
        boolean hasPrefix =
                start.lookingAt() && !LABEL.matcher(start.group("status")).find();
        String rest = hasPrefix ? line.substring(start.end()) : line;
        if (layout == Layout.TERSE) {
            return parseTerseRow(hasPrefix ? start : null, rest);
        }
        boolean hasStatus = hasPrefix ? !start.group("status").isBlank() : line.startsWith("*") || line.startsWith(">");
        Matcher originCode = ORIGIN_CODE.matcher(rest);
        boolean hasOriginCode = originCode.find();
        String columns = hasOriginCode ? rest.substring(0, originCode.start()) : rest;
        int numbersIndex = findNumericFields(columns);
        String leadingText = columns.substring(0, numbersIndex);
        boolean hasAddress = NEXT_HOP.matcher(leadingText).find();
        boolean isRow = hasOriginCode
                ? isRowOpen || hasAddress || (hasHeader && hasPrefix) || ((hasHeader || hasStatus) && numbersIndex > 0)
                : hasHeader
                        ? hasPrefix || hasStatus || hasAddress
                        : hasStatus && (hasAddress || (hasPrefix && rest.isEmpty()));
        if (!isRow
                || !(hasPrefix ? NEXT_HOP_COLUMN : STATUS_AND_NEXT_HOP)
                        .matcher(leadingText)
                        .matches()) {
            return false;
        }
        if (hasPrefix) {
            startPrefix(start);
        }
        String numbers = columns.substring(numbersIndex);
        isRowOpen = !hasOriginCode && numbers.isBlank();
        if (!isRowOpen) {
            addRow(
                    hasOriginCode ? numbers : null,
                    hasHeader || !hasOriginCode
                            ? layout
                            : inferLayout(hasPrefix ? start.group("status") : "", originCode.group()));
        }
        return true;
    }

    private static Layout inferLayout(String status, String originCode) {
        if (VALIDATION_STATE.matcher(status).matches()) {
            return Layout.TWO_NUMBERS;
        }
        return Character.isUpperCase(originCode.charAt(0)) ? Layout.OWN_COLUMN : Layout.UNKNOWN;
    }

    private boolean parseTerseRow(@Nullable Matcher start, String rest) {
        Matcher protocol = TERSE_PROTOCOL.matcher(rest);
        boolean hasProtocol = protocol.lookingAt();
        if (!hasProtocol && !(start == null ? TERSE_NEXT_HOP.matcher(rest).matches() : rest.isEmpty())) {
            return false;
        }
        if (start != null) {
            startPrefix(start);
        }
        if (hasProtocol && protocol.group(1).equals("B")) {
            Matcher originCode = ORIGIN_CODE.matcher(rest);
            String columns = originCode.find() ? rest.substring(0, originCode.start()) : null;
            addRow(columns == null ? null : columns.substring(findNumericFields(columns)), Layout.OWN_COLUMN);
        } else {
            routes.skipped.countItem(RouterOutput.OTHER_LINES);
        }
        return true;
    }

    private void startPrefix(Matcher start) {
        finishPrefix();
        prefix = start.group("prefix") != null ? start.group("prefix") : addClassfulLength(start.group("classful"));
    }

    /** {@code numbers} is the text between the next hop and the origin code, or null if that code is missing. */
    private void addRow(@Nullable String numbers, Layout rowLayout) {
        isRowTruncated = numbers == null;
        routes.addRoute(record -> {
            if (numbers == null) {
                throw new BadInputException("the row is truncated: it has no origin code");
            }
            setPrefix(record.update);
            PathText.parseSegments(selectPath(numbers, rowLayout), record.update);
        });
    }

    private void setPrefix(Update update) {
        if (prefix != null) {
            PrefixText.parse(prefix, update);
        }
    }

    /** IOS omits the length of a classful network. */
    private static String addClassfulLength(String address) {
        int firstByte = Integer.parseInt(address.substring(0, address.indexOf('.')));
        return address + "/" + (firstByte == 0 ? 0 : firstByte < 128 ? 8 : firstByte < 192 ? 16 : 24);
    }

    /** Returns the index after the last field that can be neither a number nor a part of a path. */
    private static int findNumericFields(String columns) {
        return FIELD.matcher(columns)
                .results()
                .filter(field -> !NUMERIC_FIELD.matcher(field.group()).matches())
                .mapToInt(MatchResult::end)
                .max()
                .orElse(0);
    }

    private String selectPath(String numbers, Layout rowLayout) {
        if (rowLayout == Layout.TWO_NUMBERS) {
            return removeFields(numbers, 2);
        }
        String[] columns = COLUMN_GAP.split(numbers, -1);
        String lastColumn = columns[columns.length - 1].strip();
        boolean isAligned = columns.length > 1;
        if (isAligned && rowLayout == Layout.OWN_COLUMN) {
            return lastColumn;
        }
        String precedingColumns = numbers.substring(0, numbers.length() - columns[columns.length - 1].length());
        boolean isWeightCertain = isAligned && rowLayout == Layout.WEIGHT_FIRST;
        if (precedingColumns.indexOf('\t', precedingColumns.stripTrailing().length()) >= 0) {
            // The tab before lastColumn either follows the weight or replaces the spaces before it.
            // Only the metric and the preference can precede the weight.
            if (hasTabAfterWeight || !removeFields(precedingColumns, 2).isEmpty()) {
                return lastColumn;
            }
            Matcher cells = TAB_SEPARATED_CELLS.matcher(numbers);
            if (cells.matches() && !hasTabInHeader) {
                if (cells.group("weight").equals("0")) {
                    return lastColumn;
                }
                if (hasHeader) {
                    throw createAmbiguousRowError(numbers);
                }
            }
            isWeightCertain &= precedingColumns.isBlank();
        }
        if (isWeightCertain) {
            return removeFields(lastColumn, 1);
        }
        Matcher weight = (isAligned ? DEFAULT_WEIGHT : COLLAPSED_COLUMNS).matcher(lastColumn);
        if (!weight.find() && !lastColumn.isEmpty()) {
            throw createAmbiguousRowError(numbers);
        }
        return weight.replaceFirst("");
    }

    private static BadInputException createAmbiguousRowError(String numbers) {
        return new BadInputException("cannot tell the path from the metric, preference and weight in '"
                + JsonValues.abbreviate(numbers.strip())
                + "'; paste the table with its header and spacing, or only the path");
    }

    private static String removeFields(String text, int count) {
        String[] fields = text.strip().split("\\s+", count + 1);
        return fields.length > count ? fields[count] : "";
    }

    private static void parseGobgpRow(String line, Update update) {
        int attributesIndex = line.indexOf(GOBGP_ATTRIBUTES);
        Matcher row = GOBGP_COLUMNS.matcher(line.substring(0, attributesIndex).stripTrailing());
        if (!row.matches()) {
            throw new BadInputException("the GoBGP row has no IPv4 or IPv6 prefix and next hop");
        }
        PrefixText.parse(row.group(1), update);
        PathText.parseSegments(row.group(2), update);
        int communitiesIndex = line.indexOf("{LargeCommunity:", attributesIndex);
        if (communitiesIndex >= 0) {
            CollectorText.addLargeCommunities(line.substring(communitiesIndex).split("}", 2)[0], update);
        }
    }
}
