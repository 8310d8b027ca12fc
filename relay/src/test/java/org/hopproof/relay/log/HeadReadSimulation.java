package org.hopproof.relay.log;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.log.client.ForkException;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.head.DirectoryBuilder;
import org.hopproof.log.head.HostRelays;
import org.hopproof.log.head.ReadKeys;
import org.hopproof.log.head.RedirectException;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.head.RelayedReader;
import org.hopproof.log.head.SealedAppend;
import org.hopproof.log.head.SyncResult;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.log.wire.Messages;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.log.wire.SyncRequest;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.rpc.RpcException;

/**
 * Hosts, two relays and three replicas in virtual time, with the product's reader, proxy and responder. Each sync is checked
 * against the log's true states. The seed fixes every choice, though not the keys and nonces.
 */
final class HeadReadSimulation {
    static final int HOST_COUNT = 3;
    static final int REPLICA_COUNT = 3;
    static final long SYNC_INTERVAL_MILLIS = 5000;

    private static final int NETWORK_COUNT = 12;
    private static final List<Identity> IDENTITIES = Stream.generate(Identity::generate)
            .limit(HOST_COUNT + REPLICA_COUNT + 2)
            .toList();
    private static final List<HostRecord> RECORDS = IntStream.range(0, IDENTITIES.size())
            .mapToObj(index -> new HostRecord(
                    new Address("127.0.0.1", index + 1), IDENTITIES.get(index).getFingerprint()))
            .toList();
    private static final List<HostRecord> REPLICAS = RECORDS.subList(HOST_COUNT, HOST_COUNT + REPLICA_COUNT);
    private static final List<HostRecord> RELAYS = RECORDS.subList(HOST_COUNT + REPLICA_COUNT, RECORDS.size());
    private static final List<ReadKeys> READ_KEYS =
            IDENTITIES.stream().map(ReadKeys::new).toList();

    final VirtualTime time = new VirtualTime();
    final Random random;
    final SigningKey federationKey = SigningKey.generate();
    final NetworkKeys keys = NetworkKeys.generate();
    final List<Host> hosts = new ArrayList<>();
    final List<SimulatedRelay> relays = new ArrayList<>();
    final List<String> violations = new ArrayList<>();
    final Map<Fingerprint, SessionGrant> grantsByHost = new HashMap<>();
    final Set<Integer> stoppedReplicas = new HashSet<>();
    final Set<Integer> requestLengths = new HashSet<>();
    final Set<Integer> replyLengths = new HashSet<>();
    final int[] batchCountsByReplica = new int[REPLICA_COUNT];

    SimulatedLog log;

    /** If set, replica 0 serves this chain, as if it led alone from an old image. */
    SimulatedLog loneReplicaLog;

    boolean canReadDirectly = true;
    boolean arePollsPeriodic = true;

    /** Whether the replicas send every host that accepts it to the relays. */
    boolean areReplicasBusy;

    /** The share of the other direct reads that fail. */
    double directFailureShare;

    /** The replica that takes 10 s to fail each request, or -1. */
    int slowReplica = -1;

    /** The host count that a replica states to a host without a directory, if positive. */
    int statedHostCount;

    /** Until this time, a replica has a host without a directory wait for 10 s. */
    long joinMillis;

    /** How long each request waits at a relay. */
    long relayQueueMillis;

    HeadReadSimulation(long seed) {
        random = new Random(seed);
        log = new SimulatedLog(Federation.of(federationKey.getPublicKey(), REPLICAS));
        Admission admission = keys.createAdmission(1);
        log.appendCommands(Commands.admit(
                log.getDirectory(),
                federationKey,
                IntStream.rangeClosed(1, NETWORK_COUNT)
                        .mapToObj(asn -> new Admission(asn, admission.signingKey(), admission.agreementKey()))
                        .toList()));
        log.appendCommands(List.of(Commands.addRelays(log.getDirectory(), federationKey, RELAYS)));
        for (int index = 0; index < NETWORK_COUNT; index++) {
            Fingerprint key = RECORDS.get(index % HOST_COUNT).fingerprint();
            log.appendCommands(List.of(Commands.addHost(log.getDirectory(), index + 1, keys, key, null)));
        }
        for (int index = 0; index < HOST_COUNT; index++) {
            HostRoute route = new HostRoute(new byte[32], new int[] {index % 2, 1 - index % 2});
            log.appendCommands(List.of(Commands.setHostRoute(
                    log.getDirectory(), index + 1, keys, RECORDS.get(index).fingerprint(), route)));
        }
        log.commitRoots(keys, NETWORK_COUNT - HOST_COUNT, random);
        RELAYS.forEach(record -> relays.add(new SimulatedRelay(record)));
        IntStream.range(0, HOST_COUNT).forEach(index -> hosts.add(new Host(index)));
    }

    /** Starts the hosts, and changes of the directory and of the registers. */
    void start() {
        hosts.forEach(host -> time.scheduleTask(random.nextInt(1000), host::startSync));
        time.scheduleTask(0, this::changeLog);
    }

    private void changeLog() {
        if (stoppedReplicas.size() <= REPLICA_COUNT / 2) {
            if (random.nextInt(4) == 0) {
                hosts.get(random.nextInt(HOST_COUNT)).writeRegister();
            } else {
                log.commitRoots(keys, 1, random);
            }
        }
        time.scheduleTask(random.nextInt(4000), this::changeLog);
    }

    /** The request and the response each take up to 100 ms. */
    <T> CompletableFuture<T> sendMessage(Supplier<CompletableFuture<T>> receiver) {
        CompletableFuture<T> result = new CompletableFuture<>();
        time.scheduleTask(
                random.nextInt(100),
                () -> CompletableFuture.completedFuture(null)
                        .thenCompose(ignored -> receiver.get())
                        .whenComplete((value, failure) -> time.scheduleTask(random.nextInt(100), () -> {
                            if (failure == null) {
                                result.complete(value);
                            } else {
                                result.completeExceptionally(
                                        failure.getCause() instanceof RedirectException redirect
                                                ? redirect
                                                : RpcException.from(failure));
                            }
                        })));
        return result;
    }

    private <T> CompletableFuture<T> createTimeout() {
        CompletableFuture<T> result = new CompletableFuture<>();
        time.scheduleTask(1500, () -> result.completeExceptionally(RpcException.createUnavailable("no response")));
        return result;
    }

    final class SimulatedRelay implements LogProxy.Ports {
        final HostRecord record;
        final ReadKeys ownKeys;
        LogProxy proxy = new LogProxy(this, time);
        LyingRelay liar;
        boolean isStopped;

        SimulatedRelay(HostRecord record) {
            this.record = record;
            ownKeys = READ_KEYS.get(RECORDS.indexOf(record));
        }

        void restart() {
            proxy = new LogProxy(this, time);
        }

        CompletableFuture<byte[]> handleRequest(Fingerprint host, RelayMethod method, byte[] payload) {
            if (isStopped) {
                return new CompletableFuture<>();
            }
            Supplier<CompletableFuture<byte[]>> honest = () -> {
                try {
                    return proxy.handleRequest(host, grantsByHost.get(host), method, payload)
                            .thenApply(ByteBufUtil::getBytes);
                } catch (RpcException e) {
                    return CompletableFuture.failedFuture(e);
                }
            };
            return liar == null ? honest.get() : liar.handleRequest(host, method, payload, honest);
        }

        /** A relay's mirror lags. */
        @Override
        public Directory getDirectory() {
            Directory current = log.getDirectory();
            return current.getHeight() > 2 * NETWORK_COUNT ? log.getDirectory(current.getHeight() - 1) : current;
        }

        @Override
        public List<HostRecord> getReplicas() {
            return REPLICAS;
        }

        @Override
        public CompletableFuture<byte[]> callReplica(HostRecord replica, Method method, byte[] payload) {
            int index = REPLICAS.indexOf(replica);
            ReadKeys replicaKeys = READ_KEYS.get(HOST_COUNT + index);
            if (index == slowReplica) {
                CompletableFuture<byte[]> response = new CompletableFuture<>();
                time.scheduleTask(10_000, () -> response.completeExceptionally(RpcException.createUnavailable("late")));
                return response;
            }
            return sendMessage(() -> {
                if (stoppedReplicas.contains(index) || stoppedReplicas.size() > REPLICA_COUNT / 2) {
                    return createTimeout();
                }
                if (method == Method.APPEND_SEALED) {
                    return CompletableFuture.completedFuture(
                            SealedAppend.open(replicaKeys, payload).sealReply(new byte[] {1}));
                }
                if (method == Method.FETCH_KEY) {
                    return CompletableFuture.completedFuture(replicaKeys.sealKey(payload));
                }
                batchCountsByReplica[index]++;
                SimulatedLog served = index == 0 && loneReplicaLog != null ? loneReplicaLog : log;
                byte[] response = served.answerBatch(replicaKeys, payload);
                Messages.parseMessage(HeadProto.HeadBatch.parser(), payload)
                        .getReadsList()
                        .forEach(read ->
                                requestLengths.add(read.getSealedRequest().size()));
                Messages.parseMessage(HeadProto.HeadBatchReply.parser(), response)
                        .getSealedRepliesList()
                        .forEach(reply -> replyLengths.add(reply.size()));
                return CompletableFuture.completedFuture(response);
            });
        }

        @Override
        public long getCongestedMillis() {
            return 0;
        }

        @Override
        public void scheduleTask(long delayMillis, Runnable task) {
            time.scheduleTask(delayMillis, task);
        }

        @Override
        public CompletableFuture<byte[]> computeInBackground(Supplier<byte[]> task) {
            return sendMessage(() -> CompletableFuture.completedFuture(task.get()));
        }
    }

    final class Host implements RelayedReader.Ports {
        final Fingerprint key;
        Directory directory;
        int relayedCount;
        int directCount;
        int listCount;
        int snapshotChunkCount;

        /** The snapshots that replicas have sent, and the longest sync. */
        int directSnapshotCount;

        long maxSyncMillis;
        int forkCount;
        int disconnectCount;
        long requestedHeight;

        /** The longest time from the start of a successful sync to the end of the next. */
        long maxAgeMillis;

        private final int index;
        RelayedReader reader;
        private CiphertextHash storedHash;
        private CiphertextHash knownHash = CiphertextHash.ZERO;
        private long freshMillis;
        private boolean isRestartDue;

        Host(int index) {
            this.index = index;
            key = RECORDS.get(index).fingerprint();
            resetState();
        }

        private void resetState() {
            directory = Directory.createEmpty(log.getDirectory().getFederation());
            reader = new RelayedReader(
                    IDENTITIES.get(index), this, new DirectoryBuilder(), time, new Random(random.nextLong()));
            freshMillis = time.getWallMillis();
        }

        void restartAtNextSync() {
            isRestartDue = true;
        }

        long getAgeMillis() {
            return time.getWallMillis() - freshMillis;
        }

        /** Stands for a write of the network's other host: this one does not learn the new hash. */
        void writeRegister() {
            byte[] ciphertext = new byte[16];
            random.nextBytes(ciphertext);
            SessionGrant grant =
                    SessionGrant.sign(log.getDirectory().getFederation(), index + 1, keys.getSigner(), key);
            Transaction transaction =
                    new Transaction(index + 1, storedHash, Writers.of(key), ciphertext, List.of(), grant);
            log.executeRequest(new LogRequest.Write(key, transaction));
            storedHash = transaction.computeHash();
        }

        void startSync() {
            if (isRestartDue) {
                isRestartDue = false;
                resetState();
            }
            long startMillis = time.getWallMillis();
            int startStateIndex = log.states.size() - 1;
            reader.sync(directory, new SyncRequest(directory.getHeight(), knownHash, List.of(), arePollsPeriodic))
                    .thenAccept(result -> {
                        checkResult(result, log.states.subList(startStateIndex, log.states.size()));
                        maxAgeMillis = Math.max(maxAgeMillis, getAgeMillis());
                        maxSyncMillis = Math.max(maxSyncMillis, time.getWallMillis() - startMillis);
                        freshMillis = startMillis;
                        directory = result.directory();
                        knownHash = storedHash == null ? knownHash : storedHash;
                    })
                    .whenComplete((ignored, failure) -> {
                        if (failure != null && ForkException.isCauseOf(failure)) {
                            forkCount++;
                        } else if (failure != null && !(failure.getCause() instanceof IOException)) {
                            violations.add("host " + index + " failed with " + failure);
                        }
                        time.scheduleTask(SYNC_INTERVAL_MILLIS, this::startSync);
                    });
        }

        /** P3 and P4: the result must be a state that the log had during the sync. */
        private void checkResult(SyncResult result, List<LogState> candidates) {
            byte[] encoded = Binary.encode(result.directory()::writeTo);
            if (candidates.stream()
                    .noneMatch(state -> state.directory()
                                    .getHead()
                                    .equals(result.directory().getHead())
                            && Arrays.equals(encoded, Binary.encode(state.directory()::writeTo))
                            && result.isConfirmed()
                                    == knownHash.equals(state.registers().getDigest(key)))) {
                violations.add(
                        "host " + index + " accepted " + result.directory().getHead() + " at " + time.getWallMillis()
                                + " ms, which is no state of the log during its sync");
            }
        }

        @Override
        public CompletableFuture<byte[]> callRelay(HostRecord relay, RelayMethod method, byte[] payload) {
            if (method == RelayMethod.READ_HEAD) {
                requestedHeight = Messages.parseMessage(HeadProto.RelayedRead.parser(), payload)
                        .getBlockHeight();
            }
            snapshotChunkCount += method == RelayMethod.READ_SNAPSHOT ? 1 : 0;
            Supplier<CompletableFuture<byte[]>> receiver =
                    () -> relays.get(RELAYS.indexOf(relay)).handleRequest(key, method, payload);
            if (relayQueueMillis == 0) {
                return sendMessage(receiver);
            }
            CompletableFuture<Void> dequeued = new CompletableFuture<>();
            time.scheduleTask(relayQueueMillis, () -> dequeued.complete(null));
            return dequeued.thenCompose(unused -> sendMessage(receiver));
        }

        @Override
        public void disconnectRelay(HostRecord relay) {
            disconnectCount++;
        }

        @Override
        public CompletableFuture<HostRelays> fetchRelays() {
            listCount++;
            HostRelays found = HostRelays.find(log.getDirectory(), key);
            HostRelays response = time.getWallMillis() < joinMillis
                    ? new HostRelays(List.of(), found.hostCount(), 10_000)
                    : new HostRelays(found.relays(), Math.max(statedHostCount, found.hostCount()));
            return sendMessage(() -> CompletableFuture.completedFuture(response));
        }

        @Override
        public CompletableFuture<SyncResult> syncDirectly(Directory known, SyncRequest request, boolean isRetried) {
            directCount++;
            return sendMessage(() -> {
                if (!canReadDirectly || stoppedReplicas.size() > REPLICA_COUNT / 2) {
                    return createTimeout();
                }
                LogState state = log.states.get(log.states.size() - 1);
                if (areReplicasBusy && request.acceptsRedirect()) {
                    return CompletableFuture.failedFuture(
                            new RedirectException(HostRelays.findForRedirect(state.directory(), key)));
                } else if (directFailureShare > 0 && random.nextDouble() < directFailureShare) {
                    return createTimeout();
                }
                directSnapshotCount += known.getHeight() == 0 ? 1 : 0;
                return CompletableFuture.completedFuture(new SyncResult(
                        state.directory(),
                        state.registers().getDigest(key).equals(request.registerDigest()),
                        Map.of()));
            });
        }

        @Override
        public List<HostRecord> getReplicas() {
            return REPLICAS;
        }

        @Override
        public void recordDirectory(Directory synced, boolean areVotersPublished) {
            relayedCount++;
        }

        @Override
        public Runnable scheduleTask(long delayMillis, Runnable task) {
            return time.scheduleTask(delayMillis, task);
        }
    }
}
