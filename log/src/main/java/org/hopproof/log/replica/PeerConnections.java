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
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One outbound connection to each other replica, closed with the transport. Thread-safe. */
final class PeerConnections {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnections.class);
    private static final long STEP_TIMEOUT_SECONDS = 30;

    private final Transport transport;
    private final Identity identity;
    private final Map<HostRecord, RpcClient> connections = new ConcurrentHashMap<>();

    PeerConnections(Transport transport, Identity identity) {
        this.transport = transport;
        this.identity = identity;
    }

    RpcClient getConnection(HostRecord replica) {
        return connections.computeIfAbsent(replica, ignored -> new RpcClient(transport, identity, replica, null));
    }

    CompletableFuture<ReplicaStatus> readStatus(HostRecord replica) {
        return ReplicaStatus.fetchFrom(getConnection(replica));
    }

    /** Blocks until each of {@code replicas} has responded or failed, and returns the responses in that order. */
    Map<HostRecord, ReplicaStatus> readStatuses(Collection<HostRecord> replicas) {
        Map<HostRecord, CompletableFuture<ReplicaStatus>> pending = new LinkedHashMap<>();
        replicas.forEach(replica -> pending.computeIfAbsent(replica, this::readStatus));
        Map<HostRecord, ReplicaStatus> statuses = new LinkedHashMap<>();
        pending.forEach((replica, status) -> statuses.compute(replica, (key, absent) -> awaitResult(status)));
        return statuses;
    }

    CompletableFuture<List<Block>> readBlocks(HostRecord replica, long height) {
        return getConnection(replica)
                .call(
                        Method.READ_BLOCKS,
                        Binary.encode(output -> output.writeLong(height)),
                        input -> Binary.readList(input, Block::readFrom));
    }

    /** Blocks until {@code step} is done. Returns null if it fails or exceeds {@link #STEP_TIMEOUT_SECONDS}. */
    static <T> @Nullable T awaitResult(CompletableFuture<T> step) {
        return step.copy()
                .orTimeout(STEP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(failure -> {
                    LOGGER.debug("a request to a replica failed: {}", failure.toString());
                    return null;
                })
                .join();
    }
}
