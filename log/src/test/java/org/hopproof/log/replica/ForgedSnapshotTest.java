package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.StateHasher;
import org.hopproof.log.wire.DirectoryUpdate;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.SyncRequest;
import org.hopproof.log.wire.SyncResponse;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** One replica of a client's list serves a snapshot with other keys under the chain head of the other replicas. */
@Execution(ExecutionMode.CONCURRENT)
class ForgedSnapshotTest {
    private static final int FIRST_ASN = 64500;

    private final Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
    private final AtomicInteger forgedCount = new AtomicInteger();
    private TestGroup group;
    private Directory directory;
    private HostRecord forger;
    private volatile byte[] snapshot;
    private volatile boolean reachesOnlyForger;
    private volatile boolean isForgerDown;

    @BeforeEach
    void startReplicas(@TempDir Path root) throws IOException {
        group = new TestGroup(root, 3);
        Directory empty = Directory.createEmpty(group.federation);
        var admissions = IntStream.range(FIRST_ASN, FIRST_ASN + 600)
                .mapToObj(asn -> NetworkKeys.generate().createAdmission(asn))
                .toList();
        group.getOperator()
                .appendAll(Commands.admit(empty, group.federationKey, admissions))
                .join();
        directory = group.getOperator().sync().join();
        snapshot = Binary.encode(directory::writeTo);
        Identity identity = Identity.generate();
        var listener =
                RpcServer.listen(transport, new Address("127.0.0.1", 0), identity, Method.class, key -> new Forger());
        int port = ((InetSocketAddress) listener.localAddress()).getPort();
        forger = new HostRecord(new Address("127.0.0.1", port), identity.getFingerprint());
    }

    @AfterEach
    void stopReplicas() {
        transport.close();
        group.close();
    }

    private void alterSnapshot(byte[] field) {
        int offset = ByteBufUtil.indexOf(Unpooled.wrappedBuffer(field), Unpooled.wrappedBuffer(snapshot));
        snapshot[offset] ^= 1;
    }

    private RemoteLogClient connectClient() {
        Environment environment = new Environment(Clock.SYSTEM, (target, pipeline) -> {
            if (reachesOnlyForger && !target.equals(forger.address())) {
                pipeline.channel().close();
            }
        });
        Federation federation = Federation.of(
                group.federation.publicKey(), List.of(forger, group.records.get(0), group.records.get(1)));
        return group.registerClient(RemoteLogClient.createForOperator(federation, group.federationKey, environment));
    }

    @Test
    void snapshotThatAnotherReplicaContradictsIsRefused() {
        alterSnapshot(directory.getSigningKey(400));
        RemoteLogClient client;
        CompletableFuture<Directory> firstSync;
        do {
            // A client starts with a random replica.
            client = connectClient();
            firstSync = client.sync();
            firstSync.exceptionally(failure -> null).join();
        } while (forgedCount.get() == 0);

        assertThatThrownBy(firstSync::join).hasMessageContaining("differs from the other replicas' state");
        assertThat(client.sync().join().getSigningKey(400)).isEqualTo(directory.getSigningKey(400));
    }

    @Test
    void unconfirmedSnapshotIsDetectedAtTheNextReplicaAndStaysRefused() {
        alterSnapshot(directory.getAgreementKey(0));
        reachesOnlyForger = true;
        RemoteLogClient client = connectClient();
        Directory forged = client.sync().join();
        assertThat(forged.getAgreementKey(0)).isNotEqualTo(directory.getAgreementKey(0));

        reachesOnlyForger = false;
        isForgerDown = true;
        assertThatThrownBy(client.sync(forged)::join).hasMessageContaining("differs from the other replicas' state");
        isForgerDown = false;
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(client.sync(forged)::join).hasMessageContaining("differs");
        }
    }

    @Test
    void unconfirmedSnapshotIsDetectedWhileTheClientStaysWithItsSource() {
        alterSnapshot(directory.getAgreementKey(0));
        reachesOnlyForger = true;
        RemoteLogClient client = connectClient();
        Directory forged = client.sync().join();

        reachesOnlyForger = false;
        Throwable failure = waitUntil(() -> catchThrowable(client.sync(forged)::join), Objects::nonNull);
        assertThat(failure).hasMessageContaining("differs from the other replicas' state");
    }

    @Test
    void trueSnapshotIsConfirmedAfterLaterBlocks() {
        reachesOnlyForger = true;
        RemoteLogClient client = connectClient();
        Directory first = client.sync().join();
        group.listAsns(1, 3);

        reachesOnlyForger = false;
        isForgerDown = true;
        assertThat(client.sync(first).join().getSize()).isEqualTo(603);
    }

    @Test
    void federationKeyIsNeverReplaced() {
        alterSnapshot(group.federation.publicKey());
        reachesOnlyForger = true;
        RemoteLogClient client = connectClient();

        assertThatThrownBy(client.sync()::join).hasMessageContaining("another federation's public key");
        assertThat(client.getFederation().publicKey()).isEqualTo(group.federation.publicKey());
    }

    @Test
    void digestWithReusedPagesEqualsAFreshOne() {
        StateHasher hasher = new StateHasher();
        RemoteLogClient client = group.getOperator();
        byte[] firstDigest = hasher.computeDigest(directory);
        client.appendAll(List.of(Commands.revoke(directory, group.federationKey, FIRST_ASN + 300)))
                .join();
        group.listAsns(1, 1);
        Directory next = client.sync(directory).join();

        assertThat(hasher.computeDigest(next))
                .isNotEqualTo(firstDigest)
                .isEqualTo(new StateHasher()
                        .computeDigest(Binary.decode(Binary.encode(next::writeTo), Directory::readFrom)));
    }

    private final class Forger implements RpcServer.Session<Method> {
        @Override
        public RpcServer.Access getAccess() {
            return RpcServer.Access.CLIENT;
        }

        @Override
        public CompletableFuture<ByteBuf> handleRequest(Method method, byte[] payload) throws IOException {
            if (isForgerDown || method == Method.READ_DIGEST) {
                throw new IOException("unavailable");
            }
            if (method != Method.SYNC) {
                return CompletableFuture.completedFuture(Unpooled.EMPTY_BUFFER);
            }
            forgedCount.incrementAndGet();
            ChainHead known = SyncRequest.fromBytes(payload).knownHeight() == 0
                    ? ChainHead.createGenesis(group.federation.publicKey())
                    : directory.getHead();
            byte[] sent = known.height() == 0 ? snapshot : new byte[0];
            return CompletableFuture.completedFuture(new SyncResponse(
                            new DirectoryUpdate(known, directory.getHead(), sent, Unpooled.EMPTY_BUFFER),
                            true,
                            Map.of())
                    .toBuffer());
        }

        @Override
        public void closeSession() {}
    }
}
