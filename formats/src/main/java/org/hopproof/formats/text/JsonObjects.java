package org.hopproof.formats.text;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.function.Consumer;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Json;

/** A sequence of JSON objects in a file that people edit: one a line, indented or in an array, and with comments. */
public final class JsonObjects {
    /** Skips comments in the forms of Java and of YAML. */
    public static final ObjectReader COMMENTED_READER =
            Json.MAPPER.reader().withFeatures(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_YAML_COMMENTS);

    private JsonObjects() {}

    /**
     * Passes each object of {@code text} to {@code consumer}.
     *
     * @throws BadInputException with the line on which the object starts, also if {@code consumer} throws one
     */
    public static void parseObjects(String text, Consumer<ObjectNode> consumer) throws IOException {
        try (JsonParser parser = COMMENTED_READER.createParser(text)) {
            parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
            for (JsonToken token = readToken(parser); token != null; token = readToken(parser)) {
                boolean isOutermostArray = token == JsonToken.START_ARRAY
                        && parser.getParsingContext().getParent().inRoot();
                if (!isOutermostArray && token != JsonToken.END_ARRAY) {
                    parseObject(parser, consumer);
                }
            }
        }
    }

    private static JsonToken readToken(JsonParser parser) throws IOException {
        try {
            return parser.nextToken();
        } catch (JacksonException e) {
            throw createSyntaxError(parser.currentLocation().getLineNr(), e);
        }
    }

    private static void parseObject(JsonParser parser, Consumer<ObjectNode> consumer) throws IOException {
        int lineNumber = parser.currentTokenLocation().getLineNr();
        try {
            if (!parser.hasToken(JsonToken.START_OBJECT)) {
                throw new BadInputException(
                        "expected a JSON object, but found '" + JsonValues.abbreviate(parser.getText()) + "'");
            }
            consumer.accept(Json.MAPPER.readTree(parser));
        } catch (JacksonException e) {
            throw createSyntaxError(lineNumber, e);
        } catch (BadInputException e) {
            throw new BadInputException("line " + lineNumber + ": " + e.getMessage(), e);
        }
    }

    private static BadInputException createSyntaxError(int lineNumber, JacksonException error) {
        return new BadInputException("line " + lineNumber + ": invalid JSON: " + Json.describeCause(error), error);
    }
}
