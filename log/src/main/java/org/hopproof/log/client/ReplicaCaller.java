package org.hopproof.log.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;

/**
 * A client's requests to the replicas. It stays with the replica that its {@link ReplicaSelector} names, and moves to another on
 * any failure. Requests may start on any thread; all else is confined to the one event loop of its transport.
 */
final class ReplicaCaller {
    record Response<T>(T value, HostRecord server) {}

    private static final int MAX_CONCURRENT_COUNT = 16;
    private static final long READ_TIMEOUT_MILLIS = 6000;
    private static final long APPEND_TIMEOUT_MILLIS = 15_000;
    private static final long MAX_RETRY_DELAY_MILLIS = 250;

    /** An attempt that fails after this time counts as a timeout. */
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Longer than the interval of a host that has no relay. */
    private static final long IDLE_TIMEOUT_MILLIS = 7000;

    /** A sync this soon after a write is direct, since a relay could date the write by it. */
    private static final long WRITE_SYNC_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Identity identity;
    private final KnownReplicas knownReplicas;
    private final Transport transport;
    private final EventLoop eventLoop;
    private final Clock clock;
    private final Map<HostRecord, RpcClient> connections = new HashMap<>();
    private final Set<CompletableFuture<?>> pending = ConcurrentHashMap.newKeySet();
    private final SplittableRandom random =
            new SplittableRandom(ThreadLocalRandom.current().nextLong());
    private final ReplicaSelector selector = new ReplicaSelector(random);
    private final RetryPacer pacer = new RetryPacer(random);
    private final Deque<Request<?>> waitingWrites = new ArrayDeque<>();
    private volatile List<Map.Entry<Integer, SigningKey>> signers;
    private volatile boolean isClosed;
    private volatile long lastPrivateWriteNanos;
    private int signerCursor;
    private int concurrentCount;
    private long lastWriteNanos;

    ReplicaCaller(
            Identity identity,
            List<Map.Entry<Integer, SigningKey>> signers,
            KnownReplicas knownReplicas,
            Transport transport,
            Clock clock) {
        this.identity = identity;
        this.signers = signers;
        this.knownReplicas = knownReplicas;
        this.transport = transport;
        this.clock = clock;
        eventLoop = transport.getNextEventLoop();
        lastWriteNanos = clock.getMonotonicNanos() - WRITE_SYNC_NANOS;
        lastPrivateWriteNanos = lastWriteNanos;
    }

    void setSigners(List<Map.Entry<Integer, SigningKey>> newSigners) {
        signers = newSigners;
    }

    void setHostCount(int hostCount) {
        pacer.setHostCount(hostCount);
    }

    boolean hasWrittenLately() {
        return clock.getMonotonicNanos() - lastWriteNanos < WRITE_SYNC_NANOS;
    }

    /** Follows a transaction without a command, whose time the log does not show. Thread-safe. */
    void recordPrivateWrite() {
        lastPrivateWriteNanos = clock.getMonotonicNanos();
    }

    boolean hasWrittenPrivatelyLately() {
        return clock.getMonotonicNanos() - lastPrivateWriteNanos < WRITE_SYNC_NANOS;
    }

    /** Follows a direct sync whose result is usable. */
    void recordSync(Directory directory) {
        setHostCount(directory.getHostCount());
        selector.recordSuccess();
        probeFirstChoice();
    }

    void leaveReplica(HostRecord failed) {
        selector.recordFailure(failed, knownReplicas.getReplicas(), clock.getMonotonicNanos());
    }

    private void probeFirstChoice() {
        HostRecord first = selector.takeDueProbe(knownReplicas.getReplicas(), clock.getMonotonicNanos());
        if (first != null) {
            ReplicaStatus.fetchFrom(getConnection(first))
                    .thenAcceptAsync(
                            status -> {
                                if (status.isReady()) {
                                    selector.recordReady(first);
                                }
                            },
                            eventLoop);
        }
    }

    RpcClient getConnection(HostRecord replica) {
        return connections.computeIfAbsent(replica, this::createConnection);
    }

    void closeConnection(HostRecord replica) {
        RpcClient connection = connections.remove(replica);
        if (connection != null) {
            connection.close();
        }
    }

    RpcClient createConnection(HostRecord replica) {
        return createConnection(transport, replica).setIdleTimeout(IDLE_TIMEOUT_MILLIS);
    }

    /** Thread-safe. */
    RpcClient createConnection(Transport connectionTransport, HostRecord replica) {
        return new RpcClient(connectionTransport, identity, replica, createHello(Method.HELLO));
    }

    RpcClient.Hello createHello(Enum<?> method) {
        return SessionGrant.createHello(method, this::signGrant);
    }

    private SessionGrant signGrant() {
        List<Map.Entry<Integer, SigningKey>> known = signers;
        Map.Entry<Integer, SigningKey> signer = known.get(signerCursor % known.size());
        return SessionGrant.sign(
                knownReplicas.getFederation(), signer.getKey(), signer.getValue(), identity.getFingerprint());
    }

    <T> CompletableFuture<T> callAny(Method method, byte[] payload, Function<ByteBuf, T> reader) {
        return call(method, payload, reader, true).thenApply(Response::value);
    }

    /** Without {@code isRetried}, it asks each replica at most once. */
    <T> CompletableFuture<Response<T>> call(
            Method method, byte[] payload, Function<ByteBuf, T> reader, boolean isRetried) {
        Request<T> request = new Request<>(method, payload, reader, isRetried);
        startOnEventLoop(request.result, request::startAttempt);
        return request.result;
    }

    /** Runs {@code task}, and fails {@code result} if this client is closed before that completes. */
    @SuppressWarnings("CollectionUndefinedEquality")
    void startOnEventLoop(CompletableFuture<?> result, Runnable task) {
        pending.add(result);
        result.whenComplete((value, failure) -> pending.remove(result));
        try {
            if (isClosed) {
                throw new RejectedExecutionException();
            }
            eventLoop.execute(task);
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(new IOException("the log client is closed"));
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    void close() {
        isClosed = true;
        pending.forEach(result -> result.completeExceptionally(new IOException("the log client is closed")));
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(() -> connections.values().forEach(RpcClient::close));
        }
    }

    private final class Request<T> {
        final CompletableFuture<Response<T>> result = new CompletableFuture<>();
        private final Method method;
        private final byte[] payload;
        private final Function<ByteBuf, T> reader;
        private final boolean isRetried;
        private final long startNanos = System.nanoTime();
        private final Set<HostRecord> replicasWithoutBlock = new HashSet<>();
        private long sentNanos;
        private int failureCount;
        private int denialCount;

        Request(Method method, byte[] payload, Function<ByteBuf, T> reader, boolean isRetried) {
            this.isRetried = isRetried;
            this.method = method;
            this.payload = payload;
            this.reader = reader;
        }

        private boolean isWrite() {
            return method == Method.APPEND || method == Method.TRANSACT;
        }

        void startAttempt() {
            long waitNanos = pacer.getWaitNanos(System.nanoTime());
            if (waitNanos > 0) {
                eventLoop.schedule(this::sendAttempt, waitNanos, TimeUnit.NANOSECONDS);
            } else {
                sendAttempt();
            }
        }

        void sendAttempt() {
            if (concurrentCount >= MAX_CONCURRENT_COUNT && isWrite()) {
                waitingWrites.add(this);
                return;
            }
            concurrentCount++;
            sentNanos = System.nanoTime();
            HostRecord selected = selector.selectReplica(knownReplicas.getReplicas());
            getConnection(selected).call(method, payload, reader).whenComplete((value, failure) -> {
                concurrentCount--;
                if (failure == null) {
                    lastWriteNanos = isWrite() ? clock.getMonotonicNanos() : lastWriteNanos;
                    pacer.recordSuccess();
                    result.complete(new Response<>(value, selected));
                } else {
                    handleFailure(selected, RpcException.from(failure));
                }
                if (!waitingWrites.isEmpty() && concurrentCount < MAX_CONCURRENT_COUNT && !isClosed) {
                    waitingWrites.remove().sendAttempt();
                }
            });
        }

        private RetryPacer.Failure classifyFailure(RpcException failure) {
            if (failure.isShed()) {
                return RetryPacer.Failure.SHED;
            }
            return System.nanoTime() - sentNanos >= MIN_TIMEOUT_NANOS
                    ? RetryPacer.Failure.TIMEOUT
                    : RetryPacer.Failure.PROMPT;
        }

        private void handleFailure(HostRecord failed, RpcException failure) {
            failureCount++;
            if (failure.getCode() == RpcException.Code.NOT_FOUND) {
                replicasWithoutBlock.add(failed);
            }
            if (failure.getCode() == RpcException.Code.UNAVAILABLE
                    || failure.getCode() == RpcException.Code.NOT_FOUND) {
                leaveReplica(failed);
                pacer.recordFailure(System.nanoTime(), classifyFailure(failure));
            } else if (failure.getCode() == RpcException.Code.DENIED) {
                signerCursor = (signerCursor + 1) % signers.size();
                denialCount++;
            }
            long timeoutMillis = isWrite() ? APPEND_TIMEOUT_MILLIS : isRetried ? READ_TIMEOUT_MILLIS : 0;
            boolean isEachReplicaTried =
                    failureCount >= knownReplicas.getReplicas().size();
            if (failure.getCode() == RpcException.Code.MALFORMED || denialCount >= signers.size()) {
                result.completeExceptionally(failure);
            } else if (isClosed
                    || (isEachReplicaTried
                            && System.nanoTime() - startNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis))) {
                result.completeExceptionally(
                        replicasWithoutBlock.containsAll(knownReplicas.getReplicas())
                                ? new MissingBlockException(Binary.decode(payload, ByteBuf::readLong))
                                : new IOException("the log is unavailable; " + failure.getMessage()));
            } else {
                long delayMillis = isEachReplicaTried ? Math.min(MAX_RETRY_DELAY_MILLIS, 10L * failureCount) : 0;
                eventLoop.schedule(this::startAttempt, delayMillis, TimeUnit.MILLISECONDS);
            }
        }
    }
}
