package org.hopproof.router.bgp;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The prefixes whose rejection waits for another router's route, each named by the index of a rejected route. That router
 * withdrew its route from iBGP when it selected the leak, and announces it again once it has its own rejection. The
 * timeout is for a route that policy or a failure keeps from arriving. Runs on the connection's event loop only.
 */
final class DeferredPrefixes {
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop eventLoop;
    private final Consumer<IntArrayList> timeoutListener;

    /** In the order of the deadlines. */
    private final Int2LongLinkedOpenHashMap deadlinesByIndex = new Int2LongLinkedOpenHashMap();

    private final IntOpenHashSet expiredIndices = new IntOpenHashSet();
    private boolean isTimerScheduled;

    DeferredPrefixes(EventLoop eventLoop, Consumer<IntArrayList> timeoutListener) {
        this.eventLoop = eventLoop;
        this.timeoutListener = timeoutListener;
    }

    /** Starts or continues to wait, and returns false once the timeout has passed. */
    boolean deferRoute(int index) {
        if (expiredIndices.contains(index)) {
            return false;
        }
        deadlinesByIndex.putIfAbsent(index, eventLoop.ticker().nanoTime() + TIMEOUT_NANOS);
        scheduleTimer();
        return true;
    }

    boolean containsRoute(int index) {
        return !deadlinesByIndex.isEmpty() && deadlinesByIndex.containsKey(index);
    }

    void removeRoute(int index) {
        deadlinesByIndex.remove(index);
        expiredIndices.remove(index);
    }

    void clear() {
        deadlinesByIndex.clear();
        expiredIndices.clear();
    }

    private long getFirstDelayNanos() {
        return deadlinesByIndex.get(deadlinesByIndex.firstIntKey())
                - eventLoop.ticker().nanoTime();
    }

    private void scheduleTimer() {
        if (!isTimerScheduled && !deadlinesByIndex.isEmpty()) {
            isTimerScheduled = true;
            eventLoop.schedule(this::expireRoutes, getFirstDelayNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void expireRoutes() {
        isTimerScheduled = false;
        IntArrayList indices = new IntArrayList();
        while (!deadlinesByIndex.isEmpty() && getFirstDelayNanos() <= 0) {
            indices.add(deadlinesByIndex.firstIntKey());
            deadlinesByIndex.removeFirstLong();
        }
        expiredIndices.addAll(indices);
        scheduleTimer();
        timeoutListener.accept(indices);
    }
}
