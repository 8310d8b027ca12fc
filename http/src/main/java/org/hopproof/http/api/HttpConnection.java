package org.hopproof.http.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Clock;
import org.hopproof.net.TaskGuard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection, serving one request at a time. A pipelined request is not served: the connection closes
 * after the current response, and the client sends it again. Used only on the connection's event loop.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    /** The limit on an idle connection, and on receiving a request that is not a stream. */
    private static final int REQUEST_TIMEOUT_SECONDS = 30;

    private static final int MAX_PIPELINED_REQUEST_COUNT = 16;
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private final Channel channel;
    private final Dispatcher dispatcher;
    private final ConnectionTable connections;
    private final EventLoopMonitor eventLoops;
    private final Clock clock;

    /** When the connection was accepted, or its last response was sent. */
    private long idleStartNanos = System.nanoTime();

    private boolean hasResponded;
    private Exchange exchange = Exchange.DISCARD;
    private @Nullable Future<?> timeout;
    private @Nullable Future<?> credentialCheck;

    /** The quota that the current request holds; null before it is authenticated. */
    private @Nullable Quota quota;

    private ChannelFuture lastWrite;
    private int pipelinedRequestCount;
    private boolean isReceiving;
    private boolean isResponding;
    private boolean isKeptAlive = true;
    private boolean isChunked;
    private boolean isContinueExpected;

    /** @param eventLoops those that accept and read connections */
    HttpConnection(
            Channel channel,
            Dispatcher dispatcher,
            ConnectionTable connections,
            EventLoopMonitor eventLoops,
            Clock clock) {
        this.eventLoops = eventLoops;
        this.clock = clock;
        this.connections = connections;
        lastWrite = channel.newSucceededFuture();
        this.channel = channel;
        this.dispatcher = dispatcher;
        restartTimeout();
    }

    Channel getChannel() {
        return channel;
    }

    /** Dates the request that has just been read. A client sends none before a TLS handshake or the previous response. */
    Caller createCaller() {
        long readDelayNanos = eventLoops.getMaxReadDelayNanos();
        if (hasResponded || channel.pipeline().get(SslHandler.class) != null) {
            readDelayNanos = Math.min(readDelayNanos, System.nanoTime() - idleStartNanos);
        }
        return new Caller(channel::isActive, clock, readDelayNanos);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            startRequest(request);
        } else if (message.decoderResult().isFailure()) {
            channel.close();
            return;
        }
        if (isReceiving && message instanceof HttpContent content) {
            exchange.onContent(content.content());
            if (message instanceof LastHttpContent) {
                isReceiving = false;
                exchange.onRequestEnd();
                if (!isResponding) {
                    finishExchange();
                }
            }
        }
    }

    private void startRequest(HttpRequest request) {
        if (isResponding || !isKeptAlive || !lastWrite.isDone()) {
            isKeptAlive = false;
            if (++pipelinedRequestCount > MAX_PIPELINED_REQUEST_COUNT) {
                channel.close();
            } else if (!isResponding) {
                finishExchange();
            }
            return;
        }
        isReceiving = true;
        isResponding = true;
        isChunked = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
        isKeptAlive = isChunked && HttpUtil.isKeepAlive(request);
        isContinueExpected = HttpUtil.is100ContinueExpected(request);
        restartTimeout();
        try {
            checkDecoded(request);
            exchange = dispatcher.openExchange(request, this);
            sendContinue();
        } catch (ApiException | RuntimeException e) {
            rejectRequest(e);
        }
    }

    private static void checkDecoded(HttpRequest request) throws ApiException {
        if (request.decoderResult().cause() instanceof TooLongHttpLineException) {
            throw new ApiException(
                    HttpResponseStatus.REQUEST_URI_TOO_LONG,
                    "the request line exceeds the limit of 8 KiB; send a long AS path in the body of POST verify");
        }
        if (request.decoderResult().isFailure()) {
            throw new BadInputException("malformed HTTP request, or headers over 8 KiB");
        }
    }

    /**
     * Charges the current request to {@code requestQuota}. Until the response ends, calls {@code isValid} each second
     * and closes the connection on false.
     */
    void admitRequest(Quota requestQuota, BooleanSupplier isValid) throws ApiException {
        requestQuota.acquireRequest();
        quota = requestQuota;
        connections.markBusy(channel);
        Runnable check = () -> {
            if (!isValid.getAsBoolean()) {
                channel.close();
            }
        };
        credentialCheck =
                channel.eventLoop().scheduleWithFixedDelay(TaskGuard.guardTask(check), 1, 1, TimeUnit.SECONDS);
    }

    /** Returns an empty reservation from the quota of the admitted request. */
    Quota.Reservation createReservation() {
        return Objects.requireNonNull(quota).createReservation();
    }

    /** Ends what {@link #admitRequest} started. An exchange calls this when it is aborted. */
    void releaseQuota() {
        if (quota != null) {
            quota.releaseRequest();
            quota = null;
            Objects.requireNonNull(credentialCheck).cancel(false);
            connections.markIdle(channel);
        }
    }

    private void sendContinue() {
        if (isContinueExpected) {
            isContinueExpected = false;
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    /** Sends an error, then discards the rest of the body: closing at once would reset the response away. */
    void rejectRequest(Exception failure) {
        isKeptAlive = false;
        sendResponse(ApiResponse.ofFailure(failure));
    }

    /** Sends {@code response}, or a refusal if the quota cannot hold it until the client has read it. */
    void sendResponse(ApiResponse response) {
        if (quota == null) {
            writeResponse(response);
            return;
        }
        Quota.Reservation memory = quota.createReservation();
        try {
            memory.resize(response.body().length);
            writeResponse(response);
            lastWrite.addListener(ignored -> memory.release());
        } catch (ApiException e) {
            writeResponse(ApiResponse.ofFailure(e));
        }
    }

    private void writeResponse(ApiResponse response) {
        HttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(response.body()));
        HttpUtil.setContentLength(message, response.body().length);
        if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        sendHead(message, response.contentType());
        finishResponse();
    }

    /** Starts a JSON Lines response. The exchange is responsible for any timeout from here on. */
    void startStream() {
        cancelTimeout();
        sendContinue();
        HttpResponse message = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        HttpUtil.setTransferEncodingChunked(message, isChunked);
        sendHead(message, "application/x-ndjson");
    }

    /** Sends and releases {@code lines}. */
    ChannelFuture sendLines(ByteBuf lines) {
        return channel.writeAndFlush(new DefaultHttpContent(lines));
    }

    void endStream() {
        lastWrite = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
        finishResponse();
    }

    private void sendHead(HttpResponse message, String contentType) {
        idleStartNanos = System.nanoTime();
        hasResponded = true;
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set("x-content-type-options", "nosniff")
                .set("referrer-policy", "no-referrer")
                .set("cross-origin-opener-policy", "same-origin")
                .set("cross-origin-resource-policy", "same-origin");
        HttpUtil.setKeepAlive(message, isKeptAlive);
        lastWrite = channel.writeAndFlush(message);
    }

    private void finishResponse() {
        releaseQuota();
        isResponding = false;
        exchange = Exchange.DISCARD;
        if (!isReceiving) {
            finishExchange();
        }
    }

    private void finishExchange() {
        if (channel.isActive()) {
            restartTimeout();
        }
        if (!isKeptAlive) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void restartTimeout() {
        cancelTimeout();
        timeout = channel.eventLoop().schedule(() -> channel.close(), REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            // Deferred, because Netty fires this event from inside a flush that the exchange may have called.
            channel.eventLoop().execute(() -> exchange.onWritable());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelTimeout();
        exchange.onAbort();
        exchange = Exchange.DISCARD;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.warn("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
        }
        context.close();
    }
}
