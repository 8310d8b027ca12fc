package org.hopproof.cli;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.gateway.client.StreamSession;
import org.hopproof.net.Transport;

/** A router that keeps routes watched over the stream protocol until it is closed. */
final class StreamRouter implements AutoCloseable {
    private final Transport transport = new Transport("router", 1, Transport.Interceptor.NONE);
    private final StreamSession session;

    StreamRouter(ClientProfile profile) {
        session = CompletableFuture.supplyAsync(() -> openSession(profile), transport.getNextEventLoop())
                .join();
        session.whenOpen().join();
    }

    private StreamSession openSession(ClientProfile profile) {
        return new StreamClient(
                        transport,
                        transport.getNextEventLoop(),
                        profile.streamAddress(),
                        profile.hostFingerprint(),
                        Duration.ofMinutes(1))
                .openSession(profile.asn(), profile.credential(), (tag, result) -> {});
    }

    static String formatPrefix(int routeId) {
        return "10.%d.%d.0/24".formatted(routeId >> 8, routeId & 255);
    }

    /** Announces one prefix on {@code path} for each route id from {@code firstId} to before {@code endId}. */
    void announceRoutes(int firstId, int endId, Role role, int... path) {
        Update route = Update.of(role, path);
        runForEach(firstId, endId, routeId -> {
            PrefixText.parse(formatPrefix(routeId), route);
            session.announce(routeId, routeId, route);
        });
    }

    void withdrawRoutes(int firstId, int endId) {
        runForEach(firstId, endId, session::withdraw);
    }

    private void runForEach(int firstId, int endId, IntConsumer action) {
        CompletableFuture.runAsync(() -> IntStream.range(firstId, endId).forEach(action), transport.getNextEventLoop())
                .join();
    }

    @Override
    public void close() {
        transport.close();
    }
}
