package org.hopproof.cli.bench;

import java.util.List;
import org.hopproof.cli.LinkTokenOption;
import org.hopproof.lab.bench.BenchParameters;
import org.hopproof.lab.bench.Scenario;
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

    @Option(names = "--load-threads", paramLabel = "N", description = "Load generator threads (default: cores / 6).")
    private int loadThreadCount;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Load generator warm-up before each phase, on unmeasured verifiers (default: 2).")
    private double warmUpSeconds = 5;

    public BenchParameters createParameters(Scenario scenario, long seed) {
        BenchParameters parameters = new BenchParameters(scenario);
        parameters.seed = seed;
        parameters.rates = rates == null ? List.of() : rates;
        parameters.variants = variants == null ? List.of() : variants;
        parameters.durationSeconds = durationSeconds;
        parameters.routerCount = routerCount;
        parameters.hasLinkTokens = linkTokens.isEnabled(true);
        parameters.loadThreadCount = loadThreadCount;
        parameters.warmUpSeconds = warmUpSeconds;
        return parameters;
    }
}
