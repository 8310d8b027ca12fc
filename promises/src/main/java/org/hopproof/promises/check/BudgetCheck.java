package org.hopproof.promises.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.BudgetRead;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Topology;

/** The second half of P5 under the default budget. Each guess names a new subject. */
final class BudgetCheck {
    static final int MAX_CHARGE_COUNT = 8;

    /** A quarter of the answers are charged, so 8 charges buy more answers than this with a probability below 1e-7. */
    static final int MAX_ANSWER_COUNT = 128;

    private final History history;
    private final Propagation propagation;
    private final Report report;
    private final List<Result> correctGuesses;
    private boolean hasGuessAtSpentBudget;

    BudgetCheck(History history, Propagation propagation, Report report) {
        this.propagation = propagation;
        this.history = history;
        this.report = report;
        correctGuesses = history.selectCorrectGuesses();
    }

    void checkBudgets() {
        List<BudgetRead> reads = history.selectEvents(BudgetRead.class);
        List<Result> guesses = history.selectWrongGuesses();
        List<String> figures = new ArrayList<>();
        for (Topology.Network network : Topology.NETWORKS) {
            figures.add(checkBudget(
                    network.asn(),
                    reads.stream()
                            .filter(read -> read.host().asn() == network.asn())
                            .toList(),
                    guesses.stream()
                            .filter(guess -> guess.path().get(0) == network.asn())
                            .toList()));
        }
        if (!hasGuessAtSpentBudget) {
            report.addViolation(Promise.COVERAGE, "no guess was sent to a spent budget", figures);
        }
        report.addFigure("guesses/answers/charges of each network: " + String.join(" ", figures));
    }

    private String checkBudget(int asn, List<BudgetRead> reads, List<Result> guesses) {
        Set<Integer> chargedSubjects = new HashSet<>();
        long exhaustedMs = Long.MAX_VALUE;
        for (BudgetRead read : reads) {
            chargedSubjects.addAll(read.chargedSubjects());
            // Each further host keeps one charge in reserve.
            if (chargedSubjects.size() > MAX_CHARGE_COUNT - propagation.countHosts(asn)) {
                exhaustedMs = Math.min(exhaustedMs, propagation.getDeadlineMs(read));
            }
        }
        if (chargedSubjects.size() > MAX_CHARGE_COUNT) {
            report.addViolation(Promise.P5_BUDGET, "AS" + asn + " paid for too many subjects", chargedSubjects);
        }
        for (Result guess : guesses) {
            hasGuessAtSpentBudget |= guess.sentMs() > exhaustedMs;
        }
        if (asn == Topology.OUTSIDER) {
            exhaustedMs = history.load.startMs();
        }
        for (Result guess : correctGuesses) {
            if (guess.path().get(0) == asn
                    && guess.sentMs() > exhaustedMs
                    && !guess.citations().isEmpty()) {
                report.addViolation(Promise.G2_ODDS, "a spent budget answered about a neighbor", guess);
            }
        }
        List<Result> answered =
                guesses.stream().filter(guess -> !guess.citations().isEmpty()).toList();
        if (answered.size() > MAX_ANSWER_COUNT) {
            report.addViolation(Promise.P5_BUDGET, "AS" + asn + " answered too many guesses", answered.size());
        }
        for (Result guess : answered) {
            if (guess.sentMs() > exhaustedMs) {
                report.addViolation(Promise.P5_BUDGET, "the budget was spent at " + exhaustedMs, guess);
            }
        }
        return guesses.size() + "/" + answered.size() + "/" + chargedSubjects.size();
    }
}
