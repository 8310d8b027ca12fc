package org.hopproof.lab.cluster;

import java.util.EnumMap;
import java.util.Map;

/** The time of the {@code loopCount} event loops of one process, summed over them. */
public record LoopTimes(int loopCount, Map<LoopTime, Long> millis) {
    public static final LoopTimes NONE = new LoopTimes(0, Map.of());

    public long getMillis(LoopTime use) {
        return millis.getOrDefault(use, 0L);
    }

    public LoopTimes subtract(LoopTimes earlier) {
        Map<LoopTime, Long> increases = new EnumMap<>(LoopTime.class);
        millis.forEach((use, value) -> increases.put(use, value - earlier.getMillis(use)));
        return new LoopTimes(loopCount, increases);
    }
}
