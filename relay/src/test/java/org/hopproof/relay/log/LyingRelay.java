package org.hopproof.relay.log;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.hopproof.log.head.Heads;
import org.hopproof.log.head.ReadKeys;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.rpc.RpcException;

/** Replaces a random share of a simulated relay's responses. */
final class LyingRelay {
    enum Lie {
        DROP,
        DELAY,
        REFUSE,
        /** An earlier response to the same host and method. */
        REPLAY,
        FLIP_BIT,
        TRUNCATE,
        /** Valid blocks of another chain, up to the true height. */
        FORK_BLOCKS,
        /** A snapshot with the true head and another root or replica. */
        FORGE_SNAPSHOT,
        /** Issues a key of its own, and answers head reads from another chain. */
        IMPERSONATE_REPLICA
    }

    private final HeadReadSimulation simulation;
    private final Random random;
    private final ReadKeys ownKeys;
    private final List<Lie> lies;
    private final double lieProbability;
    private final Map<List<Object>, List<byte[]>> responsesByCall = new HashMap<>();

    LyingRelay(HeadReadSimulation simulation, ReadKeys ownKeys, List<Lie> lies, double lieProbability) {
        this.simulation = simulation;
        this.ownKeys = ownKeys;
        this.lies = lies;
        this.lieProbability = lieProbability;
        random = simulation.random;
    }

    CompletableFuture<byte[]> handleRequest(
            Fingerprint host, RelayMethod method, byte[] payload, Supplier<CompletableFuture<byte[]>> honest) {
        List<byte[]> earlier = responsesByCall.computeIfAbsent(List.of(host, method), unused -> new ArrayList<>());
        CompletableFuture<byte[]> response = honest.get().thenApply(bytes -> {
            earlier.add(bytes);
            return bytes;
        });
        if (random.nextDouble() >= lieProbability) {
            return response;
        }
        return switch (lies.get(random.nextInt(lies.size()))) {
            case DROP -> new CompletableFuture<>();
            case DELAY -> response.thenCompose(this::delayResponse);
            case REFUSE ->
                CompletableFuture.failedFuture(
                        new RpcException(RpcException.Code.values()[2 + random.nextInt(5)], "no"));
            case REPLAY -> response.thenApply(bytes -> earlier.get(random.nextInt(earlier.size())));
            case FLIP_BIT -> response.thenApply(bytes -> flipBit(bytes, random.nextInt(bytes.length)));
            case TRUNCATE -> response.thenApply(bytes -> Arrays.copyOf(bytes, random.nextInt(bytes.length)));
            case FORK_BLOCKS -> method == RelayMethod.READ_HEAD ? response.thenApply(this::forkBlocks) : response;
            case FORGE_SNAPSHOT ->
                method == RelayMethod.READ_SNAPSHOT ? response.thenApply(this::forgeSnapshot) : response;
            case IMPERSONATE_REPLICA -> response.thenApply(bytes -> impersonateReplica(host, method, payload, bytes));
        };
    }

    private CompletableFuture<byte[]> delayResponse(byte[] response) {
        CompletableFuture<byte[]> delayed = new CompletableFuture<>();
        simulation.time.scheduleTask(
                random.nextInt(random.nextBoolean() ? 3000 : 60_000), () -> delayed.complete(response));
        return delayed;
    }

    private byte[] flipBit(byte[] bytes, int index) {
        byte[] flipped = bytes.clone();
        flipped[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return flipped;
    }

    private SimulatedLog createFork(long height) {
        SimulatedLog fork = simulation.log.createFork(height);
        do {
            fork.commitRoots(simulation.keys, 1, random);
        } while (fork.blocks.size() < simulation.log.blocks.size());
        return fork;
    }

    private byte[] forkBlocks(byte[] response) {
        HeadProto.RelayedReply reply = Messages.parseMessage(HeadProto.RelayedReply.parser(), response);
        int startHeight = (int) reply.getBlocks().getStartHeight();
        SimulatedLog fork = createFork(Math.max(startHeight, simulation.log.blocks.size() - 1));
        byte[] deltas = Binary.encode(output -> fork.blocks.stream()
                .skip(startHeight)
                .forEach(block -> block.toDelta().writeTo(output)));
        return reply.toBuilder()
                .setBlocks(reply.getBlocks().toBuilder().setDeltas(ByteString.copyFrom(deltas)))
                .build()
                .toByteArray();
    }

    /** The last network commits only once, so no later block overwrites its root. */
    private byte[] forgeSnapshot(byte[] response) {
        var directory = simulation.log.getDirectory();
        byte[] field = random.nextBoolean()
                ? directory.getRoot(directory.getSize() - 1)
                : directory.getFederation().replicas().get(0).fingerprint().toBytes();
        for (int index = 0; index + field.length <= response.length; index++) {
            if (Arrays.equals(response, index, index + field.length, field, 0, field.length)) {
                return flipBit(response, index);
            }
        }
        return response;
    }

    private byte[] impersonateReplica(Fingerprint host, RelayMethod method, byte[] payload, byte[] honest) {
        if (method == RelayMethod.FETCH_KEY) {
            var request = Messages.parseMessage(HeadProto.KeyRequest.parser(), payload);
            var forged = Messages.parseMessage(
                    HeadProto.SealedKey.parser(),
                    ownKeys.sealKey(request.getHostPublicKey().toByteArray()));
            var genuine = Messages.parseMessage(HeadProto.SealedKey.parser(), honest);
            return forged.toBuilder()
                    .setReplicaPublicKey((random.nextBoolean() ? forged : genuine).getReplicaPublicKey())
                    .build()
                    .toByteArray();
        }
        if (method != RelayMethod.READ_HEAD) {
            return honest;
        }
        var read = Messages.parseMessage(HeadProto.RelayedRead.parser(), payload);
        SimulatedLog fork = createFork(simulation.log.blocks.size());
        var batch = HeadProto.HeadBatch.newBuilder()
                .setKnown(Heads.encodeHead(fork.findHead(read.getBlockHeight())))
                .addReads(HeadProto.HeadBatch.Read.newBuilder()
                        .setHost(ByteString.copyFrom(host.toBytes()))
                        .setSealedRequest(read.getSealedRequest()));
        var reply = Messages.parseMessage(
                HeadProto.HeadBatchReply.parser(),
                fork.answerBatch(ownKeys, batch.build().toByteArray()));
        return HeadProto.RelayedReply.newBuilder()
                .setSealedReply(reply.getSealedReplies(0))
                .setBlocks(HeadProto.BlockPage.newBuilder()
                        .setStartHeight(reply.getStart().getHeight())
                        .setDeltas(reply.getDeltas()))
                .build()
                .toByteArray();
    }
}
