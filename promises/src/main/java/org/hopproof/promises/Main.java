package org.hopproof.promises;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.hopproof.promises.check.Fault;
import org.hopproof.promises.check.History;
import org.hopproof.promises.check.Report;
import org.hopproof.promises.check.Rotation;
import org.hopproof.promises.client.Recorder;
import org.hopproof.promises.history.HistoryFile;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "promises", mixinStandardHelpOptions = true, scope = CommandLine.ScopeType.INHERIT)
public final class Main {
    private static final int MAX_DURATION_SECONDS = 1800;
    private static final int MAX_RATE = 100_000;

    public static void main(String[] args) {
        System.exit(new CommandLine(new Main())
                .setExecutionExceptionHandler((exception, command, arguments) -> {
                    command.getErr().println("error: " + exception);
                    return 2;
                })
                .execute(args));
    }

    @Command(
            name = "record",
            description = "Loads a new federation and writes the history. Prints a line when the load starts.")
    void recordHistory(
            @Option(names = "--federation", required = true, description = "The directory of 'federation create'.")
                    Path directory,
            @Option(names = "--hopproof", required = true, description = "The launcher that reads the log.")
                    Path launcher,
            @Option(names = "--history", required = true, description = "A new file.") Path file,
            @Option(names = "--duration", required = true, description = "Seconds of load.") int durationSeconds,
            @Option(names = "--rate", defaultValue = "2000", description = "Updates a second.") int rate)
            throws Exception {
        if (durationSeconds < 1 || durationSeconds > MAX_DURATION_SECONDS || rate < 1 || rate > MAX_RATE) {
            throw new IllegalArgumentException(
                    "--duration must be from 1 to " + MAX_DURATION_SECONDS + ", and --rate from 1 to " + MAX_RATE);
        }
        try (HistoryFile history = new HistoryFile(file)) {
            new Recorder(directory, launcher, history::appendEvent)
                    .recordHistory(
                            rate,
                            durationSeconds * 1000L,
                            () -> System.out.println("The load started at " + Instant.now()));
        }
    }

    @Command(name = "check", description = "Checks a history against the promises. Exits with 1 after a violation.")
    int checkHistory(
            @Option(names = "--history", required = true) Path file,
            @Option(
                            names = "--faults",
                            required = true,
                            description = "Lines of 'START END tolerated|outage MACHINE,... NAME', in Unix seconds.")
                    Path faultsFile,
            @Option(
                            names = "--rotations",
                            required = true,
                            description = "The output of 'federation rotate-credential' and 'rotate-keys'.")
                    Path rotationsFile)
            throws IOException {
        var faults = Fault.parseFaults(Files.readAllLines(faultsFile));
        var rotations = Rotation.parseRotations(Files.readAllLines(rotationsFile));
        Report report = new History(HistoryFile.readEvents(file)).checkPromises(faults, rotations);
        System.out.println(report);
        return report.getViolatedPromises().isEmpty() ? 0 : 1;
    }
}
