package org.hopproof.lab.bench;

import java.util.List;
import org.hopproof.core.Labels;

/** The load scenarios and their defaults. docs/developer/benchmarks.md describes each. */
public enum Scenario {
    STEADY(20_000, 60, List.of()),
    MASS_RESET(300_000, 5, List.of()),
    SINGLE_RESET(300_000, 60, List.of("shuffled", "grouped")),
    QUESTION_FLOOD(2_500_000, 2, List.of("all-links", "hot-network")),
    OVERLOAD(1_000_000, 5, List.of("verify", "announce")),
    RELAY_OVERLOAD(300_000, 5, List.of("announce", "verify")),
    RESET_FAILURE(300_000, 5, List.of()),
    FAILOVER(
            300_000,
            5,
            List.of(
                    "kill-host",
                    "pause-host",
                    "isolate-host",
                    "throttle-host",
                    "kill-relay",
                    "pause-relay",
                    "isolate-relay")),
    TRANSIT_FAILURE(1_000_000, 5, List.of()),
    ROLLING_RESTART(20_000, 400, List.of()),
    RESTART(300_000, 5, List.of("hour", "day", "every-epoch", "save", "one-node")),
    HUB_CHANGE(20_000, 35, List.of("most-customers", "most-peers", "every-second"));

    /** The size of the federation for which the default rates are set. */
    public static final int FULL_NETWORK_COUNT = 40_000;

    private final int defaultRate;
    private final int defaultDurationSeconds;

    @SuppressWarnings("ImmutableEnumChecker") // Always the result of List.of.
    private final List<String> variants;

    Scenario(int defaultRate, int defaultDurationSeconds, List<String> variants) {
        this.defaultRate = defaultRate;
        this.defaultDurationSeconds = defaultDurationSeconds;
        this.variants = variants;
    }

    /** Returns the name on the command line, such as {@code mass-reset}. */
    public String getName() {
        return Labels.format(this).replace('_', '-');
    }

    int getDefaultRate() {
        return defaultRate;
    }

    int getDefaultDurationSeconds() {
        return defaultDurationSeconds;
    }

    List<String> getVariants() {
        return variants;
    }

    List<String> getDefaultVariants() {
        return this == SINGLE_RESET || this == FAILOVER ? variants : variants.subList(0, Math.min(1, variants.size()));
    }
}
