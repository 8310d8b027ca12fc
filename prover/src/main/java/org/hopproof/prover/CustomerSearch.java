package org.hopproof.prover;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.hopproof.log.client.LogView;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.replication.FormerHosts;
import org.hopproof.prover.store.InSyncSet;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Merges the copies of a network's other hosts into a host that is out of sync or is moving the network. No host
 * acknowledges a change after it has lost the fence, so a search that follows the takeover finds all of them.
 */
final class CustomerSearch {
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    enum Result {
        /** No search has finished under the log's fence. */
        WAITING,
        /** The copy of a host that was in sync is merged. */
        FOUND,
        NOT_FOUND
    }

    private enum Reply {
        IN_SYNC,
        OUT_OF_SYNC,
        /** The sender runs version 0.3.0 or earlier, and does not know whether a committer has excluded it. */
        WITHOUT_SET,
        FAILED
    }

    private final Prover prover;
    private final FormerHosts formerHosts;
    private int fence = -1;
    private Map<Fingerprint, CompletableFuture<Reply>> replies = Map.of();
    private boolean isRunning;
    private Set<Fingerprint> failedHosts = Set.of();
    private long endNanos;
    private Result result = Result.WAITING;
    private @Nullable LogView startView;
    private @Nullable LogView foundView;

    CustomerSearch(Prover prover, FormerHosts formerHosts) {
        this.prover = prover;
        this.formerHosts = formerHosts;
    }

    /** Returns the result of the latest search under the log's fence, and starts another if that is not recent. */
    Result pollResult(LoggedNetwork logged, Round round) {
        if (fence != logged.getFence()) {
            fence = logged.getFence();
            result = Result.WAITING;
            startSearch(round);
        } else if (!isRunning && round.nowNanos() - endNanos >= RETRY_DELAY_NANOS) {
            startSearch(round);
        }
        if (isRunning && replies.values().stream().allMatch(CompletableFuture::isDone)) {
            isRunning = false;
            endNanos = round.nowNanos();
            List<Reply> finished =
                    replies.values().stream().map(CompletableFuture::join).toList();
            failedHosts = replies.entrySet().stream()
                    .filter(entry -> entry.getValue().join() == Reply.FAILED)
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
            boolean isFound = finished.contains(Reply.IN_SYNC)
                    || (failedHosts.isEmpty()
                            && replies.entrySet().stream()
                                    .anyMatch(entry -> entry.getValue().join() == Reply.WITHOUT_SET
                                            && !mayLackChangeOfRemovedHost(entry.getKey())));
            result = isFound ? Result.FOUND : Result.NOT_FOUND;
            foundView = result == Result.FOUND ? startView : foundView;
        }
        return result;
    }

    /** Returns whether a host of the local set was removed, and may have acknowledged a change without {@code sender}. */
    private boolean mayLackChangeOfRemovedHost(Fingerprint sender) {
        StoredNetwork network = prover.getNetwork();
        InSyncSet set = network.inSyncSet();
        return (set.fence() < set.minFence() || !set.hosts().contains(sender))
                && set.hosts().stream().anyMatch(host -> network.secrets().findHostPosition(host) < 0);
    }

    /** Returns whether the latest finished search has merged the copy of every other host. */
    boolean hasAllReplies() {
        return result != Result.WAITING && failedHosts.isEmpty();
    }

    /** Returns whether the latest finished search has merged the copy of the partner {@code host}. */
    boolean hasReplyFrom(Fingerprint host) {
        return result != Result.WAITING && !failedHosts.contains(host);
    }

    /** Returns the latest view before whose sync all acknowledged changes are merged, or null. */
    @Nullable
    LogView getFoundView() {
        return foundView;
    }

    private void startSearch(Round round) {
        StoredNetwork network = prover.getNetwork();
        isRunning = true;
        startView = round.view();
        Map<Fingerprint, CompletableFuture<StoredNetwork>> copies = new HashMap<>();
        prover.getPartners()
                .forEach(partner -> copies.put(partner.getHost().fingerprint(), partner.fetchCopy(network.asn())));
        formerHosts
                .listHosts(network)
                .forEach(host -> copies.put(host.fingerprint(), formerHosts.fetchCopy(host, network.asn())));
        replies = copies.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> mergeReply(entry.getKey(), entry.getValue(), round)));
        replies.values().forEach(reply -> reply.thenRun(round.wakeUp()));
    }

    private CompletableFuture<Reply> mergeReply(
            Fingerprint sender, CompletableFuture<StoredNetwork> reply, Round round) {
        return reply.thenCompose(copy -> prover.mergeFetchedCopy(sender, copy, round)
                        .thenApply(merged -> classifyReply(sender, copy.inSyncSet())))
                .exceptionally(failure -> Reply.FAILED);
    }

    /**
     * Call it after the merge, which clears the local set if the committer issues none. The merge also follows the round
     * that started the search, and only the end of that round stores the {@code minFence} of an old disk.
     */
    private Reply classifyReply(Fingerprint sender, InSyncSet set) {
        InSyncSet localSet = prover.getNetwork().inSyncSet();
        if (set.hosts().isEmpty()) {
            return localSet.hosts().isEmpty() ? Reply.IN_SYNC : Reply.WITHOUT_SET;
        }
        return set.hosts().contains(sender) && set.fence() >= localSet.minFence() ? Reply.IN_SYNC : Reply.OUT_OF_SYNC;
    }
}
