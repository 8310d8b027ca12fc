package org.hopproof.lab.cluster;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import io.netty.util.concurrent.ThreadProperties;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.net.Transport;

/**
 * Runs in a host or a relay, and writes the {@link StallLog} of that process. The process is stalled while the monitor's
 * own thread wakes late, or while a runnable event loop leaves a task waiting. An event loop that sleeps or waits for a
 * lock is not stalled, since the product's code has blocked it.
 */
public final class StallMonitor {
    static final String DIRECTORY_PROPERTY = "hopproof.stallDirectory";

    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MIN_STALL_NANOS = 2 * INTERVAL_NANOS;
    private static final int FILE_BYTES = 1 << 20;

    private final List<Heartbeat> heartbeats;

    /** Pairs of start and end in {@link System#nanoTime}. It is mapped, so a later limit on file sizes does not apply. */
    private final LongBuffer intervals;

    private static final class Heartbeat {
        final EventLoop eventLoop;
        final ThreadProperties thread;
        volatile boolean isPending;

        Heartbeat(EventLoop eventLoop) {
            this.eventLoop = eventLoop;
            thread = ((SingleThreadEventExecutor) eventLoop).threadProperties();
        }

        /** Submits a task unless the last one still waits, and returns whether that one waits for a runnable thread. */
        boolean checkStalled() {
            if (isPending) {
                return thread.state() == Thread.State.RUNNABLE;
            }
            isPending = true;
            eventLoop.execute(() -> isPending = false);
            return false;
        }
    }

    private StallMonitor(Transport transport) throws IOException {
        heartbeats = transport.getEventLoops().stream().map(Heartbeat::new).toList();
        Path file = Path.of(
                System.getProperty(DIRECTORY_PROPERTY),
                Long.toString(ProcessHandle.current().pid()));
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            intervals = channel.truncate(0)
                    .map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES)
                    .asLongBuffer();
        }
    }

    /** Starts to monitor the event loops of {@code transport}, and returns it. */
    public static Transport monitorTransport(Transport transport) {
        try {
            Thread thread = new Thread(new StallMonitor(transport)::recordStalls, "stall-monitor");
            thread.setDaemon(true);
            thread.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return transport;
    }

    private void recordStalls() {
        long lastNanos = System.nanoTime();
        long progressNanos = lastNanos;
        int offset = 0;
        while (offset < intervals.limit()) {
            LockSupport.parkNanos(INTERVAL_NANOS);
            boolean isLoopStalled =
                    heartbeats.stream().filter(Heartbeat::checkStalled).count() > 0;
            long nowNanos = System.nanoTime();
            if (!isLoopStalled && nowNanos - lastNanos < MIN_STALL_NANOS) {
                offset += intervals.get(offset + 1) == 0 ? 0 : 2;
                progressNanos = nowNanos;
            } else if (nowNanos - progressNanos >= MIN_STALL_NANOS) {
                intervals.put(offset, progressNanos).put(offset + 1, nowNanos);
            }
            lastNanos = nowNanos;
        }
    }
}
