package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;

/** The report of {@code routes --undecided} for people. */
final class UndecidedText {
    private UndecidedText() {}

    static void printReport(JsonNode report, PrintWriter output) {
        output.println(report.path("undecided_route_count") + " of " + report.path("watched_route_count")
                + " watched routes are undecided");
        for (JsonNode group : report.path("reasons")) {
            long remainingCount = group.path("route_count").asLong();
            output.println(group.path("reason").asText() + ": " + remainingCount + " routes");
            for (JsonNode path : group.path("paths")) {
                long routeCount = path.path("route_count").asLong();
                remainingCount -= routeCount;
                output.println("  " + path.path("prefix").asText("-") + "  "
                        + RoutesCommand.joinAsns(path.path("as_path"), "")
                        + (routeCount > 1 ? "  and " + (routeCount - 1) + " more routes on this path" : "")
                        + (path.path("leak_proven").asBoolean() ? "  (a proven leak)" : ""));
            }
            if (remainingCount > 0) {
                output.println("  and " + remainingCount + " routes on other paths");
            }
        }
        if (!report.path("non_members").isEmpty()) {
            output.println("networks whose joining would decide the most:");
        }
        for (JsonNode network : report.path("non_members")) {
            output.println("  AS" + network.path("asn") + ": " + network.path("decided_route_count")
                    + " routes lack only its answers, of " + network.path("route_count") + " that lack them");
        }
    }
}
