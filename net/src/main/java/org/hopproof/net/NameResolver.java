package org.hopproof.net;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs blocking lookups, which cannot be cancelled. An address has at most one lookup at a time, on its own thread, so
 * retries add no work and a name that times out delays no other. An IP address needs no lookup. Thread-safe.
 */
final class NameResolver {
    /** Keeps a DNS outage in a large federation below the process's task limit. Further names wait in order. */
    private static final int MAX_THREAD_COUNT = 512;

    private static final Executor EXECUTOR = createExecutor();

    private final Function<Address, InetSocketAddress> blockingLookup;
    private final Map<Address, CompletableFuture<InetSocketAddress>> pendingLookups = new ConcurrentHashMap<>();

    NameResolver(Function<Address, InetSocketAddress> blockingLookup) {
        this.blockingLookup = blockingLookup;
    }

    private static Executor createExecutor() {
        var executor = new ThreadPoolExecutor(
                MAX_THREAD_COUNT,
                MAX_THREAD_COUNT,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("resolver", true));
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    CompletableFuture<InetSocketAddress> resolveAsync(Address target) {
        if (NetUtil.isValidIpV4Address(target.host()) || NetUtil.isValidIpV6Address(target.host())) {
            return CompletableFuture.completedFuture(target.resolve());
        }
        return pendingLookups.computeIfAbsent(
                target, ignored -> CompletableFuture.supplyAsync(() -> runLookup(target), EXECUTOR));
    }

    private InetSocketAddress runLookup(Address target) {
        try {
            return blockingLookup.apply(target);
        } finally {
            pendingLookups.remove(target);
        }
    }
}
