package org.hopproof.log.replica;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.log.wire.RpcClient;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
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
        return getConnection(replica).call(Method.STATUS, new byte[0], ReplicaStatus::readFrom);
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
