package org.hopproof.net;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.dataformat.toml.TomlStreamReadException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes a parser's errors in files that may hold secrets. The parser's own messages quote values, so none is copied. */
final class FileErrors {
    private FileErrors() {}

    static String describeCause(JacksonException error) {
        if (error instanceof TomlStreamReadException) {
            // After its first words, a message has the token.
            return String.valueOf(error.getOriginalMessage())
                    .split("[:('\"]", 2)[0]
                    .strip();
        }
        if (error instanceof JsonParseException) {
            return Json.describeCause(error);
        }
        if (error instanceof JsonMappingException && error.getCause() instanceof JsonParseException syntax) {
            return describeCause(syntax);
        }
        if (error instanceof MismatchedInputException mismatch) {
            String message = String.valueOf(mismatch.getOriginalMessage());
            return Json.findScalarCause(mismatch)
                    .orElse(
                            message.startsWith("No content")
                                    ? "the file is empty"
                                    : describeType(mismatch.getTargetType()));
        }
        return error.getCause() instanceof NullPointerException
                ? "a required field is missing"
                : "the value is invalid";
    }

    private static String describeType(@Nullable Class<?> type) {
        if (type == null) {
            return "the value has the wrong type";
        } else if (type.isEnum()) {
            return Arrays.stream(type.getEnumConstants())
                    .map(constant -> constant.toString().toLowerCase(Locale.ROOT))
                    .collect(Collectors.joining(", ", "expected one of ", ""));
        } else if (type == byte[].class) {
            return "expected Base64 text";
        } else if (type.isArray() || Collection.class.isAssignableFrom(type)) {
            return "expected a list in square brackets";
        } else if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
            return "expected a number";
        } else if (type == String.class || type == Address.class || type == Fingerprint.class) {
            return "expected text in quotes";
        }
        return Map.class.isAssignableFrom(type) ? "expected a table of keys and values" : "expected a table of fields";
    }
}
