package org.hopproof.cli.bench;

import java.io.PrintWriter;
import org.hopproof.lab.bench.BenchReport;
import org.hopproof.lab.bench.ReportFormat;
import picocli.CommandLine.ExitCode;

/** The output and exit status of a load scenario. */
public final class ReportPrinter {
    private ReportPrinter() {}

    /** Prints {@code report} and returns the exit status: 1 if a verdict was wrong. Misses alone do not fail a run. */
    public static int printReport(BenchReport report, boolean isJson, PrintWriter output) {
        if (isJson) {
            output.println(ReportFormat.toJson(report));
        } else {
            ReportFormat.toLines(report).forEach(output::println);
        }
        output.flush();
        return report.hasWrongVerdict() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
}
