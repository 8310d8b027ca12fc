package org.hopproof.cli.verify;

import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.VerifyClient;

/**
 * Verifies routes in batches and delivers them in input order on a second thread. A fixed number of batches is in
 * flight, and their size follows the node's latency, so that a large file neither overloads a small node nor leaves a
 * large one idle. Used by one thread.
 */
final class RoutePipeline implements AutoCloseable {
    private static final int MAX_BATCHES_IN_FLIGHT = 8;
    private static final int FORMAT_THREAD_COUNT = 3;
    private static final int MIN_BATCH_SIZE = 16;
    private static final int MAX_BATCH_SIZE = 1024;
    private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    /** Formatting a result costs more than verifying it, so several batches are formatted at once. */
    @FunctionalInterface
    interface Formatter {
        String formatRoutes(List<Route> routes);
    }

    @FunctionalInterface
    interface Sink {
        void acceptRoutes(List<Route> routes, String text) throws IOException;
    }

    private final VerifyClient client;
    private final HostCircuitBreakers circuitBreakers;
    private final boolean withEvidence;
    private final Formatter formatter;
    private final Sink sink;
    private final ExecutorService formatThreads =
            Executors.newFixedThreadPool(FORMAT_THREAD_COUNT, new DefaultThreadFactory("format", true));
    private final ExecutorService outputThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("output", true));
    private final Queue<CompletableFuture<Void>> inFlight = new ArrayDeque<>();
    private CompletableFuture<Void> lastDelivery = CompletableFuture.completedFuture(null);
    private List<Route> batch = new ArrayList<>();
    private boolean isFailed;
    private volatile int batchSize = MIN_BATCH_SIZE;

    RoutePipeline(VerifyClient client, boolean withEvidence, Formatter formatter, Sink sink) {
        this.formatter = formatter;
        this.client = client;
        circuitBreakers = new HostCircuitBreakers(client::openSession);
        this.withEvidence = withEvidence;
        this.sink = sink;
    }

    /** Blocks while the window is full. */
    void addRoute(Route route) {
        batch.add(route);
        if (batch.size() >= batchSize) {
            sendBatch();
        }
    }

    /** Sends the routes added so far, without waiting for more. */
    void sendBatch() {
        if (batch.isEmpty()) {
            return;
        }
        if (inFlight.size() == MAX_BATCHES_IN_FLIGHT) {
            awaitDelivery(inFlight.remove());
        }
        List<Route> routes = batch;
        batch = new ArrayList<>();
        long sentNanos = System.nanoTime();
        CompletableFuture<Void> verified = verifyRoutes(
                        routes.stream().filter(route -> route.request != null).toList(), 1)
                .thenRun(() -> adjustBatchSize(routes.size(), System.nanoTime() - sentNanos));
        CompletableFuture<String> formatted =
                verified.thenApplyAsync(ignored -> formatter.formatRoutes(routes), formatThreads);
        lastDelivery = lastDelivery.thenAcceptBothAsync(
                formatted, (ignored, text) -> deliverRoutes(routes, text), outputThread);
        inFlight.add(lastDelivery);
    }

    private void awaitDelivery(CompletableFuture<Void> delivery) {
        try {
            delivery.join();
        } catch (CompletionException e) {
            isFailed = true;
            throw e;
        }
    }

    private CompletableFuture<Void> verifyRoutes(List<Route> candidates, int attempt) {
        List<Route> routes = new ArrayList<>();
        for (Route route : candidates) {
            route.result =
                    circuitBreakers.findRefusal(requireNonNull(route.request).profile());
            if (route.result == null) {
                routes.add(route);
            }
        }
        long sentNanos = System.nanoTime();
        List<VerifyClient.Request> requests =
                routes.stream().map(route -> requireNonNull(route.request)).toList();
        return client.verifyAll(requests, withEvidence).thenCompose(results -> {
            long nowNanos = System.nanoTime();
            List<Route> missed = new ArrayList<>();
            for (int index = 0; index < routes.size(); index++) {
                Result result = results.get(index);
                routes.get(index).result = result;
                circuitBreakers.recordResult(requests.get(index).profile(), result, sentNanos, nowNanos);
                if ((result.reason == Reason.OVERLOADED || result.reason == Reason.TIMEOUT)
                        && attempt < MAX_ATTEMPT_COUNT) {
                    missed.add(routes.get(index));
                }
            }
            CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
            return missed.isEmpty()
                    ? done
                    : done.thenComposeAsync(ignored -> verifyRoutes(missed, attempt + 1), RETRY_EXECUTOR);
        });
    }

    private void adjustBatchSize(int sentSize, long latencyNanos) {
        int size = latencyNanos > TARGET_LATENCY_NANOS ? sentSize / 2 : sentSize + sentSize / 2;
        batchSize = Math.max(MIN_BATCH_SIZE, Math.min(MAX_BATCH_SIZE, size));
    }

    private void deliverRoutes(List<Route> routes, String text) {
        try {
            sink.acceptRoutes(routes, text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until every route that was added has been delivered. */
    @Override
    public void close() {
        try {
            if (!isFailed) {
                sendBatch();
                awaitDelivery(lastDelivery);
            }
        } finally {
            formatThreads.shutdown();
            outputThread.shutdown();
        }
    }
}
