package org.hopproof.promises.check;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.BudgetRead;
import org.hopproof.promises.history.Event.Result;

/** G2 at one end of a link: no observation is over 4/3 times as likely for a neighbor as for another subject. */
final class OddsCheck {
    /** The probability that one test reports a violation although G2 holds. */
    private static final double SIGNIFICANCE_LEVEL = 1e-5;

    private static final List<Integer> LATENCY_BOUNDS_MS = List.of(2, 4, 8, 32);

    private final History history;
    private final Report report;

    OddsCheck(History history, Report report) {
        this.history = history;
        this.report = report;
    }

    void checkOdds() {
        List<Result> correctGuesses = history.selectCorrectGuesses();
        List<Result> wrongGuesses = history.selectWrongGuesses();
        if (correctGuesses.stream()
                        .map(guess -> guess.citations().isEmpty())
                        .distinct()
                        .count()
                < 2) {
            report.addViolation(
                    Promise.COVERAGE, "the guesses at neighbors lack an answer or a refusal", correctGuesses.size());
        }
        // Both kinds are equally likely only until a network's last guess at a neighbor.
        Map<Integer, Long> lastSentMs = new TreeMap<>();
        correctGuesses.forEach(guess -> lastSentMs.merge(guess.path().get(0), guess.sentMs(), Math::max));
        Map<String, Integer> otherCounts = countObservations(wrongGuesses.stream()
                .filter(guess ->
                        guess.sentMs() <= lastSentMs.getOrDefault(guess.path().get(0), 0L))
                .toList());
        Map<String, String> figures = new TreeMap<>();
        countObservations(correctGuesses).forEach((observation, neighborCount) -> {
            int otherCount = otherCounts.getOrDefault(observation, 0);
            String counts = neighborCount + "/" + otherCount;
            figures.put(observation, counts);
            if (exceedsProbability(neighborCount, neighborCount + otherCount, 4.0 / 7)) {
                report.addViolation(Promise.G2_ODDS, "'" + observation + "' identifies neighbors", counts);
            }
        });
        report.addFigure("guesses at neighbors/others: " + figures);
        checkChargeRate(wrongGuesses);
    }

    /** The log shows charges. A free answer raises the odds by over 4/3 if over a quarter of the wrong guesses are charged. */
    private void checkChargeRate(List<Result> wrongGuesses) {
        List<List<Integer>> chargedLinks = history.selectEvents(BudgetRead.class).stream()
                .flatMap(read -> read.chargedSubjects().stream()
                        .map(subject -> List.of(read.host().asn(), subject)))
                .distinct()
                .toList();
        List<Result> answered = wrongGuesses.stream()
                .filter(guess -> !guess.citations().isEmpty())
                .toList();
        int chargeCount = (int) answered.stream()
                .filter(guess -> chargedLinks.contains(guess.path()))
                .count();
        String counts = chargeCount + " of " + answered.size() + " answered wrong guesses were charged";
        report.addFigure(counts);
        if (exceedsProbability(chargeCount, answered.size(), 0.25)) {
            report.addViolation(Promise.G2_ODDS, "a free answer identifies neighbors", counts);
        }
    }

    private static Map<String, Integer> countObservations(List<Result> guesses) {
        Map<String, Integer> counts = new TreeMap<>();
        for (Result guess : guesses) {
            String outcome = guess.citations().isEmpty() ? guess.reason() : "answered";
            counts.merge(outcome, 1, Integer::sum);
            for (int boundMs : LATENCY_BOUNDS_MS) {
                if (outcome.equals("answered") || outcome.equals("budget_exceeded")) {
                    String relation = guess.receivedMs() - guess.sentMs() <= boundMs ? " within " : " after ";
                    counts.merge(outcome + relation + boundMs + " ms", 1, Integer::sum);
                }
            }
        }
        return counts;
    }

    /** A one-sided binomial test, by the Chernoff bound. */
    private static boolean exceedsProbability(int successCount, int trialCount, double probability) {
        int failureCount = trialCount - successCount;
        double logLikelihoodRatio = successCount * Math.log(successCount / (trialCount * probability))
                + failureCount * Math.log(Math.max(1, failureCount) / (trialCount * (1 - probability)));
        return successCount > trialCount * probability && logLikelihoodRatio > -Math.log(SIGNIFICANCE_LEVEL);
    }
}
