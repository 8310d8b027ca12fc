package org.hopproof.log.replica;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Block;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The outbound connections to the other replicas, opened on demand and closed with the transport. Thread-safe. */
final class PeerConnections {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnections.class);
    private static final long STEP_TIMEOUT_SECONDS = 30;

    /** Covers 5 MiB at 10 KB/s. A silent replica fails sooner, and so does one whose disk hangs. */
    private static final long FETCH_TIMEOUT_SECONDS = 600;

    /** Each kind has its own connection to a replica, so that none waits behind another. */
    enum Traffic {
        /** Only short requests and responses: heartbeats, votes, a few small entries, reads of the index, probes, statuses. */
        CONTROL,
        /** A leader's large entries and snapshots, and a follower's proposals. */
        REPLICATION,
        /** Reads of blocks, ciphertexts and whole logs. */
        FETCH
    }

    private record Key(HostRecord replica, Traffic traffic) {}

    private final Transport transport;
    private final Identity identity;
    private final Map<Key, RpcClient> connections = new ConcurrentHashMap<>();

    PeerConnections(Transport transport, Identity identity) {
        this.transport = transport;
        this.identity = identity;
    }

    RpcClient getConnection(HostRecord replica, Traffic traffic) {
        return connections.computeIfAbsent(
                new Key(replica, traffic), ignored -> new RpcClient(transport, identity, replica, null));
    }

    CompletableFuture<ReplicaStatus> readStatus(HostRecord replica) {
        return ReplicaStatus.fetchFrom(getConnection(replica, Traffic.CONTROL));
    }

    /** Blocks until each of {@code replicas} has responded or failed, and returns the responses in that order. */
    Map<HostRecord, ReplicaStatus> readStatuses(Collection<HostRecord> replicas) {
        Map<HostRecord, CompletableFuture<ReplicaStatus>> pending = new LinkedHashMap<>();
        replicas.forEach(replica -> pending.computeIfAbsent(replica, this::readStatus));
        Map<HostRecord, ReplicaStatus> statuses = new LinkedHashMap<>();
        pending.forEach((replica, status) -> statuses.compute(replica, (key, absent) -> awaitResult(status)));
        return statuses;
    }

    /** Like {@link #readStatuses}, for the voters that {@code source} knows, without itself and {@code self}. */
    Map<HostRecord, ReplicaStatus> readOtherVoters(HostRecord source, Fingerprint self) {
        ReplicaStatus status = awaitResult(readStatus(source));
        return status == null
                ? Map.of()
                : readStatuses(status.voters().stream()
                        .filter(voter -> !voter.fingerprint().equals(self)
                                && !voter.fingerprint().equals(source.fingerprint()))
                        .toList());
    }

    CompletableFuture<List<Block>> readBlocks(HostRecord replica, long height) {
        return getConnection(replica, Traffic.FETCH)
                .call(
                        Method.READ_BLOCKS,
                        Binary.encode(output -> output.writeLong(height)),
                        input -> Binary.readList(input, Block::readFrom));
    }

    /** Blocks until {@code step} is done. Returns null if it fails or exceeds {@link #STEP_TIMEOUT_SECONDS}. */
    static <T> @Nullable T awaitResult(CompletableFuture<T> step) {
        return awaitResult(step, STEP_TIMEOUT_SECONDS);
    }

    /** Like {@link #awaitResult}, for a response of megabytes, which a shorter timeout would discard without end. */
    static <T> @Nullable T awaitFetch(CompletableFuture<T> fetch) {
        return awaitResult(fetch, FETCH_TIMEOUT_SECONDS);
    }

    private static <T> @Nullable T awaitResult(CompletableFuture<T> step, long timeoutSeconds) {
        return step.copy()
                .orTimeout(timeoutSeconds, TimeUnit.SECONDS)
                .exceptionally(failure -> {
                    LOGGER.debug("a request to a replica failed: {}", failure.toString());
                    return null;
                })
                .join();
    }
}
