package org.hopproof.formats.input;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.SkippedInput;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.formats.text.UpdateLine;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * The routes of a text. The start of each line decides its format: JSON, {@link CollectorText}, or else {@link
 * RouterOutput}, which includes typed paths.
 */
final class TextSource implements UpdateReader.Source {
    /** An opening brace starts a JSON object unless it starts an AS_SET or a prompt of Junos. */
    private static final Pattern OBJECT_START =
            Pattern.compile("\\{(?!(?:master|backup|primary|secondary)\\b)\\s*(?:[^\\s\\d]|$)");

    private static final Pattern ARRAY_START = Pattern.compile("\\[\\s*(?:[{\\[]|$)");

    private static final ObjectReader STRICT_READER =
            Json.MAPPER.reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final BufferedReader reader;
    private final RouteQueue routes;
    private final RouterOutput routerOutput;
    private @Nullable JsonDocument document;
    private long lineNumber;

    TextSource(BufferedReader reader, SkippedInput skipped) {
        this(reader, new RouteQueue(skipped, Long.MAX_VALUE));
    }

    TextSource(BufferedReader reader, RouteQueue routes) {
        this.reader = reader;
        this.routes = routes;
        routerOutput = new RouterOutput(routes);
    }

    @Override
    public boolean readRecord(InputRecord record) throws IOException {
        while (!hasCompleteRecord()) {
            if (document != null) {
                if (!document.readValue(routes)) {
                    lineNumber = document.getLineNumber();
                    document = null;
                }
                continue;
            }
            String line = reader.readLine();
            if (line == null) {
                routerOutput.finishOutput();
                if (routes.peekRecord() == null) {
                    return false;
                }
            } else {
                routes.lineNumber = ++lineNumber;
                parseLine(TextLines.normalizeSpaces(line));
            }
        }
        record.copyFrom(routes.removeRecord());
        return true;
    }

    private boolean hasCompleteRecord() {
        InputRecord next = routes.peekRecord();
        return next != null && !routerOutput.isIncomplete(next);
    }

    private void parseLine(String line) throws IOException {
        String content = line.strip();
        if (OBJECT_START.matcher(content).lookingAt()) {
            routerOutput.finishOutput();
            parseObjectLine(content);
        } else if (ARRAY_START.matcher(content).lookingAt()) {
            routerOutput.finishOutput();
            document = new JsonDocument(content, lineNumber, reader);
        } else if (CollectorText.matchesLine(content)) {
            routerOutput.finishOutput();
            CollectorText.parseLine(content, routes);
        } else {
            routerOutput.parseLine(line);
        }
    }

    /** Most lines are updates, which need no tree. */
    private void parseObjectLine(String content) throws IOException {
        try {
            UpdateLine update = UpdateJson.parseLine(content);
            routes.addRoute(record -> record.loadLine(update));
        } catch (BadInputException notAnUpdate) {
            try {
                JsonNode value = STRICT_READER.readTree(content);
                if (value.hasNonNull("as_path") && !VendorJson.isPmacctRoute(value)) {
                    throw notAnUpdate;
                }
                JsonRoutes.addRoutes(value, routes);
            } catch (JacksonException | BadInputException e) {
                if (e instanceof JacksonException && isOpen(content) && isContinued()) {
                    document = new JsonDocument(content, lineNumber, reader);
                } else {
                    routes.addError(String.valueOf(notAnUpdate.getMessage()));
                }
            }
        }
    }

    private static boolean isOpen(String json) {
        return json.chars().map(code -> code == '{' ? 1 : code == '}' ? -1 : 0).sum() > 0;
    }

    /** Distinguishes an indented object from a truncated line of JSON Lines, which must not cost the following lines. */
    private boolean isContinued() throws IOException {
        // After a line that ended with CR, the read first skips the LF.
        reader.mark(2);
        int next = reader.read();
        reader.reset();
        return next > 0 && " \t\"}\u00A0".indexOf(next) >= 0;
    }

    @Override
    public boolean isReady() throws IOException {
        return hasCompleteRecord() || reader.ready();
    }

    @Override
    public String getUnitName() {
        return "line";
    }

    @Override
    public long getCurrentNumber() {
        return document == null ? lineNumber : document.getLineNumber();
    }
}
