package org.hopproof.core;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** The spelling of enum constants in files, JSON and messages: lower case with underscores. */
public final class Labels {
    private Labels() {}

    public static String format(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** Parses {@code text}, ignoring case and accepting hyphens. {@code field} names the value in the error. */
    public static <E extends Enum<E>> E parse(Class<E> type, String field, String text) {
        try {
            return Enum.valueOf(type, text.strip().replace('-', '_').toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            String choices =
                    Arrays.stream(type.getEnumConstants()).map(Labels::format).collect(Collectors.joining(", "));
            throw new BadInputException(field + " '" + text + "' is not one of " + choices, e);
        }
    }
}
