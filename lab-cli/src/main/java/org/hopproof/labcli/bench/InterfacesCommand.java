package org.hopproof.labcli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.interfaces.InterfaceBench;
import org.hopproof.lab.bench.interfaces.InterfaceBench.Interface;
import org.hopproof.lab.bench.interfaces.InterfaceReport;
import org.hopproof.lab.bench.interfaces.Latencies;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench interfaces} command. It exits with status 1 if a verdict was wrong or the node disturbed a prefix without a leak. */
@Command(
        name = "interfaces",
        description = "A full table through BGP, BMP, an HTTP batch, an MRT file, a real BIRD and a stream.")
final class InterfacesCommand implements Callable<Integer> {
    static final String LATENCY_HEADER =
            "latency                       samples  median ms     p99 ms   p99.9 ms     max ms";

    private static final int MAX_RATE = 10_000_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private BenchCommand.LabRunOptions run;

    @Option(
            names = "--interface",
            split = ",",
            paramLabel = "NAME",
            description = "The interfaces to run, in order: bgp, bmp, http, mrt, bird, stream (default: all).")
    private List<Interface> interfaces = List.of(Interface.values());

    @Option(names = "--grouped", description = "Sends the prefixes of each path together instead of shuffled.")
    private boolean isGrouped;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Offers bgp, bmp and stream R routes/s (default: as fast as the node reads; stream: 300000).")
    private int routesPerSecond;

    @Option(
            names = "--node-cores",
            paramLabel = "N",
            description = "Measures a node of one network, pinned to N cores and restarted for each interface.")
    private int nodeCoreCount;

    @Option(
            names = "--delay",
            paramLabel = "SECONDS",
            description = "The time from that node's readiness to its table (default: 0).")
    private int delaySeconds;

    @Override
    public Integer call() throws IOException {
        if (routesPerSecond < 0 || routesPerSecond > MAX_RATE) {
            throw new BadInputException("--rate " + routesPerSecond + " is outside the range 0 to " + MAX_RATE);
        }
        int coreCount = Runtime.getRuntime().availableProcessors();
        if (nodeCoreCount < 0 || nodeCoreCount > coreCount) {
            throw new BadInputException("--node-cores " + nodeCoreCount + " is outside the range 0 to " + coreCount);
        }
        if (nodeCoreCount > 0 && run.hostCount == 1) {
            throw new BadInputException("--node-cores needs --hosts 2 or more");
        }
        if (delaySeconds < 0 || delaySeconds > 600) {
            throw new BadInputException("--delay " + delaySeconds + " is outside the range 0 to 600");
        }
        LabOptions options = new LabOptions();
        options.dedicatedCoreCount = nodeCoreCount;
        options.hostCount = run.hostCount;
        options.replicaCount = run.replicaCount;
        options.jvmOptions = run.jvmOptions == null ? List.of() : run.jvmOptions;
        options.progress = spec.commandLine().getErr()::println;
        List<String> hopproofCommand = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                options.classPath,
                spec.root().userObject().getClass().getName());
        InterfaceReport report = new InterfaceBench(
                        TopologyGenerator.generate(run.networkCount, run.seed),
                        run.seed,
                        !isGrouped,
                        routesPerSecond,
                        hopproofCommand)
                .withDelay(delaySeconds)
                .runInNewLab(interfaces, options);
        PrintWriter output = spec.commandLine().getOut();
        if (run.isJson) {
            output.println(Json.MAPPER.writeValueAsString(report));
        } else {
            printReport(report, output);
        }
        output.flush();
        return report.countErrors() > 0 ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private static void printReport(InterfaceReport report, PrintWriter output) {
        output.printf(
                "interfaces, %d networks on %d hosts, seed %d, %s tables, cold caches, link tokens, %d cores%n",
                report.networkCount(), report.hostCount(), report.seed(), report.order(), report.coreCount());
        output.println(
                "interface     routes  startup s  seconds   routes/s  questions  host CPU s  ready s     MiB    leaks   missed  wrong");
        for (InterfaceReport.Row row : report.interfaces()) {
            output.printf(
                    Locale.ROOT,
                    "%-9s %,10d %10.2f %8.2f %,10d %,10d %11.1f %8.2f %,7d %,8d %,8d %,6d%n",
                    row.name(),
                    row.routeCount(),
                    row.startupSeconds(),
                    row.seconds(),
                    row.routesPerSecond(),
                    row.questionCount(),
                    row.hostCpuSeconds(),
                    row.readySeconds(),
                    row.residentMib(),
                    row.leakCount(),
                    row.missedCount(),
                    row.wrongCount());
        }
        output.println(LATENCY_HEADER);
        for (InterfaceReport.Row row : report.interfaces()) {
            if (row.latency() != null) {
                printLatencies(row.name(), row.latency(), output);
            }
        }
        InterfaceReport.Enforcement bird = report.enforcement();
        if (bird != null) {
            printLatencies("bird, leak in steady stream", bird.steady(), output);
            printLatencies("bird, leak in full table", bird.duringTable(), output);
            output.printf(
                    Locale.ROOT,
                    "bird: %,d routes in %.2f s. Stopping and starting the node sent its customer %,d updates for"
                            + " prefixes with a leak and %,d for others%n",
                    bird.routeCount(),
                    bird.tableSeconds(),
                    bird.restartLeakUpdateCount(),
                    bird.restartOtherUpdateCount());
        }
    }

    static void printLatencies(String name, Latencies latencies, PrintWriter output) {
        output.printf(
                Locale.ROOT,
                "%-27s %,9d %,10.1f %,10.1f %,10.1f %,10.1f%n",
                name,
                latencies.sampleCount(),
                latencies.medianMs(),
                latencies.p99Ms(),
                latencies.p999Ms(),
                latencies.maxMs());
    }
}
