package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TransportTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Loading another class of channel discards the compiled code of every pipeline. */
    @Test
    void connectOnAClosedTransportFailsWithItsOwnSocket() {
        Transport transport = new Transport("closed", 1, Transport.Interceptor.NONE);
        EventLoop eventLoop = transport.getNextEventLoop();
        transport.close();

        ChannelFuture connected = transport.connect(eventLoop, new Address("127.0.0.1", 1), channel -> {});

        assertThat(connected.cause()).isNotNull();
        assertThat(connected.channel()).isInstanceOf(SocketChannel.class);
        assertThat(connected.channel().isOpen()).isFalse();
    }

    /** The event loop may have terminated by the time that the name is resolved. */
    @Test
    void closeDuringNameResolutionFailsTheConnectionAtOnce() {
        try (Transport transport = new Transport("closing", 1, Transport.Interceptor.NONE)) {
            EventLoop eventLoop = transport.getNextEventLoop();

            CompletableFuture<Throwable> cause = CompletableFuture.supplyAsync(
                    () -> {
                        ChannelFuture connected =
                                transport.connect(eventLoop, new Address("127.0.0.1", 1), channel -> {});
                        connected.channel().close();
                        return connected.cause();
                    },
                    eventLoop);

            assertThat(cause.join()).isInstanceOf(ClosedChannelException.class);
        }
    }

    @Test
    void lookupsThatTimeOutDelayNoOtherConnection() throws Exception {
        try (BlockingDnsTransport transport = new BlockingDnsTransport()) {
            int port = transport.listenOnLoopback();
            for (int index = 0; index < 32; index++) {
                transport.connectTo("blocked" + index + ".example", port);
            }

            assertThat(transport.connectTo("127.0.0.1", port)).succeedsWithin(TIMEOUT);
            assertThat(transport.connectTo("healthy.example", port)).succeedsWithin(TIMEOUT);
            assertThat(transport.lookedUpNames).doesNotContain("127.0.0.1");
        }
    }

    @Test
    void retriesShareThePendingLookupAndALaterAttemptStartsANewOne() throws Exception {
        try (BlockingDnsTransport transport = new BlockingDnsTransport()) {
            int port = transport.listenOnLoopback();
            for (int attempt = 0; attempt < 20; attempt++) {
                transport.connectTo("blocked.example", port).channel().close().sync();
            }
            ChannelFuture last = transport.connectTo("blocked.example", port);
            transport.getNextEventLoop().submit(() -> {}).sync();
            transport.dnsRecovered.complete(null);

            assertThat(last).succeedsWithin(TIMEOUT);
            assertThat(transport.lookedUpNames).hasSize(1);
            assertThat(transport.connectTo("blocked.example", port)).succeedsWithin(TIMEOUT);
            assertThat(transport.lookedUpNames).hasSize(2);
        }
    }

    /** A second connection between the same two ports fails in the system call, as one without a route does. */
    @Test
    void aConnectThatFailsAtOnceKeepsItsCause() throws Exception {
        try (BlockingDnsTransport transport = new BlockingDnsTransport()) {
            Address target = new Address("127.0.0.1", transport.listenOnLoopback());
            InetSocketAddress source = TestAddresses.reserveAddress().resolve();
            Consumer<Channel> bindSource = channel -> {
                channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
                channel.bind(source);
            };
            transport.connect(transport.getNextEventLoop(), target, bindSource).sync();

            ChannelFuture second = transport.connect(transport.getNextEventLoop(), target, bindSource);

            assertThat(second.await().cause()).isInstanceOf(SocketException.class);
        }
    }

    /** Resolves every name to the loopback address. Names that start with "blocked" wait for {@code dnsRecovered}. */
    private static final class BlockingDnsTransport extends Transport {
        final CompletableFuture<Void> dnsRecovered = new CompletableFuture<>();
        final Queue<String> lookedUpNames = new ConcurrentLinkedQueue<>();

        BlockingDnsTransport() {
            super("blocking-dns", 1, Interceptor.NONE);
        }

        int listenOnLoopback() throws IOException {
            Channel server = listen(new Address("127.0.0.1", 0), channel -> {});
            return ((InetSocketAddress) server.localAddress()).getPort();
        }

        ChannelFuture connectTo(String host, int port) {
            return connect(getNextEventLoop(), new Address(host, port), channel -> {});
        }

        @Override
        protected InetSocketAddress resolveName(Address target) {
            lookedUpNames.add(target.host());
            if (target.host().startsWith("blocked")) {
                dnsRecovered.join();
            }
            return new Address("127.0.0.1", target.port()).resolve();
        }

        @Override
        public void close() {
            dnsRecovered.complete(null);
            super.close();
        }
    }
}
