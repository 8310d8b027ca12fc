package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Json;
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

    /** Returns the body of {@code PATCH budget/settings}, which has only the given limits. */
    ObjectNode createPatch() {
        BudgetSettings given = applyTo(BudgetSettings.DEFAULT);
        ObjectNode patch = Json.MAPPER.createObjectNode();
        if (guessLimit != null) {
            patch.put("guess_limit", given.guessLimit());
        }
        if (querierGuessLimit != null) {
            patch.put("querier_guess_limit", given.querierGuessLimit());
        }
        if (disclosureLimit != null) {
            patch.put("disclosure_limit", given.disclosureLimit());
        }
        if (openPeerings != null) {
            patch.put("open_peerings", given.openPeerings());
        }
        return patch;
    }

    private static @Nullable Integer parseDisclosureLimit(String text) {
        try {
            return text.equalsIgnoreCase("none") ? null : Integer.valueOf(text);
        } catch (NumberFormatException e) {
            throw new BadInputException("--disclosure-limit '" + text + "' is neither an integer nor 'none'", e);
        }
    }
}
