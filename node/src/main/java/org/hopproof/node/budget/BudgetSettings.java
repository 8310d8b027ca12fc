package org.hopproof.node.budget;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/**
 * The limits of one network's privacy budget; see docs/privacy-budget.md.
 *
 * @param guessLimit distinct non-neighbors that all queriers together may ask about without a token; 0 refuses
 *     every question without a token
 * @param querierGuessLimit the same for one querier
 * @param publicThreshold distinct queriers after which a subject is exempt from both limits; 0 exempts none
 * @param disclosureLimit cap on the distinct providers and peers ever disclosed, or null. It bounds what a coalition
 *     with an exact neighbor list learns. Off by default because honest routes use most provider links, so a cap
 *     refuses them too; set it if a leak of the list costs more than Unknown verdicts (journal/collusion.md)
 */
public record BudgetSettings(
        int guessLimit,
        int querierGuessLimit,
        int publicThreshold,
        @Nullable Integer disclosureLimit) {
    /** The time in which a spent limit refills, and for which guesses and former neighbors are remembered. */
    public static final Duration WINDOW = Duration.ofDays(30);

    public static final int MAX_LIMIT = 1_000_000;
    public static final int MAX_PUBLIC_THRESHOLD = 100_000;
    public static final BudgetSettings DEFAULT = new BudgetSettings(32, 8, 1000, null);

    public BudgetSettings {
        checkRange("guess_limit", guessLimit, 0, MAX_LIMIT);
        checkRange("querier_guess_limit", querierGuessLimit, 1, MAX_LIMIT);
        checkRange("public_threshold", publicThreshold, 0, MAX_PUBLIC_THRESHOLD);
        if (disclosureLimit != null) {
            checkRange("disclosure_limit", disclosureLimit, 0, MAX_LIMIT);
        }
    }

    /** Replaces each null with its default. */
    @JsonCreator
    public static BudgetSettings of(
            @JsonProperty("guess_limit") @Nullable Integer guessLimit,
            @JsonProperty("querier_guess_limit") @Nullable Integer querierGuessLimit,
            @JsonProperty("public_threshold") @Nullable Integer publicThreshold,
            @JsonProperty("disclosure_limit") @Nullable Integer disclosureLimit) {
        return new BudgetSettings(
                Objects.requireNonNullElse(guessLimit, DEFAULT.guessLimit),
                Objects.requireNonNullElse(querierGuessLimit, DEFAULT.querierGuessLimit),
                Objects.requireNonNullElse(publicThreshold, DEFAULT.publicThreshold),
                disclosureLimit);
    }

    private static void checkRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new BadInputException(name + " " + value + " is outside the range " + minimum + " to " + maximum);
        }
    }
}
