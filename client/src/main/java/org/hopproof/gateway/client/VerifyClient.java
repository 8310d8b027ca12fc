package org.hopproof.gateway.client;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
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

    /** One update and the node that should verify it. */
    public record Request(ClientProfile profile, Update update) {}

    private static final class Batch {
        final CompletableFuture<List<Result>> future = new CompletableFuture<>();
        final Result[] results;
        int resultCount;

        Batch(int size) {
            results = new Result[size];
        }
    }

    private record Connection(StreamClient client, Int2ObjectOpenHashMap<StreamSession> sessions) {}

    private final Transport transport = new Transport("verify-client", 1, Transport.Interceptor.NONE);
    private final EventLoop eventLoop = transport.getNextEventLoop();
    private final Map<Address, Connection> connections = new HashMap<>();
    private final Int2ObjectOpenHashMap<Batch> batches = new Int2ObjectOpenHashMap<>();
    private int nextBatchKey;

    /** Opens the session of {@code profile}. Fails with an IOException if the node is unreachable or denies it. */
    public CompletableFuture<Void> openSession(ClientProfile profile) {
        return CompletableFuture.supplyAsync(() -> getSession(profile), eventLoop)
                .thenCompose(StreamSession::whenOpen);
    }

    /** Returns a future that always gets a result, refused if need be. {@code update} may be reused at once. */
    public CompletableFuture<Result> verify(ClientProfile profile, Update update, boolean withEvidence) {
        return verifyAll(List.of(new Request(profile, update.copy())), withEvidence)
                .thenApply(results -> results.get(0));
    }

    /** Sends {@code requests} together and returns their results in order. The updates must not change until then. */
    public CompletableFuture<List<Result>> verifyAll(List<Request> requests, boolean withEvidence) {
        if (requests.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        Batch batch = new Batch(requests.size());
        eventLoop.execute(() -> {
            int key = nextBatchKey++;
            batches.put(key, batch);
            for (int index = 0; index < requests.size(); index++) {
                Request request = requests.get(index);
                getSession(request.profile()).verify((long) key << 32 | index, request.update(), withEvidence);
            }
        });
        return batch.future;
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
            session = connection.client().openSession(profile.asn(), profile.credential(), this::recordResult);
            connection.sessions().put(profile.asn(), session);
        }
        return session;
    }

    private void recordResult(long tag, Result result) {
        int key = (int) (tag >>> 32);
        Batch batch = batches.get(key);
        batch.results[(int) tag] = result.copy();
        if (++batch.resultCount == batch.results.length) {
            batches.remove(key);
            batch.future.complete(List.of(batch.results));
        }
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
