package org.hopproof.gateway.daemon;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.hopproof.net.Environment;
import org.hopproof.node.verifier.VerifierSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compiler compile the hot path before real traffic needs it, by loading a {@link PrivateFederation} until
 * the compiler goes quiet or the time is up. A failure costs only the warm-up. Thread-safe.
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int NON_MEMBER_COUNT = 800;
    private static final long POLL_MILLIS = 250;
    private static final long QUIET_COMPILATION_MILLIS = POLL_MILLIS / 10;
    private static final long MIN_DECIDED_COUNT = 100_000;

    private final Duration timeLimit;
    private final VerifierSettings settings;
    private final Environment environment;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private boolean isStarted;

    /** The daemon's own {@code settings} and {@code environment} keep the compiler's type profiles accurate. */
    WarmUp(Duration timeLimit, VerifierSettings settings, Environment environment) {
        this.timeLimit = timeLimit;
        this.settings = settings;
        this.environment = environment;
    }

    /** Runs the warm-up on its own thread. The future never fails. */
    synchronized CompletableFuture<Void> start() {
        if (timeLimit.isZero() || closed.getCount() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        isStarted = true;
        Thread thread = new Thread(this::runLogged, "warm-up");
        thread.setDaemon(true);
        thread.start();
        return finished;
    }

    private void runLogged() {
        LOG.info("warming up on a private federation for at most {} s", timeLimit.toSeconds());
        try {
            long startNanos = System.nanoTime();
            long decidedCount = runLoad();
            LOG.info("warmed up with {} verdicts in {} ms", decidedCount, (System.nanoTime() - startNanos) / 1_000_000);
        } catch (IOException | ExecutionException | InterruptedException | TimeoutException | RuntimeException e) {
            LOG.warn("the warm-up failed, so the first updates may be slow: {}", e.toString());
        } finally {
            finished.complete(null);
        }
    }

    /** Returns the number of Valid and Invalid verdicts. */
    long runLoad() throws IOException, ExecutionException, InterruptedException, TimeoutException {
        long endNanos = System.nanoTime() + timeLimit.toNanos();
        try (PrivateFederation federation =
                new PrivateFederation(WarmUpTopology.createPolicies(), NON_MEMBER_COUNT, settings, environment)) {
            federation.getDaemon().whenReady().get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            try (WarmUpLoad load = new WarmUpLoad(federation)) {
                long previousMillis = readCompilationMillis();
                while (endNanos - System.nanoTime() > 0 && !closed.await(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
                    long millis = readCompilationMillis();
                    if (millis - previousMillis < QUIET_COMPILATION_MILLIS
                            && load.getDecidedCount() >= MIN_DECIDED_COUNT) {
                        break;
                    }
                    previousMillis = millis;
                }
                return load.getDecidedCount();
            }
        }
    }

    private static long readCompilationMillis() {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        boolean isAvailable = compiler != null && compiler.isCompilationTimeMonitoringSupported();
        return isAvailable ? compiler.getTotalCompilationTime() : 0;
    }

    /** Ends a running warm-up and waits until its directory is deleted. */
    @Override
    public synchronized void close() {
        closed.countDown();
        if (isStarted) {
            finished.join();
        }
    }
}
