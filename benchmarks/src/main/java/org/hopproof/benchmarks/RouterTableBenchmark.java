package org.hopproof.benchmarks;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.formats.bgp.Family;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.Transport;
import org.hopproof.node.Host;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bgp.BgpSpeaker;
import org.hopproof.router.bmp.BmpListener;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.session.RouterContext;
import org.hopproof.router.session.RouterListener;
import org.hopproof.router.session.RouterMemory;
import org.hopproof.router.synthetic.TableEncoder;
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
import org.slf4j.helpers.NOPLogger;

/**
 * The time for 1,160,000 shuffled routes with 141,000 paths on one connection, each in its own UPDATE with 6 ASNs and 10
 * communities. No question is asked and no verdict is checked; {@code hopproof bench interfaces} does both.
 */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Fork(
        value = 1,
        jvmArgsAppend = {"-Xms4g", "-Xmx4g", "-XX:+AlwaysPreTouch"})
@Warmup(iterations = 1)
@Measurement(iterations = 2)
public class RouterTableBenchmark {
    private static final int ASN = 9;
    private static final int ROUTE_COUNT = 1_160_000;
    private static final int PATH_COUNT = 141_000;

    /** A returned route has CLUSTER_LIST and the verdict community in addition. */
    private static final int RETURNED_EXTRA_BYTES = 7 + 12;

    private static final List<String> ROUTERS = List.of("127.0.0.1");
    private static final List<Address> ANY_PORT = List.of(new Address("127.0.0.1", 0));

    /** BGP is in strict mode, so every route is returned. */
    @Param({"bgp", "bmp"})
    public String protocol = "";

    private final Transport transport = new Transport("router", 2, Transport.Interceptor.NONE);
    private final TableEncoder encoder = new TableEncoder(ASN, ROUTE_COUNT, RouterTableBenchmark::readRoute);
    private byte[] table = {};

    @SuppressWarnings("NullAway.Init")
    private PrivateFederation federation;

    @SuppressWarnings("NullAway.Init")
    private RouterListener listener;

    private static void readRoute(int index, Update route) {
        int origin = 1000 + (int) (index * 7919L % PATH_COUNT);
        route.clear();
        route.role = Role.PROVIDER;
        for (int asn :
                new int[] {2 + origin % 2, 100 + origin % 7, 200 + origin % 11, 300, 400 + origin % 13, origin}) {
            route.addAsn(asn);
        }
        for (int number = 0; number < 10; number++) {
            route.addCommunity(route.path[number / 2], number, origin);
        }
        route.ipVersion = index % 5 == 0 ? 6 : 4;
        route.prefixLength = index % 5 == 0 ? 48 : 24;
        route.prefixHigh = (index * 0x9E3779B1L & 0xFFFFFF) << 40;
    }

    @Setup(Level.Trial)
    public void startNode() throws IOException {
        federation = new PrivateFederation(
                List.of(new Policy(ASN, new int[] {2, 3}, new int[0], new int[0])), 0, Environment.SYSTEM);
        federation.getDaemon().whenReady().join();
        RouterContext context = RouterContext.create(
                Objects.requireNonNull(getHost().findNode(ASN)).getVerifier(),
                transport,
                RouterMemory.createForHeap(),
                NOPLogger.NOP_LOGGER);
        if (protocol.equals("bgp")) {
            listener = BgpSpeaker.start(BgpSettings.of(ASN, ANY_PORT, ROUTERS), context);
            table = encoder.encodeUpdates(true).bytes();
        } else {
            listener = BmpListener.start(BmpSettings.of(ASN, ANY_PORT, ROUTERS), context);
            table = encoder.encodeBmp().bytes();
        }
    }

    private Host getHost() {
        return federation.getDaemon().getHost();
    }

    private Socket openSocket() throws IOException {
        return new Socket(ROUTERS.get(0), listener.getAddresses().get(0).port());
    }

    @Benchmark
    public void sendTable() throws IOException {
        if (protocol.equals("bgp")) {
            sendBgpTable();
            return;
        }
        long expectedCount = countVerdicts() + ROUTE_COUNT;
        try (Socket socket = openSocket()) {
            socket.getOutputStream().write(table);
            while (countVerdicts() < expectedCount) {
                LockSupport.parkNanos(1_000_000);
            }
        }
    }

    private long countVerdicts() {
        return getHost().getStatistics().verifier().verdicts().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private void sendBgpTable() throws IOException {
        try (Socket verdictSession = openSocket();
                Socket candidateSession = openSocket()) {
            verdictSession
                    .getOutputStream()
                    .write(TableEncoder.encodeSessionStart(encoder.createInternalOpen(0, Family.ALL_MASK)));
            candidateSession
                    .getOutputStream()
                    .write(TableEncoder.encodeSessionStart(encoder.createInternalOpen(Family.ALL_MASK, 0)));
            CompletableFuture.runAsync(() -> {
                try {
                    candidateSession.getOutputStream().write(table);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            InputStream returned = verdictSession.getInputStream();
            byte[] buffer = new byte[1 << 18];
            long remainingBytes = table.length + (long) RETURNED_EXTRA_BYTES * ROUTE_COUNT;
            while (remainingBytes > 0) {
                int length = returned.read(buffer);
                if (length < 0) {
                    throw new IOException("the session ended with " + remainingBytes + " bytes to return");
                }
                remainingBytes -= length;
            }
        }
    }

    @TearDown(Level.Trial)
    public void stopNode() throws IOException {
        listener.close();
        transport.close();
        federation.close();
    }
}
