package org.hopproof.http.api;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.net.Transport;

/** Detects event loops that have terminated or no longer run their tasks, by a heartbeat task on each. Thread-safe. */
final class EventLoopMonitor implements AutoCloseable {
    static final int STALL_SECONDS = 5;

    private record Heartbeat(EventLoop eventLoop, AtomicLong lastNanos, AtomicLong previousNanos, Future<?> task) {
        boolean isStalled() {
            return eventLoop.isShuttingDown()
                    || System.nanoTime() - lastNanos.get() > TimeUnit.SECONDS.toNanos(STALL_SECONDS);
        }
    }

    private final List<Heartbeat> heartbeats = new CopyOnWriteArrayList<>();

    void addTransport(Transport transport) {
        for (EventLoop eventLoop : transport.getEventLoops()) {
            if (heartbeats.stream().anyMatch(heartbeat -> heartbeat.eventLoop().equals(eventLoop))) {
                continue;
            }
            AtomicLong lastNanos = new AtomicLong(System.nanoTime());
            AtomicLong previousNanos = new AtomicLong(lastNanos.get());
            Future<?> task = eventLoop.scheduleWithFixedDelay(
                    () -> previousNanos.set(lastNanos.getAndSet(System.nanoTime())), 1, 1, TimeUnit.SECONDS);
            heartbeats.add(new Heartbeat(eventLoop, lastNanos, previousNanos, task));
        }
    }

    /**
     * Returns the longest time for which data that is read now may have waited in a socket. After a pause, a heartbeat can
     * precede the first read, so the time counts from the one before it.
     */
    long getMaxReadDelayNanos() {
        long nowNanos = System.nanoTime();
        return heartbeats.stream()
                .mapToLong(heartbeat -> nowNanos - heartbeat.previousNanos().get())
                .reduce(0, Math::max);
    }

    int countStalledLoops() {
        return (int) heartbeats.stream().filter(Heartbeat::isStalled).count();
    }

    @Override
    public void close() {
        heartbeats.forEach(heartbeat -> heartbeat.task().cancel(false));
    }
}
