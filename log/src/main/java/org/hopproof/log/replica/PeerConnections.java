package org.hopproof.log.replica;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.wire.RpcClient;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;

/** One outbound connection to each other replica, closed with the transport. Thread-safe. */
final class PeerConnections {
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
}
