package org.hopproof.labcli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.hopproof.lab.history.HistoryChecker;
import org.hopproof.lab.history.HistoryReport;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code check-history} command. It fails on any violation. */
@Command(name = "check-history", description = "Checks a record of 'bench faults' against the promises and progress.")
public final class CheckHistoryCommand implements Callable<Integer> {
    /** The options that {@code bench faults} shares. */
    static final class CheckOptions {
        @Option(
                names = "--no-deadlines",
                description = "Requires only safety and eventual progress; for a slow or busy machine.")
        boolean skipsDeadlines;

        @Option(names = "--json", description = "Prints the report as one JSON object.")
        boolean isJson;

        /** Prints the report and returns the exit status. */
        int checkHistory(Path directory, PrintWriter output) throws IOException {
            HistoryReport report = HistoryChecker.checkHistory(directory, !skipsDeadlines);
            if (isJson) {
                output.println(Json.MAPPER.writeValueAsString(report));
            } else {
                report.toLines().forEach(output::println);
            }
            output.flush();
            return report.violations().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    @Spec
    private CommandSpec spec;

    @Mixin
    private CheckOptions options;

    @Parameters(paramLabel = "DIR", description = "The --output directory of 'bench faults'.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        return options.checkHistory(directory, spec.commandLine().getOut());
    }
}
