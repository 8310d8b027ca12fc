package org.hopproof.lab.workload;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.FailoverClient;
import org.hopproof.net.Transport;

/**
 * An open-loop load generator for the stream protocol. Each session belongs to one driver thread, so the updates of a route keep
 * their order. Sessions and watched routes outlive a run, and runs may overlap. A host that is down or paused delays no
 * other: its updates go to a standby or are refused, and the driver reconnects in the background. Thread-safe.
 */
public final class LoadDriver implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(2);
    public static final Duration DEFAULT_SEND_INTERVAL = Duration.ofMillis(1);
    static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** One thread, and one TLS connection, carry this many updates a second with time to spare. */
    private static final int MAX_SESSION_RATE = 760_000;

    /** A router with several sessions sends this many consecutive route ids on each. */
    private static final int ROUTE_BLOCK_SIZE = 256;

    private final Transport transport;
    private final List<DriverThread> threads;

    /** The threads form one group of {@link #groupSize} for each session of a router. */
    private final int sessionCount;

    private final int groupSize;

    /** Router {@code n} has the slot {@code n / groupSize} on thread {@code n % groupSize} of each group. */
    private final Int2IntOpenHashMap routerNumbersByAsn = new Int2IntOpenHashMap();

    private LoadDriver(int threadCount, int sessionCount, Duration timeout, Duration sendInterval) {
        this.sessionCount = sessionCount;
        groupSize = threadCount / sessionCount;
        transport = Transport.createPaced("load", groupSize * sessionCount, Transport.Interceptor.NONE);
        threads = transport.getEventLoops().stream()
                .map(loop -> new DriverThread(transport, loop, timeout, sendInterval))
                .toList();
        routerNumbersByAsn.defaultReturnValue(-1);
    }

    public static LoadDriver connect(Collection<ClientProfile> profiles, int threadCount) {
        return connect(profiles, threadCount, DEFAULT_TIMEOUT, DEFAULT_SEND_INTERVAL);
    }

    /**
     * Opens a session for each profile, and returns when each host has done so or has been found unreachable. Several
     * profiles of one network are its hosts, in order of preference.
     *
     * @param timeout the wait for a result, after which the update is refused as {@code timeout}
     * @param sendInterval updates that fall due within this time are sent together; the wait counts as their latency
     */
    public static LoadDriver connect(
            Collection<ClientProfile> profiles, int threadCount, Duration timeout, Duration sendInterval) {
        return connect(profiles, threadCount, 0, timeout, sendInterval);
    }

    /** Gives each router as many sessions, on different threads, as {@code routerRate} updates a second need. */
    public static LoadDriver connect(
            Collection<ClientProfile> profiles,
            int threadCount,
            double routerRate,
            Duration timeout,
            Duration sendInterval) {
        int sessionCount = Math.min(threadCount, countSessions(routerRate));
        LoadDriver driver = new LoadDriver(threadCount, sessionCount, timeout, sendInterval);
        int groupSize = driver.groupSize;
        List<List<ClientProfile>> routers = profiles.stream()
                .distinct()
                .collect(Collectors.groupingBy(ClientProfile::asn, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparing(
                        hosts -> hosts.get(0).streamAddress().toString()))
                .toList();
        List<CompletableFuture<Void>> connected = new ArrayList<>();
        // Each thread serves as few hosts as possible, because a write costs as much as dozens of updates.
        for (int index = 0; index < driver.threads.size(); index++) {
            int position = index % groupSize;
            List<List<ClientProfile>> share =
                    routers.subList(routers.size() * position / groupSize, routers.size() * (position + 1) / groupSize);
            for (int slot = 0; slot < share.size(); slot++) {
                driver.routerNumbersByAsn.put(share.get(slot).get(0).asn(), slot * groupSize + position);
            }
            DriverThread thread = driver.threads.get(index);
            connected.add(
                    CompletableFuture.completedFuture(share).thenComposeAsync(thread::connectHosts, thread.eventLoop));
        }
        connected.forEach(CompletableFuture::join);
        return driver;
    }

    /** Returns the number of sessions, each with a thread, that {@code routerRate} updates a second need. */
    public static int countSessions(double routerRate) {
        return (int) Math.max(1, Math.ceil(routerRate / MAX_SESSION_RATE));
    }

    /** Returns a thread for every eighth core, or for every fourth if {@code rate} needs it. Fewer make larger batches. */
    public static int countThreads(double rate) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return Math.max(1, countSessions(rate) <= coreCount / 8 ? coreCount / 8 : coreCount / 4);
    }

    public int getSessionsPerRouter() {
        return sessionCount;
    }

    /** Returns the ASNs of the verifiers that had asked a question before their sessions were opened. */
    public IntStream findWarmVerifiers() {
        return threads.stream()
                .flatMapToInt(thread ->
                        IntStream.of(CompletableFuture.supplyAsync(thread::findWarmVerifiers, thread.eventLoop)
                                .join()))
                .distinct();
    }

    /** Returns whether every router has an open session. */
    public boolean isConnected() {
        return threads.stream()
                .allMatch(thread -> CompletableFuture.supplyAsync(thread::isConnected, thread.eventLoop)
                        .join());
    }

    /** Returns the sum of {@code counter} over the threads' clients. */
    public long sumCounter(ToLongFunction<FailoverClient> counter) {
        return threads.stream()
                .mapToLong(thread -> CompletableFuture.supplyAsync(
                                () -> counter.applyAsLong(thread.client), thread.eventLoop)
                        .join())
                .sum();
    }

    /** Installs one inspector on each driver thread. {@code inspectors} is called on the caller's thread. */
    public void setChangeInspectors(Supplier<ChangeInspector> inspectors) {
        for (DriverThread thread : threads) {
            ChangeInspector inspector = inspectors.get();
            thread.eventLoop.submit(() -> thread.changeInspector = inspector).awaitUninterruptibly();
        }
    }

    /** Sends {@code workload} and waits for its results. */
    public LoadReport run(Workload workload, Supplier<? extends ResultInspector> inspectors) {
        return start(workload, inspectors).awaitReport();
    }

    /** Prepares {@code workload}, as it is, and starts it. */
    public LoadRun start(Workload workload, Supplier<? extends ResultInspector> inspectors) {
        LoadRun run = prepareRun(workload, LinkTokenSource.NONE, inspectors);
        run.start(System.nanoTime() + START_DELAY_NANOS);
        return run;
    }

    /** Prepares {@code workload}, as it is, and starts it at the {@link System#nanoTime} {@code startNanos}. */
    public LoadRun start(Workload workload, Supplier<? extends ResultInspector> inspectors, long startNanos) {
        LoadRun run = prepareRun(workload, LinkTokenSource.NONE, inspectors);
        run.start(startNanos);
        return run;
    }

    /**
     * Encodes every update with its link tokens, which takes about 300 bytes of heap for each. {@code inspectors} is
     * called on the caller's thread, once for each driver thread.
     */
    public LoadRun prepareRun(
            Workload workload, LinkTokenSource linkTokens, Supplier<? extends ResultInspector> inspectors) {
        return prepareEncodedRun(workload, UpdateEncoder.create(workload, linkTokens), inspectors);
    }

    /** Like {@link #prepareRun}, with the updates of {@code encoder}. */
    public LoadRun prepareEncodedRun(
            Workload workload, UpdateEncoder encoder, Supplier<? extends ResultInspector> inspectors) {
        IntArrayList[] shares =
                threads.stream().map(thread -> new IntArrayList()).toArray(IntArrayList[]::new);
        for (int index = 0, size = workload.getSize(); index < size; index++) {
            // A verifier with no profile goes to the last thread of a group with the slot -1, and its updates are
            // refused.
            int position = Math.floorMod(routerNumbersByAsn.get(workload.getVerifier(index)), groupSize);
            shares[position + groupSize * Math.floorMod(workload.getRouteId(index) / ROUTE_BLOCK_SIZE, sessionCount)]
                    .add(index);
        }
        IntUnaryOperator routerSlots = asn -> Math.floorDiv(routerNumbersByAsn.get(asn), groupSize);
        List<Sender> senders = new ArrayList<>();
        for (int index = 0; index < shares.length; index++) {
            EncodedUpdates updates = new EncodedUpdates(workload, encoder, shares[index].toIntArray(), routerSlots);
            senders.add(new Sender(threads.get(index), workload, updates, inspectors.get()));
        }
        return new LoadRun(senders);
    }

    /** Closes the connections, which drops the watched routes. A run in progress fails. */
    @Override
    public void close() {
        for (DriverThread thread : threads) {
            if (!thread.eventLoop.isShuttingDown()) {
                thread.eventLoop.submit(thread::close).awaitUninterruptibly();
            }
        }
        transport.close();
    }
}
