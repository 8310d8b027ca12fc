package org.hopproof.cli.operator;

import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.hopproof.prover.budget.BudgetSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change the limits of a privacy budget. */
public final class BudgetLimitOptions {
    @Option(
            names = "--guess-limit",
            paramLabel = "N",
            description =
                    "Expected wrong guesses of all queriers together in 30 days. 0 answers only questions with a link token.")
    private @Nullable Integer guessLimit;

    @Option(names = "--querier-guess-limit", paramLabel = "N", description = "The same for one querier.")
    private @Nullable Integer querierGuessLimit;

    @Option(names = "--public-threshold", hidden = true)
    private @Nullable Integer publicThreshold;

    @Option(
            names = "--disclosure-limit",
            paramLabel = "N|none",
            description = "Cap on the providers and peers disclosed, with or without a token.")
    private @Nullable String disclosureLimit;

    @Option(
            names = "--open-peerings",
            arity = "1",
            paramLabel = "true|false",
            description = "Proves a peering without a link token if the peer sets this too.")
    private @Nullable Boolean openPeerings;

    boolean hasLimit() {
        return guessLimit != null
                || querierGuessLimit != null
                || publicThreshold != null
                || disclosureLimit != null
                || openPeerings != null;
    }

    boolean hasRemovedSetting() {
        return publicThreshold != null;
    }

    public BudgetSettings applyTo(BudgetSettings current) {
        return new BudgetSettings(
                Objects.requireNonNullElse(guessLimit, current.guessLimit()),
                Objects.requireNonNullElse(querierGuessLimit, current.querierGuessLimit()),
                disclosureLimit == null ? current.disclosureLimit() : parseDisclosureLimit(disclosureLimit),
                Objects.requireNonNullElse(openPeerings, current.openPeerings()));
    }

    private static @Nullable Integer parseDisclosureLimit(String text) {
        try {
            return text.equalsIgnoreCase("none") ? null : Integer.valueOf(text);
        } catch (NumberFormatException e) {
            throw new BadInputException("--disclosure-limit '" + text + "' is neither an integer nor 'none'", e);
        }
    }
}
