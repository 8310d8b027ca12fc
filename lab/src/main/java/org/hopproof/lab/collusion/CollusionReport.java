package org.hopproof.lab.collusion;

import java.util.List;

/**
 * The outcome of {@code bench collusion}. {@code Json.MAPPER} writes it, and {@link CollusionText} formats it.
 *
 * @param violations each broken guarantee and wrong verdict; the run fails unless it is empty
 */
public record CollusionReport(
        int formatVersion,
        int networkCount,
        long seed,
        List<TargetSize> targets,
        List<Trial> trials,
        List<Service> service,
        List<Timing> timings,
        LockOut lockOut,
        List<Exposure> exposures,
        Cone cone,
        List<String> violations) {
    public static final int FORMAT_VERSION = 1;

    public record Share(long count, long total) {}

    public record TargetSize(String name, long asn, int providerCount, int peerCount, int customerCount) {}

    /**
     * One strategy against one target with an unspent budget.
     *
     * @param wrongGuessCount the distinct non-neighbors about which the target answered
     * @param disclosedCount the distinct providers and peers about which it answered
     */
    public record Trial(
            String setting,
            String strategy,
            String target,
            int colluderCount,
            Share providers,
            Share peers,
            Share customers,
            int wrongGuessCount,
            int disclosedCount) {}

    /** What honest routes got. {@code refusedCount} counts Unknown verdicts whose reason is the budget. */
    public record Outcome(long routeCount, long decidedCount, long refusedCount) {}

    /** Honest routes through one target, before or after a coalition spent what it could. */
    public record Service(
            String setting, String target, boolean isAttacked, Outcome withoutTokens, Outcome withTokens) {}

    /** @param fasterShare the share of pairs in which the neighbor's reply came faster; 0.5 means no signal */
    public record Timing(
            String name, int sampleCount, double neighborMedianMicros, double otherMedianMicros, double fasterShare) {}

    /**
     * Honest routes while budgets are spent to deny service: first the hub's, by forged routes; then everyone's.
     *
     * @param providersLearned the provider links of the whole federation that spending every budget revealed
     * @param withPublicLinks without tokens, in a federation whose widely announced links had become public before
     */
    public record LockOut(
            Outcome baseline,
            int forgedRouteCount,
            String hubStatus,
            Outcome forgedWithoutTokens,
            Outcome forgedWithTokens,
            int colluderCount,
            Share providersLearned,
            Outcome withoutTokens,
            Outcome withPublicLinks,
            Outcome withTokens) {}

    /** Links of the whole federation: on a coalition's best routes, and peerings with a colluder in a cone. */
    public record Exposure(int colluderCount, Share providersOnRoutes, Share peersOnRoutes, Share peersInCone) {}

    /** Honest routes that a customer cone rule would answer, if it restricts every link or only peerings. */
    public record Cone(Share everyLink, Share peeringsOnly) {}
}
