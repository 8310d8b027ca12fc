package org.hopproof.prover.budget;

import static org.hopproof.prover.budget.Account.ALL_QUERIERS;
import static org.hopproof.prover.budget.Account.WINDOW_MILLIS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.hopproof.prover.budget.LedgerEntry.EntryType;

/**
 * What the other hosts of a network have spent of their charges, by their last snapshots. It never admits a
 * question. Immutable.
 *
 * @param buckets by share, without forfeited parts
 */
record PartnerShares(Map<Share, Bucket> buckets) {
    static final PartnerShares UNKNOWN = new PartnerShares(Map.of());

    /**
     * @param resetMillis the latest reset that the share's host had applied
     * @param refillEndMillis the ledger time at which the share is full again
     */
    record Bucket(long resetMillis, long refillEndMillis) {}

    private static long readRefillEndMillis(List<LedgerEntry> snapshot) {
        return snapshot.stream()
                .filter(entry -> entry.type() == EntryType.BUCKET && entry.querier() == ALL_QUERIERS)
                .mapToLong(LedgerEntry::timeMillis)
                .reduce(0, Math::max);
    }

    /**
     * Returns the refill end at which a new host's share covers the charges that {@code snapshots}, one of each other host,
     * list but do not count in their own shares.
     */
    static long computeUncountedRefillEnd(List<List<LedgerEntry>> snapshots, int chargeLimit, long nowMillis) {
        long networkEndMillis = snapshots.stream()
                .flatMap(List::stream)
                .filter(entry -> entry.type() == EntryType.GUESS)
                .collect(Collectors.toMap(LedgerEntry::subject, LedgerEntry::timeMillis, Math::min))
                .values()
                .stream()
                .sorted()
                .reduce(
                        0L,
                        (endMillis, timeMillis) ->
                                Math.max(endMillis, timeMillis) + WINDOW_MILLIS / Math.max(1, chargeLimit));
        long countedMillis = snapshots.stream()
                .mapToLong(snapshot -> Math.max(0, readRefillEndMillis(snapshot) - nowMillis))
                .sum();
        long uncountedMillis = (snapshots.size() + 1) * (networkEndMillis - nowMillis) - countedMillis;
        return nowMillis + Math.min(WINDOW_MILLIS, Math.max(0, uncountedMillis));
    }

    PartnerShares withSnapshot(List<LedgerEntry> snapshot) {
        long endMillis = readRefillEndMillis(snapshot);
        Map<Share, Bucket> changed = new HashMap<>(buckets);
        snapshot.stream()
                .filter(entry -> entry.type() == EntryType.RESET)
                .forEach(entry -> changed.put(
                        Share.fromEntry(entry).withForfeitedParts(0), new Bucket(entry.timeMillis(), endMillis)));
        return new PartnerShares(Map.copyOf(changed));
    }

    /**
     * Returns whether another host than that of {@code ownShare} has at least {@link BudgetSettings#MIN_CHARGE_LIMIT} of
     * {@code chargeLimit}, and is not known to have spent them all since the reset at {@code resetMillis}.
     */
    boolean hasOpenShare(Share ownShare, long resetMillis, int chargeLimit, long nowMillis) {
        for (int slot = 0; slot < ownShare.hostCount(); slot++) {
            Share share = new Share(slot, ownShare.hostCount(), 0);
            int limit = share.divideLimit(chargeLimit);
            Bucket bucket = buckets.get(share);
            if (slot != ownShare.hostSlot()
                    && limit >= BudgetSettings.MIN_CHARGE_LIMIT
                    && (bucket == null
                            || bucket.resetMillis() < resetMillis
                            || bucket.refillEndMillis() - nowMillis <= (limit - 1) * (WINDOW_MILLIS / limit))) {
                return true;
            }
        }
        return false;
    }
}
