package org.hopproof.prover.budget;

import static org.hopproof.prover.budget.Account.ALL_QUERIERS;
import static org.hopproof.prover.budget.Account.WINDOW_MILLIS;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.core.crypto.ConstantTime;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.budget.LedgerEntry.EntryType;
import org.hopproof.prover.budget.RecentCharges.Charge;
import org.hopproof.transport.Refusal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies this host's share of one network's limits to its {@link Account}. Thread-safe. Every change happens under this
 * object's lock, so check and charge are one step; a refusal reads only volatile fields.
 *
 * <p>A charge is pending until the log holds a checkpoint that covers it. Its answer waits for that, and so do all other
 * questions without a token once an eighth of the share, or one charge, is pending. That is the most that a restart on
 * an older copy of the ledger can refill.
 */
final class Limiter {
    private static final long CHECKPOINT_TIMEOUT_MILLIS = 1000;
    private static final int PENDING_SHARE_DIVISOR = 8;
    private static final int[] NO_SUBJECTS = {};
    private static final Logger LOGGER = LoggerFactory.getLogger(Limiter.class);

    private final Account account;
    private final Ledger ledger;
    private final LedgerCheckpointer checkpointer;
    private final AsnSet exhaustedQueriers = new AsnSet();
    private final IntSet pendingSubjects = new IntOpenHashSet(0);

    /** The snapshots that other hosts have sent to a new host, until it has one from each. */
    private Map<Fingerprint, List<LedgerEntry>> partnerSnapshots = Map.of();

    private PartnerShares partnerShares = PartnerShares.UNKNOWN;

    /** The most hosts among which this process has seen the limits divided. */
    private int maxHostCount;

    private BudgetSettings settings;
    private Status loggedStatus = Status.OPEN;
    private volatile int[] neighbors = NO_SUBJECTS;

    /** Neighbors and the account's free subjects, sorted, without the pending ones. */
    private int[] freeSubjects = NO_SUBJECTS;

    /** The refusal of every question without a token, or null. */
    private volatile @Nullable Refusal sharedRefusal;

    private volatile boolean isAtPendingLimit;

    /** The newest requested checkpoint. It fails when it is overdue, and is replaced once nothing is pending. */
    private volatile CompletableFuture<?> checkpoint = CompletableFuture.completedFuture(null);

    private int pendingEntryCount;

    Limiter(Account account, Ledger ledger, LedgerCheckpointer checkpointer, BudgetSettings settings) {
        this.account = account;
        this.ledger = ledger;
        this.checkpointer = checkpointer;
        this.settings = settings;
        maxHostCount = account.share.hostCount();
        publishFreeSubjects();
    }

    /** Returns the neighbors, sorted. */
    int[] getNeighbors() {
        return neighbors;
    }

    int[] getUnmigratedBlocks() {
        return account.unmigratedBlocks.toArray();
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
                chargeGuess(querier, subject, admission);
            }
        }
    }

    /** Returns whether {@code querier} may ask without a token now. The subject plays no part. */
    private boolean checkOpen(int querier, Admission admission) {
        Refusal refusal = exhaustedQueriers.contains(querier) ? Refusal.BUDGET_EXCEEDED : sharedRefusal;
        CompletableFuture<?> newestCheckpoint = checkpoint;
        if (refusal != null) {
            admission.refusal = refusal;
        } else if (!ledger.isWritable() || newestCheckpoint.isCompletedExceptionally()) {
            admission.refusal = Refusal.UNAVAILABLE;
        } else if (isAtPendingLimit) {
            admission.checkpoint = newestCheckpoint;
            admission.isPostponed = true;
        }
        return admission.isAdmitted();
    }

    private void chargeGuess(int querier, int subject, Admission admission) {
        if (!account.freeSubjects.contains(subject)) {
            long nowMillis = ledger.getTimeMillis();
            // The buckets come first, so that a torn commit cannot leave a subject free but uncharged.
            for (int bucket : new int[] {ALL_QUERIERS, querier}) {
                long startMillis = Math.max(nowMillis, account.refillEndMillis.get(bucket));
                recordEntry(EntryType.BUCKET, 0, bucket, startMillis + getRefillIntervalMillis(bucket));
            }
            LedgerEntry guess = new LedgerEntry(EntryType.GUESS, account.asn, subject, querier, nowMillis);
            recordEntry(guess);
            recordEntry(new Charge(guess, getRefillIntervalMillis(ALL_QUERIERS), getRefillIntervalMillis(querier))
                    .createMark());
            pendingSubjects.add(subject);
            requestCheckpoint(subject);
            refreshBuckets();
        }
        admission.checkpoint = checkpoint;
    }

    /**
     * Applies the {@code disclosure_limit} to an admitted question. At the limit, only disclosures that were made before
     * are answered, so that a question without a link token cannot distinguish a disclosed peer from any other network.
     */
    synchronized void countDisclosure(int subject, boolean isDisclosure, int disclosureLimit, Admission admission) {
        boolean isRepeated = isDisclosure && account.disclosedSubjects.contains(subject);
        if (!isRepeated
                && (account.isLost
                        || account.disclosedSubjects.getSize()
                                >= account.share.computeDisclosureLimit(disclosureLimit))) {
            admission.refusal = Refusal.BUDGET_EXCEEDED;
        } else if (isDisclosure) {
            if (!isRepeated) {
                recordEntry(EntryType.DISCLOSURE, subject, 0, 0);
                requestCheckpoint(0);
            }
            admission.checkpoint = pendingEntryCount > 0 ? checkpoint : null;
        }
    }

    private void requestCheckpoint(int chargedSubject) {
        pendingEntryCount++;
        CompletableFuture<?> overdueOrNewest = checkpoint;
        CompletableFuture<?> requested = checkpointer
                .requestCheckpoint()
                .thenRun(() -> finishCheckpoint(chargedSubject))
                .copy()
                .orTimeout(CHECKPOINT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        checkpoint = overdueOrNewest.isCompletedExceptionally() && pendingEntryCount > 1 ? overdueOrNewest : requested;
    }

    private synchronized void finishCheckpoint(int chargedSubject) {
        if (--pendingEntryCount == 0) {
            checkpoint = CompletableFuture.completedFuture(null);
        }
        if (pendingSubjects.remove(chargedSubject)) {
            ledger.incrementVersion();
            publishFreeSubjects();
            refreshBuckets();
        }
    }

    private void publishFreeSubjects() {
        freeSubjects = account.freeSubjects.getSize() == 0
                ? neighbors
                : IntStream.concat(
                                IntStream.of(neighbors),
                                IntStream.of(account.freeSubjects.toArray())
                                        .filter(subject -> !pendingSubjects.contains(subject)))
                        .sorted()
                        .toArray();
    }

    private int getChargeLimit(int bucket) {
        return bucket == ALL_QUERIERS
                ? account.share.divideLimit(settings.computeChargeLimit())
                : getQuerierChargeLimit();
    }

    /** A querier's limit is divided too, or one querier could spend a host's whole share and so close it for all others. */
    private int getQuerierChargeLimit() {
        return Math.max(
                BudgetSettings.MIN_CHARGE_LIMIT,
                -Math.floorDiv(-settings.computeQuerierChargeLimit(), account.share.hostCount()));
    }

    /** A bucket holds a fraction of the window, so a change of the limit, or a smaller share, keeps the spent fraction. */
    private long getRefillIntervalMillis(int bucket) {
        return WINDOW_MILLIS / Math.max(1, getChargeLimit(bucket));
    }

    private int getSpentCount(int bucket) {
        long remainingMillis = Math.max(0, account.refillEndMillis.get(bucket) - ledger.getTimeMillis());
        return (int)
                Math.min(getChargeLimit(bucket), -Math.floorDiv(-remainingMillis, getRefillIntervalMillis(bucket)));
    }

    private boolean isBucketEmpty(int bucket) {
        return getSpentCount(bucket) >= getChargeLimit(bucket);
    }

    /** Applies a change and queues it for the ledger. */
    synchronized void recordEntry(EntryType type, int subject, int querier, long timeMillis) {
        recordEntry(new LedgerEntry(type, account.asn, subject, querier, timeMillis));
    }

    private void recordEntry(LedgerEntry entry) {
        account.apply(entry);
        ledger.append(entry);
    }

    private void refreshBuckets() {
        for (int bucket : account.refillEndMillis.keySet()) {
            if (bucket != ALL_QUERIERS && isBucketEmpty(bucket)) {
                exhaustedQueriers.add(bucket);
            }
        }
        exhaustedQueriers.removeIf(querier -> !isBucketEmpty(querier));
        if ((account.isLost && account.share.hostCount() > 1 && settings.guessLimit() > 0) || isSmallShareSpent()) {
            sharedRefusal = Refusal.UNAVAILABLE;
        } else {
            sharedRefusal = account.isLost || isBucketEmpty(ALL_QUERIERS) ? Refusal.BUDGET_EXCEEDED : null;
        }
        isAtPendingLimit = pendingSubjects.size() >= Math.max(1, getChargeLimit(ALL_QUERIERS) / PENDING_SHARE_DIVISOR);
    }

    /**
     * One querier can spend such a share, so its host then sends the other queriers on, while another share has charges.
     * A share that one route can spend always sends them to a larger one, whose host knows which refusal is right.
     */
    private boolean isSmallShareSpent() {
        int limit = getChargeLimit(ALL_QUERIERS);
        PartnerShares known = limit < BudgetSettings.MIN_CHARGE_LIMIT ? PartnerShares.UNKNOWN : partnerShares;
        return limit <= getQuerierChargeLimit()
                && isBucketEmpty(ALL_QUERIERS)
                && known.hasOpenShare(
                        account.share, account.resetMillis, settings.computeChargeLimit(), ledger.getTimeMillis());
    }

    /** Brings the limits up to the ledger's clock. */
    synchronized void refreshLimits() {
        account.removeExpired(ledger.getTimeMillis());
        refreshBuckets();
        Status status = getStatus();
        if (status != loggedStatus && (status == Status.NEAR_LIMIT || status == Status.EXHAUSTED)) {
            LOGGER.warn(
                    "The privacy budget of {} is now {}; 'hopproof budget show' lists the queriers",
                    Asn.format(account.asn),
                    Labels.format(status));
        }
        loggedStatus = status;
    }

    /** Returns the earliest reset time that takes effect. A reset from before a ledger was lost says nothing of it. */
    synchronized long getMinResetMillis() {
        return Math.max(account.resetMillis, account.isLost ? account.lostMillis : 0) + 1;
    }

    /** Keeps a lost account from taking the reset at {@code resetMillis}, which may precede the loss. */
    synchronized void ignoreResetIfLost(long resetMillis) {
        if (account.isLost && resetMillis > account.lostMillis) {
            recordEntry(EntryType.LOST, 0, 0, resetMillis);
        }
    }

    synchronized void markLost(long latestResetMillis) {
        recordEntry(EntryType.LOST, 0, 0, latestResetMillis);
        refreshBuckets();
    }

    synchronized void configure(BudgetSettings newSettings, long resetMillis) {
        settings = newSettings;
        if (resetMillis >= getMinResetMillis()) {
            recordEntry(EntryType.RESET, 0, 0, resetMillis);
        }
        refreshLimits();
    }

    /** What the share gains counts as spent, since the host that had it may have paid it out. Returns whether it changed. */
    synchronized boolean setShare(int hostSlot, int hostCount, int waitingHostCount) {
        maxHostCount = Math.max(maxHostCount, hostCount);
        Share previous = account.share;
        Share share = previous.reassign(hostSlot, hostCount, waitingHostCount);
        if (share.equals(previous)) {
            return false;
        }
        long nowMillis = ledger.getTimeMillis();
        long spentMillis = Math.max(0, account.refillEndMillis.get(ALL_QUERIERS) - nowMillis);
        // The limit may be lower now than when a removed host paid, so this fraction does not depend on it.
        long newSpentMillis =
                WINDOW_MILLIS - previous.scaleUsableAmount(WINDOW_MILLIS - spentMillis, hostCount, waitingHostCount);
        int previousLimit = getChargeLimit(ALL_QUERIERS);
        int limit = share.divideLimit(settings.computeChargeLimit());
        if (limit > previousLimit) {
            int unspentCount = previousLimit - getSpentCount(ALL_QUERIERS);
            newSpentMillis = Math.max(newSpentMillis, (limit - unspentCount) * (WINDOW_MILLIS / limit));
        }
        // The bucket comes first, so that a torn commit cannot leave a larger share unspent.
        if (newSpentMillis > spentMillis) {
            recordEntry(EntryType.BUCKET, 0, ALL_QUERIERS, nowMillis + newSpentMillis);
        }
        recordEntry(share.toEntry(EntryType.SHARE, account.asn, 0));
        inheritIfComplete();
        refreshBuckets();
        return true;
    }

    /** Returns whether an account that is not lost has a larger share among {@code hostCount} hosts. */
    synchronized boolean isGain(int hostCount) {
        return !account.isLost && hostCount < account.share.hostCount();
    }

    /** Forfeits the shares of hosts that {@code snapshot}, a copy of this account, shows and this process has not seen. */
    synchronized void applyMissedShare(List<LedgerEntry> snapshot) {
        Share present = account.share;
        int hostCount = readHostCount(snapshot);
        if (!account.isLost && hostCount > maxHostCount) {
            setShare(present.hostSlot(), hostCount, 0);
            setShare(present.hostSlot(), present.hostCount(), 0);
            checkpointer.requestCheckpoint();
        }
    }

    /** Returns 0 for a snapshot from version 0.3.0, which has no share. */
    private static int readHostCount(List<LedgerEntry> snapshot) {
        return snapshot.stream()
                .filter(entry -> entry.type() == EntryType.RESET)
                .mapToInt(entry -> Share.fromEntry(entry).hostCount())
                .max()
                .orElse(0);
    }

    /** Reduces the share to one of {@code hostCount}, unless it is smaller already. */
    synchronized void reduceShare(int hostCount) {
        if (hostCount > account.share.hostCount()) {
            setShare(account.share.hostSlot(), hostCount, 0);
        }
    }

    /** {@code sortedAsns} become the neighbors. Returns whether a former neighbor was added to the free subjects. */
    synchronized boolean setNeighbors(int[] sortedAsns) {
        int previousFreeCount = account.freeSubjects.getSize();
        for (int neighbor : neighbors) {
            if (Arrays.binarySearch(sortedAsns, neighbor) < 0 && !account.freeSubjects.contains(neighbor)) {
                recordEntry(EntryType.FREE_SUBJECT, neighbor, 0, 0);
            }
        }
        neighbors = sortedAsns;
        publishFreeSubjects();
        return account.freeSubjects.getSize() > previousFreeCount;
    }

    /**
     * Adopts the free subjects of another ledger's snapshot of this account, with their queriers for the report.
     * It refunds the charges that the other host has made too.
     */
    synchronized void mergeFreeSubjects(List<LedgerEntry> snapshot) {
        int previousFreeCount = account.freeSubjects.getSize();
        for (LedgerEntry entry : snapshot) {
            boolean isFreeSubject = entry.type() == EntryType.GUESS || entry.type() == EntryType.FREE_SUBJECT;
            if (isFreeSubject && !account.freeSubjects.contains(entry.subject())) {
                recordEntry(entry);
            }
        }
        if (account.freeSubjects.getSize() > previousFreeCount) {
            publishFreeSubjects();
        }
        for (Charge charge : account.recentCharges.findDuplicates(snapshot, account.share.hostSlot())) {
            LedgerEntry guess = charge.guess();
            // The mark is removed first, so that a torn commit cannot allow a second refund.
            recordEntry(EntryType.FREE_SUBJECT, guess.subject(), 0, 0);
            refundCharge(ALL_QUERIERS, guess.timeMillis() + charge.sharedIntervalMillis());
            refundCharge(guess.querier(), guess.timeMillis() + charge.querierIntervalMillis());
        }
        observePartnerShare(snapshot);
    }

    /** Returns to {@code bucket} the part of a charge that cannot have refilled yet, which lasts until {@code endMillis}. */
    private void refundCharge(int bucket, long endMillis) {
        long refundMillis = endMillis - ledger.getTimeMillis();
        if (refundMillis > 0 && account.refillEndMillis.containsKey(bucket)) {
            recordEntry(EntryType.BUCKET, 0, bucket, account.refillEndMillis.get(bucket) - refundMillis);
        }
    }

    /** Notes what another host has spent, according to its {@code snapshot} of this account. */
    synchronized void observePartnerShare(List<LedgerEntry> snapshot) {
        partnerShares = partnerShares.withSnapshot(snapshot);
        refreshBuckets();
    }

    /** Replaces a lost account with a current snapshot of it, unless that is lost too. */
    synchronized void restoreAccount(List<LedgerEntry> snapshot) {
        if (account.isLost && !isLost(snapshot)) {
            replaceAccount(List.of(snapshot));
        }
    }

    /**
     * Starts the lost account of a host that has never paid, once every other host has sent its own. It takes the largest
     * spent fraction, because each of them gives up a part of its share.
     *
     * @param hasPaid whether {@code partner} has ever recorded a checkpoint
     */
    synchronized void inheritAccount(Fingerprint partner, List<LedgerEntry> snapshot, boolean hasPaid) {
        if (!account.isLost) {
            return;
        }
        List<LedgerEntry> entries = snapshot;
        if (isLost(snapshot)) {
            long refillMillis = ledger.getTimeMillis() + WINDOW_MILLIS;
            entries = hasPaid
                    ? List.of(new LedgerEntry(EntryType.BUCKET, account.asn, 0, ALL_QUERIERS, refillMillis))
                    : List.of();
        }
        partnerSnapshots = new HashMap<>(partnerSnapshots);
        partnerSnapshots.put(partner, entries);
        inheritIfComplete();
    }

    /** A snapshot from before a removal does not count, since it lacks what the removed host may have paid. */
    private void inheritIfComplete() {
        List<List<LedgerEntry>> snapshots = partnerSnapshots.values().stream()
                .filter(snapshot -> readHostCount(snapshot) <= account.share.hostCount())
                .toList();
        boolean hasAccount =
                snapshots.stream().flatMap(List::stream).anyMatch(entry -> entry.type() == EntryType.RESET);
        if (account.isLost && hasAccount && snapshots.size() >= account.share.hostCount() - 1) {
            List<List<LedgerEntry>> sources = new ArrayList<>(snapshots);
            if (snapshots.stream().anyMatch(snapshot -> readHostCount(snapshot) == 0)) {
                // Version 0.3.0 does not count a removed host's share as spent.
                long endMillis = PartnerShares.computeUncountedRefillEnd(
                        snapshots, settings.computeChargeLimit(), ledger.getTimeMillis());
                sources.add(List.of(new LedgerEntry(EntryType.BUCKET, account.asn, 0, ALL_QUERIERS, endMillis)));
            }
            replaceAccount(sources);
        }
    }

    /**
     * Forgets the snapshots of hosts other than {@code hosts}, and those that do not show their share. Returns whether it
     * forgot any.
     */
    synchronized boolean discardSnapshots(List<Fingerprint> hosts) {
        int previousCount = partnerSnapshots.size();
        partnerSnapshots = partnerSnapshots.entrySet().stream()
                .filter(entry -> hosts.contains(entry.getKey()) && readHostCount(entry.getValue()) > 0)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        return partnerSnapshots.size() < previousCount;
    }

    private static boolean isLost(List<LedgerEntry> snapshot) {
        return snapshot.stream().anyMatch(entry -> entry.type() == EntryType.LOST);
    }

    /** Takes the most that any of {@code snapshots} has spent, and carries it over to the present share. */
    private void replaceAccount(Collection<List<LedgerEntry>> snapshots) {
        partnerSnapshots = Map.of();
        Share present = account.share;
        Share saved = present.withForfeitedParts(0);
        long resetMillis = 0;
        recordEntry(EntryType.CLEAR, 0, 0, 0);
        for (LedgerEntry entry : snapshots.stream().flatMap(List::stream).toList()) {
            if (entry.type() == EntryType.RESET) {
                resetMillis = Math.max(resetMillis, entry.timeMillis());
                Share other = entry.subject() == 0 ? saved : Share.fromEntry(entry);
                saved = (other.hostCount() >= saved.hostCount() ? other : saved)
                        .withForfeitedParts(Math.max(saved.forfeitedParts(), other.forfeitedParts()));
            } else if (entry.type() != EntryType.BUCKET
                    || entry.timeMillis() > account.refillEndMillis.get(entry.querier())) {
                recordEntry(entry);
            }
        }
        recordEntry(saved.toEntry(EntryType.SHARE, account.asn, 0));
        maxHostCount = Math.max(maxHostCount, saved.hostCount());
        setShare(present.hostSlot(), present.hostCount(), 0);
        // RESTORED comes last, so that a torn commit leaves the account lost.
        recordEntry(EntryType.RESTORED, 0, 0, resetMillis);
        publishFreeSubjects();
    }

    synchronized void addSnapshotEntries(List<LedgerEntry> entries) {
        account.addSnapshotEntries(entries);
    }

    /** Omits the subjects of pending charges. A restart could lose those unnoticed, after another host has relied on them. */
    synchronized void addExportEntries(List<LedgerEntry> entries) {
        int startIndex = entries.size();
        account.addSnapshotEntries(entries);
        entries.subList(startIndex, entries.size())
                .removeIf(entry -> (entry.type() == EntryType.GUESS || RecentCharges.isMark(entry))
                        && pendingSubjects.contains(entry.subject()));
    }

    synchronized Status getStatus() {
        Integer disclosureLimit = settings.disclosureLimit();
        int disclosureShare =
                disclosureLimit == null ? Integer.MAX_VALUE : account.share.computeDisclosureLimit(disclosureLimit);
        int disclosedCount = account.disclosedSubjects.getSize();
        if (!ledger.isWritable()) {
            return Status.LEDGER_FAILED;
        } else if (account.isLost) {
            return Status.LEDGER_LOST;
        } else if (checkpoint.isCompletedExceptionally()) {
            return Status.CHECKPOINT_OVERDUE;
        } else if (disclosedCount >= disclosureShare || (settings.guessLimit() > 0 && isBucketEmpty(ALL_QUERIERS))) {
            return Status.EXHAUSTED;
        } else if (isNearLimit(disclosedCount, disclosureShare)) {
            return Status.NEAR_LIMIT;
        } else if (settings.guessLimit() == 0) {
            return Status.TOKENS_ONLY;
        }
        return isNearLimit(getSpentCount(ALL_QUERIERS), getChargeLimit(ALL_QUERIERS)) ? Status.NEAR_LIMIT : Status.OPEN;
    }

    private static boolean isNearLimit(long count, long limit) {
        return 4 * count >= 3 * limit;
    }

    synchronized BudgetReport createReport(BudgetState state, long refusedCount) {
        refreshLimits();
        Map<Long, List<Long>> subjectsByQuerier = account.guesses.values().stream()
                .collect(Collectors.groupingBy(
                        entry -> Asn.toLong(entry.querier()),
                        TreeMap::new,
                        Collectors.mapping(entry -> Asn.toLong(entry.subject()), Collectors.toList())));
        return new BudgetReport(
                Asn.toLong(account.asn),
                Labels.format(getStatus()),
                settings,
                state.settingsOverride != null,
                getSpentCount(ALL_QUERIERS) * BudgetSettings.GUESSES_PER_CHARGE,
                getChargeLimit(ALL_QUERIERS) * BudgetSettings.GUESSES_PER_CHARGE,
                account.disclosedSubjects.getSize(),
                refusedCount,
                subjectsByQuerier.entrySet().stream()
                        .map(querier -> new BudgetReport.Querier(
                                querier.getKey(),
                                exhaustedQueriers.contains(querier.getKey().intValue()),
                                querier.getValue().stream().sorted().toList()))
                        .toList(),
                Arrays.stream(state.blockedQueriers)
                        .mapToObj(Asn::toLong)
                        .sorted()
                        .toList());
    }
}
