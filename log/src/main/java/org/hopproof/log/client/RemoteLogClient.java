package org.hopproof.log.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.head.DirectoryBuilder;
import org.hopproof.log.head.HostRelays;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.head.RelayedReader;
import org.hopproof.log.head.SyncResult;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.log.wire.DirectoryUpdate;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.log.wire.SyncRequest;
import org.hopproof.log.wire.SyncResponse;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * A client of the replicas. It stays with the replica that its {@link ReplicaSelector} names, and
 * moves to another on any failure. Any replica serves both syncs and appends. A host whose route has a shared relay gets heads,
 * blocks and snapshots through that instead, with a {@link RelayedReader}. All state is confined to its one thread.
 */
public final class RemoteLogClient implements LogClient, RegisterClient {
    /** The most commands or transactions in one request. A request is never split between blocks. */
    public static final int MAX_BATCH_COUNT = 1024;

    private static final int TARGET_BATCH_LENGTH = 256 << 10;
    private static final int MAX_CONCURRENT_COUNT = 16;
    private static final long READ_TIMEOUT_MILLIS = 6000;
    private static final long APPEND_TIMEOUT_MILLIS = 15_000;
    private static final long MAX_RETRY_DELAY_MILLIS = 250;

    /** Longer than the interval of a host that has no relay. */
    private static final long IDLE_TIMEOUT_MILLIS = 7000;

    /** A sync this soon after a write is direct, since a relay could date the write by it. */
    private static final long WRITE_SYNC_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Identity identity;
    private final Fingerprint fingerprint;
    private final Transport transport;
    private final EventLoop eventLoop;
    private final Map<HostRecord, RpcClient> connections = new HashMap<>();
    private final Set<CompletableFuture<?>> pending = ConcurrentHashMap.newKeySet();
    private final SnapshotCheck snapshotCheck = new SnapshotCheck(this::createConnection);
    private final KnownReplicas knownReplicas;
    private final Clock clock;
    private final ReplicaSelector selector =
            new ReplicaSelector(new SplittableRandom(ThreadLocalRandom.current().nextLong()));
    private final TransactionBatcher batcher =
            new TransactionBatcher(payload -> callAny(Method.TRANSACT, payload, EntryCodec::readResults));
    private final Deque<Request<?>> waitingWrites = new ArrayDeque<>();
    private volatile List<Map.Entry<Integer, SigningKey>> signers;
    private int signerCursor;
    private int concurrentCount;
    private final boolean isTransportShared;
    private final RelayedReader relayedReader;
    private final RelayPorts relayPorts = new RelayPorts();
    private long lastWriteNanos;
    private volatile boolean isClosed;

    private RemoteLogClient(
            Federation federation,
            Identity identity,
            List<Map.Entry<Integer, SigningKey>> signers,
            Environment environment) {
        this(federation, identity, signers, environment, null, new DirectoryBuilder());
    }

    private RemoteLogClient(
            Federation federation,
            Identity identity,
            List<Map.Entry<Integer, SigningKey>> signers,
            Environment environment,
            @Nullable Transport sharedTransport,
            DirectoryBuilder builder) {
        if (federation.replicas().isEmpty() || signers.isEmpty()) {
            throw new BadInputException("a log client needs at least one replica and one network key");
        }
        knownReplicas = new KnownReplicas(federation);
        this.identity = identity;
        fingerprint = identity.getFingerprint();
        this.signers = signers;
        clock = environment.clock();
        lastWriteNanos = clock.getMonotonicNanos() - WRITE_SYNC_NANOS;
        isTransportShared = sharedTransport != null;
        transport =
                sharedTransport != null ? sharedTransport : new Transport("log-client", 1, environment.interceptor());
        eventLoop = transport.getNextEventLoop();
        relayedReader = new RelayedReader(
                identity,
                relayPorts,
                builder,
                clock,
                new SplittableRandom(ThreadLocalRandom.current().nextLong()));
    }

    /** Creates a host's client. It gets access while the host is bound, or any of {@code hostedKeys} is admitted. */
    public static RemoteLogClient createForHost(
            Federation federation, Identity identity, Map<Integer, NetworkKeys> hostedKeys, Environment environment) {
        List<Map.Entry<Integer, SigningKey>> signers = new ArrayList<>();
        hostedKeys.forEach((asn, keys) -> signers.add(Map.entry(asn, keys.getSigner())));
        return new RemoteLogClient(federation, identity, signers, environment);
    }

    /** Creates one of many hosts' clients on {@code transport}, which has one event loop and stays open. */
    public static RemoteLogClient createOnTransport(
            Federation federation,
            Identity identity,
            int asn,
            NetworkKeys keys,
            Transport transport,
            DirectoryBuilder builder) {
        return new RemoteLogClient(
                federation,
                identity,
                List.of(Map.entry(asn, keys.getSigner())),
                Environment.SYSTEM,
                transport,
                builder);
    }

    /** Creates a client that needs no network's key: for a bound host, or for a listed relay, which may only read. */
    public static RemoteLogClient createForBoundHost(
            Federation federation, Identity identity, Environment environment) {
        return createForWriter(federation, identity, 0, environment);
    }

    /** Creates a client for a key that the register of {@code asn} lists, such as a recovery key or an invited host's. */
    public static RemoteLogClient createForWriter(
            Federation federation, Identity identity, int asn, Environment environment) {
        return new RemoteLogClient(federation, identity, List.of(Map.entry(asn, SigningKey.generate())), environment);
    }

    public static RemoteLogClient createForOperator(
            Federation federation, SigningKey federationKey, Environment environment) {
        return new RemoteLogClient(federation, Identity.generate(), List.of(Map.entry(0, federationKey)), environment);
    }

    /** Returns the federation with the newest replica list that a sync has shown, and during a replacement the earlier replicas too. */
    @Override
    public Federation getFederation() {
        return knownReplicas.getFederation();
    }

    /** Rewrites {@code file} whenever a sync shows another replica list, so that a restart finds the replicas. */
    public RemoteLogClient updateFederationFile(Path file) {
        knownReplicas.setFederationFile(file);
        return this;
    }

    @Override
    public RegisterClient getRegisterClient(Fingerprint key) {
        return this;
    }

    @Override
    public void setHostedKeys(List<Map.Entry<Integer, NetworkKeys>> hostedKeys) {
        if (!hostedKeys.isEmpty()) {
            signers = hostedKeys.stream()
                    .map(entry -> Map.entry(entry.getKey(), entry.getValue().getSigner()))
                    .toList();
        }
    }

    @Override
    public CompletableFuture<List<Outcome>> append(List<Command> commands) {
        List<Outcome> outcomes = new ArrayList<>(commands.size());
        CompletableFuture<?> appended = CompletableFuture.completedFuture(null);
        for (byte[] batch : encodeBatches(commands)) {
            appended = appended.thenCompose(ignored ->
                            callAny(Method.APPEND, batch, input -> Binary.readList(input, Outcome::readFrom)))
                    .thenAccept(outcomes::addAll);
        }
        return appended.thenApply(ignored -> outcomes);
    }

    private static List<byte[]> encodeBatches(List<Command> commands) {
        List<byte[]> batches = new ArrayList<>();
        for (var iterator = commands.iterator(); iterator.hasNext(); ) {
            batches.add(Binary.encode(output -> {
                int count = 0;
                output.writeInt(0);
                while (iterator.hasNext() && count < MAX_BATCH_COUNT && output.writerIndex() < TARGET_BATCH_LENGTH) {
                    iterator.next().writeTo(output);
                    count++;
                }
                output.setInt(0, count);
            }));
        }
        return batches;
    }

    @Override
    public CompletableFuture<TransactionOutcome> submit(Transaction transaction) {
        return batcher.submitTransaction(transaction);
    }

    @Override
    public CompletableFuture<Directory> sync(Directory known) {
        return sync(known, List.of()).thenApply(RegisterSync::directory);
    }

    @Override
    public CompletableFuture<RegisterSync> sync(Directory known, List<RegisterQuery> queries) {
        return readRegisters(known, queries, false);
    }

    @Override
    public CompletableFuture<Directory> poll(Directory known) {
        return poll(known, List.of()).thenApply(RegisterSync::directory);
    }

    @Override
    public CompletableFuture<RegisterSync> poll(Directory known, List<RegisterQuery> queries) {
        return readRegisters(known, queries, true);
    }

    private CompletableFuture<RegisterSync> readRegisters(
            Directory known, List<RegisterQuery> queries, boolean isPeriodic) {
        return new RegisterReader(this::sendSync, queries).readRegisters(known, isPeriodic);
    }

    private CompletableFuture<SyncResult> sendSync(Directory known, SyncRequest request) {
        if (!request.queries().isEmpty()) {
            return syncDirectly(known, request, true);
        }
        CompletableFuture<SyncResult> result = new CompletableFuture<>();
        startOnEventLoop(
                result,
                () -> chooseRoute(known, request).whenComplete((synced, failure) -> {
                    if (failure == null) {
                        result.complete(synced);
                    } else {
                        result.completeExceptionally(failure);
                    }
                }));
        return result;
    }

    /** A snapshot from a replica is compared with the others at direct syncs. */
    private CompletableFuture<SyncResult> chooseRoute(Directory known, SyncRequest request) {
        boolean followsWrite = !request.isPeriodic() && clock.getMonotonicNanos() - lastWriteNanos < WRITE_SYNC_NANOS;
        boolean needsWitness =
                snapshotCheck.isPending() && knownReplicas.getReplicas().size() > 1;
        if (!(followsWrite || needsWitness)
                || HostRelays.find(known, fingerprint).relays().isEmpty()) {
            return relayedReader.sync(known, request);
        }
        return syncDirectly(known, request, false)
                .exceptionallyComposeAsync(
                        failure -> snapshotCheck.isContradicted()
                                ? CompletableFuture.failedFuture(failure)
                                : relayedReader.sync(known, request),
                        eventLoop);
    }

    private CompletableFuture<SyncResult> syncDirectly(Directory known, SyncRequest sync, boolean isRetried) {
        Request<SyncResponse> request = startRequest(Method.SYNC, sync.toBytes(), SyncResponse::readFrom, isRetried);
        return request.result.thenComposeAsync(
                response -> applyResponse(known, response, Objects.requireNonNull(request.server)), eventLoop);
    }

    private CompletableFuture<SyncResult> applyResponse(Directory known, SyncResponse response, HostRecord server) {
        DirectoryUpdate update = response.update();
        if (!update.ancestor().equals(known.getHead())) {
            // This replica may lead alone from an old image of its machine, while the others have the log.
            leaveReplica(server);
            return CompletableFuture.failedFuture(new ForkException(known.getHead(), update.ancestor()));
        }
        Directory directory = update.applyTo(known);
        boolean isReadable = response.reads().values().stream().noneMatch(RegisterRead.Unreadable.class::isInstance);
        return snapshotCheck
                .checkDirectory(directory, server, update.snapshot().length > 0, knownReplicas.getReplicas())
                .whenComplete((ignored, failure) -> {
                    if (failure == null && isReadable) {
                        selector.recordSuccess();
                        probeFirstChoice();
                    } else {
                        leaveReplica(server);
                    }
                })
                .thenCompose(ignored -> updateReplicas(directory, server))
                .thenApply(ignored -> new SyncResult(directory, response.isConfirmed(), response.reads()));
    }

    private void leaveReplica(HostRecord failed) {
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

    /** During a replacement, asks {@code server} whether it is complete. A failure only defers that to the next sync. */
    private CompletableFuture<?> updateReplicas(Directory directory, HostRecord server) {
        knownReplicas.recordDirectory(directory);
        return knownReplicas.isReplacementPending()
                ? ReplicaStatus.fetchFrom(getConnection(server))
                        .thenAcceptAsync(status -> knownReplicas.recordVoters(status.voters()), eventLoop)
                        .exceptionally(failure -> null)
                : CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<List<Block>> readBlocks(long height) {
        return callAny(
                Method.READ_BLOCKS,
                Binary.encode(output -> output.writeLong(height)),
                input -> Binary.readList(input, Block::readFrom));
    }

    /** Asks one replica, without retrying. The operator's client gets an answer even while the log is unavailable. */
    public CompletableFuture<ReplicaStatus> readStatus(HostRecord replica) {
        return CompletableFuture.supplyAsync(() -> getConnection(replica), eventLoop)
                .thenCompose(ReplicaStatus::fetchFrom);
    }

    /** Makes one replica continue with a bare majority, without retrying. Only the operator's client may. */
    public CompletableFuture<?> requestResume(HostRecord replica) {
        return CompletableFuture.supplyAsync(() -> getConnection(replica), eventLoop)
                .thenCompose(connection -> connection.call(Method.RESUME, new byte[0], ByteBuf::readableBytes));
    }

    private RpcClient getConnection(HostRecord replica) {
        return connections.computeIfAbsent(replica, this::createConnection);
    }

    private RpcClient createConnection(HostRecord replica) {
        return createConnection(transport, replica).setIdleTimeout(IDLE_TIMEOUT_MILLIS);
    }

    /** Returns a connection with this client's key and grant, which the caller closes. Thread-safe. */
    public RpcClient createConnection(Transport connectionTransport, HostRecord replica) {
        return new RpcClient(connectionTransport, identity, replica, SessionGrant.createHello(this::signGrant));
    }

    private SessionGrant signGrant() {
        List<Map.Entry<Integer, SigningKey>> known = signers;
        Map.Entry<Integer, SigningKey> signer = known.get(signerCursor % known.size());
        return SessionGrant.sign(getFederation(), signer.getKey(), signer.getValue(), fingerprint);
    }

    private <T> CompletableFuture<T> callAny(Method method, byte[] payload, Function<ByteBuf, T> reader) {
        return startRequest(method, payload, reader, true).result;
    }

    private <T> Request<T> startRequest(Method method, byte[] payload, Function<ByteBuf, T> reader, boolean isRetried) {
        Request<T> request = new Request<>(method, payload, reader, isRetried);
        startOnEventLoop(request.result, request::sendAttempt);
        return request;
    }

    /** Runs {@code task}, and fails {@code result} if this client is closed before that completes. */
    @SuppressWarnings("CollectionUndefinedEquality")
    private void startOnEventLoop(CompletableFuture<?> result, Runnable task) {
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

    @Override
    public void close() {
        isClosed = true;
        if (isTransportShared) {
            eventLoop.execute(() -> {
                connections.values().forEach(RpcClient::close);
                relayPorts.connectionsByRelay.values().forEach(RpcClient::close);
            });
        } else {
            transport.close();
        }
        pending.forEach(result -> result.completeExceptionally(new IOException("the log client is closed")));
    }

    private final class RelayPorts implements RelayedReader.Ports {
        final Map<HostRecord, RpcClient> connectionsByRelay = new HashMap<>();

        @Override
        public CompletableFuture<byte[]> callRelay(HostRecord relay, RelayMethod method, byte[] payload) {
            return isClosed
                    ? new CompletableFuture<>()
                    : connectionsByRelay
                            .computeIfAbsent(relay, this::connectRelay)
                            .call(method, payload);
        }

        private RpcClient connectRelay(HostRecord relay) {
            return new RpcClient(transport, identity, relay, null)
                    .setIdleTimeout(IDLE_TIMEOUT_MILLIS * 2)
                    .setUntrustedServer(RelayMethod.SERVER_NAME, RelayMethod.MAX_RESPONSE_LENGTH);
        }

        @Override
        public void disconnectRelay(HostRecord relay) {
            RpcClient connection = connectionsByRelay.remove(relay);
            if (connection != null) {
                connection.close();
            }
        }

        @Override
        public CompletableFuture<HostRelays> fetchRelays() {
            return callAny(Method.LIST_RELAYS, new byte[0], HostRelays::readFrom);
        }

        @Override
        public CompletableFuture<SyncResult> syncDirectly(Directory known, SyncRequest request, boolean isRetried) {
            return RemoteLogClient.this.syncDirectly(known, request, isRetried);
        }

        @Override
        public List<HostRecord> getReplicas() {
            return knownReplicas.getReplicas();
        }

        @Override
        public void recordDirectory(Directory directory, boolean areVotersPublished) {
            knownReplicas.recordDirectory(directory);
            if (areVotersPublished && knownReplicas.isReplacementPending()) {
                knownReplicas.recordVoters(directory.getFederation().replicas());
            }
        }

        @Override
        public Runnable scheduleTask(long delayMillis, Runnable task) {
            if (isClosed) {
                return () -> {};
            }
            Future<?> scheduled = eventLoop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
            return () -> scheduled.cancel(false);
        }
    }

    private final class Request<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        private final Method method;
        private final byte[] payload;
        private final Function<ByteBuf, T> reader;
        private final boolean isRetried;
        private final long startNanos = System.nanoTime();
        private final Set<HostRecord> replicasWithoutBlock = new HashSet<>();
        private @Nullable HostRecord server;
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

        void sendAttempt() {
            if (concurrentCount >= MAX_CONCURRENT_COUNT && isWrite()) {
                waitingWrites.add(this);
                return;
            }
            concurrentCount++;
            HostRecord selected = selector.selectReplica(knownReplicas.getReplicas());
            server = selected;
            getConnection(selected).call(method, payload, reader).whenComplete((value, failure) -> {
                concurrentCount--;
                if (failure == null) {
                    lastWriteNanos = isWrite() ? clock.getMonotonicNanos() : lastWriteNanos;
                    result.complete(value);
                } else {
                    handleFailure(selected, RpcException.from(failure));
                }
                if (!waitingWrites.isEmpty() && concurrentCount < MAX_CONCURRENT_COUNT && !isClosed) {
                    waitingWrites.remove().sendAttempt();
                }
            });
        }

        private void handleFailure(HostRecord failed, RpcException failure) {
            failureCount++;
            if (failure.getCode() == RpcException.Code.NOT_FOUND) {
                replicasWithoutBlock.add(failed);
            }
            if (failure.getCode() == RpcException.Code.UNAVAILABLE
                    || failure.getCode() == RpcException.Code.NOT_FOUND) {
                leaveReplica(failed);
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
                eventLoop.schedule(this::sendAttempt, delayMillis, TimeUnit.MILLISECONDS);
            }
        }
    }
}
