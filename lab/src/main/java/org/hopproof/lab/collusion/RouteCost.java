package org.hopproof.lab.collusion;

import java.util.Set;
import org.hopproof.lab.collusion.CollusionReport.LoopedRoute;

/** What a budget has spent since its reset, when the verdicts of one route have arrived. */
record RouteCost(Set<Integer> chargedSubjects, int spentGuessCount, int guessesPerCharge, int guessLimit) {
    /**
     * A question can outlast its verdict, so a subject's first charge can follow the reset between the rounds. It counts
     * toward the route's first cost. Every other guess of {@code second} is a repeated one.
     */
    static LoopedRoute compareRounds(RouteCost first, RouteCost second) {
        int lateCount = (int) second.chargedSubjects.stream()
                .filter(subject -> !first.chargedSubjects.contains(subject))
                .count();
        int lateGuessCount = lateCount * second.guessesPerCharge;
        return new LoopedRoute(
                100 * (first.spentGuessCount + lateGuessCount) / first.guessLimit,
                100 * (second.spentGuessCount - lateGuessCount) / second.guessLimit);
    }
}
