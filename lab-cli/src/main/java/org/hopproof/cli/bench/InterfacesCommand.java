package org.hopproof.cli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.hopproof.lab.bench.interfaces.InterfaceBench;
import org.hopproof.lab.bench.interfaces.InterfaceBench.Interface;
import org.hopproof.lab.bench.interfaces.InterfaceReport;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench interfaces} command. It exits with status 1 if a verdict was wrong. */
@Command(name = "interfaces", description = "A full table through BGP, BMP, an HTTP batch and an MRT file.")
final class InterfacesCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private BenchCommand.LabRunOptions run;

    @Option(
            names = "--interface",
            split = ",",
            paramLabel = "NAME",
            description = "The interfaces to run, in order: bgp, bmp, http, mrt (default: all).")
    private List<Interface> interfaces = List.of(Interface.values());

    @Option(names = "--grouped", description = "Sends the prefixes of each path together instead of shuffled.")
    private boolean isGrouped;

    @Override
    public Integer call() throws IOException {
        LabOptions options = new LabOptions();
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
                        TopologyGenerator.generate(run.networkCount, run.seed), run.seed, !isGrouped, hopproofCommand)
                .runInNewLab(interfaces, options);
        PrintWriter output = spec.commandLine().getOut();
        if (run.isJson) {
            output.println(Json.MAPPER.writeValueAsString(report));
        } else {
            printReport(report, output);
        }
        output.flush();
        return report.sumWrongCounts() > 0 ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private static void printReport(InterfaceReport report, PrintWriter output) {
        output.printf(
                "interfaces, %d networks on %d hosts, seed %d, %s tables, cold caches, no link tokens, %d cores%n",
                report.networkCount(), report.hostCount(), report.seed(), report.order(), report.coreCount());
        output.println(
                "interface     routes  startup s  seconds   routes/s  questions  host CPU s    leaks   missed  wrong");
        for (InterfaceReport.Row row : report.interfaces()) {
            output.printf(
                    Locale.ROOT,
                    "%-9s %,10d %10.2f %8.2f %,10d %,10d %11.1f %,8d %,8d %,6d%n",
                    row.name(),
                    row.routeCount(),
                    row.startupSeconds(),
                    row.seconds(),
                    row.routesPerSecond(),
                    row.questionCount(),
                    row.hostCpuSeconds(),
                    row.leakCount(),
                    row.missedCount(),
                    row.wrongCount());
        }
    }
}
