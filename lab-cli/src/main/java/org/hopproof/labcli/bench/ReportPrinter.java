package org.hopproof.labcli.bench;

import java.io.PrintWriter;
import org.hopproof.lab.bench.BenchReport;
import org.hopproof.lab.bench.ReportFormat;
import picocli.CommandLine.ExitCode;

/** The output and exit status of a load scenario. */
public final class ReportPrinter {
    private ReportPrinter() {}

    /** Prints {@code report} and returns the exit status: 1 if the run has failed. */
    public static int printReport(BenchReport report, boolean isJson, PrintWriter output) {
        if (isJson) {
            output.println(ReportFormat.toJson(report));
        } else {
            ReportFormat.toLines(report).forEach(output::println);
        }
        output.flush();
        return report.findFailures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
