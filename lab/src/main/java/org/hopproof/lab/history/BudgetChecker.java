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
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;

/**
 * Checks the questions to one prover against P5. A charge is the first answer about a chargeable non-neighbor. In each
 * period between two resets, the charges must be within both limits.
 * A history is far shorter than the time in which one charge is refilled.
 *
 * <p>A querier that was refused must be refused every subject, neighbor or not. With standbys that binds one host only,
 * and the record does not name the host, so the rule starts once the network's whole limit is paid out.
 *
 * <p>A subject is paid for without an answer if the reply is lost, and then stays free. A later period may exceed its
 * limit by such subjects, but only by as many as the earlier periods fell short of theirs.
 */
final class BudgetChecker {
    /** Marks a subject that several queriers may have paid for. */
    private static final long SHARED = -1;

    private final Event.Start start;
    private final Policy policy;
    private final LongSet chargeableSubjects;
    private final int hostCount;
    private final Violations violations;
    private final LongSet answeredSubjects = new LongOpenHashSet();

    /** The subjects that may have been paid for before the current period. */
    private final LongSet earlierSubjects = new LongOpenHashSet();

    /** The most charges of earlier periods that no answer has shown. */
    private long unseenChargeCount;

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
        for (int index = 0; index <= resets.size(); index++) {
            Event.BudgetReset opening = index == 0 ? null : resets.get(index - 1);
            Event.BudgetReset closing = index == resets.size() ? null : resets.get(index);
            Period period = new Period();
            batches.stream()
                    .filter(batch -> opening == null || batch.receivedMillis() >= opening.sentMillis())
                    .filter(batch -> closing == null || batch.receivedMillis() < closing.sentMillis())
                    .sorted(Comparator.comparingInt(Event.Questions::sentMillis))
                    .forEach(batch -> {
                        if (opening != null && batch.sentMillis() <= opening.receivedMillis()) {
                            // A batch that overlaps a reset may have been charged on either side of it.
                            streamSubjects(batch).forEach(earlierSubjects::add);
                            LongStream.of(batch.answered()).forEach(answeredSubjects::add);
                        } else {
                            period.checkBatch(batch);
                        }
                    });
            period.checkLimits(closing == null ? endMillis : closing.sentMillis());
            earlierSubjects.addAll(period.queriersBySubject.keySet());
        }
    }

    private static LongStream streamSubjects(Event.Questions batch) {
        return Stream.of(batch.answered(), batch.failed(), batch.refused()).flatMapToLong(LongStream::of);
    }

    private void addViolation(int timeMillis, String description) {
        violations.addViolation(
                Promise.P5, timeMillis, () -> "AS" + Integer.toUnsignedString(policy.asn()) + " " + description);
    }

    private final class Period {
        private final Map<Long, Integer> firstRefusalMillis = new HashMap<>();
        private final Long2LongMap queriersBySubject = new Long2LongOpenHashMap();

        /** The subjects that were certainly paid for in this period. */
        private final LongSet chargedSubjects = new LongOpenHashSet();

        /** The first answers about {@link #earlierSubjects}. */
        private int ambiguousCount;

        private int lastChargeMillis;

        void checkBatch(Event.Questions batch) {
            boolean mustRefuse = hostCount == 1
                    ? firstRefusalMillis.getOrDefault(batch.querier(), Integer.MAX_VALUE) < batch.sentMillis()
                    : chargedSubjects.size() >= start.chargeLimit() && lastChargeMillis < batch.sentMillis();
            if (mustRefuse && batch.answered().length > 0) {
                addViolation(
                        batch.sentMillis(),
                        "answered AS" + batch.querier() + " about AS" + batch.answered()[0] + " although its budget "
                                + (hostCount == 1 ? "refused that querier before" : "was spent on every host"));
            }
            // A first refusal may be for the retransmission of the question that took the last charge.
            (mustRefuse ? LongStream.of(batch.answered()) : streamSubjects(batch))
                    .forEach(subject -> queriersBySubject.mergeLong(
                            subject, batch.querier(), (first, second) -> first == second ? first : SHARED));
            for (long subject : batch.answered()) {
                if (answeredSubjects.add(subject)
                        && chargeableSubjects.contains(subject)
                        && policy.getRelation((int) subject) == Relation.NONE) {
                    if (earlierSubjects.contains(subject)) {
                        ambiguousCount++;
                    } else {
                        chargedSubjects.add(subject);
                        lastChargeMillis = Math.max(lastChargeMillis, batch.receivedMillis());
                    }
                }
            }
            if (batch.refused().length > 0) {
                firstRefusalMillis.merge(batch.querier(), batch.receivedMillis(), Math::min);
            }
        }

        void checkLimits(int endMillis) {
            long chargeCount = chargedSubjects.size() + Math.max(0, ambiguousCount - unseenChargeCount);
            if (chargeCount > start.chargeLimit()) {
                addViolation(endMillis, "paid out " + chargeCount + " charges; its limit is " + start.chargeLimit());
            }
            unseenChargeCount =
                    Math.max(0, unseenChargeCount + start.chargeLimit() - chargedSubjects.size() - ambiguousCount);
            long querierLimit = (long) hostCount * start.querierChargeLimit();
            chargedSubjects
                    .longStream()
                    .mapToObj(queriersBySubject::get)
                    .collect(Collectors.groupingBy(querier -> querier, Collectors.counting()))
                    .forEach((querier, count) -> {
                        if (querier != SHARED && count > querierLimit) {
                            addViolation(
                                    endMillis,
                                    "paid out " + count + " charges to AS" + querier + "; its limit is "
                                            + querierLimit);
                        }
                    });
        }
    }
}
