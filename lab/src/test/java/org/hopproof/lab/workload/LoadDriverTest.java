package org.hopproof.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.daemon.stream.StreamServer;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.workload.Workload.Operation;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.TestAddresses;
import org.hopproof.net.Transport;
import org.hopproof.node.Host;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.verifier.Verifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** AS1, AS2 and AS3 are customers of AS4. Even updates go to AS2 and odd ones to AS3, all with the path 4 1. */
@Timeout(180)
class LoadDriverTest {
    private static final int[] NONE = {};

    private record TestWorkload(int size, Operation operation) implements Workload {
        @Override
        public int getSize() {
            return size;
        }

        @Override
        public long getTimeNanos(int index) {
            return 10_000L * index;
        }

        @Override
        public int getVerifier(int index) {
            return 2 + index % 2;
        }

        @Override
        public void readUpdate(int index, Update update) {
            update.role = Role.PROVIDER;
            update.addAsn(4);
            update.addAsn(1);
            update.addAsn(1);
        }

        @Override
        public Operation getOperation(int index) {
            return operation;
        }
    }

    private PrivateFederation federation;
    private NodeDaemon daemon;

    @BeforeEach
    void startFederation() throws IOException {
        List<Policy> policies = new ArrayList<>();
        for (int asn = 1; asn <= 3; asn++) {
            policies.add(new Policy(asn, new int[] {4}, NONE, NONE));
        }
        policies.add(new Policy(4, NONE, NONE, new int[] {1, 2, 3}));
        federation = new PrivateFederation(policies, 0, Environment.SYSTEM);
        daemon = federation.getDaemon();
        daemon.whenReady().join();
    }

    @AfterEach
    void stopFederation() throws IOException {
        federation.close();
    }

    /** Repeats the run until it gives {@code expectedCount}; a starved machine may miss deadlines at first. */
    private static LoadReport runUntilValid(LoadDriver driver, Workload workload, int expectedCount) {
        LoadReport report;
        do {
            report = driver.run(workload, () -> ResultInspector.NONE);
        } while (report.getCount(Verdict.VALID) != expectedCount);
        return report;
    }

    @Test
    void reportsEachUpdateOfOverlappingRunsOnce() {
        AtomicIntegerArray counts = new AtomicIntegerArray(20_000);
        ResultInspector counter = (index, result, latencyNanos) -> counts.addAndGet(index, latencyNanos >= 0 ? 1 : 9);
        try (LoadDriver driver = LoadDriver.connect(federation.getProfiles(), 2)) {
            LoadRun first = driver.start(new TestWorkload(counts.length(), Operation.VERIFY), () -> counter);
            LoadReport second = driver.run(new TestWorkload(counts.length(), Operation.ANNOUNCE), () -> counter);
            assertThat(first.awaitReport().getResultCount()).isEqualTo(counts.length());
            assertThat(second.getResultCount()).isEqualTo(counts.length());
        }
        for (int index = 0; index < counts.length(); index++) {
            assertThat(counts.get(index)).isEqualTo(2);
        }
    }

    @Test
    void fastRouterSpreadsItsRoutesOverSeveralSessions() {
        AtomicIntegerArray counts = new AtomicIntegerArray(2_000);
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        try (LoadDriver driver = LoadDriver.connect(
                federation.getProfiles().subList(1, 3),
                3,
                2_500_000,
                Duration.ofSeconds(30),
                LoadDriver.DEFAULT_SEND_INTERVAL)) {
            driver.run(new TestWorkload(counts.length(), Operation.ANNOUNCE), () -> (index, result, latencyNanos) -> {
                counts.incrementAndGet(index);
                threads.add(Thread.currentThread());
            });
        }
        assertThat(threads).hasSize(3);
        assertThat(IntStream.range(0, counts.length()).map(counts::get)).containsOnly(1);
    }

    @Test
    void refusesTheUpdatesOfAHostThatIsDownAndReconnectsWhenItIsBack() throws IOException {
        Address address = TestAddresses.reserveAddress();
        ClientProfile up = federation.getProfiles().get(1);
        ClientProfile down = new ClientProfile(3, address, address, up.hostFingerprint(), "any");
        Workload workload = new TestWorkload(2, Operation.VERIFY);
        Host host = daemon.getHost();
        try (LoadDriver driver =
                LoadDriver.connect(List.of(up, down), 1, Duration.ofSeconds(30), LoadDriver.DEFAULT_SEND_INTERVAL)) {
            assertThat(runUntilValid(driver, workload, 1).getCount(Reason.UNREACHABLE))
                    .isEqualTo(1);
            try (StreamServer server = StreamServer.start(
                    host.getTransport(),
                    address,
                    host.getIdentity(),
                    (asn, unused) -> host.findNode(asn).getVerifier())) {
                assertThat(server.getAddress()).isEqualTo(address);
                runUntilValid(driver, workload, 2);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"closed", "paused", "not serving"})
    void routerGetsEveryResultFromItsStandbyOnceItsHostFails(String failure) throws Exception {
        Host host = daemon.getHost();
        AtomicBoolean isPrimaryServing = new AtomicBoolean(true);
        // Until the failure, or the standby could win the first update on a busy machine.
        AtomicBoolean isStandbyServing = new AtomicBoolean(false);
        CountDownLatch resumed = new CountDownLatch(1);
        try (Transport transport = new Transport("primary", 1, Transport.Interceptor.NONE);
                StreamServer primary = startServer(transport, 3, isPrimaryServing);
                StreamServer standby = startServer(host.getTransport(), 2, isStandbyServing)) {
            List<ClientProfile> profiles = Stream.of(primary.getAddress(), standby.getAddress())
                    .map(address -> new ClientProfile(
                            2, address, address, host.getIdentity().getFingerprint(), "any"))
                    .toList();
            try (LoadDriver driver =
                    LoadDriver.connect(profiles, 1, Duration.ofSeconds(60), LoadDriver.DEFAULT_SEND_INTERVAL)) {
                assertThat(findAnsweringAsn(driver)).isEqualTo(3);
                Set<Integer> watchingAsns = ConcurrentHashMap.newKeySet();
                driver.setChangeInspectors(() -> (asn, routeId, result) -> watchingAsns.add(getAnsweringAsn(result)));
                runUntilValid(driver, new TestWorkload(1, Operation.ANNOUNCE), 1);
                isStandbyServing.set(true);
                switch (failure) {
                    case "closed" -> primary.close();
                    case "paused" -> {
                        CountDownLatch paused = new CountDownLatch(1);
                        transport.getNextEventLoop().submit(() -> {
                            paused.countDown();
                            return resumed.await(90, TimeUnit.SECONDS);
                        });
                        paused.await();
                    }
                    default -> {
                        isPrimaryServing.set(false);
                        Polling.waitUntil("the standby", Duration.ofSeconds(60), () -> findAnsweringAsn(driver) == 2);
                    }
                }
                assertThat(findAnsweringAsn(driver)).isEqualTo(2);
                Polling.waitUntil("the route to move", Duration.ofSeconds(60), () -> watchingAsns.contains(2));
            } finally {
                resumed.countDown();
            }
        }
    }

    /** The server answers as {@code verifierAsn}, which distinguishes its results. */
    private StreamServer startServer(Transport transport, int verifierAsn, AtomicBoolean isServing) throws IOException {
        Host host = daemon.getHost();
        return StreamServer.start(
                transport, new Address("127.0.0.1", 0), host.getIdentity(), new StreamServer.Authenticator() {
                    @Override
                    public Verifier findVerifier(int asn, String credential) {
                        return host.findNode(verifierAsn).getVerifier();
                    }

                    @Override
                    public boolean isServing() {
                        return isServing.get();
                    }
                });
    }

    /** Sends one update to AS2, and returns the verifier that its result names, or 0 if the client refused it. */
    private static int findAnsweringAsn(LoadDriver driver) {
        AtomicReference<Result> last = new AtomicReference<>();
        do {
            driver.run(
                    new TestWorkload(1, Operation.VERIFY), () -> (index, result, latency) -> last.set(result.copy()));
        } while (last.get().reason == Reason.OVERLOADED);
        return getAnsweringAsn(last.get());
    }

    private static int getAnsweringAsn(Result result) {
        return result.hopCount == 0 ? 0 : result.asns[result.hopCount];
    }

    @Test
    void showsPushedChangesToTheInspector() throws InterruptedException {
        BlockingQueue<String> changes = new LinkedBlockingQueue<>();
        try (LoadDriver driver = LoadDriver.connect(federation.getProfiles(), 2)) {
            runUntilValid(driver, new TestWorkload(1, Operation.ANNOUNCE), 1);
            driver.setChangeInspectors(() -> (asn, routeId, result) -> changes.add(asn + " " + routeId));
            daemon.getHost()
                    .findNode(1)
                    .getProver()
                    .setPolicy(new Policy(1, NONE, NONE, NONE))
                    .join();
            assertThat(changes.take()).isEqualTo("2 0");
        }
    }

    @Test
    void attachesTokensThatOpenATokensOnlyNetwork() {
        for (int asn : new int[] {1, 4}) {
            daemon.getHost()
                    .findNode(asn)
                    .getProver()
                    .submitChange(AccessChanges.setLimits(new BudgetSettings(0, 1, null)))
                    .join();
        }
        Workload plain = new TestWorkload(2, Operation.VERIFY);
        Workload withTokens = new LinkTokenWorkload(
                plain,
                (asn, neighbor) -> LinkToken.derive(
                        federation.getNetworks().get(asn - 1).createRecord(null).toBuilder()
                                .setIsSealingEnabled(false)
                                .build(),
                        neighbor)[0]);
        try (LoadDriver driver = LoadDriver.connect(federation.getProfiles(), 1)) {
            assertThat(driver.run(plain, () -> ResultInspector.NONE).getCount(Verdict.VALID))
                    .isZero();
            runUntilValid(driver, withTokens, 2);
        }
    }

    @Test
    void failsTheRunWhenAnInspectorThrows() {
        try (LoadDriver driver = LoadDriver.connect(federation.getProfiles(), 1)) {
            assertThatThrownBy(
                            () -> driver.run(new TestWorkload(10, Operation.VERIFY), () -> (index, result, latency) -> {
                                throw new IllegalStateException("wrong verdict");
                            }))
                    .hasRootCauseMessage("wrong verdict");
        }
    }
}
