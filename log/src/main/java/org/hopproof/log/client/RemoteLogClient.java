package org.hopproof.log.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.HostOperation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.head.DirectoryBuilder;
import org.hopproof.log.head.HostRelays;
import org.hopproof.log.head.RedirectException;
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
import org.hopproof.log.wire.SyncRequest;
import org.hopproof.log.wire.SyncResponse;
import org.hopproof.net.Binary;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.jspecify.annotations.Nullable;

/**
 * A client of the log. Writes and reads of registers go to a replica, through a {@link ReplicaCaller}. A host whose route has a shared relay gets heads,
 * blocks and snapshots through that instead, and publishes its route there, with a {@link RelayedReader}. All state is confined to its one thread.
 */
public final class RemoteLogClient implements LogClient, RegisterClient {
    /** The most commands or transactions in one request. A request is never split between blocks. */
    public static final int MAX_BATCH_COUNT = 1024;

    private static final int TARGET_BATCH_LENGTH = 256 << 10;
    private static final long RELAY_IDLE_TIMEOUT_MILLIS = 15_000;

    private final Identity identity;
    private final Fingerprint fingerprint;
    private final Transport transport;
    private final boolean isTransportShared;
    private final EventLoop eventLoop;
    private final KnownReplicas knownReplicas;
    private final ReplicaCaller caller;
    private final DirectoryBuilder builder;
    private final SnapshotCheck snapshotCheck;
    private final TransactionBatcher batcher;
    private final RelayedReader relayedReader;
    private final RelayPorts relayPorts = new RelayPorts();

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
        this.builder = builder;
        fingerprint = identity.getFingerprint();
        isTransportShared = sharedTransport != null;
        transport =
                sharedTransport != null ? sharedTransport : new Transport("log-client", 1, environment.interceptor());
        eventLoop = transport.getNextEventLoop();
        caller = new ReplicaCaller(identity, signers, knownReplicas, transport, environment.clock());
        snapshotCheck = new SnapshotCheck(caller::createConnection);
        batcher = new TransactionBatcher(payload -> caller.callAny(Method.TRANSACT, payload, EntryCodec::readResults));
        relayedReader = new RelayedReader(
                identity,
                relayPorts,
                builder,
                environment.clock(),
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
            caller.setSigners(hostedKeys.stream()
                    .map(entry -> Map.entry(entry.getKey(), entry.getValue().getSigner()))
                    .toList());
        }
    }

    @Override
    public CompletableFuture<List<Outcome>> append(List<Command> commands) {
        if (commands.size() != 1
                || !(commands.get(0).operation() instanceof HostOperation.SetRoute operation
                        && operation.host().equals(fingerprint))) {
            return appendDirectly(commands);
        }
        return runOnEventLoop(() -> relayedReader.appendRoute(
                        operation.route(), encodeBatches(commands).get(0)))
                .thenApply(outcomes -> Binary.decode(outcomes, input -> Binary.readList(input, Outcome::readFrom)))
                .exceptionallyCompose(failure -> appendDirectly(commands));
    }

    private CompletableFuture<List<Outcome>> appendDirectly(List<Command> commands) {
        List<Outcome> outcomes = new ArrayList<>(commands.size());
        CompletableFuture<?> appended = CompletableFuture.completedFuture(null);
        for (byte[] batch : encodeBatches(commands)) {
            appended = appended.thenCompose(ignored ->
                            caller.callAny(Method.APPEND, batch, input -> Binary.readList(input, Outcome::readFrom)))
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
        CompletableFuture<TransactionOutcome> outcome = batcher.submitTransaction(transaction);
        return transaction.commands().isEmpty()
                ? outcome.whenComplete((unused, failure) -> caller.recordPrivateWrite())
                : outcome;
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
        return runOnEventLoop(() -> chooseRoute(known, request));
    }

    private <T> CompletableFuture<T> runOnEventLoop(Supplier<CompletableFuture<T>> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        caller.startOnEventLoop(
                result,
                () -> task.get().whenComplete((value, failure) -> {
                    if (failure == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(failure);
                    }
                }));
        return result;
    }

    /** A snapshot from a replica is compared with the others at direct syncs. */
    private CompletableFuture<SyncResult> chooseRoute(Directory known, SyncRequest request) {
        if (!request.queries().isEmpty()) {
            return beginDirectly(known, request, true);
        }
        boolean followsWrite = !request.isPeriodic() && caller.hasWrittenLately();
        boolean needsWitness =
                snapshotCheck.isPending() && knownReplicas.getReplicas().size() > 1;
        if (!(followsWrite || needsWitness)
                || HostRelays.find(known, fingerprint).relays().isEmpty()) {
            return relayedReader.sync(known, request);
        }
        return (needsWitness ? syncDirectly(known, request, false) : beginDirectly(known, request, false))
                .exceptionallyComposeAsync(
                        failure -> snapshotCheck.isContradicted()
                                ? CompletableFuture.failedFuture(failure)
                                : relayedReader.sync(known, request),
                        eventLoop);
    }

    /** A relay could date a private write by a read that follows it. */
    private CompletableFuture<SyncResult> beginDirectly(Directory known, SyncRequest request, boolean isRetried) {
        return caller.hasWrittenPrivatelyLately()
                ? syncDirectly(known, request, isRetried)
                : relayedReader.syncDirectly(known, request, isRetried);
    }

    private CompletableFuture<SyncResult> syncDirectly(Directory known, SyncRequest sync, boolean isRetried) {
        return caller.call(Method.SYNC, sync.toBytes(), input -> input.readSlice(input.readableBytes()), isRetried)
                .thenComposeAsync(
                        response -> {
                            byte[] redirect = SyncResponse.findRedirect(response.value());
                            if (redirect.length == 0) {
                                return applyResponse(
                                        known,
                                        Binary.decode(response.value(), SyncResponse::readFrom),
                                        response.server());
                            }
                            return CompletableFuture.failedFuture(
                                    new RedirectException(Binary.decode(redirect, HostRelays::readFrom)));
                        },
                        eventLoop);
    }

    private CompletableFuture<SyncResult> applyResponse(Directory known, SyncResponse response, HostRecord server) {
        DirectoryUpdate update = response.update();
        if (!update.ancestor().equals(known.getHead())) {
            // This replica may lead alone from an old image of its machine, while the others have the log.
            caller.leaveReplica(server);
            return CompletableFuture.failedFuture(new ForkException(known.getHead(), update.ancestor()));
        }
        Directory directory = builder.applyUpdate(known, update);
        boolean isReadable = response.reads().values().stream().noneMatch(RegisterRead.Unreadable.class::isInstance);
        return snapshotCheck
                .checkDirectory(directory, server, update.snapshot().length > 0, knownReplicas.getReplicas())
                .whenComplete((ignored, failure) -> {
                    if (failure == null && isReadable) {
                        caller.recordSync(directory);
                    } else {
                        caller.leaveReplica(server);
                    }
                })
                .thenCompose(ignored -> updateReplicas(directory, server))
                .thenApply(ignored -> new SyncResult(directory, response.isConfirmed(), response.reads()));
    }

    /** During a replacement, asks {@code server} whether it is complete. A failure only defers that to the next sync. */
    private CompletableFuture<?> updateReplicas(Directory directory, HostRecord server) {
        knownReplicas.recordDirectory(directory);
        return knownReplicas.isReplacementPending()
                ? ReplicaStatus.fetchFrom(caller.getConnection(server))
                        .thenAcceptAsync(status -> knownReplicas.recordVoters(status.voters()), eventLoop)
                        .exceptionally(failure -> null)
                : CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<List<Block>> readBlocks(long height) {
        return caller.callAny(
                Method.READ_BLOCKS,
                Binary.encode(output -> output.writeLong(height)),
                input -> Binary.readList(input, Block::readFrom));
    }

    /** Asks one replica, without retrying. The operator's client gets an answer even while the log is unavailable. */
    public CompletableFuture<ReplicaStatus> readStatus(HostRecord replica) {
        return CompletableFuture.supplyAsync(() -> caller.getConnection(replica), eventLoop)
                .thenCompose(ReplicaStatus::fetchFrom);
    }

    /** Makes one replica continue with a bare majority, without retrying. Only the operator's client may. */
    public CompletableFuture<?> requestResume(HostRecord replica) {
        return CompletableFuture.supplyAsync(() -> caller.getConnection(replica), eventLoop)
                .thenCompose(connection -> connection.call(Method.RESUME, new byte[0], ByteBuf::readableBytes));
    }

    /** Returns a connection with this client's key and grant, which the caller closes. */
    public RpcClient createConnection(Transport connectionTransport, HostRecord replica) {
        return caller.createConnection(connectionTransport, replica);
    }

    @Override
    public void close() {
        caller.close();
        if (isTransportShared) {
            eventLoop.execute(() -> relayPorts.connectionsByRelay.values().forEach(RpcClient::close));
        } else {
            transport.close();
        }
    }

    private final class RelayPorts implements RelayedReader.Ports {
        final Map<HostRecord, RpcClient> connectionsByRelay = new HashMap<>();

        @Override
        public CompletableFuture<byte[]> callRelay(HostRecord relay, RelayMethod method, byte[] payload) {
            // The close of this client fails its calls, which is no fault of the relay.
            return caller.isClosed()
                    ? new CompletableFuture<>()
                    : connectionsByRelay
                            .computeIfAbsent(relay, this::connectRelay)
                            .call(method, payload)
                            .exceptionallyCompose(failure -> caller.isClosed()
                                    ? new CompletableFuture<>()
                                    : CompletableFuture.failedFuture(failure));
        }

        private RpcClient connectRelay(HostRecord relay) {
            return new RpcClient(transport, identity, relay, caller.createHello(RelayMethod.HELLO))
                    .setIdleTimeout(RELAY_IDLE_TIMEOUT_MILLIS)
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
            return caller.call(Method.LIST_RELAYS, new byte[0], HostRelays::readFrom, true)
                    .thenApply(response -> {
                        if (response.value().waitMillis() > 0) {
                            // The waiting hosts of a general start would use up the replica's descriptors.
                            caller.closeConnection(response.server());
                        }
                        return response.value();
                    });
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
            caller.setHostCount(directory.getHostCount());
            knownReplicas.recordDirectory(directory);
            if (areVotersPublished && knownReplicas.isReplacementPending()) {
                knownReplicas.recordVoters(directory.getFederation().replicas());
            }
        }

        @Override
        public Runnable scheduleTask(long delayMillis, Runnable task) {
            if (caller.isClosed()) {
                return () -> {};
            }
            Future<?> scheduled = eventLoop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
            return () -> scheduled.cancel(false);
        }
    }
}
