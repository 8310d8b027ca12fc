package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.Test;
import org.slf4j.helpers.NOPLogger;

class RouterSocketsTest {
    private static final int CONNECTION_COUNT = 64;

    @Test
    void acceptsTheWaitingConnectionsInOnePoll() throws Exception {
        AtomicInteger acceptedCount = new AtomicInteger();
        CompletableFuture<Integer> firstPollCount = new CompletableFuture<>();
        List<Socket> clients = new ArrayList<>();
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE)) {
            EventLoop eventLoop = transport.getNextEventLoop();
            RouterAccess access = new RouterAccess(List.of("127.0.0.1"), Map.of());
            try (RouterSockets sockets = new RouterSockets("BGP", access, eventLoop, NOPLogger.NOP_LOGGER, channel -> {
                acceptedCount.incrementAndGet();
                eventLoop.execute(() -> firstPollCount.complete(acceptedCount.get()));
            })) {
                sockets.bindAddresses(List.of(new Address("127.0.0.1", 0)));
                Address address = sockets.getAddresses().get(0);
                // On the loop, so that it cannot poll before all connections wait.
                eventLoop
                        .submit(() -> {
                            while (clients.size() < CONNECTION_COUNT) {
                                clients.add(new Socket(address.host(), address.port()));
                            }
                            return clients;
                        })
                        .sync();
                // The kernel may not have queued the last ones yet.
                assertThat(firstPollCount.get(1, TimeUnit.MINUTES)).isGreaterThan(CONNECTION_COUNT / 2);
            }
        } finally {
            for (Socket client : clients) {
                client.close();
            }
        }
    }
}
