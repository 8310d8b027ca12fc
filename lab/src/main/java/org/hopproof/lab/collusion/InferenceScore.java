package org.hopproof.lab.collusion;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.lab.collusion.CollusionReport.Inference;
import org.hopproof.lab.collusion.Provers.LinkObservation;
import org.hopproof.lab.collusion.Provers.Observation;

/**
 * Scores the best inference from a coalition's observations, without naming a strategy. Pairs of networks are grouped by
 * all that was observed of them. An observation multiplies the odds of a link by its frequency among links, divided by
 * its frequency among other pairs. Links count as inferred if that factor exceeds 2 beyond the sampling error.
 *
 * <p>A pair with a refused question is left out, because a refusal depends on the order of the questions.
 */
final class InferenceScore {
    static final double MAX_ODDS_FACTOR = 2;

    /** The width of the confidence intervals, in standard errors. */
    private static final double Z_SCORE = 3;

    private final Map<List<Observation>, Integer> linkCounts = new HashMap<>();
    private final Map<List<Observation>, Integer> otherCounts = new HashMap<>();
    private int suspectedLinkCount;
    private int provenCount;

    void addPair(boolean isLink, boolean isProven, List<Observation> observations) {
        suspectedLinkCount += isLink ? 1 : 0;
        provenCount += isLink && isProven ? 1 : 0;
        if (!observations.contains(Observation.REFUSED)) {
            (isLink ? linkCounts : otherCounts).merge(observations, 1, Integer::sum);
        }
    }

    void addPair(boolean isLink, LinkObservation observation) {
        addPair(isLink, observation.isPeeringProven(), List.of(observation.proverEnd(), observation.subjectEnd()));
    }

    Inference computeInference() {
        int linkTotal = linkCounts.values().stream().mapToInt(count -> count).sum();
        int otherTotal = otherCounts.values().stream().mapToInt(count -> count).sum();
        int inferredCount = 0;
        double maxOddsFactor = 0;
        for (Map.Entry<List<Observation>, Integer> group : linkCounts.entrySet()) {
            int otherCount = otherCounts.getOrDefault(group.getKey(), 0);
            // An observation that no other pair had counts as if one had.
            maxOddsFactor = Math.max(
                    maxOddsFactor, (double) group.getValue() / linkTotal * otherTotal / Math.max(1, otherCount));
            if (computeWilsonBound(group.getValue(), linkTotal, -Z_SCORE)
                    > MAX_ODDS_FACTOR * computeWilsonBound(otherCount, otherTotal, Z_SCORE)) {
                inferredCount += group.getValue();
            }
        }
        return new Inference(suspectedLinkCount, linkTotal, provenCount, inferredCount, maxOddsFactor);
    }

    /** Returns the upper bound of the share {@code count / total} for a positive {@code z}, and else the lower. */
    private static double computeWilsonBound(int count, int total, double z) {
        double variance = (double) count * (total - count) / Math.max(1, total);
        return (count + z * z / 2 + z * Math.sqrt(variance + z * z / 4)) / (total + z * z);
    }
}
