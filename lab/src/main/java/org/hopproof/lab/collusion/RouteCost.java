package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.hopproof.lab.collusion.CollusionReport.LoopedRoute;

/** What a budget has spent since its reset, when the verdicts of one route have arrived. */
record RouteCost(Set<Integer> chargedSubjects, int spentGuessCount, int guessesPerCharge, int guessLimit) {
    /** See {@link Provers#measureRouteCost}. */
    @FunctionalInterface
    interface Round {
        RouteCost measureCost(Set<Integer> paidSubjects) throws IOException;
    }

    /**
     * A question can outlast its verdict, so a subject's first charge can follow a reset. It counts toward the route's first
     * cost, and a further round must then show that this subject stays free. Every other guess after the first round is a
     * repeated one.
     */
    static LoopedRoute measureRounds(Round round) throws IOException {
        RouteCost first = round.measureCost(Set.of());
        Set<Integer> paidSubjects = new HashSet<>(first.chargedSubjects);
        int firstGuessCount = first.spentGuessCount;
        int repeatedGuessCount = 0;
        int lateGuessCount;
        do {
            RouteCost cost = round.measureCost(Set.copyOf(paidSubjects));
            int previousCount = paidSubjects.size();
            paidSubjects.addAll(cost.chargedSubjects);
            lateGuessCount = (paidSubjects.size() - previousCount) * cost.guessesPerCharge;
            firstGuessCount += lateGuessCount;
            repeatedGuessCount += cost.spentGuessCount - lateGuessCount;
        } while (lateGuessCount > 0);
        return new LoopedRoute(100 * firstGuessCount / first.guessLimit, 100 * repeatedGuessCount / first.guessLimit);
    }
}
