package org.hopproof.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.http.api.ApiClient;
import org.hopproof.http.api.NetworkStatus;
import org.hopproof.net.Environment;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;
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
 * A node with a 4 GiB heap whose router announces 1,000,000 prefixes in random order, on 100,000 paths that all leak in
 * one incident. The set-up prints what that costs; the benchmark times one HTTP request with its TLS handshake.
 */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Fork(value = 1, jvmArgsAppend = "-Xmx4g")
@Warmup(iterations = 10)
@Measurement(iterations = 10)
public class LeakIndexBenchmark {
    private static final int ROUTE_COUNT = 1_000_000;
    private static final int PATH_COUNT = 100_000;
    private static final int BATCH_ROUTE_COUNT = 1000;
    private static final int[] NONE = {};

    /** The last one scans the whole incident, since AS4 sent a single route and it sorts last. */
    @Param({"incidents", "leaks?limit=5000", "leaks?prefix=8.0.0.0/16", "leaks?neighbor=4"})
    public String request = "";

    @SuppressWarnings("NullAway.Init")
    private PrivateFederation federation;

    @SuppressWarnings("NullAway.Init")
    private Verifier verifier;

    @SuppressWarnings("NullAway.Init")
    private ApiClient client;

    /** The longest time that a task of about 1 ms took on the verifier's loop. It shows the collector's pauses. */
    private long maxDelayNanos;

    /** AS3 leaks from its provider AS1 to its provider AS2, which is a provider of AS4 and of the verifier AS9. */
    @Setup(Level.Trial)
    public void startNode() throws IOException {
        List<Policy> policies = List.of(
                new Policy(9, new int[] {2, 4}, NONE, NONE),
                new Policy(1, NONE, NONE, new int[] {3}),
                new Policy(2, NONE, NONE, new int[] {3, 4, 9}),
                new Policy(3, new int[] {1, 2}, NONE, NONE),
                new Policy(4, new int[] {2}, NONE, new int[] {9}));
        federation = new PrivateFederation(policies, 0, Environment.SYSTEM);
        federation.getDaemon().whenReady().join();
        client = new ApiClient(federation.getProfiles().get(0));
        verifier = Objects.requireNonNull(federation.getDaemon().getHost().findNode(9))
                .getVerifier();
        // The first two tables compile the code.
        for (int round = 0; round < 3; round++) {
            VerifierSession harmless = announceTable(round, "not leaking", Update.of(Role.PROVIDER, 2, 3, 0), 0);
            closeSession(harmless);
            VerifierSession leaking =
                    announceTable(round, "leaking", Update.of(Role.PROVIDER, 2, 3, 1, 0), ROUTE_COUNT);
            if (round < 2) {
                maxDelayNanos = 0;
                closeSession(leaking);
                System.out.printf("%nclosing: longest task %d ms%n", TimeUnit.NANOSECONDS.toMillis(maxDelayNanos));
            } else {
                Update route = Update.of(Role.PROVIDER, 4, 2, 3, 1);
                route.ipVersion = 6;
                runOnEventLoop(() -> leaking.announce(ROUTE_COUNT, route));
                awaitLeakCount(ROUTE_COUNT + 1);
            }
        }
    }

    /** Sets the last ASN of {@code route} to each origin in turn. The origins are not listed, so no question is asked. */
    private VerifierSession announceTable(int round, String name, Update route, int expectedLeakCount)
            throws IOException {
        VerifierSession session = callOnEventLoop(() -> verifier.openSession((requestId, result) -> {}));
        long startCpuNanos = callOnEventLoop(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
        long startNanos = System.nanoTime();
        maxDelayNanos = 0;
        route.ipVersion = 4;
        route.prefixLength = 24;
        for (int batchStart = 0; batchStart < ROUTE_COUNT; batchStart += BATCH_ROUTE_COUNT) {
            int firstId = batchStart;
            runOnEventLoop(() -> {
                session.beginBatch(System.nanoTime());
                for (int routeId = firstId; routeId < firstId + BATCH_ROUTE_COUNT; routeId++) {
                    route.prefixHigh = (routeId * 0x9E3779B1L & 0xFFFFFF) << 40;
                    route.path[route.pathLength - 1] = 1000 + routeId / (ROUTE_COUNT / PATH_COUNT);
                    session.announce(routeId, route);
                }
                session.endBatch();
            });
        }
        long announcedNanos = System.nanoTime();
        long cpuNanos = callOnEventLoop(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime) - startCpuNanos;
        awaitLeakCount(expectedLeakCount);
        if (round == 2) {
            System.out.printf(
                    "%n%s: verifier thread %d ns a route, announced in %d ms, listed after %d ms, longest task %d ms%n",
                    name,
                    cpuNanos / ROUTE_COUNT,
                    TimeUnit.NANOSECONDS.toMillis(announcedNanos - startNanos),
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                    TimeUnit.NANOSECONDS.toMillis(maxDelayNanos));
        }
        return session;
    }

    private void closeSession(VerifierSession session) throws IOException {
        runOnEventLoop(session::close);
        awaitLeakCount(0);
    }

    private void awaitLeakCount(int expectedCount) throws IOException {
        NetworkStatus status = client.getNetworkStatus();
        while (status.leakCount() != expectedCount) {
            for (int count = 0; count < 20; count++) {
                runOnEventLoop(() -> LockSupport.parkNanos(1_000_000));
            }
            status = client.getNetworkStatus();
        }
        if (status.unindexedLeakCount() > 0) {
            throw new IllegalStateException(status.unindexedLeakCount() + " leaking routes were not indexed");
        }
    }

    private <T> T callOnEventLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, verifier.getEventLoop()).join();
    }

    private void runOnEventLoop(Runnable task) {
        long startNanos = System.nanoTime();
        CompletableFuture.runAsync(task, verifier.getEventLoop()).join();
        maxDelayNanos = Math.max(maxDelayNanos, System.nanoTime() - startNanos);
    }

    @Benchmark
    public JsonNode sendRequest() throws IOException {
        return client.get(request, JsonNode.class);
    }

    @TearDown(Level.Trial)
    public void stopNode() throws IOException {
        federation.close();
    }
}
