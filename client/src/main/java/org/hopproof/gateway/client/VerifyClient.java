package org.hopproof.gateway.client;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Verifies paths at any number of nodes and returns futures. It connects on first use, and again after a connection has
 * ended. Thread-safe. It allocates for each request; {@link StreamClient} does not.
 */
public final class VerifyClient implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final String CLOSED_MESSAGE = "the client is closed";

    /** True on the event loop of every client. Two that waited for each other's termination would deadlock. */
    private static final ThreadLocal<Boolean> IS_EVENT_LOOP = ThreadLocal.withInitial(() -> false);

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

    private record Login(int asn, String credential) {}

    /** @param deniedLogin null for the connection that all other logins at {@code address} share */
    private record ConnectionKey(
            Address address,
            Fingerprint hostFingerprint,
            @Nullable Login deniedLogin) {}

    private record Connection(StreamClient client, Map<Login, StreamSession> sessions) {}

    private final Transport transport = new Transport("verify-client", 1, Transport.Interceptor.NONE);
    private final EventLoop eventLoop = transport.getNextEventLoop();
    private final Map<ConnectionKey, Connection> connections = new HashMap<>();
    private final Int2ObjectOpenHashMap<Batch> batches = new Int2ObjectOpenHashMap<>();
    private int nextBatchKey;

    /** Guarded by this. */
    private boolean isClosed;

    /** Opens the session of {@code profile}. Fails with an IOException if the node is unreachable or denies it. */
    public CompletableFuture<Void> openSession(ClientProfile profile) {
        CompletableFuture<StreamSession> session = new CompletableFuture<>();
        if (!submitTask(session, () -> session.complete(getSession(profile)))) {
            session.completeExceptionally(new IOException(CLOSED_MESSAGE));
        }
        return session.thenCompose(StreamSession::whenOpen);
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
        boolean isSubmitted = submitTask(batch.future, () -> {
            int key = nextBatchKey++;
            batches.put(key, batch);
            for (int index = 0; index < requests.size(); index++) {
                Request request = requests.get(index);
                getSession(request.profile()).verify((long) key << 32 | index, request.update(), withEvidence);
            }
        });
        if (!isSubmitted) {
            batch.future.complete(requests.stream()
                    .map(unused -> Result.refuse(Reason.UNREACHABLE, CLOSED_MESSAGE))
                    .toList());
        }
        return batch.future;
    }

    /**
     * Runs {@code task} on the event loop before {@link #close} ends the connections, or returns false. If it throws,
     * {@code future} fails.
     */
    private synchronized boolean submitTask(CompletableFuture<?> future, Runnable task) {
        if (isClosed) {
            return false;
        }
        eventLoop.execute(() -> {
            IS_EVENT_LOOP.set(true);
            try {
                task.run();
            } catch (RuntimeException e) {
                future.completeExceptionally(e);
            }
        });
        return true;
    }

    /**
     * A denied login is tried again, since its host may not have had a new credential yet. That happens on a connection of
     * its own, because a host closes one with many denials.
     */
    private StreamSession getSession(ClientProfile profile) {
        Login login = new Login(profile.asn(), profile.credential());
        Connection connection =
                getConnection(new ConnectionKey(profile.streamAddress(), profile.hostFingerprint(), null));
        StreamSession session = connection.sessions().get(login);
        if (session != null && session.refusal != null) {
            connection = getConnection(new ConnectionKey(profile.streamAddress(), profile.hostFingerprint(), login));
            session = connection.sessions().get(login);
        }
        if (session == null || session.refusal != null) {
            session = connection.client().openSession(login.asn(), login.credential(), this::recordResult);
            connection.sessions().put(login, session);
        }
        return session;
    }

    private Connection getConnection(ConnectionKey key) {
        Connection connection = connections.get(key);
        if (connection == null || connection.client().isClosed()) {
            connection = new Connection(
                    new StreamClient(transport, eventLoop, key.address(), key.hostFingerprint(), TIMEOUT),
                    new HashMap<>());
            connections.put(key, connection);
        }
        return connection;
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

    /** Refuses the requests that have no result, and all later ones. It waits for that, except in a callback that any client runs. */
    @Override
    public void close() {
        synchronized (this) {
            if (!isClosed) {
                isClosed = true;
                eventLoop.execute(this::closeConnections);
            }
        }
        if (!IS_EVENT_LOOP.get()) {
            eventLoop.terminationFuture().awaitUninterruptibly();
        }
    }

    private void closeConnections() {
        try {
            connections.values().forEach(connection -> connection.client().close());
        } finally {
            transport.startShutdown();
        }
    }
}
