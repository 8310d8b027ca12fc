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
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.http.api.ApiClient;
import org.hopproof.net.Environment;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compiler compile the hot path before real traffic needs it, by loading a {@link PrivateFederation} and waiting
 * until the compiler is idle or the time is up. The host is not ready before that. A failure costs only the warm-up. Thread-safe.
 *
 * <p>The load of a short warm-up has a fixed size, so that a slow machine compiles the same methods as a fast one. A thorough one
 * also compiles the code that runs once for each read, write or pass of an event loop. That takes twice as long, and matters to
 * a host of many networks, whose batches are small. It repeats rounds with new connections and a policy change.
 */
public final class WarmUp implements AutoCloseable {
    /** As in the launcher script. */
    public static final boolean IS_SMALL_MACHINE = Runtime.getRuntime().availableProcessors() < 8;

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int NON_MEMBER_COUNT = 800;
    private static final int MIN_PRE_TOUCH_CORE_COUNT = 4;
    private static final int HTTP_UPDATE_COUNT = 200;
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int STEPS_PER_ROUND = (int) (ROUND_NANOS / STEP_NANOS);

    /** The compiler's time in a round below which it is idle. On a small machine it includes the waits for a core. */
    private static final long IDLE_COMPILATION_MILLIS =
            Math.max(200, 25L * Runtime.getRuntime().availableProcessors());

    /** The compiler reports a method's time only at its end, so this exceeds the time of most methods. */
    private static final long IDLE_CHECK_NANOS = ROUND_NANOS / 4;

    private static final long DECIDED_COUNT_PER_PASS = 30_000;
    private static final long DECIDED_COUNT_BEFORE_OVERLOAD = DECIDED_COUNT_PER_PASS / 2;

    private static final int OVERLOAD_UPDATE_COUNT = IS_SMALL_MACHINE ? 20_000 : 60_000;

    /** Every second round is an overload. The second overload runs the code that the first had compiled. */
    private static final int MIN_OVERLOAD_COUNT = 2;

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
    private long endNanos;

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

    /** Like {@link #start}, but thorough on any machine. It also prepares the heap for a mass reset of {@code networkCount} networks. */
    public CompletableFuture<Void> startForNetworks(int networkCount) {
        isThorough = true;
        preTouchedNetworkCount =
                Runtime.getRuntime().availableProcessors() < MIN_PRE_TOUCH_CORE_COUNT ? 0 : networkCount;
        return start();
    }

    private void runLogged() {
        LOG.info("warming up on a private federation for at most {} s", timeLimit.toSeconds());
        try {
            long startNanos = System.nanoTime();
            HeapPreTouch.touchPages(preTouchedNetworkCount);
            endNanos = System.nanoTime() + timeLimit.toNanos();
            long decidedCount = loadFederation();
            // Otherwise the first real traffic would pause for the warm-up's garbage. The daemon's options make it
            // concurrent.
            if (stopped.getCount() > 0 && !isHostBusy) {
                System.gc();
            }
            boolean isCompiled = waitForCompiler(2);
            LOG.info(
                    "warmed up with {} verdicts in {} ms{}",
                    decidedCount,
                    (System.nanoTime() - startNanos) / 1_000_000,
                    isCompiled ? "" : "; the compiler has not finished, so the first updates may be slow");
        } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
            LOG.warn("the warm-up failed, so the first updates may be slow: {}", e.toString());
        } finally {
            finished.complete(null);
        }
    }

    /** Returns the number of Valid and Invalid verdicts on the stream. */
    private long loadFederation() throws IOException, ExecutionException, InterruptedException {
        // The private host must hand updates between threads if the real one does.
        int threadCount = config.resolveThreadCount() >= NodeDaemon.MIN_THREAD_COUNT_FOR_STREAM_LOOPS
                ? NodeDaemon.MIN_THREAD_COUNT_FOR_STREAM_LOOPS
                : PrivateFederation.MIN_THREAD_COUNT;
        try (PrivateFederation federation =
                new PrivateFederation(WarmUpTopology.POLICIES, NON_MEMBER_COUNT, threadCount, environment)) {
            WarmUpTokens tokens = new WarmUpTokens(federation);
            RouterWarmUp.Tables tables = RouterWarmUp.encodeTables(config, tokens);
            sendHttpRequests(new ApiClient(federation.getProfiles().get(0)));
            federation.getDaemon().whenReady().get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            try (WarmUpLoad load = new WarmUpLoad(federation, tokens)) {
                if (isThorough) {
                    runRounds(federation.getDaemon().getHost(), load, tables);
                } else {
                    runFixedLoad(federation.getDaemon().getHost(), load, tables);
                }
                return load.getDecidedCount();
            }
        } catch (TimeoutException timeIsUp) {
            LOG.debug("the private federation did not start within the warm-up's time");
            return 0;
        }
    }

    /** The second pass runs the code that the first had compiled, so that its wrong assumptions show before real traffic. */
    private void runFixedLoad(Host host, WarmUpLoad load, RouterWarmUp.Tables tables)
            throws IOException, InterruptedException {
        if (runPass(host, load, tables, 0) && waitForCompiler(1)) {
            runPass(host, load, tables, 1);
        }
    }

    /** Returns false if the load must end. */
    private boolean runPass(Host host, WarmUpLoad load, RouterWarmUp.Tables tables, int pass)
            throws IOException, InterruptedException {
        long initialCount = load.getDecidedCount();
        changeFederation(host, load, pass);
        load.setPattern(WarmUpLoad.Pattern.LARGE_BURSTS);
        if (!waitUntil(() -> load.getDecidedCount() >= initialCount + DECIDED_COUNT_BEFORE_OVERLOAD)) {
            return false;
        }
        load.overloadHost(OVERLOAD_UPDATE_COUNT);
        if (!waitUntil(() -> load.getDecidedCount() >= initialCount + DECIDED_COUNT_PER_PASS)) {
            return false;
        }
        load.setPattern(WarmUpLoad.Pattern.PAUSE);
        try (RouterWarmUp routers = new RouterWarmUp(host)) {
            routers.sendTables(tables);
            return waitUntil(routers::hasVerifiedTables);
        }
    }

    private void runRounds(Host host, WarmUpLoad load, RouterWarmUp.Tables tables)
            throws IOException, InterruptedException {
        long compilationMillis;
        int round = 0;
        int overloadCount = 0;
        boolean isOverloaded = false;
        do {
            // Interpreted code would spend the rest of the time on the backlog.
            isOverloaded = !isOverloaded && load.getDecidedCount() >= DECIDED_COUNT_BEFORE_OVERLOAD;
            overloadCount += isOverloaded ? 1 : 0;
            long previousMillis = readCompilationMillis();
            try (RouterWarmUp routers = new RouterWarmUp(host)) {
                routers.sendTables(tables);
                changeFederation(host, load, round++);
                if (!runRound(host, load, isOverloaded)) {
                    return;
                }
            }
            compilationMillis = readCompilationMillis() - previousMillis;
            LOG.debug(
                    "round {}: {} verdicts so far, {} ms of compilation",
                    round,
                    load.getDecidedCount(),
                    compilationMillis);
        } while (compilationMillis > IDLE_COMPILATION_MILLIS || overloadCount < MIN_OVERLOAD_COUNT);
    }

    /** Returns false if the load must end. */
    private boolean runRound(Host host, WarmUpLoad load, boolean isOverloaded) throws InterruptedException {
        for (int step = 1; step <= STEPS_PER_ROUND; step++) {
            if (!waitForStep()) {
                return false;
            }
            host.getNodes().forEach(Node::evictAnswers);
            load.setPattern(
                    step >= STEPS_PER_ROUND / 2 && step < STEPS_PER_ROUND
                            ? WarmUpLoad.Pattern.SINGLE_UPDATES
                            : WarmUpLoad.Pattern.MIXED_BURSTS);
            if (step == 1 && isOverloaded) {
                load.overloadHost(OVERLOAD_UPDATE_COUNT);
            }
        }
        return true;
    }

    private static void changeFederation(Host host, WarmUpLoad load, int round) {
        load.reconnect();
        Policy changed = WarmUpTopology.createChangedPolicy(round);
        getNode(host, changed.asn()).getProver().setPolicy(changed);
    }

    /** Returns false if the load must end first. */
    private boolean waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            if (!waitForStep()) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if the load must end: the time is up, the node stops, or real traffic has taken over. */
    private boolean waitForStep() throws InterruptedException {
        if (!waitWithinLimit(STEP_NANOS)) {
            return false;
        }
        long previousCount = realRequestCount;
        realRequestCount = realRequestCounter.getAsLong();
        isHostBusy = realRequestCount - previousCount > MAX_REAL_REQUESTS_PER_STEP;
        return !isHostBusy;
    }

    /** Returns whether the compiler was idle in {@code checkCount} consecutive checks within the time limit. */
    private boolean waitForCompiler(int checkCount) throws InterruptedException {
        int idleCheckCount = 0;
        while (idleCheckCount < checkCount) {
            long previousMillis = readCompilationMillis();
            if (!waitWithinLimit(IDLE_CHECK_NANOS)) {
                return false;
            }
            long millisPerRound = (readCompilationMillis() - previousMillis) * ROUND_NANOS / IDLE_CHECK_NANOS;
            idleCheckCount = millisPerRound > IDLE_COMPILATION_MILLIS ? 0 : idleCheckCount + 1;
        }
        return true;
    }

    /** Returns false at once if the time limit leaves less than {@code nanos}, or when the node stops. */
    private boolean waitWithinLimit(long nanos) throws InterruptedException {
        return endNanos - System.nanoTime() > nanos && !stopped.await(nanos, TimeUnit.NANOSECONDS);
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

    /** Ends a running warm-up. The future completes once its directory is deleted. */
    public synchronized CompletableFuture<Void> requestStop() {
        stopped.countDown();
        return isStarted ? finished : CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
        requestStop().join();
    }
}
