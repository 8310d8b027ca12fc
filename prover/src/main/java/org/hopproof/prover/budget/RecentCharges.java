package org.hopproof.prover.budget;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.prover.budget.LedgerEntry.EntryType;

/**
 * The charges that this process has made under its present share and that have not refilled. A verifier repeats a question
 * at a standby, so two hosts can pay for one subject. The host in the lower slot keeps its charge, and the other is refunded.
 * The owning {@link Limiter}'s lock guards it.
 *
 * <p>A snapshot also lists the guesses that its host has merged from others. So it marks the subject of a recent charge with
 * a {@link EntryType#FREE_SUBJECT} beside the {@link EntryType#GUESS}, which has no other effect, also in version 0.3.0.
 */
final class RecentCharges {
    /** At {@code timeMillis}, the refill of the shared bucket and of that of {@code querier} were postponed by these intervals. */
    record Charge(int querier, long timeMillis, long sharedIntervalMillis, long querierIntervalMillis) {}

    private final Int2ObjectMap<Charge> chargesBySubject = new Int2ObjectOpenHashMap<>(0);

    void addCharge(int subject, Charge charge) {
        chargesBySubject.put(subject, charge);
    }

    /** Forgets all charges if {@code entry} replaces the buckets or the share, to which a refund would no longer apply. */
    void observeEntry(LedgerEntry entry) {
        switch (entry.type()) {
            case RESET, CLEAR, LOST, SHARE -> chargesBySubject.clear();
            default -> {}
        }
    }

    void removeRefilledCharges(long nowMillis) {
        chargesBySubject.values().removeIf(charge -> nowMillis - charge.timeMillis >= charge.sharedIntervalMillis);
    }

    void addSnapshotEntries(int asn, List<LedgerEntry> entries) {
        chargesBySubject
                .keySet()
                .forEach(subject -> entries.add(new LedgerEntry(EntryType.FREE_SUBJECT, asn, subject, 0, 0)));
    }

    /** Removes and returns the charges that the host of {@code snapshot} has made too, if its slot is below {@code hostSlot}. */
    List<Charge> removeDuplicates(List<LedgerEntry> snapshot, int hostSlot) {
        List<Charge> duplicates = new ArrayList<>();
        IntSet guessedSubjects = new IntOpenHashSet(0);
        boolean hasLowerSlot = false;
        for (LedgerEntry entry : snapshot) {
            if (entry.type() == EntryType.RESET) {
                hasLowerSlot = entry.subject() != 0 && Share.fromEntry(entry).hostSlot() < hostSlot;
            } else if (hasLowerSlot && chargesBySubject.containsKey(entry.subject())) {
                if (entry.type() == EntryType.GUESS) {
                    guessedSubjects.add(entry.subject());
                } else if (entry.type() == EntryType.FREE_SUBJECT && guessedSubjects.contains(entry.subject())) {
                    duplicates.add(chargesBySubject.remove(entry.subject()));
                }
            }
        }
        return duplicates;
    }
}
