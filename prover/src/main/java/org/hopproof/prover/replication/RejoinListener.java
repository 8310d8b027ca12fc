package org.hopproof.prover.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.net.rpc.RpcServer;
import org.hopproof.prover.replication.Messages.Request;
import org.hopproof.prover.replication.Messages.Response;
import org.hopproof.prover.store.StoredNetwork.Format;

/**
 * Finds the partners that were added while a host without a store was away. The log has their keys but not their
 * addresses, so the host waits for their copies, which list those. It confirms no copy. Thread-safe.
 */
final class RejoinListener implements AutoCloseable {
    private final Fingerprint host;
    private final LogClient log;
    private final LogMirror mirror;
    private final Channel channel;
    private final long processId = Messages.generateProcessId();
    private final Set<HostRecord> partners = ConcurrentHashMap.newKeySet();

    /** Takes ownership of {@code log}. */
    RejoinListener(Transport transport, Address address, Identity identity, LogClient log) throws IOException {
        this.log = log;
        host = identity.getFingerprint();
        mirror = LogMirror.start(log, Clock.SYSTEM);
        try {
            channel = RpcServer.listen(
                    transport, transport.getNextEventLoop(), address, identity, HostMethod.class, Session::new);
        } catch (IOException | RuntimeException e) {
            mirror.close();
            log.close();
            throw e;
        }
    }

    /** Returns the hosts that have sent a copy. */
    Set<HostRecord> getPartners() {
        return Set.copyOf(partners);
    }

    /** Returns the networks that the log binds to this host and to another; none before the first sync. */
    Set<Integer> listSharedAsns() {
        Directory directory = mirror.getView().directory();
        return streamHostedIndexes(directory)
                .filter(index -> IntStream.range(0, Directory.SLOT_COUNT)
                                .filter(slot -> directory.getHostIndex(index, slot) >= 0)
                                .count()
                        > 1)
                .mapToObj(directory::getAsn)
                .collect(Collectors.toSet());
    }

    private IntStream streamHostedIndexes(Directory directory) {
        int hostIndex = directory.findHostIndex(host);
        return IntStream.range(0, directory.getSize()).filter(index -> directory.isHostedBy(index, hostIndex));
    }

    private final class Session implements RpcServer.Session<HostMethod> {
        private final Fingerprint client;

        Session(Fingerprint client) {
            this.client = client;
        }

        @Override
        public RpcServer.Access getAccess() {
            Directory directory = mirror.getView().directory();
            int clientIndex = directory.findHostIndex(client);
            return clientIndex >= 0
                            && streamHostedIndexes(directory)
                                    .anyMatch(index -> directory.isHostedBy(index, clientIndex))
                    ? RpcServer.Access.REPLICA
                    : RpcServer.Access.NONE;
        }

        /** A host sends copies only after a heartbeat and a read have succeeded. */
        @Override
        public CompletableFuture<ByteBuf> handleRequest(HostMethod method, byte[] payload) throws RpcException {
            if (getAccess() == RpcServer.Access.NONE) {
                throw new RpcException(RpcException.Code.DENIED, "host " + client + " is not a host of its networks");
            }
            if (method == HostMethod.READ_NETWORKS) {
                Format format = Messages.selectFormat(payload);
                return createResponse(Binary.encode(output -> Messages.writeNetworks(List.of(), output, format)));
            }
            if (method == HostMethod.REPLICATE) {
                Request request = Binary.decode(payload, Request::readFrom);
                request.networks().stream()
                        .flatMap(network -> network.secrets().hosts().stream())
                        .filter(listed -> listed.fingerprint().equals(client))
                        .forEach(partners::add);
                if (request.networks().isEmpty()) {
                    return createResponse(Binary.encode(new Response(processId, null, null)::writeTo));
                }
            }
            throw RpcException.createUnavailable("it is refilling its empty data directory");
        }

        private CompletableFuture<ByteBuf> createResponse(byte[] payload) {
            return CompletableFuture.completedFuture(Unpooled.wrappedBuffer(payload));
        }

        @Override
        public void closeSession() {}
    }

    @Override
    public void close() {
        channel.close().awaitUninterruptibly();
        mirror.close();
        log.close();
    }
}
