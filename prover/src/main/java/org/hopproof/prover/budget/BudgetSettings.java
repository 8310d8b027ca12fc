package org.hopproof.prover.budget;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/**
 * The limits of one network's privacy budget; see docs/operator/privacy-budget.md.
 *
 * @param guessLimit the expected number of distinct non-neighbors that all queriers together may ask about without a
 *     token; 0 refuses every question without a link token
 * @param querierGuessLimit the same for one querier
 * @param disclosureLimit cap on the distinct providers and peers ever disclosed, or null. It bounds what even the
 *     receivers of routes learn. Off by default because honest routes use most provider links, so a cap refuses them
 *     too; set it if a leak of the list costs more than Unknown verdicts (journal/collusion.md)
 * @param openPeerings proves a peering without a link token if the peer sets it too. Off by default because anyone who
 *     suspects that peering can then confirm it; set it if the peerings are public and the routers cannot attach tokens
 *     (journal/peer-claims.md)
 */
@JsonIgnoreProperties(BudgetSettings.REMOVED_SETTING)
public record BudgetSettings(
        int guessLimit, int querierGuessLimit, @Nullable Integer disclosureLimit, boolean openPeerings) {
    /** A setting of releases up to 0.4.0, which is accepted and ignored; see journal/public-threshold.md. */
    public static final String REMOVED_SETTING = "public_threshold";

    public static final String REMOVED_SETTING_WARNING =
            REMOVED_SETTING + " is ignored, since no provider is exempt from the privacy budget; delete the setting";

    /** The time in which a spent limit refills. */
    public static final Duration WINDOW = Duration.ofDays(30);

    /** One in this many non-neighbors is charged. */
    public static final int GUESSES_PER_CHARGE = 4;

    public static final int MAX_LIMIT = 1_000_000;
    public static final BudgetSettings DEFAULT = new BudgetSettings(32, 16, null);

    /** One more than the subjects that a route makes a verifier ask one network about. */
    static final int MIN_CHARGE_LIMIT = 3;

    public BudgetSettings {
        checkRange("guess_limit", guessLimit, 0, MAX_LIMIT);
        checkRange("querier_guess_limit", querierGuessLimit, 1, MAX_LIMIT);
        if (disclosureLimit != null) {
            checkRange("disclosure_limit", disclosureLimit, 0, MAX_LIMIT);
            if (openPeerings) {
                throw new BadInputException(
                        "open_peerings cannot be combined with disclosure_limit " + disclosureLimit);
            }
        }
    }

    /** Creates settings without {@code open_peerings}. */
    public BudgetSettings(int guessLimit, int querierGuessLimit, @Nullable Integer disclosureLimit) {
        this(guessLimit, querierGuessLimit, disclosureLimit, false);
    }

    /** Returns the stricter of each setting. */
    public BudgetSettings selectStricter(BudgetSettings other) {
        return new BudgetSettings(
                Math.min(guessLimit, other.guessLimit),
                Math.min(querierGuessLimit, other.querierGuessLimit),
                Stream.of(disclosureLimit, other.disclosureLimit)
                        .filter(Objects::nonNull)
                        .min(Integer::compare)
                        .orElse(null),
                openPeerings && other.openPeerings);
    }

    /** Replaces each null with its default. */
    @JsonCreator
    public static BudgetSettings of(
            @JsonProperty("guess_limit") @Nullable Integer guessLimit,
            @JsonProperty("querier_guess_limit") @Nullable Integer querierGuessLimit,
            @JsonProperty("disclosure_limit") @Nullable Integer disclosureLimit,
            @JsonProperty("open_peerings") @Nullable Boolean openPeerings) {
        return new BudgetSettings(
                Objects.requireNonNullElse(guessLimit, DEFAULT.guessLimit),
                Objects.requireNonNullElse(querierGuessLimit, DEFAULT.querierGuessLimit),
                disclosureLimit,
                Objects.requireNonNullElse(openPeerings, DEFAULT.openPeerings));
    }

    /** Returns the charges that all hosts of a network pay out together. */
    public int computeChargeLimit() {
        return -Math.floorDiv(-guessLimit, GUESSES_PER_CHARGE);
    }

    /** Returns the charges that a host without a standby pays out to one querier. */
    public int computeQuerierChargeLimit() {
        return Math.max(MIN_CHARGE_LIMIT, -Math.floorDiv(-querierGuessLimit, GUESSES_PER_CHARGE));
    }

    private static void checkRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new BadInputException(name + " " + value + " is outside the range " + minimum + " to " + maximum);
        }
    }
}
