package org.hopproof.net.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.RateLimiter;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's or relay's side of the connections. TLS accepts any client key, because a host that is not yet bound is not in the
 * directory; until its session is authorized, a connection may send only small frames and is closed after a timeout.
 * A client's idle connection is closed too, since a half-open one would count against that client's limit for hours.
 *
 * <p>A session may move its connection to another event loop after the handshake, so that others' handshakes cannot delay it.
 */
public final class RpcServer<M extends Enum<M>> extends FrameHandler {
    /** The limit on a host's request. */
    public static final int MAX_CLIENT_PAYLOAD_LENGTH = 4 << 20;

    public enum Access {
        NONE,
        CLIENT,
        REPLICA
    }

    /** Serves one connection. Called on its present event loop. */
    public interface Session<M> {
        Access getAccess();

        /** Returns the event loop for the connection's requests, or null for that of its handshake. */
        default @Nullable EventLoop findEventLoop() {
            return null;
        }

        /** Returns the response's payload as a heap buffer. */
        CompletableFuture<ByteBuf> handleRequest(M method, byte[] payload) throws IOException;

        /** Called once, when the connection has ended. */
        void closeSession();
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(RpcServer.class);
    private static final int MAX_UNAUTHORIZED_PAYLOAD_LENGTH = 256;
    private static final int MAX_UNAUTHORIZED_COUNT = 4096;
    private static final int MAX_CLIENT_PENDING_COUNT = 32;
    private static final int MIN_QUEUED_RESPONSE_LENGTH = 256 << 10;
    private static final long AUTHORIZATION_TIMEOUT_SECONDS = 20;
    private static final Duration CLIENT_IDLE_TIMEOUT = Duration.ofSeconds(60);
    private static final long PROGRESS_INTERVAL_MILLIS = 300;
    private static final long VERSION_WARNING_INTERVAL_SECONDS = 10;

    /** What the connections of one listener share. */
    private record Listener<M>(
            Class<M> methods,
            Function<Fingerprint, Session<M>> sessions,
            AtomicInteger unauthorizedCount,
            TransferQueue transfers,
            RateLimiter versionWarnings,
            Duration clientIdleTimeout) {}

    private final Listener<M> listener;
    private @Nullable Session<M> session;
    private volatile boolean isCountedAsUnauthorized = true;
    private int pendingCount;
    private boolean isProgressScheduled;
    private boolean hasIdleTimeout;

    private RpcServer(Channel channel, Listener<M> listener) {
        super(channel);
        this.listener = listener;
    }

    public static <M extends Enum<M>> Channel listen(
            Transport transport,
            Address address,
            Identity identity,
            Class<M> methods,
            Function<Fingerprint, Session<M>> sessions)
            throws IOException {
        return listen(transport, address, identity, methods, sessions, CLIENT_IDLE_TIMEOUT);
    }

    static <M extends Enum<M>> Channel listen(
            Transport transport,
            Address address,
            Identity identity,
            Class<M> methods,
            Function<Fingerprint, Session<M>> sessions,
            Duration clientIdleTimeout)
            throws IOException {
        return transport.listen(address, createAcceptor(identity, methods, sessions, clientIdleTimeout));
    }

    /** Returns the initializer of connections that another listener has accepted. */
    public static <M extends Enum<M>> Consumer<Channel> createAcceptor(
            Identity identity, Class<M> methods, Function<Fingerprint, Session<M>> sessions) {
        return createAcceptor(identity, methods, sessions, CLIENT_IDLE_TIMEOUT);
    }

    private static <M extends Enum<M>> Consumer<Channel> createAcceptor(
            Identity identity,
            Class<M> methods,
            Function<Fingerprint, Session<M>> sessions,
            Duration clientIdleTimeout) {
        SslContext tls = PinnedTls.createServerContext(identity, fingerprint -> true);
        Listener<M> listener = new Listener<>(
                methods,
                sessions,
                new AtomicInteger(),
                new TransferQueue(),
                new RateLimiter(System::nanoTime, 1, 1),
                clientIdleTimeout);
        return channel -> new RpcServer<>(channel, listener).acceptConnection(tls);
    }

    private void acceptConnection(SslContext tls) {
        channel.closeFuture().addListener(ignored -> releaseUnauthorizedCount());
        if (listener.unauthorizedCount().incrementAndGet() > MAX_UNAUTHORIZED_COUNT) {
            channel.close();
            return;
        }
        install(tls.newHandler(channel.alloc()));
        var timeout = channel.eventLoop()
                .schedule(this::closeIfUnauthorized, AUTHORIZATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(ignored -> timeout.cancel(false));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && pendingCount == 0) {
            channel.close();
        } else if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess() && session == null) {
            EventLoop targetLoop = getSession().findEventLoop();
            if (targetLoop == null) {
                return;
            }
            if (getSession().getAccess() != Access.NONE) {
                releaseUnauthorizedCount();
            }
            isPaused = true;
            channel.deregister()
                    .addListener(deregistered -> targetLoop.register(channel).addListener(registered -> {
                        isPaused = !registered.isSuccess();
                        if (registered.isSuccess() && channel.isActive()) {
                            channel.pipeline()
                                    .context(ChunkedWriteHandler.class)
                                    .fireChannelRead(Unpooled.EMPTY_BUFFER);
                        }
                    }));
        }
    }

    private void closeIfUnauthorized() {
        if (isCountedAsUnauthorized) {
            channel.close();
        }
    }

    private void releaseUnauthorizedCount() {
        if (isCountedAsUnauthorized) {
            isCountedAsUnauthorized = false;
            listener.unauthorizedCount().decrementAndGet();
        }
    }

    private Session<M> getSession() {
        if (session == null) {
            try {
                Session<M> opened = listener.sessions().apply(PinnedTls.getPeerFingerprint(channel));
                channel.closeFuture().addListener(ignored -> opened.closeSession());
                session = opened;
            } catch (SSLPeerUnverifiedException e) {
                throw new IllegalStateException("the client presented no key", e);
            }
        }
        return session;
    }

    @Override
    int getMaxPayloadLength() {
        return switch (getSession().getAccess()) {
            case NONE -> MAX_UNAUTHORIZED_PAYLOAD_LENGTH;
            case CLIENT -> MAX_CLIENT_PAYLOAD_LENGTH;
            case REPLICA -> MAX_PAYLOAD_LENGTH;
        };
    }

    /**
     * The response has the caller's version, in which an earlier release decodes and logs it. Such a host would take
     * {@code DENIED} for its revocation, and would retry at once after {@code UNAVAILABLE}.
     */
    @Override
    void handleOtherVersion(int version, int requestId) {
        String text = "this process speaks version " + VERSION + " of the log protocol, and the caller version "
                + version + "; upgrade the caller, as docs/operator/upgrading.md describes";
        if (!listener.versionWarnings().isExhausted(0)) {
            listener.versionWarnings().takeTokens(0, VERSION_WARNING_INTERVAL_SECONDS);
            LOGGER.warn("refused {}: {}", channel.remoteAddress(), text);
        }
        isPaused = true;
        channel.config().setAutoRead(false);
        writeFrame(version, requestId, RpcException.Code.MALFORMED, Unpooled.copiedBuffer(text, UTF_8))
                .addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    void handlePartialFrame() {
        scheduleProgress();
    }

    @Override
    void handleFrame(int requestId, ByteBuf body) {
        if (++pendingCount > MAX_CLIENT_PENDING_COUNT && getSession().getAccess() != Access.REPLICA) {
            channel.close();
            return;
        }
        CompletableFuture<ByteBuf> response;
        try {
            M method = Binary.readEnum(body, listener.methods());
            response = getSession().handleRequest(method, Binary.readFixed(body, body.readableBytes()));
        } catch (IOException | RuntimeException e) {
            response = CompletableFuture.failedFuture(e);
        }
        if (!response.isDone()) {
            scheduleProgress();
        }
        response.whenCompleteAsync(
                (payload, failure) -> writeResponse(requestId, payload, failure), channel.eventLoop());
    }

    private void writeResponse(int requestId, ByteBuf payload, @Nullable Throwable failure) {
        if (getSession().getAccess() != Access.NONE) {
            releaseUnauthorizedCount();
        }
        if (!hasIdleTimeout && channel.isActive() && getSession().getAccess() == Access.CLIENT) {
            hasIdleTimeout = true;
            channel.pipeline()
                    .addFirst(new IdleStateHandler(
                            0, 0, listener.clientIdleTimeout().toMillis(), TimeUnit.MILLISECONDS));
        }
        if (failure == null) {
            if (payload.readableBytes() < MIN_QUEUED_RESPONSE_LENGTH
                    || getSession().getAccess() == Access.REPLICA) {
                writePayload(requestId, payload);
            } else {
                scheduleProgress();
                listener.transfers().addTransfer(channel, () -> writePayload(requestId, payload));
            }
            return;
        }
        RpcException refusal = RpcException.from(failure);
        writeFrame(requestId, refusal.getCode(), Unpooled.copiedBuffer(String.valueOf(refusal.getMessage()), UTF_8))
                .addListener(ignored -> {
                    pendingCount--;
                    if (refusal.getCode() == RpcException.Code.DENIED) {
                        channel.close();
                    }
                });
    }

    private ChannelFuture writePayload(int requestId, ByteBuf payload) {
        return writeFrame(requestId, RpcException.Code.OK, payload).addListener(ignored -> pendingCount--);
    }

    private void scheduleProgress() {
        if (!isProgressScheduled) {
            isProgressScheduled = true;
            channel.eventLoop().schedule(this::writeProgress, PROGRESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void writeProgress() {
        isProgressScheduled = false;
        if (channel.isWritable() && (pendingCount > 0 || actualReadableBytes() > 0)) {
            writeFrame(0, RpcException.Code.PROGRESS, Unpooled.EMPTY_BUFFER);
        }
        if (channel.isActive() && pendingCount > 0) {
            scheduleProgress();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("closing the connection from {}: {}", channel.remoteAddress(), cause.toString());
        channel.close();
    }
}
