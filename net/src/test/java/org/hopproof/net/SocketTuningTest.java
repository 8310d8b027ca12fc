package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SocketTuningTest {
    private final Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
    private final CompletableFuture<Byte> received = new CompletableFuture<>();
    private Channel client;
    private Channel accepted;

    @BeforeEach
    void connect() throws Exception {
        assumeTrue(Epoll.isAvailable());
        CompletableFuture<Channel> acceptance = new CompletableFuture<>();
        Channel server = transport.listen(new Address("127.0.0.1", 0), acceptance::complete);
        client = transport
                .connect(
                        transport.getNextEventLoop(),
                        Address.of((InetSocketAddress) server.localAddress()),
                        channel -> channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                                received.complete(bytes.readByte());
                            }
                        }))
                .sync()
                .channel();
        accepted = acceptance.get(60, TimeUnit.SECONDS);
    }

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    @Test
    void neitherEndUsesBbr() {
        assertThat(SocketTuning.getCongestionControl(client)).isNotEmpty().doesNotStartWith("bbr");
        assertThat(SocketTuning.getCongestionControl(accepted)).isNotEmpty().doesNotStartWith("bbr");
    }

    @Test
    void clientHasALargeReceiveBufferAndStillReadsASingleByte() throws Exception {
        assertThat(client.config().getOption(ChannelOption.SO_RCVBUF))
                .isGreaterThanOrEqualTo(SocketTuning.INITIAL_RECEIVE_WINDOW);

        accepted.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {7}));

        assertThat(received.get(60, TimeUnit.SECONDS)).isEqualTo((byte) 7);
    }
}
