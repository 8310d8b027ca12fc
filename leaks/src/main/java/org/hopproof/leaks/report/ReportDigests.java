package org.hopproof.leaks.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Clock;
import org.hopproof.net.Json;

/** Decides what the webhook hears of reports: one digest for each network in {@link #MIN_INTERVAL}. Not thread-safe. */
public final class ReportDigests {
    static final Duration MIN_INTERVAL = Duration.ofMinutes(10);

    private static final int MAX_LISTED_COUNT = 20;

    /** @param claims the kinds and senders that the webhook has heard of, and that have lasted since */
    private record Digest(long sentNanos, Set<String> claims) {}

    private final ReportExchange exchange;
    private final Clock clock;
    private final Map<Integer, Digest> lastDigests = new HashMap<>();

    public ReportDigests(ReportExchange exchange, Clock clock) {
        this.exchange = exchange;
        this.clock = clock;
    }

    /** Returns the body for each network that has a new report and no recent digest. It states no relationship. */
    public List<ObjectNode> takeDueBodies() {
        long nowNanos = clock.getMonotonicNanos();
        List<ObjectNode> bodies = new ArrayList<>();
        for (int asn : exchange.listReportedAsns()) {
            Digest last = lastDigests.get(asn);
            if (last != null && nowNanos - last.sentNanos < MIN_INTERVAL.toNanos()) {
                continue;
            }
            List<LeakReport> reports = exchange.listReports(asn);
            List<LeakReport> added = reports.stream()
                    .filter(report -> last == null || !last.claims.contains(identifyClaim(report)))
                    .toList();
            if (!added.isEmpty()) {
                lastDigests.put(
                        asn,
                        new Digest(
                                nowNanos,
                                reports.stream()
                                        .map(ReportDigests::identifyClaim)
                                        .collect(Collectors.toSet())));
                bodies.add(createBody(asn, added));
            }
        }
        return bodies;
    }

    private static String identifyClaim(LeakReport report) {
        return report.kind() + " " + report.sender() + " " + report.since();
    }

    private ObjectNode createBody(int asn, List<LeakReport> added) {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("version", 1)
                .put("event", "reports_received")
                .put("key", Asn.toLong(asn) + "-reports-" + Instant.ofEpochMilli(clock.getWallMillis()))
                .put(
                        "text",
                        Asn.format(asn) + " has " + added.size() + " new reports of route leaks from other members;"
                                + " 'hopproof status' says what to do");
        body.set("reports", Json.MAPPER.valueToTree(added.subList(0, Math.min(added.size(), MAX_LISTED_COUNT))));
        return body;
    }
}
