package org.hopproof.log.replica;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes reads of the local state linearizable. One round is in flight at a time: it asks the leader for its
 * confirmed index and waits until this replica has applied that. All readers that arrive during a round share the
 * next one, so the leader's load does not grow with the number of hosts. Thread-safe.
 */
final class ReadBarrier {
    /** After this a reader is better served by another replica. */
    private static final long FOLLOWER_TIMEOUT_MILLIS = 2000;

    /** No replica can be faster than the leader, whose rounds fail by themselves when it loses its majority. */
    private static final long LEADER_TIMEOUT_MILLIS = 10_000;

    private final Consensus consensus;
    private final DirectoryFeed feed;
    private final Executor executor;
    private @Nullable CompletableFuture<Void> nextRound;
    private boolean isRunning;

    ReadBarrier(Consensus consensus, DirectoryFeed feed, Executor executor) {
        this.consensus = consensus;
        this.feed = feed;
        this.executor = executor;
    }

    /** Completes on the executor when the feed holds everything acknowledged before this call. */
    synchronized CompletableFuture<Void> waitUntilCurrent() {
        CompletableFuture<Void> round = nextRound == null ? new CompletableFuture<>() : nextRound;
        nextRound = round;
        if (!isRunning) {
            startNextRound();
        }
        return round;
    }

    private synchronized void startNextRound() {
        CompletableFuture<Void> round = nextRound;
        nextRound = null;
        isRunning = round != null;
        if (round == null) {
            return;
        }
        consensus
                .readLeaderIndex()
                .thenCompose(feed::waitForIndex)
                .orTimeout(
                        consensus.isLeader() ? LEADER_TIMEOUT_MILLIS : FOLLOWER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .whenCompleteAsync(
                        (ignored, failure) -> {
                            startNextRound();
                            if (failure == null) {
                                round.complete(null);
                            } else {
                                round.completeExceptionally(failure);
                            }
                        },
                        executor);
    }
}
