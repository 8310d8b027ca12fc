package org.hopproof.lab.history.run;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.history.HistoryWriter;
import org.hopproof.lab.history.ProgressChecker;
import org.hopproof.lab.history.ResultKind;
import org.hopproof.lab.workload.ChangeInspector;
import org.hopproof.lab.workload.LoadDriver;
import org.hopproof.lab.workload.LoadRun;
import org.hopproof.lab.workload.Workload;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * The routers of a run. They send an open-loop load in segments of one second, keep a set of routes watched, and
 * record every result. Most updates repeat; one in {@link #COLD_PERIOD} is new, so that questions never cease.
 */
final class RouterLoad implements AutoCloseable {
    private static final int COLD_PERIOD = 16;

    /** The seconds of one round in which the new updates do not repeat. */
    private static final int COLD_SECONDS = 300;

    private static final int MAX_COLD_COUNT = 1_500_000;
    private static final int MAX_WATCHED_COUNT = 4_000;
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PREPARATION_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(90);

    /** The rate rises over this time, as the recorder's own code is compiled. */
    static final int RAMP_SECONDS = 4;

    private record Segment(LoadRun run, int startMillis, AtomicBoolean hasMiss) {}

    private final Workload updates;
    private final HistoryWriter history;
    private final int rate;
    private final int watchedCount;
    private final int hotCount;
    private final LoadDriver driver;
    private final Tasks tasks = new Tasks("router-load");
    private final Queue<Segment> segments = new ArrayDeque<>();
    private final Set<Integer> unwatchedIndices = ConcurrentHashMap.newKeySet();
    private final Int2ObjectMap<IntList> watchedIndicesByVerifier = new Int2ObjectOpenHashMap<>();
    private volatile int lastSettledMillis = -1;

    /** The first of {@code updates} are watched, the next repeat, and the rest are the new ones. */
    RouterLoad(Lab lab, Workload updates, int rate, HistoryWriter history) {
        this.updates = updates;
        this.rate = rate;
        this.history = history;
        watchedCount = Math.min(MAX_WATCHED_COUNT, rate / 4);
        hotCount = rate;
        for (int index = 0; index < watchedCount; index++) {
            unwatchedIndices.add(index);
            watchedIndicesByVerifier
                    .computeIfAbsent(updates.getVerifier(index), verifier -> new IntArrayList())
                    .add(index);
        }
        driver = LoadDriver.connect(
                lab.getTopology().getMemberPolicies().stream()
                        .flatMap(policy -> lab.getHost(policy.asn()).createRouterProfiles(policy.asn()).stream())
                        .toList(),
                rate > 10_000 ? 2 : 1);
        driver.setChangeInspectors(PushRecorder::new);
    }

    /** Returns the number of distinct updates to plan for {@code rate}. */
    static int countUpdates(int rate) {
        return MAX_WATCHED_COUNT + rate + Math.min(MAX_COLD_COUNT, rate / COLD_PERIOD * COLD_SECONDS);
    }

    void startLoad() {
        tasks.startTask(this::sendSegments);
    }

    private void sendSegments() throws InterruptedException {
        // Segments start on the history's whole seconds, which are what the checker counts in.
        long nowNanos = System.nanoTime();
        long startNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(1000 - history.toMillis(nowNanos) % 1000);
        long sentCount = 0;
        for (int second = 0;
                tasks.sleepUnlessStopped(
                        TimeUnit.NANOSECONDS.toMillis(startNanos - PREPARATION_NANOS - System.nanoTime()));
                second++, startNanos += SECOND_NANOS) {
            long firstNumber = sentCount;
            int size = rate >> Math.max(0, RAMP_SECONDS - second);
            startSegment(ResultKind.VERIFY, size, position -> selectUpdate(firstNumber + position), startNanos);
            sentCount += size;
            int[] unwatched =
                    unwatchedIndices.stream().mapToInt(Integer::intValue).toArray();
            IntStream.of(unwatched).forEach(unwatchedIndices::remove);
            startSegment(ResultKind.ANNOUNCE, unwatched.length, position -> unwatched[position], startNanos);
            while (!segments.isEmpty() && segments.element().run.isDone()) {
                finishSegment(segments.remove());
            }
        }
        segments.forEach(this::finishSegment);
    }

    private int selectUpdate(long number) {
        int firstColdIndex = watchedCount + hotCount;
        return number % COLD_PERIOD == 0
                ? firstColdIndex + (int) (number / COLD_PERIOD % (updates.getSize() - firstColdIndex))
                : watchedCount + (int) ((number - number / COLD_PERIOD) % hotCount);
    }

    private void startSegment(ResultKind kind, int size, IntUnaryOperator indices, long startNanos) {
        Workload workload = new Selection(
                updates, size, indices, kind == ResultKind.VERIFY ? Operation.VERIFY : Operation.ANNOUNCE);
        AtomicBoolean hasMiss = new AtomicBoolean(kind != ResultKind.VERIFY);
        LoadRun run = driver.start(
                workload,
                () -> (position, result, latencyNanos) -> {
                    int index = indices.applyAsInt(position);
                    long sentNanos = startNanos + workload.getTimeNanos(position);
                    int sentMillis = history.toMillis(sentNanos);
                    int latencyMillis = history.toMillis(sentNanos + latencyNanos) - sentMillis;
                    history.getResults().writeResult(kind, index, sentMillis, latencyMillis, result);
                    if (kind == ResultKind.ANNOUNCE && result.verdict == Verdict.REFUSED) {
                        unwatchedIndices.add(index);
                    }
                    if (!result.verdict.isDecided() && !ProgressChecker.isPolicyReason(result.reason)) {
                        hasMiss.lazySet(true);
                    }
                },
                startNanos);
        segments.add(new Segment(run, history.toMillis(startNanos), hasMiss));
    }

    private void finishSegment(Segment segment) {
        segment.run.awaitReport();
        if (!segment.hasMiss.get()) {
            lastSettledMillis = segment.startMillis;
        }
    }

    /** Waits for a segment from {@code timeMillis} on in which no fault left an update undecided. */
    void waitUntilSettled(int timeMillis) throws IOException {
        Polling.waitUntil("a second with every update decided", SETTLE_TIMEOUT, () -> lastSettledMillis >= timeMillis);
    }

    /** Returns when every update that was sent has its result. */
    void stopLoad() throws IOException, InterruptedException {
        tasks.stopTasks();
    }

    @Override
    public void close() {
        driver.close();
        tasks.close();
    }

    private final class PushRecorder implements ChangeInspector {
        @Override
        public void onVerdictChange(int verifierAsn, long routeId, Result result) {
            history.getResults().writeResult(ResultKind.PUSH, (int) routeId, history.getNowMillis(), 0, result);
        }

        @Override
        public void onRoutesLost(int verifierAsn) {
            for (int index : watchedIndicesByVerifier.getOrDefault(verifierAsn, IntList.of())) {
                onVerdictChange(verifierAsn, index, Result.refuse(Reason.UNREACHABLE, null));
                unwatchedIndices.add(index);
            }
        }
    }

    /** {@code size} of {@code updates}, evenly spaced over one second. An update's index is its route id. */
    private record Selection(Workload updates, int size, IntUnaryOperator indices, Operation operation)
            implements Workload {
        @Override
        public int getSize() {
            return size;
        }

        @Override
        public long getTimeNanos(int position) {
            // The last millisecond stays free, so that rounding moves no update into the next second.
            return (SECOND_NANOS - TimeUnit.MILLISECONDS.toNanos(1)) * position / size;
        }

        @Override
        public int getVerifier(int position) {
            return updates.getVerifier(indices.applyAsInt(position));
        }

        @Override
        public void readUpdate(int position, Update update) {
            updates.readUpdate(indices.applyAsInt(position), update);
        }

        @Override
        public Operation getOperation(int position) {
            return operation;
        }

        @Override
        public long getRouteId(int position) {
            return indices.applyAsInt(position);
        }
    }
}
