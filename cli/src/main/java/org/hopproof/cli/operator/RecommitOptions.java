package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import org.hopproof.cli.TargetOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of a command that commits the current policy as a new epoch. */
final class RecommitOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    private TargetOptions target;

    @Mixin
    private ForceOption force;

    @Option(names = "--json", description = "Prints JSON.")
    private boolean isJson;

    void submitChange(String path, String effect) throws IOException {
        JsonNode result = target.createClient().post(force.appendTo(path), Map.of(), JsonNode.class);
        spec.commandLine()
                .getOut()
                .println(
                        isJson
                                ? result
                                : "AS" + result.path("asn") + " committed epoch " + result.path("epoch") + ". "
                                        + effect);
    }
}
