package org.hopproof.lab.cluster;

import java.util.Map;

/** What a lab's process reports on request. */
public record ProcessFigures(Map<Counter, Long> counters, LoopTimes loops) {
    public static final ProcessFigures NONE = new ProcessFigures(Map.of(), LoopTimes.NONE);

    public long getValue(Counter counter) {
        return counters.getOrDefault(counter, 0L);
    }
}
