package org.hopproof.prover.migration;

import static org.hopproof.prover.state.Ledgers.ALL_QUERIERS;
import static org.hopproof.prover.state.Ledgers.WINDOW_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AsnLists;
import org.hopproof.prover.state.Ledgers;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.Charge;
import org.hopproof.prover.state.proto.Ledger;
import org.hopproof.prover.state.proto.NetworkState;

/**
 * Adds up the shares that a network's old hosts have spent, into the record's one ledger. A share counts as spent if its
 * host has paid anything and no copy of its ledger has the log's checkpoint.
 */
final class LedgerSum {
    /** The first time of the record's clock, which leaves room for the charges of the last window. */
    private static final long NOW_MILLIS = WINDOW_MILLIS;

    private static final int MIN_QUERIER_SHARE = 3;

    private final BudgetSettings limits;
    private final int hostCount;
    private final Map<Integer, Long> refillEnds = new TreeMap<>();
    private final Map<Integer, Charge> charges = new TreeMap<>();
    private final List<Integer> disclosedSubjects = new ArrayList<>();
    private boolean areDisclosuresLost;

    private LedgerSum(BudgetSettings limits, int hostCount) {
        this.limits = limits;
        this.hostCount = hostCount;
    }

    /**
     * @param payers the hosts among which the limits were divided, in the order of their shares
     * @param resetMillis the wall time of the network's last reset, which empties an account that has not seen it
     */
    static NetworkState addLedgers(
            NetworkState state,
            OldHost source,
            List<Fingerprint> payers,
            long resetMillis,
            Directory directory,
            Consumer<String> warnings) {
        LedgerSum sum = new LedgerSum(States.getLimits(state), payers.size());
        for (int slot = 0; slot < payers.size(); slot++) {
            Fingerprint payer = payers.get(slot);
            int hostIndex = directory.findHostIndex(payer);
            long checkpoint = hostIndex < 0 ? 0 : Integer.toUnsignedLong((int) directory.getLedgerSequence(hostIndex));
            OldLedger ledger = source.findLedger(payer, state.getAsn());
            OldLedger.Account account = ledger == null ? null : ledger.accounts.get(state.getAsn());
            if (ledger != null && account != null && account.resetMillis >= resetMillis) {
                sum.addAccount(account, ledger.timeMillis, slot);
            }
            boolean isLost = account != null && account.isLost && account.resetMillis >= resetMillis;
            if (checkpoint > 0 && (ledger == null || account == null || ledger.checkpoint < checkpoint || isLost)) {
                warnings.accept("the ledger of host " + payer
                        + " is missing or outdated, so its share of the budget counts as spent");
                long spentMillis = account == null || ledger == null || account.resetMillis < resetMillis
                        ? 0
                        : computeRemainingMillis(account, ALL_QUERIERS, ledger.timeMillis);
                sum.addSpentTime(ALL_QUERIERS, WINDOW_MILLIS - spentMillis, slot);
                sum.areDisclosuresLost = true;
            }
        }
        Ledger.Builder ledger = Ledgers.replaceBuckets(Ledger.getDefaultInstance(), sum.refillEnds)
                .setClockMillis(NOW_MILLIS)
                .addAllCharges(sum.charges.values())
                .addAllDisclosedSubjects(AsnLists.computeUnion(sum.disclosedSubjects, List.of()))
                .setAreDisclosuresLost(sum.areDisclosuresLost && sum.limits.disclosureLimit() != null);
        return addFreeSubjects(state.toBuilder().setLedger(ledger).build(), source);
    }

    /** Adds those of every ledger that {@code source} has, current or not. */
    static NetworkState addFreeSubjects(NetworkState state, OldHost source) {
        return Ledgers.addFreeSubjects(
                state,
                source.listAccounts(state.getAsn()).stream()
                        .flatMap(account -> account.freeSubjects.stream())
                        .toList());
    }

    private static long computeRemainingMillis(OldLedger.Account account, int bucket, long ledgerMillis) {
        return Math.max(0, Math.min(WINDOW_MILLIS, account.refillEnds.getOrDefault(bucket, 0L) - ledgerMillis));
    }

    private void addAccount(OldLedger.Account account, long ledgerMillis, int slot) {
        for (int bucket : account.refillEnds.keySet()) {
            addSpentTime(bucket, computeRemainingMillis(account, bucket, ledgerMillis), slot);
        }
        account.guesses.forEach((subject, guess) -> {
            long ageMillis = Math.max(0, ledgerMillis - guess.timeMillis());
            if (ageMillis < WINDOW_MILLIS) {
                charges.putIfAbsent(
                        subject,
                        Charge.newBuilder()
                                .setQuerier(guess.querier())
                                .setSubject(subject)
                                .setTimeMillis(NOW_MILLIS - ageMillis)
                                .build());
            }
        });
        disclosedSubjects.addAll(account.disclosedSubjects);
        areDisclosuresLost |= account.hasForfeitedShare;
    }

    /** Scales the time that a host's bucket needs to refill by that host's share of the bucket's limit. */
    private void addSpentTime(int bucket, long remainingMillis, int slot) {
        int limit = Ledgers.getChargeLimit(limits, bucket);
        int share = bucket == ALL_QUERIERS
                ? (limit + hostCount - 1 - slot) / hostCount
                : Math.max(MIN_QUERIER_SHARE, (limit + hostCount - 1) / hostCount);
        long addedMillis = limit == 0 ? remainingMillis / hostCount : remainingMillis * share / limit;
        if (addedMillis > 0) {
            refillEnds.put(
                    bucket,
                    Math.min(NOW_MILLIS + WINDOW_MILLIS, refillEnds.getOrDefault(bucket, NOW_MILLIS) + addedMillis));
        }
    }
}
