package org.hopproof.relay.log;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.head.Heads;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.log.wire.Method;
import org.hopproof.net.Clock;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/*
 *            a batch fails or is late
 *   AVAILABLE  ------------------->  FAILED      refuses at once, so that no host waits for a hung replica;
 *              <-------------------              a refusal sends an empty batch, if none is in flight
 *                  a batch succeeds
 */
/** The requests of all hosts for one replica. It sends the head reads in batches. Not thread-safe. */
final class ReplicaQueue {
    /** {@code height} is that of the head in the sealed reply. */
    record Reply(ByteString sealedReply, long height) {}

    private record Read(HeadProto.HeadBatch.Read message, CompletableFuture<Reply> reply, long arrivalMillis) {}

    private record KeyRequest(byte[] hostPublicKey, CompletableFuture<byte[]> sealedKey, long arrivalMillis) {}

    /** Together below a replica's limit on the pending requests of a connection. */
    private static final int MAX_BATCHES_IN_FLIGHT = 8;

    private static final int MAX_KEYS_IN_FLIGHT = 8;
    private static final int MAX_WAITING_KEY_COUNT = 32;
    private static final int MAX_WAITING_READ_COUNT = 8192;

    /** A read waits at most this part of the interval between a host's syncs. */
    private static final int BATCHES_PER_INTERVAL = 50;

    /** Below a host's timeout. A host that blamed this relay for a slow replica would reconnect, and so would all others. */
    private static final long REPLY_TIMEOUT_MILLIS = 2000;

    private static final long PROBE_INTERVAL_MILLIS = 100;

    private final LogProxy.Ports ports;
    private final HostRecord replica;
    private final BlockCache blocks;
    private final Clock clock;
    private final Queue<KeyRequest> waitingKeys = new ArrayDeque<>();
    private List<Read> waitingReads = new ArrayList<>();
    private int batchesInFlight;
    private int keysInFlight;
    private long lastBatchMillis;
    private boolean isBatchScheduled;

    /** The first reply may carry all recent blocks, so no other batch joins it. */
    private boolean hasReplied;

    /** Not null in FAILED. */
    private @Nullable String lastFailure;

    ReplicaQueue(LogProxy.Ports ports, HostRecord replica, BlockCache blocks, Clock clock) {
        this.ports = ports;
        this.replica = replica;
        this.blocks = blocks;
        this.clock = clock;
        lastBatchMillis = getNowMillis() - PROBE_INTERVAL_MILLIS;
    }

    private long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
    }

    CompletableFuture<Reply> readHead(HeadProto.HeadBatch.Read message) throws RpcException {
        requireCapacity(waitingReads.size() < MAX_WAITING_READ_COUNT);
        Read read = new Read(message, new CompletableFuture<>(), getNowMillis());
        waitingReads.add(read);
        sendBatchIfDue();
        return read.reply();
    }

    CompletableFuture<byte[]> fetchKey(byte[] hostPublicKey) throws RpcException {
        requireCapacity(waitingKeys.size() < MAX_WAITING_KEY_COUNT);
        KeyRequest request = new KeyRequest(hostPublicKey, new CompletableFuture<>(), getNowMillis());
        waitingKeys.add(request);
        ports.scheduleTask(REPLY_TIMEOUT_MILLIS, () -> request.sealedKey().completeExceptionally(createTimeout()));
        sendKeyRequests();
        return request.sealedKey();
    }

    private void requireCapacity(boolean hasCapacity) throws RpcException {
        String failure = lastFailure;
        if (failure != null) {
            if (batchesInFlight == 0 && getNowMillis() - lastBatchMillis >= PROBE_INTERVAL_MILLIS) {
                sendBatch();
            }
            throw new RpcException(RpcException.Code.NOT_FOUND, failure);
        }
        if (!hasCapacity) {
            throw createOverloaded();
        }
    }

    private RpcException createOverloaded() {
        return new RpcException(
                RpcException.Code.OVERLOADED, "too many requests wait for replica " + replica.address());
    }

    private void sendBatchIfDue() {
        if (waitingReads.isEmpty() || isBatchScheduled || batchesInFlight >= (hasReplied ? MAX_BATCHES_IN_FLIGHT : 1)) {
            return;
        }
        long intervalMillis = LogMirror.getIntervalMillis(ports.getDirectory().getHostCount()) / BATCHES_PER_INTERVAL;
        long delayMillis = lastBatchMillis + intervalMillis - getNowMillis();
        if (delayMillis <= 0) {
            sendBatch();
        } else {
            isBatchScheduled = true;
            ports.scheduleTask(delayMillis, () -> {
                isBatchScheduled = false;
                sendBatchIfDue();
            });
        }
    }

    private void sendBatch() {
        List<Read> reads = waitingReads;
        waitingReads = new ArrayList<>();
        batchesInFlight++;
        lastBatchMillis = getNowMillis();
        HeadProto.HeadBatch.Builder batch =
                HeadProto.HeadBatch.newBuilder().setKnown(Heads.encodeHead(blocks.getHead()));
        reads.forEach(read -> batch.addReads(read.message()));
        CompletableFuture<Void> delivery = ports.callReplica(
                        replica, Method.READ_HEADS, batch.build().toByteArray())
                .thenAccept(response -> deliverReplies(reads, response));
        long deadlineMillis = (reads.isEmpty() ? lastBatchMillis : reads.get(0).arrivalMillis()) + REPLY_TIMEOUT_MILLIS;
        ports.scheduleTask(Math.max(0, deadlineMillis - lastBatchMillis), () -> {
            if (!delivery.isDone()) {
                failReads(reads, createTimeout());
            }
        });
        delivery.whenComplete((ignored, failure) -> {
            batchesInFlight--;
            if (failure != null) {
                failReads(reads, createRefusal(failure));
            } else if (getNowMillis() < deadlineMillis) {
                hasReplied = true;
                lastFailure = null;
            }
            sendBatchIfDue();
        });
    }

    /** The waiting reads fail too. */
    private void failReads(List<Read> reads, RpcException refusal) {
        hasReplied = false;
        lastFailure = refusal.getMessage();
        List<Read> waiting = waitingReads;
        waitingReads = new ArrayList<>();
        Stream.concat(reads.stream(), waiting.stream())
                .forEach(read -> read.reply().completeExceptionally(refusal));
    }

    private RpcException createTimeout() {
        return new RpcException(
                RpcException.Code.NOT_FOUND,
                "replica " + replica.address() + " has not replied in " + REPLY_TIMEOUT_MILLIS + " ms");
    }

    private void deliverReplies(List<Read> reads, byte[] response) {
        HeadProto.HeadBatchReply reply = Messages.parseMessage(HeadProto.HeadBatchReply.parser(), response);
        if (reply.getSealedRepliesCount() != reads.size()) {
            throw new BadInputException(reply.getSealedRepliesCount() + " replies came for " + reads.size() + " reads");
        }
        long height = blocks.addBlocks(Heads.decodeHead(reply.getStart()), reply.getDeltas());
        for (int index = 0; index < reads.size(); index++) {
            reads.get(index).reply().complete(new Reply(reply.getSealedReplies(index), height));
        }
    }

    private void sendKeyRequests() {
        while (keysInFlight < MAX_KEYS_IN_FLIGHT && !waitingKeys.isEmpty()) {
            KeyRequest request = waitingKeys.remove();
            if (getNowMillis() - request.arrivalMillis() > REPLY_TIMEOUT_MILLIS / 2) {
                // The key would probably arrive after the timeout.
                request.sealedKey().completeExceptionally(createOverloaded());
                continue;
            }
            keysInFlight++;
            ports.callReplica(replica, Method.FETCH_KEY, request.hostPublicKey())
                    .whenComplete((sealedKey, failure) -> {
                        keysInFlight--;
                        if (failure == null) {
                            request.sealedKey().complete(sealedKey);
                        } else {
                            request.sealedKey().completeExceptionally(createRefusal(failure));
                            // One host's invalid key says nothing about the replica.
                            if (RpcException.from(failure).getCode() == RpcException.Code.UNAVAILABLE) {
                                lastFailure = describeFailure(failure);
                            }
                        }
                        sendKeyRequests();
                    });
        }
    }

    private static String describeFailure(Throwable failure) {
        return String.valueOf(RpcException.from(failure).getMessage());
    }

    static RpcException createRefusal(Throwable failure) {
        return new RpcException(RpcException.Code.NOT_FOUND, describeFailure(failure));
    }
}
