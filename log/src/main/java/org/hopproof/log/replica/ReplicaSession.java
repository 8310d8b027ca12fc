package org.hopproof.log.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.net.rpc.RpcServer;
import org.jspecify.annotations.Nullable;

/** Decides what one inbound connection may do, and dispatches its requests. Access is checked for each request. */
final class ReplicaSession implements RpcServer.Session<Method> {
    /** A replica that fetches from a hung disk turns to another after this. */
    private static final long DISK_READ_TIMEOUT_SECONDS = 30;

    private final LogReplica replica;
    private final Fingerprint key;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile ClientService.@Nullable Client client;

    ReplicaSession(LogReplica replica, Fingerprint key) {
        this.replica = replica;
        this.key = key;
    }

    @Override
    public RpcServer.Access getAccess() {
        if (client != null) {
            return RpcServer.Access.CLIENT;
        }
        return replica.findReplica(key) == null ? RpcServer.Access.NONE : RpcServer.Access.REPLICA;
    }

    @Override
    public @Nullable EventLoop findEventLoop() {
        return replica.findEventLoop(key);
    }

    @Override
    public CompletableFuture<ByteBuf> handleRequest(Method method, byte[] payload) throws IOException {
        return replica.consensus.failOnStall(dispatchRequest(method, payload));
    }

    private CompletableFuture<ByteBuf> dispatchRequest(Method method, byte[] payload) throws IOException {
        if (replica.isStopped()) {
            throw RpcException.createUnavailable("it has stopped");
        }
        ClientService.Client opened = client;
        if (opened != null) {
            return handleClientRequest(opened, method, payload);
        }
        if (method == Method.HELLO) {
            return replica.clients.openSession(key, payload).thenApply(authorized -> {
                client = authorized;
                closed.thenRun(() -> replica.clients.closeSession(authorized));
                return Unpooled.EMPTY_BUFFER;
            });
        }
        HostRecord peer = replica.findReplica(key);
        if (peer == null) {
            throw new RpcException(RpcException.Code.DENIED, "key " + key + " is not a replica's, and sent no grant");
        }
        return handlePeerRequest(peer, method, payload);
    }

    @Override
    public void closeSession() {
        closed.complete(null);
    }

    private CompletableFuture<ByteBuf> handleClientRequest(ClientService.Client opened, Method method, byte[] payload)
            throws IOException {
        ClientService clients = replica.clients;
        return switch (method) {
            case SYNC -> clients.serveSync(opened, payload);
            case APPEND ->
                encodeResponse(replica.writes.appendCommands(opened, payload), ReplicaSession::writeOutcomes);
            case TRANSACT ->
                encodeResponse(replica.writes.submitTransactions(opened, payload), EntryCodec::writeResults);
            case READ_BLOCKS -> clients.serveRead(opened, () -> readBlocks(payload));
            case RESUME -> {
                if (opened.account() != ClientLimits.OPERATOR_ACCOUNT) {
                    throw new RpcException(RpcException.Code.DENIED, "only the federation operator may send " + method);
                }
                yield replica.requestResume().thenApply(ignored -> Unpooled.EMPTY_BUFFER);
            }
            case READ_HEADS -> replica.relayedReads.answerBatch(opened, payload);
            case FETCH_KEY -> replica.relayedReads.sealKey(opened, payload);
            case APPEND_SEALED -> replica.relayedReads.appendSealed(opened, payload, replica.writes);
            case LIST_RELAYS -> replica.relayedReads.listRelays(opened);
            case READ_DIGEST -> clients.serveDigest(opened, payload);
            case STATUS ->
                clients.serveRead(opened, () -> readStatus(opened.account() == ClientLimits.OPERATOR_ACCOUNT));
            default -> throw new RpcException(RpcException.Code.DENIED, "a client may not send " + method);
        };
    }

    private CompletableFuture<ByteBuf> handlePeerRequest(HostRecord peer, Method method, byte[] payload)
            throws IOException {
        Consensus consensus = replica.consensus;
        return switch (method) {
            case RAFT -> CompletableFuture.completedFuture(Unpooled.copyLong(consensus.receiveMessage(peer, payload)));
            case PROPOSE ->
                encodeResponse(replica.committer.queueProposal(Proposal.fromBytes(payload)), EntryCodec::writeResults);
            case READ_INDEX -> consensus.queryIndex().thenApply(Unpooled::copyLong);
            case PROBE ->
                encodeResponse(
                        Binary.decode(payload, input -> consensus.answerProbe(key, input.readLong(), input.readInt())),
                        Recovery.Answer::writeTo);
            case READ_IMAGE -> encodeResponse(consensus.readImage(), RaftImage::writeTo);
            case READ_BLOCKS -> readBlocks(payload).orTimeout(DISK_READ_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            case READ_CIPHERTEXTS ->
                CompletableFuture.supplyAsync(
                                () -> replica.ciphertextFetcher.serveRequest(payload), replica.historyReader)
                        .orTimeout(DISK_READ_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            case STATUS -> readStatus(true);
            default -> throw new RpcException(RpcException.Code.DENIED, "a replica may not send " + method);
        };
    }

    private CompletableFuture<ByteBuf> readStatus(boolean showsLogIndex) {
        return encodeResponse(
                replica.readStatus().thenApply(status -> showsLogIndex ? status : status.withoutLogIndex()),
                ReplicaStatus::writeTo);
    }

    private CompletableFuture<ByteBuf> readBlocks(byte[] payload) {
        long height = Binary.decode(payload, ByteBuf::readLong);
        return encodeResponse(
                CompletableFuture.supplyAsync(() -> readStoredBlocks(height), replica.historyReader),
                (blocks, output) -> Binary.writeList(output, blocks, Block::writeTo));
    }

    private List<Block> readStoredBlocks(long height) {
        try {
            List<Block> blocks = replica.history.readBlocks(height);
            if (blocks.isEmpty()) {
                throw new RpcException(RpcException.Code.NOT_FOUND, "its history has no block " + height);
            }
            return blocks;
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    private static void writeOutcomes(List<Outcome> outcomes, ByteBuf output) {
        Binary.writeList(output, outcomes, Outcome::writeTo);
    }

    /** Encodes on the reader's thread, because the Raft thread completes most of these futures. */
    private <T> CompletableFuture<ByteBuf> encodeResponse(
            CompletableFuture<T> response, BiConsumer<T, ByteBuf> writer) {
        return response.thenApplyAsync(
                value -> Unpooled.wrappedBuffer(Binary.encode(output -> writer.accept(value, output))), replica.reader);
    }
}
