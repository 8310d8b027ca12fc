package org.hopproof.cli.lab;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.hopproof.cli.operator.BudgetLimitOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.gateway.daemon.NodeConfig;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.net.Json;
import org.hopproof.node.budget.BudgetSettings;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The settings of every host of a new lab or deployment. */
final class HostOptions {
    @Mixin
    private BudgetLimitOptions budgetLimits;

    @Option(
            names = "--host-setting",
            paramLabel = "KEY=VALUE",
            description = "A line of the node configuration, such as warm_up_seconds=0. May be repeated.")
    private List<String> settings = new ArrayList<>();

    /** Checks the options, before anything is written, and returns the edit that applies them. */
    BiConsumer<HostSpec, NodeConfig> createConfigurer() {
        BudgetSettings budget = budgetLimits.applyTo(BudgetSettings.DEFAULT);
        applySettings(new NodeConfig());
        return (host, config) -> {
            config.budget = budget;
            applySettings(config);
        };
    }

    private void applySettings(NodeConfig config) {
        try {
            JsonNode tree = Json.TOML.valueToTree(config);
            Json.TOML.readerForUpdating(tree).readValue(String.join("\n", settings));
            Json.TOML.readerForUpdating(config).readValue(Json.TOML.writeValueAsString(tree));
            config.checkValues("--host-setting");
        } catch (JacksonException e) {
            throw new BadInputException(
                    "--host-setting " + String.join(" ", settings) + ": " + Json.describeError(e), e);
        }
    }
}
