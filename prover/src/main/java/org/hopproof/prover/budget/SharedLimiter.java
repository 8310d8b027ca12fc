package org.hopproof.prover.budget;

import static org.hopproof.prover.state.Ledgers.ALL_QUERIERS;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.Labels;
import org.hopproof.core.crypto.ConstantTime;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.state.AsnLists;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.Ledgers;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.transport.Refusal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one network's limits at one of its hosts, from the ledger in the network's record. Thread-safe. Every decision
 * to pay happens under this object's lock; a refusal reads only volatile fields.
 *
 * <p>A charge or a disclosure is pending until a record has it, and its answer waits for that. Free questions are answered
 * from a record that may be 25 s old, so each host leaves a reserve for what the others may have pending. With {@code p =
 * max(1, limit / 24)}:
 *
 * <ul>
 *   <li>A host has at most {@code p} pending, and postpones all questions that could add one at that count.
 *   <li>It admits such a question only while {@code spent + pending + 1 + (hosts - 1) * p <= limit}.
 *   <li>The same holds for each querier, with the {@code p} of its own limit.
 *   <li>A limit below the number of hosts is paid by the first hosts only.
 * </ul>
 *
 * So the hosts together never exceed a limit, however old their records are. {@code p} does not depend on the number of
 * hosts, or one that has not yet seen a new host could have more pending than the others reserve.
 */
public final class SharedLimiter {
    private static final int PENDING_DIVISOR = 24;
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedLimiter.class);

    /** @param written completes once a record has it, and fails earlier if that is overdue */
    private record Pending(int querier, CompletableFuture<Void> written) {}

    /** One limit as this host applies it: {@code threshold} is the count at which it refuses. */
    private record Allowance(int threshold, int pendingLimit, boolean isPayer) {
        static int computePendingLimit(int limit) {
            return Math.max(1, Math.min(Ledgers.MAX_PENDING_COUNT, limit / PENDING_DIVISOR));
        }

        static Allowance compute(int limit, int hostIndex, int hostCount) {
            int pendingLimit = computePendingLimit(limit);
            int payerCount = Math.max(1, Math.min(hostCount, limit));
            return new Allowance(
                    limit - (payerCount - 1) * pendingLimit, pendingLimit, hostIndex >= 0 && hostIndex < payerCount);
        }
    }

    private final Fingerprint host;
    private final Function<Change, CompletableFuture<?>> writer;
    private final Executor timeoutExecutor;
    private final AsnSet exhaustedQueriers = new AsnSet();

    /** By subject. */
    private final Int2ObjectMap<Pending> pendingCharges = new Int2ObjectOpenHashMap<>(0);

    private final Int2ObjectMap<Pending> pendingDisclosures = new Int2ObjectOpenHashMap<>(0);

    private NetworkState state = NetworkState.getDefaultInstance();
    private BudgetSettings limits = BudgetSettings.DEFAULT;
    private Allowance charges = new Allowance(0, 1, false);
    private Allowance querierCharges = charges;
    private Allowance disclosures = charges;
    private Map<Integer, Long> refillEnds = Map.of();
    private long ledgerMillis;
    private boolean isRecordFull;
    private Status loggedStatus = Status.OPEN;

    /** The neighbors and the ledger's free subjects, sorted. */
    private int[] freeSubjects = {};

    private int[] disclosedSubjects = {};
    private volatile int[] neighbors = {};

    /** The refusal of every question without a token, or null. */
    private volatile @Nullable Refusal sharedRefusal = Refusal.UNAVAILABLE;

    /** What questions without a token wait for while the host is at its limit of pending charges. */
    private volatile @Nullable CompletableFuture<?> postponement;

    /** The same for the queriers that are at their own limit of pending charges. Never modified. */
    private volatile Int2ObjectMap<CompletableFuture<?>> querierPostponements = new Int2ObjectOpenHashMap<>(0);

    /**
     * @param writer submits a change of the network's record, and must not block
     * @param timeoutExecutor runs a task after the time for which an answer may wait for its record
     */
    public SharedLimiter(Fingerprint host, Function<Change, CompletableFuture<?>> writer, Executor timeoutExecutor) {
        this.host = host;
        this.writer = writer;
        this.timeoutExecutor = timeoutExecutor;
    }

    /** Adopts a committed record, and the ledger's present time. One thread may call it at a time. */
    @SuppressWarnings("ReferenceEquality") // An unchanged record is the same object.
    public void applyRecord(NetworkState newState, long newLedgerMillis) {
        if (newState == state) {
            advanceTime(newLedgerMillis);
            return;
        }
        // A hub's lists take milliseconds, which questions must not wait for.
        int[] newNeighbors = States.getPolicy(newState).getNeighbors();
        int[] newFreeSubjects = AsnLists.toArray(AsnLists.computeUnion(
                AsnLists.toList(newNeighbors), newState.getLedger().getFreeSubjectsList()));
        boolean isFull = Ledgers.isFull(newState);
        List<Fingerprint> hosts = States.listHosts(newState);
        synchronized (this) {
            state = newState;
            neighbors = newNeighbors;
            freeSubjects = newFreeSubjects;
            isRecordFull = isFull;
            limits = States.getLimits(state);
            charges = Allowance.compute(limits.computeChargeLimit(), hosts.indexOf(host), hosts.size());
            int querierPendingLimit =
                    Math.min(charges.pendingLimit, Allowance.computePendingLimit(limits.computeQuerierChargeLimit()));
            int otherPayerCount = (limits.computeChargeLimit() - charges.threshold) / charges.pendingLimit;
            querierCharges = new Allowance(
                    limits.computeQuerierChargeLimit() - otherPayerCount * querierPendingLimit,
                    querierPendingLimit,
                    charges.isPayer);
            disclosures = Allowance.compute(
                    Objects.requireNonNullElse(limits.disclosureLimit(), 0), hosts.indexOf(host), hosts.size());
            refillEnds = Ledgers.mapRefillEnds(state.getLedger());
            disclosedSubjects = AsnLists.toArray(state.getLedger().getDisclosedSubjectsList());
            // In the same step as the buckets, so that no charge counts twice.
            pendingCharges.keySet().removeIf((int subject) -> Arrays.binarySearch(freeSubjects, subject) >= 0);
            pendingDisclosures.keySet().removeIf((int subject) -> Arrays.binarySearch(disclosedSubjects, subject) >= 0);
            ledgerMillis = newLedgerMillis;
            Stream.concat(
                            refillEnds.keySet().stream(),
                            pendingCharges.values().stream().map(Pending::querier))
                    .forEach(this::markIfExhausted);
            refreshLimits();
        }
    }

    private synchronized void advanceTime(long newLedgerMillis) {
        ledgerMillis = newLedgerMillis;
        if (!refillEnds.isEmpty()) {
            refreshLimits();
        }
    }

    private void refreshLimits() {
        exhaustedQueriers.removeIf(querier -> !isExhausted(querier));
        refreshRefusals();
        Status status = getStatus();
        if (status != loggedStatus && (status == Status.NEAR_LIMIT || status == Status.EXHAUSTED)) {
            LOGGER.warn(
                    "The privacy budget of {} is now {}; 'hopproof budget show' lists the queriers",
                    Asn.format(state.getAsn()),
                    Labels.format(status));
        }
        loggedStatus = status;
    }

    private void markIfExhausted(int querier) {
        if (querier != ALL_QUERIERS && isExhausted(querier)) {
            exhaustedQueriers.add(querier);
        }
    }

    /** Returns the neighbors, sorted. */
    int[] getNeighbors() {
        return neighbors;
    }

    /** Refuses, postpones or charges a question without a token, or leaves {@code admission} as it is if it is free. */
    void chargeQuestion(int querier, int subject, long subjectHash, Admission admission) {
        if (!checkOpen(querier, admission)) {
            return;
        }
        // Free questions take the lock too. Otherwise each event loop would answer its own run of them beside a charge.
        synchronized (this) {
            // One branch on the combined masks: a neighbor and a free non-neighbor run the same instructions.
            int chargeMask =
                    BudgetState.getChargeableMask(subjectHash) & ~ConstantTime.getContainsMask(freeSubjects, subject);
            if (checkOpen(querier, admission) && chargeMask != 0) {
                awaitRecord(
                        pendingCharges, querier, subject, Ledgers.chargeSubject(querier, subject, limits), admission);
            }
        }
    }

    /** Returns whether {@code querier} may ask without a token now. The subject plays no part. */
    private boolean checkOpen(int querier, Admission admission) {
        Refusal refusal = exhaustedQueriers.contains(querier) ? Refusal.BUDGET_EXCEEDED : sharedRefusal;
        CompletableFuture<?> awaited = querierPostponements.getOrDefault(querier, postponement);
        if (refusal != null) {
            admission.refusal = refusal;
        } else if (awaited != null) {
            admission.checkpoint = awaited;
            admission.isPostponed = true;
        }
        return admission.isAdmitted();
    }

    /**
     * Applies the {@code disclosure_limit} to an admitted question. At the limit, only disclosures that were made before
     * are answered, so that a question without a link token cannot distinguish a disclosed peer from any other network.
     */
    synchronized void countDisclosure(int subject, boolean isDisclosure, Admission admission) {
        if (isDisclosure && Arrays.binarySearch(disclosedSubjects, subject) >= 0) {
            return;
        }
        if (!(isDisclosure && pendingDisclosures.containsKey(subject))) {
            if (areDisclosuresExhausted(pendingDisclosures.size())) {
                admission.refusal = Refusal.BUDGET_EXCEEDED;
            } else if (!disclosures.isPayer || isOverdue(pendingDisclosures)) {
                admission.refusal = Refusal.UNAVAILABLE;
            } else if (pendingDisclosures.size() >= disclosures.pendingLimit) {
                admission.checkpoint = whenWritten(pendingDisclosures.values());
                admission.isPostponed = true;
            }
        }
        if (isDisclosure && admission.isAdmitted()) {
            awaitRecord(pendingDisclosures, 0, subject, Ledgers.discloseSubject(subject), admission);
        }
    }

    private boolean areDisclosuresExhausted(int pendingCount) {
        return isRecordFull
                || state.getLedger().getAreDisclosuresLost()
                || disclosedSubjects.length + pendingCount >= disclosures.threshold;
    }

    /** Submits {@code change} unless {@code subject} is pending, and makes the answer wait for its record. */
    private void awaitRecord(
            Int2ObjectMap<Pending> pendingBySubject, int querier, int subject, Change change, Admission admission) {
        Pending pending = pendingBySubject.get(subject);
        if (pending == null) {
            Pending added = new Pending(querier, new CompletableFuture<>());
            pending = added;
            pendingBySubject.put(subject, added);
            markIfExhausted(querier);
            refreshRefusals();
            writer.apply(change).thenRun(() -> {
                synchronized (this) {
                    pendingBySubject.remove(subject, added);
                    refreshRefusals();
                }
                added.written.complete(null);
            });
            timeoutExecutor.execute(() -> {
                if (added.written.completeExceptionally(new TimeoutException("the log has not recorded the charge"))) {
                    synchronized (this) {
                        refreshRefusals();
                    }
                }
            });
        }
        CompletableFuture<?> earlier = admission.checkpoint;
        admission.checkpoint = earlier == null ? pending.written : CompletableFuture.allOf(earlier, pending.written);
    }

    private static boolean isOverdue(Int2ObjectMap<Pending> pendingBySubject) {
        return pendingBySubject.values().stream().anyMatch(pending -> pending.written.isCompletedExceptionally());
    }

    private static CompletableFuture<?> whenWritten(Collection<Pending> pending) {
        return CompletableFuture.anyOf(pending.stream().map(Pending::written).toArray(CompletableFuture<?>[]::new));
    }

    private void refreshRefusals() {
        if (isRecordFull || isExhausted(ALL_QUERIERS)) {
            sharedRefusal = Refusal.BUDGET_EXCEEDED;
        } else {
            sharedRefusal = !charges.isPayer || isOverdue(pendingCharges) ? Refusal.UNAVAILABLE : null;
        }
        postponement = pendingCharges.size() >= charges.pendingLimit ? whenWritten(pendingCharges.values()) : null;
        Int2ObjectMap<CompletableFuture<?>> postponed = new Int2ObjectOpenHashMap<>(0);
        pendingCharges.values().stream()
                .collect(Collectors.groupingBy(Pending::querier))
                .forEach((querier, pending) -> {
                    if (pending.size() >= querierCharges.pendingLimit) {
                        postponed.put((int) querier, whenWritten(pending));
                    }
                });
        querierPostponements = postponed;
    }

    /** Despite its reserve, a querier always has enough charges for the questions of one route. */
    private int computeThreshold(int bucket) {
        return bucket == ALL_QUERIERS
                ? charges.threshold
                : Math.max(BudgetSettings.MIN_CHARGE_LIMIT, querierCharges.threshold);
    }

    private boolean isExhausted(int bucket) {
        long pendingCount = pendingCharges.values().stream()
                .filter(pending -> bucket == ALL_QUERIERS || pending.querier == bucket)
                .count();
        return countRecorded(bucket) + pendingCount >= computeThreshold(bucket);
    }

    private int countRecorded(int bucket) {
        long remainingMillis = refillEnds.getOrDefault(bucket, 0L) - ledgerMillis;
        return Ledgers.countSpent(Ledgers.getChargeLimit(limits, bucket), remainingMillis);
    }

    /** Like the report, it shows the record without the pending charges, so that it agrees with other hosts. */
    synchronized Status getStatus() {
        boolean hasDisclosureLimit = limits.disclosureLimit() != null;
        if (isOverdue(pendingCharges) || isOverdue(pendingDisclosures)) {
            return Status.CHECKPOINT_OVERDUE;
        } else if ((hasDisclosureLimit && areDisclosuresExhausted(0))
                || (limits.guessLimit() > 0 && (isRecordFull || countRecorded(ALL_QUERIERS) >= charges.threshold))) {
            return Status.EXHAUSTED;
        } else if (hasDisclosureLimit && isNearLimit(disclosedSubjects.length, disclosures.threshold)) {
            return Status.NEAR_LIMIT;
        } else if (limits.guessLimit() == 0) {
            return Status.TOKENS_ONLY;
        }
        return isNearLimit(countRecorded(ALL_QUERIERS), charges.threshold) ? Status.NEAR_LIMIT : Status.OPEN;
    }

    private static boolean isNearLimit(long count, long limit) {
        return 4 * count >= 3 * limit;
    }

    synchronized BudgetReport createReport(long refusedCount) {
        Map<Long, List<Long>> subjectsByQuerier = state.getLedger().getChargesList().stream()
                .filter(charge -> ledgerMillis - charge.getTimeMillis() < Ledgers.WINDOW_MILLIS)
                .collect(Collectors.groupingBy(
                        charge -> Asn.toLong(charge.getQuerier()),
                        TreeMap::new,
                        Collectors.mapping(charge -> Asn.toLong(charge.getSubject()), Collectors.toList())));
        return new BudgetReport(
                Asn.toLong(state.getAsn()),
                Labels.format(getStatus()),
                limits,
                state.getBudget().hasLimitsOverride(),
                Math.min(charges.threshold, countRecorded(ALL_QUERIERS)) * BudgetSettings.GUESSES_PER_CHARGE,
                charges.threshold * BudgetSettings.GUESSES_PER_CHARGE,
                disclosedSubjects.length,
                refusedCount,
                subjectsByQuerier.entrySet().stream()
                        .map(querier -> new BudgetReport.Querier(
                                querier.getKey(),
                                countRecorded(querier.getKey().intValue())
                                        >= computeThreshold(querier.getKey().intValue()),
                                querier.getValue().stream().sorted().toList()))
                        .toList(),
                state.getBudget().getBlockedQueriersList().stream()
                        .map(Asn::toLong)
                        .sorted()
                        .toList());
    }
}
