package org.hopproof.prover;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.replication.PartnerTable;
import org.hopproof.prover.replication.Replicator;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what the log does not show, customers and enforcement settings, from the other hosts after this one has been
 * away. A start and a long pause both show as a gap between the mirror's syncs. Thread-safe; never blocks.
 */
final class PartnerCatchUp {
    /** Leaves the other hosts time to send a change that a shorter pause has missed before it is 30 s old. */
    private static final long MAX_GAP_MILLIS = LogView.USABLE_MILLIS;

    private final LogMirror mirror;
    private final PartnerTable partnerTable;
    private final SettingsCoordinator settings;
    private final Replicator.Local local;

    /** The latest view that no gap separates from the last fetch; null before the first. */
    private volatile @Nullable LogView continuousView;

    private volatile CompletableFuture<Void> fetch = CompletableFuture.completedFuture(null);

    PartnerCatchUp(LogMirror mirror, PartnerTable partnerTable, SettingsCoordinator settings, Replicator.Local local) {
        this.mirror = mirror;
        this.partnerTable = partnerTable;
        this.settings = settings;
        this.local = local;
    }

    /** Returns whether every other host has been asked since the last gap before {@code view}. */
    boolean isCaughtUp(LogView view) {
        LogView last = continuousView;
        return last != null
                && view.syncSendWallMillis() - last.syncSendWallMillis() < MAX_GAP_MILLIS
                && view.syncSendMonotonicNanos() - last.syncSendMonotonicNanos()
                        < TimeUnit.MILLISECONDS.toNanos(MAX_GAP_MILLIS);
    }

    /** Completes when the fetch that the last sync has started ends, whatever its result. */
    CompletableFuture<Void> whenIdle() {
        return fetch.copy();
    }

    /** Call it after each sync, and when a host has failed or recovered. */
    void advance() {
        LogView view;
        List<Partner> partners;
        synchronized (this) {
            view = mirror.getView();
            if (!fetch.isDone() || !view.isSynced()) {
                return;
            }
            partners = partnerTable.getPartners();
            if (partners.isEmpty() || isCaughtUp(view)) {
                continuousView = view;
                return;
            }
            // Until its first call has ended, a host has no connection to fetch from.
            if (!partners.stream().allMatch(partner -> partner.isUp() || partner.isDown())) {
                return;
            }
            fetch = new CompletableFuture<>();
        }
        CompletableFuture.allOf(partners.stream().map(this::fetchState).toArray(CompletableFuture<?>[]::new))
                .whenComplete((unused, failure) -> finishFetch(failure == null ? view : null));
    }

    /** Fails only if a copy that has arrived cannot be merged. A merge needs a directory that is as new as the copy. */
    private CompletableFuture<?> fetchState(Partner partner) {
        CompletableFuture<?> networks = partner.fetchCopies()
                .exceptionally(failure -> List.of())
                .thenCompose(copies -> copies.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : mirror.syncNow()
                                .thenCompose(view ->
                                        local.mergeCopies(partner.getHost().fingerprint(), copies)));
        return CompletableFuture.allOf(networks, settings.fetchSettings(partner));
    }

    private void finishFetch(@Nullable LogView fetchedView) {
        continuousView = fetchedView;
        fetch.complete(null);
        if (fetchedView != null) {
            local.handleProgress();
        }
    }
}
