package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.log.wire.SyncRequest;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ClientServiceTest {
    private static final int ASN = 64500;

    private final NetworkKeys keys = NetworkKeys.generate();
    private final Identity identity = Identity.generate();
    private final HostRecord host = new HostRecord(new Address("127.0.0.1", 1), identity.getFingerprint());
    private final Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
    private TestGroup group;
    private Directory directory;

    @BeforeEach
    void admitMember(@TempDir Path root) throws IOException {
        group = new TestGroup(root, 3);
        group.getOperator()
                .appendAll(Commands.admit(
                        Directory.createEmpty(group.federation),
                        group.federationKey,
                        List.of(keys.createAdmission(ASN))))
                .join();
        directory = group.getOperator().sync().join();
    }

    @AfterEach
    void stopGroup() {
        transport.close();
        group.close();
    }

    private RemoteLogClient connectHost(Map<Integer, NetworkKeys> hostedKeys) {
        return group.registerClient(
                RemoteLogClient.createForHost(group.federation, identity, hostedKeys, Environment.SYSTEM));
    }

    private RpcClient connectWithGrant(SessionGrant grant) {
        return new RpcClient(
                transport,
                identity,
                group.records.get(0),
                grant == null ? null : SessionGrant.createHello(Method.HELLO, () -> grant));
    }

    private SessionGrant createGrant() {
        return SessionGrant.sign(group.federation, ASN, keys.getSigner(), identity.getFingerprint());
    }

    private static void callReplica(RpcClient client, Method method, byte[] payload) {
        client.call(method, payload, input -> input.skipBytes(input.readableBytes()))
                .join();
    }

    @Test
    void accessFollowsAdmissionAndRevocation() {
        assertThatThrownBy(connectHost(Map.of(ASN, NetworkKeys.generate())).sync()::join)
                .hasMessageContaining("AS64500 is not admitted");
        RemoteLogClient nonMember = group.registerClient(
                RemoteLogClient.createForOperator(group.federation, SigningKey.generate(), Environment.SYSTEM));
        assertThatThrownBy(nonMember.append(group.createListing(1))::join)
                .hasMessageContaining("neither the federation's");

        RemoteLogClient member = connectHost(Map.of(1, NetworkKeys.generate(), ASN, keys));
        member.appendAll(List.of(Commands.bindHost(member.sync().join(), ASN, keys, host)))
                .join();
        RemoteLogClient bound = group.registerClient(
                RemoteLogClient.createForBoundHost(group.federation, identity, Environment.SYSTEM));
        assertThat(bound.sync().join().getHostFingerprint(0)).isEqualTo(host.fingerprint());

        group.getOperator()
                .appendAll(List.of(Commands.revoke(directory, group.federationKey, ASN)))
                .join();
        assertThatThrownBy(member.sync()::join).hasMessageContaining("is not admitted");
    }

    @Test
    void grantIsUselessWithAnotherTlsKey() {
        SessionGrant foreign = SessionGrant.sign(
                group.federation, ASN, keys.getSigner(), Identity.generate().getFingerprint());

        assertThatThrownBy(() -> callReplica(connectWithGrant(foreign), Method.STATUS, new byte[0]))
                .hasMessageContaining("another federation or key");
    }

    @Test
    void onlyReplicasMaySendReplicaRequests() {
        for (Method method : List.of(
                Method.RAFT,
                Method.PROPOSE,
                Method.READ_INDEX,
                Method.PROBE,
                Method.READ_IMAGE,
                Method.READ_CIPHERTEXTS)) {
            assertThatThrownBy(() -> callReplica(connectWithGrant(createGrant()), method, new byte[0]))
                    .hasMessageContaining("a client may not send");
            assertThatThrownBy(() -> callReplica(connectWithGrant(null), method, new byte[0]))
                    .hasMessageContaining("is not a replica's");
        }
    }

    @Test
    void memberCannotBindToAnotherHostsKey() {
        HostRecord other = new HostRecord(host.address(), Identity.generate().getFingerprint());

        HostRoute route = new HostRoute(new byte[32], new int[] {0});

        assertThat(connectHost(Map.of(ASN, keys))
                        .append(List.of(
                                Commands.bindHost(directory, ASN, keys, other),
                                Commands.addHost(directory, ASN, keys, other.fingerprint(), null),
                                Commands.setHostRoute(directory, ASN, keys, other.fingerprint(), route)))
                        .join())
                .hasSize(3)
                .containsOnly(Outcome.reject("a binding or a route must be sent by the host that it names"));
    }

    @Test
    void relayMayReadWhileItIsListedAndMayNotAppend() {
        RemoteLogClient relay = group.registerClient(
                RemoteLogClient.createForBoundHost(group.federation, identity, Environment.SYSTEM));
        assertThatThrownBy(relay.sync()::join).hasMessageContaining("nor a listed relay's");
        group.getOperator()
                .appendAll(List.of(Commands.addRelays(directory, group.federationKey, List.of(host))))
                .join();

        Directory listed = relay.sync().join();
        assertThatThrownBy(relay.append(group.createListing(1))::join).hasMessageContaining("may only read");
        group.getOperator()
                .appendAll(List.of(Commands.removeRelay(listed, group.federationKey, host.fingerprint())))
                .join();
        assertThatThrownBy(relay.sync()::join).hasMessageContaining("nor a listed relay's");
    }

    @Test
    void malformedRequestFailsAloneAndAnOversizedOneClosesTheConnection() {
        RpcClient client = connectWithGrant(createGrant());
        assertThatThrownBy(() -> callReplica(client, Method.APPEND, new byte[] {0, 0, 0, 1, 99}))
                .hasMessageContaining("unknown operation type 99");
        assertThatThrownBy(() -> callReplica(client, Method.APPEND, new byte[RpcServer.MAX_CLIENT_PAYLOAD_LENGTH + 1]))
                .hasMessageContaining("replica " + group.records.get(0).address());

        callReplica(client, Method.SYNC, new SyncRequest(directory.getHeight(), null, List.of()).toBytes());
    }

    @Test
    void connectionsOfOneMemberAreLimited() {
        List<RpcClient> clients = new ArrayList<>();
        for (int count = 0; count < ClientLimits.MAX_CONNECTION_COUNT; count++) {
            clients.add(connectWithGrant(createGrant()));
            callReplica(clients.get(count), Method.STATUS, new byte[0]);
        }
        RpcClient surplus = connectWithGrant(createGrant());
        assertThatThrownBy(() -> callReplica(surplus, Method.STATUS, new byte[0]))
                .hasMessageContaining("16 connections");

        clients.get(0).close();
        TestGroup.waitUntil(
                "the closed connection is released",
                () -> !surplus.call(Method.STATUS, new byte[0], input -> input.skipBytes(input.readableBytes()))
                        .handle((status, failure) -> failure != null)
                        .join());
    }

    @Test
    void largeAppendKeepsItsOrderAndReachesMirrorsByDeltaOrSnapshot() {
        List<Command> commands = new ArrayList<>(Commands.listAsns(
                directory,
                group.federationKey,
                IntStream.rangeClosed(100_001, 200_000).toArray()));
        for (int epoch = 1; epoch <= 1500; epoch++) {
            commands.add(Commands.commit(directory, ASN, keys, epoch, 100_001, new byte[32]));
        }
        // A batch that the client repeats after a timeout is a duplicate. A commit out of order would be rejected.
        assertThat(group.getOperator().append(commands).join())
                .hasSameSizeAs(commands)
                .allMatch(Outcome::isAccepted);

        Directory synced = connectHost(Map.of(ASN, keys)).sync(directory).join();
        assertThat(synced.getEpoch(0)).isEqualTo(1500);
        assertThat(group.getOperator().sync(synced).join()).isSameAs(synced);
        assertThat(List.of(synced, group.readFrom(0), group.readFrom(1), group.readFrom(2)))
                .map(Directory::getHead)
                .containsOnly(synced.getHead());
    }

    @Test
    void clientPassesAReplicaThatAcceptsButNeverAnswers() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            HostRecord paused = new HostRecord(new Address("127.0.0.1", silent.getLocalPort()), host.fingerprint());
            // A client starts at a random replica, so the timeout is also checked directly.
            assertThatThrownBy(group.getOperator().readStatus(paused)::join).hasMessageContaining("no response");
            Federation federation = Federation.of(group.federation.publicKey(), List.of(paused, group.records.get(0)));
            var syncs = IntStream.range(0, 8)
                    .mapToObj(index -> group.registerClient(RemoteLogClient.createForOperator(
                                    federation, group.federationKey, Environment.SYSTEM))
                            .sync())
                    .toList();

            assertThat(syncs)
                    .allSatisfy(sync -> assertThat(sync.join().getMemberCount()).isEqualTo(1));
        }
    }
}
