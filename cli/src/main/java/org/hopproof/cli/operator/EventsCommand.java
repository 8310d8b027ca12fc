package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.hopproof.cli.TargetOptions;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code events} command. */
@Command(name = "events", description = "Prints when watched routes began and ceased to leak, and the malformed ones.")
public final class EventsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private TargetOptions target;

    @Option(
            names = {"-n", "--recent"},
            paramLabel = "COUNT",
            description = "The number of earlier events to print (default: ${DEFAULT-VALUE}).")
    private int recentCount = 100;

    @Option(
            names = {"-f", "--follow"},
            description = "Keeps printing events until interrupted.")
    private boolean isFollowing;

    @Option(names = "--json", description = "Prints JSON Lines.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        try (BufferedReader events =
                target.createReadClient().openLines("events?recent=" + recentCount + "&follow=" + isFollowing)) {
            for (String line = events.readLine(); line != null; line = events.readLine()) {
                output.println(isJson ? line : formatEvent(Json.MAPPER.readTree(line)));
                if (output.checkError() || System.out.checkError()) {
                    break;
                }
            }
        }
        return ExitCode.OK;
    }

    private static String formatEvent(JsonNode event) {
        if (event.has("missed_count")) {
            return event.path("missed_count") + " events were missed because this client read too slowly";
        }
        return "%s  %-9s  %s"
                        .formatted(
                                event.path("time").asText(),
                                event.path("type").asText(),
                                RoutesCommand.formatRoute(event))
                + (event.path("may_still_leak").asBoolean() ? " (no longer visible; a router may still use it)" : "");
    }
}
