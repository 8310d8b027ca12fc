package org.hopproof.formats.text;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts the parts of an input that yield no route, by kind, so that none is dropped silently. Not thread-safe. */
public final class SkippedInput {
    public static final String WITHDRAWALS = "withdrawals";
    public static final String SESSION_EVENTS = "state changes and messages other than updates";
    public static final String SENT_MESSAGES = "messages that the recording router sent";
    public static final String OTHER_FAMILIES = "records of families other than IPv4 and IPv6 unicast";

    private final Map<String, long[]> countsByKind = new TreeMap<>();

    public void countItem(String kind) {
        countsByKind.computeIfAbsent(kind, unused -> new long[1])[0]++;
    }

    /** Returns a list such as {@code withdrawals: 12}, or the empty string when nothing was skipped. */
    public String formatCounts() {
        return countsByKind.entrySet().stream()
                .map(entry -> entry.getKey() + ": " + entry.getValue()[0])
                .collect(Collectors.joining(", "));
    }
}
