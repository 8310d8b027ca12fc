package org.hopproof.http.api;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;

/**
 * One request on its own TLS connection, with the response body as a blocking stream. The socket is read at most
 * 1 MiB ahead of the stream. One thread reads; any thread may close.
 */
final class ClientCall extends InputStream {
    private static final Transport TRANSPORT = new Transport("api-client", 1, Transport.Interceptor.NONE);
    private static final int READ_AHEAD_BYTES = 1 << 20;
    private static final int UPLOAD_CHUNK_BYTES = 1 << 16;
    private static final Object END_OF_BODY = new Object();

    /** In order: the status, the parts of the body, then {@link #END_OF_BODY}; or a {@link Throwable} at any point. */
    private final BlockingQueue<Object> received = new LinkedBlockingQueue<>();

    private final AtomicInteger queuedBytes = new AtomicInteger();
    private final Address address;
    private final Channel channel;
    private Duration timeout;
    private ByteBuffer part = ByteBuffer.allocate(0);
    private boolean hasEnded;

    ClientCall(Address address, SslContext tls, HttpRequest request, byte[] body, Duration timeout) {
        this.address = address;
        this.timeout = timeout;
        ChannelFuture connected = TRANSPORT.connect(TRANSPORT.getNextEventLoop(), address, opened -> {
            opened.config().setAutoRead(false);
            opened.pipeline()
                    .addLast(tls.newHandler(opened.alloc(), HttpSettings.HOST_KEY_SERVER_NAME, address.port()))
                    .addLast(
                            new HttpClientCodec(),
                            new ChunkedWriteHandler(),
                            new ResponseHandler(received, queuedBytes));
        });
        channel = connected.channel();
        connected.addListener(ignored -> {
            if (connected.isSuccess()) {
                channel.write(request);
                // In chunks, or TLS would encrypt a whole batch before the first result is read.
                channel.writeAndFlush(new HttpChunkedInput(
                                new ChunkedStream(new ByteArrayInputStream(body), UPLOAD_CHUNK_BYTES)))
                        .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
                channel.read();
            } else {
                received.add(connected.cause());
            }
        });
    }

    /** Waits for the response head. Must be called once, before the body is read. */
    HttpResponseStatus readStatus() throws IOException {
        return (HttpResponseStatus) takeReceived();
    }

    /** Lets the body wait without a limit, as an event stream does. */
    void clearTimeout() {
        timeout = Duration.ofNanos(Long.MAX_VALUE);
    }

    @Override
    public int read() throws IOException {
        return fillPart() ? Byte.toUnsignedInt(part.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (!fillPart()) {
            return -1;
        }
        int count = Math.min(length, part.remaining());
        part.get(target, offset, count);
        return count;
    }

    private boolean fillPart() throws IOException {
        while (!part.hasRemaining() && !hasEnded) {
            if (takeReceived() instanceof ByteBuffer next) {
                part = next;
                int previousBytes = queuedBytes.getAndAdd(-next.remaining());
                if (previousBytes >= READ_AHEAD_BYTES && previousBytes - next.remaining() < READ_AHEAD_BYTES) {
                    channel.read();
                }
            } else {
                hasEnded = true;
            }
        }
        return part.hasRemaining();
    }

    private Object takeReceived() throws IOException {
        try {
            Object next = received.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
            if (next == null) {
                throw new SocketTimeoutException(
                        "no response from the node at " + address + " within " + timeout.toMillis() + " ms");
            }
            if (next instanceof Throwable failure) {
                throw new IOException(
                        "request to the node at " + address + " failed: " + findRootMessage(failure), failure);
            }
            return next;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the node at " + address);
        }
    }

    private static String findRootMessage(Throwable failure) {
        if (failure.getCause() != null) {
            return findRootMessage(failure.getCause());
        }
        return failure.getMessage() == null ? failure.getClass().getSimpleName() : failure.getMessage();
    }

    @Override
    public void close() {
        channel.close();
    }

    private static final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
        private final BlockingQueue<Object> received;
        private final AtomicInteger queuedBytes;

        ResponseHandler(BlockingQueue<Object> received, AtomicInteger queuedBytes) {
            this.received = received;
            this.queuedBytes = queuedBytes;
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (queuedBytes.get() < READ_AHEAD_BYTES) {
                context.read();
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message.decoderResult().isFailure()) {
                exceptionCaught(context, message.decoderResult().cause());
                return;
            }
            if (message instanceof HttpResponse response) {
                received.add(response.status());
            }
            if (message instanceof HttpContent content) {
                queuedBytes.addAndGet(content.content().readableBytes());
                received.add(ByteBuffer.wrap(ByteBufUtil.getBytes(content.content())));
            }
            if (message instanceof LastHttpContent) {
                received.add(END_OF_BODY);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            received.add(new IOException("the connection was closed"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            received.add(cause);
            context.close();
        }
    }
}
