package org.hopproof.labcli.generate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdateFiles;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.labcli.lab.TopologyOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code generate} command. */
@Command(
        name = "generate",
        description = "Writes a topology, or a file of updates for replay.",
        subcommands = {GenerateCommand.TopologyCommand.class, GenerateCommand.UpdatesCommand.class})
public final class GenerateCommand {
    private GenerateCommand() {}

    enum TopologyFormat {
        AS_REL,
        POLICIES
    }

    enum Pattern {
        STEADY,
        MASS_RESET,
        FULL_TABLE
    }

    @Command(name = "topology", description = "Writes a generated topology, or converts one between the formats.")
    static final class TopologyCommand implements Callable<Integer> {
        @Spec
        private CommandSpec spec;

        @Mixin
        private TopologyOptions source;

        @Option(names = "--format", paramLabel = "FORMAT", description = "as-rel (default) or policies.")
        private String formatName = "as-rel";

        @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to write.")
        private Path outputFile;

        @Override
        public Integer call() throws IOException {
            TopologyFormat format = Labels.parse(TopologyFormat.class, "--format", formatName);
            Topology topology = source.loadTopology();
            switch (format) {
                case AS_REL -> TopologyFiles.writeAsRel(topology, outputFile);
                case POLICIES -> TopologyFiles.writePolicies(topology, outputFile);
            }
            spec.commandLine().getErr().println("Wrote " + topology.getSize() + " networks to " + outputFile);
            return ExitCode.OK;
        }
    }

    @Command(name = "updates", description = "Writes the routes that members of a topology receive, as JSON Lines.")
    static final class UpdatesCommand implements Callable<Integer> {
        @Spec
        private CommandSpec spec;

        @Mixin
        private TopologyOptions source;

        @Option(
                names = "--pattern",
                paramLabel = "PATTERN",
                description = "steady (default), mass-reset, or full-table (one verifier; ignores --duration).")
        private String patternName = "steady";

        @Option(names = "--rate", paramLabel = "R", description = "Updates per second (default: 1000).")
        private int rate = 1_000;

        @Option(names = "--duration", paramLabel = "SECONDS", description = "The time span (default: 10).")
        private double durationSeconds = 10;

        @Option(names = "--routers", paramLabel = "N", description = "The routers of mass-reset (default: 200).")
        private int routerCount = 200;

        @Option(names = "--leak-share", paramLabel = "X", description = "The share of leaked routes (default: 0.01).")
        private double leakShare = RoutePlanner.DEFAULT_LEAK_SHARE;

        @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to write.")
        private Path outputFile;

        @Override
        public Integer call() throws IOException {
            Pattern pattern = Labels.parse(Pattern.class, "--pattern", patternName);
            double updateCount = rate * durationSeconds;
            if (rate < 1 || !(updateCount >= 1 && updateCount <= UpdatePlan.MAX_SIZE)) {
                throw new BadInputException("--rate " + rate + " for --duration " + durationSeconds
                        + " is outside the range 1 to " + UpdatePlan.MAX_SIZE + " updates");
            }
            if (routerCount < 1) {
                throw new BadInputException("--routers " + routerCount + " is not positive");
            }
            if (!(leakShare >= 0 && leakShare <= 1)) {
                throw new BadInputException("--leak-share " + leakShare + " is outside the range 0 to 1");
            }
            UpdatePlan plan = planUpdates(source.loadTopology(), pattern, (int) updateCount);
            UpdateFiles.writeUpdates(plan, rate, outputFile);
            spec.commandLine().getErr().println("Wrote " + plan.getSize() + " updates to " + outputFile);
            return ExitCode.OK;
        }

        private UpdatePlan planUpdates(Topology topology, Pattern pattern, int updateCount) {
            RoutePlanner planner = new RoutePlanner(topology, source.getSeed(), leakShare);
            TrafficPatterns patterns = new TrafficPatterns(planner);
            int[] members = topology.getMemberIndices();
            Shuffles.shufflePrefix(members, members.length, planner.createRandom(-1, 1));
            int[] routers = Arrays.copyOf(members, Math.min(Math.min(routerCount, updateCount), members.length));
            return switch (pattern) {
                case STEADY -> patterns.planChurn(members, updateCount, 0);
                case MASS_RESET -> patterns.planResets(routers, updateCount / routers.length);
                case FULL_TABLE -> patterns.planFullTable(members[0], true);
            };
        }
    }
}
