package org.hopproof.labcli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.adoption.AdoptionBench;
import org.hopproof.lab.adoption.AdoptionPlot;
import org.hopproof.lab.adoption.AdoptionReport;
import org.hopproof.lab.bench.Scenario;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench adoption} command. It fails if a lab contradicts the model. */
@Command(
        name = "adoption",
        description = "The share of planted leaks that is proven at each share of members, beside plain ASPA.")
final class AdoptionCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--networks", paramLabel = "N", description = "Topology size, 5 to 100000 (default: 40000).")
    private @Nullable Integer networkCount;

    @Option(names = "--topology", paramLabel = "FILE", description = "Reads a CAIDA as-rel file instead.")
    private @Nullable Path topologyFile;

    @Option(names = "--seed", paramLabel = "S", description = "Seed of topology and leaks (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

    @Option(names = "--plot", paramLabel = "FILE", description = "Writes the curves as SVG.")
    private @Nullable Path plotFile;

    @Option(names = "--json", description = "Prints the report as one JSON object.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        if (networkCount != null && topologyFile != null) {
            throw new BadInputException("--networks and --topology exclude each other");
        }
        Topology topology = topologyFile != null
                ? TopologyFiles.readAsRel(topologyFile)
                : TopologyGenerator.generate(
                        Objects.requireNonNullElse(networkCount, Scenario.FULL_NETWORK_COUNT), seed);
        if (plotFile != null
                && topologyFile != null
                && Files.exists(plotFile)
                && Files.isSameFile(plotFile, topologyFile)) {
            throw new BadInputException("--plot " + plotFile + " would overwrite the topology");
        }
        AdoptionReport report =
                AdoptionBench.run(topology, seed, spec.commandLine().getErr()::println);
        PrintWriter output = spec.commandLine().getOut();
        if (isJson) {
            output.println(Json.MAPPER.writeValueAsString(report));
        } else {
            report.toLines().forEach(output::println);
        }
        if (plotFile != null) {
            Files.writeString(plotFile, AdoptionPlot.formatSvg(report));
        }
        return report.hasMismatch() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
}
