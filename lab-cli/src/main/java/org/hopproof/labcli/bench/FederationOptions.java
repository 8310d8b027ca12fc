package org.hopproof.labcli.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.hopproof.lab.bench.federation.FederationRun;
import picocli.CommandLine.Option;

/** The options that {@code bench federation} and {@code deploy federation} share. */
public final class FederationOptions {
    @Option(names = "--duration", paramLabel = "S", description = "Seconds of each phase but the starts (default: 30).")
    private int seconds = 30;

    @Option(names = "--changes", paramLabel = "C", description = "Changes per second (default: 100).")
    private int changeRate = 100;

    @Option(
            names = "--rate",
            paramLabel = "U",
            description = "Everyday updates per second of each complete node (default: 1000).")
    private int updateRate = 1000;

    @Option(
            names = "--start-timeout",
            paramLabel = "S",
            description = "How long a start waits for the last host (default: 240).")
    private int startTimeoutSeconds = 240;

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "An extra JVM option for every process that this command creates.")
    private List<String> jvmOptions = new ArrayList<>();

    public FederationRun.Parameters createParameters(Consumer<String> progress) {
        return new FederationRun.Parameters(seconds, changeRate, updateRate, startTimeoutSeconds, jvmOptions, progress);
    }
}
