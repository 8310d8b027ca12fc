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
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;

/**
 * Checks the questions to one prover against P5. A charge is the first answer about a chargeable non-neighbor. Between
 * two resets, the charges must be within both limits, and a querier that was refused must be refused every subject,
 * neighbor or not. A history is far shorter than the time in which one charge is refilled.
 *
 * <p>With standbys, each host refuses by itself and learns of a reset in its own time. Then the limits apply to the sum
 * of all periods so far, and a refusal binds no later question.
 */
final class BudgetChecker {
    /** Marks a subject that several queriers may have paid for. */
    private static final long SHARED = -1;

    private final Event.Start start;
    private final Policy policy;
    private final LongSet chargeableSubjects;
    private final int hostCount;
    private final Violations violations;
    private final Map<Long, Integer> firstRefusalMillis = new HashMap<>();
    private final Long2LongMap queriersBySubject = new Long2LongOpenHashMap();
    private final LongSet chargedSubjects = new LongOpenHashSet();

    /** Subjects that may have been paid for in an earlier period. They stay free. */
    private final LongSet paidSubjects = new LongOpenHashSet();

    private BudgetChecker(
            Event.Start start, Policy policy, long[] chargeableSubjects, int hostCount, Violations violations) {
        this.start = start;
        this.policy = policy;
        this.chargeableSubjects = new LongOpenHashSet(chargeableSubjects);
        this.hostCount = hostCount;
        this.violations = violations;
    }

    static void checkQuestions(History history, Commitments commitments, Placement placement, Violations violations) {
        Map<Long, List<Event.BudgetReset>> resets = history.getEvents(Event.BudgetReset.class).stream()
                .collect(Collectors.groupingBy(Event.BudgetReset::asn));
        Map<Long, long[]> chargeable = new HashMap<>();
        history.getEvents(Event.ChargeableSubjects.class)
                .forEach(event -> chargeable.put(event.asn(), event.subjects()));
        history.getEvents(Event.Questions.class).stream()
                .collect(Collectors.groupingBy(Event.Questions::prover))
                .forEach((prover, batches) -> {
                    Policy policy = commitments.findPolicy(prover.intValue(), 1);
                    long[] subjects = chargeable.get(prover);
                    if (policy == null || subjects == null) {
                        throw new BadInputException("a questions event names AS" + prover
                                + ", which has no policy or no chargeable_subjects event");
                    }
                    int hostCount = Long.bitCount(placement.getNetworkMask(policy.asn()));
                    new BudgetChecker(history.getStart(), policy, subjects, hostCount, violations)
                            .checkPeriods(
                                    batches,
                                    resets.getOrDefault(prover, List.of()),
                                    history.getEnd().timeMillis());
                });
    }

    private void checkPeriods(List<Event.Questions> batches, List<Event.BudgetReset> resets, int endMillis) {
        for (int period = 0; period <= resets.size(); period++) {
            Event.BudgetReset opening = period == 0 ? null : resets.get(period - 1);
            Event.BudgetReset closing = period == resets.size() ? null : resets.get(period);
            batches.stream()
                    .filter(batch -> opening == null || batch.receivedMillis() >= opening.sentMillis())
                    .filter(batch -> closing == null || batch.receivedMillis() < closing.sentMillis())
                    .sorted(Comparator.comparingInt(Event.Questions::sentMillis))
                    .forEach(batch -> {
                        // A batch that overlaps a reset may have been charged on either side of it.
                        boolean isAmbiguous =
                                hostCount == 1 && opening != null && batch.sentMillis() <= opening.receivedMillis();
                        streamAdmitted(batch).forEach(subject -> {
                            queriersBySubject.mergeLong(
                                    subject, batch.querier(), (first, second) -> first == second ? first : SHARED);
                            if (isAmbiguous) {
                                paidSubjects.add(subject);
                            }
                        });
                        if (!isAmbiguous) {
                            checkBatch(batch);
                        }
                    });
            checkLimits(hostCount == 1 ? 1 : period + 1, closing == null ? endMillis : closing.sentMillis());
            if (hostCount == 1) {
                paidSubjects.addAll(queriersBySubject.keySet());
                chargedSubjects.clear();
                firstRefusalMillis.clear();
            }
        }
    }

    /** A querier's first refusal may be for the retransmission of the question that took its last charge. */
    private LongStream streamAdmitted(Event.Questions batch) {
        LongStream admitted = LongStream.concat(LongStream.of(batch.answered()), LongStream.of(batch.failed()));
        return batch.sentMillis() <= firstRefusalMillis.getOrDefault(batch.querier(), Integer.MAX_VALUE)
                ? LongStream.concat(admitted, LongStream.of(batch.refused()))
                : admitted;
    }

    private void checkBatch(Event.Questions batch) {
        int refusalMillis = firstRefusalMillis.getOrDefault(batch.querier(), Integer.MAX_VALUE);
        for (long subject : batch.answered()) {
            if (policy.getRelation((int) subject) == Relation.NONE
                    && chargeableSubjects.contains(subject)
                    && !paidSubjects.contains(subject)) {
                chargedSubjects.add(subject);
            }
            if (hostCount == 1 && refusalMillis < batch.sentMillis()) {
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

    private void checkLimits(int periodCount, int endMillis) {
        String name = "AS" + Integer.toUnsignedString(policy.asn());
        long limit = (long) periodCount * start.chargeLimit();
        if (chargedSubjects.size() > limit) {
            violations.addViolation(
                    Promise.P5,
                    endMillis,
                    () -> name + " paid out " + chargedSubjects.size() + " charges; its limit is " + limit);
        }
        long querierLimit = (long) periodCount * hostCount * start.querierChargeLimit();
        chargedSubjects
                .longStream()
                .mapToObj(queriersBySubject::get)
                .collect(Collectors.groupingBy(querier -> querier, Collectors.counting()))
                .forEach((querier, count) -> {
                    if (querier != SHARED && count > querierLimit) {
                        violations.addViolation(
                                Promise.P5,
                                endMillis,
                                () -> name + " paid out " + count + " charges to AS" + querier + "; its limit is "
                                        + querierLimit);
                    }
                });
    }
}
