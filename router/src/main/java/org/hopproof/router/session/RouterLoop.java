package org.hopproof.router.session;

import io.netty.channel.EventLoop;
import org.hopproof.formats.bgp.UpdateParser;

/**
 * What the connections on one event loop share: scratch space, and the division of the loop's time and of the verifier's
 * window among them. Confined to that loop.
 *
 * <p><b>Time.</b> Each poll gives every readable socket one read, which is applied at once. The connections with a backlog
 * divide {@link #ROUND_BYTES}, so a round stays short however many they are, and any other connection waits for one round at
 * most. A backlog stays in its socket, where TCP slows the router.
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

    /** About 350 routes, or a third of a millisecond. */
    private static final int ROUND_BYTES = 1 << 17;

    /** A smaller read would cost more in system calls than in routes. */
    private static final int MIN_READ_BYTES = 1 << 11;

    /** For the message that is being applied. */
    public final UpdateParser parser = new UpdateParser();

    final EventLoop eventLoop;
    final MessageDispatcher dispatcher = new MessageDispatcher();
    private final int windowWeight;
    private byte[] inputBuffer = {};
    private long totalWeight;

    /** The connections with a weight. */
    private int waitingCount;

    /** The connections whose last read filled its buffer. */
    private int backlogCount;

    RouterLoop(EventLoop eventLoop, int partitionCount) {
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

    int getReadSize() {
        return Math.max(MIN_READ_BYTES, ROUND_BYTES / Math.max(1, backlogCount));
    }

    void changeBacklogCount(int difference) {
        backlogCount += difference;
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
