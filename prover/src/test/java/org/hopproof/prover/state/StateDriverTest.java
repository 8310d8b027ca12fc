package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.state.TestNetwork.ASN;
import static org.hopproof.prover.state.TestNetwork.addCustomer;
import static org.hopproof.prover.state.TestNetwork.setPolicy;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TestAddresses;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.proto.NetworkState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs drivers against real replicas on loopback. */
class StateDriverTest {
    /** Gives a change 100 s on a loaded machine before it times out. */
    private static final Clock SLOW_CLOCK = new Clock() {
        @Override
        public long getMonotonicNanos() {
            return System.nanoTime() / 5;
        }

        @Override
        public long getWallMillis() {
            return Simulation.START_WALL_MILLIS;
        }
    };

    private final SigningKey federationKey = SigningKey.generate();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final List<ReplicaConfig> configs = new ArrayList<>();
    private final List<LogReplica> replicas = new ArrayList<>();
    private final Map<Integer, NetworkKeys> keysByAsn = new ConcurrentHashMap<>();

    @TempDir
    Path root;

    private Federation federation;
    private RemoteLogClient operator;

    private final class Host implements StateDriver.Listener, AutoCloseable {
        final Identity identity = Identity.generate();
        final WriterKey key = new WriterKey(identity);
        final Map<Integer, StateView> views = new ConcurrentHashMap<>();
        volatile CompletableFuture<?> bundleResult = CompletableFuture.completedFuture(null);
        StateDriver driver;
        StateCache cache;
        RemoteLogClient client;

        Host start(List<NetworkOrigin> origins) throws IOException {
            views.clear();
            client = origins.get(0) instanceof NetworkOrigin.Created
                    ? RemoteLogClient.createForHost(federation, identity, keysByAsn, Environment.SYSTEM)
                    : RemoteLogClient.createForWriter(
                            federation, identity, origins.get(0).asn(), Environment.SYSTEM);
            cache = StateCache.open(root.resolve(key.getFingerprint().hex()), SLOW_CLOCK);
            LocalWriter writer = new LocalWriter(
                    federation, key, BudgetSettings.DEFAULT, HashScheme.CURRENT, SLOW_CLOCK, new SecureRandom());
            driver = new StateDriver(writer, origins, client, cache, this, executor);
            driver.start();
            resources.push(this);
            return this;
        }

        @Override
        public void applyView(int asn, StateView view) {
            views.put(asn, view);
        }

        @Override
        public CompletableFuture<?> publishBundle(NetworkState state, boolean isRequired) {
            return isRequired ? bundleResult : CompletableFuture.completedFuture(null);
        }

        Change.Receipt applyChange(Change change) {
            return driver.submitChange(ASN, change).join();
        }

        StateView readView() {
            waitUntil(() ->
                    driver.syncNow().handle((view, failure) -> failure == null).join());
            return views.get(ASN);
        }

        void waitForStatus(StateStatus... statuses) {
            waitUntil(() -> views.containsKey(ASN)
                    && List.of(statuses).contains(views.get(ASN).status()));
        }

        @Override
        public void close() throws IOException {
            driver.close();
            client.close();
            cache.close();
        }
    }

    private void startLog(int replicaCount) throws IOException {
        List<HostRecord> records = new ArrayList<>();
        for (int index = 0; index < replicaCount; index++) {
            Identity identity = Identity.generate();
            identity.save(root.resolve(index + ".pem"));
            records.add(new HostRecord(TestAddresses.reserveAddress(), identity.getFingerprint()));
            configs.add(new ReplicaConfig(
                    records.get(index).address(),
                    root.resolve("federation.toml"),
                    root.resolve(index + ".pem"),
                    root.resolve("log" + index)));
        }
        federation = Federation.of(federationKey.getPublicKey(), records);
        federation.save(root.resolve("federation.toml"));
        bootstrapReplicas();
    }

    private void bootstrapReplicas() throws IOException {
        for (ReplicaConfig config : configs) {
            LogReplica.bootstrap(config);
            replicas.add(LogReplica.start(config, Environment.SYSTEM));
        }
        waitUntil(() -> replicas.stream().allMatch(LogReplica::isReady));
        operator = RemoteLogClient.createForOperator(federation, federationKey, Environment.SYSTEM);
        resources.push(operator);
        operator.appendAll(Commands.listAsns(operator.sync().join(), federationKey, 1, 2, 3))
                .join();
    }

    private void admitNetworks() {
        operator.appendAll(Commands.admit(
                        operator.sync().join(),
                        federationKey,
                        keysByAsn.entrySet().stream()
                                .map(entry -> entry.getValue().createAdmission(entry.getKey()))
                                .toList()))
                .join();
    }

    /** Admits {@code count} networks from {@link TestNetwork#ASN} on, each with a first policy. */
    private List<NetworkOrigin> createNetworks(int count) {
        IntStream.range(ASN, ASN + count).forEach(asn -> keysByAsn.put(asn, NetworkKeys.generate()));
        admitNetworks();
        return IntStream.range(ASN, ASN + count)
                .<NetworkOrigin>mapToObj(asn -> new NetworkOrigin.Created(PolicyChanges.replacePolicy(
                        States.create(asn, keysByAsn.get(asn), "router", "operator"),
                        new Policy(asn, new int[] {1}, new int[0], new int[0]),
                        0)))
                .toList();
    }

    private Host addHost(Host author, NetworkOrigin origin) throws IOException {
        Host added = new Host();
        author.applyChange(HostChanges.addHost(added.key));
        added.start(List.of(new NetworkOrigin.Existing(ASN, origin.getPresharedKey())))
                .waitForStatus(StateStatus.READY);
        return added;
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        replicas.forEach(LogReplica::close);
        executor.shutdown();
    }

    @Test
    void concurrentChangesAtThreeHostsSucceedInOneOrderWhileTheLeaderStops() throws IOException {
        startLog(3);
        List<NetworkOrigin> origins = createNetworks(1);
        Host first = new Host().start(origins);
        List<Host> hosts = List.of(first, addHost(first, origins.get(0)), addHost(first, origins.get(0)));
        List<CompletableFuture<Change.Receipt>> results = new ArrayList<>();
        for (int index = 0; index < 90; index++) {
            results.add(hosts.get(index % 3).driver.submitChange(ASN, addCustomer(1000 + index)));
            if (index == 44) {
                results.get(0).join();
                replicas.stream().filter(LogReplica::isLeader).findFirst().ifPresent(LogReplica::close);
            }
        }
        assertThat(results.stream().map(result -> (int) result.join().policyVersion()))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(2, 91).boxed().toList());
        for (Host host : hosts) {
            assertThat(States.getPolicy(host.readView().cached()).customers()).hasSize(90);
        }

        hosts.get(1).applyChange(HostChanges.removeHost(first.key.getFingerprint()));
        first.waitForStatus(StateStatus.REMOVED, StateStatus.ACCESS_DENIED);
        assertThatThrownBy(() -> first.applyChange(setPolicy(2))).hasCauseInstanceOf(ChangeFailedException.class);
        assertThat(hosts.get(2).applyChange(setPolicy(2)).epoch()).isEqualTo(2);
    }

    @Test
    void cacheRestoresTheRecordAfterTheLogHasLostEverything() throws IOException {
        startLog(1);
        List<NetworkOrigin> origins = createNetworks(1);
        Host host = new Host().start(origins);
        host.applyChange(setPolicy(2, 20));
        host.close();
        replicas.remove(0).close();
        host.start(origins).waitForStatus(StateStatus.STARTING);
        assertThat(States.getPolicy(host.views.get(ASN).cached()).customers())
                .as("readable without the log")
                .containsExactly(20);
        assertThat(host.views.get(ASN).isCurrent(SLOW_CLOCK)).isFalse();

        for (int lossCount = 0; lossCount < 2; lossCount++) {
            replicas.forEach(LogReplica::close);
            replicas.clear();
            FileTrees.delete(configs.get(0).dataDirectory());
            bootstrapReplicas();
            admitNetworks();
            if (lossCount > 0) {
                host.driver.getMirror().whenForked().join();
                host.close();
                host.start(origins);
            }
            waitUntil(() -> operator.sync().join().getEpoch(3) == 1);
            assertThat(host.readView().status()).isEqualTo(StateStatus.READY);
            assertThat(States.getPolicy(host.readView().cached()).getNeighbors())
                    .containsExactly(2, 20);
        }
    }

    @Test
    void slowNetworkDelaysNoOtherOfItsHost() throws Exception {
        startLog(1);
        Host host = new Host().start(createNetworks(300));
        waitUntil(() -> host.views.values().stream()
                        .filter(view -> view.isServable(SLOW_CLOCK))
                        .count()
                == 300);
        Semaphore release = new Semaphore(0);
        CountDownLatch planning = new CountDownLatch(1);
        CompletableFuture<?> slow = host.driver.submitChange(ASN, Change.of((state, context) -> {
            planning.countDown();
            release.acquireUninterruptibly();
            release.release();
            return state;
        }));
        planning.await();
        Map<Integer, CompletableFuture<Change.Receipt>> results = IntStream.range(ASN + 1, ASN + 300)
                .boxed()
                .collect(Collectors.toMap(asn -> asn, asn -> host.driver.submitChange(asn, addCustomer(2))));
        results.forEach((asn, result) -> {
            assertThat(result.join().policyVersion()).isEqualTo(2);
            assertThat(States.getPolicy(host.views.get(asn).cached()).customers())
                    .containsExactly(2);
        });
        assertThat(slow).isNotDone();
        release.release();
        slow.join();
    }

    /** A save waits for the monitor of the cache's database, as it would for a disk that hangs. */
    @Test
    void hungCacheStopsNeitherSyncsNorChanges() throws Exception {
        startLog(1);
        List<NetworkOrigin> origins = createNetworks(1);
        Host host = new Host().start(origins);
        host.waitForStatus(StateStatus.READY);

        synchronized (host.cache.database) {
            host.driver.submitChange(ASN, setPolicy(2, 20)).get(60, TimeUnit.SECONDS);
            host.driver.submitChange(ASN, setPolicy(2, 21)).get(60, TimeUnit.SECONDS);
            assertThat(host.driver.findCacheFailure()).get().asString().contains("took over 10 s");
        }

        waitUntil(() -> host.driver.findCacheFailure().isEmpty());
        host.close();
        replicas.remove(0).close();
        host.start(origins).waitForStatus(StateStatus.STARTING);
        assertThat(States.getPolicy(host.views.get(ASN).cached()).customers()).containsExactly(21);
    }

    @Test
    void failedCacheRelayOrShutdownIsReported() throws IOException {
        startLog(1);
        Host host = new Host().start(createNetworks(1));
        host.waitForStatus(StateStatus.READY);
        host.bundleResult = CompletableFuture.failedFuture(new IOException("no relay has the bundle"));
        assertThatThrownBy(() -> host.applyChange(setPolicy(2)))
                .hasMessageContaining("no relay has the bundle; nothing has changed");

        host.cache.close();
        assertThat(host.applyChange(setPolicy(2).withForce()).epoch()).isEqualTo(2);
        assertThat(host.driver.findCacheFailure()).get().asString().contains(StateCache.FILE_NAME);

        host.bundleResult = new CompletableFuture<>();
        CompletableFuture<?> unfinished = host.driver.submitChange(ASN, setPolicy(3));
        host.driver.close();
        assertThatThrownBy(unfinished::join).hasMessageContaining("the node is stopping");
        assertThatThrownBy(() -> host.applyChange(setPolicy(3))).hasMessageContaining("the node is stopping");
    }
}
