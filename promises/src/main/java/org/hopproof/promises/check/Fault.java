package org.hopproof.promises.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A fault of {@code machines}. In an outage, the manual promises no verdict for any router. */
public record Fault(long startMs, long endMs, boolean isOutage, Set<Integer> machines, String name) {
    public static List<Fault> parseFaults(List<String> lines) {
        List<Fault> faults = new ArrayList<>();
        for (IntervalLine line : IntervalLine.parseLines(
                lines, "(tolerated|outage)\\s+(\\d{1,3}(?:,\\d{1,3})*)\\s+(.+)", "tolerated|outage MACHINE,... NAME")) {
            if (!faults.isEmpty() && line.startMs() < faults.get(faults.size() - 1).endMs) {
                throw new IllegalArgumentException(
                        "line " + line.number() + " of the faults starts before the previous end");
            }
            faults.add(new Fault(
                    line.startMs(),
                    line.endMs(),
                    line.fields().get(0).equals("outage"),
                    Arrays.stream(line.fields().get(1).split(","))
                            .map(Integer::valueOf)
                            .collect(Collectors.toSet()),
                    line.fields().get(2)));
        }
        return faults;
    }
}
