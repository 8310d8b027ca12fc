package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AcceptLimitTest {
    private static final int GREETING = 7;

    private final List<Socket> sockets = new ArrayList<>();

    private Socket connect(Channel server) throws IOException {
        Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), ((InetSocketAddress) server.localAddress()).getPort());
        socket.setSoTimeout(60_000);
        sockets.add(socket);
        return socket;
    }

    @Test
    void connectionPastTheLimitIsClosedUntilAnotherEnds() throws IOException {
        try (Transport transport = new Transport("work", 1, Transport.Interceptor.NONE)) {
            CompletableFuture<Channel> accepted = new CompletableFuture<>();
            Channel server =
                    transport.listenWithLimit(transport.getNextEventLoop(), 1, new Address("127.0.0.1", 0), channel -> {
                        accepted.complete(channel);
                        channel.writeAndFlush(channel.alloc().buffer().writeByte(GREETING));
                    });
            assertThat(connect(server).getInputStream().read()).isEqualTo(GREETING);
            assertThat(connect(server).getInputStream().read()).isEqualTo(-1);

            // The one event loop runs the close's listeners before it accepts again.
            accepted.join().close().syncUninterruptibly();
            assertThat(connect(server).getInputStream().read()).isEqualTo(GREETING);
        }
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void connectionBehindAFullQueueIsClosedAndTheOthersAreServed() throws IOException {
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        try (Transport acceptor = new Transport("accept", 1, Transport.Interceptor.NONE);
                Transport workers = new Transport("work", 1, Transport.Interceptor.NONE)) {
            Channel server = workers.listenWithLimit(
                    acceptor.getNextEventLoop(),
                    Long.MAX_VALUE,
                    new Address("127.0.0.1", 0),
                    channel -> channel.writeAndFlush(channel.alloc().buffer().writeByte(GREETING)));
            workers.getNextEventLoop().execute(unblocked::join);
            try {
                for (int index = 0; index < Transport.MAX_WAITING_CONNECTIONS_PER_LOOP; index++) {
                    connect(server);
                }
                List<Socket> waiting = List.copyOf(sockets);
                assertThat(connect(server).getInputStream().read()).isEqualTo(-1);

                unblocked.complete(null);
                for (Socket socket : waiting) {
                    assertThat(socket.getInputStream().read()).isEqualTo(GREETING);
                }
                assertThat(connect(server).getInputStream().read()).isEqualTo(GREETING);
            } finally {
                unblocked.complete(null);
            }
        }
    }
}
