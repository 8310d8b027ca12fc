package org.hopproof.verifier;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.verifier.cache.MemoryLimit;
import org.hopproof.verifier.evaluation.Pipeline;
import org.hopproof.verifier.fetch.AnswerSources;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.path.PathEncoder;
import org.hopproof.verifier.watch.UpdateQueue;
import org.hopproof.verifier.watch.WatchScheduler;

/** What the verifiers on one event loop share: transport, timers and scratch space, and no answer. Confined to that loop. */
final class VerifierLoop {
    private static final double WAITING_HEAP_SHARE = 0.1;

    final EventLoop eventLoop;
    final LogReader log;
    final Pipeline pipeline;
    final UpdateQueue updates;
    final PathEncoder encoder = new PathEncoder();
    final WatchScheduler watcher;
    final VerifierCounters counters = new VerifierCounters();
    private final List<VerifierLoop> loops;

    /** By the index of another loop, the messages for its pipeline. */
    private final LongArrayList[] outboxes;

    private final Queue<Session> unflushedSessions = new ArrayDeque<>();
    private final Runnable flushTask = this::flushOutput;
    private boolean isFlushScheduled;

    /** {@code loops} gets one element for each of the {@code loopCount} loops before any is used. This one is next. */
    VerifierLoop(
            AnswerSources sources,
            List<VerifierLoop> loops,
            int loopCount,
            LogReader log,
            Supplier<AspaRecords> aspaSupplier,
            MemoryLimit routeMemory) {
        eventLoop = sources.eventLoop();
        this.loops = loops;
        this.log = log;
        outboxes = new LongArrayList[loopCount];
        long maxWaitingBytes = (long) (Runtime.getRuntime().maxMemory() * WAITING_HEAP_SHARE / loopCount);
        pipeline = new Pipeline(loops.size(), log, sources, aspaSupplier, this::forwardMessage, maxWaitingBytes);
        watcher = new WatchScheduler(eventLoop, log, pipeline, aspaSupplier, routeMemory);
        updates = new UpdateQueue(watcher);
    }

    void scheduleFlush(Session session) {
        unflushedSessions.add(session);
        scheduleFlush();
    }

    private void scheduleFlush() {
        if (!isFlushScheduled && !eventLoop.isShuttingDown()) {
            isFlushScheduled = true;
            eventLoop.execute(flushTask);
        }
    }

    private void forwardMessage(int index, long message) {
        if (outboxes[index] == null) {
            outboxes[index] = new LongArrayList();
        }
        outboxes[index].add(message);
        scheduleFlush();
    }

    private void flushOutput() {
        isFlushScheduled = false;
        for (int index = 0; index < outboxes.length; index++) {
            if (outboxes[index] != null && !outboxes[index].isEmpty()) {
                long[] messages = outboxes[index].toLongArray();
                outboxes[index].clear();
                VerifierLoop target = loops.get(index);
                target.eventLoop.execute(() -> target.pipeline.receiveMessages(messages));
            }
        }
        // A listener's flush may submit more work, which is flushed by the next task.
        for (int count = unflushedSessions.size(); count > 0; count--) {
            unflushedSessions.remove().flushResults();
        }
    }
}
