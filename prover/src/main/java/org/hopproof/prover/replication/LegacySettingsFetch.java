package org.hopproof.prover.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.net.rpc.RpcServer;
import org.hopproof.prover.replication.Messages.Request;
import org.hopproof.prover.replication.Messages.Response;
import org.hopproof.prover.replication.SharedSettings.Snapshot;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.StoredNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the {@link SharedSettings} of a host of version 0.3.0 for a move. That version has no call that returns them,
 * but sends them to a listed host that has restarted, at the listed address.
 */
final class LegacySettingsFetch {
    private static final Logger LOGGER = LoggerFactory.getLogger(LegacySettingsFetch.class);

    private final RpcClient client;
    private final Identity identity;
    private final Fingerprint partner;
    private final long processId = Messages.generateProcessId();
    private final CompletableFuture<byte[]> message = new CompletableFuture<>();

    private LegacySettingsFetch(RpcClient client, Identity identity) {
        this.client = client;
        this.identity = identity;
        partner = client.getReplica().fingerprint();
    }

    /**
     * Merges the settings of {@code networks} from the host of {@code client}. Returns false if they do not arrive. It blocks.
     *
     * @param networks each lists {@code identity}
     * @param isMoved whether the log has replaced the secrets of {@code networks}, which permits {@link #redirectHost}
     * @param confirmedAsns receives the result of {@link SharedSettings#mergeKeepingLoss}
     */
    static boolean fetchSettings(
            RpcClient client,
            Identity identity,
            List<StoredNetwork> networks,
            boolean isMoved,
            SharedSettings settings,
            Set<Integer> confirmedAsns)
            throws IOException, InterruptedException {
        LegacySettingsFetch fetch = new LegacySettingsFetch(client, identity);
        Set<Integer> asns = networks.stream().map(StoredNetwork::asn).collect(Collectors.toSet());
        NetworkSecrets secrets = networks.get(0).secrets();
        Address address = secrets.hosts()
                .get(secrets.findHostPosition(identity.getFingerprint()))
                .address();
        // The host sends only networks with entries, and a marker of generation 0 says nothing.
        Snapshot marker = new Snapshot(0, 0, Generations.createMarker(identity.getFingerprint(), 0));
        Map<Integer, Snapshot> markers = asns.stream().collect(Collectors.toMap(asn -> asn, asn -> marker));
        byte[] received;
        try (Transport transport = new Transport("legacy-settings", 1, Transport.Interceptor.NONE)) {
            MoveFile.waitForResponse(
                    client.call(HostMethod.MERGE_SETTINGS, SharedSettings.encodeNetworks(markers), response -> true));
            if (isMoved) {
                address = fetch.listenOnLocalAddress(transport, address.port());
                fetch.redirectHost(address, asns);
            } else {
                fetch.listenOn(transport, address);
            }
            received = MoveFile.waitForResponse(fetch.message);
        } catch (IOException | ExecutionException e) {
            LOGGER.warn(
                    "the host at {} runs version 0.3.0, and has not sent its enforcement settings to {}: {}{}",
                    client.getReplica().address(),
                    address,
                    RpcException.from(e).getMessage(),
                    isMoved ? "" : "; retrying after the move");
            return false;
        }
        confirmedAsns.addAll(settings.mergeKeepingLoss(received, fetch.partner, asns));
        return true;
    }

    private Address listenOn(Transport transport, Address address) throws IOException {
        Channel channel = RpcServer.listen(
                transport, transport.getNextEventLoop(), address, identity, HostMethod.class, this::openSession);
        return Address.of((InetSocketAddress) channel.localAddress());
    }

    /** Listens on the address from which this machine reaches the host. A firewall most likely opens {@code listedPort}. */
    private Address listenOnLocalAddress(Transport transport, int listedPort) throws IOException {
        try (DatagramSocket socket = new DatagramSocket()) {
            // That only selects a route, and sends nothing.
            socket.connect(client.getReplica().address().resolve());
            String localHost = socket.getLocalAddress().getHostAddress();
            try {
                return listenOn(transport, new Address(localHost, listedPort));
            } catch (IOException e) {
                // The replaced host still runs on this machine.
                return listenOn(transport, new Address(localHost, 0));
            }
        }
    }

    /**
     * Makes the host dial {@code address} for the replaced key. A host whose secrets are outdated adopts any copy with a
     * higher sequence number. This one is its own, with the same count of changes, so it stays outdated and learns nothing.
     */
    private void redirectHost(Address address, Set<Integer> asns) throws ExecutionException, InterruptedException {
        List<StoredNetwork> copies = MoveFile.readNetworks(client).stream()
                .filter(copy -> asns.contains(copy.asn()))
                .map(copy -> copy.withSecrets(replaceAddress(copy.secrets(), address), null))
                .toList();
        // This height makes the host sync with the log before it merges.
        Request request = new Request(processId, Long.MAX_VALUE, false, null, copies);
        MoveFile.waitForResponse(client.call(
                HostMethod.REPLICATE,
                Binary.encode(output -> request.writeTo(output, StoredNetwork.Format.RELEASE_0_3)),
                Response::readFrom));
    }

    private NetworkSecrets replaceAddress(NetworkSecrets secrets, Address address) {
        HostRecord redirected = new HostRecord(address, identity.getFingerprint());
        NetworkSecrets.Version version = secrets.version();
        return secrets.withHosts(secrets.hosts().stream()
                        .map(host -> host.fingerprint().equals(redirected.fingerprint()) ? redirected : host)
                        .toList())
                .withVersion(new NetworkSecrets.Version(
                        version.sequence() + 1, version.requestMillis(), version.requestIds()));
    }

    private RpcServer.Session<HostMethod> openSession(Fingerprint caller) {
        return new RpcServer.Session<HostMethod>() {
            @Override
            public RpcServer.Access getAccess() {
                return caller.equals(partner) ? RpcServer.Access.REPLICA : RpcServer.Access.NONE;
            }

            /** Only a heartbeat succeeds, because any other response would confirm that something is saved. */
            @Override
            public CompletableFuture<ByteBuf> handleRequest(HostMethod method, byte[] payload) throws RpcException {
                if (caller.equals(partner) && method == HostMethod.MERGE_SETTINGS) {
                    message.complete(payload);
                } else if (caller.equals(partner) && method == HostMethod.REPLICATE) {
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
