package org.hopproof.prover.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.proto.Bucket;
import org.hopproof.prover.state.proto.Charge;
import org.hopproof.prover.state.proto.Ledger;
import org.hopproof.prover.state.proto.NetworkState;

/**
 * The arithmetic and the changes of a network's one ledger. A bucket holds the time that its refill needs at the present
 * limit, so every write that changes a limit converts it.
 */
public final class Ledgers {
    /** The querier of the bucket that all queriers share. */
    public static final int ALL_QUERIERS = 0;

    public static final long WINDOW_MILLIS = BudgetSettings.WINDOW.toMillis();

    /** The record is full, and the budget closed, once less than this is left. */
    private static final int RESERVED_BYTES = 32 << 10;

    /** Bounds what a host's uncommitted charges or disclosures can add to a record that it takes not to be full. */
    public static final int MAX_PENDING_COUNT = 128;

    private Ledgers() {}

    /**
     * Charges {@code querier} for {@code subject}, unless that has become free since the question.
     *
     * @param admittedLimits those at the question. They set the price if the budget has been closed since
     */
    public static Change chargeSubject(int querier, int subject, BudgetSettings admittedLimits) {
        return Change.of(Change.Kind.CHARGE, (state, context) -> {
            if (isFree(state, subject)) {
                return state;
            }
            BudgetSettings limits =
                    States.getLimits(state).guessLimit() == 0 ? admittedLimits : States.getLimits(state);
            long nowMillis = state.getLedger().getClockMillis();
            Map<Integer, Long> refillEnds = mapRefillEnds(state.getLedger());
            for (int bucket : new int[] {ALL_QUERIERS, querier}) {
                long startMillis = Math.max(nowMillis, refillEnds.getOrDefault(bucket, 0L));
                refillEnds.put(bucket, startMillis + computeRefillIntervalMillis(getChargeLimit(limits, bucket)));
            }
            Ledger.Builder ledger = replaceBuckets(state.getLedger(), refillEnds)
                    .addCharges(Charge.newBuilder()
                            .setQuerier(querier)
                            .setSubject(subject)
                            .setTimeMillis(nowMillis));
            return addFreeSubjects(state.toBuilder().setLedger(ledger).build(), List.of(subject));
        });
    }

    /**
     * Returns {@code next} with buckets that hold the same number of charges under its limits as under those of {@code
     * previous}, up to the new limit. The recorded charges are applied again, so that a lower limit in between forgets none.
     */
    static NetworkState applyLimits(NetworkState previous, NetworkState next) {
        BudgetSettings oldLimits = getRefillLimits(previous);
        BudgetSettings newLimits = getRefillLimits(next);
        if (oldLimits.computeChargeLimit() == newLimits.computeChargeLimit()
                && oldLimits.computeQuerierChargeLimit() == newLimits.computeQuerierChargeLimit()) {
            return next;
        }
        Ledger ledger = next.getLedger();
        long nowMillis = ledger.getClockMillis();
        Map<Integer, Integer> chargeCounts = new TreeMap<>(Map.of(ALL_QUERIERS, ledger.getChargesCount()));
        ledger.getChargesList().forEach(charge -> chargeCounts.merge(charge.getQuerier(), 1, Integer::sum));
        Map<Integer, Long> oldEnds = replayCharges(ledger, oldLimits);
        Map<Integer, Long> newEnds = replayCharges(ledger, newLimits);
        mapRefillEnds(ledger).forEach((bucket, endMillis) -> {
            // Charges from before the window remain only as far as later ones have delayed their refill. Any further
            // part
            // stands for an unknown number of lost charges, and keeps its time.
            long excessMillis = Math.max(0, endMillis - Math.max(nowMillis, oldEnds.getOrDefault(bucket, 0L)));
            int oldLimit = getChargeLimit(oldLimits, bucket);
            long earlierMillis = Math.min(
                    excessMillis, chargeCounts.getOrDefault(bucket, 0) * computeRefillIntervalMillis(oldLimit));
            long convertedMillis =
                    excessMillis - earlierMillis + earlierMillis * oldLimit / getChargeLimit(newLimits, bucket);
            long startMillis = Math.max(nowMillis, newEnds.getOrDefault(bucket, 0L));
            newEnds.put(bucket, Math.min(startMillis + convertedMillis, nowMillis + WINDOW_MILLIS));
        });
        newEnds.values().removeIf(endMillis -> endMillis <= nowMillis);
        return next.toBuilder().setLedger(replaceBuckets(ledger, newEnds)).build();
    }

    /** A closed budget refills at the default rate. */
    private static BudgetSettings getRefillLimits(NetworkState state) {
        BudgetSettings limits = States.getLimits(state);
        return limits.guessLimit() == 0 ? BudgetSettings.DEFAULT : limits;
    }

    /** Returns the buckets that the recorded charges would have left under {@code limits}. None is emptier than empty. */
    private static Map<Integer, Long> replayCharges(Ledger ledger, BudgetSettings limits) {
        Map<Integer, Long> refillEnds = new TreeMap<>();
        for (Charge charge : ledger.getChargesList()) {
            for (int bucket : new int[] {ALL_QUERIERS, charge.getQuerier()}) {
                long endMillis = Math.max(charge.getTimeMillis(), refillEnds.getOrDefault(bucket, 0L))
                        + computeRefillIntervalMillis(getChargeLimit(limits, bucket));
                refillEnds.put(bucket, Math.min(endMillis, charge.getTimeMillis() + WINDOW_MILLIS));
            }
        }
        return refillEnds;
    }

    public static Change discloseSubject(int subject) {
        return Change.of(Change.Kind.CHARGE, (state, context) -> addDisclosures(state, List.of(subject)));
    }

    /** Refills the limits, and forgets disclosures. Free subjects stay. */
    public static Change resetBudget() {
        return Change.of((state, context) -> state.toBuilder()
                .setLedger(Ledger.newBuilder()
                        .setClockMillis(state.getLedger().getClockMillis())
                        .addAllFreeSubjects(state.getLedger().getFreeSubjectsList()))
                .build());
    }

    private static boolean isFree(NetworkState state, int subject) {
        return AsnLists.contains(state.getLedger().getFreeSubjectsList(), subject) || States.isNeighbor(state, subject);
    }

    public static NetworkState addFreeSubjects(NetworkState state, List<Integer> subjects) {
        List<Integer> united = AsnLists.computeUnion(state.getLedger().getFreeSubjectsList(), subjects);
        return state.toBuilder()
                .setLedger(state.getLedger().toBuilder().clearFreeSubjects().addAllFreeSubjects(united))
                .build();
    }

    public static NetworkState addDisclosures(NetworkState state, List<Integer> subjects) {
        List<Integer> united = AsnLists.computeUnion(state.getLedger().getDisclosedSubjectsList(), subjects);
        return state.toBuilder()
                .setLedger(
                        state.getLedger().toBuilder().clearDisclosedSubjects().addAllDisclosedSubjects(united))
                .build();
    }

    /** Returns {@code state} with an empty shared bucket, for a ledger that may lack charges. */
    public static NetworkState markSpent(NetworkState state) {
        Map<Integer, Long> refillEnds = mapRefillEnds(state.getLedger());
        refillEnds.merge(ALL_QUERIERS, state.getLedger().getClockMillis() + WINDOW_MILLIS, Math::max);
        return state.toBuilder()
                .setLedger(replaceBuckets(state.getLedger(), refillEnds))
                .build();
    }

    /** Adds {@code elapsedMillis} to the ledger's clock, and forgets full buckets and charges older than the window. */
    static NetworkState advanceClock(NetworkState state, long elapsedMillis) {
        long nowMillis = state.getLedger().getClockMillis() + elapsedMillis;
        Map<Integer, Long> refillEnds = mapRefillEnds(state.getLedger());
        refillEnds.values().removeIf(endMillis -> endMillis <= nowMillis);
        List<Charge> charges = new ArrayList<>(state.getLedger().getChargesList());
        charges.removeIf(charge -> nowMillis - charge.getTimeMillis() >= WINDOW_MILLIS);
        return state.toBuilder()
                .setLedger(replaceBuckets(state.getLedger(), refillEnds)
                        .setClockMillis(nowMillis)
                        .clearCharges()
                        .addAllCharges(charges))
                .build();
    }

    /** Returns, by querier, the time at which each bucket is full again. */
    public static Map<Integer, Long> mapRefillEnds(Ledger ledger) {
        Map<Integer, Long> refillEnds = new TreeMap<>();
        ledger.getBucketsList().forEach(bucket -> refillEnds.put(bucket.getQuerier(), bucket.getRefillEndMillis()));
        return refillEnds;
    }

    public static Ledger.Builder replaceBuckets(Ledger ledger, Map<Integer, Long> refillEnds) {
        Ledger.Builder updated = ledger.toBuilder().clearBuckets();
        refillEnds.forEach((querier, endMillis) ->
                updated.addBuckets(Bucket.newBuilder().setQuerier(querier).setRefillEndMillis(endMillis)));
        return updated;
    }

    public static int getChargeLimit(BudgetSettings limits, int bucket) {
        return bucket == ALL_QUERIERS ? limits.computeChargeLimit() : limits.computeQuerierChargeLimit();
    }

    private static long computeRefillIntervalMillis(int chargeLimit) {
        return WINDOW_MILLIS / Math.max(1, chargeLimit);
    }

    /** Returns the charges that a bucket lacks, if it is full again after {@code remainingMillis}. */
    public static int countSpent(int chargeLimit, long remainingMillis) {
        long spentCount = -Math.floorDiv(-Math.max(0, remainingMillis), computeRefillIntervalMillis(chargeLimit));
        return (int) Math.min(chargeLimit, spentCount);
    }

    /** Returns whether the record might not hold the charges that all hosts can have pending. */
    public static boolean isFull(NetworkState state) {
        return state.getPaddedLength() == StateCipher.MAX_LENGTH
                && StateCipher.computeLength(state) > StateCipher.MAX_LENGTH - RESERVED_BYTES;
    }
}
