package org.hopproof.node.budget;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.hopproof.node.budget.LedgerEntry.EntryType;

/**
 * One network's part of the ledger in memory: exactly what its entries say. The owning {@link Limiter}'s lock guards
 * it, except that the sets and the volatile field may be read without.
 */
final class Account {
    /** The key of the bucket that all queriers share. */
    static final int ALL_QUERIERS = 0;

    static final long WINDOW_MILLIS = BudgetSettings.WINDOW.toMillis();

    /** A guess or a former neighbor: a subject that costs nothing further until its window ends. */
    record FreeSubject(LedgerEntry entry, QuerierCounters counter) {
        boolean isExpired(long nowMillis) {
            return nowMillis - entry.timeMillis() >= WINDOW_MILLIS;
        }
    }

    final int asn;
    final AsnSet publicSubjects = new AsnSet();
    final AsnSet disclosedSubjects = new AsnSet();
    final AsnSet blockedQueriers = new AsnSet();
    final Int2ObjectMap<FreeSubject> freeSubjects = new Int2ObjectOpenHashMap<>(0);

    /** For each token bucket, the time at which it is completely refilled. */
    final Int2LongMap refillEndMillis = new Int2LongOpenHashMap(0);

    long resetMillis;
    volatile boolean isLost;

    Account(int asn) {
        this.asn = asn;
    }

    void apply(LedgerEntry entry) {
        switch (entry.type()) {
            case RESET -> {
                resetMillis = entry.timeMillis();
                isLost = false;
                refillEndMillis.clear();
                freeSubjects.values().removeIf(subject -> subject.entry().type() == EntryType.GUESS);
                publicSubjects.setElements();
                disclosedSubjects.setElements();
            }
            case LOST -> isLost = true;
            case BUCKET -> refillEndMillis.put(entry.querier(), entry.timeMillis());
            case GUESS, FORMER_NEIGHBOR ->
                freeSubjects.put(entry.subject(), new FreeSubject(entry, new QuerierCounters(1)));
            case PUBLIC -> publicSubjects.add(entry.subject());
            case DISCLOSURE -> disclosedSubjects.add(entry.subject());
            case BLOCK -> blockedQueriers.add(entry.querier());
            case UNBLOCK -> blockedQueriers.removeIf(querier -> querier == entry.querier());
        }
    }

    /** Forgets what has outlived its window. */
    void removeExpired(long nowMillis, IntPredicate isNeighbor) {
        refillEndMillis.values().removeIf((long endMillis) -> endMillis <= nowMillis);
        if (!freeSubjects.isEmpty()) {
            publicSubjects.removeIf(subject -> freeSubjects.containsKey(subject)
                    && freeSubjects.get(subject).isExpired(nowMillis)
                    && !isNeighbor.test(subject));
            freeSubjects.values().removeIf(subject -> subject.isExpired(nowMillis));
        }
    }

    /** Adds the entries that rebuild this account. */
    void addSnapshotEntries(List<LedgerEntry> entries) {
        entries.add(new LedgerEntry(EntryType.RESET, asn, 0, 0, resetMillis));
        if (isLost) {
            entries.add(new LedgerEntry(EntryType.LOST, asn, 0, 0, 0));
        }
        refillEndMillis.forEach(
                (querier, endMillis) -> entries.add(new LedgerEntry(EntryType.BUCKET, asn, 0, querier, endMillis)));
        freeSubjects.values().forEach(subject -> entries.add(subject.entry()));
        Arrays.stream(publicSubjects.toArray())
                .forEach(subject -> entries.add(new LedgerEntry(EntryType.PUBLIC, asn, subject, 0, 0)));
        Arrays.stream(disclosedSubjects.toArray())
                .forEach(subject -> entries.add(new LedgerEntry(EntryType.DISCLOSURE, asn, subject, 0, 0)));
        Arrays.stream(blockedQueriers.toArray())
                .forEach(querier -> entries.add(new LedgerEntry(EntryType.BLOCK, asn, 0, querier, 0)));
    }
}
