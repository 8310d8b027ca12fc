package org.hopproof.promises;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import org.hopproof.promises.check.Fault;
import org.hopproof.promises.check.History;
import org.hopproof.promises.check.Report;
import org.hopproof.promises.check.Rotation;
import org.hopproof.promises.client.Recorder;
import org.hopproof.promises.history.HistoryFile;
import org.hopproof.promises.relay.LyingRelays;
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

    @Command(
            name = "lie",
            description =
                    "Runs a proxy on loopback for each relay of a federation that was created with RELAY_PROXIES=1."
                            + " Each line of the input selects a lie: none, drop, delay, replay, fork, withhold or alter."
                            + " Prints each lie when it first affects a response.")
    void runLyingRelays(
            @Option(names = "--federation", required = true, description = "The directory of 'federation create'.")
                    Path directory)
            throws IOException, GeneralSecurityException {
        LyingRelays relays = new LyingRelays(directory, System.out::println);
        relays.startProxies();
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                .lines()
                .forEach(relays::setLie);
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
