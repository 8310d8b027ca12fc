package org.hopproof.formats.text;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Json;

/** ASNs in JSON trees: written as unsigned numbers, read from numbers or from text such as {@code "AS64500"}. */
public final class JsonValues {
    private static final int MAX_QUOTED_LENGTH = 60;

    /** Writes fields into an open object. */
    @FunctionalInterface
    public interface FieldWriter {
        void writeFields(JsonGenerator generator) throws IOException;
    }

    private JsonValues() {}

    /** Returns the tree of the object whose fields a streaming codec writes. */
    public static JsonNode buildObject(FieldWriter fields) {
        try (TokenBuffer tokens = new TokenBuffer(Json.MAPPER, false)) {
            tokens.writeStartObject();
            fields.writeFields(tokens);
            tokens.writeEndObject();
            return Json.MAPPER.readTree(tokens.asParser());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads one ASN; {@code field} names the value in the error. */
    public static int readAsn(String field, JsonNode value) {
        if (value.isMissingNode() || value.isNull()) {
            throw new BadInputException(field + " is missing");
        }
        if (!value.isIntegralNumber() && !value.isTextual()) {
            throw new BadInputException(field + ": " + abbreviate(value.toString())
                    + " is not an ASN; expected an integer, or a string such as \"AS64500\" or \"1.10\"");
        }
        return parseAsn(field, value.asText());
    }

    /** Reads an array of ASNs; an absent or null value is the empty list. */
    public static int[] readAsns(String field, JsonNode value) {
        if (value.isMissingNode() || value.isNull()) {
            return new int[0];
        }
        if (!value.isArray()) {
            throw new BadInputException(field + ": " + abbreviate(value.toString()) + " is not a list of ASNs");
        }
        return value.valueStream().mapToInt(element -> readAsn(field, element)).toArray();
    }

    /** Returns {@code asns} in ascending unsigned order. */
    public static ArrayNode toSortedArray(int[] asns) {
        ArrayNode array = Json.MAPPER.createArrayNode();
        IntStream.of(asns).mapToLong(Asn::toLong).sorted().forEach(array::add);
        return array;
    }

    static int parseAsn(String field, String text) {
        try {
            return Asn.parse(abbreviate(text));
        } catch (BadInputException e) {
            throw new BadInputException(field + ": " + e.getMessage(), e);
        }
    }

    /** Shortens a value for quoting in an error message. */
    public static String abbreviate(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }
}
