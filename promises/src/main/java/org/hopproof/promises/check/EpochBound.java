package org.hopproof.promises.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest of the epochs that were added for times before a given one. */
final class EpochBound {
    /** Both the keys and the values rise. */
    private final NavigableMap<Long, Integer> epochsByTime = new TreeMap<>();

    private final int initialEpoch;

    EpochBound(int initialEpoch) {
        this.initialEpoch = initialEpoch;
    }

    void addEpoch(long timeMs, int epoch) {
        if (epoch > getEpochBefore(timeMs + 1)) {
            epochsByTime.tailMap(timeMs).values().removeIf(laterEpoch -> laterEpoch <= epoch);
            epochsByTime.put(timeMs, epoch);
        }
    }

    int getEpochBefore(long timeMs) {
        Map.Entry<Long, Integer> entry = epochsByTime.lowerEntry(timeMs);
        return entry == null ? initialEpoch : entry.getValue();
    }
}
