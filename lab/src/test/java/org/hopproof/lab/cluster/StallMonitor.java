package org.hopproof.lab.cluster;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Runs in a host or a relay, and writes the {@link StallLog} of that process. A stall is time that the machine withheld:
 * an event loop's wait for a CPU, or the lateReplyDetector of the monitor's own thread (which covers SIGSTOP) less the time
 * by which a garbage collection exceeds its target. An event loop that computes, sleeps, or blocks on I/O or a lock is
 * not stalled.
 */
public final class StallMonitor {
    static final String DIRECTORY_PROPERTY = "hopproof.stallDirectory";

    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The daemons' {@code MaxGCPauseMillis}. A pause this long is no defect, and may still contribute to a refusal. */
    private static final long TARGET_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Holds one stall in each {@link #INTERVAL_NANOS} for 21 minutes. */
    private static final int FILE_BYTES = 4 << 20;

    /** One monitor serves all transports of the process, since they share its file. */
    private static @Nullable StallMonitor instance;

    private final CopyOnWriteArrayList<ThreadSampler> eventLoops = new CopyOnWriteArrayList<>();

    /** Works in every pause of G1. Its CPU time excludes a stall during the pause, unlike the time that the JVM reports. */
    private final ThreadSampler gcThread = new ThreadSampler(findThreadDirectory("GC Thread#0"));

    /** Pairs of start and end in {@link System#nanoTime}. It is mapped, so a later limit on file sizes does not apply. */
    private final LongBuffer intervals;

    /** Reads the scheduler's accounting of one thread. */
    private static final class ThreadSampler {
        private final RandomAccessFile schedstatFile;
        private final RandomAccessFile statFile;
        private final byte[] buffer = new byte[128];
        private long cpuNanos;
        private long runQueueNanos;
        private boolean isRunnable;

        long cpuIncreaseNanos;
        long runQueueIncreaseNanos;

        /** Runnable at both samples with no CPU time between them, as when a hypervisor deschedules the thread's CPU. */
        boolean isStarved;

        ThreadSampler(Path threadDirectory) throws IOException {
            schedstatFile =
                    new RandomAccessFile(threadDirectory.resolve("schedstat").toFile(), "r");
            statFile = new RandomAccessFile(threadDirectory.resolve("stat").toFile(), "r");
            takeSample();
        }

        /** Throws if the thread has exited. */
        void takeSample() throws IOException {
            String[] fields = readPrefix(schedstatFile).split(" ", -1);
            cpuIncreaseNanos = Long.parseLong(fields[0]) - cpuNanos;
            cpuNanos += cpuIncreaseNanos;
            runQueueIncreaseNanos = Long.parseLong(fields[1]) - runQueueNanos;
            runQueueNanos += runQueueIncreaseNanos;
            boolean wasRunnable = isRunnable;
            isRunnable = readPrefix(statFile).contains(") R ");
            // A kernel without this accounting reports zero throughout.
            isStarved = wasRunnable && isRunnable && cpuIncreaseNanos == 0 && cpuNanos > 0;
        }

        private String readPrefix(RandomAccessFile file) throws IOException {
            file.seek(0);
            return new String(buffer, 0, file.read(buffer), StandardCharsets.US_ASCII);
        }
    }

    private StallMonitor() throws IOException {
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

    /** Threads are listed by age, so the search for one of the JVM's first threads reads none that can exit. */
    private static Path findThreadDirectory(String threadName) throws IOException {
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path directory : directories) {
                if (Files.readString(directory.resolve("comm")).startsWith(threadName)) {
                    return directory;
                }
            }
        }
        throw new IOException("no thread in /proc/self/task is named " + threadName);
    }

    /** Starts to monitor the event loops of {@code transport}, and returns it. */
    public static synchronized Transport monitorTransport(Transport transport) {
        try {
            if (instance == null) {
                instance = new StallMonitor();
                Thread thread = new Thread(instance::recordStalls, "stall-monitor");
                thread.setDaemon(true);
                thread.start();
            }
            for (EventLoop eventLoop : transport.getEventLoops()) {
                instance.eventLoops.add(new ThreadSampler(eventLoop
                        .submit(() -> Path.of("/proc/thread-self").toRealPath())
                        .syncUninterruptibly()
                        .getNow()));
            }
        } catch (IOException e) {
            System.err.println("no stall is recorded, so none excuses an outcome: " + e);
        }
        return transport;
    }

    private void recordStalls() {
        long lastNanos = System.nanoTime();
        while (intervals.hasRemaining()) {
            LockSupport.parkNanos(INTERVAL_NANOS);
            // The kernel adds a run-queue delay when the thread runs again, so each has ended since the last sample.
            long stallNanos = 0;
            boolean isStarved = false;
            for (ThreadSampler eventLoop : eventLoops) {
                try {
                    eventLoop.takeSample();
                    stallNanos = Math.max(stallNanos, eventLoop.runQueueIncreaseNanos);
                    isStarved |= eventLoop.isStarved;
                } catch (IOException threadExited) {
                    eventLoops.remove(eventLoop);
                }
            }
            try {
                gcThread.takeSample();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            long nowNanos = System.nanoTime();
            long elapsedNanos = nowNanos - lastNanos - Math.max(0, gcThread.cpuIncreaseNanos - TARGET_PAUSE_NANOS);
            stallNanos = Math.max(stallNanos, isStarved ? elapsedNanos : elapsedNanos - INTERVAL_NANOS);
            if (stallNanos >= MIN_STALL_NANOS) {
                intervals.put(nowNanos - stallNanos).put(nowNanos);
            }
            lastNanos = nowNanos;
        }
    }
}
