package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TransportTest {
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
}
