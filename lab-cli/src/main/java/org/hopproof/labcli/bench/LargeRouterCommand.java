package org.hopproof.labcli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.interfaces.InterfaceBench.Interface;
import org.hopproof.lab.bench.interfaces.LargeRouterBench;
import org.hopproof.lab.bench.interfaces.LargeRouterReport;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench large-router} command. It exits with status 1 if a verdict was wrong. */
@Command(
        name = "large-router",
        description =
                "Thousands of BGP or BMP sessions start at once on a node of 2 cores and 4 GiB; then a large leak.")
final class LargeRouterCommand implements Callable<Integer> {
    private static final int NODE_CORE_COUNT = 2;
    private static final int MAX_SESSION_COUNT = 16_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private BenchCommand.LabRunOptions run;

    @Option(names = "--interface", paramLabel = "NAME", description = "bgp or bmp (default: bgp).")
    private Interface protocol = Interface.BGP;

    @Option(names = "--sessions", paramLabel = "N", description = "The large sessions (default: 3000).")
    private int sessionCount = 3000;

    @Option(names = "--routes", paramLabel = "N", description = "Their routes together (default: 20000000).")
    private int routeCount = 20_000_000;

    @Option(names = "--rate", paramLabel = "R", description = "Their routes/s together (default: 500000).")
    private int routesPerSecond = 500_000;

    @Option(names = "--grouped", description = "Sends the prefixes of each path together instead of shuffled.")
    private boolean isGrouped;

    @Option(
            names = "--by-neighbor",
            description = "Sorts the table by neighbor, so that a BMP session has few peers instead of all.")
    private boolean isSortedByNeighbor;

    @Override
    public Integer call() throws IOException {
        if (protocol != Interface.BGP && protocol != Interface.BMP) {
            throw new BadInputException("--interface must be bgp or bmp");
        }
        if (sessionCount < 1 || sessionCount > MAX_SESSION_COUNT) {
            throw new BadInputException(
                    "--sessions " + sessionCount + " is outside the range 1 to " + MAX_SESSION_COUNT);
        }
        if (routeCount < sessionCount || routesPerSecond < 1) {
            throw new BadInputException("--routes must be at least --sessions, and --rate at least 1");
        }
        if (run.hostCount == 1 || Runtime.getRuntime().availableProcessors() < NODE_CORE_COUNT) {
            throw new BadInputException("the node needs a host of its own, and " + NODE_CORE_COUNT + " cores");
        }
        LabOptions options = new LabOptions();
        options.dedicatedCoreCount = NODE_CORE_COUNT;
        options.dedicatedGibPerCore = 2;
        options.hostCount = run.hostCount;
        options.replicaCount = run.replicaCount;
        options.jvmOptions = run.jvmOptions == null ? List.of() : run.jvmOptions;
        options.progress = spec.commandLine().getErr()::println;
        LargeRouterReport report = new LargeRouterBench(
                        TopologyGenerator.generate(run.networkCount, run.seed),
                        run.seed,
                        new LargeRouterBench.Load(
                                protocol, sessionCount, routeCount, routesPerSecond, !isGrouped, isSortedByNeighbor))
                .runInNewLab(options);
        PrintWriter output = spec.commandLine().getOut();
        if (run.isJson) {
            output.println(Json.MAPPER.writeValueAsString(report));
        } else {
            printReport(report, output);
        }
        output.flush();
        return report.phases().stream().anyMatch(phase -> phase.wrongCount() > 0) ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private static void printReport(LargeRouterReport report, PrintWriter output) {
        output.printf(
                Locale.ROOT,
                "large-router, %d networks, seed %d, %,d %s sessions, %,d routes/s offered, %d resident bytes a route%n",
                report.networkCount(),
                report.seed(),
                report.sessionCount(),
                report.protocol(),
                report.offeredRoutesPerSecond(),
                report.residentBytesPerRoute());
        output.println("phase       routes  seconds  us a route     MiB    leaks   missed  wrong");
        for (LargeRouterReport.Phase phase : report.phases()) {
            output.printf(
                    Locale.ROOT,
                    "%-7s %,10d %8.2f %11.2f %,7d %,8d %,8d %,6d%n",
                    phase.name(),
                    phase.routeCount(),
                    phase.seconds(),
                    phase.cpuMicrosPerRoute(),
                    phase.residentMib(),
                    phase.leakCount(),
                    phase.missedCount(),
                    phase.wrongCount());
        }
        output.println(InterfacesCommand.LATENCY_HEADER);
        InterfacesCommand.printLatencies("first second", report.firstSecond(), output);
        InterfacesCommand.printLatencies("all large sessions", report.allSessions(), output);
        InterfacesCommand.printLatencies("small router", report.smallRouter(), output);
    }
}
