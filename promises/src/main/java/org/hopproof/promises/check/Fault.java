package org.hopproof.promises.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A fault of {@code machines}. In an outage, the manual promises no verdict for any router. */
public record Fault(long startMs, long endMs, boolean isOutage, Set<Integer> machines, String name) {
    private static final Pattern LINE = Pattern.compile(
            "(\\d+(?:\\.\\d+)?)\\s+(\\d+(?:\\.\\d+)?)\\s+(tolerated|outage)\\s+(\\d{1,3}(?:,\\d{1,3})*)\\s+(.+)");

    public static List<Fault> parseFaults(List<String> lines) {
        List<Fault> faults = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).replace("\uFEFF", "").strip();
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            Matcher fields = LINE.matcher(line);
            if (!fields.matches()) {
                throw new IllegalArgumentException("line " + (i + 1)
                        + " of the faults is not 'START END tolerated|outage MACHINE,... NAME': " + line);
            }
            Fault fault = new Fault(
                    parseMillis(fields.group(1)),
                    parseMillis(fields.group(2)),
                    fields.group(3).equals("outage"),
                    Arrays.stream(fields.group(4).split(","))
                            .map(Integer::valueOf)
                            .collect(Collectors.toSet()),
                    fields.group(5));
            if (fault.endMs < fault.startMs
                    || (!faults.isEmpty() && fault.startMs < faults.get(faults.size() - 1).endMs)) {
                throw new IllegalArgumentException(
                        "line " + (i + 1) + " of the faults starts after its end, or before the previous end");
            }
            faults.add(fault);
        }
        return faults;
    }

    private static long parseMillis(String seconds) {
        return Math.round(Double.parseDouble(seconds) * 1000);
    }
}
