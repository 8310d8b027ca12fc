package org.hopproof.lab.bench.federation;

import io.netty.channel.ChannelPipeline;
import java.util.concurrent.atomic.LongAdder;
import org.hopproof.lab.cluster.ReceivedByteCounter;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;

/** Counts the connections that a process's hosts open, and the bytes that they receive, TLS included. Thread-safe. */
final class TrafficCounter implements Transport.Interceptor {
    final LongAdder bytesFromRelays = new LongAdder();
    final LongAdder bytesFromReplicas = new LongAdder();
    final LongAdder relayConnectionCount = new LongAdder();
    final LongAdder replicaConnectionCount = new LongAdder();
    private final Federation federation;

    TrafficCounter(Federation federation) {
        this.federation = federation;
    }

    @Override
    public void interceptConnection(Address target, ChannelPipeline pipeline) {
        boolean isReplica = federation.replicas().stream()
                .anyMatch(replica -> replica.address().equals(target));
        (isReplica ? replicaConnectionCount : relayConnectionCount).increment();
        pipeline.addFirst(new ReceivedByteCounter(isReplica ? bytesFromReplicas : bytesFromRelays));
    }
}
