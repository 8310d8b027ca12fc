package org.hopproof.log.replica;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.log.wire.Method;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, puts the proposals that are waiting into one entry, and so into one block. An idle log adds no delay.
 * Thread-safe; its state is confined to its own thread.
 *
 * <p>Each block costs every replica a copy of the directory's columns. The interval between entries therefore grows
 * with the directory, which keeps that cost a constant share of the Raft thread's time at any rate of commands.
 */
final class GroupCommitter implements AutoCloseable {
    /** What one relay may spend on passing blocks to its hosts: under half of the 4.7 Gbit/s that it is sized for. */
    static final long RELAY_BYTES_PER_SECOND = 256L << 20;

    /** 10 ms at 100,000 ASNs. */
    private static final long INTERVAL_NANOS_PER_ASN = 100;

    /** 100 ms at 100,000 hosts. Every host receives 40 bytes and computes two hashes for each block, besides its commands. */
    private static final long INTERVAL_NANOS_PER_HOST = 1000;

    private static final long LIMITED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Several, so that a proposal does not wait a whole round trip between the replicas for the previous entry. */
    static final int MAX_UNCOMMITTED_COUNT = 4;

    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("log-committer", true));
    private final ProposalQueue queue = new ProposalQueue(System.nanoTime());
    private final Consensus consensus;
    private final DirectoryFeed feed;
    private final long relayBytesPerSecond;
    private int uncommittedCount;
    private boolean isPaused;

    GroupCommitter(Consensus consensus, DirectoryFeed feed, long relayBytesPerSecond) {
        this.relayBytesPerSecond = relayBytesPerSecond;
        this.consensus = consensus;
        this.feed = feed;
    }

    /** Returns the rate of members' commands that the relays can pass on to every host. */
    private long computePublicBytesPerSecond(Directory directory) {
        return relayBytesPerSecond * Math.max(1, directory.countSharedRelays()) / Math.max(1, directory.getHostCount());
    }

    /** Replicates {@code proposal} through the leader, wherever it is, and returns the result of each request. */
    CompletableFuture<List<LogRequest.Result>> sendProposal(Proposal proposal) {
        return consensus.isLeader()
                ? queueProposal(proposal)
                : consensus.callLeader(
                        PeerConnections.Traffic.REPLICATION,
                        Method.PROPOSE,
                        proposal.toBytes(),
                        EntryCodec::readResults);
    }

    /** Like {@link #sendProposal}, but fails unless this replica is the leader. */
    CompletableFuture<List<LogRequest.Result>> queueProposal(Proposal proposal) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            ProposalQueue.Waiting waiting = queue.addProposal(proposal, System.nanoTime());
                            replicateEntry();
                            return waiting.results;
                        },
                        thread)
                .thenCompose(Function.identity());
    }

    private void replicateEntry() {
        if (!consensus.isLeader()) {
            failProposals(queue.takeAll(), RpcException.createUnavailable("it is not the leader"));
        }
        if (isPaused || uncommittedCount >= MAX_UNCOMMITTED_COUNT || queue.isEmpty()) {
            return;
        }
        Directory directory = feed.getDirectory();
        long rate = computePublicBytesPerSecond(directory);
        List<ProposalQueue.Waiting> entry = queue.takeEntry(System.nanoTime(), rate);
        List<ProposalQueue.Waiting> expired = queue.takeExpired(System.nanoTime());
        if (!expired.isEmpty()) {
            failProposals(
                    expired,
                    new RpcException(
                            RpcException.Code.OVERLOADED,
                            "all members together exceed the log's capacity, which is " + rate
                                    + " bytes of commands per second, and this member exceeds its share"));
        }
        isPaused = true;
        thread.schedule(
                this::resumeReplication,
                entry.isEmpty() ? LIMITED_INTERVAL_NANOS : computeIntervalNanos(directory, entry),
                TimeUnit.NANOSECONDS);
        if (!entry.isEmpty()) {
            uncommittedCount++;
            consensus
                    .replicateEntry(EntryCodec.joinRequests(entry.stream()
                            .map(waiting -> waiting.proposal.requests())
                            .toList()))
                    .whenCompleteAsync((results, failure) -> completeEntry(entry, results, failure), thread);
        }
    }

    /** A full entry shows a backlog, whose rate the interval for hosts must not limit. */
    private static long computeIntervalNanos(Directory directory, List<ProposalQueue.Waiting> entry) {
        long length = entry.stream()
                .mapToLong(waiting -> waiting.proposal.requests().length)
                .sum();
        return Math.max(
                INTERVAL_NANOS_PER_ASN * directory.getSize(),
                length >= ProposalQueue.TARGET_ENTRY_LENGTH ? 0 : INTERVAL_NANOS_PER_HOST * directory.getHostCount());
    }

    private void resumeReplication() {
        isPaused = false;
        replicateEntry();
    }

    private void completeEntry(
            List<ProposalQueue.Waiting> entry, List<LogRequest.Result> results, @Nullable Throwable failure) {
        uncommittedCount--;
        replicateEntry();
        if (failure != null) {
            failProposals(entry, failure);
            return;
        }
        int start = 0;
        for (ProposalQueue.Waiting waiting : entry) {
            waiting.results.complete(results.subList(start, start + waiting.proposal.requestCount()));
            start += waiting.proposal.requestCount();
        }
    }

    private static void failProposals(List<ProposalQueue.Waiting> proposals, Throwable failure) {
        proposals.forEach(waiting -> waiting.results.completeExceptionally(failure));
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
