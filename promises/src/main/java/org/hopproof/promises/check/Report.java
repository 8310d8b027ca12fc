package org.hopproof.promises.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The violations of one history, and figures that show how much it exercised. */
public final class Report {
    private static final int MAX_EXAMPLE_COUNT = 5;

    public enum Promise {
        P1_VERDICT,
        P2_CITATION,
        P3_LOG,
        P4_FRESHNESS,
        P5_OFF_PATH,
        P5_BUDGET,
        G1_PEERING,
        G4_TOKENS,
        CHANGE_ORDER,
        CHANGE_ATOMICITY,
        CHANGE_FENCE,
        CHANGE_DURABILITY,
        STREAM_PROTOCOL,
        AVAILABILITY,
        PROGRESS,
        /** The history lacks the events without which another check cannot fail. */
        COVERAGE
    }

    private final Map<Promise, Integer> violationCounts = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
    private final List<String> figures = new ArrayList<>();

    void addViolation(Promise promise, String message, Object evidence) {
        if (violationCounts.merge(promise, 1, Integer::sum) <= MAX_EXAMPLE_COUNT) {
            examples.computeIfAbsent(promise, key -> new ArrayList<>()).add(message + ": " + evidence);
        }
    }

    void addFigure(String line) {
        figures.add(line);
    }

    public Set<Promise> getViolatedPromises() {
        return violationCounts.keySet();
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>(figures);
        examples.forEach((promise, messages) -> {
            lines.add(promise + ": " + violationCounts.get(promise) + " violations");
            messages.forEach(message -> lines.add("  " + message));
        });
        if (examples.isEmpty()) {
            lines.add("No violation");
        }
        return String.join("\n", lines);
    }
}
