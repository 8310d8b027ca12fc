package org.hopproof.cli.member;

import com.fasterxml.jackson.databind.JsonNode;
import org.hopproof.net.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's outcome as text or as JSON. */
public final class ReportOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(names = "--json", description = "Prints JSON.")
    private boolean isJson;

    public void printReport(Record fields, String text) {
        spec.commandLine()
                .getOut()
                .println(isJson ? Json.MAPPER.<JsonNode>valueToTree(fields).toString() : text);
    }

    public void printProgress(String text) {
        spec.commandLine().getErr().println(text);
    }
}
