package org.hopproof.prover;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.budget.Budget.Overlap;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.BudgetConfig;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.transport.BundlePublisher;
import org.jspecify.annotations.Nullable;

/** Offers the bundles of one network's current and pending trees to the relays. The lock of its owner guards it. */
@SuppressWarnings("ReferenceEquality")
final class NetworkBundles {
    /** How long a root that needs no relay still waits for its bundle to reach one. */
    private static final long SEND_TIMEOUT_MILLIS = 250;

    /** How long a root that needs a relay waits for one, which covers two repetitions of an offer. */
    private static final long STORE_TIMEOUT_MILLIS = 10_000;

    /** @param isExpiring whether the bundle is under the previous token key */
    private record Entry(CommittedPolicy tree, boolean isExpiring, NetworkKeys keys, BundlePublisher.Offer offer) {}

    private final List<Entry> entries = new ArrayList<>(0);
    private final ProverGroup group;

    NetworkBundles(ProverGroup group) {
        this.group = group;
    }

    /** Offers the bundles of {@code tree}, the tree of {@code record} or an earlier one, signed with {@code keys}. */
    void offerCurrent(CommittedPolicy tree, NetworkState record, NetworkKeys keys) {
        BundlePublisher publisher = group.findPublisher();
        if (publisher == null) {
            return;
        }
        Overlap overlap = findOverlap(tree, record);
        withdrawOffers(entry -> entry.tree == tree && (entry.keys != keys || (entry.isExpiring && overlap == null)));
        byte[] federationKey = group.getMirror().getClient().getFederation().publicKey();
        if (findOffer(tree, false) == null) {
            addOffer(
                    publisher,
                    tree,
                    false,
                    keys,
                    () -> BundleBuilder.buildBundle(tree, keys, federationKey).toBytes());
        }
        if (overlap != null && findOffer(tree, true) == null) {
            addOffer(
                    publisher,
                    tree,
                    true,
                    keys,
                    () -> BundleBuilder.buildExpiringBundle(tree, overlap, keys, federationKey)
                            .toBytes());
        }
    }

    private void addOffer(
            BundlePublisher publisher,
            CommittedPolicy tree,
            boolean isExpiring,
            NetworkKeys keys,
            Supplier<byte @Nullable []> builder) {

        entries.add(new Entry(
                tree, isExpiring, keys, publisher.offerBundle(tree.policy().asn(), tree.getRoot(), builder)));
    }

    /** Returns null unless {@code tree} is sealed under the current token key, and its predecessor still works. */
    private @Nullable Overlap findOverlap(CommittedPolicy tree, NetworkState record) {
        BudgetConfig budget = record.getBudget();
        return budget.getOverlapEndMillis() > group.getClock().getWallMillis()
                        && budget.getTokenKey()
                                .equals(tree.getCommitment().getBundle().getTokenKey())
                ? new Overlap(budget.getPreviousTokenKey().toByteArray(), budget.getOverlapEndMillis())
                : null;
    }

    /** Completes once the root of {@code tree} may be sent to the log. No root waits for an expiring bundle. */
    CompletableFuture<?> offerPending(CommittedPolicy tree, NetworkState record, NetworkKeys keys, boolean isRequired) {
        offerCurrent(tree, record, keys);
        BundlePublisher.Offer offer = findOffer(tree, false);
        if (offer == null || !States.isSealed(record)) {
            return CompletableFuture.completedFuture(null);
        }
        if (!isRequired) {
            return offer.whenSent().completeOnTimeout(null, SEND_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
        return offer.whenSettled()
                .orTimeout(STORE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionallyCompose(
                        timeout -> CompletableFuture.failedFuture(
                                new IOException(
                                        "no relay has stored the new epoch's sealed answers in "
                                                + STORE_TIMEOUT_MILLIS / 1000
                                                + " s, and verifiers would lose the present ones; the relays may be down, or limit this network after many epochs. Try again later, or use --force")));
    }

    int countStoringRelays(@Nullable CommittedPolicy tree) {
        BundlePublisher.Offer offer = findOffer(tree, false);
        return offer == null ? 0 : offer.getStoredRelayCount();
    }

    private BundlePublisher.@Nullable Offer findOffer(@Nullable CommittedPolicy tree, boolean isExpiring) {
        for (Entry entry : entries) {
            if (entry.tree == tree && entry.isExpiring == isExpiring) {
                return entry.offer;
            }
        }
        return null;
    }

    void withdrawOthers(@Nullable CommittedPolicy current, @Nullable CommittedPolicy pending) {
        withdrawOffers(entry -> entry.tree != current && entry.tree != pending);
    }

    private void withdrawOffers(Predicate<Entry> isObsolete) {
        entries.removeIf(entry -> {
            boolean isWithdrawn = isObsolete.test(entry);
            if (isWithdrawn) {
                entry.offer.withdraw();
            }
            return isWithdrawn;
        });
    }
}
