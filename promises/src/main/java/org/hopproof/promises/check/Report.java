package org.hopproof.promises.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hopproof.promises.history.Event.Exchange;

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
        G2_ODDS,
        G4_TOKENS,
        G5_SPENDING,
        BLOCK,
        TOKEN_ROTATION,
        CREDENTIAL_ROTATION,
        KEY_ROTATION,
        CHANGE_ORDER,
        CHANGE_ATOMICITY,
        CHANGE_FENCE,
        CHANGE_DURABILITY,
        SETTING,
        MEMBER_REPORT,
        HOLD,
        WARM_START,
        STREAM_PROTOCOL,
        AVAILABILITY,
        FAILOVER,
        PROGRESS,
        /** The history lacks the events without which another check cannot fail. */
        COVERAGE
    }

    private static final class ViolationGroup {
        private final List<String> examples = new ArrayList<>();
        private int count;
    }

    private final Map<Promise, ViolationGroup> violations = new EnumMap<>(Promise.class);
    private final List<String> figures = new ArrayList<>();

    void addViolation(Promise promise, String message, Object evidence, Exchange... related) {
        ViolationGroup group = violations.computeIfAbsent(promise, key -> new ViolationGroup());
        if (++group.count <= MAX_EXAMPLE_COUNT) {
            group.examples.add(message + ": " + evidence + (related.length == 0 ? "" : "; see " + List.of(related)));
        }
    }

    void addFigure(String line) {
        figures.add(line);
    }

    public Set<Promise> getViolatedPromises() {
        return violations.keySet();
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>(figures);
        violations.forEach((promise, group) -> {
            lines.add(promise + ": " + group.count + " violations");
            group.examples.forEach(example -> lines.add("  " + example));
        });
        if (violations.isEmpty()) {
            lines.add("No violation");
        }
        return String.join("\n", lines);
    }
}
