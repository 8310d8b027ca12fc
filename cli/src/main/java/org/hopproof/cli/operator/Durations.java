package org.hopproof.cli.operator;

import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The durations of the command line: 0, or a number with the unit s, m, h or d. */
final class Durations {
    private static final Pattern SYNTAX = Pattern.compile("0|\\d{1,9}[smhd]");

    private Durations() {}

    /** Returns null if {@code text} is no duration. */
    static @Nullable Duration parseDuration(String text) {
        if (!SYNTAX.matcher(text).matches()) {
            return null;
        }
        return text.equals("0") ? Duration.ZERO : Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }
}
