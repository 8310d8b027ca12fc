package org.hopproof.prover.budget;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.prover.budget.LedgerEntry.EntryType;
import org.jspecify.annotations.Nullable;

/**
 * The charges that this host has made under its present share and that have not refilled. A verifier repeats a question
 * at a standby, so two hosts can pay for one subject. The host in the lower slot keeps its charge, and the other is refunded.
 * The owning {@link Limiter}'s lock guards it.
 *
 * <p>A ledger also lists the guesses that its host has merged from others. So it marks its own with a {@link
 * EntryType#FREE_SUBJECT} after the {@link EntryType#GUESS}, which has no other effect, also in version 0.3.0. A plain {@code
 * FREE_SUBJECT} removes the mark.
 */
final class RecentCharges {
    /** With {@code guess}, the refill of the shared bucket and of the querier's were postponed by these intervals. */
    record Charge(LedgerEntry guess, long sharedIntervalMillis, long querierIntervalMillis) {
        /** A querier has at least 3 charges in a window, so its interval fits in an int. */
        LedgerEntry createMark() {
            return new LedgerEntry(
                    EntryType.FREE_SUBJECT,
                    guess.network(),
                    guess.subject(),
                    Math.toIntExact(querierIntervalMillis),
                    sharedIntervalMillis);
        }
    }

    private final Int2ObjectMap<Charge> chargesBySubject = new Int2ObjectOpenHashMap<>(0);

    static boolean isMark(LedgerEntry entry) {
        return entry.type() == EntryType.FREE_SUBJECT && entry.timeMillis() > 0;
    }

    /** Applies the {@link EntryType#FREE_SUBJECT} {@code entry}. {@code guess} is the account's guess of its subject. */
    void applyMark(LedgerEntry entry, @Nullable LedgerEntry guess) {
        if (guess != null && isMark(entry)) {
            chargesBySubject.put(entry.subject(), new Charge(guess, entry.timeMillis(), entry.querier()));
        } else {
            chargesBySubject.remove(entry.subject());
        }
    }

    /** Follows a replacement of the buckets or the share, to which a refund would no longer apply. */
    void clear() {
        chargesBySubject.clear();
    }

    void removeRefilledCharges(long nowMillis) {
        chargesBySubject
                .values()
                .removeIf(charge -> nowMillis - charge.guess.timeMillis() >= charge.sharedIntervalMillis);
    }

    void addSnapshotEntries(List<LedgerEntry> entries) {
        chargesBySubject.values().forEach(charge -> entries.add(charge.createMark()));
    }

    /** Returns the charges that the host of {@code snapshot} has marked too, if its slot is below {@code hostSlot}. */
    List<Charge> findDuplicates(List<LedgerEntry> snapshot, int hostSlot) {
        List<Charge> duplicates = new ArrayList<>();
        boolean hasLowerSlot = false;
        for (LedgerEntry entry : snapshot) {
            if (entry.type() == EntryType.RESET) {
                hasLowerSlot = entry.subject() != 0 && Share.fromEntry(entry).hostSlot() < hostSlot;
            } else if (hasLowerSlot && isMark(entry) && chargesBySubject.containsKey(entry.subject())) {
                duplicates.add(chargesBySubject.get(entry.subject()));
            }
        }
        return duplicates;
    }
}
