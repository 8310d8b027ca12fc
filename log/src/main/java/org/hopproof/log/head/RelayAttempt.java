package org.hopproof.log.head;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.crypto.SecretKey;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.wire.Messages;
import org.hopproof.log.wire.SyncRequest;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/*
 *    +--> [FETCH_KEY] --> READ_HEAD --> [READ_BLOCKS]* --> check the chain, and after a snapshot the digest --> Success
 *    |                      |   |
 *    +-- another replica <--+   +--> READ_SNAPSHOT* --> READ_HEAD, once more
 *
 * The replica is random, which spreads the hosts evenly at all times and keeps a key ready for each replica. What a relay can make
 * the host wait for or store is bounded by the sealed reply: only a replica says that a snapshot is needed, and how long it or the
 * blocks may be.
 */
/** One try of a sync at one relay. It reports exactly one {@link Outcome}. */
final class RelayAttempt {
    sealed interface Outcome {}

    record Success(SyncResult result, Fingerprint replica) implements Outcome {}

    /** A majority of the replicas have said that the host's head is not in their chain. */
    record Fork(ChainHead ancestor) implements Outcome {}

    /** A replica has said that the host is not bound. {@code directory} is that of its head. */
    record Denial(Directory directory) implements Outcome {}

    /** With {@code isOutage}, the relay has only reported that the replicas are unavailable or busy. */
    record Failure(String message, boolean isOutage) implements Outcome {}

    /** A relay waits up to 2 s for a replica. */
    static final long CALL_TIMEOUT_MILLIS = 3000;

    private static final long CHUNK_TIMEOUT_MILLIS = 10_000;
    private static final long MAX_SNAPSHOT_BYTES_PER_ROW = 512;
    private static final long SNAPSHOT_ALLOWANCE_BYTES = 16 << 20;

    /** For the blocks after a snapshot, whose length the replica does not know. */
    private static final int MAX_TAIL_PAGE_COUNT = 128;

    private static final int SPARE_PAGE_COUNT = 2;

    /** A key costs a replica a hundred reads, so a starting host fetches one, and the others during its next minutes. */
    private static final int READS_PER_NEW_KEY = 8;

    private final HeadCipher cipher = new HeadCipher();
    private final RelayedReader reader;
    private final HostRecord relay;
    private final Directory known;
    private final SyncRequest request;
    private final Consumer<Outcome> listener;
    private final List<HostRecord> untriedReplicas;
    private final int replicaCount;
    private final long startMillis;
    private final List<Block.Delta> deltas = new ArrayList<>();
    private @Nullable Directory snapshot;
    private @Nullable Fingerprint askedReplica;
    private int forkCount;
    private int remainingPageCount;

    RelayAttempt(
            RelayedReader reader, HostRecord relay, Directory known, SyncRequest request, Consumer<Outcome> listener) {
        this.reader = reader;
        this.relay = relay;
        this.known = known;
        this.request = request;
        this.listener = listener;
        untriedReplicas = new ArrayList<>(reader.ports.getReplicas());
        replicaCount = untriedReplicas.size();
        startMillis = reader.getNowMillis();
    }

    void start() {
        tryNextReplica("it knows no replica");
    }

    private void tryNextReplica(String lastFailure) {
        if (untriedReplicas.isEmpty()
                || (snapshot == null && reader.getNowMillis() - startMillis > CALL_TIMEOUT_MILLIS)) {
            listener.accept(new Failure(lastFailure, true));
            return;
        }
        List<HostRecord> keyed = untriedReplicas.stream()
                .filter(untried -> reader.keysByReplica.containsKey(untried.fingerprint()))
                .toList();
        List<HostRecord> choices =
                keyed.isEmpty() || reader.random.nextInt(READS_PER_NEW_KEY) == 0 ? untriedReplicas : keyed;
        HostRecord replica = choices.get(reader.random.nextInt(choices.size()));
        untriedReplicas.remove(replica);
        askedReplica = replica.fingerprint();
        if (reader.keysByReplica.containsKey(replica.fingerprint())) {
            readHead(replica);
            return;
        }
        ReadKeys ownKeys = reader.createOwnKeys();
        MessageLite keyRequest = HeadProto.KeyRequest.newBuilder()
                .setReplica(encodeName(replica))
                .setHostPublicKey(ownKeys.getPublicKeyInfo())
                .build();
        callRelay(RelayMethod.FETCH_KEY, keyRequest, sealedKey -> {
            SecretKey key = ownKeys.openKey(replica.fingerprint(), sealedKey);
            reader.keysByReplica.put(replica.fingerprint(), key);
            return () -> readHead(replica);
        });
    }

    private static ByteString encodeName(HostRecord replica) {
        return Messages.wrapBytes(replica.fingerprint().toBytes());
    }

    private Directory getBase() {
        return snapshot == null ? known : snapshot;
    }

    private void readHead(HostRecord replica) {
        SecretKey key = Objects.requireNonNull(reader.keysByReplica.get(replica.fingerprint()));
        CiphertextHash digest = request.registerDigest();
        byte[] sealedRequest = cipher.sealRequest(
                key,
                HeadProto.HeadRequest.newBuilder()
                        .setKnownHeight(known.getHeight())
                        .setAsksAboutRegisters(digest != null)
                        .setRegisterDigest(Messages.wrapBytes(Objects.requireNonNullElse(digest, CiphertextHash.ZERO)
                                .toBytes()))
                        .build()
                        .toByteArray());
        long repeatedCount = getBase().getHeight() - reader.relayedHeight;
        boolean isRepeated = snapshot == null
                && reader.relayedHeight > 0
                && repeatedCount > 0
                && repeatedCount <= RelayMethod.MAX_REPEATED_BLOCK_COUNT;
        MessageLite read = HeadProto.RelayedRead.newBuilder()
                .setReplica(encodeName(replica))
                .setSealedRequest(Messages.wrapBytes(sealedRequest))
                .setBlockHeight(isRepeated ? reader.relayedHeight : getBase().getHeight())
                .build();
        callRelay(RelayMethod.READ_HEAD, read, response -> {
            HeadProto.RelayedReply relayed = Messages.parseMessage(HeadProto.RelayedReply.parser(), response);
            if (relayed.getSealedReply().isEmpty()) {
                return () -> tryNextReplica("replica " + replica.address() + " gave no reply");
            }
            byte[] reply = cipher.openReply(
                    key, sealedRequest, relayed.getSealedReply().toByteArray());
            require(reply != null, "the reply is not the replica's to this request");
            return handleReply(
                    replica,
                    Messages.parseMessage(HeadProto.HeadReply.parser(), Objects.requireNonNull(reply)),
                    relayed);
        });
    }

    private Runnable handleReply(HostRecord replica, HeadProto.HeadReply reply, HeadProto.RelayedReply relayed) {
        ChainHead ancestor = Heads.decodeHead(reply.getAncestor());
        if (!ancestor.equals(known.getHead())) {
            // One replica may lead alone from an old image of its machine, and the relay may choose to reach only that
            // one.
            return ++forkCount > replicaCount / 2
                    ? () -> listener.accept(new Fork(ancestor))
                    : () -> tryNextReplica("replica " + replica.address() + " lacks " + known.getHead());
        }
        if (snapshot == null
                && reply.getDeltaLength() == HeadResponder.NEEDS_SNAPSHOT
                && !hasNearBlocks(reply, relayed)) {
            return new Download(replica, reply.getRowCount())::requestChunk;
        }
        remainingPageCount = snapshot != null || reply.getDeltaLength() == HeadResponder.NEEDS_SNAPSHOT
                ? MAX_TAIL_PAGE_COUNT
                : SPARE_PAGE_COUNT + reply.getDeltaLength() / RelayMethod.PAGE_LENGTH;
        if (getBase().getHeight() >= reply.getHead().getHeight()) {
            return checkDirectory(reply);
        }
        require(
                relayed.hasBlocks(),
                "it lacks the blocks after height " + getBase().getHeight());
        return handlePage(reply, relayed.getBlocks());
    }

    /** A replica that has just restarted has few recent blocks, and the relay may have more. */
    private boolean hasNearBlocks(HeadProto.HeadReply reply, HeadProto.RelayedReply relayed) {
        return known.getHeight() > 0
                && reply.getHead().getHeight() - known.getHeight() <= 16L * RelayMethod.MAX_REPEATED_BLOCK_COUNT
                && relayed.hasBlocks()
                && relayed.getBlocks().getStartHeight() <= known.getHeight();
    }

    private Runnable handlePage(HeadProto.HeadReply reply, HeadProto.BlockPage page) {
        long endHeight = reply.getHead().getHeight();
        long height = page.getStartHeight();
        require(height >= 0 && height <= getReachedHeight(), "it lacks the blocks after height " + getReachedHeight());
        ByteBuf input = Unpooled.wrappedBuffer(page.getDeltas().toByteArray());
        for (; height < endHeight && input.isReadable(); height++) {
            Block.Delta delta = Block.Delta.readFrom(input);
            if (height == getReachedHeight()) {
                deltas.add(reader.builder.shareBlock(height, delta));
            }
        }
        if (getReachedHeight() == endHeight) {
            return checkDirectory(reply);
        }
        // A page that overshoots counts for its whole length.
        remainingPageCount -= page.getDeltas().size() / RelayMethod.PAGE_LENGTH;
        require(
                page.getDeltas().size() >= RelayMethod.PAGE_LENGTH && remainingPageCount > 0,
                "its blocks do not reach height " + endHeight);
        MessageLite next = HeadProto.BlockRequest.newBuilder()
                .setStartHeight(getReachedHeight())
                .setEndHeight(endHeight)
                .build();
        return () -> callRelay(
                RelayMethod.READ_BLOCKS,
                next,
                response -> handlePage(reply, Messages.parseMessage(HeadProto.BlockPage.parser(), response)));
    }

    private long getReachedHeight() {
        return getBase().getHeight() + deltas.size();
    }

    private Runnable checkDirectory(HeadProto.HeadReply reply) {
        ChainHead head = Heads.decodeHead(reply.getHead());
        ChainHead reached = getBase().getHead();
        for (Block.Delta delta : deltas) {
            reached = delta.extendHead(reached);
        }
        require(reached.equals(head), "its blocks lead to " + reached + ", not to " + head);
        Directory directory = deltas.isEmpty() ? getBase() : reader.builder.applyBlocks(getBase(), deltas, head);
        require(
                snapshot == null
                        || Arrays.equals(
                                reader.builder.computeDigest(directory),
                                reply.getDirectoryDigest().toByteArray()),
                "its snapshot differs from the log's state at " + head);
        return () -> {
            reader.relayedHeight = head.height();
            if (reply.getIsDenied()) {
                listener.accept(new Denial(directory));
                return;
            }
            reader.ports.recordDirectory(directory, reply.getAreVotersPublished());
            listener.accept(new Success(
                    new SyncResult(directory, reply.getIsConfirmed(), Map.of()), Objects.requireNonNull(askedReplica)));
        };
    }

    private static void require(boolean condition, String failure) {
        if (!condition) {
            throw new BadInputException(failure);
        }
    }

    /** Checks a response, and returns the next step. Any exception is the relay's fault. */
    @FunctionalInterface
    private interface ResponseHandler {
        Runnable handleResponse(byte[] response);
    }

    private void callRelay(RelayMethod method, MessageLite message, ResponseHandler handler) {
        long sentMillis = reader.getNowMillis();
        long timeoutMillis = (method == RelayMethod.READ_SNAPSHOT ? CHUNK_TIMEOUT_MILLIS : CALL_TIMEOUT_MILLIS)
                + reader.getMargin().getMillis(sentMillis);
        CompletableFuture<byte[]> response =
                reader.ports.callRelay(relay, method, message.toByteArray()).copy();
        Runnable cancelTimeout = reader.ports.scheduleTask(
                timeoutMillis,
                () -> response.completeExceptionally(
                        RpcException.createUnavailable("no response to " + method + " in " + timeoutMillis + " ms")));
        response.whenComplete((payload, failure) -> {
            cancelTimeout.run();
            long nowMillis = reader.getNowMillis();
            reader.getMargin().recordDelay(nowMillis, nowMillis - sentMillis);
            (failure == null ? findNextStep(handler, payload) : findNextStep(method, RpcException.from(failure))).run();
        });
    }

    private Runnable findNextStep(ResponseHandler handler, byte[] response) {
        try {
            return handler.handleResponse(response);
        } catch (RuntimeException e) {
            return () -> listener.accept(new Failure(Objects.toString(e.getMessage(), e.toString()), false));
        }
    }

    private Runnable findNextStep(RelayMethod method, RpcException failure) {
        String message = String.valueOf(failure.getMessage());
        return (method == RelayMethod.FETCH_KEY || method == RelayMethod.READ_HEAD) && isAboutReplica(failure)
                ? () -> tryNextReplica(message)
                : () -> listener.accept(new Failure(message, false));
    }

    /** Returns whether {@code failure}, of a request that a relay passes on, says that the replica is unavailable or busy. */
    static boolean isAboutReplica(RpcException failure) {
        return failure.getCode() == RpcException.Code.NOT_FOUND || failure.getCode() == RpcException.Code.OVERLOADED;
    }

    private final class Download {
        private final HostRecord replica;
        private final long maxLength;
        private final long deadlineMillis = reader.getNowMillis() + reader.snapshotTimeoutMillis;
        private final DirectoryBuilder.SnapshotDecoder decoder = reader.builder.createDecoder(known);
        private long height;
        private long offset;

        Download(HostRecord replica, int rowCount) {
            this.replica = replica;
            maxLength = SNAPSHOT_ALLOWANCE_BYTES + MAX_SNAPSHOT_BYTES_PER_ROW * rowCount;
        }

        void requestChunk() {
            MessageLite chunkRequest = HeadProto.SnapshotRequest.newBuilder()
                    .setHeight(height)
                    .setOffset((int) offset)
                    .build();
            callRelay(RelayMethod.READ_SNAPSHOT, chunkRequest, this::handleChunk);
        }

        private Runnable handleChunk(byte[] response) {
            HeadProto.SnapshotChunk chunk = Messages.parseMessage(HeadProto.SnapshotChunk.parser(), response);
            height = chunk.getHeight();
            offset += chunk.getContent().size();
            require(!chunk.getContent().isEmpty() && offset <= maxLength, "its snapshot has an invalid length");
            decoder.addChunk(Unpooled.wrappedBuffer(chunk.getContent().toByteArray()));
            if (offset >= chunk.getTotalLength()) {
                snapshot = decoder.decodeSnapshot();
                return () -> readHead(replica);
            }
            if (reader.getNowMillis() > deadlineMillis) {
                reader.snapshotTimeoutMillis *= 2;
                throw new BadInputException("it sent only " + offset + " bytes of its snapshot in time");
            }
            return this::requestChunk;
        }
    }
}
