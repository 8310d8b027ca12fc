package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.relay.link.FairQueue;
import org.hopproof.relay.link.QueueBudget;
import org.jspecify.annotations.Nullable;

/**
 * Holds the questions of hosts that have no session yet, while another thread derives it. A key agreement takes as long as
 * a hundred questions, and thousands of hosts may ask for the first time at once. Confined to one event loop.
 */
final class SessionAcceptor {
    /** About 2 ms of work for the other thread. */
    private static final int BATCH_SIZE = 8;

    /** A host's first message, and the session that it claims. */
    private static final class Claim {
        final Peer peer;
        final ByteBuf message;

        @Nullable
        Session session;

        Claim(Peer peer, ByteBuf message) {
            this.peer = peer;
            this.message = message;
        }
    }

    private final EndpointLoop loop;
    private final PeerTable peers;
    private final FairQueue messages;
    private boolean isDeriving;

    SessionAcceptor(EndpointLoop loop, PeerTable peers, QueueBudget budget) {
        this.loop = loop;
        this.peers = peers;
        messages = new FairQueue(budget);
    }

    /** Queues a copy of {@code message}, or drops it at a limit. */
    void addMessage(ByteBuf message) {
        messages.offerFrame(peers.getFlowId(message), ByteBufUtil.getBytes(message));
        startBatch();
    }

    private void startBatch() {
        if (isDeriving) {
            return;
        }
        isDeriving = true;
        List<Claim> claims = new ArrayList<>();
        for (byte[] bytes; claims.size() < BATCH_SIZE && (bytes = messages.pollFrame()) != null; ) {
            ByteBuf message = Unpooled.wrappedBuffer(bytes);
            Peer peer = loop.findPeerWithoutSession(message);
            if (peer == null) {
                loop.onMessage(message);
            } else {
                claims.add(new Claim(peer, message));
            }
        }
        isDeriving = !claims.isEmpty();
        if (isDeriving) {
            loop.transport.executeInBackground(() -> deriveSessions(claims));
        }
    }

    private void deriveSessions(List<Claim> claims) {
        try {
            claims.forEach(
                    claim -> claim.session = claim.peer.deriveInbound(MessageCodec.copyEncapsulation(claim.message)));
        } finally {
            loop.execute(() -> endBatch(claims));
        }
    }

    private void endBatch(List<Claim> claims) {
        try {
            loop.scheduleFlush();
            claims.forEach(claim -> loop.handleFirstMessage(claim.peer, claim.session, claim.message));
        } finally {
            isDeriving = false;
            startBatch();
        }
    }

    void clear() {
        messages.clear();
    }
}
