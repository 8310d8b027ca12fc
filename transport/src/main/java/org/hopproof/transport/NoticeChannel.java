package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.hopproof.relay.link.Frames;

/**
 * Carries small one-way messages between hosts, in the session of the sender's questions. A notice may be lost, but not
 * forged or repeated. Its plaintext is a length (16 bits) and the payload, padded to one length that no list of questions
 * has. Thread-safe.
 */
public final class NoticeChannel {
    private static final int PLAINTEXT_LENGTH = 64 * Messages.QUESTION_LENGTH + 1;

    public static final int MAX_PAYLOAD_LENGTH = PLAINTEXT_LENGTH - Short.BYTES;

    /** Bounds the key agreements that wait beside those of questions. */
    private static final int MAX_PENDING_COUNT = 512;

    /** Runs on an event loop, so it must not block. */
    @FunctionalInterface
    public interface Handler {
        void handleNotice(int sourceHostIndex, byte[] payload);
    }

    private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
    private final PeerTable peers;
    private final Supplier<EndpointLoop> firstLoop;
    private volatile Handler handler = (sourceHostIndex, payload) -> {};

    NoticeChannel(PeerTable peers, Supplier<EndpointLoop> firstLoop) {
        this.peers = peers;
        this.firstLoop = firstLoop;
    }

    public void setHandler(Handler newHandler) {
        handler = newHandler;
    }

    /** Drops the notice if either host has no route, no relay is connected, or too many notices wait. */
    public void sendNotice(int hostIndex, byte[] payload) {
        if (payload.length > MAX_PAYLOAD_LENGTH) {
            throw new IllegalArgumentException(
                    "payload has " + payload.length + " bytes; expected at most " + MAX_PAYLOAD_LENGTH);
        }
        Peer peer = peers.findPeer(hostIndex);
        if (peer == null || !permits.tryAcquire()) {
            return;
        }
        EndpointLoop loop = firstLoop.get();
        loop.transport.executeInBackground(() -> {
            Session session = peer.deriveOutbound();
            loop.execute(() -> {
                permits.release();
                if (session != null) {
                    sendFrame(loop, peer, session, payload);
                }
            });
        });
    }

    private static void sendFrame(EndpointLoop loop, Peer peer, Session session, byte[] payload) {
        int remoteRelay = peer.findReachableRelay();
        RelayLinks.RelayLink link = loop.links.chooseProbeLink(remoteRelay);
        if (link != null) {
            byte[] content = ByteBuffer.allocate(PLAINTEXT_LENGTH)
                    .putShort((short) payload.length)
                    .put(payload)
                    .array();
            ByteBuf frame = loop.buffers.codec.sealQuestions(session, peer.keyHint, loop.slot, content, content.length);
            Frames.setTarget(frame, Frames.QUESTIONS, loop.slot, peer.hostIndex, 0, remoteRelay);
            link.sendFrame(loop.eventLoop, peer.hostIndex, frame);
        }
    }

    /** Returns false if the opened question message of {@code length} bytes is no notice. */
    boolean receiveNotice(Peer peer, byte[] plaintext, int length) {
        if (length != PLAINTEXT_LENGTH) {
            return false;
        }
        int payloadLength = Math.min(Messages.readShort(plaintext, 0), MAX_PAYLOAD_LENGTH);
        handler.handleNotice(peer.hostIndex, Arrays.copyOfRange(plaintext, Short.BYTES, Short.BYTES + payloadLength));
        return true;
    }
}
