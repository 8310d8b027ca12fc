package org.hopproof.gateway.client;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.hopproof.core.verdict.Result;

/**
 * The results that the client gives itself, until the listener's call has returned. A later task of the event loop delivers
 * them, so it never holds more than the requests that the program has left unanswered. Not thread-safe.
 */
final class ResultQueue {
    private final Executor eventLoop;
    private final Queue<StreamListener> listeners = new ArrayDeque<>();
    private final LongArrayFIFOQueue tags = new LongArrayFIFOQueue();
    private final Queue<Result> results = new ArrayDeque<>();
    private final Runnable deliveryTask = this::runScheduledDelivery;
    private boolean isScheduled;

    ResultQueue(Executor eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** {@code result} must not change afterwards. */
    void addResult(StreamListener listener, long tag, Result result) {
        listeners.add(listener);
        tags.enqueue(tag);
        results.add(result);
        scheduleDelivery();
    }

    /** Precedes every other call of a listener. The results of requests that a listener sends meanwhile stay queued. */
    void deliverResults() {
        for (int count = results.size(); count > 0 && !results.isEmpty(); count--) {
            listeners.remove().onResult(tags.dequeueLong(), results.remove());
        }
    }

    private void scheduleDelivery() {
        if (!isScheduled && !results.isEmpty()) {
            isScheduled = true;
            eventLoop.execute(deliveryTask);
        }
    }

    private void runScheduledDelivery() {
        try {
            deliverResults();
        } finally {
            isScheduled = false;
            scheduleDelivery();
        }
    }
}
