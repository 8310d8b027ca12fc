package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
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
}
