package org.hopproof.net;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;

/**
 * Changes one value of a TOML document, and keeps its comments and layout, which {@link Json#TOML} cannot write. Patterns
 * only propose edits. The parser selects the one that changes this value alone, so text in comments and strings stays.
 */
public final class TomlEditor {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private TomlEditor() {}

    /** Returns {@code text} with {@code key} of the top-level {@code table} set to {@code value}, a number or a boolean. */
    public static String setValue(String text, String table, String key, JsonNode value) throws IOException {
        if (text.startsWith(BYTE_ORDER_MARK)) {
            return BYTE_ORDER_MARK + setValue(text.substring(1), table, key, value);
        }
        ObjectNode expected = Json.readToml(text);
        expected.withObjectProperty(table).set(key, value);
        String newline = text.contains("\r\n") ? "\r\n" : "\n";
        String assignment = key + " = " + value;
        String dottedLine = table + "." + assignment + newline;
        String tableName = "[\"']?" + Pattern.quote(table) + "[\"']?\\h*";
        return Stream.of(
                        listEdits(text, Pattern.quote(key) + "[\"']?\\h*=\\h*([\\w+-]+)", value.toString()),
                        listEdits(text, "\\[\\h*" + tableName + "].*()", newline + assignment),
                        listEdits(text, "(?m)^()\\h*" + tableName + "\\.", dottedLine),
                        listEdits(text, tableName + "=\\h*\\{()", assignment + ", "),
                        listEdits(text, tableName + "=\\h*\\{()", assignment),
                        Stream.of(text + newline + "[" + table + "]" + newline + assignment + newline))
                .flatMap(Function.identity())
                .filter(edited -> hasContent(edited, expected))
                .findFirst()
                .orElseThrow(() -> new BadInputException(
                        "cannot edit the table " + table + "; set " + assignment + " there, and repeat the command"));
    }

    /** Returns, for each match of {@code regex}, the text with the match's first group replaced. */
    private static Stream<String> listEdits(String text, String regex, String replacement) {
        Stream<MatchResult> matches = Pattern.compile(regex).matcher(text).results();
        return matches.map(match -> text.substring(0, match.start(1)) + replacement + text.substring(match.end(1)));
    }

    private static boolean hasContent(String text, JsonNode expected) {
        try {
            return Json.readToml(text).equals(expected);
        } catch (JacksonException | BadInputException e) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
