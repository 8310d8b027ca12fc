package org.hopproof.promises.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
        READ_FRESHNESS,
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

    /** The inner key names the releases of the hosts that were involved. */
    private final Map<Promise, Map<String, ViolationGroup>> violations = new EnumMap<>(Promise.class);

    private final List<String> figures = new ArrayList<>();
    private final HostVersions versions;

    Report(HostVersions versions) {
        this.versions = versions;
    }

    /** Attributes the violation to the releases that served {@code evidence}, if it is an exchange, and {@code related}. */
    void addViolation(Promise promise, String message, Object evidence, Exchange... related) {
        String releases = (evidence instanceof Exchange exchange ? describeRelease(exchange) : "")
                + Arrays.stream(related).map(this::describeRelease).collect(Collectors.joining());
        ViolationGroup group = violations
                .computeIfAbsent(promise, key -> new TreeMap<>())
                .computeIfAbsent(releases, key -> new ViolationGroup());
        if (++group.count <= MAX_EXAMPLE_COUNT) {
            group.examples.add(message + ": " + evidence);
        }
    }

    private String describeRelease(Exchange exchange) {
        return ", " + exchange.getClass().getSimpleName() + " on " + versions.getVersion(exchange);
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
        violations.forEach((promise, groups) -> groups.forEach((releases, group) -> {
            lines.add(promise + ": " + group.count + " violations" + releases);
            group.examples.forEach(example -> lines.add("  " + example));
        }));
        if (violations.isEmpty()) {
            lines.add("No violation");
        }
        return String.join("\n", lines);
    }
}
