package org.hopproof.net.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Pipelined requests to one replica, over a connection that is opened on demand. Thread-safe; futures complete on its
 * event loop and fail with {@link RpcException}.
 *
 * <p>A replica that is working sends progress frames. The timeout therefore applies to silence and not to a request's
 * duration: a paused replica is detected quickly, and a large transfer is never cut off. It doubles after each timeout
 * on an established connection, so that an overloaded machine still gets through.
 */
public final class RpcClient implements AutoCloseable {
    private static final long MIN_TIMEOUT_MILLIS = 1500;
    private static final long MAX_TIMEOUT_MILLIS = 6000;
    private static final long CHECK_INTERVAL_MILLIS = 250;
    private static final int MAX_PENDING_COUNT = 4096;
    private static final int HELLO_ID = 0;

    /** The request that opens the session of each connection. */
    public record Hello(Enum<?> method, Supplier<byte[]> payload) {}

    private record Call(Enum<?> method, byte[] payload, CompletableFuture<byte[]> response) {}

    private final Transport transport;
    private final EventLoop eventLoop;
    private final HostRecord replica;
    private final SslContext tls;
    private final @Nullable Hello hello;
    private final Map<Integer, Call> calls = new LinkedHashMap<>();
    private @Nullable Channel channel;
    private @Nullable Connection session;
    private int lastRequestId;
    private long silentMillis;
    private long timeoutMillis = MIN_TIMEOUT_MILLIS;
    private boolean isCheckScheduled;
    private boolean isClosed;
    private long idleTimeoutMillis;
    private @Nullable String serverName;
    private int maxResponseLength = FrameHandler.MAX_PAYLOAD_LENGTH;

    /** A client that the server knows by its key, such as another replica, passes null for {@code hello}. */
    public RpcClient(Transport transport, Identity identity, HostRecord replica, @Nullable Hello hello) {
        this.transport = transport;
        this.eventLoop = transport.getNextEventLoop();
        this.replica = replica;
        this.tls = PinnedTls.createClientContext(identity, replica.fingerprint()::equals);
        this.hello = hello;
    }

    public HostRecord getReplica() {
        return replica;
    }

    /** Closes the connection after {@code millis} without a call; the next call opens another. Set it before the first call. */
    public RpcClient setIdleTimeout(long millis) {
        idleTimeoutMillis = millis;
        return this;
    }

    /**
     * Sends {@code tlsServerName} and limits the responses. Such a server could send progress frames without end, so calls have
     * no timeout here, and the caller needs its own. Set it before the first call.
     */
    public RpcClient setUntrustedServer(String tlsServerName, int maxLength) {
        serverName = tlsServerName;
        maxResponseLength = maxLength;
        return this;
    }

    public CompletableFuture<byte[]> call(Enum<?> method, byte[] payload) {
        Call call = new Call(method, payload, new CompletableFuture<>());
        queueCall(call);
        return call.response();
    }

    public <T> CompletableFuture<T> call(Enum<?> method, byte[] payload, Function<ByteBuf, T> reader) {
        Call call = new Call(method, payload, new CompletableFuture<>());
        CompletableFuture<T> result = call.response().thenApply(bytes -> Binary.decode(bytes, reader));
        queueCall(call);
        return result;
    }

    private void queueCall(Call call) {
        try {
            eventLoop.execute(() -> startCall(call));
        } catch (RejectedExecutionException e) {
            call.response().completeExceptionally(RpcException.createUnavailable("the client is closed"));
        }
    }

    private void startCall(Call call) {
        if (isClosed || calls.size() >= MAX_PENDING_COUNT) {
            call.response()
                    .completeExceptionally(RpcException.createUnavailable(
                            isClosed ? "the client is closed" : "too many pending requests"));
            return;
        }
        lastRequestId = lastRequestId % Integer.MAX_VALUE + 1;
        if (calls.isEmpty()) {
            silentMillis = 0;
        }
        calls.put(lastRequestId, call);
        scheduleCheck();
        if (session != null) {
            session.writeCall(lastRequestId, call);
        } else if (channel == null) {
            openConnection();
        }
    }

    private void openConnection() {
        ChannelFuture connecting = transport.connect(eventLoop, replica.address(), this::initializeChannel);
        channel = connecting.channel();
        connecting.addListener(ignored -> {
            if (!connecting.isSuccess()) {
                failConnection(connecting.channel(), RpcException.from(connecting.cause()));
            }
        });
    }

    private void initializeChannel(Channel opened) {
        if (idleTimeoutMillis > 0) {
            opened.pipeline().addLast(new IdleStateHandler(0, 0, idleTimeoutMillis, TimeUnit.MILLISECONDS));
        }
        new Connection(opened).install(tls.newHandler(opened.alloc(), serverName, -1));
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && !calls.isEmpty() && serverName == null) {
            isCheckScheduled = true;
            eventLoop.schedule(this::checkSilence, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Counts checks instead of reading a clock, so that a pause of this process is not taken for the replica's. */
    private void checkSilence() {
        isCheckScheduled = false;
        silentMillis += CHECK_INTERVAL_MILLIS;
        if (channel != null && !calls.isEmpty() && silentMillis > timeoutMillis) {
            RpcException failure = RpcException.createUnavailable("no response");
            timeoutMillis = channel.isActive() ? Math.min(MAX_TIMEOUT_MILLIS, 2 * timeoutMillis) : MIN_TIMEOUT_MILLIS;
            failConnection(channel, failure);
        }
        scheduleCheck();
    }

    private void failConnection(Channel failed, RpcException failure) {
        if (!failed.equals(channel)) {
            return;
        }
        channel = null;
        session = null;
        List<Call> failedCalls = new ArrayList<>(calls.values());
        calls.clear();
        failed.close();
        failedCalls.forEach(call -> call.response().completeExceptionally(nameReplica(failure)));
    }

    private RpcException nameReplica(RpcException failure) {
        return serverName != null
                ? failure
                : new RpcException(
                        failure.getCode(),
                        "replica " + replica.address() + ": " + failure.getMessage(),
                        failure.isShed());
    }

    @Override
    public void close() {
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(() -> {
                isClosed = true;
                if (channel != null) {
                    failConnection(channel, RpcException.createUnavailable("the client is closed"));
                }
            });
        }
    }

    private final class Connection extends FrameHandler {
        private boolean hasResponse;

        Connection(Channel channel) {
            super(channel);
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (hello == null) {
                startSession();
            } else {
                writeFrame(
                        HELLO_ID,
                        hello.method(),
                        Unpooled.wrappedBuffer(hello.payload().get()));
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
            if (event instanceof IdleStateEvent && calls.isEmpty()) {
                failConnection(channel, RpcException.createUnavailable("the connection was idle"));
            }
            super.userEventTriggered(context, event);
        }

        private void startSession() {
            if (channel.equals(RpcClient.this.channel)) {
                session = this;
                new LinkedHashMap<>(calls).forEach(this::writeCall);
            }
        }

        void writeCall(int requestId, Call call) {
            writeFrame(requestId, call.method(), Unpooled.wrappedBuffer(call.payload()));
        }

        @Override
        int getMaxPayloadLength() {
            return maxResponseLength;
        }

        @Override
        void handleOtherVersion(int version, int requestId) {
            Binary.requireVersion("log protocol", version, VERSION);
        }

        @Override
        void handlePartialFrame() {
            silentMillis = 0;
        }

        @Override
        void handleFrame(int requestId, ByteBuf body) {
            hasResponse = true;
            silentMillis = 0;
            RpcException.Code code = Binary.readEnum(body, RpcException.Code.class);
            if (code == RpcException.Code.PROGRESS) {
                return;
            }
            timeoutMillis = MIN_TIMEOUT_MILLIS;
            Call call = calls.remove(requestId);
            if (requestId == HELLO_ID && code == RpcException.Code.OK) {
                startSession();
            } else if (requestId == HELLO_ID) {
                // Each replica has its own limit on connections, so another one may accept this client.
                RpcException.Code cause = code == RpcException.Code.OVERLOADED ? RpcException.Code.UNAVAILABLE : code;
                failConnection(channel, new RpcException(cause, body.toString(UTF_8)));
            } else if (call != null && code == RpcException.Code.OK) {
                call.response().complete(Binary.readFixed(body, body.readableBytes()));
            } else if (call != null) {
                call.response().completeExceptionally(nameReplica(new RpcException(code, body.toString(UTF_8))));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);
            endConnection(RpcException.createUnavailable("the connection was closed"
                    + (hasResponse || serverName != null
                            ? ""
                            : " before any response; it may be busy; if it runs a release before 0.5.0, upgrade it")));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            endConnection(RpcException.from(cause));
        }

        private void endConnection(RpcException failure) {
            failConnection(
                    channel, new RpcException(failure.getCode(), String.valueOf(failure.getMessage()), !hasResponse));
        }
    }
}
