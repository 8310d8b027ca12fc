package org.hopproof.lab.bench.interfaces;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.router.synthetic.EncodedTable;

/**
 * Writes routes from a thread of its own: open-loop at a given rate, or with rate 0 as fast as TCP allows. A route's
 * latency counts from its scheduled time, or with rate 0 from the start of the write that holds it.
 */
final class TableSender {
    private static final int MAX_ROUTES_PER_WRITE = 512;
    private static final long PACING_NANOS = 200_000;

    private final EncodedTable table;
    private final int routesPerSecond;
    private final long[] startNanos;
    private volatile int startedCount;
    private volatile boolean isStopped;

    TableSender(EncodedTable table, int routesPerSecond) {
        this.table = table;
        this.routesPerSecond = routesPerSecond;
        startNanos = new long[table.endOffsets().length];
    }

    CompletableFuture<Void> start(OutputStream output) {
        return CompletableFuture.runAsync(() -> writeRoutes(output), task -> new Thread(task, "table-sender").start());
    }

    /** Ends the transfer after the current write. */
    void stop() {
        isStopped = true;
    }

    int getStartedCount() {
        return startedCount;
    }

    /** Returns the time from which the latency of a started route counts. */
    long getStartNanos(int routeIndex) {
        if (routeIndex >= startedCount) {
            throw new IllegalArgumentException("route " + routeIndex + " has not been sent");
        }
        return startNanos[routeIndex];
    }

    private void writeRoutes(OutputStream output) {
        int[] endOffsets = table.endOffsets();
        long firstNanos = System.nanoTime();
        int count = 0;
        while (count < endOffsets.length && !isStopped) {
            long now = System.nanoTime();
            long dueCount =
                    routesPerSecond == 0 ? Long.MAX_VALUE : 1 + (now - firstNanos) * routesPerSecond / 1_000_000_000;
            int offset = count == 0 ? 0 : endOffsets[count - 1];
            int limit = (int) Math.min(dueCount, Math.min(endOffsets.length, count + MAX_ROUTES_PER_WRITE));
            // A message is written whole, when its first route is due.
            while (count < limit
                    || (count > 0 && count < endOffsets.length && endOffsets[count] == endOffsets[count - 1])) {
                startNanos[count] = routesPerSecond == 0
                        ? now
                        : Math.min(now, firstNanos + count * 1_000_000_000L / routesPerSecond);
                count++;
            }
            startedCount = count;
            try {
                output.write(table.bytes(), offset, endOffsets[count - 1] - offset);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (count >= dueCount) {
                LockSupport.parkNanos(PACING_NANOS);
            }
        }
    }
}
