package org.hopproof.labcli.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.hopproof.cli.LinkTokenOption;
import org.hopproof.core.Labels;
import org.hopproof.lab.bench.BenchParameters;
import org.hopproof.lab.bench.LoadCondition;
import org.hopproof.lab.bench.PlannedFault;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that shape the load of a scenario, in a lab or in a deployment. */
public final class BenchOptions {
    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "R",
            description = "Offered load per second. Several rates run in turn, on disjoint cold verifiers.")
    private List<Integer> rates;

    @Option(names = "--variant", split = ",", paramLabel = "NAME", description = "The scenario's variants to run.")
    private List<String> variants;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of each measured phase.")
    private double durationSeconds;

    @Option(names = "--routers", paramLabel = "N", description = "Routers that reset, flood or hold watched routes.")
    private int routerCount;

    @Mixin
    private LinkTokenOption linkTokens;

    @Option(names = "--condition", paramLabel = "NAME", description = "default, live-only or stripped.")
    private @Nullable String condition;

    @Option(
            names = "--five-continents",
            description = "A lab gets the sites and round trips of five continents; a deployment must have them.")
    private boolean spansContinents;

    @Option(
            names = "--load-threads",
            paramLabel = "N",
            description = "Load generator threads (default: by cores and rate).")
    private int loadThreadCount;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Traffic to unmeasured verifiers before each phase (default: 0).")
    private @Nullable Double warmUpSeconds;

    @Option(
            names = "--send-interval",
            paramLabel = "MS",
            description = "Updates due within this time are sent together (default: 1, and 4 in a deployment).")
    private @Nullable Double sendIntervalMillis;

    @Option(
            names = "--kill",
            split = ",",
            paramLabel = "NAME",
            description = "Processes to kill after a fifth of each phase, such as host-3,relay-0,log-leader.")
    private List<String> killedNames = new ArrayList<>();

    @Option(names = "--pause", split = ",", paramLabel = "NAME", description = "Processes to pause at that time.")
    private List<String> pausedNames = new ArrayList<>();

    @Option(names = "--isolate", split = ",", paramLabel = "NAME", description = "Processes to cut off at that time.")
    private List<String> isolatedNames = new ArrayList<>();

    @Option(
            names = "--throttle",
            split = ",",
            paramLabel = "NAME",
            description = "Processes to leave a third of their CPU time from then on.")
    private List<String> throttledNames = new ArrayList<>();

    /** Overwrites the defaults in {@code parameters} with the options that were given. */
    public void applyTo(BenchParameters parameters) {
        parameters.rates = rates == null ? List.of() : rates;
        parameters.variants = variants == null ? List.of() : variants;
        parameters.durationSeconds = durationSeconds;
        parameters.routerCount = routerCount;
        parameters.hasLinkTokens = linkTokens.isEnabled(true);
        parameters.condition =
                condition == null ? parameters.condition : Labels.parse(LoadCondition.class, "--condition", condition);
        parameters.spansContinents = spansContinents;
        parameters.loadThreadCount = loadThreadCount;
        parameters.warmUpSeconds = Objects.requireNonNullElse(warmUpSeconds, parameters.warmUpSeconds);
        parameters.sendIntervalMillis = Objects.requireNonNullElse(sendIntervalMillis, parameters.sendIntervalMillis);
        parameters.addFaults(PlannedFault.Type.KILL, killedNames);
        parameters.addFaults(PlannedFault.Type.PAUSE, pausedNames);
        parameters.addFaults(PlannedFault.Type.ISOLATE, isolatedNames);
        parameters.addFaults(PlannedFault.Type.THROTTLE, throttledNames);
    }
}
