package org.hopproof.prover.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.RpcClient;
import org.hopproof.log.wire.RpcException;
import org.hopproof.log.wire.RpcServer;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.prover.replication.Messages.Request;
import org.hopproof.prover.replication.Messages.Response;
import org.hopproof.prover.replication.SharedSettings.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the {@link SharedSettings} of a host of version 0.3.0 before a move. That version has no call that returns them,
 * but sends them to a listed host that has restarted, at the listed address.
 */
final class LegacySettingsFetch {
    private static final Logger LOGGER = LoggerFactory.getLogger(LegacySettingsFetch.class);
    private static final long TIMEOUT_SECONDS = 10;

    private final Fingerprint partner;
    private final long processId = Messages.generateProcessId();
    private final CompletableFuture<byte[]> message = new CompletableFuture<>();

    private LegacySettingsFetch(Fingerprint partner) {
        this.partner = partner;
    }

    /**
     * Merges the settings of {@code asns} from the host of {@code client}, or marks them as lost. It blocks.
     *
     * @param replacedHost the listed host that has {@code identity}
     */
    static void fetchSettings(
            RpcClient client, Identity identity, HostRecord replacedHost, Set<Integer> asns, SharedSettings settings)
            throws IOException, InterruptedException {
        LegacySettingsFetch fetch = new LegacySettingsFetch(client.getReplica().fingerprint());
        // The host sends only networks with entries, and a marker of generation 0 says nothing.
        Snapshot marker = new Snapshot(0, 0, Generations.createMarker(replacedHost.fingerprint(), 0));
        Map<Integer, Snapshot> markers = asns.stream().collect(Collectors.toMap(asn -> asn, asn -> marker));
        byte[] received;
        try (Transport transport = new Transport("legacy-settings", 1, Transport.Interceptor.NONE)) {
            client.call(Method.MERGE_SETTINGS, SharedSettings.encodeNetworks(markers), response -> true)
                    .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .get();
            RpcServer.listen(
                    transport, transport.getNextEventLoop(), replacedHost.address(), identity, fetch::openSession);
            received =
                    fetch.message.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).get();
        } catch (IOException | ExecutionException e) {
            LOGGER.warn(
                    "the host at {} runs version 0.3.0, which sends its enforcement settings only to {}: {}",
                    client.getReplica().address(),
                    replacedHost.address(),
                    RpcException.from(e).getMessage());
            settings.markLost(asns);
            return;
        }
        settings.mergeFetched(received, fetch.partner, asns);
    }

    private RpcServer.Session openSession(Fingerprint client) {
        return new RpcServer.Session() {
            @Override
            public RpcServer.Access getAccess() {
                return client.equals(partner) ? RpcServer.Access.REPLICA : RpcServer.Access.NONE;
            }

            /** Only a heartbeat succeeds, because any other response would confirm that something is saved. */
            @Override
            public CompletableFuture<ByteBuf> handleRequest(Method method, byte[] payload) throws RpcException {
                if (client.equals(partner) && method == Method.MERGE_SETTINGS) {
                    message.complete(payload);
                } else if (client.equals(partner) && method == Method.REPLICATE) {
                    Request request = Binary.decode(payload, Request::readFrom);
                    if (request.networks().isEmpty() && request.ledger() == null) {
                        return CompletableFuture.completedFuture(
                                Unpooled.wrappedBuffer(Binary.encode(new Response(processId, null, null)::writeTo)));
                    }
                }
                throw RpcException.createUnavailable("the host is being replaced");
            }

            @Override
            public void closeSession() {}
        };
    }
}
