package org.hopproof.benchmarks;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.VectorSupport;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.CommitmentScheme;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.LocalWriter;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.StateDriver;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.Commitment;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The time from the submission of a policy change to its acknowledgement, with three replicas on loopback, their disks, the
 * host's cache and four writers. A change of providers builds a tree of 80,000 leaves, but seals no bundle.
 */
@BenchmarkMode(Mode.SampleTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 1, time = 5)
@Measurement(iterations = 1, time = 10)
@Fork(value = 1, jvmArgsPrepend = "--add-modules=jdk.incubator.vector")
@State(Scope.Benchmark)
public class RecordChangeBenchmark implements CommitmentScheme, StateDriver.Listener {
    private static final int LEAF_COUNT = 80_000;
    private static final int ASN = 1;

    /** Keeps a hub below the log's limit of bytes a second. */
    private static final int PAUSE_MILLIS = 70;

    @Param({"2", "10000"})
    public int customerCount;

    /** The others have a record, but no policy. */
    @Param({"1"})
    public int hostedNetworkCount;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Set<Integer> createdAsns = ConcurrentHashMap.newKeySet();
    private @Nullable StateDriver driver;
    private int changeCount;

    @Setup
    public void startFederation() throws IOException, InterruptedException {
        VectorSupport.warmUp();
        Path root = Files.createTempDirectory("record-change");
        resources.push(() -> FileTrees.delete(root));
        SigningKey federationKey = SigningKey.generate();
        Federation federation = startReplicas(root, federationKey);
        Map<Integer, NetworkKeys> keysByAsn = IntStream.range(ASN, ASN + hostedNetworkCount)
                .boxed()
                .collect(Collectors.toMap(asn -> asn, asn -> NetworkKeys.generate()));
        try (RemoteLogClient operator =
                RemoteLogClient.createForOperator(federation, federationKey, Environment.SYSTEM)) {
            int[] asns = IntStream.rangeClosed(1, LEAF_COUNT).toArray();
            operator.appendAll(Commands.listAsns(operator.sync().join(), federationKey, asns))
                    .join();
            operator.appendAll(Commands.admit(
                            operator.sync().join(),
                            federationKey,
                            keysByAsn.entrySet().parallelStream()
                                    .map(entry -> entry.getValue().createAdmission(entry.getKey()))
                                    .toList()))
                    .join();
        }
        Identity identity = Identity.generate();
        RemoteLogClient client = RemoteLogClient.createForHost(federation, identity, keysByAsn, Environment.SYSTEM);
        resources.push(client);
        StateCache cache = StateCache.open(root, Clock.SYSTEM);
        resources.push(cache);
        StateDriver started = new StateDriver(
                new LocalWriter(
                        federation,
                        new WriterKey(identity),
                        BudgetSettings.DEFAULT,
                        this,
                        Clock.SYSTEM,
                        new SecureRandom()),
                keysByAsn.entrySet().stream()
                        .<NetworkOrigin>map(entry ->
                                new NetworkOrigin.Created(States.create(entry.getKey(), entry.getValue(), "a", "b")))
                        .toList(),
                client,
                cache,
                this,
                ForkJoinPool.commonPool());
        driver = started;
        resources.push(started);
        long startNanos = System.nanoTime();
        started.start();
        waitUntil(() -> createdAsns.size() == hostedNetworkCount);
        System.out.printf(
                "%d records created in %d ms%n", hostedNetworkCount, (System.nanoTime() - startNanos) / 1_000_000);
        applyChange(HostChanges.addHost(new WriterKey(Identity.generate()))
                .andThen(HostChanges.addHost(new WriterKey(Identity.generate())))
                .andThen(HostChanges.setRecoveryKey(new WriterKey(Identity.generate()))));
    }

    private Federation startReplicas(Path root, SigningKey federationKey) throws IOException, InterruptedException {
        List<HostRecord> records = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            Identity identity = Identity.generate();
            identity.save(root.resolve(index + ".pem"));
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                records.add(new HostRecord(new Address("127.0.0.1", socket.getLocalPort()), identity.getFingerprint()));
            }
        }
        Federation federation = Federation.of(federationKey.getPublicKey(), records);
        federation.save(root.resolve("federation.toml"));
        List<LogReplica> replicas = new ArrayList<>();
        for (int index = 0; index < records.size(); index++) {
            ReplicaConfig config = new ReplicaConfig(
                    records.get(index).address(),
                    root.resolve("federation.toml"),
                    root.resolve(index + ".pem"),
                    root.resolve("log" + index));
            LogReplica.bootstrap(config);
            replicas.add(LogReplica.start(config, Environment.SYSTEM));
        }
        replicas.forEach(resources::push);
        waitUntil(() -> replicas.stream().allMatch(LogReplica::isReady));
        return federation;
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    @TearDown
    public void stopFederation() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Setup(Level.Invocation)
    public void pauseBeforeChange() throws InterruptedException {
        Thread.sleep(PAUSE_MILLIS);
    }

    @Benchmark
    public Change.Receipt changeCustomer() {
        return setPolicy(2, 100 + changeCount++ % 2);
    }

    @Benchmark
    public Change.Receipt changeProvider() {
        return setPolicy(2 + changeCount++ % 2, 100);
    }

    private Change.Receipt setPolicy(int provider, int firstCustomer) {
        int[] customers = IntStream.range(0, customerCount)
                .map(index -> index == 0 ? firstCustomer : 200 + 7 * index)
                .toArray();
        return applyChange(PolicyChanges.setPolicy(new Policy(ASN, new int[] {provider}, new int[0], customers), null));
    }

    private Change.Receipt applyChange(Change change) {
        return Objects.requireNonNull(driver).submitChange(ASN, change).join();
    }

    @Override
    public int getFormat() {
        return 2;
    }

    @Override
    public int selectShape(Directory directory) {
        return TreeShape.UNRANKED.getNumber();
    }

    @Override
    public byte[] computeRoot(NetworkState state, Directory directory) {
        Commitment commitment = state.getCommitment();
        TreeSpec spec = new TreeSpec(
                ASN,
                directory.findIndex(ASN),
                commitment.getEpoch(),
                TreeShape.UNRANKED,
                commitment.getLeafCount(),
                commitment.getSeed().toByteArray(),
                IntStream.of(States.getPolicy(state).providers())
                        .map(directory::findIndex)
                        .toArray(),
                new int[0],
                commitment.getHasProviderClaim());
        return TieredTree.build(spec, directory::getAsn, TieredTree.SMALL_SUBTREE_HEIGHT)
                .getRoot();
    }

    @Override
    public void applyView(int asn, StateView view) {
        if (view.status() == StateStatus.NO_POLICY) {
            createdAsns.add(asn);
        }
    }

    @Override
    public CompletableFuture<?> publishBundle(NetworkState state, boolean isRequired) {
        return CompletableFuture.completedFuture(null);
    }
}
