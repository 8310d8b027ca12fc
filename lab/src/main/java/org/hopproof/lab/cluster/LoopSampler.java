package org.hopproof.lab.cluster;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;

/**
 * Measures how the event loops of this process spend their time. The kernel accounts for running and for waiting for a
 * core. Why a loop sleeps is sampled, on a thread that runs until the process ends. Thread-safe.
 */
final class LoopSampler {
    /** A prime, so that the samples do not lock onto periodic work. */
    private static final int INTERVAL_MILLIS = 23;

    // Fields of /proc/PID/task/TID/stat, counted from the state, which follows the name.
    private static final int USER_TICKS_FIELD = 11;
    private static final int SYSTEM_TICKS_FIELD = 12;

    private record Loop(Thread thread, Path directory) {
        static Loop getCurrent() throws IOException {
            return new Loop(Thread.currentThread(), Path.of("/proc/thread-self").toRealPath());
        }

        String readStat() throws IOException {
            String line = Files.readString(directory.resolve("stat"));
            return line.substring(line.lastIndexOf(')') + 2);
        }
    }

    private final List<Loop> loops;
    private final IntPredicate isAwaitingAnswers;
    private final AtomicLongArray sampledNanos = new AtomicLongArray(LoopTime.values().length);
    private long lastSampleNanos = System.nanoTime();

    /** @param isAwaitingAnswers takes an index of {@code eventLoops}, and is called on the sampling thread */
    LoopSampler(List<EventLoop> eventLoops, IntPredicate isAwaitingAnswers) {
        this.isAwaitingAnswers = isAwaitingAnswers;
        loops = eventLoops.stream()
                .map(loop -> loop.submit(Loop::getCurrent).syncUninterruptibly().getNow())
                .toList();
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("loop-sampler", true))
                .scheduleWithFixedDelay(this::takeSample, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Throws once a loop has ended, which ends the sampling. */
    private void takeSample() {
        long elapsedNanos = System.nanoTime() - lastSampleNanos;
        lastSampleNanos += elapsedNanos;
        try {
            for (int index = 0; index < loops.size(); index++) {
                char state = loops.get(index).readStat().charAt(0);
                if (state == 'D') {
                    sampledNanos.addAndGet(LoopTime.DISK.ordinal(), elapsedNanos);
                } else if (state == 'S' && loops.get(index).thread().getState() == Thread.State.TIMED_WAITING) {
                    sampledNanos.addAndGet(LoopTime.BATCH_WAIT.ordinal(), elapsedNanos);
                } else if (state == 'S' && isAwaitingAnswers.test(index)) {
                    sampledNanos.addAndGet(LoopTime.ANSWER_WAIT.ordinal(), elapsedNanos);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    LoopTimes readTimes() throws IOException {
        Map<LoopTime, Long> millis = new EnumMap<>(LoopTime.class);
        for (LoopTime use : LoopTime.values()) {
            millis.put(use, TimeUnit.NANOSECONDS.toMillis(sampledNanos.get(use.ordinal())));
        }
        for (Loop loop : loops) {
            String[] stat = loop.readStat().split(" ", -1);
            String queueNanos =
                    Files.readString(loop.directory().resolve("schedstat")).split(" ", -1)[1];
            millis.merge(LoopTime.COMPUTING, MachineTimes.parseTicks(stat[USER_TICKS_FIELD]), Long::sum);
            millis.merge(LoopTime.SENDING, MachineTimes.parseTicks(stat[SYSTEM_TICKS_FIELD]), Long::sum);
            millis.merge(LoopTime.CORE_WAIT, TimeUnit.NANOSECONDS.toMillis(Long.parseLong(queueNanos)), Long::sum);
        }
        return new LoopTimes(loops.size(), millis);
    }
}
