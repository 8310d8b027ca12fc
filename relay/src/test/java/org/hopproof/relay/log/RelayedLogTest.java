package org.hopproof.relay.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.log.client.ForkException;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.log.replica.ForcedRecovery;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.log.wire.SyncRequest;
import org.hopproof.log.wire.SyncResponse;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Polling;
import org.hopproof.net.TestAddresses;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.relay.RelayConfig;
import org.hopproof.relay.RelayDaemon;
import org.hopproof.relay.RelaySupervisor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real replica, relay and log client on loopback. */
class RelayedLogTest {
    private static final int ASN = 1;

    private final SigningKey federationKey = SigningKey.generate();
    private final NetworkKeys keys = NetworkKeys.generate();
    private Identity hostIdentity = Identity.generate();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Set<Channel> directChannels = ConcurrentHashMap.newKeySet();
    private final AtomicInteger relayConnectionCount = new AtomicInteger();
    private final AtomicLong bytesFromRelay = new AtomicLong();
    private volatile boolean isLogReachable = true;

    @TempDir
    private Path root;

    private Federation federation;
    private ReplicaConfig replicaConfig;
    private Environment replicaEnvironment = Environment.SYSTEM;
    private LogReplica replica;
    private RemoteLogClient operator;
    private HostRecord relayRecord;
    private RelaySupervisor relay;

    private <T extends AutoCloseable> T registerResource(T resource) {
        resources.push(resource);
        return resource;
    }

    @BeforeEach
    void startFederation() throws IOException {
        Identity replicaIdentity = Identity.generate();
        replicaConfig = new ReplicaConfig(
                TestAddresses.reserveAddress(),
                root.resolve("federation.toml"),
                root.resolve("replica.pem"),
                root.resolve("data"));
        replicaIdentity.save(replicaConfig.identityFile());
        federation = Federation.of(
                federationKey.getPublicKey(),
                List.of(new HostRecord(replicaConfig.listen(), replicaIdentity.getFingerprint())));
        federation.save(replicaConfig.federationFile());
        LogReplica.bootstrap(replicaConfig);
        startReplica();
        operator = registerResource(RemoteLogClient.createForOperator(federation, federationKey, Environment.SYSTEM));

        Identity relayIdentity = Identity.generate();
        relayIdentity.save(root.resolve("relay.pem"));
        relayRecord = new HostRecord(TestAddresses.reserveAddress(), relayIdentity.getFingerprint());
        appendCommands(Commands.admit(readDirectory(), federationKey, List.of(keys.createAdmission(ASN))));
        appendCommands(List.of(Commands.addRelays(readDirectory(), federationKey, List.of(relayRecord))));
        appendCommands(List.of(Commands.addHost(readDirectory(), ASN, keys, hostIdentity.getFingerprint(), null)));
        appendCommands(List.of(Commands.setHostRoute(
                readDirectory(), ASN, keys, hostIdentity.getFingerprint(), new HostRoute(new byte[32], new int[] {0
                }))));

        RelayConfig config = new RelayConfig();
        config.listen = relayRecord.address();
        config.warmUpSeconds = 0;
        config.save(root.resolve("relay.toml"));
        relay = registerResource(RelaySupervisor.start(
                () -> RelayDaemon.start(RelayConfig.load(root.resolve("relay.toml")), Environment.SYSTEM)));
        Polling.waitUntil(
                "the relay has synced",
                Duration.ofSeconds(60),
                relay.getDaemon().getRelay()::isListed,
                Boolean::booleanValue);
    }

    private void startReplica() throws IOException {
        replica = LogReplica.start(replicaConfig, replicaEnvironment, root.resolve("run"));
        Polling.waitUntil("the replica is ready", Duration.ofSeconds(60), replica::isReady, Boolean::booleanValue);
    }

    @AfterEach
    void stopFederation() throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
        replica.close();
    }

    private Directory readDirectory() {
        return operator.sync().join();
    }

    private void appendCommands(List<Command> commands) {
        operator.appendAll(commands).join();
    }

    private void listAsns(int first, int count) {
        appendCommands(Commands.listAsns(
                readDirectory(),
                federationKey,
                IntStream.range(first, first + count).toArray()));
    }

    private RemoteLogClient connectHost() {
        Environment environment = new Environment(Clock.SYSTEM, (target, pipeline) -> {
            Channel channel = pipeline.channel();
            if (target.equals(relayRecord.address())) {
                relayConnectionCount.incrementAndGet();
                pipeline.addFirst(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object message) {
                        bytesFromRelay.addAndGet(((ByteBuf) message).readableBytes());
                        context.fireChannelRead(message);
                    }
                });
            } else if (isLogReachable) {
                directChannels.add(channel);
                channel.closeFuture().addListener(closed -> directChannels.remove(channel));
            } else {
                channel.close();
            }
        });
        return registerResource(
                RemoteLogClient.createForHost(federation, hostIdentity, Map.of(ASN, keys), environment));
    }

    private void cutPathToLog() {
        isLogReachable = false;
        new ArrayList<>(directChannels).forEach(channel -> channel.close().awaitUninterruptibly());
    }

    /** A single poll may time out on a loaded machine. */
    private void assertPollReturnsCurrentDirectory(RemoteLogClient host, Directory known) {
        Directory polled = Polling.waitUntil(
                "a poll succeeds",
                Duration.ofSeconds(90),
                () -> host.poll(known).exceptionally(failure -> known).join(),
                directory -> directory.getHeight() > known.getHeight());
        assertThat(Binary.encode(polled::writeTo)).isEqualTo(Binary.encode(readDirectory()::writeTo));
    }

    @Test
    void hostWithoutAPathToTheLogGetsPagesOfBlocksAndFollowsARestartedReplica() throws IOException {
        RemoteLogClient host = connectHost();
        Directory known = host.poll(Directory.createEmpty(federation)).join();
        cutPathToLog();
        for (int first = 10; first < 3 * RelayMethod.PAGE_LENGTH / Integer.BYTES; first += 50_000) {
            listAsns(first, 50_000);
        }
        assertPollReturnsCurrentDirectory(host, known);

        replica.close();
        startReplica();
        assertPollReturnsCurrentDirectory(host, known);
    }

    @Test
    void hostWithoutAPathToTheLogGetsASnapshotFromItsRelay() {
        RemoteLogClient host = connectHost();
        Directory known = host.poll(Directory.createEmpty(federation)).join();
        cutPathToLog();
        // The blocks of one network's epochs outgrow its snapshot.
        for (int epoch = 1; epoch <= 20; epoch++) {
            appendCommands(List.of(Commands.commit(known, ASN, keys, epoch, 1, new byte[32])));
        }
        assertPollReturnsCurrentDirectory(host, known);

        isLogReachable = true;
        assertPollReturnsCurrentDirectory(connectHost(), Directory.createEmpty(federation));
        assertThat(relayConnectionCount).hasValueGreaterThan(1);
    }

    @Test
    void changedRegisterNeedsTheDirectPathWhichClosesWhenIdle() {
        RemoteLogClient host = connectHost();
        Directory known = host.poll(Directory.createEmpty(federation)).join();
        Writers writers = Writers.of(hostIdentity.getFingerprint());
        SessionGrant grant = SessionGrant.sign(federation, ASN, keys.getSigner(), hostIdentity.getFingerprint());
        Transaction first = new Transaction(ASN, null, writers, new byte[] {1}, List.of(), grant);
        Transaction second = new Transaction(ASN, first.computeHash(), writers, new byte[] {2}, List.of(), null);
        assertThat(host.submit(first).join().isAccepted()).isTrue();
        List<RegisterQuery> queries = List.of(new RegisterQuery(ASN, first.computeHash()));
        Polling.waitUntil(
                "the direct connection closes between polls",
                Duration.ofSeconds(90),
                () -> host.poll(known, queries)
                        .handle((sync, failure) -> directChannels.isEmpty())
                        .join(),
                Boolean::booleanValue);

        assertThat(host.submit(second).join().isAccepted()).isTrue();
        assertThat(host.poll(known, queries).join().changes().get(ASN))
                .isInstanceOfSatisfying(
                        RegisterRead.Present.class,
                        present -> assertThat(present.ciphertext()).containsExactly(2));
        cutPathToLog();
        assertThat(host.poll(known, queries)).failsWithin(Duration.ofSeconds(90));
    }

    @Test
    void afterARollbackTheHostLearnsOfTheForkThroughItsRelayWhichRestarts() throws IOException {
        replica.close();
        FileTrees.copySecret(replicaConfig.dataDirectory(), root.resolve("backup"));
        startReplica();
        listAsns(10, 1);
        RemoteLogClient host = connectHost();
        Directory lost = host.poll(Directory.createEmpty(federation)).join();
        RelayDaemon first = relay.getDaemon();
        Polling.waitUntil(() -> first.getMirror().getView().directory().getHeight() == lost.getHeight());
        cutPathToLog();

        replica.close();
        FileTrees.delete(replicaConfig.dataDirectory());
        FileTrees.copySecret(root.resolve("backup"), replicaConfig.dataDirectory());
        ForcedRecovery.forceRecovery(replicaConfig, federationKey);
        startReplica();

        Polling.waitUntil(() -> !relay.getDaemon().equals(first));
        Polling.waitUntil(() -> host.poll(lost)
                .handle((directory, failure) -> failure != null && ForkException.isCauseOf(failure))
                .join());
    }

    @Test
    void busyReplicaSendsAnUnboundHostToARelayForItsDirectory() throws IOException {
        listAsns(10, 50_000);
        replica.close();
        // The replica's limits never refill.
        replicaEnvironment = new Environment(new StoppedClock(), Transport.Interceptor.NONE);
        startReplica();
        Directory current = readDirectory();
        Polling.waitUntil(
                () -> relay.getDaemon().getMirror().getView().directory().getHeight() == current.getHeight());
        Transport transport = registerResource(new Transport("test", 1, Transport.Interceptor.NONE));
        RpcClient connection =
                connectHost().createConnection(transport, federation.replicas().get(0));
        byte[] request = new SyncRequest(0, null, List.of()).withRedirect().toBytes();
        Polling.waitUntil(() -> connection
                .call(Method.SYNC, request)
                .handle((response, failure) ->
                        failure == null && SyncResponse.findRedirect(Unpooled.wrappedBuffer(response)).length > 0)
                .join());

        hostIdentity = Identity.generate();
        assertPollReturnsCurrentDirectory(connectHost(), Directory.createEmpty(federation));
        assertThat(bytesFromRelay.get()).isGreaterThan(50_000L * Integer.BYTES);
    }

    private static final class StoppedClock implements Clock {
        @Override
        public long getMonotonicNanos() {
            return 0;
        }

        @Override
        public long getWallMillis() {
            return System.currentTimeMillis();
        }
    }

    @Test
    void relayRefusesAGrantThatIsNotAMembersOrIsForAnotherKey() {
        Transport transport = registerResource(new Transport("test", 1, Transport.Interceptor.NONE));
        Identity stranger = Identity.generate();
        for (SessionGrant grant : List.of(
                SessionGrant.sign(federation, ASN, SigningKey.generate(), stranger.getFingerprint()),
                SessionGrant.sign(federation, ASN, keys.getSigner(), hostIdentity.getFingerprint()))) {
            RpcClient client = new RpcClient(
                            transport, stranger, relayRecord, SessionGrant.createHello(RelayMethod.HELLO, () -> grant))
                    .setUntrustedServer(RelayMethod.SERVER_NAME, RelayMethod.MAX_RESPONSE_LENGTH);
            assertRefused(client);
        }
    }

    private static void assertRefused(RpcClient client) {
        Polling.waitUntil(
                "the relay refuses the key",
                Duration.ofSeconds(60),
                () -> client.call(RelayMethod.READ_SNAPSHOT, new byte[0])
                        .handle((response, failure) -> String.valueOf(failure))
                        .join(),
                message -> message.contains("does not bind the host"));
    }

    @Test
    void hostWithoutAPathToTheLogPublishesItsRouteThroughItsRelay() {
        RemoteLogClient host = connectHost();
        Directory known = host.poll(Directory.createEmpty(federation)).join();
        cutPathToLog();
        HostRoute route = new HostRoute(Secrets.generateBytes(32), new int[] {0});
        Command command = Commands.setHostRoute(known, ASN, keys, hostIdentity.getFingerprint(), route);

        Polling.waitUntil(
                "the append succeeds",
                Duration.ofSeconds(90),
                () -> host.poll(known)
                        .thenCompose(directory -> host.appendAll(List.of(command)))
                        .handle((unused, failure) -> failure == null)
                        .join(),
                Boolean::booleanValue);
        assertThat(readDirectory().findHostRoute(0)).isEqualTo(route);
    }

    @Test
    void hostWithoutItsRelayReadsDirectly() {
        RemoteLogClient host = connectHost();
        Directory known = host.poll(Directory.createEmpty(federation)).join();
        relay.close();
        listAsns(10, 1);
        assertPollReturnsCurrentDirectory(host, known);
    }

    @Test
    void relayRefusesAnUnboundKeyAndReplicaRefusesABatchFromAHost() {
        Transport transport = registerResource(new Transport("test", 1, Transport.Interceptor.NONE));
        RpcClient stranger = new RpcClient(transport, Identity.generate(), relayRecord, null)
                .setUntrustedServer(RelayMethod.SERVER_NAME, RelayMethod.MAX_RESPONSE_LENGTH);
        RpcClient host =
                connectHost().createConnection(transport, federation.replicas().get(0));
        assertRefused(stranger);
        assertThatThrownBy(() -> host.call(Method.READ_HEADS, new byte[0]).join())
                .hasMessageContaining("only a shared relay");
    }
}
