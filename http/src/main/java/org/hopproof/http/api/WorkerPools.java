package org.hopproof.http.api;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.hopproof.prover.store.Access;

/**
 * The threads of the handlers and batches. Each kind of credential has its own, as it has its own {@link Quota}, so that
 * its slow requests delay no other's. A thread starts on demand. Thread-safe.
 */
final class WorkerPools implements AutoCloseable {
    private static final int HANDLER_THREAD_COUNT = 4;
    private static final int BATCH_THREAD_COUNT =
            Math.min(8, Runtime.getRuntime().availableProcessors());

    private final List<ExecutorService> pools = new ArrayList<>();
    private final Executor routerHandlers = createPool("http-handler-router", HANDLER_THREAD_COUNT);
    private final Executor operatorHandlers = createPool("http-handler-operator", HANDLER_THREAD_COUNT);
    private final Executor metricsHandlers = createPool("http-handler-metrics", 2);
    private final Executor routerBatches = createPool("http-batch-router", BATCH_THREAD_COUNT);
    private final Executor operatorBatches = createPool("http-batch-operator", BATCH_THREAD_COUNT);

    private Executor createPool(String name, int threadCount) {
        ExecutorService pool = Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory(name, true));
        pools.add(pool);
        return pool;
    }

    Executor getHandlerPool(Access access) {
        return access == Access.OPERATOR ? operatorHandlers : routerHandlers;
    }

    Executor getMetricsPool() {
        return metricsHandlers;
    }

    Executor getBatchPool(Access access) {
        return access == Access.OPERATOR ? operatorBatches : routerBatches;
    }

    @Override
    public void close() {
        pools.forEach(ExecutorService::shutdown);
    }
}
