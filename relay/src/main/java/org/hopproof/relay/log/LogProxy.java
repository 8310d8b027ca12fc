package org.hopproof.relay.log;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.RateLimiter;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * Serves the {@link RelayMethod}s to members' hosts. A replica that cannot be asked now gives {@code NOT_FOUND}, so that the host
 * names another. All calls and all futures use the one thread of its {@link Ports}.
 */
public final class LogProxy {
    /** What the proxy needs of its process. */
    public interface Ports {
        /** Returns the relay's own mirror, which may be old. */
        Directory getDirectory();

        List<HostRecord> getReplicas();

        CompletableFuture<byte[]> callReplica(HostRecord replica, Method method, byte[] payload);

        /** Returns the total time in which lookups waited for the relay's bandwidth. */
        long getCongestedMillis();

        void scheduleTask(long delayMillis, Runnable task);

        CompletableFuture<byte[]> computeInBackground(Supplier<byte[]> task);
    }

    /** A request takes one token, and its blocks one for each {@link #BYTES_PER_TOKEN}. */
    private static final int TOKENS_PER_SECOND = 100;

    private static final int TOKEN_BURST_COUNT = 2000;
    private static final int BYTES_PER_TOKEN = 16 << 10;
    private static final int TOKENS_PER_SIGNATURE = 50;
    private static final int MAX_REQUEST_LENGTH = 512;

    private final Ports ports;
    private final Clock clock;
    private final RateLimiter hostLimits;
    private final BlockCache blocks = new BlockCache();
    private final SnapshotServer snapshots;
    private final Map<HostRecord, AppendQueue> appendsByReplica = new HashMap<>();
    private final Map<HostRecord, ReplicaQueue> queuesByReplica = new HashMap<>();

    public LogProxy(Ports ports, Clock clock) {
        this.ports = ports;
        this.clock = clock;
        hostLimits = new RateLimiter(clock::getMonotonicNanos, TOKENS_PER_SECOND, TOKEN_BURST_COUNT);
        snapshots = new SnapshotServer(ports, blocks, clock);
    }

    /**
     * Returns the number under which the limits count {@code host}: its index if it is bound, or one for all unbound hosts of the
     * member that has signed {@code grant}. Returns -1 if it is neither.
     */
    int findAccount(Fingerprint host, @Nullable SessionGrant grant) {
        Directory directory = ports.getDirectory();
        int hostIndex = directory.findHostIndex(host);
        if (hostIndex >= 0 && directory.getHostedCount(hostIndex) > 0) {
            return hostIndex;
        }
        return grant != null && grant.isFromMember(directory)
                ? Directory.MAX_HOST_COUNT + directory.findIndex(grant.asn())
                : -1;
    }

    /** Returns the grant of a {@link RelayMethod#HELLO}, or null if {@code host} needs none or the signature is invalid. */
    @Nullable
    SessionGrant verifyGrant(Fingerprint host, byte[] payload) {
        SessionGrant grant = Binary.decode(payload, SessionGrant::readFrom);
        return findAccount(host, null) < 0
                        && grant.hasValidSignature(ports.getDirectory().getFederation(), host)
                ? grant
                : null;
    }

    /** {@code host} is the key that the caller has proven, and {@code grant} is from {@link #verifyGrant}. */
    public CompletableFuture<ByteBuf> handleRequest(
            Fingerprint host, @Nullable SessionGrant grant, RelayMethod method, byte[] payload) throws RpcException {
        int account = findAccount(host, grant);
        if (account < 0) {
            throw new RpcException(RpcException.Code.DENIED, "its directory does not bind the host " + host);
        }
        if (payload.length > MAX_REQUEST_LENGTH) {
            throw new BadInputException("a request of " + payload.length + " bytes exceeds " + MAX_REQUEST_LENGTH);
        }
        if (method != RelayMethod.READ_SNAPSHOT) {
            if (hostLimits.isExhausted(account)) {
                throw new RpcException(RpcException.Code.OVERLOADED, "this host exceeds the relay's limit on reads");
            }
            hostLimits.takeTokens(
                    account,
                    method == RelayMethod.FETCH_KEY || method == RelayMethod.APPEND ? TOKENS_PER_SIGNATURE : 1);
        }
        return switch (method) {
            case HELLO -> CompletableFuture.completedFuture(Unpooled.EMPTY_BUFFER);
            case FETCH_KEY -> {
                var request = Messages.parseMessage(HeadProto.KeyRequest.parser(), payload);
                yield getQueue(request.getReplica())
                        .fetchKey(request.getHostPublicKey().toByteArray())
                        .thenApply(Unpooled::wrappedBuffer);
            }
            case READ_HEAD -> readHead(host, account, Messages.parseMessage(HeadProto.RelayedRead.parser(), payload));
            case APPEND -> {
                var request = Messages.parseMessage(HeadProto.RelayedRead.parser(), payload);
                yield appendsByReplica
                        .computeIfAbsent(findReplica(request.getReplica()), replica -> new AppendQueue(ports, replica))
                        .addAppend(nameHost(host, request).toByteArray())
                        .thenApply(Unpooled::wrappedBuffer);
            }
            case READ_BLOCKS -> readBlocks(account, Messages.parseMessage(HeadProto.BlockRequest.parser(), payload));
            case READ_SNAPSHOT ->
                snapshots
                        .readChunk(account, Messages.parseMessage(HeadProto.SnapshotRequest.parser(), payload))
                        .thenApply(Unpooled::wrappedBuffer);
        };
    }

    private ReplicaQueue getQueue(ByteString name) throws RpcException {
        return queuesByReplica.computeIfAbsent(
                findReplica(name), replica -> new ReplicaQueue(ports, replica, blocks, clock));
    }

    private static HeadProto.HeadBatch.Read nameHost(Fingerprint host, HeadProto.RelayedRead request) {
        return HeadProto.HeadBatch.Read.newBuilder()
                .setHost(Messages.wrapBytes(host.toBytes()))
                .setSealedRequest(request.getSealedRequest())
                .build();
    }

    private HostRecord findReplica(ByteString name) throws RpcException {
        Fingerprint fingerprint = Fingerprint.fromBytes(name.toByteArray());
        for (HostRecord replica : ports.getReplicas()) {
            if (replica.fingerprint().equals(fingerprint)) {
                return replica;
            }
        }
        throw new RpcException(RpcException.Code.NOT_FOUND, "it does not know the replica " + fingerprint);
    }

    private CompletableFuture<ByteBuf> readHead(Fingerprint host, int account, HeadProto.RelayedRead request)
            throws RpcException {
        return getQueue(request.getReplica()).readHead(nameHost(host, request)).thenApply(reply -> {
            HeadProto.RelayedReply relayed = HeadProto.RelayedReply.newBuilder()
                    .setSealedReply(reply.sealedReply())
                    .build();
            ByteBuf page = blocks.findPage(request.getBlockHeight(), reply.height());
            if (page == null) {
                return Unpooled.wrappedBuffer(relayed.toByteArray());
            }
            hostLimits.takeTokens(account, page.readableBytes() / BYTES_PER_TOKEN);
            return Messages.encodeWithField(relayed, HeadProto.RelayedReply.BLOCKS_FIELD_NUMBER, page);
        });
    }

    private CompletableFuture<ByteBuf> readBlocks(int account, HeadProto.BlockRequest request) throws RpcException {
        ByteBuf page = blocks.findPage(request.getStartHeight(), request.getEndHeight());
        if (page == null) {
            throw new RpcException(
                    RpcException.Code.NOT_FOUND, "it lacks the blocks after height " + request.getStartHeight());
        }
        hostLimits.takeTokens(account, page.readableBytes() / BYTES_PER_TOKEN);
        return CompletableFuture.completedFuture(page);
    }
}
