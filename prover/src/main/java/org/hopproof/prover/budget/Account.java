package org.hopproof.prover.budget;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.hopproof.prover.budget.LedgerEntry.EntryType;

/**
 * One network's part of the ledger in memory: exactly what its entries say. The owning {@link Limiter}'s lock guards
 * it, except that the sets may be read without.
 */
final class Account {
    /** The key of the bucket that all queriers share. */
    static final int ALL_QUERIERS = 0;

    static final long WINDOW_MILLIS = BudgetSettings.WINDOW.toMillis();

    final int asn;

    /** Subjects that were paid for or were neighbors. None is ever removed, because a querier would see the change. */
    final AsnSet freeSubjects = new AsnSet();

    final AsnSet disclosedSubjects = new AsnSet();

    /** The blocks of a version 1 ledger, until they are in the {@link BudgetState}. */
    final AsnSet unmigratedBlocks = new AsnSet();

    /** The charged guesses of the last window, by subject. */
    final Int2ObjectMap<LedgerEntry> guesses = new Int2ObjectOpenHashMap<>(0);

    /** For each token bucket, the time at which it is completely refilled. */
    final Int2LongMap refillEndMillis = new Int2LongOpenHashMap(0);

    final RecentCharges recentCharges = new RecentCharges();

    /** The wall time of the last reset. */
    long resetMillis;

    /** While the ledger is lost, the time of the latest reset that may precede the loss. */
    long lostMillis;

    Share share = Share.WHOLE;

    boolean isLost;

    Account(int asn) {
        this.asn = asn;
    }

    void apply(LedgerEntry entry) {
        switch (entry.type()) {
            case RESET -> {
                resetMillis = entry.timeMillis();
                isLost = false;
                clearSpending();
                share = entry.subject() == 0 ? share : Share.fromEntry(entry);
            }
            case CLEAR -> clearSpending();
            case SHARE -> {
                share = Share.fromEntry(entry);
                recentCharges.clear();
            }
            case LOST -> {
                isLost = true;
                lostMillis = entry.timeMillis();
                recentCharges.clear();
            }
            case RESTORED -> {
                resetMillis = entry.timeMillis();
                isLost = false;
            }
            case BUCKET -> refillEndMillis.put(entry.querier(), entry.timeMillis());
            case GUESS -> {
                guesses.put(entry.subject(), entry);
                freeSubjects.add(entry.subject());
            }
            case FREE_SUBJECT -> {
                freeSubjects.add(entry.subject());
                // A lost account copies the entries of other hosts, whose marks are not its own.
                recentCharges.applyMark(entry, isLost ? null : guesses.get(entry.subject()));
            }
            case PUBLIC -> {}
            case DISCLOSURE -> disclosedSubjects.add(entry.subject());
            case BLOCK -> unmigratedBlocks.add(entry.querier());
            case UNBLOCK -> unmigratedBlocks.removeIf(querier -> querier == entry.querier());
        }
    }

    private void clearSpending() {
        refillEndMillis.clear();
        guesses.clear();
        recentCharges.clear();
        disclosedSubjects.setElements();
        share = share.withForfeitedParts(0);
    }

    /** Forgets what has outlived its window, whatever the subject's relation. */
    void removeExpired(long nowMillis) {
        refillEndMillis.values().removeIf((long endMillis) -> endMillis <= nowMillis);
        guesses.values().removeIf(guess -> nowMillis - guess.timeMillis() >= WINDOW_MILLIS);
        recentCharges.removeRefilledCharges(nowMillis);
    }

    /** Adds the entries that rebuild this account. */
    void addSnapshotEntries(List<LedgerEntry> entries) {
        entries.add(share.toEntry(EntryType.RESET, asn, resetMillis));
        if (isLost) {
            entries.add(new LedgerEntry(EntryType.LOST, asn, 0, 0, lostMillis));
        }
        refillEndMillis.forEach(
                (querier, endMillis) -> entries.add(new LedgerEntry(EntryType.BUCKET, asn, 0, querier, endMillis)));
        entries.addAll(guesses.values());
        recentCharges.addSnapshotEntries(entries);
        Arrays.stream(freeSubjects.toArray())
                .filter(subject -> !guesses.containsKey(subject))
                .forEach(subject -> entries.add(new LedgerEntry(EntryType.FREE_SUBJECT, asn, subject, 0, 0)));
        Arrays.stream(disclosedSubjects.toArray())
                .forEach(subject -> entries.add(new LedgerEntry(EntryType.DISCLOSURE, asn, subject, 0, 0)));
        Arrays.stream(unmigratedBlocks.toArray())
                .forEach(querier -> entries.add(new LedgerEntry(EntryType.BLOCK, asn, 0, querier, 0)));
    }
}
