package org.hopproof.gateway.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * The clock of a client's {@link Repeater}s, and what they share. Time is counted in ticks, so that a pause of this process
 * makes no request overdue whose result waits in a socket. Not thread-safe.
 */
final class FailoverScheduler {
    static final int TICK_MILLIS = 10;

    /** The routes of all sessions that may be on their way to another host. It limits the moves to about 50,000 a second. */
    static final int MAX_PENDING_MOVES = 512;

    final ResultQueue ownResults;
    int tick;
    int pendingMoveCount;
    long repetitionCount;
    long switchCount;

    /** Only these have work, out of up to 100,000. */
    private final Queue<Repeater> activeRepeaters = new ArrayDeque<>();

    FailoverScheduler(Executor eventLoop) {
        ownResults = new ResultQueue(eventLoop);
    }

    void activateRepeater(Repeater repeater) {
        if (!repeater.isActive) {
            repeater.isActive = true;
            activeRepeaters.add(repeater);
        }
    }

    void advanceTick() {
        tick++;
        for (int count = activeRepeaters.size(); count > 0; count--) {
            Repeater repeater = activeRepeaters.remove();
            repeater.isActive = false;
            try {
                repeater.advanceTick();
            } finally {
                if (repeater.hasWork()) {
                    activateRepeater(repeater);
                }
            }
        }
    }
}
