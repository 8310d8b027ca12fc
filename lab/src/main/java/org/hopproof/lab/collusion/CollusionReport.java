package org.hopproof.lab.collusion;

import java.util.ArrayList;
import java.util.List;

/**
 * The outcome of {@code bench collusion}. {@code Json.MAPPER} writes it, and {@link CollusionText} formats it.
 *
 * @param baseline honest routes with tokens, before any attack
 * @param strippedLeaks leaked routes without tokens, while the budgets are open
 * @param violations each broken guarantee and wrong verdict; the run fails unless it is empty
 */
public record CollusionReport(
        int formatVersion,
        int networkCount,
        long seed,
        Privacy product,
        Privacy control,
        List<Timing> timings,
        Outcome baseline,
        Outcome strippedLeaks,
        LockOut lockOut,
        BundleAnalysis bundles,
        List<String> violations) {
    public static final int FORMAT_VERSION = 2;

    public record Share(long count, long total) {}

    /**
     * What the bundles of several epochs show. The last three counts must be 0.
     *
     * @param foundWithoutTokenCount the sealed answers that one half of the token, or another link's token, identifies
     * @param repeatedBlockCount the blocks that occur twice in one network's bundles
     * @param revealingSizeCount the bundles whose size is no power of two, or is below that of an earlier epoch
     */
    public record BundleAnalysis(
            int bundleCount,
            int foundWithTokenCount,
            int foundWithLookupTokenCount,
            int foundWithoutTokenCount,
            int repeatedBlockCount,
            int revealingSizeCount) {
        List<String> findViolations() {
            List<String> violations = new ArrayList<>();
            if (foundWithTokenCount == 0 || foundWithLookupTokenCount == 0) {
                violations.add(
                        "no link token or no lookup token identified its sealed answer; the experiment is too weak");
            }
            if (foundWithoutTokenCount > 0) {
                violations.add("G1: " + foundWithoutTokenCount + " sealed answers were found without their token");
            }
            if (repeatedBlockCount > 0) {
                violations.add("G2: " + repeatedBlockCount + " blocks of the bundles repeat");
            }
            if (revealingSizeCount > 0) {
                violations.add("G2: " + revealingSizeCount + " bundles have a size that follows the neighbor count");
            }
            return violations;
        }
    }

    /** What coalitions learned from one kind of provers. */
    public record Privacy(
            String name, List<Mapping> mappings, Inference policyChanges, LoopedRoute loopedRoute, Sweep sweep) {}

    /** One querier's questions to one network about every member, after {@code verifierCount} asked about its providers. */
    public record Sweep(int verifierCount, Share wrongGuessesAnswered, Share providersFound) {}

    /** Links that are neither a coalition's own nor on its routes. */
    public record Mapping(int colluderCount, Inference peerings, Share providersConfirmed) {}

    /**
     * @param answeredCount the links about which no question was refused
     * @param inferredCount the links whose observations more than double the odds of a link
     * @param maxOddsFactor the largest factor by which any observation multiplied those odds, in the sample
     */
    public record Inference(
            int linkCount, int answeredCount, int provenCount, int inferredCount, double maxOddsFactor) {}

    /** The percentage of a budget that one looped route's first charges spent, and that it spent again after a reset. */
    public record LoopedRoute(int firstPercent, int repeatedPercent) {}

    /**
     * @param fasterShare the share of pairs of bursts in which the neighbor's was faster; 0.5 means no signal
     * @param zScore the distance of {@code fasterShare} from 0.5, in standard errors
     */
    public record Timing(
            String name,
            boolean isControl,
            double neighborMicros,
            double nonNeighborMicros,
            double fasterShare,
            double zScore) {}

    /** What honest routes got. {@code refusedCount} counts Unknown verdicts whose reason is the budget. */
    public record Outcome(long routeCount, long decidedCount, long provenLeakCount, long refusedCount) {}

    /**
     * Honest routes while a coalition spends every budget, and afterwards.
     *
     * @param providersLearned the provider links of the whole federation that the coalition guessed on the way
     */
    public record LockOut(
            Share exhaustedBudgets,
            Share providersLearned,
            Outcome duringAttack,
            Outcome withTokens,
            Outcome withoutTokens) {}
}
