package org.hopproof.daemon.warmup;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.http.api.ApiClient;
import org.hopproof.net.Environment;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compiler compile the hot path before real traffic needs it, by loading a {@link PrivateFederation} until
 * the compiler is idle or the time is up. The host is not ready before that. A failure costs only the warm-up. Thread-safe.
 *
 * <p>In a thorough warm-up each round has new connections and a policy change, and the verifiers keep losing their cached answers. The rounds
 * share one federation, because starting one would take most of a small machine's time.
 */
public final class WarmUp implements AutoCloseable {
    /** As in the launcher script. */
    public static final boolean IS_SMALL_MACHINE = Runtime.getRuntime().availableProcessors() < 8;

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int NON_MEMBER_COUNT = 800;
    private static final int MIN_PRE_TOUCH_CORE_COUNT = 4;
    private static final int HTTP_UPDATE_COUNT = 200;
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The compiler's time in a round below which it is idle. On a small machine it includes the waits for a core. */
    private static final long IDLE_COMPILATION_MILLIS =
            Math.max(200, 25L * Runtime.getRuntime().availableProcessors());

    private static final long MIN_DECIDED_COUNT = IS_SMALL_MACHINE ? 80_000 : 50_000;

    /** The earlier rounds leave the compiler to the code that runs for each update, which every interface needs first. */
    private static final int FIRST_FULL_ROUND = IS_SMALL_MACHINE ? 2 : 0;

    private static final int STEPS_PER_ROUND = IS_SMALL_MACHINE ? 10 : 20;
    private static final int STEPS_PER_EVICTION = IS_SMALL_MACHINE ? 5 : 1;

    /** Real traffic above this count in a step needs the cores, and trains the compiler by itself. */
    private static final int MAX_REAL_REQUESTS_PER_STEP = 250;

    private final Duration timeLimit;
    private final NodeConfig config;
    private final Environment environment;
    private final CountDownLatch stopped = new CountDownLatch(1);
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private boolean isStarted;
    private volatile LongSupplier realRequestCounter = () -> 0;
    private long realRequestCount;
    private boolean isHostBusy;
    private volatile int preTouchedNetworkCount;
    private volatile boolean isThorough = !IS_SMALL_MACHINE;

    /** The daemon's own {@code config} and {@code environment} keep the compiler's type profiles accurate. */
    public WarmUp(NodeConfig config, Environment environment) {
        this.config = config;
        timeLimit = Duration.ofSeconds(config.warmUpSeconds);
        this.environment = environment;
    }

    /** Runs the warm-up on its own thread, unless it has been started. The future never fails. */
    public synchronized CompletableFuture<Void> start() {
        if (timeLimit.isZero() || stopped.getCount() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        if (!isStarted) {
            isStarted = true;
            Thread thread = new Thread(this::runLogged, "warm-up");
            thread.setDaemon(true);
            thread.start();
        }
        return finished;
    }

    /** Like {@link #start}. From now on, a fast increase of {@code requestCounter} replaces the private load. */
    public CompletableFuture<Void> startBesideTraffic(LongSupplier requestCounter) {
        long initialCount = requestCounter.getAsLong();
        realRequestCounter = () -> requestCounter.getAsLong() - initialCount;
        return start();
    }

    /** Like {@link #start}, and also prepares the heap for a mass reset of {@code networkCount} networks. */
    public CompletableFuture<Void> startForNetworks(int networkCount) {
        preTouchedNetworkCount =
                Runtime.getRuntime().availableProcessors() < MIN_PRE_TOUCH_CORE_COUNT ? 0 : networkCount;
        return start();
    }

    /**
     * Has a small machine too compile the code that runs once for each read, write or pass of an event loop. That takes twice
     * as long, and matters to a host of many networks, whose batches are small. A running warm-up follows at once.
     */
    public void makeThorough() {
        isThorough = true;
    }

    private void runLogged() {
        LOG.info("warming up on a private federation for at most {} s", timeLimit.toSeconds());
        try {
            long startNanos = System.nanoTime();
            HeapPreTouch.touchPages(preTouchedNetworkCount);
            long endNanos = System.nanoTime() + timeLimit.toNanos();
            long decidedCount = runRounds(endNanos);
            if (isHostBusy) {
                waitForCompiler(endNanos);
            }
            // Otherwise the first real traffic would pause for the warm-up's garbage. The daemon's options make it
            // concurrent.
            if (stopped.getCount() > 0 && !isHostBusy) {
                System.gc();
            }
            LOG.info("warmed up with {} verdicts in {} ms", decidedCount, (System.nanoTime() - startNanos) / 1_000_000);
        } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
            LOG.warn("the warm-up failed, so the first updates may be slow: {}", e.toString());
        } finally {
            finished.complete(null);
        }
    }

    /** Returns the number of Valid and Invalid verdicts. */
    private long runRounds(long endNanos) throws IOException, ExecutionException, InterruptedException {
        long decidedCount = 0;
        try (PrivateFederation federation =
                new PrivateFederation(WarmUpTopology.POLICIES, NON_MEMBER_COUNT, environment)) {
            WarmUpTokens tokens = new WarmUpTokens(federation);
            RouterWarmUp.Tables tables = RouterWarmUp.Tables.EMPTY;
            sendHttpRequests(new ApiClient(federation.getProfiles().get(0)));
            federation.getDaemon().whenReady().get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            try (WarmUpLoad load = new WarmUpLoad(federation, tokens)) {
                long compilationMillis;
                int round = 0;
                do {
                    long previousMillis = readCompilationMillis();
                    if (round == FIRST_FULL_ROUND) {
                        tables = RouterWarmUp.encodeTables(config, tokens);
                    }
                    runRound(federation.getDaemon().getHost(), load, tables, round++, endNanos);
                    compilationMillis = readCompilationMillis() - previousMillis;
                    decidedCount = load.getDecidedCount();
                    LOG.debug(
                            "round {}: {} verdicts so far, {} ms of compilation",
                            round,
                            decidedCount,
                            compilationMillis);
                } while (endNanos - System.nanoTime() > ROUND_NANOS / 2
                        && stopped.getCount() > 0
                        && !isHostBusy
                        && (compilationMillis > IDLE_COMPILATION_MILLIS || decidedCount < MIN_DECIDED_COUNT));
            }
        } catch (TimeoutException timeIsUp) {
            LOG.debug("the private federation did not start within the warm-up's time");
        }
        return decidedCount;
    }

    private void runRound(Host host, WarmUpLoad load, RouterWarmUp.Tables tables, int round, long endNanos)
            throws IOException, InterruptedException {
        try (RouterWarmUp routers = new RouterWarmUp(host)) {
            routers.sendTables(tables);
            if (isThorough || round == FIRST_FULL_ROUND) {
                load.reconnect();
                Policy changed = WarmUpTopology.createChangedPolicy(round);
                getNode(host, changed.asn()).getProver().setPolicy(changed);
            }
            long stepNanos = Math.min(getRoundNanos(), endNanos - System.nanoTime()) / STEPS_PER_ROUND;
            for (int step = 1;
                    step <= STEPS_PER_ROUND && !isHostBusy && !stopped.await(stepNanos, TimeUnit.NANOSECONDS);
                    step++) {
                checkRealTraffic();
                if (step % STEPS_PER_EVICTION == 0) {
                    host.getNodes().forEach(Node::evictAnswers);
                }
                load.setPattern(selectPattern(step, load.getDecidedCount()));
                boolean isSpikeDue = IS_SMALL_MACHINE
                        ? !load.hasSentSpike() && load.getDecidedCount() > MIN_DECIDED_COUNT / 3
                        : step == STEPS_PER_ROUND / 4;
                if (isSpikeDue) {
                    load.sendSpike();
                }
            }
        }
    }

    /**
     * A small machine compiles only the code that runs for each update. Once that has reached the compiler's thresholds, any
     * more load would take the cores from the compiler.
     */
    private WarmUpLoad.Pattern selectPattern(int step, long decidedCount) {
        if (!isThorough) {
            return decidedCount < MIN_DECIDED_COUNT ? WarmUpLoad.Pattern.LARGE_BURSTS : WarmUpLoad.Pattern.LOW_RATE;
        }
        return step >= STEPS_PER_ROUND / 2 && step < STEPS_PER_ROUND
                ? WarmUpLoad.Pattern.SINGLE_UPDATES
                : WarmUpLoad.Pattern.MIXED_BURSTS;
    }

    private long getRoundNanos() {
        return isThorough ? ROUND_NANOS : ROUND_NANOS / 2;
    }

    private void checkRealTraffic() {
        long previousCount = realRequestCount;
        realRequestCount = realRequestCounter.getAsLong();
        isHostBusy = realRequestCount - previousCount > MAX_REAL_REQUESTS_PER_STEP;
    }

    /** Real traffic has taken over, and the host cannot meet its deadlines until that has been compiled. */
    private void waitForCompiler(long endNanos) throws InterruptedException {
        long previousMillis;
        do {
            previousMillis = readCompilationMillis();
        } while (endNanos - System.nanoTime() > ROUND_NANOS
                && !stopped.await(ROUND_NANOS, TimeUnit.NANOSECONDS)
                && readCompilationMillis() - previousMillis > IDLE_COMPILATION_MILLIS);
    }

    /** Loads the HTTP handlers. Otherwise the first scrape would discard the compiled code of every channel pipeline. */
    private static void sendHttpRequests(ApiClient client) throws IOException {
        client.getHostStatus();
        try (BufferedReader metrics = client.openLines("/metrics");
                InputStream results = client.postBatch(
                        "{\"as_path\": [2, 9]}\n".repeat(HTTP_UPDATE_COUNT).getBytes(StandardCharsets.UTF_8))) {
            metrics.transferTo(Writer.nullWriter());
            results.transferTo(OutputStream.nullOutputStream());
        }
    }

    private static Node getNode(Host host, int asn) {
        return Objects.requireNonNull(host.findNode(asn));
    }

    private static long readCompilationMillis() {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        boolean isAvailable = compiler != null && compiler.isCompilationTimeMonitoringSupported();
        return isAvailable ? compiler.getTotalCompilationTime() : 0;
    }

    /** Ends a running warm-up and waits until its directory is deleted. */
    @Override
    public synchronized void close() {
        stopped.countDown();
        if (isStarted) {
            finished.join();
        }
    }
}
