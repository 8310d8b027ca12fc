package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import org.hopproof.cli.SecretOutput;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code conflict} commands. They go to the first profile, since a conflict is one host's. */
@Command(
        name = "conflict",
        description = "Compares a host's record with the log's after a forced recovery, and keeps one of them.")
public final class ConflictCommand {
    @Spec
    private CommandSpec spec;

    @Command(name = "show", description = "Lists what only this host's record has, and what only the log's has.")
    void showDifferences(@Mixin RequestOptions options) throws IOException {
        JsonNode comparison = options.target.createClient().get("conflict", JsonNode.class);
        SecretOutput.restrictFile(spec.commandLine());
        PrintWriter output = spec.commandLine().getOut();
        if (options.isJson) {
            output.println(comparison);
            return;
        }
        output.println(
                "AS" + comparison.path("asn") + ": " + comparison.path("state").asText() + ", "
                        + comparison.path("differences").size() + " fields differ");
        for (JsonNode difference : comparison.path("differences")) {
            output.println(difference.path("field").asText());
            difference.path("only_host").forEach(value -> output.println("  host: " + value.asText()));
            difference.path("only_log").forEach(value -> output.println("  log:  " + value.asText()));
        }
    }

    @Command(name = "resolve", description = "Keeps one record whole on all hosts. The budget then counts as spent.")
    void resolveConflict(
            @Mixin RequestOptions options,
            @Option(names = "--keep", required = true, paramLabel = "host|log", description = "The record to keep.")
                    String side)
            throws IOException {
        JsonNode result = options.target.createClient().post("conflict/resolve", Map.of("keep", side), JsonNode.class);
        spec.commandLine()
                .getOut()
                .println(
                        options.isJson
                                ? result
                                : "AS" + result.path("asn") + " keeps the " + side + "'s record, at epoch "
                                        + result.path("epoch") + ". Repeat the changes that only the other had."
                                        + " The budget is spent until it refills, or until 'hopproof budget reset'.");
    }
}
