package org.hopproof.prover;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.budget.Budget.Overlap;
import org.hopproof.transport.BundlePublisher;
import org.jspecify.annotations.Nullable;

/** Offers the bundles of one network's current and pending trees to the relays. Confined to the committer's thread. */
final class NetworkBundles {
    /** How long a root waits for its bundle to reach a relay. */
    private static final long SEND_TIMEOUT_MILLIS = 250;

    private record Entry(
            CommittedPolicy tree,
            boolean isExpiring,
            byte[] signingKey,
            BundlePublisher.Offer offer,
            CompletableFuture<?> sent) {}

    private final List<Entry> entries = new ArrayList<>(0);
    private final Prover prover;

    NetworkBundles(Prover prover) {
        this.prover = prover;
    }

    /** Offers the bundles of the two trees under {@code keys}, and withdraws all others. */
    void updateOffers(
            @Nullable CommittedPolicy current, @Nullable CommittedPolicy pending, NetworkKeys keys, Round round) {
        entries.removeIf(entry -> {
            boolean isObsolete = (entry.tree() != current && entry.tree() != pending)
                    || (entry.isExpiring() && findOverlap(entry.tree()) == null)
                    || !Arrays.equals(entry.signingKey(), keys.getSigningKey());
            if (isObsolete) {
                entry.offer().withdraw();
            }
            return isObsolete;
        });
        addOffer(current, false, keys, round);
        // No verifier has an answer to refresh before the first epoch, so that one does not wait.
        addOffer(pending, current != null, keys, round);
        addExpiringOffer(current, keys, round);
        addExpiringOffer(pending, keys, round);
    }

    private boolean hasOffer(CommittedPolicy tree, boolean isExpiring) {
        return entries.stream().anyMatch(entry -> entry.tree() == tree && entry.isExpiring() == isExpiring);
    }

    private @Nullable Overlap findOverlap(CommittedPolicy tree) {
        return prover.getBudget().findOverlap(tree.getMetadata().bundle().tokenKey());
    }

    /** No root waits for this bundle, since relays may ignore it. */
    private void addExpiringOffer(@Nullable CommittedPolicy tree, NetworkKeys keys, Round round) {
        BundlePublisher publisher = round.publisher();
        Overlap overlap = tree == null ? null : findOverlap(tree);
        if (tree == null || publisher == null || overlap == null || hasOffer(tree, true)) {
            return;
        }
        byte[] federationKey = round.directory().getFederation().publicKey();
        BundlePublisher.Offer offer = publisher.offerBundle(
                tree.policy().asn(),
                tree.toStored().root(),
                () -> BundleBuilder.buildExpiringBundle(tree, overlap, keys, federationKey)
                        .toBytes());
        entries.add(new Entry(tree, true, keys.getSigningKey(), offer, CompletableFuture.completedFuture(null)));
    }

    private void addOffer(@Nullable CommittedPolicy tree, boolean isAwaited, NetworkKeys keys, Round round) {
        BundlePublisher publisher = round.publisher();
        if (tree == null || publisher == null || hasOffer(tree, false)) {
            return;
        }
        byte[] federationKey = round.directory().getFederation().publicKey();
        BundlePublisher.Offer offer = publisher.offerBundle(
                tree.policy().asn(),
                tree.toStored().root(),
                () -> BundleBuilder.buildBundle(tree, keys, federationKey).toBytes());
        tree.setOffer(offer);
        CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
        if (isAwaited && tree.getMetadata().bundle().isSealed()) {
            sent = offer.whenSent().copy().completeOnTimeout(null, SEND_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            sent.thenRun(round.wakeUp());
        }
        entries.add(new Entry(tree, false, keys.getSigningKey(), offer, sent));
    }

    boolean isSending() {
        return entries.stream().anyMatch(entry -> !entry.sent().isDone());
    }

    void withdrawOffers() {
        entries.forEach(entry -> entry.offer().withdraw());
        entries.clear();
    }
}
