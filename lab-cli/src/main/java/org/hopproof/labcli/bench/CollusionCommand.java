package org.hopproof.labcli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.collusion.CollusionBench;
import org.hopproof.lab.collusion.CollusionReport;
import org.hopproof.lab.collusion.CollusionText;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench collusion} command. It fails if a guarantee of the privacy budget is broken. */
@Command(
        name = "collusion",
        description = "Up to 10,000 colluding members try to infer the links that their routes do not show.")
final class CollusionCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--networks", paramLabel = "N", description = "Topology size, at least 200 (default: 12000).")
    private int networkCount = CollusionBench.DEFAULT_NETWORK_COUNT;

    @Option(names = "--seed", paramLabel = "S", description = "Seed of topology and traffic (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

    @Option(names = "--json", description = "Prints the report as one JSON object.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        LabOptions options = new LabOptions();
        options.progress = spec.commandLine().getErr()::println;
        CollusionReport report = CollusionBench.run(networkCount, seed, options);
        PrintWriter output = spec.commandLine().getOut();
        if (isJson) {
            output.println(Json.MAPPER.writeValueAsString(report));
        } else {
            CollusionText.toLines(report).forEach(output::println);
        }
        return report.violations().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
