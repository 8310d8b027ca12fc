package org.hopproof.lab.history;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;

/**
 * Checks the questions to one prover between two resets of its budget against P5. The guesses that it answers must be
 * within both limits. Once it has refused a querier, it must refuse that querier every new subject, neighbor or not.
 * A history is far shorter than the time in which one guess is refilled.
 */
final class BudgetChecker {
    /** Marks a subject that several queriers may have introduced. */
    private static final long SHARED = -1;

    private final Event.Start start;
    private final Policy policy;
    private final Violations violations;
    private final Map<Long, Integer> firstRefusalMillis = new HashMap<>();
    private final Map<Long, LongSet> admittedSubjects = new HashMap<>();
    private final Long2LongMap queriersBySubject = new Long2LongOpenHashMap();
    private final LongSet answeredGuesses = new LongOpenHashSet();

    private BudgetChecker(Event.Start start, Policy policy, Violations violations) {
        this.start = start;
        this.policy = policy;
        this.violations = violations;
    }

    static void checkQuestions(History history, Commitments commitments, Violations violations) {
        Map<Long, List<Event.BudgetReset>> resets = history.getEvents(Event.BudgetReset.class).stream()
                .collect(Collectors.groupingBy(Event.BudgetReset::asn));
        history.getEvents(Event.Questions.class).stream()
                .collect(Collectors.groupingBy(Event.Questions::prover))
                .forEach((prover, batches) -> {
                    Policy policy = commitments.findPolicy(prover.intValue(), 1);
                    if (policy != null) {
                        checkProver(history, policy, batches, resets.getOrDefault(prover, List.of()), violations);
                    }
                });
    }

    private static void checkProver(
            History history,
            Policy policy,
            List<Event.Questions> batches,
            List<Event.BudgetReset> resets,
            Violations violations) {
        for (int period = 0; period <= resets.size(); period++) {
            Event.BudgetReset opening = period == 0 ? null : resets.get(period - 1);
            Event.BudgetReset closing = period == resets.size() ? null : resets.get(period);
            BudgetChecker checker = new BudgetChecker(history.getStart(), policy, violations);
            batches.stream()
                    .filter(batch -> opening == null || batch.receivedMillis() >= opening.sentMillis())
                    .filter(batch -> closing == null || batch.receivedMillis() < closing.sentMillis())
                    .sorted(Comparator.comparingInt(Event.Questions::sentMillis))
                    .forEach(batch -> {
                        // A batch that overlaps a reset may have been charged on either side of it.
                        if (opening == null || batch.sentMillis() > opening.receivedMillis()) {
                            checker.checkBatch(batch);
                        }
                        checker.addAdmissions(batch);
                    });
            checker.checkLimits(closing == null ? history.getEnd().timeMillis() : closing.sentMillis());
        }
    }

    private void checkBatch(Event.Questions batch) {
        int refusalMillis = firstRefusalMillis.getOrDefault(batch.querier(), Integer.MAX_VALUE);
        for (long subject : batch.answered()) {
            if (policy.getRelation((int) subject) == Relation.NONE) {
                answeredGuesses.add(subject);
            }
            if (refusalMillis < batch.sentMillis()
                    && !getAdmitted(batch.querier()).contains(subject)) {
                violations.addViolation(
                        Promise.P5,
                        batch.sentMillis(),
                        () -> "AS" + batch.prover() + " answered AS" + batch.querier() + " about AS" + subject
                                + ", although its budget refused that querier "
                                + (batch.sentMillis() - refusalMillis) + " ms earlier");
            }
        }
        if (batch.refused().length > 0) {
            firstRefusalMillis.merge(batch.querier(), batch.receivedMillis(), Math::min);
        }
    }

    private void addAdmissions(Event.Questions batch) {
        LongStream.concat(LongStream.of(batch.answered()), LongStream.of(batch.failed()))
                .forEach(subject -> {
                    getAdmitted(batch.querier()).add(subject);
                    queriersBySubject.mergeLong(
                            subject, batch.querier(), (first, second) -> first == second ? first : SHARED);
                });
    }

    private LongSet getAdmitted(long querier) {
        return admittedSubjects.computeIfAbsent(querier, key -> new LongOpenHashSet());
    }

    private void checkLimits(int endMillis) {
        String name = "AS" + Integer.toUnsignedString(policy.asn());
        if (answeredGuesses.size() > start.guessLimit()) {
            violations.addViolation(
                    Promise.P5,
                    endMillis,
                    () -> name + " answered " + answeredGuesses.size() + " guesses; guess_limit is "
                            + start.guessLimit());
        }
        answeredGuesses
                .longStream()
                .mapToObj(queriersBySubject::get)
                .collect(Collectors.groupingBy(querier -> querier, Collectors.counting()))
                .forEach((querier, count) -> {
                    if (querier != SHARED && count > start.querierGuessLimit()) {
                        violations.addViolation(
                                Promise.P5,
                                endMillis,
                                () -> name + " answered " + count + " guesses of AS" + querier
                                        + "; querier_guess_limit is " + start.querierGuessLimit());
                    }
                });
    }
}
