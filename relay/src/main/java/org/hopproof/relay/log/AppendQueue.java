package org.hopproof.relay.log;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.wire.Method;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcException;

/** The sealed appends of all hosts for one replica. In a general restart they wait here, and not at the replica. Not thread-safe. */
final class AppendQueue {
    /** With a {@link ReplicaQueue}'s requests, below a replica's limit on the pending requests of a connection. */
    private static final int MAX_IN_FLIGHT_COUNT = 6;

    private static final int MAX_WAITING_COUNT = 4096;

    private record Append(byte[] payload, CompletableFuture<byte[]> sealedReply) {}

    private final LogProxy.Ports ports;
    private final HostRecord replica;
    private final Queue<Append> waiting = new ArrayDeque<>();
    private int inFlightCount;

    AppendQueue(LogProxy.Ports ports, HostRecord replica) {
        this.ports = ports;
        this.replica = replica;
    }

    CompletableFuture<byte[]> addAppend(byte[] payload) throws RpcException {
        if (waiting.size() >= MAX_WAITING_COUNT) {
            throw new RpcException(
                    RpcException.Code.OVERLOADED, "too many appends wait for replica " + replica.address());
        }
        Append append = new Append(payload, new CompletableFuture<>());
        waiting.add(append);
        sendAppends();
        return append.sealedReply;
    }

    private void sendAppends() {
        while (inFlightCount < MAX_IN_FLIGHT_COUNT && !waiting.isEmpty()) {
            Append append = waiting.remove();
            inFlightCount++;
            ports.callReplica(replica, Method.APPEND_SEALED, append.payload).whenComplete((sealedReply, failure) -> {
                inFlightCount--;
                if (failure == null) {
                    append.sealedReply.complete(sealedReply);
                } else {
                    append.sealedReply.completeExceptionally(ReplicaQueue.createRefusal(failure));
                }
                sendAppends();
            });
        }
    }
}
