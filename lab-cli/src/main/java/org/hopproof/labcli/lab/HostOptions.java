package org.hopproof.labcli.lab;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.hopproof.cli.operator.BudgetLimitOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.formats.input.TextLines;
import org.hopproof.formats.text.AspaJson;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.leaks.aspa.AspaSettings;
import org.hopproof.net.HttpUrls;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--aspa",
            paramLabel = "FILE",
            description = "An RPKI validator's JSON, by file or URL. Every node follows its ASPA records.")
    private @Nullable String aspaSource;

    /** Checks the options, before anything is written, and returns the edit that applies them. */
    BiConsumer<HostSpec, NodeConfig> createConfigurer() {
        BudgetSettings budget = budgetLimits.applyTo(BudgetSettings.DEFAULT);
        AspaSettings aspa = aspaSource == null ? null : resolveAspaSource(aspaSource);
        NodeConfig sample = new NodeConfig();
        sample.aspa = aspa;
        applySettings(sample);
        return (host, config) -> {
            config.budget = budget;
            config.aspa = aspa;
            applySettings(config);
        };
    }

    private static AspaSettings resolveAspaSource(String source) {
        if (HttpUrls.hasHttpScheme(source)) {
            return AspaSettings.of(source);
        }
        Path file = Path.of(source).toAbsolutePath();
        try (InputStream input = Files.newInputStream(file)) {
            AspaJson.readDocument(TextLines.createReader(input));
        } catch (NoSuchFileException e) {
            throw new BadInputException("--aspa: no such file: " + source, e);
        } catch (IOException | BadInputException e) {
            throw new BadInputException("--aspa " + source + ": " + e.getMessage(), e);
        }
        return AspaSettings.of(file.toString());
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
