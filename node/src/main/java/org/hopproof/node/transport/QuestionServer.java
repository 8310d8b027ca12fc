package org.hopproof.node.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Accepts hop questions from the hosts in the directory, and passes on those whose querier the connected host runs.
 *
 * <p>There is no queue: a question is handled as it is read, and a connection whose replies back up is not read.
 * The event loop takes a bounded turn on each connection, which keeps a flooding host from starving the others.
 */
public final class QuestionServer implements AutoCloseable {
    /** A host needs one connection for each of its event loops. */
    static final int MAX_CONNECTIONS_PER_HOST = 512;

    private static final int IDLE_TIMEOUT_SECONDS = 120;

    private final Supplier<Directory> directorySupplier;

    private final ConcurrentHashMap<Fingerprint, Integer> connectionCounts = new ConcurrentHashMap<>();
    private final Channel serverChannel;
    private volatile QuestionHandler handler =
            (question, writer) -> writer.writeRefusal(question.id, Refusal.UNAVAILABLE);
    private volatile Consumer<Fingerprint> connectListener = key -> {};

    public QuestionServer(
            Transport transport, Address address, Identity identity, Supplier<Directory> directorySupplier)
            throws IOException {
        this.directorySupplier = directorySupplier;

        SslContext tls = PinnedTls.createServerContext(
                identity, key -> directorySupplier.get().findHostIndex(key) >= 0);
        serverChannel = transport.listen(
                address,
                channel -> channel.pipeline()
                        .addLast(
                                new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
                                tls.newHandler(channel.alloc()),
                                new Connection(channel)));
    }

    /** Starts answering. It is a separate step, because the provers need the bound address. */
    public void setHandler(QuestionHandler newHandler) {
        handler = newHandler;
    }

    /** Sets what gets the key of each host that connects, on that connection's event loop. */
    public void setConnectListener(Consumer<Fingerprint> listener) {
        connectListener = listener;
    }

    public Address getAddress() {
        return Address.of((InetSocketAddress) serverChannel.localAddress());
    }

    @Override
    public void close() {
        serverChannel.close().awaitUninterruptibly();
    }

    private final class Connection extends FrameHandler implements AnswerWriter {
        private final Question question = new Question();
        private @Nullable Fingerprint peerKey;
        private @Nullable Directory directory;
        private int hostIndex = -1;

        Connection(Channel channel) {
            super(channel);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
            if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
                Fingerprint key = PinnedTls.getPeerFingerprint(channel);
                peerKey = key;
                channel.closeFuture()
                        .addListener(ignored -> connectionCounts.computeIfPresent(
                                key, (unused, count) -> count == 1 ? null : count - 1));
                if (connectionCounts.merge(key, 1, Integer::sum) > MAX_CONNECTIONS_PER_HOST) {
                    channel.close();
                } else {
                    connectListener.accept(key);
                }
            }
        }

        @Override
        void handleFrame(int type, byte[] bytes, int offset, int length) {
            if (type == Frames.QUESTION) {
                Frames.checkLength(type, length, Frames.QUESTION_LENGTH);
                Frames.readQuestion(bytes, offset, question);
                if (isRunByPeer(question.querier)) {
                    handler.handleQuestion(question, this);
                } else {
                    writeRefusal(question.id, Refusal.UNAUTHORIZED);
                }
            } else if (type == Frames.HELLO) {
                Frames.checkHello(bytes, offset, length);
                sendHello();
            } else {
                throw new IllegalArgumentException("unexpected frame type " + type);
            }
        }

        private boolean isRunByPeer(int querier) {
            Directory current = directorySupplier.get();
            if (current != directory && peerKey != null) {
                directory = current;
                hostIndex = current.findHostIndex(peerKey);
            }
            int index = current.findIndex(querier);
            return index >= 0 && hostIndex >= 0 && current.getHostIndex(index) == hostIndex;
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            channel.config().setAutoRead(channel.isWritable());
        }

        @Override
        public EventLoop getEventLoop() {
            return channel.eventLoop();
        }

        @Override
        public void writeAnswer(
                int questionId, long answerToken, byte[] peerFields, byte[] opening, int offset, int length) {
            startFrame(Frames.ANSWER, Frames.OPENING_OFFSET + length)
                    .writeInt(questionId)
                    .writeLong(answerToken)
                    .writeBytes(peerFields, 0, AnswerListener.PEER_FIELDS_LENGTH)
                    .writeBytes(opening, offset, length);
        }

        @Override
        public void writeRefusal(int questionId, Refusal refusal) {
            startFrame(Frames.REFUSAL, Frames.REFUSAL_LENGTH)
                    .writeInt(questionId)
                    .writeByte(refusal.ordinal());
        }
    }
}
