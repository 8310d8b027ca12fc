package org.hopproof.router.session;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.hopproof.formats.bgp.UpdateParser;

/**
 * What the connections on one event loop share: scratch space, and the division of the loop's time and of the verifier's
 * window among them. Confined to that loop.
 *
 * <p><b>Time.</b> Each poll gives every readable socket one read, which is applied at once. A connection with a large read may have a
 * backlog, and waits in a queue of which only a few get a read in each poll. So a round stays short however many routers flood,
 * their reads stay large, and any other router waits for one round at most. A backlog stays in its socket, where TCP slows the
 * router.
 *
 * <p><b>Window.</b> The routes that await a verdict have a weight. Once the sum fills the window, only the connections below an
 * equal share of it are read.
 */
public final class RouterLoop {
    /** The window's weight for each of the verifier's partitions. The routes of one read can exceed it. */
    public static final int WINDOW_WEIGHT = 65_536;

    /** A route on a new path may need questions, and weighs as much as this many others. */
    public static final int NEW_PATH_WEIGHT = 32;

    /** The window grows with this many partitions. Beyond that, routes queue so long that some miss their deadline. */
    private static final int MAX_WINDOW_PARTITION_COUNT = 3;

    /** What the backlogs get in one round: about 350 routes, or half a millisecond. */
    private static final int ROUND_BYTES = 1 << 17;

    private static final int MAX_TURN_COUNT = 4;

    /** The size of a read outside a turn, while any connection has a backlog. */
    static final int SMALL_READ_BYTES = 1 << 13;

    /** So many tasks for another loop go together, since waking it costs as much as a small read. */
    private static final int MAX_OUTBOX_SIZE = 64;

    /** During a backlog, the tasks of several rounds go together. Waking 8 partitions after each took a tenth of the loop. */
    private static final long BACKLOG_FLUSH_DELAY_MILLIS = 2;

    /** For the message that is being applied. */
    public final UpdateParser parser = new UpdateParser();

    final EventLoop eventLoop;

    /** Encodes and writes the routes of strict mode, which took over a quarter of {@link #eventLoop}. It may be that loop. */
    final EventLoop socketLoop;

    final MessageDispatcher dispatcher = new MessageDispatcher();
    private final int windowWeight;
    private byte[] inputBuffer = {};
    private long totalWeight;

    /** The connections with a weight. */
    private int waitingCount;

    private final ArrayDeque<RouterChannelHandler> backlogs = new ArrayDeque<>();
    private final Map<EventLoop, List<Runnable>> outboxes = new HashMap<>();
    private boolean isTurnScheduled;
    private boolean isFlushScheduled;

    RouterLoop(EventLoop eventLoop, EventLoop socketLoop, int partitionCount) {
        this.socketLoop = socketLoop;
        this.eventLoop = eventLoop;
        windowWeight = WINDOW_WEIGHT * Math.min(partitionCount, MAX_WINDOW_PARTITION_COUNT);
    }

    /** Returns an array of at least {@code length} bytes, whose content lasts until the next call. */
    byte[] getInputBuffer(int length) {
        if (inputBuffer.length < length) {
            inputBuffer = new byte[length + length / 2];
        }
        return inputBuffer;
    }

    /** Returns the size of a read outside a turn. */
    int getReadSize() {
        return isTurnScheduled ? SMALL_READ_BYTES : ROUND_BYTES;
    }

    /** Returns whether the turn comes before the next poll, so that the socket need not be paused. */
    boolean addBacklog(RouterChannelHandler handler) {
        backlogs.add(handler);
        scheduleTurns();
        return backlogs.size() <= MAX_TURN_COUNT;
    }

    private void scheduleTurns() {
        if (!isTurnScheduled && !backlogs.isEmpty() && !eventLoop.isShuttingDown()) {
            isTurnScheduled = true;
            // A scheduled task, unlike an executed one, runs only once between two polls.
            eventLoop.schedule(this::grantTurns, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void grantTurns() {
        isTurnScheduled = false;
        int turnCount = Math.min(backlogs.size(), MAX_TURN_COUNT);
        for (int count = 0; count < turnCount; count++) {
            backlogs.remove().startTurn(ROUND_BYTES / turnCount);
        }
        scheduleTurns();
    }

    /** Runs {@code task} on {@code target}, in the order of these calls, after the present round of reads, or a few more during a backlog. */
    void sendTask(EventLoop target, Runnable task) {
        List<Runnable> outbox = outboxes.computeIfAbsent(target, absentTarget -> new ArrayList<>());
        outbox.add(task);
        if (outbox.size() == MAX_OUTBOX_SIZE) {
            flushOutbox(target, outbox);
        } else if (!isFlushScheduled) {
            isFlushScheduled = true;
            if (isTurnScheduled && !eventLoop.isShuttingDown()) {
                eventLoop.schedule(this::flushOutboxes, BACKLOG_FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
            } else {
                RouterContext.executeTask(eventLoop, this::flushOutboxes);
            }
        }
    }

    private void flushOutboxes() {
        isFlushScheduled = false;
        outboxes.forEach(RouterLoop::flushOutbox);
    }

    private static void flushOutbox(EventLoop target, List<Runnable> outbox) {
        List<Runnable> tasks = List.copyOf(outbox);
        outbox.clear();
        tasks.forEach(task -> RouterContext.executeTask(target, task));
    }

    void changeWeight(int oldWeight, int newWeight) {
        totalWeight += newWeight - oldWeight;
        waitingCount += Integer.signum(newWeight) - Integer.signum(oldWeight);
    }

    /** A connection that may not read has a weight, so it asks again when its next verdicts arrive. */
    boolean mayRead(int weight) {
        return totalWeight < windowWeight || (long) weight * waitingCount < windowWeight;
    }
}
