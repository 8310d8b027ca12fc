package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code incidents} command. */
@Command(name = "incidents", description = "Lists present and past leaks, grouped by leaker and link, newest first.")
public final class IncidentsCommand implements Callable<Integer> {
    @Mixin
    private LeakFilterOptions filter;

    @Option(names = "--state", paramLabel = "STATE", description = "open or ended (default: both).")
    private @Nullable String state;

    @Option(names = "--reports", description = "Lists what other members report about this network instead.")
    private boolean listsReports;

    @Override
    public Integer call() throws IOException {
        if (listsReports) {
            filter.printEntries(
                    "reports?" + LeakFilterOptions.formatParameter("state", state),
                    "reports",
                    IncidentsCommand::formatReport);
            return ExitCode.OK;
        }
        filter.printEntries(
                "incidents?limit=1000" + LeakFilterOptions.formatParameter("state", state),
                "incidents",
                IncidentsCommand::formatIncident);
        return ExitCode.OK;
    }

    private static String formatReport(JsonNode report) {
        if (report.path("kind").asText().equals("customer")) {
            return "report of AS%s since %s: this network is its customer, and does not list it as a provider"
                    .formatted(report.path("sender"), report.path("since").asText());
        }
        return "report of AS%s since %s: AS%s leaks %s; this network is the %s"
                .formatted(
                        report.path("sender"),
                        report.path("since").asText(),
                        report.path("accused"),
                        report.path("prefix").asText("a route"),
                        report.path("kind").asText());
    }

    private static String formatIncident(JsonNode incident) {
        JsonNode example = incident.path("example");
        String link = incident.path("leaker").asLong() == 0
                ? "further links"
                : "AS" + incident.path("leaker") + " to AS" + incident.path("receiver");
        return "incident %s: %s, %s to %s, %s prefixes (at most %s), received from %s%s%n  %s  %s  %s"
                .formatted(
                        incident.path("id"),
                        link,
                        incident.path("start").asText(),
                        incident.hasNonNull("end") ? incident.path("end").asText() : "now",
                        incident.path("prefix_count"),
                        incident.path("peak_prefix_count"),
                        RoutesCommand.joinAsns(incident.path("neighbors"), "AS"),
                        describeState(incident.path("state").asText()),
                        example.path("route").path("prefix").asText("-"),
                        RoutesCommand.joinAsns(example.path("route").path("as_path"), ""),
                        example.path("explanation").asText());
    }

    private static String describeState(String state) {
        return switch (state) {
            case "held" -> "; rejected without a proof while the log is stale (leak_held)";
            case "unknown" ->
                "; unknown: a session was lost or the proof has lapsed, so a router may still use the leak";
            default -> "";
        };
    }
}
