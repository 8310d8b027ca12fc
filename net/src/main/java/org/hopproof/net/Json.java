package org.hopproof.net;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.MutableCoercionConfig;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.fasterxml.jackson.dataformat.toml.TomlStreamReadException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;

/** The shared mappers. Records map to snake_case fields; configuration files are TOML. */
public final class Json {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .withCoercionConfigDefaults(Json::configureCoercion)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    public static final ObjectMapper TOML = TomlMapper.builder()
            .withCoercionConfigDefaults(Json::configureCoercion)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
            .build();

    private static final Pattern TOKEN = Pattern.compile("[^ \\t=,\\[\\]]+");

    private static final Pattern TABLE_HEADER = Pattern.compile("(?m)^\\h*\\[+\\h*[a-z_]+\\h*]");

    /** A longer token may be a credential, and is not quoted. */
    private static final int MAX_QUOTED_TOKEN_LENGTH = 24;

    private static final Set<Class<?>> INTEGER_TYPES = Set.of(int.class, Integer.class, long.class, Long.class);

    private Json() {}

    /**
     * Jackson would read an empty string as null, which selects the setting's default. With ALLOW_COERCION_OF_SCALARS it
     * would do so for "null" too, and read any integer as a boolean. Quoted numbers and booleans stay valid.
     */
    private static void configureCoercion(MutableCoercionConfig config) {
        config.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail)
                .setCoercion(CoercionInputShape.String, CoercionAction.TryConvert)
                .setAcceptBlankAsEmpty(true);
    }

    /** Reads {@code file} with {@code mapper}; a syntax or mapping error becomes a {@link BadInputException}. */
    public static <T> T readFile(ObjectMapper mapper, Path file, Class<T> type) throws IOException {
        String text = "";
        try {
            text = Files.readString(file).replaceFirst("^\uFEFF", "");
            T value = mapper instanceof TomlMapper
                    ? mapper.treeToValue(readToml(text), type)
                    : mapper.readValue(text, type);
            if (value == null) {
                throw new BadInputException(file + ": expected an object, found null");
            }
            return value;
        } catch (CharacterCodingException e) {
            throw new BadInputException(file + " is not UTF-8 text; save it as UTF-8", e);
        } catch (JacksonException e) {
            // The exception is left out, because its message quotes the file.
            throw new BadInputException(file + ": " + describeErrorWithoutValues(e, text));
        }
    }

    /**
     * {@link #TOML} writes a table as dotted keys, after which strict TOML forbids that table's header. An operator
     * may append one nevertheless, and its values replace those of the dotted keys.
     */
    static ObjectNode readToml(String text) throws IOException {
        int tableOffset = TABLE_HEADER
                .matcher(text)
                .results()
                .mapToInt(MatchResult::start)
                .findFirst()
                .orElse(text.length());
        String head = text.substring(0, tableOffset);
        ObjectNode root = TOML.readValue(head, ObjectNode.class);
        // Empty lines keep the line numbers of errors.
        JsonNode tables = TOML.readTree(head.replaceAll("[^\n]", "") + text.substring(tableOffset));
        tables.forEachEntry((name, table) -> {
            if (root.get(name) instanceof ObjectNode dotted && table instanceof ObjectNode fields) {
                dotted.setAll(fields);
            } else if (root.get(name) instanceof ArrayNode inline && table instanceof ArrayNode elements) {
                inline.addAll(elements);
            } else if (root.replace(name, table) != null) {
                throw new BadInputException(name + " is both a key and a table");
            }
        });
        return root;
    }

    static Optional<String> findScalarCause(JacksonException error) {
        if (error instanceof MismatchedInputException mismatch
                && mismatch.getTargetType() != null
                && INTEGER_TYPES.contains(mismatch.getTargetType())) {
            return Optional.of("expected an integer, without a decimal point, separator or unit");
        }
        if (error instanceof MismatchedInputException mismatch
                && (mismatch.getTargetType() == boolean.class || mismatch.getTargetType() == Boolean.class)) {
            return Optional.of("expected true or false");
        }
        return String.valueOf(error.getOriginalMessage()).startsWith("Cannot coerce empty String")
                ? Optional.of("the value is empty")
                : Optional.empty();
    }

    /** Returns the cause of {@code error}, and for JSON's syntax the field, without the parser's own terms. */
    public static String describeCause(JacksonException error) {
        String message = findScalarCause(error).orElse(String.valueOf(error.getOriginalMessage()));
        if (!(error instanceof JsonParseException syntax)
                || syntax.getProcessor() == null
                || error instanceof TomlStreamReadException
                || message.startsWith("Duplicate")) {
            return message;
        }
        JsonStreamContext context = syntax.getProcessor().getParsingContext();
        while (context != null && !context.hasCurrentName()) {
            context = context.getParent();
        }
        String cause = message.startsWith("Unexpected end-of-input")
                ? "the text is truncated"
                : "syntax error at column " + syntax.getLocation().getColumnNr();
        return context == null ? cause : cause + " in or after the field '%.40s'".formatted(context.getCurrentName());
    }

    /** As {@link #describeError(JacksonException)}, and names the token of {@code text} at a TOML syntax error. */
    public static String describeError(JacksonException error, String text) {
        return describeError(error)
                + findToken(error, text)
                        .map(MatchResult::group)
                        .map(token -> describeToken(
                                token,
                                token.length() > MAX_QUOTED_TOKEN_LENGTH ? "" : " at '" + token + "'",
                                code -> true))
                        .orElse("");
    }

    /** For a {@code text} that may hold secrets: names the position and the cause of {@code error}, and quotes no value. */
    public static String describeErrorWithoutValues(JacksonException error, String text) {
        return describeError(error, FileErrors::describeCause)
                + findToken(error, text)
                        .map(token -> describeToken(
                                token.group(),
                                " in the text at column " + (token.start() + 1),
                                code -> !Character.isLetterOrDigit(code)))
                        .orElse("");
    }

    private static Optional<MatchResult> findToken(JacksonException error, String text) {
        JsonLocation location = error.getLocation();
        if (!(error instanceof TomlStreamReadException) || location == null || location.getLineNr() < 1) {
            return Optional.empty();
        }
        String line = text.lines().skip(location.getLineNr() - 1L).findFirst().orElse("");
        return TOKEN.matcher(line)
                .results()
                .filter(token -> token.end() >= location.getColumnNr())
                .findFirst();
    }

    /** @param isNamed which characters outside ASCII may be named */
    private static String describeToken(String token, String quoted, IntPredicate isNamed) {
        if (token.startsWith("//") || token.startsWith("/*") || token.startsWith(";")) {
            return quoted + " (a comment in TOML starts with #)";
        }
        return quoted
                + token.codePoints()
                        .filter(code -> code < ' ' || code > '~')
                        .filter(isNamed)
                        .mapToObj(code -> ", which holds U+%04X %s".formatted(code, Character.getName(code)))
                        .findFirst()
                        .orElse(
                                token.contains("\\")
                                        ? " (text with a backslash needs single quotes)"
                                        : " (text values need straight quotes)");
    }

    /** Returns the field, the line and the cause of {@code error}. */
    public static String describeError(JacksonException error) {
        return describeError(error, Json::describeCause);
    }

    private static String describeError(JacksonException error, Function<JacksonException, String> causeFormatter) {
        if (error instanceof UnrecognizedPropertyException unknown) {
            return "unknown field '" + unknown.getPropertyName() + "'; the fields here are "
                    + unknown.getKnownPropertyIds().stream()
                            .map(String::valueOf)
                            .sorted()
                            .collect(Collectors.joining(", "));
        }
        StringBuilder text = new StringBuilder();
        if (error instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
            mapping.getPath().stream()
                    .filter(step -> step.getFieldName() != null)
                    .forEach(step -> text.append(step.getFieldName()).append(": "));
        } else if (error.getLocation() != null && error.getLocation().getLineNr() > 0) {
            text.append("line ").append(error.getLocation().getLineNr()).append(": ");
        }
        return text.append(
                        error.getCause() instanceof BadInputException cause
                                ? cause.getMessage()
                                : causeFormatter.apply(error))
                .toString();
    }
}
