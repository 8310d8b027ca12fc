package org.hopproof.promises.check;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A line of a text file that starts with two times in Unix seconds. */
record IntervalLine(int number, long startMs, long endMs, List<String> fields) {

    /** The groups of {@code fieldsPattern} give the fields. {@code fieldsSyntax} describes them in an error message. */
    static List<IntervalLine> parseLines(List<String> lines, String fieldsPattern, String fieldsSyntax) {
        Pattern pattern = Pattern.compile("(\\d+(?:\\.\\d+)?)\\s+".repeat(2) + fieldsPattern);
        List<IntervalLine> intervals = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).replace("\uFEFF", "").strip();
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            Matcher matcher = pattern.matcher(line);
            if (!matcher.matches() || parseMillis(matcher.group(2)) < parseMillis(matcher.group(1))) {
                throw new IllegalArgumentException(
                        "line " + (i + 1) + " is not 'START END " + fieldsSyntax + "' with START <= END: " + line);
            }
            intervals.add(new IntervalLine(
                    i + 1,
                    parseMillis(matcher.group(1)),
                    parseMillis(matcher.group(2)),
                    IntStream.rangeClosed(3, matcher.groupCount())
                            .mapToObj(matcher::group)
                            .toList()));
        }
        return intervals;
    }

    private static long parseMillis(String seconds) {
        return Math.round(Double.parseDouble(seconds) * 1000);
    }
}
