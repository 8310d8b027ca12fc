package org.hopproof.lab.bench.federation;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts the warnings that processes have appended to their output files. Not thread-safe. */
final class WarningReader {
    private static final Pattern WARNING = Pattern.compile("(?:WARN |(?=ERROR ))(.*)");

    /** A number, a fingerprint, or a name or address that ends in a number. */
    private static final Pattern VARIABLE = Pattern.compile("[\\w.:-]*\\d[\\w.:-]*");

    private static final int MAX_TEXT_LENGTH = 200;

    private final Map<Path, Long> offsetsByFile = new HashMap<>();

    static String normalizeText(String text) {
        String normalized = VARIABLE.matcher(text).replaceAll("#");
        return normalized.substring(0, Math.min(MAX_TEXT_LENGTH, normalized.length()));
    }

    /** Adds the warnings since the last call for {@code file}. */
    void readWarnings(String source, Path file, Figures figures) throws IOException {
        long length = Files.size(file);
        try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(offsetsByFile.getOrDefault(file, 0L));
            new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8))
                    .lines()
                    .map(WARNING::matcher)
                    .filter(Matcher::find)
                    .forEach(warning -> figures.addWarning(source + ": " + normalizeText(warning.group(1)), 1));
        }
        offsetsByFile.put(file, length);
    }
}
