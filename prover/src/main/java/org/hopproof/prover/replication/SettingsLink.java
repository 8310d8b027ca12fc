package org.hopproof.prover.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Binary;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.replication.SharedSettings.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges {@link SharedSettings} with one partner, in calls of their own: a host of version 0.2.0 refuses these and still
 * takes all others. Confined to the replicator's thread.
 */
final class SettingsLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(SettingsLink.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each response has the partner's clock, which may drift or be stepped. */
    private static final long CLOCK_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Partner partner;
    private final RpcClient client;
    private final Executor thread;
    private long nextCallNanos = System.nanoTime();
    private long lastFetchNanos = System.nanoTime() - CLOCK_INTERVAL_NANOS;
    private int restartCount;
    private boolean isCalling;
    private boolean hasFailed;

    SettingsLink(Partner partner, RpcClient client, Executor thread) {
        this.partner = partner;
        this.client = client;
        this.thread = thread;
    }

    /** The partner may have come back with an old disk, so it gets everything again. */
    void handleRestart() {
        restartCount++;
        partner.settingsRevisions.clear();
    }

    void callIfDue(SharedSettings settings) {
        if (isCalling || !partner.isUp() || System.nanoTime() - nextCallNanos < 0) {
            return;
        }
        Map<Integer, Snapshot> snapshots = settings.findUnconfirmed(partner);
        if (snapshots.isEmpty()) {
            fetchIfDue(settings);
            return;
        }
        int restartCountAtCall = restartCount;
        isCalling = true;
        exchangeSettings(settings, snapshots)
                .whenCompleteAsync(
                        (unused, failure) -> {
                            isCalling = false;
                            if (failure != null) {
                                handleFailure(failure);
                            } else if (restartCount == restartCountAtCall) {
                                hasFailed = false;
                                snapshots.forEach(
                                        (asn, snapshot) -> partner.settingsRevisions.put(asn, snapshot.revision()));
                            }
                        },
                        thread);
    }

    private void fetchIfDue(SharedSettings settings) {
        long elapsedNanos = System.nanoTime() - lastFetchNanos;
        if (partner.hasCurrentFormat()
                && (elapsedNanos >= CLOCK_INTERVAL_NANOS
                        || (elapsedNanos >= RETRY_DELAY_NANOS && settings.isAnyBehind(partner.sharedAsns)))) {
            lastFetchNanos = System.nanoTime();
            fetchSettings(settings);
        }
    }

    /** Completes once the partner's settings are merged. May be called on any thread. */
    CompletableFuture<Void> fetchSettings(SharedSettings settings) {
        return exchangeSettings(settings, Map.of());
    }

    private CompletableFuture<Void> exchangeSettings(SharedSettings settings, Map<Integer, Snapshot> snapshots) {
        return client.call(
                        HostMethod.MERGE_SETTINGS,
                        settings.encodeMessage(snapshots, partner),
                        response -> Binary.readFixed(response, response.readableBytes()))
                .thenAcceptAsync(
                        response -> {
                            try {
                                settings.mergeFetched(
                                        response, partner.getHost().fingerprint(), partner.sharedAsns);
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        },
                        thread);
    }

    private void handleFailure(Throwable failure) {
        nextCallNanos = System.nanoTime() + RETRY_DELAY_NANOS;
        if (!hasFailed) {
            LOGGER.warn(
                    "the enforcement settings are not replicated to the host at {}, which must run version 0.3.0 or later: {}",
                    partner.getHost().address(),
                    RpcException.from(failure).getMessage());
        }
        hasFailed = true;
    }
}
