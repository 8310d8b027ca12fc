package org.hopproof.prover.budget;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.hopproof.core.Labels;
import org.hopproof.net.Json;

/**
 * A budget's state, for its operator only: the counts distinguish customers from other networks. ASNs are unsigned.
 *
 * @param spentGuessCount the network's charges that are not yet refilled, times the guesses that a charge stands for
 * @param effectiveGuessLimit {@code guess_limit} in whole charges, less the reserve for the other hosts
 * @param hasSettingsOverride whether {@code settings} were set at run time and replace the configured ones
 * @param refusedCount questions refused by this budget since the host started
 */
@JsonIgnoreProperties({"replicated", "public_subject_count"}) // A response adds these.
public record BudgetReport(
        long asn,
        String status,
        BudgetSettings settings,
        boolean hasSettingsOverride,
        int spentGuessCount,
        int effectiveGuessLimit,
        int disclosedCount,
        long refusedCount,
        List<Querier> queriers,
        List<Long> blockedQueriers) {
    /** What a budget does with a question that has no token. */
    public enum Status {
        OPEN,
        /** Open, with at least three quarters of a limit spent. */
        NEAR_LIMIT,
        EXHAUSTED,
        TOKENS_ONLY,

        /** The log has not acknowledged a charge; refusing until it has. */
        CHECKPOINT_OVERDUE
    }

    /** The subjects for which one querier was charged within the window. */
    public record Querier(long asn, boolean isExhausted, List<Long> subjects) {}

    /** Adds the two fields of 0.4.0's schema about exempt providers, of which there are none. */
    public ObjectNode toJson() {
        ObjectNode report = Json.MAPPER.valueToTree(this);
        report.withObjectProperty("settings").put(BudgetSettings.REMOVED_SETTING, 0);
        return report.put("public_subject_count", 0);
    }

    public Status parseStatus() {
        return Labels.parse(Status.class, "status", status);
    }
}
