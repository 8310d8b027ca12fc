package org.hopproof.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.net.Json;

/**
 * The JSON form of an update. {@code as_path} is required: an array, in which an array is an AS_SET, or a {@link PathText}. A large community
 * is {@code "a:b:c"} or {@code [a, b, c]}. Unknown fields are ignored, and a null field counts as absent.
 */
public final class UpdateJson {
    private static final long MAX_UNSIGNED_INT = 0xFFFF_FFFFL;
    private static final Map<String, Role> ROLES =
            Arrays.stream(Role.values()).collect(Collectors.toMap(Labels::format, role -> role));

    private UpdateJson() {}

    public static UpdateLine parseLine(String text) {
        UpdateLine line = new UpdateLine();
        byte[] bytes = text.getBytes(UTF_8);
        parseLine(bytes, 0, bytes.length, line);
        return line;
    }

    /**
     * Replaces the content of {@code line} with one JSON object.
     *
     * @throws BadInputException naming the field and the value; the caller adds the file and the line number
     */
    public static void parseLine(byte[] bytes, int offset, int length, UpdateLine line) {
        line.clear();
        try (JsonParser parser = Json.MAPPER.getFactory().createParser(bytes, offset, length)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new BadInputException("expected a JSON object with an as_path field");
            }
            readFields(parser, line);
            if (parser.nextToken() != null) {
                throw new BadInputException("more than one JSON value; expected one update a line");
            }
        } catch (IOException e) {
            String cause = e instanceof JacksonException syntax ? Json.describeCause(syntax) : e.getMessage();
            throw new BadInputException("invalid JSON: " + cause, e);
        }
    }

    private static void readFields(JsonParser parser, UpdateLine line) throws IOException {
        Update update = line.update;
        boolean hasPath = false;
        boolean hasPmacctPrefix = false;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            if (parser.nextToken() == JsonToken.VALUE_NULL) {
                continue;
            }
            switch (field) {
                case "time_ms" -> line.timeMillis = readTime(parser);
                case "verifier" -> line.verifier = readAsn(parser, field);
                case "neighbor_asn" -> update.neighborAsn = readAsn(parser, field);
                case "peer_asn" -> line.peerAsn = readAsn(parser, field);
                case "neighbor_role" -> update.role = readRole(parser.getText());
                case "prefix" -> PrefixText.parse(parser.getText(), update);
                case "large_communities" -> readCommunities(parser, update);
                case "as_path" -> {
                    if (hasPath) {
                        throw new BadInputException("as_path appears twice");
                    }
                    readPath(parser, update);
                    hasPath = true;
                }
                default -> {
                    hasPmacctPrefix |= field.equals("ip_prefix");
                    parser.skipChildren();
                }
            }
        }
        if (hasPmacctPrefix && update.ipVersion == 0) {
            throw new BadInputException(
                    "ip_prefix marks pmacct's JSON, not an update; read it with 'hopproof verify --input'");
        }
        if (!hasPath) {
            throw new BadInputException("as_path is missing");
        }
    }

    private static double readTime(JsonParser parser) throws IOException {
        double millis = parser.currentToken().isBoolean() ? Double.NaN : parser.getValueAsDouble(Double.NaN);
        if (!Double.isFinite(millis)) {
            throw rejectValue(parser, "time_ms", "a number");
        }
        return millis;
    }

    private static Role readRole(String text) {
        Role role = ROLES.get(text);
        return role != null ? role : Labels.parse(Role.class, "neighbor_role", JsonValues.abbreviate(text));
    }

    private static void readPath(JsonParser parser, Update update) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_STRING)) {
            PathText.parse(parser.getText(), update);
            return;
        }
        if (parser.currentToken() != JsonToken.START_ARRAY) {
            throw rejectValue(parser, "as_path", "a list of ASNs, such as [64502, 64501]");
        }
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (parser.currentToken() == JsonToken.START_ARRAY) {
                update.hasAsSet = true;
                parser.skipChildren();
            } else {
                update.addAsn(readAsn(parser, "as_path"));
            }
        }
    }

    private static int readAsn(JsonParser parser, String field) throws IOException {
        if (isUnsignedInt(parser)) {
            return (int) parser.getLongValue();
        }
        if (parser.hasToken(JsonToken.VALUE_STRING) || parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            return JsonValues.parseAsn(field, parser.getText());
        }
        // Data frames export integers as 64500.0.
        if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && parser.getText().endsWith(".0")) {
            return JsonValues.parseAsn(field, parser.getText().substring(0, parser.getTextLength() - 2));
        }
        throw rejectValue(parser, field, "an ASN");
    }

    private static boolean isUnsignedInt(JsonParser parser) throws IOException {
        return parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
                && parser.getLongValue() >= 0
                && parser.getLongValue() <= MAX_UNSIGNED_INT;
    }

    /** The errors give the index and not the value, because a community may hold a link token. */
    private static void readCommunities(JsonParser parser, Update update) throws IOException {
        if (parser.currentToken() != JsonToken.START_ARRAY) {
            throw new BadInputException("large_communities is not a list");
        }
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            boolean isRead = parser.hasToken(JsonToken.START_ARRAY)
                    ? readCommunityArray(parser, update)
                    : parseCommunity(parser, update);
            if (!isRead) {
                throw new BadInputException("large_communities[" + update.communityCount
                        + "] is not \"a:b:c\" or [a, b, c] with three unsigned 32-bit integers");
            }
        }
    }

    private static boolean readCommunityArray(JsonParser parser, Update update) throws IOException {
        int[] parts = new int[3];
        for (int index = 0; index < parts.length; index++) {
            parser.nextToken();
            if (!isUnsignedInt(parser)) {
                return false;
            }
            parts[index] = (int) parser.getLongValue();
        }
        if (parser.nextToken() != JsonToken.END_ARRAY) {
            return false;
        }
        update.addCommunity(parts[0], parts[1], parts[2]);
        return true;
    }

    /** Reads the parser's own characters, because link tokens are most of a line and a string for each is costly. */
    private static boolean parseCommunity(JsonParser parser, Update update) throws IOException {
        char[] text = parser.getTextCharacters();
        int position = parser.getTextOffset();
        int end = position + parser.getTextLength();
        int[] parts = new int[3];
        for (int index = 0; index < parts.length; index++) {
            int start = position;
            long value = 0;
            while (position < end && text[position] >= '0' && text[position] <= '9' && value <= MAX_UNSIGNED_INT) {
                value = 10 * value + (text[position++] - '0');
            }
            boolean isLast = index == parts.length - 1;
            boolean isTerminated = isLast ? position == end : position < end && text[position] == ':';
            if (position == start || value > MAX_UNSIGNED_INT || !isTerminated) {
                return false;
            }
            parts[index] = (int) value;
            position++;
        }
        update.addCommunity(parts[0], parts[1], parts[2]);
        return true;
    }

    private static BadInputException rejectValue(JsonParser parser, String field, String expected) throws IOException {
        return new BadInputException(field + ": '" + JsonValues.abbreviate(parser.getText()) + "' is not " + expected);
    }

    /** Writes one object, without a line end. */
    public static void write(JsonGenerator generator, UpdateLine line) throws IOException {
        generator.writeStartObject();
        if (!Double.isNaN(line.timeMillis)) {
            generator.writeNumberField("time_ms", line.timeMillis);
        }
        if (line.verifier != 0) {
            generator.writeNumberField("verifier", Asn.toLong(line.verifier));
        }
        writeFields(generator, line.update);
        generator.writeEndObject();
    }

    /** Writes the fields of {@code update} into an open object. */
    public static void writeFields(JsonGenerator generator, Update update) throws IOException {
        writeRouteFields(generator, update);
        if (update.communityCount > 0) {
            generator.writeArrayFieldStart("large_communities");
            for (int offset = 0; offset < 3 * update.communityCount; offset += 3) {
                generator.writeString(Asn.toLong(update.communities[offset]) + ":"
                        + Asn.toLong(update.communities[offset + 1]) + ":"
                        + Asn.toLong(update.communities[offset + 2]));
            }
            generator.writeEndArray();
        }
    }

    /** As {@link #writeFields} without the communities, which may hold link tokens: for events and reports. */
    public static void writeRouteFields(JsonGenerator generator, Update update) throws IOException {
        if (update.role != Role.UNSPECIFIED) {
            generator.writeStringField("neighbor_role", Labels.format(update.role));
        }
        if (update.neighborAsn != 0) {
            generator.writeNumberField("neighbor_asn", Asn.toLong(update.neighborAsn));
        }
        if (update.ipVersion != 0) {
            generator.writeStringField("prefix", PrefixText.format(update));
        }
        generator.writeArrayFieldStart("as_path");
        for (int index = 0; index < update.pathLength; index++) {
            generator.writeNumber(Asn.toLong(update.path[index]));
        }
        if (update.hasAsSet) {
            generator.writeStartArray();
            generator.writeEndArray();
        }
        generator.writeEndArray();
    }
}
