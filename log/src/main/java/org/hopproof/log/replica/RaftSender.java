package org.hopproof.log.replica;

import io.microraft.model.message.RaftMessage;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.hopproof.log.storage.RaftCodec;
import org.hopproof.log.wire.Method;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/** Writes Raft's messages to the connections that each peer's {@link TransferControl} selects. Confined to the Raft thread. */
final class RaftSender implements AutoCloseable {
    private static final int MAX_UNACKNOWLEDGED_MESSAGE_COUNT = 64;

    private static final class PeerState {
        final TransferControl transfers = new TransferControl();
        int unacknowledgedCount;
    }

    private final PeerConnections peers;
    private final VoteFence fence;
    private final Executor raftThread;
    private final Map<Fingerprint, PeerState> states = new HashMap<>();

    /** Encoding a snapshot waits for the disk. Each follower has one transfer in a term, which bounds the threads. */
    private final ExecutorService encoder =
            Executors.newCachedThreadPool(new DefaultThreadFactory("log-transfer-encoder", true));

    RaftSender(PeerConnections peers, VoteFence fence, Executor raftThread) {
        this.peers = peers;
        this.fence = fence;
        this.raftThread = raftThread;
    }

    private PeerState getState(HostRecord peer) {
        return states.computeIfAbsent(peer.fingerprint(), ignored -> new PeerState());
    }

    /** Drops the message if the peer is far behind in reading; Raft sends it again. */
    void sendMessage(HostRecord peer, RaftMessage message) {
        PeerState state = getState(peer);
        if (state.unacknowledgedCount >= MAX_UNACKNOWLEDGED_MESSAGE_COUNT) {
            return;
        }
        TransferControl.Route route = state.transfers.routeMessage(message, System.nanoTime());
        if (route == null) {
            return;
        }
        long ownToken = fence.getToken();
        long peerToken = fence.getPeerToken(peer.fingerprint());
        Supplier<byte[]> payload = () -> Binary.encode(
                output -> RaftCodec.writeMessage(output.writeLong(ownToken).writeLong(peerToken), route.message()));
        TransferControl.Transfer transfer = route.transfer();
        if (transfer == null) {
            state.unacknowledgedCount++;
            callPeer(peer, PeerConnections.Traffic.CONTROL, payload.get())
                    .whenCompleteAsync((token, failure) -> completeMessage(peer, token), raftThread);
        } else {
            CompletableFuture.supplyAsync(payload, encoder)
                    .thenCompose(bytes -> callPeer(peer, PeerConnections.Traffic.REPLICATION, bytes))
                    .whenCompleteAsync(
                            (token, failure) -> {
                                if (failure == null) {
                                    state.transfers.recordDelivery(transfer);
                                } else {
                                    state.transfers.recordFailure(transfer);
                                }
                            },
                            raftThread);
        }
    }

    private CompletableFuture<Long> callPeer(HostRecord peer, PeerConnections.Traffic traffic, byte[] payload) {
        return peers.getConnection(peer, traffic).call(Method.RAFT, payload, ByteBuf::readLong);
    }

    private void completeMessage(HostRecord peer, @Nullable Long token) {
        getState(peer).unacknowledgedCount--;
        if (token != null) {
            fence.setPeerToken(peer.fingerprint(), token);
        }
    }

    /** See {@link TransferControl#filterResponse}. */
    RaftMessage filterResponse(HostRecord sender, RaftMessage message) {
        return getState(sender).transfers.filterResponse(message, System.nanoTime());
    }

    @Override
    public void close() {
        encoder.shutdown();
    }
}
