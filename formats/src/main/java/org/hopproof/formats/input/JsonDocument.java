package org.hopproof.formats.input;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.JsonObjects;
import org.hopproof.net.Json;

/**
 * JSON that starts on a line of a text and may continue over the following ones. The elements of an outermost array
 * are read one at a time. It takes no line past the one on which it ends. Not thread-safe.
 */
final class JsonDocument {
    /** Gives the parser one line at a time, and the next one only while a value is open. */
    private final class LineFeed extends Reader {
        private String line;
        private int offset;

        LineFeed(String firstLine) {
            line = firstLine + "\n";
        }

        @Override
        public int read(char[] target, int targetOffset, int maxLength) throws IOException {
            if (offset == line.length()) {
                String nextLine = parser.getParsingContext().inRoot() ? null : lines.readLine();
                if (nextLine == null) {
                    return -1;
                }
                currentLineNumber++;
                line = TextLines.normalizeSpaces(nextLine) + "\n";
                offset = 0;
            }
            int length = Math.min(maxLength, line.length() - offset);
            line.getChars(offset, offset + length, target, targetOffset);
            offset += length;
            return length;
        }

        @Override
        public void close() {}
    }

    private final BufferedReader lines;
    private final JsonParser parser;
    private long currentLineNumber;

    JsonDocument(String firstLine, long lineNumber, BufferedReader lines) throws IOException {
        this.lines = lines;
        currentLineNumber = lineNumber;
        parser = JsonObjects.COMMENTED_READER.createParser(new LineFeed(firstLine));
    }

    long getLineNumber() {
        return currentLineNumber;
    }

    /**
     * Queues the routes of the next value or element, and returns false at the end of the document.
     *
     * @throws BadInputException on a syntax error, after which the end of the document cannot be located
     */
    boolean readValue(RouteQueue routes) throws IOException {
        try {
            boolean isAtRoot = parser.getParsingContext().inRoot();
            JsonToken token = parser.nextToken();
            routes.lineNumber = currentLineNumber;
            if (token == null || token == JsonToken.END_ARRAY) {
                return token != null;
            }
            if (isAtRoot && token == JsonToken.START_ARRAY) {
                return true;
            }
            JsonRoutes.addRoutes(token.isNumeric() && !isAtRoot ? readRemainingAsns() : readElement(), routes);
            return true;
        } catch (JacksonException e) {
            throw new BadInputException("invalid JSON: " + Json.describeCause(e), e);
        }
    }

    private JsonNode readElement() throws IOException {
        if (parser.hasToken(JsonToken.VALUE_STRING)) {
            throw new BadInputException("expected objects or lists of ASNs in the JSON array, but found a string");
        }
        return Json.MAPPER.readTree(parser);
    }

    /** An outermost array of numbers is one path. */
    private JsonNode readRemainingAsns() throws IOException {
        ArrayNode path = Json.MAPPER.createArrayNode();
        do {
            path.add(Json.MAPPER.<JsonNode>readTree(parser));
        } while (parser.nextToken() != JsonToken.END_ARRAY);
        return path;
    }
}
