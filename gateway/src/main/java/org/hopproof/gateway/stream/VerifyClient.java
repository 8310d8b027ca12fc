package org.hopproof.gateway.stream;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;

/**
 * Verifies paths at any number of nodes and returns futures. It connects on first use, and again after a connection has
 * ended. Thread-safe. It allocates for each request; {@link StreamClient} does not.
 */
public final class VerifyClient implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private record Connection(StreamClient client, Int2ObjectOpenHashMap<StreamSession> sessions) {}

    private final Transport transport = new Transport("verify-client", 1, Transport.Interceptor.NONE);
    private final EventLoop eventLoop = transport.getNextEventLoop();
    private final Map<Address, Connection> connections = new HashMap<>();
    private final Long2ObjectOpenHashMap<CompletableFuture<Result>> futures = new Long2ObjectOpenHashMap<>();
    private long nextTag;

    /** Opens the session of {@code profile}. Fails with an IOException if the node is unreachable or denies it. */
    public CompletableFuture<Void> openSession(ClientProfile profile) {
        return CompletableFuture.supplyAsync(() -> getSession(profile), eventLoop)
                .thenCompose(StreamSession::whenOpen);
    }

    /** Returns a future that always gets a result, refused if need be. {@code update} may be reused at once. */
    public CompletableFuture<Result> verify(ClientProfile profile, Update update, boolean withEvidence) {
        CompletableFuture<Result> future = new CompletableFuture<>();
        Update copy = update.copy();
        eventLoop.execute(() -> {
            long tag = nextTag++;
            futures.put(tag, future);
            getSession(profile).verify(tag, copy, withEvidence);
        });
        return future;
    }

    private StreamSession getSession(ClientProfile profile) {
        Connection connection = connections.get(profile.streamAddress());
        if (connection == null || connection.client().isClosed()) {
            connection = new Connection(
                    new StreamClient(transport, eventLoop, profile.streamAddress(), profile.hostFingerprint(), TIMEOUT),
                    new Int2ObjectOpenHashMap<>());
            connections.put(profile.streamAddress(), connection);
        }
        StreamSession session = connection.sessions().get(profile.asn());
        if (session == null) {
            session = connection.client().openSession(profile.asn(), profile.credential(), this::completeFuture);
            connection.sessions().put(profile.asn(), session);
        }
        return session;
    }

    private void completeFuture(long tag, Result result) {
        futures.remove(tag).complete(result.copy());
    }

    @Override
    public void close() {
        eventLoop
                .submit(() -> connections
                        .values()
                        .forEach(connection -> connection.client().close()))
                .awaitUninterruptibly();
        transport.close();
    }
}
