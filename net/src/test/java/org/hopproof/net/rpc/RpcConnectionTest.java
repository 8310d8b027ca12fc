package org.hopproof.net.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Polling;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RpcConnectionTest {
    private enum Method {
        HELLO,
        SYNC
    }

    private final Identity identity = Identity.generate();
    private final AtomicBoolean isOutOfDescriptors = new AtomicBoolean();
    private final AtomicBoolean isAtConnectionLimit = new AtomicBoolean();
    private final CompletableFuture<Void> sessionClosed = new CompletableFuture<>();
    private final Transport transport = new Transport("rpc-test", 1, Transport.Interceptor.NONE) {
        @Override
        protected Channel openSocket() {
            if (isOutOfDescriptors.get()) {
                throw new ChannelException("Too many open files");
            }
            return super.openSocket();
        }
    };

    private class ClientSession implements RpcServer.Session<Method> {
        @Override
        public RpcServer.Access getAccess() {
            return RpcServer.Access.CLIENT;
        }

        @Override
        public CompletableFuture<ByteBuf> handleRequest(Method method, byte[] payload) throws RpcException {
            if (isAtConnectionLimit.get()) {
                throw new RpcException(RpcException.Code.OVERLOADED, "too many connections");
            }
            return CompletableFuture.completedFuture(Unpooled.copyLong(7));
        }

        @Override
        public void closeSession() {
            sessionClosed.complete(null);
        }
    }

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    @Test
    void movedConnectionIsServedWhileTheEventLoopOfHandshakesIsBusy() throws IOException {
        CompletableFuture<Void> released = new CompletableFuture<>();
        try (Transport handshakes = new Transport("rpc-test-handshakes", 1, Transport.Interceptor.NONE)) {
            Channel server = RpcServer.listen(
                    handshakes, new Address("127.0.0.1", 0), identity, Method.class, key -> new ClientSession() {
                        @Override
                        public EventLoop findEventLoop() {
                            return transport.getNextEventLoop();
                        }
                    });
            HostRecord record =
                    new HostRecord(Address.of((InetSocketAddress) server.localAddress()), identity.getFingerprint());
            RpcClient client = new RpcClient(transport, identity, record, null);
            Polling.waitUntil(() -> client.call(Method.SYNC, new byte[0])
                    .handle((response, failure) -> failure == null)
                    .join());
            handshakes.getNextEventLoop().execute(released::join);
            try {
                assertThat(client.call(Method.SYNC, new byte[0]).join()).hasSize(Long.BYTES);
            } finally {
                released.complete(null);
            }
        }
    }

    private RpcClient connectClient(Duration idleTimeout) throws IOException {
        Channel server = RpcServer.listen(
                transport,
                new Address("127.0.0.1", 0),
                identity,
                Method.class,
                fingerprint -> new ClientSession(),
                idleTimeout);
        Address address = new Address("127.0.0.1", ((InetSocketAddress) server.localAddress()).getPort());
        return new RpcClient(
                transport,
                identity,
                new HostRecord(address, identity.getFingerprint()),
                new RpcClient.Hello(Method.HELLO, () -> new byte[0]));
    }

    /** Repeats the call while it times out or meets a closing connection, as either can on a loaded machine. */
    private static String callUntil(RpcClient client, String expectedText) {
        return Polling.waitUntil(
                "a result with '" + expectedText + "'",
                Duration.ofSeconds(90),
                () -> client.call(Method.SYNC, new byte[0], input -> "value " + input.readLong())
                        .exceptionally(failure -> RpcException.from(failure).getCode() + " " + failure.getMessage())
                        .orTimeout(60, TimeUnit.SECONDS)
                        .join(),
                result -> result.contains(expectedText));
    }

    @Test
    void callFailsWithoutAFreeDescriptorAndALaterOneSucceeds() throws IOException {
        RpcClient client = connectClient(Duration.ofHours(1));
        isOutOfDescriptors.set(true);
        assertThat(callUntil(client, "Too many open files")).startsWith("UNAVAILABLE");

        isOutOfDescriptors.set(false);
        assertThat(callUntil(client, "value")).isEqualTo("value 7");
    }

    @Test
    void refusedConnectionMakesTheClientTryAnotherReplica() throws IOException {
        isAtConnectionLimit.set(true);

        assertThat(callUntil(connectClient(Duration.ofHours(1)), "too many connections"))
                .startsWith("UNAVAILABLE");
    }

    @Test
    void serverClosesAnIdleConnectionAndTheClientOpensAnother() throws Exception {
        RpcClient client = connectClient(Duration.ofMillis(500));
        callUntil(client, "value");

        sessionClosed.get(90, TimeUnit.SECONDS);
        assertThat(callUntil(client, "value")).isEqualTo("value 7");
    }

    /** The frames are those of releases up to 0.4.0, whose clients log the text of a refused hello. */
    @Test
    void callerOfProtocolVersion1GetsARefusalInThatVersion() throws Exception {
        HostRecord server = connectClient(Duration.ofHours(1)).getReplica();
        SslContext tls = PinnedTls.createClientContext(identity, server.fingerprint()::equals);
        ByteBuf response = Unpooled.buffer();
        Channel channel = transport
                .connect(
                        transport.getNextEventLoop(),
                        server.address(),
                        opened -> opened.pipeline()
                                .addLast(tls.newHandler(opened.alloc()), new SimpleChannelInboundHandler<ByteBuf>() {
                                    @Override
                                    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                                        response.writeBytes(input);
                                    }
                                }))
                .sync()
                .channel();

        channel.writeAndFlush(
                Unpooled.buffer().writeInt(0).writeByte(1).writeInt(9).writeByte(0));

        assertThat(channel.closeFuture().await(90, TimeUnit.SECONDS)).isTrue();
        assertThat(ByteBufUtil.hexDump(response, 4, 6)).isEqualTo("01" + "00000009" + "05");
        assertThat(response.skipBytes(10).toString(StandardCharsets.UTF_8)).contains("upgrade the caller");
    }

    @Test
    void serverThatClosesAtTheFirstFrameIsReportedAsAnEarlierRelease() throws IOException {
        SslContext tls = PinnedTls.createServerContext(identity, key -> true);
        Channel listener = transport.listen(
                new Address("127.0.0.1", 0),
                opened -> opened.pipeline()
                        .addLast(tls.newHandler(opened.alloc()), new SimpleChannelInboundHandler<ByteBuf>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                                context.close();
                            }
                        }));
        Address address = new Address("127.0.0.1", ((InetSocketAddress) listener.localAddress()).getPort());

        callUntil(
                new RpcClient(transport, identity, new HostRecord(address, identity.getFingerprint()), null),
                "before 0.5.0, upgrade it");
    }
}
