package org.hopproof.node.budget;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the ledger's checkpoint number to the log, so that the next start detects an older copy of the ledger. The
 * log is public, so a checkpoint follows any question that waited for the ledger, charged or not. One thread polls it.
 */
final class LedgerCheckpointer {
    static final long POLL_INTERVAL_MILLIS = 100;
    private static final long MIN_INTERVAL_MILLIS = 1000;

    /** Keeps a federation of any size under 20 checkpoints a second, each of which every mirror must fetch. */
    private static final long INTERVAL_MILLIS_PER_HOST = 50;

    private static final Logger LOGGER = LoggerFactory.getLogger(LedgerCheckpointer.class);

    private final Ledger ledger;
    private final LogMirror mirror;
    private final Fingerprint host;
    private final Function<Directory, Optional<BudgetGroup.Signer>> signerSource;
    private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);
    private long nextNanos = System.nanoTime();

    LedgerCheckpointer(
            Ledger ledger,
            LogMirror mirror,
            Fingerprint host,
            Function<Directory, Optional<BudgetGroup.Signer>> signerSource) {
        this.ledger = ledger;
        this.mirror = mirror;
        this.host = host;
        this.signerSource = signerSource;
    }

    void appendIfDue() {
        boolean isDue = ledger.isCheckpointDue() || lastAppend.isCompletedExceptionally();
        if (!isDue || !lastAppend.isDone() || System.nanoTime() - nextNanos < 0) {
            return;
        }
        Directory directory = mirror.getView().directory();
        long intervalMillis = Math.max(MIN_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_HOST * directory.getHostCount());
        nextNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(intervalMillis);
        signerSource.apply(directory).ifPresent(signer -> lastAppend = appendCheckpoint(directory, signer));
    }

    private CompletableFuture<Void> appendCheckpoint(Directory directory, BudgetGroup.Signer signer) {
        return ledger.createCheckpoint()
                .thenApplyAsync(checkpoint ->
                        Commands.checkpointLedger(directory, signer.asn(), signer.keys(), host, checkpoint))
                .thenCompose(command -> mirror.getClient().appendAll(List.of(command)))
                .whenComplete((ignored, failure) -> {
                    if (failure != null) {
                        LOGGER.debug("The ledger checkpoint failed and will be retried: {}", failure.toString());
                    }
                });
    }
}
