package org.hopproof.node.budget;

import static org.hopproof.node.budget.Account.ALL_QUERIERS;
import static org.hopproof.node.budget.Account.WINDOW_MILLIS;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.node.budget.Account.FreeSubject;
import org.hopproof.node.budget.BudgetReport.Status;
import org.hopproof.node.budget.LedgerEntry.EntryType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one network's limits to its {@link Account}. Thread-safe. Every change happens under this object's lock, so
 * check and charge are one step; a question about a neighbor reads only volatile fields.
 */
final class Limiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Limiter.class);

    /** A set that never changes, with a counter for each of its slots. */
    private record Neighbors(AsnSet asns, QuerierCounters counters) {
        static Neighbors of(int... asns) {
            AsnSet set = new AsnSet();
            set.setElements(asns);
            return new Neighbors(set, new QuerierCounters(set.getSlotCount()));
        }

        int findIndex(int asn) {
            return asns.findSlot(asn);
        }
    }

    private final Account account;
    private final Ledger ledger;
    private final AsnSet exhaustedQueriers = new AsnSet();
    private volatile Neighbors neighbors = Neighbors.of();
    private volatile BudgetSettings settings;
    private volatile BudgetState state;
    private volatile boolean isExhausted;
    private Status loggedStatus = Status.OPEN;

    Limiter(Account account, Ledger ledger, BudgetSettings settings, BudgetState state) {
        this.account = account;
        this.ledger = ledger;
        this.settings = settings;
        this.state = state;
    }

    BudgetSettings getSettings() {
        return settings;
    }

    BudgetState getState() {
        return state;
    }

    int[] getNeighbors() {
        return neighbors.asns().toArray();
    }

    boolean isBlocked(int querier) {
        return account.blockedQueriers.contains(querier);
    }

    boolean isPublic(int subject) {
        return account.publicSubjects.contains(subject);
    }

    /** Returns whether {@code querier} may ask without a token. The subject plays no part. */
    boolean isOpen(int querier) {
        return !isExhausted && !account.isLost && !exhaustedQueriers.contains(querier);
    }

    /**
     * Accounts for a question without a token that passed {@link #isOpen}. Returns false if a concurrent guess spent
     * the rest of a limit.
     */
    boolean chargeQuestion(int querier, int subject, KeyedHash hash) {
        Neighbors current = neighbors;
        int index = current.findIndex(subject);
        if (index < 0) {
            return chargeGuess(querier, subject, hash);
        }
        countQuerier(current.counters(), index, querier, subject);
        return true;
    }

    private synchronized boolean chargeGuess(int querier, int subject, KeyedHash hash) {
        if (!isOpen(querier)) {
            return false;
        }
        FreeSubject known = account.freeSubjects.get(subject);
        if (known == null) {
            spendGuess(querier, subject, hash);
            known = account.freeSubjects.get(subject);
        }
        // A guess becomes public as a neighbor does; otherwise the exemption would tell the two apart.
        countQuerier(known.counter(), 0, querier, subject);
        return true;
    }

    /** Accounts for a question under a {@code disclosure_limit}, and returns whether it may be answered. */
    synchronized boolean chargeCappedQuestion(
            int querier, int subject, boolean isExempt, boolean isDisclosure, int disclosureLimit, KeyedHash hash) {
        if (!isExempt && !isOpen(querier)) {
            return false;
        }
        boolean isDisclosed = account.disclosedSubjects.contains(subject);
        if (!isDisclosed && (account.isLost || account.disclosedSubjects.getSize() >= disclosureLimit)) {
            // Refusals would enumerate the disclosed subjects, so each is charged, for a neighbor too.
            if (!isExempt && !isGuess(subject)) {
                spendGuess(querier, subject, hash);
            }
            return false;
        }
        if (isDisclosure && !isDisclosed) {
            recordEntry(EntryType.DISCLOSURE, subject, 0, 0);
        }
        return isExempt || chargeQuestion(querier, subject, hash);
    }

    private boolean isGuess(int subject) {
        FreeSubject known = account.freeSubjects.get(subject);
        return known != null && known.entry().type() == EntryType.GUESS;
    }

    private void spendGuess(int querier, int subject, KeyedHash hash) {
        long nowMillis = ledger.getTimeMillis();
        // The buckets come first, so that a torn commit cannot leave a subject free but uncharged.
        for (int bucket : new int[] {ALL_QUERIERS, querier}) {
            long startMillis = Math.max(nowMillis, account.refillEndMillis.get(bucket));
            recordEntry(EntryType.BUCKET, 0, bucket, startMillis + getRefillIntervalMillis(bucket));
        }
        recordEntry(EntryType.GUESS, subject, querier, nowMillis);
        if (isBucketEmpty(querier, hash)) {
            exhaustedQueriers.add(querier);
        }
        isExhausted = isBucketEmpty(ALL_QUERIERS, hash);
    }

    private void countQuerier(QuerierCounters counters, int index, int querier, int subject) {
        int threshold = settings.publicThreshold();
        if (threshold > 0 && counters.addQuerier(index, querier, threshold)) {
            recordEntry(EntryType.PUBLIC, subject, 0, 0);
            counters.clearCounter(index);
        }
    }

    private int getSetting(int bucket) {
        return bucket == ALL_QUERIERS ? settings.guessLimit() : settings.querierGuessLimit();
    }

    /** Follows the setting and not the drawn limit, which the interval would otherwise reveal. */
    private long getRefillIntervalMillis(int bucket) {
        return WINDOW_MILLIS / Math.max(1, getSetting(bucket));
    }

    private int getSpentCount(int bucket) {
        long remainingMillis = Math.max(0, account.refillEndMillis.get(bucket) - ledger.getTimeMillis());
        return (int) -Math.floorDiv(-remainingMillis, getRefillIntervalMillis(bucket));
    }

    private int getEffectiveLimit(int bucket, KeyedHash hash) {
        return state.drawLimit(hash, getSetting(bucket), bucket, account.resetMillis);
    }

    private boolean isBucketEmpty(int bucket, KeyedHash hash) {
        return getSpentCount(bucket) >= getEffectiveLimit(bucket, hash);
    }

    /** Applies a change and queues it for the ledger. */
    synchronized void recordEntry(EntryType type, int subject, int querier, long timeMillis) {
        LedgerEntry entry = new LedgerEntry(type, account.asn, subject, querier, timeMillis);
        account.apply(entry);
        ledger.append(entry);
    }

    /** Brings the limits up to the ledger's clock. */
    synchronized void refreshLimits(KeyedHash hash) {
        account.removeExpired(ledger.getTimeMillis(), subject -> neighbors.findIndex(subject) >= 0);
        for (int bucket : account.refillEndMillis.keySet()) {
            if (bucket != ALL_QUERIERS && isBucketEmpty(bucket, hash)) {
                exhaustedQueriers.add(bucket);
            }
        }
        exhaustedQueriers.removeIf(querier -> !isBucketEmpty(querier, hash));
        isExhausted = isBucketEmpty(ALL_QUERIERS, hash);
        logStatusChange(hash);
    }

    synchronized void reset() {
        recordEntry(EntryType.RESET, 0, 0, Math.max(ledger.getTimeMillis(), account.resetMillis + 1));
        neighbors = Neighbors.of(getNeighbors());
        refreshLimits(new KeyedHash());
    }

    synchronized void configure(BudgetSettings newSettings, BudgetState newState) {
        settings = newSettings;
        state = newState;
        refreshLimits(new KeyedHash());
    }

    synchronized void setNeighbors(int[] asns) {
        Neighbors previous = neighbors;
        Neighbors updated = Neighbors.of(asns);
        for (int neighbor : previous.asns().toArray()) {
            int index = updated.findIndex(neighbor);
            if (index >= 0) {
                updated.counters().copyCounter(index, previous.counters(), previous.findIndex(neighbor));
            } else {
                recordEntry(EntryType.FORMER_NEIGHBOR, neighbor, 0, ledger.getTimeMillis());
            }
        }
        neighbors = updated;
    }

    synchronized void addSnapshotEntries(List<LedgerEntry> entries) {
        account.addSnapshotEntries(entries);
    }

    synchronized Status getStatus(KeyedHash hash) {
        Integer disclosureLimit = settings.disclosureLimit();
        int disclosedCount = account.disclosedSubjects.getSize();
        if (!ledger.isWritable()) {
            return Status.LEDGER_FAILED;
        } else if (account.isLost) {
            return Status.LEDGER_LOST;
        } else if (disclosureLimit != null && disclosedCount >= disclosureLimit) {
            return Status.EXHAUSTED;
        } else if (disclosureLimit != null && isNearLimit(disclosedCount, disclosureLimit) && !isExhausted) {
            return Status.NEAR_LIMIT;
        } else if (settings.guessLimit() == 0) {
            return Status.TOKENS_ONLY;
        } else if (isExhausted) {
            return Status.EXHAUSTED;
        }
        int spentCount = getSpentCount(ALL_QUERIERS);
        return spentCount > 0 && isNearLimit(spentCount, getEffectiveLimit(ALL_QUERIERS, hash))
                ? Status.NEAR_LIMIT
                : Status.OPEN;
    }

    private static boolean isNearLimit(int count, int limit) {
        return 4 * count >= 3 * limit;
    }

    private void logStatusChange(KeyedHash hash) {
        Status status = getStatus(hash);
        if (status != loggedStatus && (status == Status.NEAR_LIMIT || status == Status.EXHAUSTED)) {
            LOGGER.warn(
                    "The privacy budget of {} is now {}; 'hopproof budget show' lists the queriers",
                    Asn.format(account.asn),
                    Labels.format(status));
        }
        loggedStatus = status;
    }

    synchronized BudgetReport createReport(long refusedCount) {
        KeyedHash hash = new KeyedHash();
        refreshLimits(hash);
        Map<Long, List<Long>> subjectsByQuerier = account.freeSubjects.values().stream()
                .map(FreeSubject::entry)
                .filter(entry -> entry.type() == EntryType.GUESS)
                .collect(Collectors.groupingBy(
                        entry -> Asn.toLong(entry.querier()),
                        TreeMap::new,
                        Collectors.mapping(entry -> Asn.toLong(entry.subject()), Collectors.toList())));
        return new BudgetReport(
                Asn.toLong(account.asn),
                Labels.format(getStatus(hash)),
                settings,
                state.settingsOverride != null,
                getSpentCount(ALL_QUERIERS),
                getEffectiveLimit(ALL_QUERIERS, hash),
                account.disclosedSubjects.getSize(),
                account.publicSubjects.getSize(),
                refusedCount,
                subjectsByQuerier.entrySet().stream()
                        .map(querier -> new BudgetReport.Querier(
                                querier.getKey(),
                                exhaustedQueriers.contains(querier.getKey().intValue()),
                                querier.getValue().stream().sorted().toList()))
                        .toList(),
                Arrays.stream(account.blockedQueriers.toArray())
                        .mapToObj(Asn::toLong)
                        .sorted()
                        .toList());
    }
}
